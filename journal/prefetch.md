# Prefetch

## Problem
`git blame` over 500 versions of a file made 500 lazy fetches, which took one to two minutes against the
peer. A faster server does not help: stock Git against Weir is only about twice as fast, because each fetch
starts several Git processes. The number of fetches has to fall. But a lazy fetch carries only ids: no
path, no commit and no command.

Times on this page are single runs on a loaded machine. Fetch counts and bytes do not depend on that.

## Who guesses

| Option | Verdict |
|---|---|
| The helper reads its parent's command line | Breaks with aliases, IDEs and libraries. Reasoned |
| The helper finds the path in its own trees | That is a walk of the history at each start. Reasoned |
| The server adds blobs to every lazy fetch | Needs no helper. Measured below, and removed |
| **The helper remembers the previous miss, and the server predicts from the two** | Chosen. The history index has each blob's path and commit |

## Prefetch for unmodified Git
Git keeps blobs that it did not ask for. Commit `c46b003` added other versions of the same path, up to 16 MiB of
content, to each small lazy fetch over smart HTTP; `7b0f003` removed it. With a stock clone of the history of
`bench/on_demand.py`:

| Command | Without | With |
|---|---|---|
| `blame` | 500 fetches, 9.0 MB, 31 to 74 s | 2 fetches, 0.8 MB, 0.5 s |
| `log -p` of 500 commits | 500 fetches, 6.6 MB, 44 to 73 s | 202 fetches, 1.9 MB, 20 s |
| `show` of one old version | 18 kB, 45 to 63 ms | 422 kB, 127 to 150 ms |
| Five scattered versions, one after another | 5 fetches, 90 kB | 2 fetches, 875 kB |

The gain for `blame` is as large as the helper's. But the server cannot tell a run of misses from a single one,
and does not know what the client has. So a single miss costs 23 times the bytes and over twice the time, and
scattered misses get the same versions again. Git's `session-id` would identify a run, but is off by default and
would need state on every node. Since `weir adopt` gives a clone the better kind with one command, it is not the
default, and no switch was kept for it.

With the helper the first miss of a run adds nothing, so `show` costs one blob, and `blame` takes 2 fetches.

## The budget, and the order of a log
The first version passed on the generated history, which is linear. On Git's own history it did not do as well:

- The budget counted content. Versions of a long file travel as small deltas, so the budget ran out long before
  it had cost anything. A blob now counts with its stored size, and at least an eighth of its content, which
  the client still has to hash.
- For `log -p` it walked from the missed commit through its parents. A log goes by commit time, and so jumps
  between merged branches. It now takes the commits that are next in time.
- It split each budget three ways, even when the misses showed that the command was a log.

| Git's history, with a workspace that has only the root's files | `c46b003` | `5943991` |
|---|---|---|
| `blame Makefile` | 10 fetches, 9.1 MB | 5 fetches, 3.3 MB |
| `log -p -500 -- diff.c` | 7 fetches, 6.4 MB | 4 fetches, 2.5 MB |
| `blame builtin/log.c` | 8 fetches, 20.5 MB | 8 fetches, 13.6 MB |
| `log -p -500` | 107 fetches, 62.6 MB | 17 fetches, 37.7 MB |
| `ls-tree -r -l v2.20.0 Documentation` | 4 fetches, 20.9 MB | 4 fetches, 11.8 MB |

The three changes are `a12805e`, and were not measured apart; the second column also has other work in it. By
design, the first two rows show the first change, and the `log -p -500` row the other two.

`builtin/log.c` has had other names. Prediction does not follow renames, and Git's rename detection misses blobs
at many paths, which is the likely reason for its 8 fetches.

## Keeping art out
A list of file extensions would need upkeep. A blob that takes more than 128 KiB on the server is never
predicted. Text rarely does, since its versions are deltas, and compressed art nearly always does.

## Long runs
Past `weir.prefetchLimit` a command made one request for each blob, with no message. `git log -S` over 25 releases of Git
(19,945 commits, 47,406 blobs) was stopped after 420 s. A higher limit would only move that cliff. Now the helper records the predicted blobs
that it withholds, and a miss of one of them allows one more batch: the command has shown that it reads what is predicted.

| Step | Lazy fetches | Seconds |
|---|---|---|
| Batches past the limit | 145 | 30.8 |
| Compare trees, since change lists lack the blobs of deleted files | 82 | 17.7 to 19.8 |
| Predict blobs up to 1 MiB once the run has missed one; a file's versions only if every missed blob has its path | 41 | 16.6 |
| In place of the first of those, predict a blob of up to 2 MiB that is stored in a third of its size | 40 | 11.8, 13.2, 15.5 |
| A full clone, in turn with the last row | | 6.7, 6.6, 6.4 |

That is Git 2.56 on loopback, with a load of about 40 on 32 cores. Git 2.39 took 12.2 s against 6.6. Fifty of the 82 fetches were for translations, which take 130 to
200 KiB. The third row fetched art ahead too, and failed the test that it does not. `git grep REV` of an old release takes 0.36 s against 0.25.

A run of commits that only delete files is still not predicted, since nothing says which commit deleted a blob. It gets the warning that names `weir hydrate`.

Repeated later with Git 2.56 and a load of 93 to 142, three fresh workspaces took 23.5, 20.4 and 17.6 s, and the full clone in turn 9.6, 8.3 and 8.2 s: 2.1 to 2.5 times as long,
with equal output. The command was `git log -Sthe_hash_algo v2.31.0..v2.56.0`.
