# The repository generator

## Problem

The benchmarks need a repository of 2 million commits and 30 million objects, one with 80 GB of art,
and one whose last merge changes 40,000 files. They are too large to keep, so they must be cheap to
make again, and equal each time. The peer must get packs as good as its own, or every ratio flatters Weir.

## Options

| Option | Verdict | Evidence |
|---|---|---|
| A stream into `git fast-import` | Rejected | Reasoned, not measured: one thread, and its packs need a full repack with a delta search afterwards |
| One pass over commits, in parallel within each commit | Rejected | Reasoned: a commit has about 15 small objects, too little work to share |
| Plan the history without contents, then work per file and per directory | Chosen | Measured below |

The plan names each file and directory version by number. Each file's versions then depend on nothing
else, and a directory's versions only on the level below, so blobs and trees are rendered, hashed,
deltified and compressed on all cores. A popular file or the root directory is cut into ranges of
32 MiB, and each range replays the events before it. That is cheap because a file version is a vector of
line seeds, not text. Only the planning, the commit hashes and the pack's checksum are sequential.

Three details took thought:

- **Merges with one working tree.** A topic's commits are planned at the fork and undone; the merge
  applies them again. No branch needs a copy of the tree.
- **No repeated object.** A merge often gives a directory the same entries as the topic's tip, and Git
  refuses a pack that repeats an object. Removing repeats by id would make ranges depend on each other,
  so the planner finds them by a 64-bit XOR fingerprint of the entries. At 22 million trees the chance
  of a collision is about 1 in 80,000.
- **Deltas point backwards in time**, in chains of up to 50 with the newest version whole, as after
  `git repack`. Forward deltas would be easier to stream. But the tip would then sit at the end of each
  chain, `git repack` would keep those deltas, and the peer would have to rebuild and recompress every
  blob of every lazy fetch.

## Measurements

32 vCPUs of an AMD EPYC VM, shared with other jobs (load average 7 to 16); one run each.

| Preset | Objects | Pack | Wall s | CPU s | Peak memory |
|---|---|---|---|---|---|
| `storm` | 444,000 | 751 MB | 2.0 | | |
| `storm`, one core, the same pack bytes | | | 25.5 | 24.9 user | 0.1 GB |
| `deep --commits 200000` | 3.0 million | 367 MB | 4.3 | | |
| `deep` | 29.8 million | 3.25 GB | 37 | 297 | 3.6 GB |
| `deep --commits 2000 --files 2000000` | 2.1 million | 1.0 GB | 6.4 | 48 user | 0.9 GB |
| `standin --size 8GiB` | 62,000 | 6.7 GB | 9.2 | 30 | 3.0 GB |

`deep` uses 8 cores on average. The sequential parts were not profiled, since 37 s is short enough. The full
`standin` was not generated: the disk had 77 GB free.

`git fsck --full` of Git 2.56 passes on `storm` and on `deep --commits 200000`. The tests run
`fsck --strict --unreachable` and `verify-pack` on smaller repositories, in both object formats.

## Calibration

| Property | Aim | Result |
|---|---|---|
| `storm` tip | 1.25 GB | 1.247 GB |
| `storm` merge | 502 MB, 121 MB of it incompressible | 506 MB, 128 MB |
| Deflate ratio of text | 3.2, as C source | 3.3 |
| `deep` commits and trees | At least 1 KB and 6 objects a commit | 1,043 bytes, 11.9 objects |

A wrong guess: 6.5 objects a commit would give 1 KB, as in the history on which stock Git was first
measured (about 170 bytes a tree). Here every tree delta has the ideal base and a tree costs about 70
bytes, so even 11.9 objects gave only 988 bytes, and the commit messages were lengthened. `deep` is thus
nearly twice as heavy in objects as that history, which counts against any per-object cost in Weir.
