# A command accepted the mount of a daemon that was already killed

The fault group `disks` found this in one run of CI. Its virtual client killed the daemon and ran `weir mount` at once, which exited with 2 and "Software caused connection abort". The `git commit` after it met a dead mount. Release 0.3.0 has the bug too.

**Cause.** A command asks the mount's process whether it serves, and takes an answer as proof. That process learns of the daemon's death by a signal, which the kernel sends only when the daemon's threads have run their exit.
On a busy machine, a command that starts after `kill` has returned can ask first. It then goes on, or exits with 0, just before the mount ends. The writeback of [mapped files](mapped-store-lost.md) had made that window longer.

**Fix.** Before it answers, the process checks that the daemon has no fatal signal pending and is still its parent. Otherwise it leaves the call unanswered until its own exit, and the command mounts again.
`has_fatal_signal` now reads the process's shared set too: a thread's own `SIGKILL` is cleared when it begins to exit, long before its children are told.

| Option | Verdict |
|---|---|
| Check only the flag that the signal's handler sets | It misses the time before the signal is sent |
| Call the daemon for each command | A paused daemon would then stop every command |
| Let the fault client wait for the daemon's end | It hides the bug: a script may well run `kill -9` and then `weir mount` |

**Other places.** A killed mount process cannot answer. `weir daemon stop` returns only after the mounts have ended.

**Cost.** One read of a file in `/proc` for each command in a mount.

**Test.** `test_daemon_death.py` holds the killed daemon at the start of its exit with `ptrace`. Without the fix it fails each time.
