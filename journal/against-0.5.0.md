# Ordinary work against release 0.5.0

The aim was that [bundles](bundles.md), [the single pass](single-pass.md), [admission](admission.md) and [the platform layer](platform.md) make a lone small sync, a cold clone and
`git blame` no slower. The small sync and the blame are no slower, and the first clone of the preset `full` is level. Two figures of `common-paths` were slower in all three pairs of runs:
`git add` by 25% and the clone of 100,000 tiny files by 6%. Their ranges overlap those of 0.5.0 narrowly, and [four more pairs](#common-paths-again) repeated neither. Neither was profiled here; [the first clone was, later](agent-floor-gap.md#the-first-clone-against-050).

Release 0.5.0 (51e6b297) and 090b4d88 alternated three times, 0.5.0 first, with no warm-up, on an otherwise empty VM with 32 vCPUs (AMD EPYC), ext4 and Git 2.39.5.
Each used its own servers, client and harness, with three voters on loopback and no TLS. The tables list every run in order, in wall time.
The second run of 0.5.0 waited 6.3 s for the host's CPUs and the others at most 1.5 s, which favours the new build in that pair.

## `bench/run common-paths --git git --runs 1`

| Milliseconds | 0.5.0 | New | Ratio of the medians |
|---|---|---|---|
| `git add` of 200 new files | 185, 267, 262 | 328, 367, 263 | **1.25** |
| `weir clone` | 1,686, 1,641, 1,586 | 1,738, 1,681, 1,869 | **1.06** |
| `git status` | 130, 139, 140 | 144, 131, 146 | 1.03 |
| `weir sync` of 40,000 files | 1,223, 1,140, 1,299 | 1,265, 1,216, 1,188 | 0.99 |
| 10,000 opens and reads of cached files in a mount | 1,948, 2,321, 2,147 | 2,100, 2,158, 2,088 | 0.98 |
| `git commit` | 158, 155, 151 | 167, 151, 148 | 0.97 |
| `git status` in a profile of 2,000 files | 42.2, 47.7, 49.0 | 44.6, 38.7, 50.1 | 0.94 |
| `git ls-remote` | 18.9, 24.6, 22.0 | 19.2, 18.1, 17.8 | 0.82 |
| A small `git push` | 41.0, 47.5, 46.5 | 36.4, 36.6, 40.9 | 0.79 |

`git add` is one sample in each run, and took 183 to 342 ms in an earlier measurement of 0.5.0. The clone is one sample too; its pairs differ by 3%, 2% and 18%.

## `common-paths` again

The same command on the same kind of VM, with 728a27e2. It alternated with 0.5.0 four times, 0.5.0 first.

| Milliseconds | 0.5.0 | New | Ratio of the medians |
|---|---|---|---|
| `git commit` | 128, 139, 138, 166 | 173, 174, 184, 144 | **1.25** |
| `git status` in a profile of 2,000 files | 37.7, 39.3, 48.0, 49.7 | 43.0, 42.3, 48.8, 48.9 | 1.05 |
| `weir sync` of 40,000 files | 983, 1,160, 1,120, 1,240 | 1,050, 1,140, 1,300, 1,210 | 1.03 |
| `git status` | 119, 124, 140, 145 | 134, 128, 144, 138 | 1.03 |
| 10,000 opens and reads of cached files in a mount | 1,840, 2,200, 2,300, 2,400 | 1,820, 1,870, 2,240, 2,390 | 0.91 |
| A small `git push` | 37.9, 41.4, 44.0, 44.6 | 37.6, 34.0, 39.8, 38.7 | 0.89 |
| `weir clone` | 2,330, 1,450, 1,890, 1,820 | 1,600, 1,570, 1,770, 1,590 | 0.86 |
| `git add` of 200 new files | 186, 327, 276, 308 | 246, 316, 239, 254 | 0.86 |
| `git ls-remote` | 18.1, 19.5, 20.8, 20.7 | 14.8, 14.8, 18.4, 18.7 | 0.83 |

`git add` and the clone are now on the other side of 1, so their first ratios were probably noise. `git commit` was slower in three pairs of four, and level in the first series.
Only the ref read and the small push were faster in both series.

**No setting explains `git commit`.** With Git 2.39.5 on tmpfs, it runs 711.93 million instructions in a workspace of 0.5.0 and 711.92 million in a new one, by cachegrind. The two indexes have the same size.
The new configuration adds `merge.stat` and a conditional include of the file monitor's settings, and both commands started the same one child process. Medians of 21 alternating commits under load were 329 and 306 CPU-ms.
One pair of `strace` runs differed only by a second read of the 200 added files in the new workspace, probably because they were written in the index's second. The benchmark has one sample of this command in each run.

## `common-paths` with the released source

Commit b0778e8e alternated with 0.5.0 three times, 0.5.0 first. **Only the third pair compares:** the runs waited 5.9 and 63.9 s, 136 and 28 s, and 0.2 and 0.2 s for the host's CPUs.

| Milliseconds | 0.5.0 | New | Ratio in the third pair |
|---|---|---|---|
| `git add` of 200 new files | 183, 618, 215 | 418, 505, 294 | 1.37 |
| `weir sync` of 40,000 files | 928, 1,850, 1,140 | 1,810, 1,680, 1,240 | 1.09 |
| `git status` in a profile of 2,000 files | 37.9, 80.8, 45.5 | 88.6, 52.6, 48.4 | 1.06 |
| 10,000 opens and reads of cached files in a mount | 1,870, 6,340, 2,120 | 5,360, 2,270, 2,170 | 1.02 |
| `git status` | 117, 228, 142 | 243, 206, 144 | 1.01 |
| `weir clone` | 2,250, 2,790, 1,620 | 2,590, 2,560, 1,630 | 1.01 |
| `git commit` | 123, 286, 140 | 346, 238, 132 | 0.94 |
| A small `git push` | 37.6, 93.8, 42.2 | 62.1, 37.3, 37.8 | 0.90 |
| `git ls-remote` | 17.9, 37.5, 21.3 | 29.1, 16.1, 17.2 | 0.81 |

No figure of the new build in that pair is above the range of 0.5.0 in the series before. One pair shows no more than that, so the manual keeps the figures of that series.

## Small syncs, blame and cold clones

A script that is not in the repository called the harness, with one new cluster for each run.

| Milliseconds | 0.5.0 | New | Ratio of the medians |
|---|---|---|---|
| 10-file sync | 50.6, 54.9, 56.8 | 45.2, 45.9, 53.0 | 0.84 |
| 10-file sync, agent | 55.5, 63.9, 66.1 | 51.7, 54.5, 59.5 | 0.85 |
| `git blame` | 328, 315, 336 | 323, 314, 310 | 0.96 |
| `git push` of `full` | 3,375, 3,617, 3,223 | 3,267, 2,799, 3,322 | 0.97 |
| First clone | 1,252, 1,317, 1,302 | 1,308, 1,229, 1,340 | 1.00 |
| Its sync across the merge | 1,598, 1,811, 1,763 | 1,716, 1,652, 1,774 | 0.97 |
| Second clone | 1,054, 1,095, 1,112 | 1,049, 1,147, 1,075 | 0.98 |
| Its sync across the merge | 1,438, 1,553, 1,545 | 1,677, 1,610, 1,483 | 1.04 |
| Third clone, agent | 1,091, 1,195, 1,083 | 1,006, 1,046, 1,039 | 0.95 |
| Its sync across the merge | 1,462, 1,922, 1,554 | 1,060, 1,274, 1,226 | 0.79 |

- **The 10-file sync** uses the 2,000-file history of `small-sync`, with a push before each sync. A figure is the median of 21. Single syncs took 43 to 84 ms with 0.5.0 and 36 to 61 ms with the new build; an agent's took 48 to 88 and 46 to 72 ms.
- **The blame** is that of `on-demand`, across 500 revisions, in a fresh clone with an empty host store. A figure is the median of seven, and each output was compared with the source's. Single commands took 303 to 359 and 291 to 347 ms.
- **The clones** are of `bench/run generate --preset full --seed 5201`, at the commit before the 40,000-file merge, each with an empty host store. A figure is one sample, taken after `sync(2)`.
  The first clone is the servers' first after the push; their files were still in the page cache. `weir verify --clean` passed after each sync across the merge.
- **An agent** syncs with `--force --clean`. The new build clones it with `--agent`, which 0.5.0 lacks, so these rows compare two kinds of workspace.

## A large file

`bench/run large-files --git git --sizes 1000000000 --sides weir --runs 1`, with 0.5.0 and f3284272 alternately, 0.5.0 first. Three voters and the client shared three cores, on tmpfs, at a load average of 120 to 145 on 32 cores.

| | Seconds: 0.5.0 | New | Client's MB: 0.5.0; new | A voter's MB: 0.5.0; new |
|---|---|---|---|---|
| Add | 2.76, 2.05, 1.30 | 2.52, 1.37, 1.43 | 28; 28 | |
| Push | 9.13, 9.47, 7.94 | 7.88, 6.80, 7.02 | 77; 99 | 69; 52 |
| Clone | 3.80, 3.42, 3.51 | 3.38, 2.82, 3.19 | 153; 91 | 56; 38 |

Three runs of the new build alone, at a load average near 175, took 2.5 to 2.9, 8.8 to 9.2 and 4.6 to 5.0 s, so the load matters more than the release.

Not measured: a declared site, TLS, distant links, two cores, a tree of 2 million files, the cold clone of the preset `deep`, and one release's client against the other's servers.
