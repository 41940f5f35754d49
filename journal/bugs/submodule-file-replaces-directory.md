# A sync fails when a submodule replaces a directory with a file

Found by a model that had not written the code, testing the fixes of syncs and submodules. A regression of [save-lost-in-submodule.md](save-lost-in-submodule.md): every unforced sync exited with 3, and left the new files and index with the old HEAD.

**Cause.** After Weir had written the files, `git checkout --detach` was assumed to move only HEAD. It also checks that each path which only the old HEAD has is absent, and took the new file for an untracked one.

**Fix.** `git update-ref --no-deref` moves HEAD, if it is still at the old commit, with the reflog message of a checkout. Then `post-checkout` runs. A first version used `Hooks::run()`, whose environment lacks the binding of `WEIR_TOKEN` to the workspace's cluster.

**A sibling.** After an interrupted or failed update, the next sync called Weir's own new files untracked. It now leaves those paths to the checkout, which adopts a file with the new content and refuses any other, also an ignored one.

**What remains.** A failed driver in a submodule is not undone, and exits with 9; the next sync completes the update. After SIGKILL, `index.lock` stays in the submodule until the next sync.

**Tests.** `submodule-sync-fails-when-file-replaces-directory.sh`, and in `test_workspace_loss_windows.py` the tests of exchanged files and of a failed checkout.
