# Review of costs against the repository's shape

A model that had not written the code ran 118 commands through `weir`, stock Git and HTTP against 36c94df6, on two repositories of the
preset `studio`. It then profiled the server where its cost differed, and varied the dimension that the profile named.

| Repository | Commits | Files | Refs | Locks | Owners |
|---|---|---|---|---|---|
| Small | 10,000 | 200,000 | 20,000 | 10,000 | 50 |
| Large | 100,000 | 2,000,000 | 200,000 | 100,000 | 500 |

Each had one voter, on a shared machine with 32 cores. Costs are the server's CPU-seconds on the large one unless stated. A range is of three runs that alternated
with the other build, and a single figure is one run. "A day" is 21,215 commits, about the studio's 20,000 pushes.
The pass left out edges, the object store, backups, followers, and storms of agents.

16 findings, all slowness: 14 reproduced and 2 read. It saw no loss, wrong answer, leak or outage. Seven are fixed, two of them in part.

## Fixed

[The benchmark](request-cost.md) had missed these because its workspaces and branches are at most 1,000 commits behind, its agents stay on one branch, and its pushes beside watchers have one ref.

| # | Request | Cause | Change | Before | After |
|---|---|---|---|---|---|
| 1 | A topic merges a day of main, while others hold locks | The lock check compared each gained commit with its parent. Gaining nearly all 100,000 took 60 s | The change lists name the commits and directories that added each version | 8.4 to 9.2; a fast-forward, 7.6 to 12.7 | 1.0 to 1.3; 2.3 to 2.7 |
| 2 | The same push, under `portable-paths` | It compared the new value with the old one | It compares with the published commits below the tip | 16% of the samples of a push of 10.2 | Not in the profile |
| 3 | A shallow agent returns to main after a job on a release branch | It offered only HEAD as a have. The server chose the base by position, and parallel branches interleave | It offers HEAD's recent reflog. The base has the fewest first-parent links | 28 MB, 9.5 to 10.8 | 1.3 MB, 0.6 to 0.7 |
| | It returns to the release branch, two commits later | | | 28 MB, 5.9 to 7.1 | 35 KB, 0.03 to 0.04 |
| | It returns to a commit that it has built | The commit was already in `shallow`, so there were no tree slices either | | 78 MB, 6.4 to 7.8 | No trees, 0.01 to 0.02 |
| 4 | A push of 20,000 refs beside 3,000 watchers of other refs; small repository, 3 s with 1.3 of heartbeats | Past 1,000 changes every watcher woke and read all of them | The limit applies to the refs under one pattern's literal prefix | 20.5 to 24.1 | 1.5 |
| 5 | A new branch on a release branch of under 1,000 commits | The lock and size checks read all of those | They ask the branch index first | 1.8 | 0.04 to 0.06 |
| 6 | `weir lock`, a day behind | It read each missing commit | It reads none if the file has the branch's version | 0.44 to 0.65 | 0.01 |
| 7 | `weir locks PATH`; `--mine`; `weir unlock --all` | Each read all locks by id, with a second lookup for each | A scan by path in each scope | 0.25; 0.29; 0.54 | 0.001; 0.014; 0.03 |

The "before" of 1 already has the changes of 2 and 5. The tests count objects, trees, bytes, locks and wake-ups: `test_request_cost.py`, and `test_tree_slices.py` for 3.

With 2, one refusable path no longer makes a push of many refs compare each tip in full. The tips are compared only in the directories that have such a path: 2,784 objects
in place of 12,087, for the test's 100 tips.

### Options that were rejected

- For 1, trusting the blob id in a change list. The list has no mode, so a change of the mode alone would pass. The directory's tree is in the same list, and costs one read.
- For 1, accepting every version that the merged commit of main has. A merge that discards the owner's edit on the topic has such a version too.
- For 3, offering the commits in `shallow`. A commit is listed there before it is stored, and an agent that follows main may be days past its boundary.
- For 4, no limit. One thread would then compare 12,000 patterns with 200,000 names, while no watcher gets an event.

A first version of 2 looked up each changed directory in the merged commit from its root. That read a wide directory once for each subdirectory, and the test's count caught it.

## Open

| Finding | Cost | Why it stays |
|---|---|---|
| The rest of 1: the comparison of the old tree with the new | The 1.0 to 2.7 above | It follows the files that the push changes. Read: a deleted file, a changed mode or an unmerged version still walks the gained commits, for those paths alone |
| The rest of 7: `--mine` and `--all` read every lock | 0.014 to 0.03 | An index by owner needs a new table and a format level |
| 8. `weir fetch`, `pin` and `evict` list all refs, as `git fetch` does | 9 MB, and 1.4 to 2.5 CPU-s of the client, with no change. With one new branch, 0.28 of the server | It needs an incremental listing in the protocol. Tracking fewer branches avoids it, and `weir sync` does not pay it |
| 9. `git push` gets every ref | 9 MB, and 2.8 CPU-s of the client; 0.13 of the server | Git does not say which refs it will push. `weir push` takes 0.4 |
| 10. `weir status --json` counts all promised blobs | 0.5, and 1.2 CPU-s of the client | That is its answer. `--no-totals` skips it |
| 11. A refused force-push of a protected branch parses the commits down to the fork | 0.3 for 80,000 | It is rare, and the new commits are not in the index yet |
| 12. The first sync of an agent to a distant branch encodes most trees | 9 to 12, and 38 MB | It follows the difference, and later agents share the result. With `tree:0` it takes 0.3 and 1.4 MB |
| 13. A new branch on a release branch makes a voter prepare that branch's whole difference from main | 2.4 in the background, and then 0.1 | The records are cached |
| 14. A watcher that resumes reads every change since its position | 0.09 for 200,000 | Heartbeats keep a connected watcher's position current. Read: one whose ref changes in the same pass as a push of many refs reads those too |
| 15. Read: a push of many refs with a refusable path walks the new commits once for each tip | Quadratic, without reading objects | An administrator's `git push -o import` skips the rule |
| 16. Read: a lock of a file that differs from the branch's version reads each missing commit | As the "before" of 6 | The refusal needs every version of the file, and change lists have no deletions |

