# `weir evict` corrupted a clone without a promisor remote

Found by a model that had not written the code, testing workspaces of real files.

## How it showed
In a full clone by stock Git, `weir sync` and then `weir evict` made `git show`, `git fsck` and `git gc` fail.

## Cause
`weir sync` writes promisor packs in any clone, and eviction looked only at the packs. Git fetches an absent blob only if the configuration names a promisor remote.

## Fix
`weir evict` exits with 3 and names `weir adopt`, and automatic maintenance evicts nothing, unless one of Git's three keys makes the remote a promisor.
Setting the key silently was rejected: it would turn the user's full clone into a partial one.

## A related weakness
Eviction and pins ask the server which objects no ref reaches. An empty body parsed as "all are reachable", which permits eviction and skips pins. Each request now ends
with an id that no object has, and the response must end with it. A count in the response was the first idea, but earlier servers send none, so its absence could not be an error.
This was found by reading, and not reproduced.

## Test
`tests/cases/client/evict-corrupts-clone-without-promisor-remote.sh`.
