# A silent server held a read far beyond weir.retryTimeout

A model that had not written the code found this, testing mounts: 90 s at a timeout of 5 s. The timeout began only at the first failure, each attempt waited 30 s for a stall, and a read makes two requests.

The timeout now counts from the last byte before the first failure, and a download's stall timeout is what is left of it, between 5 and 30 s. A live node sends a keepalive each 0.75 s. A total deadline was rejected, since it would fail large reads.

Each node still gets one attempt of 5 s in a round, and so does the request for the single blob after that for its bundle. So a read can exceed the timeout by some multiples of 5 s.

Test: the case `silent-server-exceeds-retry-timeout`.
