# A refusal sent a host to another tracker

**Found by** `test_a_storm_receives_each_byte_once[healthy]`, which failed in 3 of 17 runs with random delays at a load average of 400. The site took a second copy from the nodes. No result was wrong.

**Cause.** A voter that is still copying a push of 16 MiB or more refuses a sync's first request, so that a current voter answers it. The client then ranked that voter as unhealthy for 1 s, and chose its tracker among the healthy nodes.
If the voter was the site's tracker, the first host claimed elsewhere. The next host found an empty tree. The test pushes 26 MB and syncs at once, as a real storm does.

**How it was found.** The failed runs had left no log, so this cause fits them and is not proven for them. A build that logged claims, failed sources and penalties ran 67 storms on three starved cores, and none took over 1.07 copies.
In the 39 that logged penalties, one host had been refused, and one had won a hedge. With the tracker paused during the push, 1 of 16 storms took 2.00 copies: its first host was refused, and the two hosts' credentials had different signers.

**Wrong guesses.** I suspected the probe of the nodes, the timeout of a last source, and a late heartbeat. The starved storms gave no sign of them.

**Fix.** The choice of an owner ignores refusals of other requests. A claim that is itself refused still moves on.

**Not changed.** A node that loses a hedge is avoided for 15 s, also as the tracker. It may be dead, and asking it again would add 2 s to each such host's sync. A false alarm costs the site at most one copy for each other node.

**Cost.** None. **Tests:** `NodeSetTest.AnOwnerIsReplacedAfterAFailureButNotAfterARefusal` and `RemoteTest.ANodeThatHasRefusedARequestStaysTheOwner`.
