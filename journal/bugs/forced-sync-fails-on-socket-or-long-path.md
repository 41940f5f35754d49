# Every forced sync fails on a socket or a long path that is in its way

Found by a model that had not written the code, testing the fixes of syncs and mounts. `weir sync --force` exited with 9 each time if a directory in its way had a path above 4,096 bytes, or, in a mount, a `.git` with a socket. Each attempt in a mount left a partial copy.

**Cause.** The fix in [forced-sync-deletes-nested-repository.md](forced-sync-deletes-nested-repository.md) searched by absolute paths, and copied with `std::filesystem::copy`, which rejects special files.

**Fix.** The search uses directory descriptors, as the removal does, and moves a deep repository through `/proc/self/fd`. The copy skips special files, which hold no data, and a failed copy is removed.

**Not fixed.** In a mount, the copy still fails on a path above 4,096 bytes inside the repository's Git directory (read, not run). Nothing is deleted, and `--clean` copies nothing.

**Tests.** `tests/cases/client/forced-sync-fails-on-debris-in-its-way.sh`, and `test_a_forced_sync_keeps_a_repository_beyond_path_max`.
