# Journal

One file for each design decision: the problem, the options with their numbers, and what failed. The figures and
commands are those of the day; [docs/performance.md](../docs/performance.md) has the current ones. An entry that a
later one supersedes says so at its top.

## Results

- [Small operations against release 0.2.0](against-0.2.0.md)
- [The targets of 0.2.0: met, missed and not run](targets-0.2.0.md)
- [The figures of release 0.2.0](figures-0.2.0.md)
- [The figures of release 0.1.0](figures-0.1.0.md)

## Replication

- [The log on etcd: unconditional puts, numbered by revision](replicated-log.md)
- [The replicated state: one copy-on-write sorted map](replicated-state.md)
- [When an etcd member may start](rejoin.md)
- [The push path: one file per push, copied to each voter's own queue](push-path.md) (superseded in part)
- [Counting copies when a command is applied](durability-at-commit.md)
- [Repeated requests: one outcome for all copies](repeated-requests.md)
- [The format level: new commands in a cluster that is upgraded one node at a time](format-level.md)
- [Five ways in which one bad node still hurt](failover-gaps.md)
- [The cost of an idle node](idle-cost.md)
- [Positions from two histories](histories.md)

## Storage

- [Segment format and pack assembly](segment-format.md)
- [The object index](object-index.md) (superseded in part)
- [The chunk index on disk](chunk-index.md)
- [The object index within a memory budget](paged-tables.md)
- [Ingest of a push](ingest.md) (superseded in part)
- [Hashing, inflating and delta encoding](object-codecs.md)
- [One delta resolver for pushes and clones](delta-resolver.md)
- [Garbage collection](garbage-collection.md)
- [Compaction](compaction.md)
- [When a segment file may be deleted](segment-removal.md)
- [The object-store tier](object-store.md)
- [The full-size run](full-size.md)
- [Backup is one response; restore goes through the log](backup.md) (superseded in part)
- [Good bytes are dropped only for bytes that were checked](checked-copies.md)
- [Two clusters with one key prefix](bucket-fence.md)
- [A slow or absent object store](store-outages.md)

## The checkout storm

- [The baseline](baseline.md)
- [The storm's bottleneck](storm.md)
- [The storm on separate machines](fleet-benchmark.md)
- [Slices, and what a node caches](slices.md)
- [Edges cache ranges of segments, and fill from each other](edge-cache.md)
- [Slices move from busy nodes to idle ones](load-balance.md)
- [Hosts serve each other](swarm.md)
- [Who gives way under overload](overload.md)
- [Small reads beside bulk transfers](small-reads.md)
- [One connection for a small sync](one-connection.md)
- [Who is served first in a storm](storm-order.md)
- [The storm of 3,000 agents, against its targets](storm-3000.md)
- [The studio's storm and 3,000 fresh clones](studio-storm.md)
- [Trees as edits](tree-edits.md)
- [Short deltas in groups](delta-groups.md)
- [Tree slices](tree-slices.md)
- [Moved files and useless deltas](moved-files.md)
- [Following](following.md)
- [The push of a 40,000-file merge](large-push.md)

## Real files

- [Planning a checkout](checkout-plan.md) (superseded in part)
- [Storing a received delta](client-delta-storage.md)
- [Writing 40,000 files](file-writes.md) (superseded in part)
- [What a sync costs an agent](agent-cost.md)
- [Waiting for the disk](file-flush.md)
- [Not waiting for the disk](no-flush.md)
- [File times](file-times.md)
- [The index of two million files](index-file.md)
- [Running filter drivers](filter-drivers.md)
- [Crash safety of the client](client-crash-safety.md)
- [Saves that race a checkout of real files](concurrent-saves.md)
- [The sparse index as the default](sparse-index.md)
- [Submodules by general rules](submodules.md)

## Virtual workspaces

- [Virtual workspaces: the mount, its journal and its processes](virtual-workspaces.md)
- [Stock Git in a mount](virtual-git.md)
- [Reading content in a mount](virtual-reads.md) (superseded in part)
- [Read lists](read-lists.md)
- [A mount's writes against its syncs, and damage against a torn tail](virtual-write-order.md)
- [A path is not an identity](workspace-identity.md)
- [Output directories](output-directories.md)
- [Killing a process that waits in a mount](interrupted-requests.md)
- [Events for file watchers](file-watchers.md)

## Clones and stock Git

- [Selecting objects without a walk](history-index.md)
- [The memory of the history index](history-memory.md)
- [Costs that followed the repository](request-cost.md)
- [History slices](history-slices.md)
- [Indexing and resuming a clone](parallel-indexing.md)
- [The cold clone against its roofline](cold-clone.md)
- [Shallow workspaces](shallow-workspaces.md)
- [Serving stock Git](upload-pack.md)
- [The remote helper](remote-helper.md)
- [Prefetch](prefetch.md)
- [Changed-path filters](changed-path-filters.md)
- [Timing every feature beside Git](feature-sweep.md)

## Large files, locks and submits

- [Chunk size](chunk-size.md)
- [Transfer of large files](large-file-transfer.md)
- [Enforcing locks without reading them all](locks.md)
- [Submits: a fair queue for one branch](submit.md)

## The client

- [Writing a Git directory without Git](local-store.md) (superseded in part)
- [Git as the authority on Git](git-as-authority.md)
- [One object fetcher](object-fetcher.md)
- [Start-up time of the client](start-up-time.md) (superseded in part)
- [The HTTP client](http-client.md)
- [The shared cache](shared-cache.md) (superseded)
- [The host store](host-store.md)
- [One content layer](content-layer.md)
- [Showing, evicting and renewing promises](client-promises.md)
- [Keeping a long-lived workspace in shape](client-maintenance.md) (superseded in part)
- [Collecting garbage outside the user's wait](detached-maintenance.md)

## Security

- [Tokens, revocation and the first administrator](authentication.md) (superseded in part)
- [An edge has a cache's rights](edge-rights.md)
- [Limits, and the cost of inputs below them](limits.md) (superseded in part)
- [SHA-1 collision detection at a push](sha1-collisions.md)
- [Where WEIR_TOKEN goes](token-scope.md)

## Testing

- [Fault testing](fault-testing.md)
- [Review of the cluster's promises](review-cluster.md)
- [Reviews of the workspaces](review-workspaces.md)
- [Review of the content layer and the transport](review-content.md)
- [Review by a demanding user](review-user.md)
- [Review of costs against the repository's shape](review-shape.md)
- [Simulating the life of a segment](segment-simulation.md)
- [Fuzzers and sanitizers](fuzzing.md)
- [The repository generator](generator.md)
- [Turning off one optimisation at a time](ablation.md)
- [Warnings in the manual that hid a fault](hidden-defaults.md)

## Foundations

- [Blocking threads, not coroutines](concurrency.md)
- [Clang instead of GCC 12](compiler.md)
