# Pins missed local work, whose files then expired

Found by a model that had not written the code, testing workspaces of real files. A model that reviewed the design found the last five by reading.

| What was not pinned | Cause | Fix |
|---|---|---|
| Everything, if the user only synced to commit ids or another remote's branch | Only a sync that listed refs knew the retention period | `weir/pins-renewed` records it, so any sync knows offline whether a renewal is due |
| A user's tag with the id of a server's tag | Tags were matched by id | By name and id |
| Everything, beside 1,000 tags that the server had deleted | One request, refused as a whole | Separate requests by priority: bases, blobs, tags, reflogs |
| The remaining commits of a cherry-pick or rebase | Their files were not read | They are, with their abbreviated ids |
| The base below a commit that went to a `pushurl` or came from another remote | The server's "unknown" was ignored | The commits that the server lacks count as local, and the search runs again |
| `refs/bisect` and `refs/worktree` of another worktree | Not read | Read |
| What a ref to a tree or a blob needs | Dropped | Its absent blobs are pinned |
| An absent tree of a local commit, under `tree:0` | The comparison stopped there | The tree is pinned |
| Everything, if one index or object was unreadable | The search threw | It goes on, and the error is reported after the pins |

## The quota
An identity has 1,000 pins. A refused request is halved until its parts fit or hold only renewals, which the server accepts at the quota ([without a bound](renewals-lost-at-quota.md)).
Tags get at most 800 pins, newest commit first, so that they leave room for branches that are made later. Whatever stays unpinned is named in a warning, and blobs are downloaded instead.

Git keeps no record of whether a tag was fetched or made here, and the ledger forgets a deleted one. So a user's tag on an old commit can lose against 800 newer ones.
A test showed that with 900 build tags along one deleted branch, which one pin covers. Beyond 800, the commits that no other tag reaches now come first, and the others are not reported once all of those are pinned. Finding them reads the whole history at each such renewal.
A model that had not written the code, testing the fixes of pushes and locks, then showed that 790 chained tags do the same beside 250 branches, since the quota ends first. The tags are now always ordered so,
and the walk stops at the time of the oldest tagged commit. A wrong commit time can only make an ancestor count as unreached. Test: `tag-chain-displaces-tag-below-limit.sh`.
Another such model showed that the 789 redundant pins, once granted, were renewed forever and displaced later branches. Ancestors now get pins only if a tip gets none, as when it has expired.
Redundant pins of an earlier release lapse after a retention period. Test: `redundant-tag-pins-displace-new-branches.sh`, which fails without the fix.
More than 800 unrelated commits still pass the documented quota, and the command names them.

## Looked at and left
Membership in a promisor pack also lets `weir sync --force ID` skip the server, and silences the warning about an abandoned detached HEAD. Both ask only whether the commit came from the server. A forced sync to an expired commit fails on its first absent blob.

## Cost
A sync to a commit id makes up to a few requests 16 times in a retention period. It also adds the workspace to the timer's list. If the server is unreachable when a renewal is due, it warns after at most 2 s of retries and goes on.

## Tests
The tests of pins in `tests/integration/test_local_work_survival.py`. They replace four scripts that waited for a real expiry; all passed before their removal.
