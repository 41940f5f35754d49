# A push failed after the merge of a tag from one of several other promisor remotes

Found by a model that had not written the code, testing the fixes for local work.

## How it showed
The server refused the push for a missing blob.

## Cause
With several such remotes, each was asked only for the objects that its remote-tracking refs reach. A fetched tag has no such ref.

## Fix
The objects that are left are offered to each remote in turn. A request fails as a whole if the remote lacks one object, so those that are still left are requested one at a time.
That costs up to one process for each object and remote, and ends at the first object that no remote has.

## Tests
`tests/cases/client/push-of-tag-from-third-promisor-fails.sh`, and the test of tags from two promisors in `test_local_work_survival.py`.
