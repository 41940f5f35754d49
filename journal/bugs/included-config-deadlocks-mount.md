# A configuration file inside a mount deadlocked it

A model that had not written the code found this, testing mounts. With `include.path` naming an unread file of the mount, a read made the process run `git config` under the remote's mutex, and that Git's read needed the mutex.

Releasing the mutex is not enough: the read that starts the reload may be that of the included file, and holds its page. So the reload runs on its own thread, and requests wait for it for at most 3 s before they use the previous settings.
A restart could not read the include from the dead mount. If loading the configuration fails, a dead mount is now removed first.

Still open, and only read: a credential helper runs during a download, so one that reads an unread file of the same mount can wait for that download.

Tests: the case `config-include-in-mount-deadlocks`, and `test_virtual_stalls.py`.
