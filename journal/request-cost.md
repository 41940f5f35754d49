# Costs that followed the repository

## Problem
The benchmarks had a long history or a wide tree, with few refs, locks and clients. With the studio's counts of all of them, a
review found requests whose cost followed one of those counts. This page has those outside the shallow fetch.

Unless a figure says otherwise, it is from a shared machine with a load of 30 to 200 on 32 cores, and "before" is release 0.2.0.

## The known costs

| Request | Cause | Change | Before | After |
|---|---|---|---|---|
| A push beside 3,000 watchers | Every watcher woke for every push, and read one `atomic<shared_ptr>`, which is a spin lock | One thread matches each change against the patterns, and wakes only those concerned | 5.5 server CPU-s in 6 s, and stalls of 2 to 6 s in the review | 1.4 |
| A push that gains 10,000 commits, with 100 lock owners | One walk of those commits and of the audit log for each owner | One walk for all | 4.37 CPU-s, against 0.15 with one owner | 0.12 |
| A sync that replaces a large file, with 100,000 refs | The reachability query selected every object of every ref | It finds the commit that added the blob, and asks the branch index | 0.14 CPU-s | 0.01 |
| A node's first blame at 200,000 commits | It built an index of every blob's origin, under an exclusive lock | No index: each prediction scans the change lists | 10 CPU-s and 470 MB, in the review | 0.06 to 0.07 CPU-s, and no memory |
| The first sync after a restart, at 200,000 commits | `/readyz` did not wait for the history index | It does, and for the branch index | Ready after 2.7 s, and 10.5 s more for the sync, in the review | Ready after 3.7 to 5.0 s, and 0.35 to 0.49 s |

The stall of the watchers is a race, and one run of its script on 0.2.0 missed it. So the test counts wake-ups.

The notifier wakes 8 watchers for each core, and then sleeps for a millisecond, so that a push's threads do not queue behind
thousands that have become runnable. That pause was not measured by itself.

A scan of the change lists still follows the history: about 1 GB of sequential reads at 2 million commits, for each batch of a
prefetch. The stored index would take 4.7 GB there.

## What the benchmark found
`bench/run request-cost` has a base with a tenth of the studio's counts, and multiplies one of them by ten. Only the refs mattered.

| Request, with 200,000 refs | Cause | Change | Before | After |
|---|---|---|---|---|
| `weir status` | It read every remote-tracking ref and the promise ledger, to find work on a dropped commit | The upstreams first. More tips can only cover more, so an empty answer is final | 338 ms, 5.9 times the base | 32 ms, 1.0 |
| `weir unlock` | The same, to find unsubmitted edits | The same | 406 ms, 3.4 | 127 ms, 1.1 |
| A new branch on a release branch | More than 1,000 commits that main lacks made the lock check read every ref | The branch index: protected branches, then the 32 nearest tips, then all | Not timed; a test counts the refs | See below |

Loading the preset `studio` found another: the rule `portable-paths` compared each new tip with published history. A push of 111
refs and 200,000 commits was stopped after 6.5 minutes. A push of more than 16 refs now compares each commit with its parent once, and
falls back to the tips only if one adds a refusable path. The whole load then took 165 s.

The first base had 1,200 watchers. Their heartbeats hid each operation's CPU time on the servers, so it now has none.

## The whole benchmark on an idle machine
32 cores, Git 2.56, and the median of 7 repetitions that alternate with the base. Of the 90 pairs of an operation and a count, 84 take at most 1.5 times as long.

| Count times ten | Operation | ms | Ratio | Cause |
|---|---|---|---|---|
| Refs | `git fetch`, `git push` | 915, 1,254 | **7.0, 6.8** | Git reads every local ref; see below |
| | `git blame` | 799 | **4.6** | The same, in each lazy fetch |
| | `weir push`, `weir submit` | 364, 414 | **3.3, 3.1** | The same: they run `git push` |
| Watchers, from none to 12,000 | The first sync after a restart of all voters | 132 | **2.5** | The client's CPU time is unchanged. The watchers reconnect at that moment, which is the likely cause; not profiled |
| Files | A shallow clone | 457 | 1.46; 2.6 in the client's CPU time | It gets every tree |
| Watchers | A new branch on a release branch | 9 | 1.49 | |
| Any | The other 82 | | At most 1.25 | |

The servers' CPU time includes their idle work, so it follows the wall time of the rows above, and the heartbeats of watchers. It also exceeds 1.5 for a shallow clone with more commits (1.51), and for
`weir status` (1.54) and `git blame` (1.64) with more files.

Ten times the locks first made an agent's sync 1.8 times as slow, and 1.9 after a restart. The benchmark had taken all 100,000 locks in the timed workspace, which records its own locks and reads them in
each checkout. With another workspace as the holder, the ratios are 0.89 and 1.07.

| 500 pushes, three alternating runs | p50, ms | p99, ms | The servers' busy cores |
|---|---|---|---|
| No watchers | 10.3, 10.2, 9.2 | 12.8, 14.2, 12.3 | 0.6 |
| 12,000 watchers | 9.9, 10.4, 10.1 | 15.4, 17.4, 15.9 | 2.5 |

## What still follows a count
- **Git reads every local ref.** In `weir push`, 86% of the samples are in `git push`, and in a lazy fetch 93% are in `git fetch`. A plain `git push`
  also needs the server's whole listing, since Git does not tell a helper which refs it will push. Only fewer remote-tracking refs help.
  Sending only the upstreams as the haves of `git fetch` was rejected: a topic on a release branch would bring that branch's history again.
- **A shallow clone gets every tree of its commit**, unless its filter is `tree:0`.
- **A push that brings in a locked file's version from its owner's branch** reads the retained audit log once.
