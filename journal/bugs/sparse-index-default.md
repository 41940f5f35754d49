# The sparse index that Weir turned on lost staged changes

Known from the journal ([sparse-index.md](../sparse-index.md), whose choice this reverses). Superseded in part by [a default for Git 2.56 alone](../safe-sparse-index.md).

## How it showed
With a profile and an entry of `git add -N`, `git mv` of Git 2.39 corrupted the index. `git status` failed when HEAD had a file where the index had a directory outside the profile.
With `index.sparse=false`, libgit2 staged the deletion of every file outside the profile.

## Cause
The first two are defects of Git's sparse index, which Weir turned on with every profile. libgit2 has no sparse checkout, and only its refusal of a sparse index protected it.

## Fix
- Weir no longer sets `index.sparse`, except in the two cases below. It still reads and writes a sparse index for a user who sets the key.
- An older workspace loses the key with its next command. Weir always wrote `advice.sparseIndexExpanded=false` beside it and no longer does, so that pair identifies Weir's value. The pair goes once, and a later choice of the user stays.
- A repository with a sparse checkout has format version 1 and `extensions.noop-v1`. Git and every Weir release accept that, and libgit2 refuses the repository. The key is written before the index becomes full, and goes with the profile unless there are several worktrees.

## A first version that was dropped
It kept the sparse index from Git 2.56 on, which has the fix for `git add -N`. Two things spoke against it. The failure of `git status` reproduces on 2.56 too
(`fatal: unable to read tree`, where 2.39 aborts). And the Git on `weir`'s `PATH` is not the only one that opens a workspace: an IDE or a container may bring an older one.

## Regressions of the fix
An existing test found the first. A model that had not written the code, testing the fixes for local work, found the others.

| How it showed | Cause | Fix |
|---|---|---|
| A clone failed on a directory past the limits for trees, although the profile left it out | A full index lists every path | If the plan exceeds a limit and `index.sparse` is unset, the checkout plans again with a sparse index. It sets the key, with a warning, just before it writes the index, so a refused checkout changes nothing and a recovery decides alike. A mount has no such plan, so its switch walks the changed trees to find out. An older workspace keeps the key if its HEAD is past the limits |
| Offline, `git status` and `git commit` failed in an older `tree:0` workspace. `weir hydrate` left a local branch unusable there | The key went while the trees outside the profile were absent | A workspace whose filter omits trees keeps the key, and gets it with its first profile. A full index defeats that filter |
| libgit2 staged deletions after `git config index.sparse true` and a fetch | The extension went by the configuration, while the index was still full | The extension no longer depends on the kind of index |
| The same, if the first new command ran in a linked worktree of the whole tree | That command removed the shared key, but looked only at its own worktree | It sets the extension if any worktree has a sparse checkout |

Dropping the extension once the index file is sparse was rejected: Git writes a full index during a conflict outside the profile, whatever the key says.

## Cost
The index, and the time of each sync and `git status`, follow the whole tree and not the profile.
Build agents, which stage nothing, can set `index.sparse=true`. A `tree:0` workspace stays exposed to Git's two defects.
libgit2 refuses the whole repository. With the sparse index of 0.3.0 it refused only that index, and could read refs and commits.

## Tests
`tests/cases/known/sparse-index-loses-staged-changes.sh`, and the tests of older workspaces, libgit2 and `git status` in `test_local_work_survival.py`.
For the regressions: the two tests of a tree past a limit in `test_limits.py`, and in `tests/cases/client` the scripts `migration-*`, `hydrate-omits-trees-*` and `libgit2-guard-*`.
