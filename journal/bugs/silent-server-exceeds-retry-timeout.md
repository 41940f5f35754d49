# A silent server held a read far beyond weir.retryTimeout

A model that had not written the code found this, testing mounts: 90 s at a timeout of 5 s. The timeout began only at the first failure, each attempt waited 30 s for a stall, and a read makes two requests.

The timeout now counts from the last byte before the first failure, and a download's stall timeout is what is left of it, between 5 and 30 s. A live node sends a keepalive each 0.75 s. A total deadline was rejected, since it would fail large reads.

Each node still got one attempt of 5 s in a round, and so did the request for the single blob after that for its bundle: with three paused voters, 33 s at a timeout of 8 s.
Now the client records which nodes have been silent for 1.5 s, also to a hedge, until they next respond. A node that has been silent since the read began gets only what is left of the timeout, at least 1 s, and no attempt after it. The same read fails after 8 s. Writes are exempt.
A node that has not been tried yet keeps its 5 s, so a very short timeout never hides a working node. A node that refuses a bundle is not silent, so the single blob is still requested.

Tests: the cases `silent-server-exceeds-retry-timeout` and `mount-waits-for-each-silent-node`.
