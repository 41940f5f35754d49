# SHA-1 collision detection at a push

Git hashes with a SHA-1 variant that recognises one half of a crafted collision. Weir uses the processor's SHA-1
instructions, and refuses different content under an id that exists. The question was whether the server should
also run the detector, at least once for each pushed object.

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

## Decision

No detector. The last three rows need an authenticated writer, named in the audit log, who has paid for a
collision, while the detector would slow every push. A SHA-256 repository closes all five rows, also against
attacks that the detector does not know, and Weir supports it throughout. Debian 12 also has no C library of the
detector, so it would be the project's only copied source. The security page states the three gaps.
