# An unreadable block in the state database or etcd's log was never repaired

Found by a model that had not written the code, testing disk faults. With `EIO` from RocksDB's manifest, a voter never saved its state again. With `EIO` from etcd's write-ahead log, it never rejoined.
Wrong bytes in the same blocks were repaired.

Both errors were `io_failure`, which stood for a full disk and meant "try again".

| File | Now |
|---|---|
| The state database | `EIO` from a read is damage. RocksDB has no code for it, so its text decides. A failed write or a full disk still keeps the database |
| etcd's log, read by Weir | Reading stops at the block, as at a wrong checksum. That understates the position, so the rejoin rules replace the member. `recover` still fails, since it must not miss entries |
| Any file, used by etcd | An exit with "input/output error" is damage. That includes a failed sync, after which the page cache cannot be trusted. Read, not provoked |

A replacement deletes nothing before the other voters have removed the member with a quorum, so a transient error costs only a copy.

Tests: `StateStoreTest.DiscardsAnUnreadableDatabase`, which replaces a script that passed with the fix, and the case `bad-sector-in-etcd-log-is-never-replaced`.
