# Timing every feature beside Git

## Problem

The storm and the blobless clone had been tuned. Nobody had timed the rest: full and shallow clones,
ordinary fetches, 200,000 refs, a directory of 100,000 files, a cold page cache, backups and garbage
collection. `bench/sweep.py` does, through each interface, on generated inputs with a new seed and on the
histories of Git and Django. No operation gave a wrong result. The `deep` input was not run, and `storm` only in
part.

The machine's load average was between 100 and 330, and the same clone took 31 s once and 160 s another
time. So the gaps were found by bytes and CPU time, which were stable, and not by wall time.

## Gaps, worst first

### All versions of all files: nine times the peer's bytes

`weir hydrate --history`, and `git backfill` through the remote helper, asked for blobs by id. That
endpoint serves checkouts, and sends each blob whole unless the client names a base. Both now use a history
plan, which copies the stored deltas. They fall back to ids if a blob is missing, because only that
endpoint says which one, and if the shared cache is on, because it holds whole blobs.

Hydrate was then still slower than Git, with 43% of its profile in `memcmp` under the tree diff. It compared
each commit with every parent, and a merge differs from its second parent in most of the tree. When the
whole history is selected, one parent is enough.

| Git's history, 159,577 blobs; one run each | MB | Client CPU s | Server CPU s |
|---|---|---|---|
| `git backfill` from the peer | 202 | 42 | 6.0 |
| `weir hydrate --history`, before | 1,680 | 96 | 73, about 34 of it idle cost |
| With a history plan | 200 | 82 | |
| Also with one parent | 200 | 17 | |
| `git backfill` through the helper, before | 1,900 | 35 | 73, about 16 of it idle cost |
| With a history plan | 201 | 18 | |

### An ordinary fetch: 2.6 times the peer's bytes

Every pack was self-contained, so each changed file was sent whole at least once. In the wide directory one
commit cost 2.5 MB against 1.3 kB. The assembler had an option to copy a stored delta whose base the client
has, which nothing used. It would not have helped: compaction stores the newest version whole and the older
ones as deltas, the opposite of what a fetch needs. Knowing whether the client has an arbitrary object also
takes a walk of the history.

The base is now the object at the same path in one commit that the client has. The change lists give the
paths, so only that commit's changed directories are read. The delta is computed once and cached. A base that
is itself in the pack is skipped, since after a revert the two could be deltas of each other.

### Siblings with an absent base

A test of the first fix failed: 19 versions arrived whole. Git had stored them all as deltas against the newest,
which was not sent. The peer has the same weakness with `pack.window=0`. Such an entry is now a delta against
the first selected entry of its family. I expected a small gain; a clone of depth 50 shrank to a third.

| Git's history, MB | Peer | Before | Thin packs | Also siblings |
|---|---|---|---|---|
| Fetch of 1 first-parent commit | 0.027 | 0.042 | 0.003 | 0.003 |
| Of 30 | 0.52 | 2.24 | 0.19 | 0.19 |
| Of 300 | 8.4 | 21.7 | 4.1 | 3.9 |
| Of 1,500 | 48 | 106 | 26 | 24 |
| Of 300, `blob:none` | 2.1 | 6.4 | 1.75 | 1.75 |
| Of 30 into a clone of depth 1 | 0.84 | 0.91 | 0.028 | 0.028 |
| Clone of depth 50 | 248 | 266 | 266 | 94 |

| Server CPU s, first request and repeat; one run each | Peer | Before | Thin packs | Also siblings |
|---|---|---|---|---|
| Fetch of 300 | 0.13 | 0.37, 0.040 | 0.19, 0.013 | 0.24, 0.017 |
| Of 1,500 | 0.33 | 1.87, 0.14 | 0.98, 0.053 | 1.21, 0.066 |
| Clone of depth 50 | 27.7 | 4.7, 0.56 | 6.1, 0.62 | 4.1, 0.30 |
| `--unshallow` | 11.1 | 0.41, 0.44 | 0.94, 0.64 | 0.83, 0.57 |

Computing a delta is cheaper than compressing the whole object, so most requests also cost less CPU. The
exception is `--unshallow`, which now looks for deltas that save almost nothing. Fetches of more than 500,000
objects skip that search. The first fetch of a range costs more CPU than the peer's, for half the bytes.

### Thin trees slowed the storm

Filtered clients first got thin trees too. That looked free, since the benchmark of server cost uses light clients. A
storm with 50 real Git clients and 50 of `weir` showed the price: Git's p99 was 5.4 s on Weir and 4.8 s on the peer. In one
traced fetch, `index-pack --fix-thin` took 0.88 s to append 5,177 bases to a pack of 6,213 objects.

| Mean of both kinds of client, three runs | Thin trees | None | Peer |
|---|---|---|---|
| Client CPU, ms | 836 | 432 | 635 to 702 |
| Server CPU, ms | 65 | 50 | 174 to 184 |
| MB | 5.8 | 7.1 | 10.5 |

So each Git client paid 0.8 CPU-seconds to save 2.5 MB, which wins only below about 25 Mbit/s. A request with a filter now
gets no thin pack.

### Deepening sent the tip's files again

The change lists of the older commits hold the files that are still at the tip, so a shallow clone got them a
second time. The histories of Git and Django hid this, since their tips are small; `storm` showed it. The tree of
each commit that stops being shallow now counts as a have. That also makes its files available as thin bases.

| From a depth-1 clone of `storm`: MB, and server CPU s of the first request | Peer | Before | After |
|---|---|---|---|
| `--unshallow` | 402, 33 | 758, 1.3 | 164, 4.8 |
| `--deepen=100` | 250, 18 | 335, 0.7 | 259, 5.1 |

## Gaps that remain

| Gap | Cause |
|---|---|
| Fetching the storm's merge into a full clone takes 15.9 s of client CPU against 5.5 s | The price of the thin pack, which is 80 MB against 231 MB. The likely cause is that `index-pack --fix-thin` compresses and appends 40,000 bases; it was not profiled. If that time is serial, thin packs of this size win only below about 120 Mbit/s a client. They stay, because a storm shares the server's link |
| `weir status` takes 0.2 to 1.3 CPU-seconds, and `git status` 0.03 to 0.3 | It also counts the present and promised blobs. In its profile are the headers of pack entries, which it reads to find the blobs, and one request. `git status` works in a workspace |
| Server CPU of long operations is above the peer's | An idle cluster uses 0.13 cores, 78% of it in etcd. A 50 s clone, limited by the client, is charged 6.5 s for that; sending the pack takes 0.4 s |
| Creating 200,000 refs in one push: 14 to 34 s against 10 s, on the busy machine | Three voters each write the ref, its audit record and an index entry, and the command passes through etcd's JSON gateway. The profile is flat: key comparisons 7%, then nothing above 3% |
| `git push` of 200,000 refs had not finished after 6 CPU-minutes, against the peer | The time was in the client's `send-pack`, which over HTTP gets one refspec for each ref. The server is not involved, so `scripts/import-repository` has the same limit |
| A clone of depth 1 is 3 to 5% larger | Expanded deltas are compressed at the fastest level |
| In the wide directory, `weir sync` and the helper get 2.4 MB for one commit, as Git does from the peer | The native protocol sends tree deltas only for commits that change 256 trees or more |
| A push by stock Git sends changed files whole | The server advertises `no-thin`, or a partial clone would download the old versions first |
| The helper's checkout can download twice the peer's bytes | Prefetch, which `weir.prefetchLimit` bounds |
| `weir admin gc` of a 3 MB repository takes 1.7 s against 0.3 s | The benchmark waits for a retention period of 1 s to end |
