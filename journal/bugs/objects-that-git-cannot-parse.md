# A delta or a tag that Git cannot parse was accepted

Found by a model that had not written the code, testing storage with crafted packs.

**How it showed.** After a push with a delta of 2 bytes, every full clone by Git failed with "failed to apply delta". After one with a tag of 63 bytes, partial clones failed.

**Cause.** Git has minimum sizes that Weir's parsers lack: 4 bytes for a delta, and 24 bytes plus the hexadecimal id for a tag. Stored entries are copied into packs.

**Fix.** Ingest refuses both, for everyone. Git's commit parser has a third such rule, which an administrator could break: a commit must not end right after its `tree` or last `parent` line.
The checks are in `PackReceiver` and `find_defect`, not in the parsers, so that what is already stored can still be read and collected. The pack encoder sends a stored delta with an empty
result, the only kind below 4 bytes, as a whole object.

**Not covered.** A stored short tag stays until its ref is deleted. A stored delta for the empty tree is still copied when its whole block of history is sent.

**Tests.** The cases `accepted-empty-delta-breaks-clones` and `accepted-short-tag-breaks-clones`, and `test_malformed_objects.py`.
