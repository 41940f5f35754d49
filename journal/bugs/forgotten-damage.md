# The status forgot a lost object when all voters restarted

Found by a model that had not written the code, testing the operator's tools.

**How it showed.** A file was damaged on every voter, and the status showed MISSING. After a restart of all voters it was clean, and a push that renamed
the lost file was accepted.

**Cause.** `DamagedSegments::add` kept the segment's id in memory. Only a file with zeros in its gaps got the marker file `ID.damaged`.

**Fix.** Every unrepaired damage writes the marker. If that fails, as on a full disk, the read still reports its own error.

A restart used to be the only way in which a lone voter forgot damage that was gone, as after an operator had copied the file back from a backup. So the
scrubber now visits the damaged segments first, and `SegmentStore::recheck_damage` removes the marker once every byte of the file has been read and synced.
A start also drops the markers of files that no longer exist, which a reader of a staged or removed segment can leave.

**Cost.** Two syncs when a segment is first found damaged.

**Not covered.** `backup restore --allow-damage` writes no marker, because a damaged file gets no receipt and the restore could not commit. The first read or
scrub finds the damage.

**Tests.** `SegmentDamage.UnrepairedDamageIsKnownAfterARestartUntilTheFileIsIntact`, and the case `status-forgets-lost-object`.
