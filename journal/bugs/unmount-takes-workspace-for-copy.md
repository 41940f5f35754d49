# An unmount takes its workspace for a copy

Found by a model as one failure of `test_a_forced_sync_spares_a_mount_in_a_submodule` on a heavily loaded machine.

**How it showed.** `weir unmount` exited with 3: "is a copy without a Git directory". The workspace was intact and unmounted.

**Cause.** The mount process moves the Git directory into the working tree as it ends, while the command looks for it. `try_find_git_directory` reads the link count of the marker in the outer directory, and then compares that marker with the working tree's.
After a move between the two calls the comparison fails, and that counted as a different marker.

**Fix.** If the marker has gone, the attempt finds nothing, and the existing second attempt finds the inner directory. A real copy still has the original's marker beside it, and is refused.

**Test.** The case `unmount-takes-workspace-for-copy` stops the command between the two calls. It fails without the fix.
