# A mapping in another overlay mount refused a sync

Found by a model that had not written the code, testing the fixes of workspaces. It came with [the search of `/proc`](saves-that-race-a-sync.md), and was in no release.

**How it showed.** Two overlay mounts had one workspace as their lower layer. A writable mapping in one made a sync in the other exit with 3.

**Cause.** Mappings were compared by base name and inode number, which such mounts share. So do Btrfs snapshots (not run).

**Fix.** If both match, the mapping's path is resolved, from the process's root and then from the sync's, and the device that `stat` gives decides. If the path no longer leads to that inode number, the mapping counts as a writer, as before.

**Rejected.** The device in `/proc/PID/maps` differs from that of `stat` on these file systems. `/proc/PID/map_files` needs a capability.

**Tests.** `mapping-in-other-overlay-refuses-sync`; `test_a_mapping_is_found_in_its_own_overlay` for the refusal that must stay.
