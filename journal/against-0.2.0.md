# Small operations against release 0.2.0

The aim was that no published figure gets more than 10% slower. The two releases alternated three times on an idle 32-core machine, each with its own
`bench/run`; the new one was eeb06c0. A sync's figure is the median of seven.

| Case | 0.2.0 | New | By the medians |
|---|---|---|---|
| 10-file sync of 2,000 files, ms | 43.8, 42.0, 43.7 | 48.1, 44.0, 47.2 | 8% slower |
| The same profile of 2 million files, ms | 46.1, 43.8, 46.9 | 52.6, 47.9, 52.3 | **13% slower** |
| Add of 1 GB, s | 1.13, 0.72, 0.91 | 0.76, 0.67, 0.67 | |
| Push of 1 GB, s | 2.62, 2.50, 2.58 | 3.52, 3.49, 3.40 | **35% slower** |
| Clone of 1 GB, s | 1.12, 0.91, 0.83 | 0.88, 0.84, 0.88 | |
| Small pushes a second | 1,460, 911, 645 | 903, 1,020, 1,340 | |
| Submits a second, 256 clients | 623, 572, 688 | 553, 633, 780 | |
| Their p99, ms | 628, 733, 574 | 889, 642, 742 | 18% slower; the ranges overlap |
| One `weir submit` client, commits a second | 6.8, 7.0, 7.0 | 6.7, 7.1, 7.5 | |
| The last of 3,000 watchers, ms | 74, 78, 71 | 76, 76, 78 | |
| After the leader is killed, ms | 294, 393, 403 | 357, 611, 601 | Slower; 0.2.0 had 401 to 655 at its release |

The large push pays for [detecting collisions through a public interface](sha1-collisions.md), which hashes one file on one core.
[Read lists](read-lists.md) and [the content layer](content-layer.md) have the mounts' figures. The object store at full size, transfer between hosts and the
cold clone of the preset `deep` were not run again.
