# A read barrier without a sync

## Problem

Since [a former leader served stale refs](bugs/stale-read-after-handover.md), each barrier was a Raft proposal on each of a majority of the voters. A ref read therefore waited for several
syncs in turn: 0.2 s with syncs of 20 ms, and no answer in 35 s with syncs of 1 s. Each barrier also crossed the voters' links two or three times.

## Options

| Option | Verdict |
|---|---|
| etcd's read index | It served the stale refs. Debian 12 has no release with the fix |
| A lease, or a guard by time | Rests on clocks, and was the first bug |
| Our own read index, from each member's term and commit index | etcd's status gives those without the order that the argument needs. Not built |
| The end of each member's write-ahead log | Includes entries that never commit, and counts Raft entries, not ours. Not built |
| **The latest staged position of a majority** | Chosen. It needs nothing from etcd |

Nobody sees a committed entry until it is *published*, which already takes a majority that has staged it ([the fork](bugs/voter-log-forks-undetected.md)). So a barrier need only meet that
majority. That entry of the journal had rejected this, because a restart lowers a voter's position. The answer is one proposed head after each start. The argument is at the top of `peer/staged_heads.h`.

## What the first design missed

Each was found while writing the argument, before any code. Each is now a defect that the simulation must find.

| Gap | Rule |
|---|---|
| A restart of the member discards staged entries, which the voter may have confirmed | A discard ends the qualification |
| A member that omits entries reports too early a head after a restart | The qualifying head is a majority's |
| The confirming voters go from {a, b, c} to {b, c, d} in one entry, when d is promoted while a leaves. Their majorities need not meet | No staged heads while a voter joins or leaves |
| Several changes could be committed before any was published, so that the first publisher's quorum was {c} alone | The state machine refuses a change whose submitter had not applied the previous one |
| A replaced machine that still runs has the same name, and with one lagging voter it is a majority | A replacement logs a voter change after the old member's removal |

Joint quorums for publication would also close the fourth. They were rejected because a lagging voter then needs majorities of memberships that no longer exist.
The rules start at format level 6, so a cluster with a voter of 0.5.0 uses proposals only.

## What else relied on the old barrier

- **etcd's member list** was current after a barrier, since the own member had applied a proposal. Those two callers now make their own.
- **A barrier showed that writes can commit.** A staged head is right without a Raft quorum, but readiness and the choice of a voter take a barrier as that sign. So a voter gives a staged head only while its member's
  probe succeeds. That lags by up to 2.4 s, and no safety rests on it.
- **A barrier showed a slow disk,** to edges and to `/readyz`. See [few-steps.md](few-steps.md#a-slow-disk).

## Measured

Three voters with TLS and tokens, with a delay added to every sync. One run of each on a machine with a load average above 100, both releases at the same time. The submit includes the gains of [few-steps.md](few-steps.md).

| | 0.5.0 | Now |
|---|---|---|
| `weir submit`, syncs of 20 ms, 4 commands | 0.98 to 1.11 s | 0.21 to 0.32 s |
| `git ls-remote`, syncs of 200 ms, 5 commands | Not run | 0.03 s |
| The same, for 25 s after those became 1 s, with no write | Not run | 0.02 to 0.04 s in 19 of 20; one took 5.1 s |
| The same, 15 to 55 s after a jump from 20 ms to 1 s that followed submits | None of 5 within 8 s | **None of 5 within 8 s** |

The last row is a miss, and was not traced. By reading, the probe's 2 s end before a proposal that takes several syncs, its abandoned proposals queue ahead of the next, and a voter whose probe fails gives no staged head.
The 5.1 s would be the same, until one success extended the timeout. The next step is a sign of a quorum that needs no sync, such as a member that knows its leader. [That was not enough](resume.md#ref-reads-under-1-s-syncs).

## Limits

- A read that meets a write in progress still waits until the own member has that entry, and so for its syncs.
- A virtual machine that is restored with its memory keeps its qualification. It was outside the fault model before, too.
- Hedged rounds stay proposals. With one voter silent and another unqualified, the staged round times out, and the hedged one answers.

## Simulation

`BarrierSimulation` runs the real rules, `AppliedState` and state machine. Its first schedule passed, and found only five of the nine defects in 5,000 seeds: most polls went to machines that were not asked, most random changes were invalid,
and writes never paused. It now finds them first at these seeds: a minority 47, the published position 1, no proposals 0, the own member alone 1,544, ignored discards 112, an ignored epoch 1,569,
qualifying during a change 351, concurrent changes 50, no record of a replacement 25. The polls' plumbing is modelled there; `Replica.*` and the fault runs cover the real one.
