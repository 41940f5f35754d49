# A power loss just after a lone voter got its second voter left both waiting

Found by a model that had not written the code, testing the fixes of recovery. The fix in [lone-voter-starts-alone.md](lone-voter-starts-alone.md) caused it; no release had it.

## Cause

The membership file is written from the applied state, which is saved only every 500 ms. After the power loss the file listed the second voter, and neither stored state did. The first voter waited for
an answer with a later membership, and the second waited to be added.

## Fix

Once every voter in the file has answered, a voter takes the membership from the file, if that is of its own history. It is a committed membership, like one in an answer, so the ordinary rejoin rules then
compare log positions. Saving the state before the file was rejected: the etcd supervisor would wait for the state's database, and a state that damage has rolled back would still hang.

My first version compared history ids alone, and failed the test: the state of a cluster that is a second old has no id yet.

Test: `test_voters_start_if_only_the_membership_file_has_the_second_voter`, which rolls both states back instead of racing with the save.

## Still open: the joining voter has the later log

Known from reading the code, and then reproduced. etcd has promoted the second voter, the log still lists it as joining, and both lose power while it has an entry that the first voter lacks.
The second voter starts its member, which needs the first for a quorum. The first counts only active voters and itself in `survey_voters`, so its majority is 1, and `can_assist` lets no lagging voter start.
Nothing was served for 60 s. `recover` on the first voter then brought back the pushed ref. Counting a joining voter that reports a log position may fix it; that was not tried.

The case `joining-second-voter-with-later-log-stops-cluster` is expected to fail. The real window is milliseconds, so the script constructs it: it stops the first server, sends the promotion to etcd itself,
and restores that voter's `etcd/` from before one more entry. Unlike an entry that a leader has sent and not synced, that one was committed.
