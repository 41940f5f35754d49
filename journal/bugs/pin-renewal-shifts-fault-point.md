# A renewal of pins shifted a test's fault point

**Seen** once in a full run: `test_undo_restores_a_partly_written_file` failed its sync before the intended write.

**Cause.** The test numbers the calls of one sync, and injects a fault at that number in another. A sync to a commit id now renews pins, every 125 ms at the test's retention of 2 s. The recorded
run had no renewal; that the other had one is an inference.

**Fix.** The test removes the renewal's marker, so both runs renew. Its fault and its checks are unchanged.
