# One cut link hid pushes on a voter that reached a majority

The journal knew of unexplained delays. A model that had not written the code found this cause, testing partitions: with the link between the leader and one follower cut, that follower answered 503 for as long as the cut lasted.

A member gets the log only from the leader, Raft keeps a leader that has a majority, and so did Weir's measure of latency. A leader that misses a voter now asks the others how many voters they reach, and hands over to one that reaches more.
They probe when asked, and the leader probes again afterwards. With counts from their last round, each death of a voter would have caused a handover.

Following the log through another voter, as an edge does, was rejected: it would need a second path for appends and for the confirmation of entries.

This does not bound the time in general. Links can be cut so that no voter reaches all others, the probe uses the node's port and not etcd's, and the delays in the journal's earlier runs remain unexplained.
The longest time from a push to its visibility was 0.6 to 2.8 s in five short fault runs on an overloaded machine, and 5.65 s in a sixth, with lost disks.

Test: the case `cut-link-hides-push-on-one-voter`.

**Open.** The case `several-cut-links-hide-push` cuts three links between five voters, so that no leader can reach all. A voter that the leader misses answers 503, never a stale value, and `weir` uses another.
A fix needs the second path that was rejected above.

**A later lead, not reproduced:** a model that read the code suspected that a leader whose node port alone is cut never hands over, since it can ask nobody how many voters they reach. With that port dropped in both directions,
the leader handed over after 3 s (one run). The rule for a slow leader does it: the leader's latency is then the probe's timeout, and it keeps the others' last answers. It would stay if no voter had answered since its start,
or if their last latencies were above 200 ms (only read). The others then still serve, but the leader's tasks wait.
