# A refused submit makes a restore fail for good

Found by a model that had not written the code, testing backup and restore.

**How it showed.** During a restore under the old name, `weir submit` was refused since `main` did not exist. The restore then failed with "not empty", and so did its repetition, although there was no ref.

**Cause.** A submit commits its objects before it looks at the branch, and a restore needs a target that has never had a segment. The objects arrive in three ways: in the submit's pack,
as chunks of large files, and in a pack ahead of a submit that releases locks.

**Fix.** The voter does not store the pack of a submit to a repository that has never had a segment, which has no branch. For the other two ways the voter cannot tell a submit from a first push,
so the client asks for the branch when it has a large file or a pack of over 256 KiB. If that is absent it sends the submit with no objects, and the voter gives its usual answer.
If the branch is created between the two requests, the submit is refused and can be repeated.

**Limits.** A push into the target succeeds and makes the restore fail, since a restore never overwrites. So do the large files of a push that is then refused or interrupted, and those of a submit by release 0.4.0 or earlier.
The repository must then be deleted, or restored with `--as`. Accepting a target with unreferenced segments was rejected: the restore replaces the catalog, and nodes assume that its indexes only grow.
A mark on the target was [rejected too](restore-erases-restrictions-of-target.md).

**Cost.** One ref listing for each large submit.

**Tests.** `refused-submit-aborts-restore`, and `test_a_refused_submit_leaves_an_empty_repository_restorable` for both clients and three sizes. They fail with the programs from before the fix.
`refused-push-aborts-restore` shows the part that stays open.
