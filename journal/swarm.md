# Hosts serve each other

## Problem
A merge of 40,000 files is 88 MB for each agent. For 200 agents on three 1 Gbit/s voters that is 47 s of link
time, and it grows with the fleet. The agents' own links are idle in the other direction.

## What others do
From their abstracts, READMEs and design pages; none was run.

| System | Design | Taken | Left |
|---|---|---|---|
| Kraken | A tracker only connects peers, which exchange pieces in a random graph | Origins that are plain seeds | Gossip about who has what. It suits transfers of minutes, and a sync takes seconds |
| Dragonfly | A scheduler, found by consistent hashing, builds a DAG of parents by load and locality | Hashing to a tracker; several parents; going back to the source | Load reports and a manager service |
| Owl | Trackers decide where each peer fetches, in ephemeral trees; peers are simple | Central choice, in short-lived trees | Trackers that follow caches and retries |

All three move one blob that everybody wants. Here no two agents want the same bytes.

## The same pieces for everyone
| Option | Verdict |
|---|---|
| Share today's slices | Their keys depend on base and profile, so few are equal |
| One piece for each pair of subtrees | Stateless, but each file that differs among the bases makes another variant, and each variant crosses a slow link. Reasoned |
| Anchor on the merge commit | Needs a walk of history, and fails for a run of commits and for clones. Reasoned |
| **The first request becomes a reference for similar ones** | Two random bases are as close to each other as to the old tip. With bases up to 300 commits apart, 0.8 MB of 88 was left to ask by id |

Digests in the plan would make the tracker build every record before it answers, and would need equal bytes on
all nodes. So the node that sends a piece signs it, and the signature travels with it. That made any immutable
response a piece, and history, chunks and virtual reads needed one flag each.

The command downloads and the daemon only serves. The daemon then needs no token and no Git settings, and no
byte passes through its socket.

## The trees
| Version, simulated with 3,000 hosts | Depth | Most that a host sends |
|---|---|---|
| Interior by a hash of the host, four slots for any child | over 14 | not read |
| Separate slots for interior hosts and leaves | 9 to 11 | 3 to 4.5 copies |
| **Interior by order of arrival**, which is arithmetic | 10 (derived) | 2.25 copies (derived) |

In the first, slots just matched demand and leaves took them, so the tree grew like a random walk.
Alternates were first drawn from all earlier hosts. The root then sent 4.6 copies to 19 hosts, since it has every
piece first. They now come from the later half.

## On separate machines
`bench/run fleet`: one-core agents, three 8-core voters capped at 1 Gbit/s, the whole tree, every file verified.
**One run each.** Traffic is tunnelled on the agents' cores, and processors differ by up to a factor of 2.

| Agents | Served by | p50, s | p99, s | From nodes, MB | Agent CPU, s |
|---|---|---|---|---|---|
| 1 | voters | 11.9 | | 88 | 10.1 |
| 20 | voters | 8.9 | 11.9 | 1,751 | 7.3 |
| 20 | voters and 6 edges | 8.4 | 10.4 | 1,751 | 7.1 |
| 20 | each other | 11.1 | 14.0 | 110 | 9.2 |
| 200 | each other | 13.8 | 16.1 | 258 of 17,689 | 10.6 |
| 150, and 50 at 80 ms | each other | 13.7 | 17.2 | 323, of which 128 crossed the link | 10.7 |

## Against edges
Serving each other costs these agents 2 to 3 CPU-seconds: TLS in both directions, the tunnel, SHA-256 and a copy in
the page cache. So **with 20 agents it is slower than the voters alone**. It pays once the links need longer than
that, from about 50 agents here (derived). Edges cost the agents nothing, but their number follows the fleet: to
send 200 agents their 17.6 GB within 5 s takes 28 edges at 1 Gbit/s, and 3,000 agents would take 420. Edges remain
right for stock Git, for small reads at a remote site, and for hosts that must not listen.

A sparse sync of 2.7 MB went from 0.25 to 0.35 CPU-seconds, plus 0.06 in daemons (loopback, a busy machine). The
likely cause is its TLS handshakes, so small transfers now use fewer workers.

## The collapse at 3,000
With 15 agents on each of 200 cores, 30% of them virtual, only 9 machines finished within a minute, and 30 of their
135 syncs failed with "no node is reachable". The voters sent 3.4 GB in 22 s and used most of their cores.

The first guess was that timeouts between hosts fed on each other, so they were made to grow under load. That helped
little. A profile of the same load on 20 machines showed the cause: **TLS handshakes**. 61% of a voter process's time
was in libcrypto, in generic big-number code. These machines' OpenSSL configuration prefers the curve P-384, which
OpenSSL 3.0 has no fast code for: 5 ms at each end, where X25519 needs 0.1 ms. An agent opened about 80 connections, its
clone included. Memory and disks were not short, and no listen queue overflowed.

Naming X25519 in Weir would have hidden most of it, but it overrides the administrator's policy, and the number of
connections was wrong anyway. Five things multiplied them:

