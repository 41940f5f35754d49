# `weir verify` reported damage that did not exist

Found by two models that had not written the code, testing workspaces and the remote helper.

## During `git gc`
It exited with 9, because the check of a pack's trailer opened the file again by its path. It now hashes the mapping that it already has.
An object that `git gc` prunes after the listing is no longer "unreadable"; the later checks report it if something needs it.

## After `git fetch --filter=tree:0`
In a workspace whose own filter keeps trees, that fetch stored commits without theirs. `weir verify` exited with 8, and nothing cleared that: such a commit serves as a have,
which stands for all the trees of its history. So the cause is the fetch. The helper now uses the workspace's filter when Git's would leave out trees that the workspace relies on. Git accepts more objects than it asked for.

For a workspace that is already in this state, `weir verify` fetches the absent trees that a fetched object names, and reports those that the server lacks.

## Tests
`verify-fails-during-git-gc.sh` and `fetch-with-tree-filter-makes-verify-report-damage.sh` in `tests/cases`.
