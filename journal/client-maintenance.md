# Keeping a long-lived workspace in shape

Superseded in part: maintenance now runs in [a detached process](detached-maintenance.md).

## The problem

One workspace followed 30,000 pushes (20,000 files, three edits each) with 1,500 syncs. Its `.git` held 263 MB,
against 67 MB for a fresh clone, and its commit-graph ended at the clone.

The first guess was replaced blobs alone. Arithmetic showed a second cause of the same size: a push is stored
self-contained, so a client that follows small pushes gets 5.5 KB of whole trees with each.

## Options

| Growth | Option | Outcome |
|---|---|---|
| Both | `git gc` or `git repack` | Not built. It rewrites all history, which is gigabytes at 2 million commits, and `--geometric` fails in a partial clone on Git 2.39 |
| Trees | Feed `git pack-objects` | Not built. It searches a window for each object, although the commit names the one good base |
| Trees | Make deltas during the pack merge | Chosen. The previous tree at the same path is the base. In the test, 27 versions of a 234 KB tree take 5 times one version, not 27 |
| Blobs | Deltas as well | Not built. The space would still grow without bound |
| Blobs | Evict when they have doubled | Chosen. It is `weir evict` without its fetch, which would move remote-tracking refs under `--force-with-lease`. Doubling bounds the copying to one byte for each new byte |
| Commit-graph | `git commit-graph write --split` after each MiB of history | Chosen. Git merges the layers |

Maintenance runs in the foreground. A detached process would hold the workspace's lock against the next sync, and
race with a job that deletes the directory.

A hydrated workspace is never evicted automatically. Listing the hydrated blobs would be finer, but costs 40 MB
at 2 million files.

## Result

The same workload, one run:

| Syncs | `.git`, MB | Packs | Sync CPU of the last 100, median and worst, s |
|---|---|---|---|
| 0 | 39 | 9 | |
| 150 | 63 | 52 | 0.08, 0.18 |
| 500 | 76 | 67 | 0.08, 0.22 |
| 1,000 | 111 | 96 | 0.10, 0.34 |
| 1,500 | 110 | 93 | 0.10, 0.33 |

A fresh clone by the same build took 83 MB. `git rev-list --count HEAD` took 29 ms, against 21 ms in that clone.
The two changes were not measured apart on this workload.
