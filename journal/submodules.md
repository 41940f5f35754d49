# Submodules by general rules

Submodules gave about half of the losses and wrong answers of six [review passes](review-workspaces.md). Each fix was one more guard around
`git submodule update`, which trusts the state that it finds. So the guards were as many as the states that a pass had thought of.

## The test first
`test_submodule_differential.py` generates histories of 8 commits in which submodules are added, removed, moved, renamed, nested, unlisted,
given another URL or `update = none`, and replaced by files. It runs 15 syncs across them, with and without a profile, between edits, commits,
stopped rebases, `deinit`, split indexes, stock Git's own update, and kills. An unforced sync must lose no edit or commit, and have the files of
Git's recursive clone if it exits with 0. A forced one must succeed, and with `--clean --recurse-submodules` have exactly those files.

| Code | Runs, half of them virtual | Failures |
|---|---|---|
| Guards | 50 | 40: 17 forced syncs failed, 20 had other files than a clone, 3 kept a split index |
| Rules, first version | 48 and 96 | 2 and 1: files or directories outside the profile twice, and a new submodule inside a removed one, which the oracle misread |
| Rules, second version | 120 | 1: an empty directory outside the profile |
| The same with Git 2.56; the rest used 2.39 | 20 | 0 |
| Final, with the seeds of all those failures | 62 | 0 |

A run ends at its first failure, so the first row hides the rarer faults. One of those was found by reading instead: Git's checkout of a submodule
deleted a nested submodule that a file replaced, with its edits, and the sync exited with 0.

## Options
Only the first and the last were built.

| Option | Verdict |
|---|---|
| More guards | The first row above |
| Weir's own checkout and fetch in each submodule | A submodule may be on any server and in any format. Git's rules for URLs and protocols would get a second implementation |
| A forced sync deletes the directory and the repository | It downloads everything again, and deletes ignored files and local branches, which `--force` must keep |
| **Git only provides repositories and commits. Weir pairs them with directories, and runs one of two checkouts** | Chosen |

## The rules
1. **Selection.** One function decides which submodules are updated. `--clean` empties every other gitlink.
2. **Pairs.** A directory and a repository count as a pair only if their links agree, HEAD is readable, and no other submodule claims the repository.
   A forced update removes whatever else is there, and renames a repository in its way. An unforced one refuses.
3. **Git never populates.** `git submodule update` runs with the update command `true`, and clones for an empty working tree in the Git directory.
   That ended its `checkout --force` of a new submodule, its failure on a directory with one ignored file, and its skipping of one without an index.
4. **One checkout.** The unforced one overwrites nothing and enters no other repository. The forced one creates the index again unless Weir can read it
   and no entry is hidden.

They replace the separate code for moved, unpopulated, inactive, half-cloned and excluded submodules, and both overrides of the update mode.
The code grew from 670 to 1,390 lines all the same, since it now does what `git submodule update` did, and handles states that used to fail.

With 5 unchanged submodules of 500 files, in 5 alternating runs at a load of about 250 on 32 cores:

| Command | Git commands | CPU seconds | Seconds |
|---|---|---|---|
| `sync --force --clean` | 113 to 36 | 0.66-0.73 to 0.23-0.26 | 1.23-1.42 to 0.46-0.59 |
| `sync --recurse-submodules` | 82 to 16 | 0.48-0.56 to 0.11-0.13 | 0.89-1.08 to 0.19-0.25 |

## A changed URL
Git cannot tell a configured URL that is outdated from one that the user has chosen.

| Option | Verdict |
|---|---|
| Always copy the URL from `.gitmodules` | Right for a forced sync. Any other would discard the user's mirror |
| Record the last listed URL | There is no record for a submodule that Git or an earlier release has initialized |
| **Try the listed URL if the configured one fails, and keep it only if it works** | Chosen. A mirror that is down or behind is replaced too, with a warning |

## A killed clone
Its marker now stays until the submodules are complete. Git writes a submodule's index last, so the files of a killed first checkout are untracked.
Resuming by force would discard edits made since. A checkout beside the directory and a rename would leave a stray directory in the working tree after a kill.
So a submodule without an index loses the files that hold their content or its start, and then gets the checkout that overwrites nothing.

A wrong guess: the empty working tree of a killed update looked harmless. It was a valid pair with the repository, and blocked 2 of 15 resumed clones.

## Git in a copy of a mount
Git writes `gitdir: ../../.weir-ID/modules/lib`, which leads from a copy beside the mount to the original. No `weir` command need run before the copy is made,
but the mount sees the write. It now stores that path with its unlisted parent link, if one write to an empty file named `.git` has it. The kernel caches neither the
size after a write nor a partial page, so this needs no invalidation. Refusing the write would break `git submodule`, and hiding the file would break tools.

## What remains
| Case | Result |
|---|---|
| A submodule changes its name and its URL at one path | An unforced sync exits with 3 until `git submodule sync` |
| A submodule with a reftable | A forced sync writes all its files, and keeps its pipes and the files of its unlisted gitlinks. By reading |
| Damaged objects in a submodule whose HEAD is readable | The sync fails. By reading |
| An empty directory or a nested repository outside the profile, where the commit has files and no submodule ever was | `--clean` may keep it. By reading |
| `git clone` has an absolute path in the `.git` file while it runs, and the mount leaves that | As in a copy of any repository |
