# Review of the cluster's promises

A model that had not written the code read docs/operators, docs/guarantees.md and the server, and no journal entry. It asked of each
deletion who had checked the copy that remains, and of each comparison of positions whether both are from one history. It did not
read the S3 client or the admission of stalled requests, and made no random fault run.

## Pass 1

Nine faults were reproduced: 5 losses, 2 wrong answers, 1 leak and 1 outage. Six more were only read.

| # | Harm | Reproduced | Test |
|---|---|---|---|
| 1 | Loss | A voter has a push's log entry but not its segment when the quorum is lost. After `recover`, which names no problem, the whole repository answers 503, although every earlier push is intact on the disk | `test_recovery.py` |
| 2 | Loss | After a recovery, a former voter is added as the runbook says, because it "may hold the only copy of a file". It deletes that copy within seconds if a lost entry had merged it | `test_recovery.py` |
| 3 | Loss | `object-store disable` deletes an intact object for a cached copy that nobody has read | `test_checked_copies.py` |
| 4 | Loss | `weir push` leaves out a large file whose stored copy is damaged, unless the voter has noticed, and is acknowledged | `test_checked_copies.py` |
| 5 | Loss | With one lost object, no snapshot is complete. `backup create --keep` during a store outage then removes the last one that can be restored | `test_backup_directory.py` |
| 6 | Wrong answer | After an undeclared rollback, an edge that was ahead lists a ref and says "not our ref" for its value | `test_recovery.py` |
| 7 | Wrong answer | `backup verify` says "Intact" with a flipped bit in a manifest. Other bits make `create --keep` fail | `test_backup_directory.py` |
| 8 | Leak | A backup into an existing empty directory, such as a mount point, is readable by every user | `test_backup_directory.py` |
| 9 | Outage | With one lost object, `member add` waits with no message; the test ended it after 40 s | `test_checked_copies.py` |

| # | Harm | Only read |
|---|---|---|
| 10 | Loss | A push compares a duplicate with the object cache, which can hide damage on the disk. An attempt with a whole blob did not reproduce it |
| 11 | Loss | `member remove` counts the remaining voters' files without reading them. The fault model counts silent damage as a lost voter |
| 12 | Loss | A push may be deduplicated against a block in a voter's cache after the store has lost the object unnoticed. The fault model names that |
| 13 | Outage | "Repair a lost object" cannot bring a lost commit, since Git never sends one that a ref reaches |
| 14 | Outage | A new voter copies nothing of a segment that has one lost entry |
| 15 | Outage | A copy of `files/` and `snapshots/` can be verified and restored, but `backup create` refuses it |

### Admitted limits

| Limit | Judgement |
|---|---|
| A push that only refers to a lost file is accepted | It stays. Every commit on that branch refers to the file, so a refusal would stop all pushes for one object. The push drops no bytes |
| An edge after an undeclared rollback | A fault (6): the edge has the evidence |
| Backups of earlier releases were never restored | No fault: those of 0.1.0 and 0.2.0 are verified, restored and continued |
| Every runbook is a test | Not yet. "A lost quorum" lacks the choice of the furthest voter, the restore of step 5 and the token check, and its step 7 is tested only with one voter and no traffic. Nothing follows the replacement of the authority in security.md, or adds voters after `--allow-damage` |

### Changes to existing fault tests since release 0.2.0

| Change | Judgement |
|---|---|
| The workload's `unlock --all --force` | As strict. `--all` names only the caller's locks, and `--force` overrides the new check for unsubmitted edits. Releasing another owner's lock would show as a violation |
| The watch checker allows expiry at a recovery | **Weaker.** A stream that merely overlaps a recovery skips the expiry check, even if it began during the fault in the new history and expired much later |
| `writers/` is ignored by the simulation's last check | **Weaker than it need be.** It accepts any number of leaked tokens |
| `writers/` is no write for `StoreProxy` | As strict for segments. Token writes still fail while the store is down |
| `VolatileDisk` moves unsynced content at a rename | As strict: the destination stays volatile |
| `store-down` is no longer an outage | Stricter: it excuses no cut response |
| `outage_timeout=1s` in the store-down test | As strict: the assertions are the same, and the default has its own tests |
| The multipart test fails six attempts | As strict: it still forces an abort, and counts writes exactly |
