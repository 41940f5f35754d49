# Collecting a workspace's garbage outside the user's wait

## The problem

Eviction ran inside the sync that made it due, which then took 3 s in place of 0.23. The server listed every blob of the history for it. Large blobs had a second routine.
[The earlier entry](client-maintenance.md) had rejected a detached process, since it would hold the lock against the next sync, and race with a job that deletes the directory.

## Options

| Option | Verdict |
|---|---|
| The daemon collects | Real files must work without it |
| A detached process that exits when a command wants the lock | Reasoned: an agent that syncs every minute would never be collected |
| **A detached process that locks only to list packs and to remove them** | Chosen. Under the second lock it reads the index again if that has changed, and copies the blobs that are needed again |

Small and large blobs now share the routine, which asks the server whether its refs reach the candidates.

## What failed

**The race with deletion is real.** The first benchmark that ran `weir push` and then removed the workspace failed with `ENOTEMPTY`. The process now waits 5 s
before it opens the repository. A deletion at a later moment can still meet it, as it can meet `git gc --auto`.

Reasoned, and tested with `SIGKILL`: a container that ends with its job kills every such process. After two unfinished runs the command collects by itself.

## What stays in the foreground

Pack merges, and a scan of the host store once an eighth of its bound has been added with no scan in the background.
