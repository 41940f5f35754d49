# A paused clone delayed another by 60 s for each download lock

Known from the journal, where 121 s were measured.

**Cause.** A lock showed that its holder lived, but not that it ran.

**Fix.** A holder publishes its id beside each lock, and a thread publishes the time each second. Nobody waits for a holder whose time is over 5 s old. Both values are the lengths of further locks in the same empty file, so they need no disk space and end with their process. A wrong guess, as after a step of the clock, only repeats a download.

The test then failed once, at a load average near 1,000. By reading, a holder had no heartbeat until its thread first ran, and none between the unlock and the lock of each renewal. A pause there cost the 60 s again.
The first value is now published before the holder's id, and a renewal locks before it unlocks. Neither window was reproduced.

**Rejected.** The state in `/proc`: it shows no frozen cgroup, and no other PID namespace.

**Cost.** A thread, and one more kernel lock for each lock. A paused process of release 0.3.0 has no heartbeat, and still costs 60 s.

**Test.** `test_paused_download_blocks_no_clone`.
