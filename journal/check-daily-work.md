# A check of daily work

A model that had written none of the code read it for likely faults, and tried those on the real programs. The machine had a load average of 100 to 600 on 32 cores, of which the check had three.

## Promises

1. `weir submit -m` lands exactly the selected edits, new files and deletions, once, and unlocks them. A refusal leaves plain edits.
2. `weir revert` says what it discards, keeps each version, and `--restore` brings back the latest. A refusal changes nothing.
3. An interrupted command can be repeated, and loses no saved work.
4. `weir sync` keeps unsubmitted work or changes nothing, and rewrites no pushed commit. `weir undo` lands only the reversal.
5. The default sparse index is safe beside an older Git. The file monitor and the untracked cache stay valid across Weir's commands.
6. `weir log` and `weir blame` give Git's answers, also in a shallow workspace.
7. `weir admin import` resumes, and ends with the source's refs or fails.

## Finds

All were reproduced, and are fixed. The tests are in `test_editing_hazards.py`, `test_import.py`, `test_path_history.py`, `test_git_tuning.py` and `test_daily_costs.py`.

| Harm | Trigger | Cause, and the fix |
|---|---|---|
| `submit -m` **deleted files on the server** | A staged change outside the profile, as after `git merge --squash`, with a full index; or a lost index, with either kind | An absent file counted as deleted. Such a path is refused, and so is an empty index |
| It replaced a file that the user had never seen | A new file with the name of one outside the profile | The same check. `revert` takes that file away |
| It landed a deletion without the new files | A file became a directory, and no path was named | `git status -unormal` omits a directory whose name is a file in the index. Found by the random sequences |
| It landed an edited `.gitmodules` without the staged submodule | `git submodule add`, or `git rm` of one | The status ignored submodules. Such a change is refused by name, since its commit may be on no server |
| It kept a file on the server | `git rm --cached` of an ignored file | It read the working file again |
| `edit`, `submit`, `revert`, `lock` and `unlock` took **other files** | `map[1]/` beside `map1/`; a repeated `revert 'shot[1].psd'` | The current directory became part of the glob. Existing directories are literal, and so is a name without `*` or `?` |
| `--restore` gave an older version | A revert was killed and repeated: 54 of 85 points | The committed version was copied again, under a later number |
| It gave the unedited version, and left a file that the next submit would land | A restoration was killed and repeated: 10 of 20 points | The replaced file had become the latest copy. The marker now has the last number from before, and temporary names follow from the path |
| "Discarded your edit", of an edit on the server | A killed submit, or one by stock Git, had landed it | It asks the server before it rewrites a commit |
| A file that was too large blocked every submit | The submit was killed before its refusal | Only the commit of the same run was taken back |
| A revert stopped midway, or claimed a success | An entry in the way; a committed change outside the profile | They are checked first. In the second case `git status` had collapsed the index after Weir read it |
| A restored link was a file, and a script lost its mode | The copy of a committed version | Git writes those copies now |
| A sync rewrote a pushed commit | It was below the tip of another pushed branch | Only the tips were compared |
| `git status` had a stale untracked entry | A sync removed a file that the user had deleted | The monitor has no event for that, so the cache is dropped |
| An import exited with 0 without a branch | A damaged ref in the source | `git for-each-ref` only warns |
| `import --mirror` deleted branches | An empty source, or a plain clone | Both are refused. So are a shallow source and a ref below `refs/submit/`; grafts are ignored |
| A repeated import failed with "stale info" | The killed one's last push took effect late | A ref that has the right value counts as imported |
| `cat`, `undo` and `log -r` refused the ids that `log` printed | A shallow workspace | It prints full ids there. A local annotated tag failed too |

## What held

- `submit -m` of the whole workspace beside a colleague's additions and removals, killed at every second of 186 calls, and repeated.
- Four workspaces that raced `edit` and `submit -m` of one counter: no lost increment.
- Nine odd names: a leading dash or space, control characters, invalid UTF-8, pathspec magic, 255 bytes. `edit --new` refuses a backslash, with a message.
- 27 random sequences of 120 steps, with Git 2.39 and 2.56 alternating in a profile, two thirds with the file monitor and one third in a mount. No saved version was lost. Two finds above are theirs.
- Pulls, merges and rebases download nothing outside the profile.
- A 41,000-commit import into three voters, killed three times; corrupt and missing objects; a partial source.

## Copies in `weir log`

Every difference from `git log --follow` in two public histories was a copy. Git compares a new file with every file of the tree. Weir looks at the commit's changes and the nearest 20,000 entries, reads at most 8 MiB, and follows 8 copies,
because every log that ends with an addition pays for the search, and generated files can each resemble an earlier one.

| Logs equal to Git 2.39's | Before | With copies | With Git's hash and order of ties |
|---|---|---|---|
| pallets/flask | 576 of 643 | 643 | 643 |
| jqlang/jq | 637 of 653 | 653 | 653 |
| curl/curl, first used after the second column | | 107 of 120 | 233 of 240 |

