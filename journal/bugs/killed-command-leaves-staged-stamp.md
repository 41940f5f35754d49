# A killed command left a temporary file for good

Found by the model that led the fixes, running the crash tests at every fault point (`WEIR_FAULT_POINTS=1000`) instead of the suite's sample of 12. Seven tests failed.

**How it showed.** After SIGKILL between the creation of `.git/weir/tmp_weir_*` and its rename to `git-writes-flushed`, no later command removed that file. No data was affected.
The sample depends on the number of calls, so any change to the client could have made the suite fail.

**Cause.** Only `weir/locks` and `objects/pack` were searched for the staged files of dead processes. The flush stamp and `last-eviction` are staged in `weir/` itself.

**Fix.** `remove_stale_locks` searches that directory too, which also removes what release 0.4.0 has left. Staging both in `weir/locks` would have left those.

**Other places.** Node files and the host store remove their own. An empty file can stay in `weir/hydrated`, and a record in the host's registry of workspaces; both are read only by their final names.

**Cost.** One listing of a small directory for each command that locks the workspace. Not measured.

**Test.** `test_staged_flush_stamp_of_a_killed_fetch_is_removed`.
