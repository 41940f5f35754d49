# Events for file watchers

A virtual sync changes the tree inside the mount's process, so inotify reported nothing, and Watchman answered "no change" to its build tool.

| Option | Verdict |
|---|---|
| FUSE notifications | The mount already sent invalidations, which raised no event. `fuse_lowlevel_notify_delete` is documented only for watches on the deleted entry, and nothing announces a new name. Not tried |
| A `post-checkout` hook that tells the tool | Each tool needs its own, and a forced sync runs no hooks |
| Touch each changed file | It needs a real lookup, hence sizes from the server and a journal record for each directory, and it cannot report a removal |
| Send events only if something watches | Only `/proc/PID/fdinfo` tells, and not for other users or containers |
| **Create or remove each name through the mount, against placeholder nodes** | Chosen |

## Making a real `unlink` harmless
The calls are real, so they must never reach a user's file.

- The command could send them, but its thread id could be reused after a kill, and the mount would then swallow another program's
  calls. A child of the mount keeps its id until it is reaped. A thread of the mount cannot be used: waiting for its own answer, it could not be killed.
- A path may lead elsewhere, after a move or under another mount. The sender therefore asks `statfs` on each directory's descriptor, which the kernel never caches, and goes on only after the answer that is reserved for it.
- The kernel refuses to remove a name that it has cached as absent, without any event. So the names are evicted first, and no absent name is cached meanwhile.

The events follow HEAD's move, not the switch: an editor that reacts with `git status` would otherwise wait at the pending index. They also
survive a killed command that way.

A name counts if the kernel has looked it up, or if its directory was ever listed. Lookups alone are not enough, since the kernel drops the
inodes of files that Watchman still knows.

## Cost
A sync that changes all of 40,000 files in 2,000 directories, on a busy 32-core virtual machine. CPU time is that of the mount and its senders.

| Before the sync, on 2 cores | Without events, s | With, s | CPU without, s | CPU with, s |
|---|---|---|---|---|
| Nothing was touched | 0.04, 0.08, 0.10 | 0.05, 0.11, 0.07 | 0.01 | 0.01 |
| Every tenth file was read | 0.11, 0.21, 0.17 | 0.87, 0.79, 0.79 | 0.10 to 0.14 | 0.73 to 0.99 |
| `find` has seen every file | 0.35, 0.33, 0.27 | 2.51, 1.84, 2.30 | 0.25 to 0.31 | 2.5 to 3.2 |

| The last case on 32 cores | Wall, s | CPU, s |
|---|---|---|
| One sender, which leaves eviction to its own lookups | 9.9, 10.6, 10.2 | 8.9 to 9.7 |
| 16 senders | 1.8 | 33 |
| **4 senders** | 2.2 | 4.1 |

The guess had been 60 µs an event. One sender took 250 µs on idle cores, probably for waking a core at each round trip. Sixteen spent their
gain on contention. The cost is high for an agent on which nothing watches, but a stale build is worse, so events are on unless `weir.notifyWatchers` is false.

Watchman reported exactly the changed, added and removed paths of a sync, with those below a new and a removed directory.
