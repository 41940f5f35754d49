# What a slow voter costs, traced

## Problem
[The offices' targets](offices.md#the-targets) had misses that nobody had traced: syncs and submits beside one faulty voter, ref reads with slow syncs on all voters, and a submit across three sites.
The explanations on record were guesses from reading, and two were wrong.

## Method
Three voters and an edge with TLS and tokens, each in its own network namespace, with data on a tmpfs. A seccomp filter delayed every sync of a server and of its etcd. The load was about 20 operations a second: ref reads, and pushes and fetches of stock Git,
at each node; and two workspaces each that submit, sync and lock. The faulty voter was the first by name, which has the submit queue and is the URL of one submitter. The traces are the nodes' debug logs, and one dump of a slow voter's stacks.

## What the traces showed
| Symptom | Guess | Trace | Change |
|---|---|---|---|
| With syncs of 1 s on all voters, half of the ref reads failed | The writes exceed what such disks commit | A confirmation reads and syncs etcd's log under the supervisor's mutex, for the continuity marker. etcd always has new frames, so **each caller made its own sync**, in a queue. The dump had 1 thread in that sync and over 20 behind it | Callers share an observation that began after their calls. A counter decides that, and no clock |
| A voter with syncs of 2 s was degraded after 13 s, 20 s or never | Two slow syncs and 2 s of persistence | **The latency probe waited for the same mutex**, to ask whether its voter is a follower. So the voter kept reporting its last, fast measurement | It reads an atomic. Degraded after 7.5 s in three of three faults; after 4.2 s in one with syncs of 0.2 s |
| A submit waited 3 to 12 s for the queue's voter, also for one that is never degraded | It needs a hedge | That voter first waits for the sender's log position, and a landing then took 2.8 s with syncs of 0.2 s | A voter that needs over 250 ms for that position refuses submits for 5 s. Submits in its queue leave between attempts, since they would lose every race with the next voter's |
| A sync took 2.1 s | None | Its first request, for refs, went to the slow voter. A first request is hedged only after 2 s, for the sake of a storm's TLS handshakes | A voter with a degraded disk refuses that attempt (`Weir-If-Healthy`) |
| Stock Git's fetches stayed on a degraded voter | None | Only pushes were forwarded | It forwards fetches and ref listings too |

**A wrong first version** refused in the route's handler, and gained nothing with syncs of 2 s: the token's check comes first, and takes a barrier once the last is 4 s old. The refusal now precedes the authorization.

## Measured
Three alternating pairs of builds, with each fault held for 20 to 30 s, on three cores of a machine with a load average of 130 to 210. Without a fault the median sync took 0.05 s and the median submit 0.15 s; single ones took 0.5 and 1.0 s.
No run's record had a stale read, or a lost or doubled submit.

| Fault | Figure | Before | After |
|---|---|---|---|
| Syncs of 1 s on all voters | Failed ref reads, of about 350 | 206, 0, 201 | 0, 0, 0 |
| | The slowest sync | 28, 7.3, 26 s | 4.6, 7.5, 5.2 s |
| Syncs of 2 s on one | The median submit | 2.2, 1.2, 3.2 s | 0.22, 0.30, 0.21 s |
| | The slowest submit | 7.1, 10.6, 11.0 s | 3.3, 5.1, 9.2 s |
| | Syncs over 0.7 s, after the first 8 s | 9, 7, 6 | 0, 0, 0 |
| | The slowest sync | 2.1, 2.2, 2.1 s | 2.8, 2.1, 2.1 s |
| | **Failed ref reads of stock Git at that voter**, of about 75 | 27, 0, 0 | 25, 6, 33 |
| Syncs of 0.2 s on one | The slowest submit | 5.8, 4.2, 11.3 s | 2.5, 2.3, 3.7 s |
| | Submits over 0.7 s, after the first 5 s | 5, 3, 3 | 0, 0, 0 |
| | The slowest sync | 0.9, 1.2, 0.8 s | 1.0, 0.4, 0.4 s |
| | The median fetch of stock Git at that voter | 0.9, 1.5, 1.1 s | 0.20, 0.12, 0.06 s |
| One runs for 10 ms in every 200 | The slowest submit | 1.8, 4.1, 4.6 s | 5.7, 2.3, 3.3 s |
| | The slowest sync | 2.2, 0.9, 1.5 s | 1.9, 1.4, 1.0 s |

So a starved voter gained nothing that exceeds the noise. One run after the changes to submits had, with 5% loss, a slowest sync of 0.6 s and a slowest submit of 1.0 s; with a link that flaps each second, 0.7 and 2.0 s.

Single runs separate the changes:

| Change alone | Without | With |
|---|---|---|
| The shared observation: failed ref reads with syncs of 1 s on all voters | 153 of 328 | 0 of 273 |
| The same: the median submit with syncs of 0.2 s on all | 9.1 s | 4.1 s |
| The refusal for lag: the median submit with syncs of 2 s on one, which was not yet found degraded | 13.8 s | 2.2 s |

## What stands in the way
- **The first 4 to 8 s of a slow disk.** Until then a sync that begins at that voter waits 2 s for its hedge. A submit whose upload is already on that voter waits for its syncs, up to the commit's timeout of 10 s, since keepalives go on and writes are not hedged.
- **A submit whose URL names a voter with syncs of 2 s takes 3.2 s** for as long as the fault lasts. For 2 s of them it asks that voter for its history, and the token's check waits for a barrier. The other second was not traced.
- **Stock Git at that voter waits 5 to 8 s for the same check, and may get a 503.** etcd's status call exceeds its 2 s there, so the voter gives no staged head, and its proposals time out. That was more frequent after the changes; by reading, the mutex had also kept the probe from noticing.
  `/readyz` fails, so a load balancer avoids it. The known issue `slow-disk-fails-ref-reads-of-stock-git` showed the 503 in 8 of 8 runs, each within 46 s.
- **A starved voter is never degraded**: it answers within 190 ms, and the limit is 200 ms. Each request there takes one or more such pauses.
- **A ref read under writes with syncs of 1 s takes 1.2 to 2.3 s at the median.** It must wait until its voter has published the staged head, which takes that member's sync and the sync for a majority's markers.

| Rejected | Why |
|---|---|
| Send a submit to the next voter after 1 s | A busy queue looks the same, and two queues would race under overload |
| Hedge a first request after 1 s | It would double the handshakes of a storm, which was not measured |
| Forward stock Git before its token is checked | The voter would read and send bodies for anybody, under its own certificate |
| Refuse the question for the URL's history too | A write might then go to the cluster that the name has left |
| A lower limit than 200 ms | A distant or merely busy voter would meet it |

## A submit across three sites
With voters 40, 110 and 150 ms apart, the medians of 8 submits were 0.91, 0.93 and 1.38 s, and no voter refused one for lag. The far voter was the leader, as it may be: a handover needs a factor of five. One submit there, of 1.38 s:

| Step | Seconds |
|---|---|
| The ref listing's barrier | 0.11 |
| The push's barrier, after the round that was in progress | 0.22 |
| The segment reaches a majority | 0.11 |
| Its entry is committed, and then confirmed | 0.23 |
| To the queue's voter and back | 0.15 |
| There: the wait for that entry, a commit through the far leader, and its confirmation | 0.31 |
| The barrier of the fetch after the landing | 0.11 |
| The client's processes, and the rest | 0.14 |

Nothing waits for a timer. Reaching 1 s there needs one log entry for the upload and the landing, and no listing first, [both of which were rejected](few-steps.md#rejected).

## Tests
`test_degraded_voter.py` has a test for the refusal for lag, one for the reads, and one for a submit that is waiting when its queue's voter becomes degraded. The last fails on a build without that check, and also needs the probe to run while every sync hangs.
The shared observation has no test of its own; the rejoin tests, the cases of rolled-back disks and the fault runs cover the marker.
