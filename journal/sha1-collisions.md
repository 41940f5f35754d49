# SHA-1 collision detection at a push

Git hashes with a SHA-1 variant that recognises one half of a crafted collision. Release 0.1.0 used only the
processor's SHA-1 instructions, and refused different content under an id that exists. The first two sections are the
case that was made against a detector. The rest says why that was reversed, and how.

## What it costs

A preloaded library replaced the server's `SHA1_*` functions by Git's `sha1dc`. One voter took each push, and the
figure is the server's CPU time until the report. The runs alternated, on a heavily loaded AMD EPYC.

| Push | Plain SHA-1, CPU-seconds | With detection | Ratio of medians |
|---|---|---|---|
| Git's own history, a pack of 320 MB | 21.1, 21.8, 16.1 | 36.9, 33.0, 32.0 | 1.6 |
| One random blob of 512 MiB | 2.4, 2.4, 3.6 | 6.2, 8.9, 6.8 | 2.9 |

The library also covered the pack's trailer, which needs no detection, so the cost for the blob is overstated by
up to half of the difference. The hash of one blob cannot be split among cores, so it bounds the time of a large
upload.

## What it would buy

No known attack makes a twin of somebody else's object. The attacker must write both versions, with a block of
noise in each, and must be able to push.

| Attack | The existing rule | The detector |
|---|---|---|
| Push the harmless version, then its twin | Refused | Refused |
| Both in one pack, or as chunked blobs | Refused; chunk ids are SHA-256 | Refused |
| Both at the same moment, so that neither push sees the other | Both are stored, and a node may serve either | Refused |
| The twin after garbage collection has deleted the first | Accepted | Refused |
| Have the harmless version reviewed elsewhere, and push only the twin | Accepted. Stock Git then refuses to fetch it, and `weir` does not | Refused |

These rows are reasoned from the code. No colliding pair of Git objects was available to try.

## The decision, reversed

0.1.0 left the detector out: the last three rows need an authenticated writer who has paid for a collision, and
Debian seemed to have no library for it. The second part was wrong, since libgit2 contains SHA-1DC. The first was a
poor trade: "never with wrong bytes" is the product, and Git pays this price.

## Streaming through libgit2

libgit2 exports no hash function. `git_odb_hash` takes an object in memory, and `git_odb_open_wstream` hashes a
stream on its way into a backend, so a backend that discards its input turns it into a hasher.

**`git_odb_stream_finalize_write` ignores the detector's result** in 1.5.1. It returns 0 with the ordinary SHA-1 of
the input or a hardened one, and only sets the thread's last error. Code that checks the return value detects nothing
for large blobs. The last error is therefore cleared before the call and read after it.

No colliding pair of Git objects is public, because the object header changes the state that the known blocks need.
For a one-off check, a test program zeroed the byte count in libgit2's hash context after the header, which makes it
hash the bare file. The inputs were the public files of the sha1collisiondetection project.

| Input, through our hasher | As a blob | Header removed | Header removed, one bit changed |
|---|---|---|---|
| `shattered-1.pdf` | Git's id, `ba9aaa14` | Refused | Accepted |
| `sha-mbles-1.bin` | Git's id, `5a7c30e9` | Refused | Accepted |

CI replaces libgit2's verdict instead, and CMake refuses a libgit2 that lacks the detector's message.

The context cannot be copied. The verifier of chunked uploads used to copy its state for each prefix; now the requests
for one blob take turns at one state. The hash still runs while later chunks arrive.

| One core, 512 MiB, three alternating runs on a busy machine | MB/s |
|---|---|
| OpenSSL, with the processor's instructions | 1,556, 1,587, 1,577 |
| libgit2 | 381, 384, 276 |

So one blob of 4 GB takes at least 10.5 s, in place of 2.5 s. That is hidden behind the upload on links below 3 Gbit/s.
On one 8-core VM over loopback, `weir push` of 4 GB took 19.0 and 21.2 s against 13.6 and 11.6 s with 0.1.0, and
importing 2 million commits took 346 CPU-seconds against 269. Both include every other change since that release.
Objects of a pack are hashed twice, the second time only if they are new: the resolver's incremental tree hash
needs OpenSSL's copyable state, and is shared with the client.

## Simultaneous pushes

The detector knows only the known attacks. For the others, two pushes that do not see each other must be compared.

| Option | Verdict |
|---|---|
| Fail a commit if the catalog changed since verification | Every push would conflict with every other |
| Put ids and digests in the log command | 30 million of them for an import; a summary makes large pushes starve |
| Accept both, and let the older segment win everywhere | The loser has been acknowledged by then, and a merge changes which segment is older |
| Each voter compares a pushed segment with those it holds uncommitted, before its receipt | Chosen. Two majorities share a voter, so no log entry or round trip is added |

Merged segments must not be compared, since every object in them is a duplicate, nor the segments of one push with
each other, which is quadratic. A voter learns both from the last bytes of the segment's id.

## One blob on several cores

This entry said above that the hash of one blob cannot be split. The hash cannot, but the detector can: its verdict on a block
depends only on that block and the chaining value before it. The processor's instructions compute those values at 1,570 MB/s,
so one thread at a time hashes 128 KiB plainly, and then runs the detector on that piece while the next thread goes on.

| Option | Verdict |
|---|---|
| Acknowledge first and detect later | Refused: an acknowledged object could be served before the verdict |
| Our own vectorised detector | A rewrite of a security library |
| Debian's other implementation | It is in Rust |
| Set the chaining value in libgit2's context | Chosen |

The stream exposes its context as `void*`, and no installed header declares it. Two checks guard the assumed layout. Before the
write, the context must hold SHA-1's initial value at that offset. After each piece, it must hold the value that OpenSSL
computed, which shows that the detector ran over the true chain. Another layout therefore fails every large push, and the tests,
and cannot skip detection.

Both public collisions, fed without a header in ten sizes of write from 1 byte to the whole file, were refused each time, and
accepted each time with one bit changed. On the busy machine the hasher ran at 771, 795 and 831 MB/s, against 276 to 384. It costs
a quarter more CPU, for the plain hash.

A push of 1 GB on an idle 32-core machine went from 3.9 s to 2.45 s, against 2.17 s for 0.1.0. That includes postponing the merge of the upload.

## Back to one core, through the public interface

That design wrote into a structure that no header of libgit2 declares, so any update of the library could have failed every large push. It was
removed. The hasher now calls only `git_odb_open_wstream`, `git_odb_stream_write` and `git_odb_stream_finalize_write`, and reads `git_error_last`.

Detection still overlaps the upload. `weir push` reports each uploaded prefix of a large blob, and the server hashes it while later chunks
arrive. The small blobs of a large pack are checked in batches, on all cores, while the pack arrives ([large-push.md](large-push.md)).
One blob is again bound by the detector's 380 MB/s, which shows only on a link above 3 Gbit/s.

| `weir push` of 1 GB over loopback, alternating, 32 cores with a load of 9 to 16 | Seconds |
|---|---|
| Release 0.2.0, with the detector on five cores | 2.37, 2.79, 2.82 |
| Now | 3.37, 3.53, 3.63 |

So the public interface costs about 0.8 s for each GB of a single file, 27% of such a push over loopback. The comparison includes every other change
since that release. At a load above 100 the two overlapped: 6.7 to 8.8 s against 7.1 to 9.5. No slower link was measured.
