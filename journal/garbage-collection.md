# Garbage collection

The alternatives here were reasoned about, not built. Figures are from a shared 32-core VM.

## Racing with pushes

A push checks only its new objects, and trusts that whatever they refer to has its whole closure. So the
collector must not delete anything that a concurrent push has seen, and must never leave a commit whose
tree it deleted.

| Option | Problem |
|---|---|
| Hold pushes for the whole cycle | Rewriting can take hours |
| Put the condemned ids in the log, and have each push list what it depends on | Both lists are unbounded |
| Delete only what has been unreachable for two cycles | A push can revive an object at any time, so it only narrows the race |
| Mark and rewrite optimistically, then hold pushes while the mark is extended | Chosen |

The mark is extended once before the hold, so the hold covers two log entries and the few pushes in
between. The test that pushes during a rewrite of 48 MB does reach the conflict: the log shows the cycle
postponed because the object "came into use".

Marking uses the history index. A cycle that finds nothing among 29.8 million objects takes 0.9
CPU-seconds. Deleting three branches of Git's own history (10,366 objects of a 334 MiB repository) took
0.8 s, because a delta that keeps its base is copied.

## Mistakes

**Uploads.** A resumable upload commits chunks before any ref names them. The first version protected
them by remembering which ordinals were new since the previous cycle. That was lost with each change of
leader and did not apply to `weir admin gc`, so frequent cycles could keep an upload from ever finishing.
Protecting every young segment fails differently: compaction keeps merging old garbage into young
segments. Now only a segment that is committed with no ref records the retention clock, in the log, and
compaction leaves it alone while it is protected.

**A dead collector.** An open sweep first ended only by an 8 s timeout. The fault harness restarted the
leader inside that window twice in one minute, and pushes stalled for the full 8 s. The sweep now names
its process, and a leader aborts any sweep that is not its own.

## Not copying 256 MB to free 1 KB

A dead object must leave every segment that holds it, unless all that it reaches stays too. Blobs reach
nothing, so automatic cycles leave a few dead blobs in a large segment, and treat them as roots to keep
their chunks. Dead history is always removed.

## Limits

A cycle rewrites all affected segments before it frees any, so it needs that much free disk. Compaction
waits meanwhile. Tombstones are never dropped; each costs a table entry.
