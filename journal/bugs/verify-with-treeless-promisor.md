# `weir verify` took the trees of another promisor remote for damage

Found by a model that had not written the code, testing the fixes for local work.

## How it showed
It exited with 8 after `git fetch --filter=tree:0` of a second remote.

## Cause
It asked only the Weir server for an absent tree.

## Fix
If there is another promisor remote, a tree that the server lacks is no damage if a fetched object names it, as for `git fsck`. Trees that the server has are still fetched.
Following that remote's refs was rejected, since a fetched tag has no remote. The cost: such a workspace does not report a fetched tree that both it and the server have lost.

## Tests
`tests/cases/client/verify-reports-trees-of-second-promisor-as-damage.sh`.
