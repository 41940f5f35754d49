# The sparse index as the default

## Problem
A profile turns `index.sparse` on. libgit2 cannot open such an index, and a differential test once saw Git 2.39 write a tree with a repeated name under it.
The docs advised `index.sparse=false` for both.

## Options
Each was tried on a repository with one file inside the cone and one outside, made by stock Git alone, with pygit2 on libgit2 1.9.7.

| Index | libgit2 | Git |
|---|---|---|
| **Sparse** | Refuses it: `unsupported mandatory extension: 'sdir'` (seen with 1.5.0) | Rare faults where a directory outside the cone becomes a file |
| Full, with skip-worktree bits | Reports each absent file as deleted. `index.add_all()` stages those deletions | Right. The index, and the cost of each sync, follow the repository and not the profile |
| Full, with assume-unchanged bits too | Reports no change | `git sparse-checkout add` clears only the skip-worktree bit. `git status` then missed an edit |

The third looked like the answer until its last cell. The second turns a refusal into a valid commit that deletes everything outside the profile, which no server rejects.

## How rare Git's fault is
It did not come back. 36 scripted sequences around a change of type, 1,891 random sequences of six commands with Git 2.39.5 and 1,502 with 2.56.0 wrote no such tree. Neither did 130 random
histories of 150 steps in a workspace with Git 2.39.5, in which names change type all the time. In one of those, `git update-index` crashed. So there was no
reproduction from which to find the first good version of Git. A push of a tree with a repeated name is refused.

## Choice
The sparse index stays, since it is the only form whose failures are all errors. The advice to turn it off for libgit2 was the harmful part, and is gone: such tools need a workspace of the whole tree.
