# Rare test failures: finding them before CI does

## Problem

Four of five whole runs each failed on one different test of 4,300. A test that fails once in a few hundred runs does not show when it is repeated by hand.
All figures here are from five cores of a machine with a load average of 100 to 390.

## Methods

| Method | Tests | Races found |
|---|---|---|
| Repetition of the newest tests, on 8 workers | 492 | None |
| **Random delays** (`--jitter`), in the programs' threads and between a test's steps | 341 | One |
| Reading | | Shared ports, and two cases with little margin |

Load slows everything alike, so it rarely changes the order of two events. A delay of one thread does, and costs no CPU time. A thread sleeps for up to 250 ms at 2% of its
starts, wake-ups, sends, syncs and renames, and the test for up to 1 s before 4% of its commands and requests.

## Findings

| Test | Cause | Change |
|---|---|---|
| `test_mount_renews_its_token` | It read the old token after the revocation, when the mount could already have renewed it. The follower's test had failed in CI the same way | It reads the token first |
| Runbooks, deployments, MinIO | Their ports were free when chosen, and bound seconds or minutes later. The range also contained those of the replica tests and of the stored releases. No failure is known | Disjoint ranges, and a reservation |
| `starting-edge-cuts-clone-after-merge` | Its set-up failed once, with no log. The clone had 8 s left in which three pushes and a merge had to end | The link is slower until the merge. The bug still showed in 3 of 3 runs |
| `crash-after-space-alarm-loses-push` | It advanced etcd's Raft index by reads, which add no entry since [staged heads](staged-heads.md). So it waited 290 s for other entries, of a limit of 600 s | It deletes an absent key: 71 s in place of 350 s. Its trigger and checks are the same |

A failure printed the logs of private clusters only. Now every failed test and case prints the end of each log that was written during it.
