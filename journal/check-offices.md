# An independent test of offices, `resume`, the barrier and backups

A model that had written none of this code listed the promises, read the code behind them, and tried them on the real programs. The machine's load average was 90 to 660 on 32 cores, and every run shared four of them.

## Promises

| Area | Promise | Tried |
|---|---|---|
| Ref reads | No node serves a ref before an acknowledged push, or before an earlier read, on any node | The fault runs below |
| One-request writes | Exit status 0 means that it landed once, and a refusal that it did not | The same |
| `resume` | It loses nothing on current disks, accepts them, and refuses on any evidence of an old one | The same, with 55 declarations; two directed tests |
| `recover` | It needs one of `--clone` and `--replace`, refuses beside a quorum, and the old voters do not serve beside it | Both options, each with old voters that return and are resumed |
| Offline reads | No ref, lock or write; a miss is `unavailable`; a revoked token stays refused; the duration ends, also across a restart | About 40 requests and 13 commands, on an edge and on a voter |
| The copied index | A new node answers as the voter does | A copy that names collected commits, then a push of them again: clones and path histories compared with Git's |
| Backups | A finished run is intact and restores its refs, whatever happened to earlier runs | 40 runs with `--keep` 1 to 3 under pushes and collection, 16 of them killed, with 6 flipped bits; `verify` after each finished run, and 10 restores |
| A degraded voter | It delays nobody | [The table](offices.md#the-targets) |

**The fault runs.** Four runs of 200 to 240 s, with three or five voters and an edge, each at its own site. One client advanced a ref through random nodes, one for each node read it, and three ran `weir push` and `weir submit`.
The faults were pauses of a node, of its server alone and of its etcd alone; full, partial and one-way partitions; 30% loss; kills; reboots; a voter's removal and return, with or without its disk; and one or two power losses with a lagging voter and `resume`.
Of 26,557 reads none was stale, of 1,419 acknowledged updates none was lost, and each of 1,059 commands had the outcome that it reported.

## Finds

| Harm | Find | Cause | Fix, and its test |
|---|---|---|---|
| Two clusters | Old voters accepted `resume` while the recovered voter was down, although their edge was in its history | An edge gave no position for another history, and that counted as no evidence | It is asked for its recovery number. The hint and the manual also name the condition. `test_old_voters_refuse_while_an_edge_has_a_later_history` |
| A false refusal | A lagging voter could not resume after a second power loss | Its position file had another voter's record | `.position.own` keeps its own while that lasts. A further field would have made 0.5.0 ignore the file. `test_a_lagging_voter_resumes_after_a_second_power_loss` |
| Lost rights, by reading | A restore of the records before a repository dropped its grants in silence, and a repetition skips the groups | | A warning names the repositories. `ClusterImage.NamesTheRepositoriesOfDroppedGrants` |
| A lockout | A backup lacked `[sign_in]`, which a lost site takes with it | | The manifest has it, and the restore prints it. A restore that wrote configuration files would have to reach each voter's machine. `test_backup_records.py` |
| Delay | A submit waited 21 s for a queue whose voter had a slow disk | Only new submits skipped a degraded voter | A waiting one leaves it too. No test: see below |
| Delay | A new node built the path index, in 37 CPU-seconds on one thread for 120,000 commits | Only the history index was copied | Both are: 43 to 48 CPU-seconds became 6. `test_history_index_copy.py` |
| Delay | [An edge followed a paused voter](bugs/edge-follows-paused-voter.md) | | |

Both tests of `resume` fail on the earlier build. A test of the waiting submit that delayed only the server's syncs passed on the earlier build too, since a voter needs no receipt of its own.
With etcd paused, it would depend on the degradation being noticed within 10 s. So the fix had only its measurement, [until later](degraded-voters.md#tests).

## Leads that were not tried

- By reading, `resume` compares no position file with a log that has a gap, as after `state/` alone was deleted. The first barrier still does.
- By reading, a node that was removed and still runs counts as offline, so with offline reads it accepts the tokens of that moment for the duration.
- `/metrics` refuses a user's token while the site is offline, which is when it is needed.
- A fetch with `include-tag` of a cached commit fails offline, after its pack has begun.
- Whole-machine images under load; a restore of 9,000 users; offline reads with a clock that jumps; a mixed cluster with 0.5.0 in these runs.
