# A kill during the backup of the configuration left a temporary file in a finished clone

**Found by** a run of CI, in `test_interrupted_clone[WEIR_KILL_AT]`. The repeated clone exited with 3, because the directory existed. The workspace was complete, and no release had this.

**Cause.** The new backup of `.git/config` came after the clone had removed its marker. The test samples 12 of over 300 calls, whose number varies with the order of threads, so earlier runs had missed those calls.

**Fix.** The backup comes before the marker's removal. A change that a `post-checkout` hook makes to the configuration is saved by the next command.

**Test.** That test, unchanged. `WEIR_FAULT_POINTS=1000` makes it try every call.
