# A push failed after a merge from a second partial remote

Found by a model that had not written the code, testing the remote helper.

## Cause
A push sends only stored objects, on the assumption that an absent one came from the server. With a second promisor remote it may be that remote's. Stock Git fetches such objects before it packs them.

## Fix
If the repository has another promisor remote, a push first lists the absent objects of the outgoing commits, asks the server which it lacks, and has Git fetch those from the other remotes.
It repeats that while fetched trees name more. `weir push`, `git push` and `weir submit` share this step. A repository with one promisor runs nothing more.

## Test
`tests/cases/connectors/push-fails-with-second-promisor-remote.sh`.
