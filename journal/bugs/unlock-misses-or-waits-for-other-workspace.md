# An unlock skips another workspace, forgets its edit, or waits for an unrelated mount

Found by a model that had not written the code, testing [the check of another workspace](unlock-check-of-other-workspace.md). None of that check was released.

**A workspace whose `.git` is a file was skipped**: a submodule, a linked worktree or a clone with `--separate-git-dir`. The lock has the id of the Git directory, and the registry that of the file.
The check now asks Git for the directory, at one process for each such workspace. Changing either id would have orphaned existing locks or records. Test: `unlock-ignores-edit-in-workspace-with-git-file`.

**A later error discarded an uncommitted edit that had been found**, and the lock was released with a warning. Each uncommitted edit is now recorded before the next worktree or any commit is read.
Commits that cannot be checked still give only the warning. Test: `unlock-discards-found-edit-after-later-error`.

**The unlock waited silently while any registered mount was stopped**, in a `statfs` that served only to find the workspace's id. The id of a mount now comes from the mount table and the Git directory beside it, so an unrelated mount gets no request.
If the stopped mount took the lock, the unlock names it after 5 s, mentions `--force`, and keeps waiting. Going on would release a lock beside an edit that only the mount can show.
Test: `unlock-hangs-on-paused-mount`, which runs the unrelated case with `UNRELATED=1`.

Each test fails without the fix.

**Still open.** A registered linked worktree inside a stopped mount blocks the unlock with no message, although another workspace took the lock. `find_workspace_id` avoids only a mount at the workspace's own path, and reads the `.git` of any other.
The case `unlock-hangs-on-worktree-in-paused-mount` is expected to fail. One run with an adopted submodule of the mount did not block; why was not examined.
