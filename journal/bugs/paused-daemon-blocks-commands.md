# A paused daemon or mount blocked commands for ever

A model that had not written the code found this, testing mounts: `weir status` with a new `WEIR_TOKEN` waited for a paused daemon. A review found the other waits.

| Wait | Now |
|---|---|
| Any call without a timeout, to the daemon or a mount | The caller sends a second call every 2 s, and gives up if that has no answer for 20 s. Every release answers an unknown method. A fixed timeout would fail slow work |
| Passing a token to the daemon | A warning after some seconds |
| The switch of a sync | Still unlimited: the mount could commit it after the command had released Git's index lock |
| The start of a mount's process | 10 minutes |
| `weir daemon stop` with a paused mount | The process gets `SIGCONT` too |
| `restore-mounts` and `renew-pins`, where one hung workspace let the pins of all later ones expire | A workspace delays the next by at most 5 s, and is killed 10 minutes after the last has started |

Still open: any access to the files of a mount whose process is paused waits in the kernel, and `lock_directory` waits for a paused holder.

Tests: `test_virtual_stalls.py`, and the case `paused-daemon-blocks-command-with-new-token`.
