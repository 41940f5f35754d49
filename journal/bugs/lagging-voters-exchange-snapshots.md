# Two lagging voters exchanged their old snapshots for ever

Found by a model that had not written the code, testing [the agreement between voters](voter-log-forks-undetected.md), which caused it. No release had it.

**How it showed.** Two of five voters returned after the log was trimmed. Each asked the other for a snapshot, rejected it as too old, and asked again.

**Cause.** A voter now serves a snapshot without waiting until it is current, since the caller's confirmation may be what it lacks. The caller still took the first voter that answered.

**Fix.** The caller goes on to the next voter until a snapshot is later than its own state.

**Cost.** A lagging voter may download an old snapshot first. **Test:** `tests/cases/faults/two-lagging-voters-exchange-old-snapshots.sh`.
