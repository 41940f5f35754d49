# `git pull` failed on Git 2.56 when many files merged

Found by a model that had not written the code, testing workspaces of real files.

## Cause
Git 2.56 asks the promisor remote for merged blobs that it has just written, together with an absent one. The helper took any request with a stored object for a refetch, and sent it
to the server, which has never seen those blobs.

## Fix
Only a stored commit or tag, or a listed ref's value, marks a refetch. Stored blobs and trees are dropped from a lazy fetch.

## Test
`tests/cases/client/git-merge-fails-on-lazy-fetch-of-its-own-blobs.sh`.
