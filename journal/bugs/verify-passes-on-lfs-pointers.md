# `verify --clean` passes on Git LFS pointers

Known from [the fix of the forced sync](forced-sync-keeps-lfs-pointers.md).

**Cause.** A file that holds its blob as stored matches the index.

**Fix.** For such a file with a smudge command, `verify --clean` runs the driver. If that writes other bytes or fails, the file is a difference. It stops at the first, so it downloads at most one file.
Reporting without running the driver would fail every workspace whose driver changes nothing, as `smudge = cat` does. `weir.skipFilter` and `GIT_LFS_SKIP_SMUDGE` apply as in a checkout, and a mount runs no driver.

**Cost.** One process for each file that its driver leaves unchanged.

**Test.** `test_verify_reports_a_file_that_lacks_its_smudge`.
