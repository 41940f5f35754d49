# Indexing and resuming a clone

Figures are for 2 million commits, 23.7 million objects, on a shared 32-core VM.

## Several packs

A pack ends with a hash of all its bytes and has one sorted index, so each pack has a serial part, and
its entries must be in memory until the end. The options were reasoned about:

| Packs | Problem |
|---|---|
| One | 1.5 s of serial hashing, 1.1 GB of index entries in memory, and nothing to resume from |
| One for each slice | 1,000 packs make every lookup of stock Git slow, and cost 4,000 syncs |
| About 16, each a group of consecutive slices | Chosen |

Slices are taken in order, so only two or three packs are open at a time. A finished pack is indexed and
synced while the next ones download. Commits come first, so the commit-graph is built while the trees
arrive.

## Proving that the history is complete

Git does not check a promisor pack's connectivity. Weir reports success only if every commit and tree that
a received object names is present. A walk afterwards would inflate everything again, so the references are
collected while each object is in the cache anyway. For a delta, only the entries that differ from its base
count. They are matched against a lock-free table of 64-bit fingerprints under a random seed: 11 bytes an
object, where whole ids would take 27.

## Resuming

The unit is a finished pack, named by a hash of its slices' keys. An interruption loses the open packs: up
to about 300 MB here, and 30 MB for Git's own history. Keeping single slices would need a log of their index
entries and a sync for each; it was not built.

The references and commits of a finished pack are not saved, so a resumed clone verifies the pack again. The
first version read each pack as one run on one thread. The tests, with packs of a few objects, could not show
what that meant: killed after 8 packs, the clone resumed with 3.0 GB of memory, twice that of a fresh one.
The offsets of the slices are now saved beside each pack, and a resumed slice is a task like a downloaded
one. A resume after 8 packs now takes 1.3 GB. The file is not synced, since its loss only costs a download.

## Checking out meanwhile

The checkout first waited for the history. It needs only the tip's trees, but running it early breaks an
invariant: Git and the next fetch take a stored commit, and HEAD above all, as proof of its history.

| Option | Problem |
|---|---|
| The usual checkout, paused before it moves HEAD | After a crash, any command would complete its intent log and move HEAD with no history. It also holds back Ctrl-C for as long as it waits |
| Only fetch the blobs early | Safe everywhere, but the files are still written afterwards, and large ones twice |
| Write the files with no intent log, in the hidden staging directory; keep the commit in memory | Chosen. A resumed clone deletes the files and writes them again from the stored blobs |

A destination that already exists may hold the user's files, so it keeps the sequential order.

| Clone, three alternating runs | Sequential, s | Concurrent, s |
|---|---|---|
| Git's own history, all 4,882 files | 0.73, 0.97, 0.86 | 0.70, 0.71, 0.75 |
| 2 million commits, 2,154 files | 8.4, 7.4, 6.5 | 7.9, 7.2, 6.1 |

The second row's checkout takes only 0.1 s, so most of its difference is noise. The gain that matters more is
that a misspelt profile now fails at the start, and not after 2 GB. The cost is that the profile's trees are
downloaded twice.
