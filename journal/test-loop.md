# The test loop: one queue, stored releases, and cheaper linters

## Problem

`.ci/run` took 26 minutes on 32 cores, and recorded no durations. A clean checkout compiled five releases. Unit tests, cases and integration tests
ran in three phases, each with its own tail. The cases had ten libraries, and a script of a known bug failed the run if the bug did not show.

All figures here are from a machine with a load average of 60 to 270, so CPU times and counts are reliable and wall times are upper bounds.

## Builds

One cold build is 984 steps and 5,500 s of compiler time. The median file takes under 5 s, and those that include CLI11 take about 20 s.

| Releases that a test run builds | Source files |
|---|---|
| Before: 0.1.0 to 0.4.0 | 2,397 |
| Now: 0.5.0 | 733 |

**Stored data replaces the four.** `scripts/record-release-data` runs a release's programs and archives what they leave: three voters and an edge (one voter crashed), a backup, a real workspace,
and virtual ones that were unmounted or lost their daemon, with a pending and a written index. The seven archives have 1.0 MB. The recorded programs were compiled with Clang at `-O0`, to save time.

- The log names the voters' ports, and the registries and the links of 0.2.0 name absolute paths. Rewriting them would test the rewriter. So each release has a fixed directory and ports below
  those that `dev-cluster` chooses, and a file lock.
- A large file must have many distinct chunks and still compress. It repeats 128 bytes, with 4 random ones in each 16 KiB. The first try, a random block of 8 KiB, gave an archive of 458 KB, against 150 KB.
- etcd's 64 MB of preallocated log are stored as holes.
- Wrong guess: merges that repeat 200 parents would stand for 20,000 distinct ones. The index removes repetitions, and the test failed. It now has 2,000 merges of 2,500 parents, the same 5 million in all.
- Excluding `*.log` from an archive also dropped RocksDB's write-ahead log, and the voter did not start.

| Test that ran an old program | Now |
|---|---|
| Rolling upgrade, downgrade, unlocking push, restore into a mixed cluster, live mounts, and three cases that rehearse an upgrade | With 0.5.0 |
| Data, backups, workspaces, journals, linked outputs, the chunk migration, stored merges, pruning with no history id | On archives, in `test_release_data.py` |
| Three cases whose trigger is data of 0.2.0 or 0.3.0 | Their first half is recorded by `load_release_data`. One still reports its bug on 0.4.0, and that release has the fixes of the other two |
| `refused-submit-of-old-client-aborts-restore` | `refused-push-aborts-restore`: the same known issue, by its other trigger |
| `restore-of-higher-level-into-mixed-cluster` | Retired: `test_a_backup_of_a_higher_level_is_restored_only_after_the_upgrade` has the same steps |
| A mount process of 0.2.0 to 0.4.0 under a new command; their clients against new nodes | Retired: those programs need not run any more |

**Precompiled headers were rejected.** With the standard library, Abseil, fmt, spdlog and protobuf precompiled, in CPU seconds:

| File | Plain | Parsing alone | Precompiled |
|---|---|---|---|
| `client/transport/attempt.cpp` | 3.5 | 2.6 | 1.9 |
| `client/daemon/daemon.cpp` | 5.8 | 3.6 | 3.5 |
| `server/push/push_service.cpp` | 12.9 | 6.7 | 10.1 |
| `cli/weir/commands/watch.cpp` | 17.7 | 7.5 | 14.9 |

That is 2 to 3 s for each touched file, or about 70 s of a cold build on 32 cores. Against it: the header hides missing includes, takes 5 s for each set of flags, and needs ccache's
unsafe `sloppiness` options. Touching a file already costs seconds. Debian 12's CLI11 has no precompiled mode, so the slow files stay slow.

## clang-tidy

Parsing a file takes 3 to 7 s, yet clang-tidy took about 20. It runs every matcher on the system headers, and then discards those findings. A plugin of 50 lines sets the
AST's traversal scope to the declarations outside them. To compare the findings, nearly all `readability`, `modernize`, `misc`, `bugprone` and `performance` checks were turned on:

