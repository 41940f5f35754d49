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

## A later pass, with the operator

Another model that had not written the code used ea6ac86e from the README, docs/users and docs/operators. It set up a cluster with `init`, imported this
project's history, and followed the runbooks for members, lost disks, backups, a new authority, erasure and a lost quorum, with ordinary mistakes.
It also did an artist's, a programmer's and an agent's tasks. The pass took about ten minutes of commands, and left out the object store and the packages.

18 faults, all reproduced: 2 losses, 7 wrong answers, 1 leak, 2 outages and 6 others. The pass was not clean. All but the others are fixed, each with
a test that failed before. Of those 12, ten are in the operator's tasks alone.

| Harm | Fault | Fix | Test |
|---|---|---|---|
| Loss | migration.md said to run the import again at the end, but never updated the mirror. It exited with 0, without the old server's last commits | The page fetches, and pushes with `--mirror` | `test_migration_runbook.py` |
| Outage | With an updated mirror, that run failed for rebased branches and moved tags | The same | The same |
| Loss | An edge whose `data_directory` had other files deleted those in `cache/` and `repositories/1/` | Without the file `lock`, content in a subdirectory that a node cleans stops the start | `test_server.py` |
| Leak | Outside systemd, every local user could read a node's segments | `run` and `recover` set a umask of 077 | `test_server.py` |
| Wrong answer | `ref protect`, `rule set` and `watch` accepted `release/`, regular expressions and `{a,b}`, which matched nothing | Such a pattern is refused. A rule or protection that matches no ref yet, such as `origin/main`, gets a warning | `test_protected_refs.py` |
| Wrong answer | `ref log` printed an empty log for a tag's short name, `HEAD` or a pattern | It takes the patterns of the other commands | `test_protected_refs.py` |
| Wrong answer | `--change ""`, `--snapshot ""` and `--from ""` counted as absent, so an unset variable rewound `main` | Both programs refuse every empty argument | `test_protected_refs.py` |
| Wrong answer | A restore into an empty repository dropped its rules and protections | Refused | `test_backup.py` |
| Wrong answer | A restore into one of another object format reported a damaged snapshot | Refused by name | `test_backup.py` |
| Wrong answer | `member replace` with the URL of the old voter, or of an edge, only removed the voter | It needs a voter that is new, or that an interrupted run has added | `test_membership.py` |
| Wrong answer | Voters that were started with their `etcd/` after a recovery showed the recovered one as `ready`, and two leaders | It is `not_ready`, with the cause | `test_recovery.py` |
| Outage | `init` left `--alias` out of the certificates of later nodes | It keeps the aliases in its directory | `test_deployment.py` |

The check of patterns is in the routes and not in the commands, which every release must apply alike. That also leaves old patterns removable.
Changing the mode of an existing data directory was rejected, since it may be a mount point that other programs use.
Refusing every data directory with any other file was rejected for the same reason.

### Open after this pass

| Fault | State |
|---|---|
| Old voters that are started against the runbook form a second cluster, whose pushes are later lost | Closed where they can learn of the recovery ([histories.md](histories.md#old-voters)) |
| `group create g ada,bob` makes one member, and `@name` is accepted as an identity | Closed: refused unless a token has that identity |
| `group delete` is silent about the rules that name the group | Closed: it is refused, and names them |
| `init` accepts a later voter with the URL of an existing one | Closed: refused |
| `weir locks Art` prints "No locks" when `art` has some | Paths are case-sensitive |

`variants` of a profile, a list for `weir lock --stdin` and a `node.toml` gave no misread.

## A third pass, with copies and damage

Another model that had not written the code used the programs of 2027-01-09 from the README and docs, for 24 minutes of commands, with Git 2.39 and 2.56.
It did a programmer's, an artist's, an agent's and an operator's tasks, also as another user, in containers, offline and on a full disk. It left out submodules,
the merging of locked files, transfer between hosts and the packages. Twelve runs of 105 to 394 random commands compared a real workspace with a virtual one.

17 faults: 3 losses, 3 wrong answers, no leak, 6 outages and 5 others. The pass was not clean. The tests are in `test_ordinary_mistakes.py`.

| Harm | Fault | Fix |
|---|---|---|
| Loss | With an empty `HEAD` in a nested workspace, Git selects the outer one, and a forced sync discarded that one's edits | A `.git` directory that Git has skipped is exit code 8 |
| Loss | A forced sync in the copy of a linked worktree moved the original's HEAD and discarded its index | Refused if the recorded path of the worktree is another directory that exists |
| Loss | `--clean` deleted a Git directory in the working tree that was not named `.git` | Refused |
| Wrong answer | After a killed clone into an existing directory, `weir sync` checked out the whole tree of the default branch | Refused, unless it names a revision and a selection, as the agents' scripts do |
| Wrong answer | Under `core.ignoreCase`, `--clean` kept and `verify --clean` accepted `M.c` beside a tracked `m.c` | Refused by name |
| Wrong answer | With a profile, Git 2.39 replaces most of the index by one repeated entry after `git add -N` and `git mv`. `weir` accepted that index | `weir` exits with 8, and gives the remedy. Git's part is open |
| Outage | A forced sync then failed for good | It replaces the index |
| Outage | After a virtual clone was killed just before its mount, every sync exited with 6, which says to repeat it. Seen once in 18 kills | Exit code 8, which says to clone again |
| Outage | `weir evict` failed on a full disk, since it fetches first | It then evicts the large blobs, which needs no space, and starts again |
| Outage | An unmounted workspace that had lost its empty directories did not mount | The mount creates its mount point |
| Outage | `recover` as root, which "changes nothing", left a state database that the node could not open, and a later `recover` failed | `run` and `recover` refuse root if another user owns the file `lock` |
| Outage | After the removal of the node in the URL, a machine that knew the other nodes could not clone or watch | Only the runbook: open |
| Other | `weir sync` aborted with its standard streams closed | They are opened on `/dev/null` |
| Other | The manual did not say that `--clean` removes nested repositories, which `git clean -fd` spares | It says so. An agent needs that |

Passing `core.ignoreCase=false` to `git clean` was rejected: `build/` would no longer ignore `Build/`, whose files would be deleted.
The random comparison found the damaged index. The first guess was a wrong tree cache from `weir`, but Git does the same in its own clone.

### Open after this pass

| Fault | State |
|---|---|
| Git 2.39 damages a sparse index that has an entry of `git add -N`, and the staged changes are lost | Documented. `index.sparse=false` would mislead libgit2, and gives each workspace an entry for every file |
| A clone uses remembered nodes only if they still list the node in its URL | That keeps it from another cluster at their addresses. The cluster's identity in `~/.cache/weir/clusters` could replace the check |
| `weir evict` on a full disk frees nothing if it has no large blob to evict | A pack of small blobs is copied without them first |
| On a full disk, `weir lock` exits with 9 and does not say that the server has granted the lock | `weir locks` shows it |
| Under `core.fileMode=false`, a forced sync keeps a changed executable bit | As in Git |
| `weir evict` damages a clone that was made with `--reference` or `--shared` from the workspace | Nothing records such a clone. `extensions.preciousObjects` prevents it |

### What held

The agents' script gave a fresh clone's files after 19 of 25 kinds of debris, real and virtual; the other six change the configuration, the root's mode or delete `HEAD`.
Pins outlasted two retention periods in six kinds of workspace. The runbooks for members, a lost quorum, the object store and Git LFS worked as printed.
No mistyped command erased a stored token, and no token appeared in a log or the host store.
