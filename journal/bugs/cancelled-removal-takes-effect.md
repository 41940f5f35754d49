# A cancelled removal took effect again

**Found by** a model that had not written the code, testing the core with a record of requests. `member remove` was sent to the voter that it named, was interrupted, and
was cancelled with `member add`. The voter was then removed with no command running.

**Cause.** `forward_own_removal` tried the next voter after any error, also after "has been added again", and ignored that its client had gone.

**Fix.** It passes a disconnect on, and tries another voter only if the request was not sent, or if a barrier shows that the membership has not changed.
The voter that executes a removal checks for its client just before it submits.

**Same kind.** A `member remove` that was repeated in phase `leaving` exited with 0 after a cancellation, and did not wait for the data. It now ends as the first command would.

**Rejected.** A membership version in `RemoveMember` needs a new command, and would fail a removal whenever an edge registers. Without it, a command that is
interrupted during its submit may still take effect, as any write may.

**Cost.** If the executing voter fails after the removal has begun, the command now fails. The removal goes on, and a repetition waits for it.

**Tests:** the cases `cancelled-removal-is-forwarded-again` and `repeated-removal-ignores-cancellation`. Both failed before the fix.
