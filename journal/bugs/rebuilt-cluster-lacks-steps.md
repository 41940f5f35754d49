# The manual lacked steps for rebuilding a cluster and for leaving a bucket

Found by a model that had not written the code, testing the operator's tools. In each case the programs are right, and the manual was incomplete.

| How it showed | Why the programs stay | The manual now says |
|---|---|---|
| After the voters were rebuilt and a backup was restored, a running edge refused reads | It cannot tell a new cluster at the old URLs from voters that have lost their log, and it logs the cause | Empty the edges' data directories |
| A grown cluster did not form again on empty disks | A voter that was added later does not list itself, so it must not found a cluster. The founder, which lists it, waits for it | Give all voters the same `[[voters]]` |
| "Wait for `Object store: off`" also matched "off; its objects are being deleted", so a move left objects in the old bucket | The status is exact, and scripts match it | Wait until nothing follows `off` |

The first two were reproduced on the real programs, and the new steps repaired both; workspaces then synced with no step of their own. The third was only read. None has a test of its own.
