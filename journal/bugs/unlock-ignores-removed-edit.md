# `weir unlock` released a lock although the server had dropped the edit

Found by a model that had not written the code, testing locks and submits.

## How it showed
A user submitted an edit and kept the lock. An administrator rewound the branch. After a fetch, only the user's local branch had the edit, and `weir unlock` released the lock.

## Cause
`list_unpushed_work` took a commit in a promisor pack for the server's. That proves only that the server once had it.

## Fix
A fetched commit that no remote-tracking ref reaches counts as local unless the server says that one of its refs reaches it.
Ignoring promisor packs altogether was the first plan. In a shallow workspace, old commits of the trunk are often not connected to its tip, so every file that changed since would have blocked its unlock.

## Cost
One more request, only if local work has such commits.

## Test
`tests/cases/trunk/unlock-ignores-removed-edit.sh`.
