# Segment format and pack assembly

## Problem

Tuned Git spends 4 server CPU-seconds on a request for 40,000 blobs, where hashing and sending the same
bytes takes about 0.3. The stored form has to make serving a copy, let any node check any byte that it
reads, and be the unit of replication, edge caching and backup.

Figures here come from a small program linked against the storage library, writing to a null sink, with
segments on tmpfs, on a 32-core VM that was shared with other work. CPU seconds are steadier than wall
time there, so they are the ones compared.

## Options (reasoned about, not built)

| Option | Why not |
|---|---|
| Git packs with `.idx` files | No type or size without reading the entry, deltas may point anywhere in the pack, and history is mixed with blobs, so an edge cannot hold just the history |
| Objects in RocksDB | Serving is a lookup and a copy for each object, and compaction rewrites the 40 TB of art repeatedly |
| zstd entries | Faster to inflate, but every response to stock Git would be compressed again |
| A content hash as the segment id | The id would be unknown until the end, and two pushes of the same content could race with the removal of an uncommitted copy. Ids are random |
| A checksum for each 64 KiB block | A 200-byte read would check 64 KiB. One for each entry costs 4 bytes and about 15 ns |

Two rules carry most of the design. Deltas never leave their segment, so deleting or fetching one segment
never involves another. Families are contiguous, so "self-contained run" is just "cut before a full entry",
and the assembler needs output offsets for the current family only, not for 24 million objects a clone.
The price of the first rule is that a small push stores its trees whole until compaction.

## Reading with pread, not mmap

With a mapping, a truncated file or a read error is a SIGBUS, 100,000 unmerged pushes exceed
`vm.max_map_count`, and bytes can change between the check and the send. `pread` into a 512 KiB block
costs one copy, and the block is still in L2 when it is checked, hashed and sent.

## Measurements

| Request | CPU | Floor |
|---|---|---|
| The storm's 40,000 blobs, 244 MB, as a pack | 0.25 s | 0.14 s for the SHA-1 of the trailer |
| Git's own history, 258,000 commits and trees, 116 MB, as a pack | 0.13 s | 0.07 s |
| 4,678 blobs of an old commit of Git, mostly stored as deltas: first time | 0.58 s (0.09 s wall) | |
| The same, with the expanded entries cached | 0.015 s | 0.009 s |

Expansion is the one expensive path, 40 times the copy. It runs on all cores, once for each entry even
when many requests miss together, and at libdeflate level 1. Other levels were not measured.

**Copying whole blocks.** At first every entry went through the same steps: is the base selected, is the
distance unchanged. For generated history, with entries of 89 bytes, those steps were a third of the
time. A block of whole families that is wholly selected is now copied as it is. For 2.3 million entries,
alternating three times: 0.151, 0.129, 0.152 s before; 0.098, 0.084, 0.105 s after. A first comparison, of
single calls, showed no gain at all: the noise of the machine was as large as the effect, and only a loop
of 20 calls separated them. What remains is the kernel's copy (half) and the checksums (a quarter).
