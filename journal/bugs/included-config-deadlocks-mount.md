# A configuration file inside a mount deadlocked it

A model that had not written the code found this, testing mounts. With `include.path` naming an unread file of the mount, a read made the process run `git config` under the remote's mutex, and that Git's read needed the mutex.

Releasing the mutex is not enough: the read that starts the reload may be that of the included file, and holds its page. So the reload runs on its own thread, and requests wait for it for at most 3 s before they use the previous settings.
A restart could not read the include from the dead mount. If loading the configuration fails, a dead mount is now removed first.

A credential helper runs during a download, so one that reads an unread file of the same mount waits for itself. No order of steps helps, since that file needs the credential. A mount now kills `git credential` after 30 s, and the read fails.

Tests: the case `config-include-in-mount-deadlocks`, `test_virtual_stalls.py`, and `test_read_fails_if_the_credential_helper_needs_the_same_file`.
