# Tree slices

Superseded in part: the cutter and its cache now make [bundles of trees](tree-bundles.md).

## Problem

The documented agent is a `--depth 1` workspace. A commit at a shallow boundary has no parent whose change list applies, so the server compared or
read its trees for each request, and sent each tree whole because its stored base was not in the fetch. On the `studio` preset (2M files,
143,000 directories) a sync across a 40,000-file merge cost 0.3 CPU-seconds and 30 MB for each agent, whatever its profile. Equal requests shared nothing.

## Options

`studio` with 200,000 commits, one voter on a loaded 32-core machine, a profile of one module. Eight clones at 1,000 to 20 first-parent
commits before the merge, then a forced sync of each to the merge. Server CPU-seconds, one run of each request.

| Design | Clone: first, repeated, 10 commits later, 100 to 400 later | Sync: first, repeated, base 10 commits away, 100 to 400 away | Bytes of a sync |
|---|---|---|---|
| Before | 3.2, 0.50, 0.64, 0.8 to 1.0 | 0.37, 0.34, 0.37, 0.29 to 0.36 | 29 to 34 MB |
| A. Cache each tree, and the plan and bodies of each pair of roots | 2.6, 0.19, 0.73, 0.9 to 1.0 | 0.58, 0.01, 0.10, 0.13 to 0.21 | 4.0 to 5.3 MB |
| B. Cache each tree, and each subtree of up to 128 trees | 3.1, 0.11, 0.14, 0.25 to 0.50 | 0.44, 0.02, 0.04, 0.12 to 0.20 | 4.0 to 5.3 MB |

In A a key is the two roots and a slice number, so every node that serves a slice must repeat the whole plan, with two lookups for each tree. Its
bodies are cached for each base, and a farm has hundreds of bases. Its entries for a clone did not fit their share of the cache, so near clones gained nothing.
B is chosen: a key names its parts, a warm plan is one lookup for each subtree, and a further base adds only the subtrees that its commits changed. The cost of
the distant bases is that of the trees which those commits changed, paid once. B also replaced the separate cache of tree deltas for whole-history fetches.

Two rules come from the client. A pack must not repeat an object, and a delta's base must not itself be waiting in a slice. Both need a view of the
whole request, so the planner keeps one hash set of ordinals, and splits a cached subtree that meets it. The same set drops directories that have only moved.

## The profile's trees only

With B, trees were still 79 of a clone's 81 MB and 5.2 of a sync's 5.3 MB, and the client spent 1.2 and 0.4 CPU-seconds on them. `--filter tree:0` already omitted
them, but fetched each ancestor of the profile with a request and a pack of its own, and changed trees whole. It now makes one `tree-plan` request.
A new filter name was rejected: Git reads `partialclonefilter`, and refuses a name that it does not know.

A wrong guess: the trees inside the cone would be enough. `git status` then fetched every directory beside the cone, with all its subtrees, because Git checks that each
tree of a sparse index exists when it writes the index. The plan therefore includes those trees, without their subtrees.

A second one: `git ls-files` expands the sparse index, and so missed the trees outside the cone one at a time. It was stopped after three minutes. The sixteenth
lazy fetch of trees in a run now fetches all trees of HEAD, and the command takes 4.4 s.

Virtual workspaces refused the filter, because a mount read trees only from the store. They now read through a reader that fetches an absent tree.

The `team-00` profile (60,000 files), a client on 2 cores, a sync across 500 commits and the merge, trees as [edits](tree-edits.md). Two runs each:

| | Clone, MB | Clone, client CPU-s | Sync, MB | Sync, client CPU-s |
|---|---|---|---|---|
| Real files, all trees | 98.9 | 4.0, 4.5 | 1.72 | 1.24, 1.17 |
| Real files, `tree:0` | 22.1 | 3.4, 6.8 | 0.55 | 0.92, 1.12 |
| Virtual, all trees | 79.4 | 1.5, 1.5 | 1.39 | 0.79, 0.80 |
| Virtual, `tree:0` | 2.6 | 0.41, 0.43 | 0.23 | 0.29, 0.30 |

The virtual rows leave out the mount's own process. A real clone's CPU is mostly the kernel's, for creating files, and varied with the machine's load.

## What was left: `--clean`

Without trees, most of a forced sync's CPU went to the 60,000 unchanged files. `--clean` read every directory three times: in `git clean`, in the `git ls-files` that checks its result, and in
the search for special files. That search now comes first and lists every entry that the index lacks. If all are ignored, Git's two passes are skipped. Giving Git only those
paths was rejected: on a file system that ignores case, a tracked file can be among them. A forced sync to the same commit, nine runs of each build in three alternating groups: 0.62 to 0.70 CPU-seconds before, 0.38 to 0.50 after.
