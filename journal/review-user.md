# Review by a demanding user

A model that had not written the code used 8c62920 from the README and docs/users, with this project's history as the repository.
It covered the agents' recipes, following, read lists, `--no-flush`, `--filter tree:0`, shallow workspaces, locks, offline work and a container.
The pass took about ten minutes of commands, and left out the operator's tasks.

16 faults, all reproduced: no loss, 6 wrong answers, no leak, 2 outages and 8 others. The pass is not clean, and one wrong answer and part of another are open.

| # | Fault | Fix | Test |
|---|---|---|---|
| 1 | Wrong answer: `weir sync v1` and `weir sync origin/main` took a server's branch of that name, where Git takes the tag or `main` | Without a local branch, the name is refused as ambiguous. With one, the branch wins, as in `git checkout` | `test_forced_sync.py` |
| 2 | Wrong answer: `weir locks 'art/*.psd'` printed "No locks" for locked files | It matches patterns, as `lock` and `unlock` do | `test_locks.py` |
| 3 | Wrong answer: the recipe for a release build kept the last job's sparse checkout | It passes `--full` | `test_recipes.py` |
| 4 | Wrong answer: `--clean` and `--clean-ignored` left a directory of mode 000, and exited with 0. Tests as root cannot see that | The directory is made readable, and Git cleans again | `test_forced_sync.py` |
| 5 | Outage: the recipe for testing a merge failed in a mount, where `.git` is a file | It asks Git for the path of `shallow` | `test_recipes.py` |
| 6 | Outage: the bubblewrap recipe kept its output open for as long as a follower that the job had started | It passes `--die-with-parent` | None |
| 7 | Wrong answer: after a job's `git replace` of the commit, a forced sync wrote the replacement's files, and `weir verify --clean` passed | Both exit with 3. A replacement with the same tree still works | `test_forced_sync.py` |

Choosing the tag in fault 1 was rejected: a stray tag `main` would then redirect every agent.

## Open

| Fault | Class |
|---|---|
| In a shallow workspace, `weir status` says of a synced branch outside the refspecs that it can expire, although the server has it | Wrong answer |
| `weir verify --clean` passes with an untracked directory that Git cannot read | The rest of 4 |
| `git gc` prints "Could not read" under `tree:0` with a profile, and `git repack` prints "invalid object" in a mount after `weir evict`. Both exit with 0, and `weir verify` passes | Other |
| `--follow origin/main` matches no ref, with no warning | Other |
| `weir submit origin/main` advises a push, which would create the branch of fault 1 | Other |
| `weir cat` does not fetch its revision. client.md now says so | Other |
| The reflog calls a forced reset a "fast-forward" | Other |
| `weir sync` names "the remote's branch" without saying which, when the upstream has another name | Other |
| The recipe for a runner that fetches by URL needs a credential helper, since Git's own transport ignores `WEIR_TOKEN` | Other |
| Git 2.39 aborted in `git add -N --sparse` of a path outside the profile. It was not compared with a stock clone | Other |

## What held

The merge recipe gave the tree of a full clone for three changes and reported the conflict of a fourth, with and without `tree:0`.
No token appeared in a log, the host store or a command line.
