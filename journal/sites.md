# Sites: one declaration in place of a setting on every host

## Problem
By default only the voters send, so the [full storm](storm-table.md) took 351 s. Transfer between hosts existed, but each host needed
`weir.peerNetwork`, and then paid for it in every sync: 8.5 CPU-seconds against 6.7 in the storm of 200, and a slower storm at 20 agents
([swarm.md](swarm.md#against-edges)). So a site has to tell hosts two things: that they may share, and when.

## How a host learns its site
| Option | Verdict |
|---|---|
| A field in the node list | A client caches that list for five minutes, and an old decoder refuses a longer message. Reasoned |
| An endpoint `site`, which returns the networks and the observed address | Built first, and deleted. It adds a round trip before the plan, under the membership's mutex, where it can wait through an outage |
| The networks in a header | Up to 4,096 networks in each response. Reasoned |
| **The name and the observed address in two headers** | No request. The host no longer knows the networks, so the tracker checks each claimant's address in its place |

The tracker's check is stricter than the client's was: a reader could name any address inside the site, and can now name only its own.
The cost is that hosts with `weir.peerNetwork` form another swarm, which gets its own copy.

## When sharing pays
A sync chooses its sources before its first large request. "The node is busy" therefore comes too late: an agent that has been told to use the nodes
costs three voters 52 ms of their links (90 MB at 1.7 GB/s), so the 600 agents of a storm's first fifth of a second would cost 31 s (derived).

| Signal | Verdict |
|---|---|
| Always, in a site with peers | A lone sync starts a daemon, claims and stores its pieces for nobody |
| Only while the node is busy | Too late, as above. It stays for traffic that builds up slowly |
| The bytes that plans have promised to the site | Exact, and the right signal once every plan states its size. It was tied to one planner while that was being replaced |
| **8 history plans from the site within a second, on one node** | At most 7 agents for each node miss it, which is 1.1 s of three links (derived). 3,000 agents that sync every five minutes make 3 a second on each of three nodes |
| The site has no node of its own | Wrong for a farm whose subnet is beside that of the voters |
| The client's own round trip time | A machine that is compiling would take itself for a distant one |
| **The kernel's round trip time of the connection, above 15 ms** | Measured at the node, and not affected by either side's load |

The thresholds are reasoned, and were not swept. The start count ignores size, so a burst of small syncs is advised too.

## A wrong guess
The advice was assumed to arrive before the checkout's plan. It can also arrive with the plan's response, when the node becomes busy between the two.
The checkout had then chosen unshared slices, and prefetched them as shared ones as well: on two real machines most agents received 195 MB in place of 97.
The test had kept the advice constant, so it missed that. Pieces of bundles are the same whether or not they are shared, so there is no such choice now.

## The share of bytes from hosts
Nodes do not see that traffic. Claimed pieces less seeded pieces would give a count, but no bytes. So a claim carries what the host has received since its
last one, and one empty claim follows the last piece, on another thread, while the files are written. A command waits 200 ms for it at most, so the figure is a lower bound.

## Not measured
A lone sync in a site against one in no site. It makes the same requests and starts no daemon, which `test_sites.py` checks; a timed run was abandoned on an overloaded machine.
