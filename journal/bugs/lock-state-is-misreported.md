# A command misreports whether a lock is held

**Found by** a model that had not written the code, testing locks and submits.

| Showed as | Cause | Fix |
|---|---|---|
| On a full disk, `weir lock` named only the write error, although the lock was granted | The local record is written after the grant | The error says that the files were locked, and what to run. So does that of `weir unlock`. Releasing the lock again could fail too |
| A submit of a landed commit with `-o unlock=PATH` succeeded and kept the lock | It has no ref update to carry the release | The receiving voter releases the named locks by id. A repeated submit is then finalized, so that a late copy spares a newer lock |
| A `weir unlock` that was repeating recorded a file as unlocked, although `weir lock` had succeeded meanwhile | It recorded its own paths last | After recording, it asks for the locks, and records and reports the newer ones |

Git sends nothing for a branch that is up to date, so `-o unlock=PATH` has no effect there.

**Cost.** One more query for each `weir unlock`.

**Tests:** `lock-on-full-disk-hides-grant`, `submit-of-landed-commit-keeps-named-lock.sh`, `test_lock_release.py`.