## Known costs that were measured again

| Cost | Figure | Verdict |
|---|---|---|
| `portable-paths` in a push of 30,000 refs and 10,000 new commits | 11% of 18.7 CPU-s, on one thread | It follows the commits, at 0.2 ms each. 6,000 new branches of one commit take 0.42 |
| A shallow fetch by stock Git walks its trees | 0.56 to 0.72 for a clone of 93 MB, and 0.21 for 10 MB across 1,000 commits | Git's own share is 2.6 to 2.8 CPU-s of that clone. Kept |
| Pack merges inside `weir sync` | 1.2% of the client's CPU time over 80 syncs of 30 commits | A detached merge would write to the workspace after many more syncs, where a job may be deleting it. Kept |

## What held

The server's cost did not follow the repository for a sync on one branch, `weir status`, a lock of a current file, a push of a topic or to main, a submit from 4,000 commits behind,
and pushes of 2,000 tags or branches on published commits. An idle voter used 1.6% of a core in both.

## Second pass: the cost of the safety fixes

Another model that had not written the code compared 912f4f4 with 42a83d2, which has the earlier lock rules and fewer checks. Each build had one voter and two repositories of the preset `studio`:
6,000 commits, 60,000 files and 6,000 refs, and ten times each. The large one had 30,000 locks. The machine was busy, and the client ran Git 2.39.
Figures are CPU-seconds on the large one unless stated, and a range is of three alternating runs.
The pass left out several voters, edges, the object store, damaged segments, submodules, tokens and many owners, so the checks that run only there were read and not timed.

8 findings, all slowness and all reproduced. Three are regressions (17, 20 and 21), and three are fixed. It saw no loss, wrong answer, leak or outage.

| # | Request | Cause | Change | 912f4f4 | After |
|---|---|---|---|---|---|
| 17 | A topic gains 2,000 commits of main, while others hold locks. With 42a83d2 it took 0.31 to 0.43 and read 46,881 objects | The lock check read each changed directory seven times, or ten for a merge | It reuses the first diff, compares two single commits with a diff, and reads the tip's version only of edited paths | Server: 0.78 to 0.81, and 73,957 objects | 0.24 to 0.43, and 29,445 |
| 18 | `weir submit --unlock` or a push with `-o unlock`, in a profile. It took 0.5 on the small repository | It ran `git diff-tree` twice, even for no commit, and that expands the sparse index. `git rev-list` read every remote-tracking ref twice | The client compares the trees itself, below its locks only. It lists no commits if the push sends every tip | Client: 3.2 to 4.5 | 0.61 to 0.74 |
| 19 | A follower's first round with 200 branches of one commit; small repository. 20 branches take 0.5 to 0.8 | Each fetch opens every increment, and they were merged only at the start of a round | It also merges at 24 increments | Follower: 24 to 31 | 9.3 to 11.6 |

The "after" of 17 alternated with 42a83d2. Across 20,000 commits it reads 46,900 objects, where that build read 146,289.
The tests count objects, increments and expansions of the index: `test_request_cost.py`, and `test_following.py` for 19.

| Open finding | Cost | Why it stays |
|---|---|---|
| The rest of 19: a request and several syncs for each ref. Read: each fetch of blobs opens the round's earlier packs | About 50 ms for each ref | It is in the background, once for each ref, and bounded by 256 refs |
| 20. The lock check walks from the trunk to the fork once for each edit branch of the file | With 50 edit branches 20,000 commits behind, 0.34 to 0.61 against 0.10. With 5, or 2,000 behind, at most 0.07 | It walks the graph without reading those commits. A shared walk needs another merge-base algorithm |
| 21. `--clean` syncs each directory from which it removed a file. With `--no-flush` it now leaves that to the flusher | 175 syncs in place of 15 on the small repository, and 10 to 20% more CPU time, with an output beside every file | A file that returns after a power loss would survive a later sync without `--clean`. A clean with nothing to remove pays nothing |
| 22. `weir push` of many named refs costs their number times that of the local refs | Client: 2.1 for 20 refs, against 2.2 for a pattern that matches 500 | Git compares each refspec with each local ref. Use a pattern |
| 23. The lock check reads each commit that a branch gains from a branch other than the trunk | 1.2 to 1.4 for 2,000 commits of 10 files, as before | The rules need deletions and changes of mode, which the change lists lack |
| 24. A new branch on such a branch compares it with the trunk | 0.3 for those commits, with one run of 1.0, as before | It follows the difference, below locks only |

One wrong guess: that a follower's new lookup of each ref's profile caused 19. The earlier build took 27 too.

No regression showed in a clone, a small sync, a forced cleaning sync, a virtual clone or sync, a status, a fetch, a push, a submit, a lock or an unlock. The shallow clone, the syncs of real files and the status start the same
processes, and make at most 3% more system calls. The new lock rules are cheaper where the old ones read history: a refused lock of 200 files with an edit branch each, 20,000 commits behind, takes 0.8 to 0.9 in place of 3.8 to 4.1.
