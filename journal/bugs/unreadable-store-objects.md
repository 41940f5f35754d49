# An object that the store cut or lost was never rebuilt

Found by a model that had not written the code, testing disks and the object store.

**How it showed.** With one flipped bit on MinIO's disk, each scrub logged "was not scrubbed", and the status was clean. After each voter's disk
had been replaced in turn, no intact copy was left. An object that eviction found absent was logged each second, and nowhere reported. Four unreadable
objects stopped all eviction.

**Causes.** MinIO checks its own checksums and ends the response at the bad block, which Weir took for an outage. The evictor ignored an absent object,
because the voter might be configured with another bucket. It also ended its pass at the first batch that threw, and began the next pass with the same batch.

**Fix.**

- `scrub_upload` records damage if three full reads fail at the same offset, while after each the store answers a probe and serves the first or last
  64 KiB of the same object. A real outage fails the probe. A false verdict costs an upload and loses nothing,
  since the old object stays until it is replaced.
- A cut response makes a request's read, or an eviction, start that scrub. Once the record says DAMAGED, a cut is reported as damage, and requests stop waiting.
- The leader records an absent object that its eviction finds, as its scrub would. Another voter reports it in the status.
- The evictor skips a copy that fails, evicts later ones in its place, and throws at the end of the pass. It asks for an archived object once a minute.

**A wrong guess.** The first version assumed that throttling does not keep to one offset, and read one byte as its control. A later tester showed that a refused request always fails at offset 0, so a
throttling store got intact objects marked DAMAGED (`throttled-store-objects-are-marked-damaged`). Failures at offset 0 now need ten such rounds. They still count, since a damaged first block fails there too.

**Rejected.** Treating any repeated cut as damage: a broken proxy would mark every object, and the voters would take the whole store back.
Letting every voter record an absent object: one with a wrong bucket would cause an endless series of uploads.

**Not covered.** An object of which the store serves neither end stays UNREADABLE in the status, and is not rebuilt.

**Tests.** The cases `damaged-minio-object-is-never-rebuilt`, `lost-object-found-by-eviction-is-not-reported` and `unreadable-objects-stop-all-eviction`.
