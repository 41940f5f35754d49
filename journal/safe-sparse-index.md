# A sparse index that an older Git cannot damage

## The problem

With a profile of 60,000 files in a tree of 2 million, the index has 227 MB: `git add` took 2.5 s and `git stash` 13 s. A sparse index fixes that, but
[Git before 2.56 can lose staged work in one](bugs/sparse-index-default.md), and an IDE may bring such a Git.

## Options

| Option | Result |
|---|---|
| A repository extension that older versions refuse | None is new in 2.56. It would also lock the IDE out |
| Checking the version of the Git in `PATH` | Says nothing about the IDE's |
| `index.sparse=true` in a file that is included under `includeIf "worktree:**"` | Chosen |

The condition `worktree:` and the fix for `git add -N` are both in the release notes of 2.56, and `config.c` takes an unknown condition for false. An older Git so reads `index.sparse` as unset,
expands the index as it reads it, and writes a full one. The next command of 2.56 collapses it again. The older Git is slow, as before, and loses nothing. `test_git_tuning.py` alternates 2.39 and 2.56 in one workspace through the sequence that lost work.

So it is the default for a clone with a profile. One defect remains in 2.56, and is an error, not a loss: `git status` fails after a soft reset across a change between file and directory outside the profile.
A workspace without the other trees (`tree:0`) keeps the plain key, since an expansion would download them all.

## The file monitor

The same condition guards `core.fsmonitor=true`: Linux has the daemon only from 2.55, and Git before 2.36 takes the value for the name of a hook.

A sync dropped the monitor's token, and with it the untracked cache. An entry's bit says that the file was unchanged at the time of the token, and the monitor reports Weir's writes like any other.
So the bit is now a flag of the record: it moves with an unchanged record whatever is inserted around it, and a new record has none. The untracked cache stays too, unless a path can enter or leave the index while its file stays, as in a forced sync or a change of profile.

`index.skipHash` is not set, because Git 2.39 rejects such an index.

## Measurements

MEASUREMENTS
