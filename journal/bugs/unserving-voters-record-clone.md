# Old voters that served nothing recorded a replacement as a clone

Found by a model that had not written the code, testing the core.

One voter was lost, and the `weir-server` of a second was paused while its etcd ran. The third refused every ref read. After `recover` at a new URL with no option, it recorded a clone, and both clusters acknowledged pushes once the second resumed.

**Cause.** `QuorumTracker` sampled the latest read of etcd, which needs only etcd's quorum. Serving needs `weir-server` on a majority.

**Fix.** The tracker takes a read barrier each second, and records only those that pass. That is the check of every ref read, so it also covers closed ports between the voters and a log that was rolled back.
An interval begins after its first barrier and ends before its last, so a pause cannot stretch it. Sampling the barriers of requests was rejected: an idle cluster without tokens takes none.

**Cost.** One barrier a second on each voter that has an object store.

Test: `tests/cases/known/unserving-voters-record-replacement-as-clone.sh`.
