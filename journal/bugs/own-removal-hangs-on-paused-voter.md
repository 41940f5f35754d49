# `member remove` hung on a paused voter

**Found by** a model that had not written the code, testing the fixes of clones, mounts and timeouts. The command was sent to the voter that it named, while the first of five voters was paused. After 60 s the removal had not begun. Release 0.3.0 hangs too.

**Cause.** `forward_own_removal` waited up to 7 days for the first other voter, and never probed it.

**Fix.** It probes that voter while it waits, and leaves it after 10 s without an answer. It tries the next only if the membership has not changed, [as after any failure](cancelled-removal-takes-effect.md). The paused voter does not execute the abandoned request later, since it checks the connection before it submits.

**Rejected.** Probing on the waiting thread: an interrupted command would stay connected for up to 10 s, and could take effect after a cancellation.

**Cost.** If the executing voter is silent for 10 s after the removal has begun, the command fails. The removal goes on, and a repetition waits for it.

**Test:** the case `own-removal-hangs-on-paused-voter`.
