# One voter's death cut a clone from a starting edge

Found by a model that had not written the code, testing faults under load.

**How it showed.** Stock Git cloned from an edge that still read through a voter. That voter was killed, and the clone failed with `early EOF`.

**Cause.** The edge relayed one voter's response, with no second attempt.

**Fix.** `relay_fetch` keeps the request, and repeats it on another voter, up to three times. It skips as much of the new response as the client has, and continues only if the SHA-256
of that part matches. Keepalives and the sizes of side-band packets depend on timing, so it compares the data band without its framing, and writes only whole packets.
The client gets keepalives while the repeated part arrives.

Voters with the same catalog write the same pack, since entries are sent in storage order. Other routes are unchanged, because `weir` repeats its own requests.

**Rejected.** Repeating only before the first byte of the pack: a clone spends nearly all of its time after it. Storing the whole response first: it needs disk space, and read-through also
serves edges whose disk has failed. Making Git wait until the edge has loaded: minutes at 2 million commits.

**Cost.** The edge hashes what it relays and holds the request in memory. A repetition downloads the first part again.

**Not covered.** The packs differ if a merge has come in between, or if the voters order the segments differently because one has restarted since a merge. The clone then fails as before; the case `starting-edge-cuts-clone-after-merge` shows it.
The edge would have to continue by objects instead of bytes. That needs the id of each entry that it has relayed, and so a delta resolver and its memory on a node that has no data yet.

**Test.** The case `starting-edge-cuts-clone-when-one-voter-dies`.

A later tester showed that a shallow clone was still cut: its `shallow` lines were in the order of each node's own history index. They are now sorted by id
(`tests/cases/faults/starting-edge-cuts-shallow-clone-when-one-voter-dies.sh`).
