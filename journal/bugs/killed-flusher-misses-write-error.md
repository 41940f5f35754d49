# After a killed flusher, a write error goes unnoticed (fixed in part)

Known from the journal, by reading. With `--no-flush`, if the flusher is killed and another program's `syncfs` collects a writeback error, no later descriptor reports it.

**Fix.** A forced sync that finds the marker with no process holding its lock drops the cached pages, hashes every file, and flushes, as after a reboot.

**What remains.** An unforced sync in that state still trusts its own `syncfs`: it could only refuse, although an error is very unlikely. That stock Git takes a damaged file for clean after a power loss is what the option trades for speed. No fix is possible without waiting for the disk. It breaks no promise, and loses only files that a commit has: `test_power_loss_on_ext4` produces that damage, and checks that `weir` refuses to go on until a forced sync has repaired it. So it is a limit of the option in the manual, and not a known issue.

**Cost.** A job whose container kills the flusher pays for one hash of the tree in the next job.

**Test.** The last one of `test_no_flush.py`. It damages a file behind the index, and does not produce a real writeback error.
