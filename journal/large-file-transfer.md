# Transfer of large files

## Problem

Git needs about 19 s to push or check out 1 GiB, cannot resume, and sends the whole file after a small edit.
The floor is one SHA-1 pass, about 0.55 s for a GB on one core, because the object id cannot be computed in
parallel. Everything else has to overlap that pass or disappear.

Timings here are from a 32-core VM with a load average of 50 to 170 from other work, so they show
directions only. docs/performance.md has the figures to quote.

## Download

The first version streamed one zlib stream from one node, with inflation, two hashes and the write on one
thread, and started again after any failure. It is now a pipeline of 2 MiB batches. Twelve threads each fetch
a batch, check its chunk ids, and then take it through ordered stages: write the pack, checksums, pack hash,
object hash, write the file. A batch stays on its thread, so there is no queue and memory is fixed.

| Choice | Alternative, reasoned about |
|---|---|
| A pack for each blob | A loose object needs no second SHA-1 and no CRC, but cannot be marked as promised, so eviction and `git gc` would treat it as local work. The second hash costs CPU, and no wall time |
| Reuse chunks from the working-tree file, at the offsets of the old version's manifest | Cutting the local file again needs no request, but costs a full pass even when nothing is shared. The old pack has no random access |
| Resume by writing the unfinished pack in place, and checking its chunks again | Syncing a progress record. Checking makes any crash or damage harmless with no `fsync` |

**Writing the file during the download.** The checkout at first read the finished pack and wrote the file, a
serial second pass. The file is now an `O_TMPFILE` that is linked after verification. Clone of 1 GB on tmpfs,
alternating: 2.57, 2.36, 4.65 s before; 1.13, 1.64, 1.66 s after, with the same CPU. The cost is that the old
and the new file exist at once.

**Memory.** With one buffer for each chunk of a batch, every buffer grew in time to the largest chunk, and a
clone reached 261 MiB. One buffer for each batch gave 195 MiB, and ending a batch before 2 MiB instead of
after gave 150 MiB.

## Upload

| Option | Verdict |
|---|---|
| One request with the manifests, the missing chunks and the refs | Reasoned about. It resumes only on the node that holds the partial upload, and one voter does all the work |
| An upload area outside the catalog | Reasoned about. It needs its own replication, repair and cleanup |
| Each request of chunks is a push with no ref update | Chosen. Any node then sees what has arrived. Garbage collection had to learn to spare young uploads |

The blobs are committed the same way, so the last step is Git's ordinary push with a small pack, and
protected refs, locks and keepalives needed no second implementation. The price is that the server hashes
the blob after the upload instead of during it: about 0.55 s for a GB, also after a small edit.

There is no negotiation over refs. The cluster holds the closure of whatever it has, so the client asks which
of some commits are missing, four times as many each round, and then which of their changed objects are. A
renamed 4 GB file costs one id.

## CPU

A profile of a 1 GB push showed two surprises, in the client and in the server alike.

| Cost | Share of the client | Fix |
|---|---|---|
| zlib's Adler-32, while inflating stored blocks | 7% | Turn zlib's check off and use libdeflate's vector code |
| Trial compression of four samples of each chunk, mostly building Huffman tables | about 10% | Estimate entropy from a histogram of 4 KiB |

Together they took the client's user time from 3.53 to 2.82 s in the next run; a later run, under other load,
measured 3.30 s. They were not timed apart, and the shares above are from the profile. The histogram misses
data that only repeats long random strings, which is then stored uncompressed.

## A wrong answer found in review

When a response was lost, `weir push` repeated the request. If the first had taken effect and someone else had
pushed on top, the repetition was refused and the command said "rejected" of a push that was applied. It now
says that the outcome is unknown whenever a refusal follows a repetition.
