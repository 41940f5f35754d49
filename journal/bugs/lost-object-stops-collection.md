# A lost commit, tree or chunk list stops garbage collection (open)

Known from the journal ([review-cluster.md](../review-cluster.md)), where both were reproduced. They were read again, and left as they are.

A lost commit or tree that a root reaches, and that the history index lacks, fails the repository's cycle. While a live file's chunk list is lost, no chunk is deleted.

**Why no fix is safe.** The lost entry was the only record of what it refers to. Any unmarked tree or blob may be below the lost tree, any unmarked commit may be the lost commit's ancestor, and any unmarked chunk may be in the lost list.
The documented repair brings back only the lost object, and relies on those being kept. Deleting them would turn one damaged entry into the loss of everything behind it. Age does not help: a new tree may name old blobs, and the reverse.

The order of the catalog does not help either. An object can only name what was stored before it, but merges and repairs move old objects into new segments, and within minutes most small ones have been merged.

The two ways out are the repair, and deleting the refs that reach the lost object. The cases `lost-tree-stops-collection` and `lost-chunk-list-stops-collection-of-chunks` show both bugs.

## A lost tree of the default branch failed unrelated pushes (fixed in part)

The first of those cases found it: it could not delete its side branch. The search for a push's new commits indexed the default branch even if the push named no stored commit, and the index cannot pass a lost tree.
It now skips that query, so deletions and unrelated histories are accepted (`test_lost_history_of_main_does_not_fail_a_push_of_unrelated_history`). A push that builds on stored commits still has to be compared with the default branch,
and fails until the repair (only read).

## Related rows that stay open

- **A slice needs a lost base tree on another node than the planner's.** That node answers with an error, and the client tries the others, among them the planner, which has the base in its cache. If that has changed too,
  the sync fails, and its repetition is planned without the base. A fix belongs in the client, which must plan again in the middle of a checkout. It was only read.
- **A push needs an object that a sweep has just deleted.** The server no longer has the bytes, and Git's protocol cannot ask for more after the pack. The repetition sends them. The limit of 8 interruptions was only read.
