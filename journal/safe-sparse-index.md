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

`index.skipHash` is not set, because `git fsck` of 2.39 calls such an index corrupt, and real damage would go unnoticed.

## Measurements

`bench/run daily`, in a tree of 2 million files with Git 2.56, on 4 cores of a machine with a load average near 100. Medians in seconds; the monitor is on in all three.

| | 60,000 files, `--no-sparse-index` | 60,000 files | Aim | 500,000 files, on tmpfs |
|---|---|---|---|---|
| `git status` | 0.59 | 0.031 | 0.15 | 0.16 |
| `git add` | 3.2 | 0.079 | 0.15 | 0.50 |
| `git commit` | 2.5 | 0.082 | 0.15 | 0.47 |
| `git switch` | 3.4 | 0.10 | 0.15 | 0.58 |
| `git stash` | 12.4 | 0.52; 0.42 and 0.48 in two other runs | 0.5 | 2.5 |
| `git rebase`, one commit | 12.4 | 0.34 | 0.5 | 2.1 |
| `git status` after a sync | 2.4 | 0.070 | | 0.48, against an aim of 0.3 |

The status after a sync examines only the synced files, but Git then writes the whole index again. At 60,000 files such a status takes 89 ms of CPU time, and 62 ms with `index.skipHash`, so the checksum alone does not close the gap at 500,000.

## JGit and isomorphic-git

A test had found that JGit fails on the default sparse index and that isomorphic-git commits a malformed tree from it, and the manual then advised `--no-sparse-index`. That advice was the harmful part.
A second model ran JGit 7.5 and isomorphic-git 1.47.2 in a profile under Git 2.56, with a staged edit and a new file, and pushed each result.

| Tool and operation | Sparse index | Full index |
|---|---|---|
| JGit: `add FILE` and `commit`; `status`; `checkout` | An error, and nothing changes | Right |
| JGit: `add .` and `commit`; `commit -a` | An error, and nothing changes | **Exit code 0, and the push deleted every file outside the profile** |
| JGit: `reset` | An error, and nothing changes | The skip-worktree bits are lost, so Git lists those files as deleted |
| isomorphic-git: `add`, then `weir submit -m` | Right | Right |
| isomorphic-git: `commit`, also after `add` of a file or of `.` | A tree with an empty name. `git status` and the push then fail. The server refuses such a tree even from an administrator (`test_malformed_objects.py`) | Right |
| isomorphic-git: staging each row of `statusMatrix`, then `commit` | The same malformed tree | **No error, and the push deleted every file outside the profile** |
| isomorphic-git: `checkout` of a new branch | An error, with the deletion of those files left staged | No error, and the staged edit was gone. We did not compare that with a whole tree |

So the sparse index added no silent loss, and no wrong tree reached the server from it. It stays the default. The full index is the default under an older Git, and was in 0.5.0, so both tools now have to refuse a profile, as libgit2 does.

| Tool | Chosen | Rejected |
|---|---|---|
| JGit, which ignores unknown extensions | A sentence as the value of `core.trustFolderStat`. Only JGit reads that key, and its error prints the sentence. It is set and removed with `extensions.noop-v1` | `core.dirNoGitLinks`, the same way: `jgit reset` still ran |
| isomorphic-git, which validates no setting | Version 4 for every index with a profile, a mount's too | At first only a new clone with real files got it, and no agent, because Weir decodes and encodes that version: with a full index of 300,000 entries a sync took 0.28 to 0.39 s in place of 0.20 to 0.23 s, in three alternating runs. `weir status` and `git status` took the same |

Both guards depend on what these versions reject, and `test_libraries_in_workspaces.py` shows when a release stops doing so.
That first choice left a silent deletion in every other workspace. For an agent's sparse index of 40,000 entries, a forced sync of one file takes 0.271 CPU-seconds with version 4 and 0.261 without (medians of 15 alternating runs,
which ranged from 0.21 to 0.30), and writes 2.9 MB in place of 4.6.
