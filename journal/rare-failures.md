# Rare test failures: finding them before CI does

## Problem

Four of five whole runs each failed on one different test of 4,300. A test that fails once in a few hundred runs does not show when it is repeated by hand.
All figures here are from five cores of a machine with a load average of 100 to 460.

## Methods

| Method | Test runs | Races found |
|---|---|---|
| Repetition of the newest tests, on 8 workers | 492 | None |
| **Random delays** (`--jitter`), in the programs' threads and between a test's steps | About 1,700 integration tests, 190 cases and 1,984 unit tests | Two |
| TSan, whose nodes are slow | About 290 | One |
| Reading | | Shared ports, more listings, and two cases with little margin |

Load slows everything alike, so it rarely changes the order of two events. A delay of one thread does, and costs no CPU time. A thread sleeps for up to 250 ms at 2% of its
starts, wake-ups, sends, syncs and renames, and the test for up to 1 s before 4% of its commands and requests.

## Findings

| Test | Cause | Change |
|---|---|---|
| `test_mount_renews_its_token` | It read the old token after the revocation, when the mount could already have renewed it. The follower's test had failed in CI the same way | It reads the token first |
| `test_files_of_a_deleted_repository_go_when_retention_ends` | `Path.glob()` raised for a directory that the node removed during the listing. Twelve other listings of live directories or of /proc had that race, or one with `stat()`. One counted a process as ended when a single thread had | `support/listings.py` |
| `test_concurrent_syncs_download_once_and_leave_a_bounded_store` | Slow pieces were received twice, by the evidence through hedges: under TSan, 4 of 6 runs with three voters failed, and 4 of 4 with one voter received each byte exactly once. Wrong guesses: a lock's timeout, and an early eviction | One voter, with the same bound |
| Runbooks, deployments, MinIO | Their ports were free when chosen, and bound seconds or minutes later. The range also contained those of the replica tests and of the stored releases. No failure is known | Disjoint ranges, and a reservation |
| `starting-edge-cuts-clone-after-merge` | Its set-up failed once, with no log. The clone had 8 s left in which three pushes and a merge had to end | The link is slower until the merge. The bug still showed in 3 of 3 runs |
| `crash-after-space-alarm-loses-push` | It advanced etcd's Raft index by reads, which add no entry since [staged heads](staged-heads.md). So it waited 290 s for other entries, of a limit of 600 s | It deletes an absent key: 71 s in place of 350 s. Its trigger and checks are the same |

A failure printed the logs of private clusters only. Now every failed test and case prints the end of each log that was written during it.
A test that passes has its files removed. That also shortens the `syncfs` of every clone on that disk.

## A second search

With random delays, on four cores with up to 11 workers, at load averages of 40 to 400:

| Tests | Runs | Failures |
|---|---|---|
| Every case | 451 | 3 |
| Every fault run | 13 | 1 |
| Checkouts, submodules, benchmarks and the newest files | About 1,120 | None |
| The tests of the release's last fixes, in 4 to 6 copies each | 192 | None |

All four failures were in a set-up, and none in the product.

| Test | Cause | Change |
|---|---|---|
| The fault run `store-stalls` | 768 of 800 fetches must reach a node in the 46 s before it refuses new ones. Their threads left a barrier one by one, over 135 s | Below |
| `daily-restarts-prevent-garbage-collection` | The retention clock stops during a restart. By its intervals, a start that takes 1.2 s longer leaves two ticks of three in each round, and the period then needs about 150 s, which was the limit | The limit also counts ticks |
| `path-filters-block-resumed-clone` | The node needed longer for a clone of 60,000 commits than the 5 s of `weir.retryTimeout`, a setting that the case had inherited | The default timeout |
| `repeated-watch-events-stop-intact-majority` | 10,500 delayed log entries took over 450 s. The whole case takes 120 s without delays | None |

| How the 800 fetches start | From the first to the last | Runs that passed |
|---|---|---|
| Threads behind a barrier, beside the workload | 135 s | 0 of 1 |
| Threads behind an event, in their own process | 156 s in the run that failed | 1 of 2 |
| **One thread writes to open connections** | 0.8 and 1.3 s | 2 of 2 |

**Wrong guess:** that the workload's threads held the interpreter's lock. The fetches' own threads suffice: by inference, each of 800 handovers of a lock waits for the scheduler.

## Not explained, and not tried

- `test_init_gives_existing_nodes_a_later_alias` failed once, with no log. It runs five short commands, and has no concurrency or port. Only a cause outside it is plausible, such as a full disk, or the teardown of a shared fixture, which pytest reports for a worker's last test.
  Its commands passed 1,500 times in a row, so the random keys are no likely cause. Process ids repeat within 23 s under load, but a reading of the tests' and the programs' signals found no likely use of a stale one.
- Two failures with delays came at a load average above 400, and were left: the rolling upgrade had too few pushes in 90 s, and `repeated-watch-events-stop-intact-majority` could not append its entries.
- Four tests fail if their directory is on a tmpfs: two of pin renewals, one of the host store, and `evict-damages-distant-reference-clone`.
- Other bounds on received bytes run on three voters too, with margins of 25% or more. A stall of over 2 s can add a hedge there.
- Most tests of `test_swarm.py` bound the nodes' share on three voters, so a hedge that wins or a silent host can fail them. One did under TSan.
- About 270 cases set `weir.retryTimeout` to 5 or 10 s. Only the one above failed by it.
