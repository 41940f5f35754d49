# Maintenance evicted the blobs of an interrupted sync

Found by a model that had not written the code, testing workspaces of real files.

## How it showed
A sync was killed after it had written its intent log. The detached maintenance of an earlier sync then evicted the new version of a large file, and the checkout could not be completed offline.

## Cause
Eviction kept what the indexes name. An interrupted checkout has not written its index yet. By reading, a sync in another worktree had the same gap before its intent log, since eviction locked only its own worktree.

## Fix
Eviction keeps the blobs of both commits of each worktree's intent log, and looks again before it removes a pack. For that last step it holds the locks of all worktrees.
It waits 5 s for another worktree's lock and then fails with 3, because two evictions could otherwise wait for each other.

Skipping the eviction while a log exists was simpler, but an abandoned worktree would then stop eviction for good.

## Tests
`tests/cases/client/maintenance-evicts-blobs-of-interrupted-sync.sh`, and `test_evict_waits_for_a_command_in_another_worktree`.
