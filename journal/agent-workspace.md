# The build agent's workspace

## Problem
The guide's script cloned with `--depth 1` alone. Each sync then wrote an index of the whole tree, the trees outside the profile and a second copy of each file.
With 60,486 of 2 million files, release 0.5.0 took 3.1 CPU-seconds and wrote 280 MB, of which 227 MB were the index. A sparse index made that 0.95 and 58, and `tree:0` 0.6 and 21.
The published figures assumed settings that the script lacked. `weir clone --agent` makes them one option.

## Each part's gain
Preset `full` (100,000 files), a forced and cleaning sync across the merge, one voter on loopback, no host store, 4 cores. The machine's load average was above 300, so the bytes are firmer than the CPU time.
Written bytes are those of `getrusage`. The profile `team-00`, in three alternating runs:

| Clone's options | CPU-seconds | Written MB | Received MB | `.git` afterwards, MB |
|---|---|---|---|---|
| `--depth 1` | 0.26, 0.34, 0.35 | 34, 31, 31 | 2.7 | 25 |
| And a sparse index | 0.24, 0.28, 0.19 | 26, 26, 29 | 2.7 | 20 |
| And `tree:0` | 0.25, 0.24, 0.15 | 24, 24, 27 | 1.9 | 16 |
| And no second copy: **`--agent`** | 0.22, 0.22, 0.13 | 16, 16, 18 | 1.9 | 1 |
| `--depth 1` and no second copy alone | 0.30, 0.29, 0.20 | 23, 23, 26 | 2.7 | 10 |

The whole tree, one run each:

| Clone's options | CPU-seconds | Written MB | `.git` afterwards, MB |
|---|---|---|---|
| `--depth 1` | 3.26 | 921 | 569 |
| `--agent --filter blob:none` | 2.68 | 697 | 10 |
| **`--agent`** | 2.73 | 711 | 9 |

`tree:0` gains nothing without a profile. It stays the default there, since a later sync may name one.

## Git's commit
Git looks up every blob of the index before it writes a tree, and fetches those that are absent. Without a second copy, that was a download of the whole checkout.

| Option | Verdict |
|---|---|
| An alternate object directory that only claims the blobs, as in a mount | It needs a process that serves the directory |
| **The remote helper reads the files, and stores those whose hash matches** | Chosen. The index only says where to look, so an edit or a stale index costs a download and never gives a wrong blob |

The first commit takes 0.3 CPU-seconds and writes 8 MB with the profile, and 6.5 and 297 MB with the whole tree. So a job that commits gets the second copy back.
The helper does this only under `weir.keepBlobs=false`: elsewhere it would read an index of up to 227 MB for each lazy fetch, and find nothing.

## Found on the way
- With `--agent`, the second job of the guide's recipe for fresh containers downloaded everything again: the host store links to a workspace's packs, and there were none. That recipe has `--keep-blobs`.
- Following needs every tree, and so does a full index. Either makes the default filter `blob:none`.
- A general `--config KEY=VALUE` would have overridden all three settings with one option. The clone reads some keys before the repository exists, and would have ignored them, so each setting has its own option.
