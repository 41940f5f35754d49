# A lagging voter served a rolled-back log, and the others then followed

Found by a model that had not written the code, testing the server's fixes.

**How it showed.** One of three voters was down since the disk images were taken. After all three data disks were restored, the other two refused requests. The third served the old ref and acknowledged pushes.
Those took the log past the recorded position, so after a restart the other two served too.

**Cause.** A voter checked its [position file](undeclared-rollback-of-majority.md) only in its own barriers. It still gave its etcd member's head to the others.

**Fix.** It now refuses that call too. Every barrier needs a majority's heads, so none passes while a majority has the evidence. This check sets no flag, since one member's head may be damaged.
Its code is `unavailable`, so the caller does not take itself for diverged. Confirmations need no check: a write needs a barrier first.

**Rejected.** Storing the refusal in the file: the return of the newest disks could then not end it.

**A minority with the evidence.** The others then still served the old log (known from this entry). After a reboot of all, no member starts until every voter has answered. So a voter that has no marker and finds no quorum
now asks each for its record, and stores the latest of its history in its own file. Every voter of the first quorum thus has the evidence, also after a restart. A record is a published position, so it contradicts no intact log.
Asking at every start was rejected: the record of one voter that had forked could then stop healthy ones. A voter of 0.4.0 lacks the route, and is skipped. The cost is one call to each voter for each survey of such a start.

**Tests:** the case `lagging-voter-serves-rolled-back-log`, and `test_the_position_file_of_one_voter_stops_all_voters`.

The second part of `test_the_position_file_of_one_voter_stops_all_voters` first restarted only the two other voters, and timed out once under load. One of them had been lagging, had never started its member, and so rightly waited for the third.
The test now deletes the original record and restarts all three, so that only the copies can stop them.
One copy could then pass for two, so it also compares each position file with the original. A voter that finds a quorum copies nothing, so the test keeps the witness's etcd port bound until both copies exist.
