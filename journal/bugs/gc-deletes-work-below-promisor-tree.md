# `git gc` deleted the only copy of committed or stashed files

Found by a model that had not written the code, testing workspaces of real files.

## How it showed
Local work had a directory identical to one of a fetched branch, such as the same imported library. The branch was deleted and expired. Two weeks
later a plain `git gc` pruned the user's blobs, and `weir verify` exited with 0.

## Cause
Git does not traverse an object of a promisor pack, and does not write a tree that it already has. So the user's blobs hung below a tree that `git gc`
never opened. Git assumes that the remote keeps such blobs forever, and Weir's server does not.

## Fix
No hook runs before `git gc`, so a setting has to protect the work, and a repair makes the protection independent of it.

1. A workspace has `gc.pruneExpire=never`. `weir clone` and `weir adopt` write it. An older workspace gets it from the next command that takes the
   workspace's lock, or from `git fetch` before its automatic `git gc`. A value in the workspace's own file stays; a global one is overridden.
2. `gc.cruftPacks=true` goes with it. Otherwise Git 2.39 keeps the unreachable objects loose, and at 6,700 of them advises `git prune`, which deletes them.
3. Each renewal of pins by a command copies the local objects below such trees into a promisor pack. That copy survives `git gc --prune=now`.
4. `weir verify` takes an absent blob of local work for promised only if a remote-tracking ref reaches a tree that names it. Otherwise it asks the server.

## Rejected
Pins: the server's copy may have expired before the user made the work. Copying all local work into promisor packs: it would double every local
commit, and nothing could ever prune it. `extensions.preciousObjects` also stops repacking and eviction.

## What remains
An explicit `git gc --prune=DATE` between the commit and the next renewal still deletes such blobs (`prune-deletes-commit-below-expired-tree`). `weir pin` renews at once.
A plain `git prune` was thought to do so too, and kept the blob in that script: only `git gc` passes it `--exclude-promisor-objects`. `git repack -ad` was not run.
Closing it needs a hook in `git commit` and `git stash`, which would displace the user's, or `extensions.preciousObjects`.
`gc.recentObjectsHook` was tried on a stock partial clone with the same history, with a hook that printed the blob's id, under `--prune=now` and `--prune=1.second.ago`.
Git 2.56 kept the blob with the hook, and lost it without. Git 2.39 ignores the setting, and lost it both times. So it is a fix for newer Git only. It was not built: it needs a new command that every `git gc` of every workspace then depends on.
A stock partial clone that was not adopted has neither protection.

## Cost
Unreachable local objects stay until the user prunes them.

## Tests
The first three tests of `tests/integration/test_local_work_survival.py`. They replace two scripts that waited for a real expiry; both passed before their removal.
