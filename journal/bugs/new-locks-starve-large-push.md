# Locks of other files made a large push fail

**Known from the journal**, as "a push fails after 8 interruptions". A model reproduced it with a push of 60,000 files, while another client locked files in another directory.

**Cause.** A push is checked before it is logged, and its fence lists what a newer lock must not cover. To stay small, the fence names a whole directory if that has no lock, and the root if it would have over 50,000 entries.
Any lock below such an entry made the push check again, and it gave up after 8 attempts. A submit did the same for 30 s.

**Fix.** After two outdated attempts the checks read every changed directory, and the fence names only files, up to 2,000,000 hashes. Only a lock on a file that the push changes then outdates it, and the next attempt refuses it or records the owner's edit.
The log entry's meaning is unchanged, so this needs no format level.

**Rejected.** More attempts: each is as likely to fail as the last. An exact fence for every push: it would diff every commit of an import.

**What remains.** Eight collections or changes of the rules during one push still fail it, with a message and no change. Each is an operator's action or a scheduled one, and the manual states the limit.

A submit still [loses to plain pushes](pushes-starve-long-submit.md).

**Cost.** From the third attempt on, a full diff of the push, and 8 bytes or more in the log entry for each changed file.

**Test:** `test_lock_records.py`.
