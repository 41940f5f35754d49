# A slow or absent object store

## Problem

Three faults had one cause: a read of evicted bytes was an ordinary blocking call, with no owner for its failure.

| Fault | Seen |
|---|---|
| Ten seconds of `SlowDown` | 6 of 6 admitted packs ended with "early EOF". The bucket gave up after 3 s |
| A store that hangs | 1,100 fetches of one blob on an edge failed one after another, 96 s each (3 voters, 4 rounds of doubling timeouts). They held the identity's 768 `small` slots, so `git ls-remote` got no answer, long after their clients had left |
| A store that is down | `weir push` of an edit failed: its thin pack named an evicted base |

## Where to wait

| Option | Verdict |
|---|---|
| Longer retries in the bucket | The simplest, and wrong. The wait would be inside a `SingleFlight`, an edge's block claim or a oneTBB worker. None of them knows whose client has left, and a voter's silence looks like a dead peer to the edge |
| Restart the pack and skip the bytes that were sent | Reads the prefix again from a store that is throttling. It never ends if failures are frequent |
| Fail fast everywhere, and repeat at the outermost idempotent read on the request's thread | Chosen |

An *outage* is `unavailable` with a retry hint. Both already crossed HTTP, so edges needed no new message and older voters'
answers mean the same. Only the outermost `retry_during_outage` repeats. So the four places that read under shared state
(re-encoding on oneTBB, the record cache's claim, an edge's prefetch, and the plain read) release it before they sleep.

The first draft let a waiting request be the bucket's probe, as before. With a store that hangs, every other reader of that block
then joined the probe's `SingleFlight` for 10 s. The probe is now a background task. It asks for a key that does not exist: probing
the object that had failed would let one broken object stop all reads.

## Who waits

`weir` retries by itself, so it gets 503 while a status can still be sent. Stock Git cannot retry, so refusing it at the first
`SlowDown` would turn a 2 s throttle into a failed clone. Making it always wait would leave a user with 5 minutes of silence in an outage that
is already an hour old. The hint settles it without state on the edge: it is a tenth of the outage's age, and Git waits if it is 3 s or less.

## Slots

A separate class for ref reads would fix the reported case only: cached blobs and history would still queue behind the waiters.
Giving the slot up when the wait begins is too late, since the first read of a hang blocks for 10 s or more before anything
fails. So the queue does it lazily, as it does for stalled uploads: when slots are scarce, it parks holders that have been in one
remote read for a second. The healthy path pays one clock read and two atomic stores for each remote read. Parking is bounded by the class's
size, and fetches beyond that are refused before their first object.

## Reads that were never needed

A delta's base is an optimisation. A thin fetch, a native record and an edge's prefetch now go on without a base that is
in an outage, and the repeated attempt of `weir push` sends a self-contained pack.

## The scrub

A weekly pass over 40 TB reads 170 TB a month. `storage.scrub_rate` could not bound it without slowing the local scrub too. The
default of 1 TiB a day leaves stores up to 7 TiB at a weekly pass, and takes about 36 days for 40 TB.

## Credentials

Temporary credentials are three values that must change together, so they are one file, in the JSON that AWS's `credential_process`
prints. The files are read for each request, which needs no watcher, cache or signal, and is small beside an HTTP round trip.
Asking STS or an instance's metadata service was rejected: each provider has its own, and their tools can write the file.

## What went wrong on the way

- The breaker made `object-store enable` fail for up to 250 ms after the bucket was created, with the stale result of a probe. One start
  of `dev-cluster` in a fault run showed it. That command now probes first.
- The first `store-hung` fault took the eviction of an earlier segment for its own, so its 800 fetches were answered from disk and it
  waited in vain. It now looks for its own bytes in the voters' files. With parking removed, the ref read in it times out.
- On MinIO, one run of the test of two clones never resumed deleting. A listing of writer tokens from before `adopt` was judged after it,
  and stopped deletion again. The listing is now repeated if an adoption overlaps it.

## Keepalives in the middle of a native response

`weir` abandoned a response after 10 s of silence, and none of its formats has a keepalive message.

| Option | Verdict |
|---|---|
| A keepalive record in each format | Three formats, one of them plain pack entries, and no help for released clients |
| Frames around every body | A second decoder on the hottest path, and again a new client |
| **Hold back the latest 1 KiB, and send one byte of it each 750 ms** | No format changes. The reserve goes out with the next write, in the same system call without TLS |

Sending the reserve during any silence would keep a client on a node whose disk hangs, so it is sent only during a remote read.
