# A repeated `weir unlock` released a later lock of the same workspace

Found by a model that had not written the code, testing the fixes of write outcomes. The response to `weir unlock --all` was lost. Before the repetition, `weir lock` succeeded in the same workspace
and the file was edited. The repetition released that lock with no check for edits.

## Cause

The client answered "superseded" with a greater number, even if another command had superseded it. The server exempts the workspace's own locks from `max_lock_id`, so that a release also covers
a delayed request of an earlier command.

## Fix

Once superseded, a release sets `keeps_later_locks`, and then releases no lock above the greatest id that it has listed and checked. It takes its number before the listing, so a lock command that
starts while it checks for edits supersedes it too. Nodes of 0.3.0 ignore the field.

The tester also read that the client counted repetitions for each request number. After "superseded", a 403 looked final although an earlier copy might have taken effect. It now counts them for
the whole command. That change has no test.

Rejected: a file lock around lock commands. A paused or retrying command would block every other one in the workspace.

Left: if the later command locks a path that the release has listed, the lock stays, but the release reports the path as unlocked and records it so in the workspace. `weir locks` is right.

Test: `tests/cases/trunk/repeated-unlock-releases-later-lock-of-same-workspace.sh`.
