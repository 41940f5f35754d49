# Following

The increments and the polling of the first sections have been [replaced](#without-increments).

With 3,000 agents, a storm's time goes to the servers' links and the agents' cores, in the seconds after a merge. The merged branch
is on the server minutes earlier, and the agents are idle then.

## Where followed history lives

| Option | Result |
|---|---|
| In the workspace, under hidden refs or none | Git takes any commit in a promisor pack as proof of its history, and the server promises only what a ref has reached in the retention period. A force-pushed branch would leave commits that look fetched, and the workspace would grow without a bound |
| As stored responses | A plan depends on the haves and the want. The merge's plan shares few slices with the branch's, and none with a trunk that was fetched in steps |
| As increments in the host store, offered as haves | Chosen. The cluster still plans every fetch, and the workspace imports only what the want reaches |

## Polling, not watching

A follower of a busy trunk fetches every 45 s whatever happens, so events would be discarded. A poll needs no cursor, which a recovery
or a restore would invalidate, and no thread of a node.

At first any fetch delayed the next listing by 45 s. In the first fleet run, which followed HEAD and `topic/*` and pushed the branch 25 s
before its merge, 14 of 15 agents had just fetched the trunk and missed the branch: they still downloaded 1.2 to 5.8 MB. A studio's trunk
always moves, so that would have been the normal case. Now the refs are listed every 10 s, and only a ref that was fetched in the last 35 s
waits.

## Each step's base

Blobs were first always planned from HEAD, and those already followed were removed from the request. A second push of 200 files to a
branch of 200 then took the plan's slices for all 400: 821 kB in place of 414. Now a ref's blobs are requested from its last followed
value, which other followers share, and a second pass from HEAD finds what was evicted.

## The sync after following was slower than a download

One whole-tree workspace on 2 cores of the busy machine, 40,125 changed files, one run each under `perf record`:

| | User, s | System, s | Received |
|---|---|---|---|
| No following | 1.53 | 2.39 | 86 MB |
| Followed, with the host store's ordinary path | 2.31 | 1.89 | 1 kB |
| **Followed, with deltas applied to the checked-out files** | 1.22 | 1.81 | 1 kB |

A download applies each delta to the checked-out file, and keeps only the delta until the files are written. The host store's path inflated
the base from the pack, kept whole blobs until its 256 MiB were full, and inflated the rest a second time. It now does as the download does.

Of the remaining 3.0 s, 1.9 s are the system calls on each file, and 0.5 s is SHA-1. Two more options were not built:

| Option | Estimated gain | Why not |
|---|---|---|
| Trust a linked pack's checksum, and hash no blob | 0.3 s | Each base would be inflated again at the write, which costs more |
| Check the entries that are not requested by CRC-32, and not the pack by SHA-1 | 0.15 s | A workspace would store objects that no hash has checked |

An agent with a `team-` profile and 1,403 changed files takes 0.18 CPU-seconds there, before that change, with 2 requests and 4 kB. Its history
phase has 3% of the samples. The rest is the start of the processes and the checkout, which following cannot do ahead
without touching the working tree. One such follower had spent 0.14 s and 3.2 MB.

## Faults that the tests found

| Fault | Fix |
|---|---|
| The follower locked its directory, and then waited for that lock when it staged a file there | It locks `scratch/` |
| A followed pack has two links inside the store, so the evictor took it for a workspace's and never counted it | The evictor counts the links that it has seen, and charges an inode once |
| A shallow sync far ahead got tree edits against a followed commit that it does not import. It retried 12 times, and received 588 kB in place of 38 | Bases are read from the increments too |

A paused follower could also hold the lock of the store's byte counter, so the wait for that lock is now bounded.
`WEIR_TEST_CALL_STRIDE=1 pytest tests/integration/test_following_faults.py` kills the follower, fills its disk and pauses it at each of about 440
calls, and runs a round, an eviction or a kill at each call of a sync. No case gave a wrong tree.

## 12,000 followers of a trunk

`bench/run followers --seconds 45`, on an idle 32-core machine that runs three voters with TLS and the simulated clients. Each client has its own
connections and a `team-` profile. A push has 7 generated commits, which change about 30 files together. The cores include etcd and the pushes.

| Pushes a day | Lag p50, s | Lag p99, s | Busy cores of the voters | Sent, MB/s |
|---|---|---|---|---|
| 20,000; one run | 19.9 | 42.0 | 3.5 | 35 |
| 200,000 | 20.0, 20.1, 20.1 | 42.1, 42.1, 42.1 | 5.2, 5.4, 5.1 | 755, 760, 758 |

The target was 60 s and 6 cores. The schedule alone sets the lag: a round has a p99 of 86 ms at most. Ten times the pushes cost only half as much CPU
time again, since the 2,600 requests a second stay the same. At the peak each follower receives 27 kB for each push, so the voters' links are the nearer limit.
In a profile with 3,000 followers, history plans and slices took three quarters of the request handlers' time; followers rarely share a pair of have and want.

## 30 whole-tree agents

`bench/run fleet` with `--agents 30 --follow --topic-seconds 35`, with one server and all agents on an idle 32-core machine, on tmpfs. So an agent has about
one core, and no disk is waited for. Git ran once, right after the first of Weir's runs, and that pair also waited for the host's cores. No sync failed.

| | p50, s | p99, s | CPU of the machine for each agent, s |
|---|---|---|---|
| Git | 17.2 | 26.2 | 20.7 |
| Real files, followed | 5.2, 4.3, 4.3 | 5.3, 4.4, 4.5 | 5.3, 4.4, 4.5 |

That is 5.0 times below Git's p99 in the same run, and **misses the target of 12**. Each sync receives 5 kB, and each follower had spent 2.1 to 2.5 CPU-seconds and 83 MB.
The storm is bound by the agents' cores, and the [profile above](#the-sync-after-following-was-slower-than-a-download) gives the cause: the system calls on 40,000
files, and their hashes. A factor of 12 needs 2.3 CPU-seconds for each agent, which would take files that are written before the merge.

## Agents, and a watch

An `--agent` workspace has no objects to apply deltas to. Its follower therefore fetched whole blobs, and its sync, which stores no pack, never looked at them.

| Option | Verdict |
|---|---|
| The follower fills the store of pieces, and the sync finds them by key | A merge has its branch's pieces only for directories that the trunk has not changed ([bundles.md](bundles.md#wrong-guesses-and-open-ends)) |
| The follower applies the deltas to the checked-out files, and writes packs | A job may be changing those files, and the packs are a second copy. Reasoned |
| **The pieces stay as they arrived, and the sync takes entries from them by id** | Chosen. It is the code that reads a download, so it needs no trust in the follower |

Eight agents of `full` on four shared cores and tmpfs, with transfer between hosts; one storm each, with different merges:

| | p50, s | `history` and `plan` had ended | `blobs` had ended | Received by the sync |
|---|---|---|---|---|
| No following | 6.1 | 0.5 | 3.1 | 96 MB |
| Following | 3.4 | 0.3 | 0.6 | 2.5 kB in 3 requests |

That run showed a fault: each follower had received 303 MB for a branch of 96. A shallow workspace's history ends before the earlier storms' branches, so it took them for unmerged. It now asks a node.
The first attempt took an empty history plan as the answer, but a plan always has its want.

**The increments stay.** They were to be deleted with the arrival of bundles. But a follower needs the trees to know which blobs a sync will need, and for the reason above a merge's pieces of trees are not the branch's,
so without them the sync would wait for the trees of 40,000 files. That cost was not measured. Workspaces that keep their blobs still get packs, since a mount reads those by id.

**A watch now starts the rounds.** It holds no thread of a node any more, which was the reason for polling, and a poll lost up to 10 s of the time between a branch's push and its merge. The stream carries no plan: a plan depends on each follower's HEAD and profile.
There is one for each follower, not for each host store, since the daemon holds no token. The followers of 200 machines were not measured.

## Without increments

The last commit with increments is 28ae13b4. Their records, prerequisites, numbering and merges were 716 lines, and a follower offered up to 12 tips as haves.

| Option | Verdict |
|---|---|
| Follow no history, and let the sync take the merge's bundles of trees | Reasoned. A workspace with full history would download the branch's commits in the storm. It is what `tree:0` does for trees, where a profile's are inlined in one plan |
| One objects directory and a list of tips; the sync hashes and copies what it reaches (c172861f) | Built. It needs no record, but a long import was **slower than a download** |
| Make that walk faster | No. Its profile is flat: index lookups 20%, building trees 22%, copying 16% |
| **The same, but a list gives the packs' order and tips, and the sync links the prefix whose tips it reaches** | Chosen |

One workspace with full history and a `team-` profile of `deep` (40,000 commits, 30,000 files) follows one branch and then syncs to its tip. Seconds of the `history` phase, in three alternating runs on loopback and tmpfs,
with four cores of a machine whose load was over 100:

| Commits followed | Increments | Hash and copy | Link the prefix | No following |
|---|---|---|---|---|
| 396 | 0.02, 0.02, 0.02 | 0.05, 0.04, 0.05 | 0.02, 0.02, 0.02 | 0.04, 0.05, 0.06 for 0.9 MB |
| 28,074 | 0.08, 0.05, 0.05 | 2.41, 2.51, 2.52 | 0.29, 0.31, 0.28 | 0.35, 0.34, 0.33 for 29 MB |

So **the increments were faster for a long import**, by about 9 µs a commit: they named their prerequisites, and the sync now reads each commit. The list is a weaker form of their records, which I had expected to need no longer.
A follower of several refs ends the prefix at the first unmerged tip, and the rest is hashed and copied. Increments did that too once they were merged; that case was not timed.

The storm is unchanged. Two `--agent` followers of `full`, one run each: `history` took 0.048 s with increments and 0.032 s with the walk, on a machine whose load varied by more. Both made 3 requests for 7 kB.
`history`, `plan` and `blobs` together took 0.19 s, and the files 0.45 s.

| Lines | Before | After |
|---|---|---|
| Followed history | 716 | 627 |
| All of following, which has gained the three changes below | 2,655 | 2,654 |
| The host store, with its two caches of responses and then one | 2,096 | 2,046 |

The import is still a way in which objects arrive, and so are the followed pieces, so the [count of mechanisms](tree-bundles.md#count) stays at eleven.

- **One watch for a host store.** The daemon holds no token, so the followers elect one of themselves with a file lock, and it appends the changed refs to that file. Different patterns get different watches: one for all refs would send every push to every host. The stream still has no plans.
- **`tree:0`.** The follower takes its cone's trees from bundles. `--agent` with a profile now keeps that filter when it follows, so it no longer holds every tree of the repository.
- **A wider profile.** The test of `tree:0` showed that an agent's follower reported a branch as complete without the unchanged files of a directory that the branch added to the profile. They now come from a snapshot of that directory.

## A test that read its token too late

`test_follower_renews_its_token` timed out once. The follower was not at fault: it had renewed while the test still waited for every node to refuse the old token, and the test then took the new token for the old.
With 12 copies at once on four cores, 3 of 36 runs showed that, and 36 passed once the token was read first.
