# Review by a demanding user

A model that had not written the code used 8c62920 from the README and docs/users, with this project's history as the repository.
It covered the agents' recipes, following, read lists, `--no-flush`, `--filter tree:0`, shallow workspaces, locks, offline work and a container.
The pass took about ten minutes of commands, and left out the operator's tasks.

16 faults, all reproduced: no loss, 6 wrong answers, no leak, 2 outages and 8 others. The pass was not clean. Every wrong answer has since been fixed.

| # | Fault | Fix | Test |
|---|---|---|---|
| 1 | Wrong answer: `weir sync v1` and `weir sync origin/main` took a server's branch of that name, where Git takes the tag or `main` | Without a local branch, the name is refused as ambiguous. With one, the branch wins, as in `git checkout` | `test_forced_sync.py` |
| 2 | Wrong answer: `weir locks 'art/*.psd'` printed "No locks" for locked files | It matches patterns, as `lock` and `unlock` do | `test_locks.py` |
| 3 | Wrong answer: the recipe for a release build kept the last job's sparse checkout | It passes `--full` | `test_recipes.py` |
| 4 | Wrong answer: `--clean` and `--clean-ignored` left a directory of mode 000, and exited with 0. Tests as root cannot see that | The directory is made readable, and Git cleans again | `test_forced_sync.py` |
| 5 | Outage: the recipe for testing a merge failed in a mount, where `.git` is a file | It asks Git for the path of `shallow` | `test_recipes.py` |
| 6 | Outage: the bubblewrap recipe kept its output open for as long as a follower that the job had started | It passes `--die-with-parent` | None |
| 7 | Wrong answer: after a job's `git replace` of the commit, a forced sync wrote the replacement's files, and `weir verify --clean` passed | Both exit with 3. A replacement with the same tree still works | `test_forced_sync.py` |
| 8 | Wrong answer: in a shallow workspace, `weir status` said of a synced branch outside the refspecs that it can expire, although the server had it | The promise ledger stands in for the missing remote-tracking ref, and a full fetch keeps the lines of upstreams that it does not list | `test_shallow_workspaces.py` |
| 4, the rest | Wrong answer: `weir verify --clean` passed with an untracked directory that Git cannot read | It lists the directory, and exits with 3 | `test_forced_sync.py` |
| 9, 10 | `--follow origin/main` matched no ref, with no warning. `weir submit origin/main` advised a push, which would create the branch of fault 1 | Both refuse the name, and give the right one | `test_following.py`, `test_submit.py` |
| 11 | The reflog called a forced reset a "fast-forward" | It says "moving to", as after `git reset` | `test_forced_sync.py` |
| 12 | `weir sync` said "the remote's branch" without saying which | It names the branch | `test_workspace_refs.py` |
| 13 | The recipe for a runner that fetches by URL did not say that Git's own transport ignores `WEIR_TOKEN` | It says so | None |

Choosing the tag in fault 1 was rejected: a stray tag `main` would then redirect every agent.

For fault 8, asking the server would not work offline, nor once the branch has moved to a commit that the workspace lacks. No plain fetch refreshes such a
line of the ledger, so it counts only until its promise expires. For fault 4, Git does print a warning, but in the user's language and among harmless ones.

## Open

| Fault | State |
|---|---|
| `git gc` prints "Could not read" under `tree:0` with a profile, and `git repack` prints "invalid object" in a mount after `weir evict`. Both exit with 0, and `weir verify` passes | The first did not appear in a repository of two commits, with Git 2.39 or 2.56. The second was not tried again |
| `weir cat` does not fetch its revision | As `git show`, and documented. A fetch would end its use offline |
| Git 2.39 aborts in `git add -N --sparse` of a path outside the profile | A defect of Git: it does the same in its own clone with a sparse index. Git 2.56 does not |

## What held

The merge recipe gave the tree of a full clone for three changes and reported the conflict of a fourth, with and without `tree:0`.
No token appeared in a log, the host store or a command line.
