# A floor for the storm

## Problem
The storm's target is twice the hardware's limit, and that limit was an estimate: 20 to 30 s for 15 agents on two cores, from a program that had no network and ran on another machine.
A ratio needs a measurement on the same machines. A slow floor passes every ratio, so each choice below favours the floor.

## Design
| Question | Choice | Why |
|---|---|---|
| Who sends? | Four stripes, each down a tree with a fan-out of four. An agent relays one stripe | Each agent sends at most one copy, and 3,000 are six hops deep. A chain would be 3,000 hops deep, and in a single tree a quarter of the agents would send four copies |
| May a parent be on the same machine? | Only by chance | The agents of a machine stand for separate hosts |
| Different bases? | The stripes assume the newest base. A server sends each agent the files that differ in its base, and the list of records to skip | No file is written twice |
| Encoding | Git deltas in zstd frames of 128 KiB; art is sent as it is | One decompression for about 300 files, and not one for each |
| Large files | Segments of 256 KiB, each a delta against the same range of the old file | Constant memory, and data that stays in the CPU's cache. Content that has shifted would cost more bytes; the generator's art does not shift |
| Writing | In place: `openat`, `pread`, `pwrite`, `close`, and `ftruncate` if the file shrinks | No new inode and no new page. No real client could do this, since a crash would lose the base |
| Unchanged segments of a large file | Written anyway | The job is defined as writing the files |
| Hash | Plain SHA-1, once | |
| Flush | `syncfs` in a loop beside the writers, and once at the end | The disk works while the cores do |
| Start | A barrier, with the parents already assigned and the listening sockets open | The timed process still starts, loads its key and makes its TLS handshakes |

Not timed: building the streams on the servers, and assigning the parents. Not tried: multi-buffer SHA-1, kernel TLS and io_uring.
