# Five ways in which one bad node still hurt

Each of these was once a documented limit or a finding of the fault checker. In each, a minority fault
failed or delayed clients of healthy nodes.

## A wrong clock refused valid tokens

A node whose clock was a year ahead answered 401.

| Option | Verdict |
|---|---|
| `weir` tries another node after a 401 | Stock Git still fails, and erases the stored credential. A clock that is behind still accepts expired tokens |
| Expire on the retention clock | It stops during an outage, so expiry would drift from the date shown to the user |
| **The median of the voters' clocks** | Built. One small request to each voter every second |

The median is carried forward on the monotonic clock, so a node needs no quorum to use it.

## A clone needed the node in its URL

A workspace remembers its nodes, but a clone has no workspace. The list is now also kept for each user. The
risk is an address that has passed to another cluster, as the ports of local clusters do. A cluster id would
settle that, but the state has none. Requiring a majority of common nodes fails for a cluster whose ports are
shifted by one. The rule that needs nothing new: a remembered node is believed only if its current list names
the node in the URL.

## A clone through a healthy edge took 11 s

One voter was cut off. The suspects were an unhedged request and the edge's log follower, whose timeout happens
to be 11 s. The record of that clone gave a better clue: it ended with `expired`. The hedge treated every
answer that is not retryable as "give up and wait for the primary". So when a healthy node said that a slice's
segment was gone, the client waited out the 10 s barrier of the cut-off voter before it asked for a new plan.
`not_found` and `expired` come only from a current node, and now end the request. I reproduced the mechanism
in a unit test, not the original run.

The new plan had its own flaw. A plan needs no barrier, so a node that lagged behind a compaction could name
the same replaced segments four times, and `weir sync` failed with `not_found`: 4 times in 31 minutes. A
repeated plan request now takes a barrier.

## A slow leader slowed everyone

With the leader's outgoing link at 2 to 8 Mbit/s and a 300 ms queue, Raft keeps the leader, and every barrier
crosses that link. The leader's own latency is no signal, because on a loaded machine everything is slow. The
signal is the comparison: each voter measures its round trip to a majority, and the leader yields to one that
is five times faster.

| Build | Longest push-to-visible time on a healthy node |
|---|---|
| Before | 10.7 s (60 clients) |
| Transfer of the leadership | 2.4 s (60 clients); 2.8 s, 2.9 s and 8.1 s (100 clients) |
| And a pause of the member when the transfer is stuck | 3.4 s (100 clients; 7 faults, 1 needed the pause) |

Each figure is one run on a shared machine. I had assumed that the transfer would get through. In the 8.1 s run
it took three attempts: Raft abandons it after one election timeout, and the successor must first catch up over
the same link.

Still open: an edge keeps reading from, and forwarding to, a voter that trickles but never stalls. Fetches of
16 s were seen.

## etcd's reads after a pause

Checking the barrier against etcd's issue tracker turned up
[etcd-io/etcd#20418](https://github.com/etcd-io/etcd/issues/20418): stale linearizable reads after a process
pause. The [fix](https://github.com/etcd-io/etcd/pull/21399) stops reusing the id of a repeated ReadIndex
request. Debian's 3.4.23 has that repetition, and predates the fix. No fault run here has shown the bug.

| Option | Verdict |
|---|---|
| Require a fixed etcd | Debian 12 has none |
| Make every barrier a Raft proposal | One sync on a majority for each round, on the path of every ref read |
| **Only the first read after a gap** | Built |

A leader is deposed only after an election timeout without its heartbeats, and a voter reads the head every
200 ms. So a read that ends more than an election timeout after the previous one began is repeated as a
transaction with a put in the branch that never runs: etcd proposes it, and the revision does not move. This is
an argument from the reported mechanism and not a proof, and a transfer of the leadership deposes sooner.
