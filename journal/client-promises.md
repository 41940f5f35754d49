# Showing, evicting and renewing promises

None of these options was benchmarked; they were decided by reasoning and are covered by tests.

## Counting what is promised
The client has every tree, so it could list the absent blobs itself. That reads all history (2.6 GB of trees
for Git's own), and still gives no sizes. The server has the set as a bitmap. So `weir status` sends its tips
and the ids of its blobs, and subtracts. The upload is 20 bytes for each stored blob. Offline, the count is
unknown.

## What may be evicted
"It is in a promisor pack" is not enough. The branch may have been force-pushed since, and then the local
copy may soon be the only one. "The server has it" is not enough either, for the same reason. `weir evict`
fetches, and asks which blobs the server's current refs reach. The same `survey` request serves status, evict
and the dry run of hydrate.

## What to pin
Pinning every local branch would spend a log entry on each sync of 12,000 clients, and fail for unpushed
commits. Only a commit that came from the server, and that no ref of the server reaches, can expire, so only
the newest of those are pinned. Usually there are none, and no request is made.

Sync fetches one ref, so it cannot see that another branch was force-pushed. It therefore looks 16 times in a
retention period, and fetches every ref only if the one that it has does not reach all local branches.
At first a detached HEAD was not pinned automatically: 3,000 agents that share an identity would exhaust its quota.

## `git gc` losing a pushed commit
Commit, push, fetch a child, run `git gc` in Git 2.39: the commit is gone. The child's promisor pack makes Git
take the commit for the remote's, so it is left out of the local pack, but it is in no promisor pack either.

| Option | Verdict |
|---|---|
| `gc.pruneExpire=never` | `git gc --prune=now` overrides it |
| `extensions.preciousObjects` | Turns off all repacking, and other libraries refuse unknown extensions |
| Do not offer pushed commits as haves | Downloads them again, and their blobs stay at risk |
| **Before a fetch, copy the local objects that the haves reach into a promisor pack** | Chosen. It costs what was pushed, once, and a crash before the fetch is harmless |

The test fails against a build without the copy, but only once the local branch has moved past the commit.
The first version of its `weir fetch` case left the branch there, and passed without the fix.

## A commit by id
`weir cat COMMIT:PATH` first stored the commit alone. A later `weir sync COMMIT` took its presence as proof of
its history, and would have offered it as a have. A commit now always comes with its ancestors.

## Local work that shares a blob with the server
"The server's refs reach it" was not enough for `evict` either. A squash merge makes a local commit whose blobs a server branch also
has; evict dropped them, the branch was deleted, and the commit could not be checked out. The pins missed it too, since they covered only the
commits that branches rest on. Both now start from one walk over refs, stashes, indexes, stopped operations and reflogs, which yields the server's
commits at its boundary and the blobs that local work adds.

The client used to decide what the server still reaches from its tracking refs, in three variants, one of which assumed that an unfetched branch
had moved forward. It now asks (`POST reachability`). That needs no ref listing, and lets the daemon renew without touching a ref. A detached HEAD is pinned
after all, but only if no ref of any kind reaches it. Reflogs pin at most 64 commits, and none on a detached HEAD, so that agents do not spend their shared quota on history.

The first version asked `git diff-index --cached` for the staged blobs. With a sparse index that command writes trees, which fetches blobs and
touches packs, and evict then took its own packs for in use.

## Removing a pack under a running Git
After a lazy fetch Git scans the packs once, and calls the object missing if a merge or an eviction wins the race.

| Option | Verdict |
|---|---|
| Leave packs younger than 2 s | The old rule. A stalled Git outlasts any fixed age |
| No merge while any Git runs | `git blame` needs merges while it runs, and an IDE's `cat-file` never ends |
| **The helper leases the ids to the process that asked** | Chosen. The lease ends with that process or its next fetch |

Evict also leaves packs that a Git has mapped, or has touched meanwhile: Git does not write an object that it finds in a pack.

## Pins after a reboot
The daemon knew its workspaces only in memory, because an environment holds credentials. After a reboot nothing renewed until a command ran, and an
idle or unmounted workspace was never covered.

| Option | Verdict |
|---|---|
| Any daemon restores everything when it starts | Nothing starts it after a reboot, and after `weir daemon stop` the next command would bring back every mount |
| Save the whole environment | It would put `WEIR_TOKEN` on disk |
| Use only the service's environment | A mount that lacks its `GIT_SSL_CAINFO` gives `EIO`, which is worse than no mount |
| **Lists on disk with the harmless variables, and two commands that systemd user units run** | Chosen. The daemon is unchanged, and cron can run them too |

There are two units because one that stays active, as the mounts need, cannot be started by a timer. The tests run the units' commands; the units
passed `systemd-analyze verify`, and were not run under systemd. A machine that is off for a whole retention period is still not covered.

## History across renames

`weir hydrate --history src` fetched the versions of the paths below `src`, and an offline `git blame` failed at the first rename.

| Option | Against |
|---|---|
| Ask `git diff-tree -M` | It lazily fetches every added and deleted file of the commit, whatever `--max-size` and `--dry-run` say |
| Follow every file that was deleted where a selected one was added | Each of those was added somewhere too, so the set can grow to most of the deleted art |
| Follow only unchanged content | A move with an edited include line is the usual case |
| **Fetch the deleted files' last versions, which Git reads anyway, and follow those that share a third of their lines** | An estimate beside Git's. Git needs half, so an error should cost bytes, and at worst one lazy fetch |

Each step of a chain of renames is one more pass over the history, limited to the new names.
