# `git gc` deleted pushed or deepened history in a shallow workspace

Found by two models that had not written the code, testing workspaces and the remote helper.

## How it showed
After a push, a `git pull` and `git gc` on Git 2.39, the trees and blobs of the user's own commits were gone. After `git fetch --unshallow` in a workspace
without a filter, `git gc` deleted the older history.

## Cause
Both leave local objects below promisor commits, which `git gc` does not traverse. The native fetch avoids that by offering only promisor objects as haves.
A shallow fetch by Git is forwarded to `git-upload-pack`, and its haves went unchanged. Without a filter, Git stores the deepened history as local objects.

## Fix
- The helper asks the server which of Git's local haves its refs reach, copies those into promisor packs, and forwards only haves that are in such packs. This covers fetches under `fsckObjects`, which take the same path.
- If that leaves a round of the negotiation without a have, the helper answers `NAK` itself. A server would take such a request as final and send a pack, which Git does not expect yet.
- When Git has finished, the helper copies the history below each commit that has left the shallow boundary into promisor packs.
- `gc.pruneExpire=never` ([the other entry](gc-deletes-work-below-promisor-tree.md)) covers a kill before that copy, and workspaces that are already in this state.

## Failed attempts
Dropping the local haves was not enough. The server sent the pushed commits and trees again, but under `blob:none` not their blobs, and `git gc --prune=now` deleted the local copies.

The first copy of deepened history found nothing to copy. Git closes the helper's input before it stores the pack, so the end of the input is not the end of the fetch. The helper now waits until the boundary changes or Git closes its output.

## Rejected
Copying all of Git's haves into promisor packs: unpushed commits would then count as the server's, and nothing would pin their base.

## Cost
One more request for each round of a forwarded negotiation that has local commits. Deepened history without a filter is stored twice until the next `git gc`.

## Tests
`test_a_shallow_fetch_does_not_rest_on_local_objects`, `git-gc-deletes-deepened-history.sh` and `gc-deletes-pushed-work-in-shallow-workspace.sh`.