All 1,296 logs without `--follow` and all 670 blames of the first two were equal throughout. I had assumed that any good hash gives Git's similarity. Its hash has 107,927 values, and the collisions decide between files that share only a licence header.
Of curl's last seven, five have more than 8 copies, and two take another of several similar sources. The median log took 0.03 to 0.04 s in the small histories before and after, and 0.08 s in curl, where the slowest took 0.7 s.

## Other changes

| Problem | Chosen | Rejected |
|---|---|---|
| A mount kept its copy of each committed file | `weir evict` runs a switch that replaces such a file, under the version stamps that protect any sync | In each sync: the new modification time would rebuild what was just submitted. Changing the node in place: it races with a write that has opened the copy |
| A killed `git status` left `index.lock` | Git saves to a hard link of the index, which Weir installs under its own lock | Never saving: a user who runs no Git would never get the monitor's gain |
| Git 2.54 ran a submodule's configured hooks | Each is turned off by name. It was checked with 2.54; the suite has only 2.39 and the newest | Only that repository's names: `git submodule update` runs those of its children |

## Targets

`bench/run daily --locks 1000 --runs 5` on tmpfs, and 3 runs with `--files 500000`. Medians.

| Target | Result | |
|---|---|---|
| `git status`, `add`, `commit`, `switch`: 0.15 s | 0.04, 0.09, 0.09, 0.11 s | Met |
| `git stash`, a rebase: 0.5 s | 0.44 (0.40 to 0.59), 0.39 s | Met |
| `git status` after a sync, 500,000 files: 0.3 s | 0.46 s | Missed. The next status takes 0.18 s; the rest is Git writing the whole index again |
| `weir edit`: 0.3 s | 0.05 s | Met |
| `weir submit -m`: 0.3 s | 0.39 s for a path and 0.41 s for all, with 0.27 and 0.30 s of CPU time | Missed at this load. It starts about 20 processes in sequence, and `git status` is the only one before the push that takes over 15 ms |
| A path's first 100 commits at 2 million commits: 0.2 s | [0.15 to 0.26 s](path-history.md) before copies were followed | Not run again |
| A blame of 500 revisions: 1 s | | Not run |
| A cached open in a mount: 25 µs | [15 to 35 µs](cached-opens.md) with `weir.trackOpens=false`, which any mount can set, and 140 without | Missed by default. Only a request for each open gives the exact list of mapped files |
| An import on ten cores: 0.5 GB/s | [0.21 GB/s](import.md) on four | Not run |

### On reserved cores

The same benchmark after the last changes, on ten cores that ran nothing else: nine runs with 1,000 locks, and three with 500,000 files. [Another page](two-million-commits.md#daily-commands) has a long history.

| Seconds | 60,000 files | 500,000 files |
|---|---|---|
| `git status`, `add`, `commit`, `switch` | 0.02, 0.06, 0.06, 0.08 | 0.14, 0.47, 0.34, 0.53 |
| `git stash`; a rebase | 0.31 (0.25 to 0.34); 0.28 (0.23 to 0.31) | 2.2; 1.8 |
| `git status` after a sync | 0.06 | **0.42** (0.35 to 0.44) |
| `weir edit` | 0.05 | 0.11 |
| `weir submit -m` of a path; of all | 0.27 (0.25 to 0.31); 0.30 (0.27 to 0.33) | 1.2; 1.0 |

Git's trace of a status of 0.41 s after a sync has 0.17 s for writing the index, and 0.10 s for `name-hash-init`, which any directory that it must list again causes. The next status has neither, and takes 0.12 s.
One run with `index.skipHash` took 0.30 s, and one with `--no-optional-locks`, which writes no index, 0.22 s. The first [hides damage to the index](safe-sparse-index.md#the-file-monitor), so it stays off.

## Left open

- go-git fails in a profile. JGit and isomorphic-git [now refuse one](safe-sparse-index.md#jgit-and-isomorphic-git).
- `git cherry-pick`, and `git status` and `git commit` after `git merge --squash`, download the changed files outside the profile.
- A large file that was staged and then reverted stays in `.git`, beside its copy. `weir evict` keeps it, as the manual says.
  After a refused submit the reflog has its commit, so removing it would mean expiring reflogs. Otherwise eviction would have to delete an object that no server has, which it never does.
  With a file of 20 MiB, `git gc --prune=now` freed a staged one, and a committed one after `git reflog expire --expire-unreachable=now --all`.
- After a fetch of a forced push, `weir log` calls the removed commits local.

## Not tried

Power loss during a revert; a submit while a program is halfway through a save; linked worktrees, which share the copies; filter drivers; the search for copies on a cold edge or in 2 million files; file watchers; `weir evict` beside a build in the mount.
