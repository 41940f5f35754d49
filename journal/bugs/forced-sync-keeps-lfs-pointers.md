# A forced sync keeps Git LFS pointers

Found by a model that had not written the code, testing the clients. After a job with `GIT_LFS_SKIP_SMUDGE=1`, `sync --force --clean` left the pointers.

**Cause.** A file that holds its blob as stored matches the index, and Git calls it unmodified too.

**Fix.** A forced sync writes such a file again if its path has a smudge command, also in a submodule. Mounts run no drivers.

**Rejected.** Recording the environment in the stamp of exact files: a driver also leaves the blob after a failed download. Running the driver for each file to compare: that starts one process a file.

**Cost.** A file that its driver leaves unchanged gets a new time in every forced sync. `weir.skipFilter` avoids that.

**Test.** `tests/cases/client/forced-sync-keeps-lfs-pointers.sh`.
