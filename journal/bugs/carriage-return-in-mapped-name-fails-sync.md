# A carriage return in the name of any mapped file failed a sync

Found by a model that had not written the code, testing the fixes of workspaces. It came with [the search of `/proc`](saves-that-race-a-sync.md), and was in no release.

**How it showed.** On overlayfs, an unforced sync exited with 1 and `std::out_of_range` while an unrelated process mapped such a file.

**Cause.** `split_trimmed_lines` also splits at a carriage return. The remainder had no space, passed the test of the permissions as `npos == npos`, and had no inode field.

**Fix.** `/proc/PID/maps` is split only at line feeds, the one character that the kernel escapes there, and the fields are counted. The escape is undone, so a mapped name with a line feed or a trailing space now matches too.

**Other places.** `/proc/locks` and the node's own status are split in the same way, and contain no file names.

**Tests.** `carriage-return-in-mapped-name-fails-sync`, `test_a_mapping_is_found_in_its_own_overlay`.
