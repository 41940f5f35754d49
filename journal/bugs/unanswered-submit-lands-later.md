# A submit with no answer lands after a later command

**Known from the journal.** Reproduced with a proxy that withholds the request: it landed after a second submit was refused. Likewise, a withheld push with `unlock` released a lock that a later `weir lock` had confirmed.

**Cause.** Each command has its own nonce, and only that is finalized.

**Fix.** The workspace keeps a file for each such push until it is answered. Its next submit, unlocking push or lock request names the nonces of those that no process holds, and the server finalizes them first.
Using the old nonce again was rejected: it covers only the same commits, and a command that is killed after its refusal would have the next one refused.

**Still open.** Stock Git has no nonce. Nodes before 0.4.0 ignore the request. A later command that fails before it reaches the server cancels nothing. The file is not synced.
An unanswered `weir lock` or `weir unlock` can take effect until the next one is answered, as its error says: no design can tell its outcome sooner, and making `weir locks` a fence would make a read need write access.

**Cost.** An unsynced file for each submit, and a log entry for each cancelled one.

**Test:** `test_lock_release.py`.

`unanswered-submit-of-stock-git-lands-later.sh` shows the case of stock Git, and is expected to fail. The late request equals a third, deliberate submit, which must land.