| File | CPU seconds before | After | Findings, identical |
|---|---|---|---|
| `daemon.cpp` | 23.8 | 3.6 | 72 |
| `push_service.cpp` | 47.5 | 8.3 | 1,199 |
| `chunk_index_test.cpp` | 49.8 | 6.6 | 661 |
| `watch.cpp` | 72.0 | 7.3 | 602 |

It costs two development packages of 650 MB, and 8 s to compile. A check that compares a declaration with one in a system header, such as `bugprone-forward-declaration-namespace`, no longer sees the latter.
Linting only changed files was rejected: a header's change can cause a finding in an unchanged file, and a clean checkout has no base to compare with.

## The queue

pytest runs everything, with a scheduler for pytest-xdist. Each GoogleTest test is a process of its own: the two longest took 155 and 115 s, one after the other in `server_test`, of 800 s in all.

**Plain longest-first failed.** The longest tests are the fault runs, so six started together on four cores. Each used up to 460 CPU seconds, everything else starved, and two could not
even push their set-up. So the fault runs form chains, on a quarter of the general workers.

**The cases hardly compute.** All 454 took 6,770 s of workers' time and 2,320 CPU seconds: a third of a core each. On six workers and four shared cores, none failed for load. At a load average over 400, `daily-restarts-prevent-garbage-collection` does.

| Workers on 32 cores | Time that the cases need | Integration tests at once |
|---|---|---|
| Before: 16, then 11 | 7 minutes, with 6 cores busy, before the others start | 11 |
| 16 for everything | 7 minutes of all workers | Up to 16 |
| **12 general ones, and 12 for cases** | 9.4 minutes, beside the others | 12 |

Those times are the sum divided by the workers, and were not measured. Short tests of one file form batches of 30 s, since a strict order would start a module's object store for each of its tests.
A test with no record counts as 6 s and starts before the short batches, since it may be long.

**Mounts leak between tests.** A case's new mount namespace copies the mounts of the integration tests that run at that moment, and keeps their file systems in use after they are unmounted. The phases had hidden that.
It was found by reading, not by a failure. Each worker now makes a namespace before the first test, and the cases copy that one.

## One case library

The ten libraries had 1,408 lines, and 19 scripts had their own copies. The one has about 680. One wrapper creates the namespaces, whose end also ends every process and mount, so the traps and their sleeps are gone.
Git's settings differed by directory, and may be part of a trigger, so each script now states those that it had.

All 63 scripts of known issues but one race still show their bugs. 173 of the others, among them the 19 and those with new conditions, were run on releases 0.3.0 and 0.4.0. 129 report their bug on one of those.
The other 44 report it on neither, and no more did their old versions; those bugs probably existed only between releases, so their detection is unconfirmed. No script lost a detection.
One script failed its set-up after the change, since it and another had relied on `$HOME` being the working directory.

**Most sleeps stay.** The scripts had 283 and have 242: twelve were replaced by a condition or removed, and the rest were in copied functions. Reading the others showed three kinds: the duration of a fault, the time in which something wrong must not happen, and
a periodic write with no visible sign, such as the position file. Shortening the first two weakens the case, and the third needs an injected clock in the server. On workers of their own they cost no time.

A known bug's script that passes is now listed and does not fail the run. The price: a fixed bug can stay on the list until someone reads `XPASS`.

## Code for rolling upgrades from before 0.5.0

Levels 2 to 4 became read-only, as [level 1 did](format-level.md#level-1-became-read-only). That removed the second paths of restores, pin removals, locks and lock checks, and the rule that a voter without the
confirmation routes agrees. Every `apply()` keeps its old effects, for the replay. Two things that looked removable stay: the route `restore-ref`, whose error a 0.5.0 client shows, and the supervisor's tolerance of status 404, which an edge
at a former voter's URL gives too.

## Whole runs

On 32 cores, with a warm compiler cache, one run each. Release 0.5.0's `.ci/run` took 26 minutes, with fewer tests.

| Run | Tests | Time |
|---|---|---|
| `.ci/run`, before the durations were recorded | 4,072 | 14.4 minutes, after the build |
| `.ci/run` on a new clone, beside builds and tests with sanitizers on half of the cores | 4,075 | 20 minutes in all |
| `scripts/test --quick`, beside the same | 1,979 | 2.2 minutes |