| Cause | Change |
|---|---|
| The 2 s to connect included the handshake. A voter ran all handshakes at once, so they ended together, after their clients had left to start others | The handshake falls under the stall timeout, and a node that accepts TCP counts as busy, not as unreachable. A node runs one handshake for each core, and skips abandoned ones. A tracker's timeout grows with the attempts |
| Four stripes gave even a 3 MB sync four parents | Small transfers get one parent, or one to which they are connected |
| "Not yet" and "never" were both 404, so after 0.5 s every host connected to two alternates for each stripe | 204 says "still downloading", and is trusted for longer. 404 ends the wait at once |
| Each of a mount's readers had its own claim in flight, and so its own connection to the tracker | One batched claim at a time |
| A mount took a slow request for a long distance, and answered with 48 connections and 12 MB of guesses a miss | It believes at most twice the kernel's round trip time |

300 agents on 20 one-core machines, with three 2-core voters. Processors differ by a factor of 2, and the rows use
different merges, so the counts are firmer than the times. The changes within a row were not measured apart.

| Build | p50, s | p99, s | CPU of a machine, s | Connections for each agent: to hosts | To nodes, with probes | Retries |
|---|---|---|---|---|---|---|
| Before; voters at 100 Mbit/s | 23.8 | 58.2 | 30 | not counted | not counted | not counted |
| The trees, 204 and the voters' turns | 18.3, 22.5 | 38.4, 34.6 | 20, 24 | 15, 18 | 25, 38 | 132, 183 |
| The handshake's timeout and batched claims | 20.7, 16.4 | 33.5, 22.7 | 23, 16 | 26, 11 | 12, 6.5 | 0, 11 |
| The same; 5% lie | 18.4 | 25.8 | 20 | 15 | 7.5 | 9 |
| The same; 5% stall | 21.5 | 32.5 | 24 | 23 | 11 | 18 |
| All changes; the tracker and a fifth of the daemons paused | 18.6 | 31.4 | 23 | 13 | 11 | 11 |

No sync failed in any of these, so 20 machines reproduce the waste but not the failures. The slowest machine is now
busy for the whole storm.

Wrong turns: libcurl 7.88 reports no connect time until TLS is done, so the first version of the new timeout did
nothing; a unit test showed it, and the code now asks the socket. A limit on parallel handshakes in the client was
rejected, since at 80 ms it delays a lone sync by 0.6 s (derived).

## 3,000 agents again
200 two-core machines; [the figures](figures-0.2.0.md#transfer-between-hosts) have their own page. No sync failed in eight storms.
An agent opened 5 to 9 connections to hosts and 5 to 9 to nodes, probes included, and the voters sent 2 to 7% of the syncs' bytes.

With the tracker and a fifth of the daemons paused, p99 was 22.1 s against 9.5, with idle cores at the end. The first cure had become
the cause: every timeout, and the slow claim after the tracker's loss, lengthened the next timeout, up to 4.5 s for each dead
host. And a command whose daemon hung went on claiming pieces for 10 s. Timeouts now follow the machine's run queue alone, and the daemon
is checked each second. p99 became 14.6 s; the two changes were not measured apart, and running mounts kept the old code.
The paused hosts' own syncs took up to 27 s.

The one run without faults after that change took 11.9 s, against 9.5 and 9.6, with a third more CPU on the machines. Its connections
rose only from 4.7 to 5.9 an agent, and the next run needed little more CPU than before, so it may be noise. That is not shown.

## 200 agents again
p99 was 7.8, 11.9 and 8.3 s, against 7.7, 7.8 and 8.3 s for 20 of the same machines, each after a fresh clone. In the slow run every agent's blob phase took
4 s longer and one voter used 21 more CPU-seconds. A compaction there is suspected, and was not confirmed.

Lone agents took 4.1 and 3.4 s, so the target of twice that is missed. A machine that serves others uses 8.1 to 9.5 CPU-seconds, not 5.2 to 6.5: the
tunnel and TLS in both directions, SHA-256, a copy in the page cache, and about 36 handshakes. That alone is over 4 s on two cores, and p99 is
the slowest of 200 unequal processors.

0.1.0 was to alternate with these runs. Its 200 clones, 114 GB through the capped links, were only half done after 6 minutes and were abandoned.
Meanwhile the idle voters of the other cluster, on the same full links, timed out on each other and once could not confirm a quorum.

## The merge's push
Sampled every 0.25 s on 8-core voters at 1 Gbit/s. The pack has 250 MB, because Git sends no deltas against old versions.

| Seconds | What happens | Limit |
|---|---|---|
| 0 to 1.2 | Git counts objects | The client |
| 1.2 to 4.5 | The pack arrives | One core of the voter |
| 4.5 to 6.2 | Verification; the segment is written | Partly parallel |
| 6.2 to 10 | Two copies go to the other voters | The voter's link: 500 MB |

Passing the segment along a chain of voters would save 1.9 s (derived). It was not built. Sending to one voter first
would save as much, and leave the third without the merge when the storm starts.

With equal shares the third voter ends about 0.5 s after the commit. On busy voters it was later, and its repair then
downloaded the same segment from the second voter: about 270 MB more on that link in the storm's first seconds. Repair
now skips a segment that is arriving.

The pushing voter used to build its third of the delta records between verification and commit. Six successive merges
alternated with and without that, for six agents. The slowest sync took **4.8**, 5.7, **6.1**, 6.4, **6.8** and 7.2 s
(bold: with), which is one rising line, and the push took 9.3 to 10.3 s either way. The other voters need a second
after the commit in any case, while clients still fetch history. It was deleted. A fourth pair gave **7.3** and 7.8 s. The rise is in the agents, whose
blob phase grows with each merge on the same clone; its cause was not profiled.
