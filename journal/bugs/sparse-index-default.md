# The sparse index that Weir turned on lost staged changes

Known from the journal ([sparse-index.md](../sparse-index.md), whose choice this reverses).

## How it showed
With a profile and an entry of `git add -N`, `git mv` of Git 2.39 corrupted the index. `git status` failed when HEAD had a file where the index had a directory outside the profile.
With `index.sparse=false`, libgit2 staged the deletion of every file outside the profile.

## Cause
The first two are defects of Git's sparse index, which Weir turned on with every profile. libgit2 has no sparse checkout, and only its refusal of a sparse index protected it.

## Fix
- Weir no longer sets `index.sparse`. It still reads and writes a sparse index for a user who sets the key.
- An older workspace loses the key with its next command. Weir always wrote `advice.sparseIndexExpanded=false` beside it and no longer does, so that pair identifies Weir's value. The pair goes once, and a later choice of the user stays.
- A sparse checkout with a full index has format version 1 and `extensions.noop-v1`. Git and every Weir release accept that, and libgit2 refuses the repository. The key is written before the index becomes full, and goes with the profile unless there are several worktrees.

## A first version that was dropped
It kept the sparse index from Git 2.56 on, which has the fix for `git add -N`. Two things spoke against it. The failure of `git status` reproduces on 2.56 too
(`fatal: unable to read tree`, where 2.39 aborts). And the Git on `weir`'s `PATH` is not the only one that opens a workspace: an IDE or a container may bring an older one.

## Cost
The index, and the time of each sync and `git status`, follow the whole tree and not the profile.
Under `--filter tree:0`, a full index needs all trees of HEAD. Build agents, which stage nothing, can set `index.sparse=true`.

## Tests
`tests/cases/known/kc40-sparse-index-loses-staged-changes.sh`, and the tests of older workspaces, libgit2 and `git status` in `test_local_work_survival.py`.
