# An edge forwarded writes to a voter that could not load the repository

Known from the journal, and reproduced by the test below.

**How it showed.** The first push through an edge failed, although two voters could have taken it.

**Cause.** The probe `/peer/v1/writable` checked only the quorum and the disk space. The edge learnt of a bad voter from a failed push, and remembered one for all repositories.

**Fix.** The probe names the repository in a header, and the voter says whether its last attempt to apply that catalog failed. Such a voter is the last choice, for pushes, other writes and relayed reads. It is still
used if no other answers, because an unlock or the deletion of the repository reads no object. Old nodes ignore both headers.

**Not covered.** A voter whose first attempt has not failed yet passes the probe. The memory of one refusing voter stays, for that case and for old voters.

**Test.** `test_voter_choice.py`.
