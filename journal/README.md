# Journal

One file for each design decision: the problem, the options with their numbers, and what failed. The figures
are those of the day; [docs/performance.md](../docs/performance.md) has the current ones.

## Replication

- [The log on etcd: unconditional puts, numbered by revision](replicated-log.md)
- [The replicated state: one copy-on-write sorted map](replicated-state.md)
- [When an etcd member may start](rejoin.md)
- [The push path: one file per push, copied to each voter's own queue](push-path.md)
- [Repeated requests: one outcome for all copies](repeated-requests.md)
- [Five ways in which one bad node still hurt](failover-gaps.md)
- [Fault testing](fault-testing.md)

## Storage

- [Segment format and pack assembly](segment-format.md)
- [The object index](object-index.md)
- [Ingest of a push](ingest.md)
- [Hashing, inflating and delta encoding](object-codecs.md)
- [One delta resolver for pushes and clones](delta-resolver.md)
- [Garbage collection](garbage-collection.md)
- [Compaction](compaction.md)
- [When a segment file may be deleted](segment-removal.md)
- [Backup is one response; restore goes through the log](backup.md)

## The checkout storm

- [The baseline](baseline.md)
- [The storm's bottleneck](storm.md)
- [Slices, and what a node caches](slices.md)
- [Storing a received delta](client-delta-storage.md)
- [Planning a checkout](checkout-plan.md)
- [Writing 40,000 files](file-writes.md)
- [File times](file-times.md)
- [Edges cache blocks of segments, and fill from each other](edge-cache.md)
- [Slices move from busy nodes to idle ones](load-balance.md)
- [The shared cache](shared-cache.md)

## Clones and stock Git

- [Selecting objects without a walk](history-index.md)
- [History slices](history-slices.md)
- [Indexing and resuming a clone](parallel-indexing.md)
- [The cold clone against its roofline](cold-clone.md)
- [Serving stock Git](upload-pack.md)
- [Timing every feature beside Git](feature-sweep.md)

## Large files

- [Chunk size](chunk-size.md)
- [Transfer of large files](large-file-transfer.md)
- [Enforcing locks without reading them all](locks.md)

## Daily work

- [Writing a Git directory without Git](local-store.md)
- [Crash safety of the client](client-crash-safety.md)
- [Showing, evicting and renewing promises](client-promises.md)
- [The remote helper](remote-helper.md)
- [Prefetch](prefetch.md)
- [Start-up time of the client](start-up-time.md)

## Security

- [Tokens, revocation and the first administrator](authentication.md)
- [Limits, and the cost of inputs below them](limits.md)
- [Fuzzers and sanitizers](fuzzing.md)
- [SHA-1 collision detection at a push](sha1-collisions.md)

## Foundations

- [Blocking threads, not coroutines](concurrency.md)
- [The repository generator](generator.md)
