# A small push exhausted or stalled the history index on every voter

Found by a model that had not written the code, testing overload and limits. Three pushes of 150 KB to 4 MB, each within every limit, were acknowledged and then stopped all voters, also after a restart.

| Push | What the budget of paths did not count |
|---|---|
| 1,000 nested directories of 30,000 files | Each level's content and list of changes stayed in memory during the recursion, which had paid one path for each level |
| One directory of 4,096-byte names, under 1,000 names | The bytes of the names in the path table |
| 20,000 commits that alternate between 500,000 files and one | Removed entries, and the comparisons that failed: a failure read the trees first and spent nothing |

## Fix

`ChangeFinder` pays before it holds or scans anything. A commit past the budget has no change list and is served from its trees, as before, so pushes that are already stored recover too.

- An entry costs one path when it is listed, and one more for each 64 bytes of its name. The directory's content is released before the recursion. Loading the index charges the names again, or each restart would renew the budget.
- An entry that adds no path (a removal, a mode change, a difference from only one parent) costs an eighth of a path.
- Scanning costs one path for each 4 KiB, charged from the stored sizes before the read. The first comparison of each tree is free up to eight times its size: the inflation limit bounds that work, and a real history that changes a wide directory in every commit would otherwise run out.

The same recursion was in `diff_trees`, `RepetitionCounter`, `TreeReplay` and every user of `TreeDiffer`. They now share `AncestorMemory`, which refuses a walk that holds more than 256 MiB for the
ancestors of one directory. The largest tree, in two versions, takes half of that. Prefetch prediction drops the part of its stack that its step limit cannot reach. `ContentCollector::add_trees` queued a subtree once for each
name, and now once. `TreeEncoder::try_append` already stops at a byte limit.

Rejected: refusing such pushes (stored ones would still stop nodes, and Git accepts them); a charge for every directory read (see above); releasing and reading ancestors again in each walk, which needs four iterative rewrites for trees that no project has.

Not solved: the 256 MiB are for each request, and are not reserved in `admission.request_memory`. The budget grows with the repository, so a large one allows proportionally more memory.

Cost: one size lookup for each compared tree, and a set of the compared trees of 4 KiB or more during one update. Not measured.

Tests: `tree_changes_test.cpp`, `nested_directories_test.cpp`, `test_nested_wide_directories_are_stored_and_walks_over_them_stop`.
