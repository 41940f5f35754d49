# Commits with very many parents exhausted the history index

**Found by** a model that had not written the code, testing the bounds of the history index. A push of 93 KB with 300 commits of 200,000 parents each kept a voter with 768 MiB from ever being ready.

**Cause.** `CommitIndexer` keeps every parent in three lists, outside the budget of paths, and a delta repeats a list of parents for a few bytes.

**Fix, at ingest.** The new commits of one push may name 10,000 parents, plus 8 for each object of the pack. A limit for each commit was rejected: at 1,024 parents a push of 4 MB still names 60 million,
and a lower one would refuse real merges. With a limit for the push, a merge of any number of commits passes if they arrive with it.

**Fix, for stored commits.** A commit with more than 128 parents is listed with each parent once. `NAME^N` therefore reads the commit itself. If the distinct ones would take the graph past 8 for each object plus one
for each 256 bytes of the memory limit, the commit counts as unreadable. The node becomes ready and serves every other ref, as it does beside a damaged commit. A node with more memory serves the commit too.
A file-backed list was rejected, since a read error would be a SIGBUS.

**What remains.** While such a commit is retained on a node with too little memory, that node cannot fetch it or collect the repository's garbage (the latter only read). Hundreds of crafted pushes within the limit can reach the same bound.

**Tests:** the case `many-parents-exhaust-history-index`, `test_push_memory.py` (one test stores the commits with release 0.3.0), and `HistoryIndexTest.VeryManyRepeatedParentsAreListedOnce`.
