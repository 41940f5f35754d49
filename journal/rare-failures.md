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

## Not explained, and not tried

- `test_init_gives_existing_nodes_a_later_alias` failed once, with no log. It runs five short commands, and has no concurrency or port. Only a cause outside it is plausible, such as a full disk or a signal for a reused process id.
- Two failures with delays came at a load average above 400, and were left: the rolling upgrade had too few pushes in 90 s, and `repeated-watch-events-stop-intact-majority` could not append its entries.
- Four tests fail if their directory is on a tmpfs: two of pin renewals, one of the host store, and `evict-damages-distant-reference-clone`.
- Other bounds on received bytes run on three voters too, with margins of 25% or more. A stall of over 2 s can add a hedge there.
- Delays were not tried on half of the cases, the fault runs, the benchmarks' tests, and most tests of checkouts and submodules.
