# A first review of bundles, admission, sites, sign-in and the barrier

Models that had not written the code read it, and ran sanitizers and fuzzers on it. This is not the recorded run under load and faults.

## By reading
It found no loss, stale read or read across repositories. It did not reach the slot scheduler, the provider's client, the tracker or the downloads of large blobs.

| Find | State |
|---|---|
| A browse request for an annotated tag of a blob read the whole blob before its admission: four requests for 200 MiB took 1,276 MiB. Reproduced | Fixed |
| A reader could make one plan request build every piece of its bundles | Fixed: 8 at most |
| `weir login` gives an ID token to any server that states the studio's issuer and client | Fixed: the provider must [confirm the server's URL](sign-in.md#binding-a-token-to-its-server) |
| A host keeps its listener at an old address while it shares at another, and for about ten minutes after its site stops allowing peers. Requests still need a credential | Fixed: a listener closes when no repository uses its address, the host has lost that, or the tracker refuses a claim. An idle host still listens for up to five minutes |

## Sanitizers and fuzzing
ASan with UBSan, and TSan, each ran 142 integration tests of the new code, and the unit tests of `net`, `platform`, `server`, `client` and `util`, and 87 of the 123 of `replication`.
The seven new fuzz targets and `delta` ran for 60 s each.

| Find | State |
|---|---|
| A misplaced `=` in a token or a provider's key aborted the process inside cjose. By reading, one request with no token could end any node that has an issuer | Fixed |
| TSan: in `SegmentSimulation`, parallel downloads race on the test's scheduler, so a seed may not reproduce | Fixed: `run_on_threads` is serial on the simulation's threads. TSan was not run again |
| TSan: five reports of `OPENSSL_sk_dup` against `OPENSSL_sk_free` below libcurl, probably from reference counts that are not instrumented | Not verified |
| `HttpClientTest.RefusalEndsAnEndlessUpload` timed out once under ASan on an overloaded machine, and passed 20 repetitions | Cause unknown |

## Failures on an overloaded machine
At load averages of 300 to 500, with a saturated disk, several tests of following and seven cases failed. They were not diagnosed, and did not fail in three later whole runs.
`refused-unmount-fails-git-with-eio` was among them, and may be a real race.

One of those whole runs failed `test_lost_and_damaged_pieces_return_with_the_same_digests`: two pieces were rebuilt, and one was counted as damaged. By reading, the periodic removal of
obsolete pieces had found the deleted file before the request did, and dropped its entry without counting it. Both now count it, in one function.
