# Ingest of a push

Superseded in part: new objects now also pass a collision detector ([sha1-collisions.md](sha1-collisions.md)), and the steps
of a large push overlap ([large-push.md](large-push.md)).

## Problem

One code path takes a push of three objects, an import of 30 million, and a blob of 4 GB, and must check
all of it before anything is committed.

## Decisions

**No connectivity walk.** The catalog holds the closure of each of its objects, so each reference of each
new object is one lookup. Git's history has 2.6 GB of trees, nearly all of whose references repeat, so each
thread keeps a direct-mapped cache of 16,384 references that it has handled.

**Inflate twice.** The end of a pack entry is known only by inflating it, so the receiving thread inflates
with zlib and discards the result, and the resolver inflates again on all cores with libdeflate. Keeping the
first result would need unbounded memory or a spool several times the size of the pack. The first pass is
serial and sets the wall time of a large import. It was left so: imports are rare.

**Large blobs skip the spool**, since that would write them twice. A later delta may still name one as its
base by offset. Leaving a hole in the spool, to be filled on demand, fails because the re-encoded entry may
not fit. The receiver instead rewrites such a delta to name its base by id, and the base is read back from
its chunks.

**After an epoch change** the plan was to verify again from the spool. With large blobs out of the spool, and
existing objects dropped, the push instead records the ordinals that it relies on, and checks only that they
are still present. If one is not, the push fails cleanly and the client sends it on the next attempt.

**Collisions.** Hashing uses plain SHA-1, so an object whose id exists is compared with the stored content.
Two entries of one pack are compared by an XXH3 with a secret seed, because the first is no longer in memory.

## Measurements

On a shared 32-core VM, from a file to segments on tmpfs, with no replication.

| Pack | Objects | Wall | CPU | Anonymous memory |
|---|---|---|---|---|
| Git's own, 331 MB | 427,000 | 6.0 s | 19 s | 146 MiB |
| Generated, 200,000 commits, 367 MB | 2.9 million | 6.7 to 14 s | 20 s | 556 MiB |
| Generated, 2 million commits, 3.3 GB | 29.8 million | 62 s | 180 s | 4,495 MiB |

Memory was sampled as each segment was finished, so it is a lower bound on the peak. It grows with the
number of objects in the push, about 160 bytes each, and not with their size.

References whose targets come later in the pack were first kept in a `tbb::concurrent_unordered_map`, and
checked on one thread at the end. The map and its serial check were prominent in the profile. With sharded
flat maps, checked in parallel, the 200,000-commit pack took 19.5, 19.9 and 19.7 CPU-seconds against 22.6,
24.5 and 21.0, alternating, and about 45 MiB less. Wall time did not change measurably.
