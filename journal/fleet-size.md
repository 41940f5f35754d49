# The storm on 100 and on 500 machines

**Question.** Does a storm of lone agents take at most 1.25 times as long on 500 machines as on 100? The [simulation](piece-scheduler.md) says that the time grows with the logarithm of the hosts' number, but it has no tracker's CPU time,
no handshakes and no real network, and one machine cannot run 500 agents with two cores each. The floor runs on both fleets as a control, since the VMs' network itself changes above 256 machines: it then delays the first packet to each peer.
