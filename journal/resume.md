# Resuming after a power loss, and one start decision

## Problem

After a power loss with one dead voter, two intact disks served nothing: a reboot ends the continuity marker, so each voter waited for the third. The only remedy was `recover`, which stops every node and begins
another history. The checks around the four [rejoin rules](rejoin.md) were I/O interleaved with decisions, had no unit test, and held the worst known issues.

## The command

| Option | Verdict |
|---|---|
| Trust a rebooted disk that agrees with its position file | The file trails by a second, and an image of the whole machine has both. It would weaken the default |
| One command that resumes all voters that answer | The operator of one machine would vouch for disks that they may not know |
| A fifth rule, among declared voters | Not needed: a true declaration is exactly Raft's assumption |
| The command writes the marker itself, on a stopped node | The shell and the service can see different runtime directories, the state's database is locked while the node runs, and two stopped voters cannot compare their logs |
| **The running voter checks its evidence, and then counts as continuous** | Chosen. No new rule, no change of the reports, and a voter of 0.5.0 sees an ordinary trusted peer |

Lagging is no evidence: a current disk may lack committed entries. So a voter is compared only with its own files, and with other nodes once a majority answers. An edge's applied position counts then,
since it may be the only witness when whole machines were restored. It does not count at an ordinary start, where an edge must not be able to block the voters.

Positions in the files are Weir's sequences, and the write-ahead log has Raft's. The voter therefore replays its log, as `recover` does, once for each Raft position. Past a gap the end is unknown, and is no evidence.

**A false refusal, [since fixed](check-offices.md#finds).** When all voters start together, each copies the latest recorded position of the others. A second power loss before a lagging voter has caught up leaves its record ahead of its current log.

On the emulated network with TLS, refs were served 0.9 s after the first of the two commands, each of which took under 0.1 s. One run.

## `decide_start`

It now holds the four rules, the log and the marker of an earlier history, the founding check and the rollback check. `EvidenceCollector` does their I/O. Still outside it: the checks that keep a voter from *reporting*
(the directory's owner, an unrecorded recovery, copied files), the search for the other voters, and `HistoryFence`, which also stops a running member. The simulation has no recoveries, so the history rules have table tests only.

`ResumeSimulation` adds true declarations, and false ones that evidence contradicts, to the old schedules' faults, and ends with a power loss that leaves a bare majority. Its 5,000 seeds passed at the first run. It finds a lost entry when the evidence is ignored.
The old schedules and their seeds are unchanged.

## Known issues that this fixed

| Issue | Cause | Fix |
|---|---|---|
| A restore under a waiting voter destroyed `state/` | RocksDB deletes unknown table files when it closes. `tar` also replaces `lock`, which looked like a late mount, so the node reloaded half a copy | The database is closed from the load to the first save. New files in `state/`, or a log that appears, make the voter ask for a restart |
| Newest disks, returned one at a time, were overwritten | Voters that refused an image still ran etcd, and raised its term | No member starts if every log ends before a recorded position |
| A first voter waited for its promoted second | It counted a majority of one, in which nobody may assist | It counts a joining voter that reports a position. Only from one to two: with more voters, a re-added one that etcd has removed would raise the count falsely |
| Deleting `etcd/` forgot a recovery | The finding was inside it | `known-recovery` is outside, and counts only while the log is empty, so the way back to the old cluster is unchanged |

**A wrong first fix.** Reloading only for another mount id broke a test that renames a directory into place. A directory that is moved whole keeps the ctimes of its files, and a copy does not, so that decides now.

## `recover` no longer guesses

`QuorumTracker`, `RecoveryMonitor`, recovery windows and suspension are gone, with the five tests and six cases that pinned their timing. Two remains serve stored data: `etcd/suspended` becomes `etcd/superseded`, and a history that
0.4.0 or 0.5.0 recovered without an option still writes its presumed claim, so that suspended old voters of those releases do not resume. This release ignores such a claim when it reads one. Treating it as a replacement
would let any old staging clone stop production.

## Pushes that starved a submit

| Option | Verdict |
|---|---|
| Replay only what the push changed | Every commit gets a new parent, so each attempt still hashes all of them |
| A hold in the replicated state | It needs a clock to expire, and two more log entries |
| Send plain pushes through the submit queue | It would slow every push for a rare race |
| **An advisory hold in each voter's memory** | Chosen. It begins after 0.5 s of lost attempts, and a missed one costs only another attempt |

## The retry hint

It is added where a response leaves for a client. Between nodes, `unavailable` with a hint already means an outage of the object store, which ends a round of peers and starts a wait. It stays 0 for 8 s, so a failover costs nothing,
and ends at 10 s, which is also the most that it adds after the return. Its effect on thousands of clients was not measured.

## Ref reads under 1 s syncs

[The earlier guess](staged-heads.md#measured) was right: the probe's proposals timed out, and a voter with a failed probe gave no staged head. That condition is only a sign for callers, and no safety rests on it.

**A wrong first fix** accepted a member that knows its leader. It passed on a tmpfs, and failed 3 of 9 runs on a busy disk with overloaded cores: when syncs exceed the election timeout, the members lose their leader, and an election needs syncs.
Now a staged head needs only a member that answers with its status. The two callers that took a barrier for a sign that writes can commit, `/readyz` and an edge's choice of a voter, make a proposal if the probe has failed.
Hedged barriers no longer run then, and were the only proposals with a timeout long enough to learn the new latency from. The periodic comparison of heads now has that timeout.

With 1 s added to each sync of all three members, the earlier build answered 503 within the case's 20 s. With the first fix, 52 of 52 `git ls-remote` over TLS succeeded, in 56 to 195 ms with a median of 109 ms, at a load average of about 100.
Before the probes failed, the earlier build took 74 to 110 ms there, so that is the client's start. With the second fix, eight runs at once on four cores passed all 296 reads, in 105 to 668 ms. A read that meets a write in progress still waits for that write's syncs. `/readyz` may still fail while Raft cannot commit in 2 s.

## etcd 3.5

Debian 12 has 3.4.23, and the newest of conda-forge's builds that was offered is 3.4.16. So nothing was run, and the refusal stays. Qualifying it would take:

1. An official 3.5 program in the test environment.
2. Checking `wal_reader` and `database_reader` against its files, above all the consistent index and the snapshot records, and `exit_cause` against its messages for each kind of damage.
3. Checking the flags of `etcd_process.cpp`, one of which is experimental, and the gateway's JSON. Its changelog says that the client's member list becomes linearizable, and `list_members()` must work without a quorum.
4. Checking that a follower saves an entry before it applies it, on which the marker rests.
5. `Replica.*`, the cases of `dependencies/` and the fault runs on 3.5, and on a mixed cluster. A replaced member must be able to join during the upgrade, and stored data of 3.4 must open.
