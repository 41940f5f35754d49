# Selecting objects without a walk

Figures are from a shared 32-core VM with a load average of 25 to 150, so they are CPU-seconds.

## Problem

Stock Git spends 59 CPU-seconds on one `blob:none` clone of 2 million commits, even with bitmaps, and
its bitmaps do not help `sparse:oid` or `tree:N` at all: those depend on paths, and a bitmap has none.
One blob or tree can be at several paths, so results cannot be memoised by object either.

## Options

Only the chosen one was built. The others were reasoned about.

| Option | Problem |
|---|---|
| Reachability bitmaps at selected commits, as in Git | Needs a walk from each tip to the nearest bitmap, a policy for which commits get one, and maintenance when refs move. No paths |
| The same, plus one object bitmap for each profile | Whether a blob is in a profile depends on the commits asked for: a blob that is at a matching path only on another branch would be sent too. A new profile needs a walk of all trees |
| The first commit that introduces each object | 4 bytes an object, but an object can be introduced on two branches, so it is not enough to decide what a want reaches |
| For each commit, the `(path, object)` pairs that no parent has | Chosen |

The lists are a pure function of the commit, so there is nothing to invalidate. Every filter is a
predicate on a pair. The concern was that a clone reads all the lists; at 8 bytes a pair that is a
sequential scan, and it turned out to be 6% of the request:

| 2 million commits, 27.8 million pairs | CPU s |
|---|---|
| Select `blob:none` (23.7 million objects) | 0.23 |
| Select everything (29.8 million) | 0.40 |
| Group the selection by segment | 0.15 |
| Read, check and hash the 2.09 GB pack | 2.6 |
| The whole request over loopback | 4.05 |

So no reachability bitmap was cached at first; native clones later needed one
([history-slices.md](history-slices.md)). The type and size bitmaps of the first design were dropped too: the
type is a bit of the pair, and looking up the size of each distinct blob adds 0.2 s to `blob:limit`.

A profile is one byte for each path, filled when a request first meets the path. The deep history has
133,059 paths against 27.8 million pairs, so matching is a small part even of a profile's first request.

## Positions instead of generation numbers

Commits are numbered parents first, oldest first where ancestry allows. The walk is then a heap of
integers with no visited set: all copies of a commit leave the heap together. A one-commit fetch costs
0.35 ms at 2 million commits and at 20,000.

Known worst case: a want on an old branch, with only recent haves, walks every commit in between. That
is bounded by the walk of a full clone, 0.06 s. Ancestor bitmaps at checkpoints would remove it, at up
to 250 KB each when unmerged branches are interleaved; not worth it.

## What the lists get wrong

Git excludes everything in the trees of the boundary commits. The lists exclude only what is at the same
path, so renaming an art directory would have sent all of it again. Each pair therefore has a *moved*
bit, set when the commit removes the same object elsewhere. Filters that depend on paths ignore the bit,
which also fixes stock Git's omission of a file that is renamed into a sparse area. A copy that keeps
its original is still sent again.

A tree that names one subtree twice at each of 40 levels has 2^40 paths in 42 objects. A first design
interned paths during the comparison, and would have filled the path table before any limit applied.
The comparison now returns local names, gives up at 4 million, and one thread interns the results. That
also made the path table single-writer, with no lock.

## Building it

| Repository | CPU s | Wall s |
|---|---|---|
| Git's own, 86,839 commits | 10 | 0.5 |
| 200,000 commits | 23 (4 cores) to 46 (32 cores) | 5 to 7 |
| 2 million commits | 494 | 48 |

The profile is flat: the shared object cache and its locks take about 40%, and id lookups 15%.
Transparent huge pages changed nothing (30.6 against 31.1 s). This runs once for each import on each
node, in the background, so it was left there.

## Saving it

494 CPU-seconds is too much for a restart. Ordinals differ between processes, so the file names objects
by id: 736 MB at 2 million commits, loaded in 2.0 s on 32 cores (22 CPU-seconds, mostly lookups).
Naming them by segment and entry would be smaller and need no lookup, but every compaction would
invalidate the file. Truncated ids would risk a wrong answer.
