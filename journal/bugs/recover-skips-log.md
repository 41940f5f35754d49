# `recover` silently skipped etcd's log

Found by a model that had not written the code, testing damage to the dependencies' files.

A flipped bit made RocksDB drop the end of a voter's stored state. That voter had rejoined by a Raft snapshot, so its write-ahead log began after the state's position.
`recover` replayed nothing, said nothing, and lost an acknowledged push.

## Cause and fix

The replay read only the write-ahead log, and returned if that lacked the position. It also stopped silently at the gap that a snapshot leaves in the middle of that log, which needs no damage.

The missing entries are in etcd's database. `replay_log` now reads them from there when the write-ahead log does not lead to its own end, and then goes on in the write-ahead
log. Entries must have consecutive revisions and intact checksums. If either file still has an entry that is certain to be later than the result, `recover` refuses without `--drop-entries-after-gap`.

| Way to get the entries | Verdict |
|---|---|
| Only refuse | The push is on the disk, and no command would reach it |
| Start etcd on a copy, with `--force-new-cluster` | The copy has the member's id, and may talk to surviving members. It cannot work for a learner |
| **Walk the bbolt file, read-only** | Chosen. One more dependency on etcd's formats, beside the others in `etcd/workarounds/` |

Test: `test_recovery_applies_entries_that_only_the_etcd_database_has`. The script that found the bug took 50 s, and passed with the push recovered.
