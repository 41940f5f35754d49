# A path is not an identity

The first design knew a workspace by its absolute path: in the target of the pending index's link, in the mount's process, in the
daemon and in the registries. Scripts that did ordinary things to a mounted workspace showed what that cost. Options without a
figure were decided by reasoning.

| Operation | Result |
|---|---|
| `mv` of the parent, or a bind mount in a container | The link led to an absent file. Git read an empty index, and `git clean -fd` deleted the tracked files with their edits |
| `cp -a`, then `weir sync --force` in the copy | The original was switched, and lost its edits |
| `mv` of the parent, a new clone at the old path, `weir unmount` | The new workspace was unmounted |
| `rm -rf` of the parent | The socket went, and the process stayed until the daemon ended |
| `mv` of any workspace | Its pins expired without a warning |

## The process
It needs two directories, and now holds both by descriptors. The rest of the client takes paths, so it gets `/proc/PID/fd/N`, which
child processes can use too. A path for the mount table is read from the descriptor when it is needed.

| Option | Verdict |
|---|---|
| Notice the rename, and start again | Open files would fail, and the window before it is noticed remains |
| `chdir` and relative paths | One directory only, and any call of `absolute()` brings the fault back unseen |
| `openat` throughout | Right, but it changes every class of the store for one caller |
| **Paths below `/proc/PID/fd`** | Chosen. Git resolves such a path in `rev-parse`, so its answer is not used |

The link's target became relative, which also makes it right in each mount namespace. A process whose socket has been deleted ends.

## Copies
A random id in the Git directory was the first idea, and identifies nothing: `cp -a` copies it. What a copy cannot have is an
inode, a mount, or an entry that no listing shows.

A check in `weir` was not enough for a copy of a mount, because stock Git followed the copied `.git` file to the original's
repository. Leaving `.git` out of listings would hide it from tools that look for repositories that way. So the file names the Git
directory through an unlisted link.

An unmounted copy has the name of the original's Git directory. Renaming it on a collision was rejected: the `.git` file of each
submodule has that name, and would then lead into the original. The second mount in one directory is refused instead.

After a reboot the working tree is only a marker beside the Git directory, and a copy of it looks like a rename. A recorded inode
number would refuse a restored backup. A hard link to the marker tells the cases apart: `cp -a` of the parent keeps the link within
the copy, `cp -r` leaves a count of 1, which anyone may claim, and a copy of the marker alone is not the linked file.

A copy of the Git directory had one more way to an empty index. The pending link relied on a regular file below the control mount,
which a copy does not get: it has an empty directory there, and Git got `ENOENT`. Listing that entry would help `cp -a`, but not
`cp -ax` or a backup that stays on one file system. The link now ends in a name of 256 bytes, which FUSE allows and ext4, XFS and
tmpfs refuse with `ENAMETOOLONG`. So the error needs no file. A link that long takes a disk block, so it is created once, and the
index links to it.

The link first had a fixed name, which hid a tracked file of that name. Refusing such a commit would have let one push stop every mount, so
the name now has the Git directory's random id in it.

## A rename while Git starts
Git turns the path in a `.git` file into an absolute one, and then works in its current directory. Paused between that and its
`open` of the index, with the parent renamed meanwhile, `git clean -fd` deleted every tracked file. Any submodule or linked worktree
has this window under stock Git, but a workspace of real files does not, because its path `.git` stays relative.

| Option | Verdict |
|---|---|
| `.git` as a symbolic link, which Git keeps relative | Each access to the repository would walk the mount, and in a copy Git would pass the dangling link and use an outer repository |
| Fail in the fsmonitor hook | Git starts the hook at the old path, and ignores its failure |
| Refuse the removals of processes that started before the move | Start times have a resolution of 10 ms, and the move is noticed late, so `mv` followed by `git clean` would fail |
| **Record the mount's path when a process looks up the parent link, and refuse a Git's removals if it differs** | Chosen. That entry is no longer cached |

It missed a parent that is renamed and renamed back within that one Git command, and a Git that gets the path from `GIT_DIR`. [bugs/git-clean-after-move.md](bugs/git-clean-after-move.md) closes both.

## Pins
| Option | Verdict |
|---|---|
| Record what to pin, apart from the workspace | A deleted workspace cannot be told from a moved one, and would hold its pins for ever |
| The daemon holds a descriptor | It ends when idle and at a reboot, and would keep a removable disk busy |
| `open_by_handle_at` | It needs a capability |
| **Inode number and birth time, and one bounded search** | Chosen. The device number is left out, since a reboot can change it |

A move to another file system is a copy, so it gets a warning, and the next fetch registers it.

## Writes while nothing is mounted
| Option | Verdict |
|---|---|
| No write permission on the mount point | Root ignores it, and `fusermount3` refuses such a mount point |
| The immutable flag | Only root can set it, and `rm -rf` then fails |
| Mount over the dead mount | `fusermount3` cannot examine a dead mount point, and dead mounts pile up |
| Merge the files into the tree | An append made there has only the appended bytes, and would replace the whole file |
| **Rename them into the Git directory, and name them in each command** | Chosen. Open descriptors stay valid |

The dead mount now also stays while the next process replays its journal, so writes fail for most of a restart.

## Recognising Git
Three places read other processes' arguments, with two rules for what Git is. They are one module now. Reading nothing was the goal,
and was missed: the alternate must list its blobs to `git commit` and hide them from `git fsck`, and the two make the same system
calls. Hiding them from every `git cat-file` would have needed no option, but breaks `git cat-file -p` with an abbreviated id.
So options match by Git's rule for abbreviations, and that affects only downloads.

The one decision that changes an answer, whether Git before 2.42.1 gets the file monitor for a diff, no longer interprets any
argument. The old rule looked for a word without a dash, and so missed `git diff --branches`. The price is that `git diff --stat`
visits every file with such a Git.
