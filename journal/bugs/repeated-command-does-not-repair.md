# A repeated command does not repair an interrupted one

Found by a model that had not written the code, testing the clients. In five places, a step after the point of no return was neither logged nor derived again.

| Symptom | Cause | Fix |
|---|---|---|
| A moved tag stays stale, and counts as local | The ledger lost the old value before the tag moved | It has both values until the refs are updated |
| A new branch has no upstream, and `ORIG_HEAD` is stale | `sync` wrote them after the checkout | `move_head`, which both recoveries call, writes them before it updates the branch |
| Git sees one commit of a fast-forwarded shallow branch | The commits were stored, so the repeated sync fetched nothing and the boundary stayed | The sync also fetches if a boundary commit with stored parents lies between the two values |
| A resumed clone ends at a tag's old commit | Only a branch was compared again | Any HEAD that differs from the target is checked out, also after a change of the default branch |
| The index has both `docs` and `docs/index` | The completion only warned of the plan's conflicts | The plan omits the target's entries whose name a staged entry has taken |

**Rejected.** Updating the refs before the ledger fails if the tag moves again. Logging the boundary change, and replaying it once the wanted commits are stored, is unsound: the wanted commit may have been stored before the download began. Asking the server again needs no log.

**Checked.** The other fetches with a boundary change update their ref last, so their repetition asks again. `remove_blocking_branches` and `discard_operations_in_progress` precede the intent log, but only in a forced sync, whose repetition gives the same result.

**Not changed.** Packs that hold wanted commits become visible in no particular order. A repeated fetch wants them again, since no ref has moved.

**Cost.** A fetch that moves a tag writes the ledger twice.

**Tests.** In `tests/cases/client`: `killed-*.sh`, `resumed-clone-ends-at-old-value-of-tag.sh` and `completed-checkout-writes-invalid-index.sh`. `test_sync_obstacles.py` has the staged directory and `ORIG_HEAD`.
