# Review of the content layer and the transport

The first pass, by the method of the [workspace reviews](review-workspaces.md), over parts that those had left unread. The reviewer was a model that had not written the code.

**Read:** `transport`, `host_store`, `fetch`, `large_files`, `following`, `daemon` and `swarm` of `src/client`; the mount's `content/`, `fuse/` and processes; eviction,
maintenance, read lists and the flush marker; the HTTP client. **Not read:** the mount's `tree/`, `git/` and `state/`, submodules and locks.

**Result:** 18 faults were reproduced: no loss, 4 wrong answers, 2 leaks, 6 outages and 6 of time or space. 15 were fixed at once, each with a test in `test_content_faults.py` or `remote_test.cpp`, and two [later](#the-open-faults).
The pass is not clean, so these parts had [another](#pass-2-the-path-of-an-agents-sync).

## Promises

| Part | Promise |
|---|---|
| Host store | What is read from it is verified. It is private and bounded, and may be deleted at any time. A command waits a bounded time for another |
| Mount | A read gives verified bytes or an error. Reads go on with a full disk. It takes later tokens, restarts after a crash, and keeps its commit pinned |
| Large files | An interrupted download resumes |
| Following | It is a bounded cache, and changes nothing |
| Transport | `weir.retryTimeout` bounds retries. A token goes only to its origin's nodes. Wrong bytes cost a request. Refs never go backwards |
| `--no-flush`, eviction | A kill leaves what the next forced sync repairs. Local work keeps its blobs |

## Fixed

| Harm | Event | Fault | Fix |
|---|---|---|---|
| Wrong answer | A flipped bit in the type of an entry of a stored pack | The content was hashed as a blob, and the entry was copied as a tree. The clone succeeded and `git fsck` failed | The hash covers the stored type |
| Wrong answer | A flipped bit in the headers or padding of a large file's pack | It was linked into the next workspace, where Git refused it. 11 of 69 flips | The header and the entry's CRC are checked. The pack's SHA would double the hashing |
| Wrong answer | A node or proxy states the size 0 | The file was empty, with no error: the kernel sends no read for it | Only the empty blob may have that size |
| Leak | The store is deleted during a write or a round of following | It came back with mode 755. That also turned the default store off, and failed every command under `weir.cacheDirectory` | Both writers create files through a descriptor of their directory |
| Leak | A redirect to another origin, while a second request is in flight | The old origin answered that one with 401, and got the new origin's token | A redirect first cancels every attempt |
| Outage | A flipped bit in a response with sizes | It had no checksum, and the mount saved it: `EIO`, also after a remount and a forced sync | A checksum field, which 0.2.0 ignores |
| Outage | A redirect, then a read of a large file | All voters were retired, a round ended with no attempt, and the mount crashed on an empty `optional` | No eligible node is an error, and the file is hashed whole |
| Outage | One workspace's cluster refuses requests | Renewals ran one after another, so another mount's commit expired, at a retention of 8 s. A credential helper that hangs would do that at any retention | A thread for each renewal, and a timeout |
| Outage | One blob is lost on the server | The other files of its bundle could never be read | A failed bundle counts as missed, so the next read asks for its blob alone |
| Outage | A mount crashes after a later job's token | It restarted with the first job's revoked one | It restarts with the latest |
| Outage | Too little disk space | A hydrated large file could not be read, since it is extracted first | It is read as chunks |
| Time | A node answers 503 during a small transfer | Each thread took its turn and its own timeout: 35 s at `weir.retryTimeout=2s` | The waiting downloads get the first one's error |
| Time | A clone is killed and repeated | The cleanup of `objects/weir-*` removed the partial downloads of large files | It removes only private directories |
| Space | A fetch is killed while another runs | Its private directory stayed for good | Each fetch removes those that nobody has locked |
| Space | The followed data exceeds the free space | The follower filled the disk, deleted its data and began again: 28 MB received in 40 s for a file system of 4 MiB | A transfer may take half of the free space, and the ref is then suspended |

The turns moved from `run_with_retries` to `TransferTurn`. Two loops, one parallel and one serial, would separate them fully. They would also change when a refused download sleeps,
which was tuned in [the storm](studio-storm.md), so the loop keeps two calls to the turn.

**A wrong guess.** The first fix for the lost blob fell back to a single request unless the error was an outage. A node answers 503 for a blob that it cannot read,
so the client cannot tell the two apart. Falling back after a shorter time would turn each refused bundle of a storm into up to 256 requests.

## The open faults

Another model reproduced these and wrote the fixes. No one else has reviewed those.

| Fault | Fix | Rejected |
|---|---|---|
| The URL's name is pointed at another cluster while the old one runs. Fetches reached either, and `origin/main` went back | Responses state their history, and a saved node list belongs to one (`test_moved_names.py`) | See below |
| A read in a mount failed after twice `weir.retryTimeout`: 4 attempts where one timeout allows 2 | The kernel's repetition gets the error of the read ahead, once and within 0.5 s | Failing every read of the blob for a while, which fails a program's own retry unasked. Direct I/O, which loses the page cache |
| The first read of a large file took four times: 8 attempts | The fallback from the voters to any node gets the rest of the timeout, and at least one attempt for each node: 3 attempts | No fallback after an outage: an edge may have the file while the voters are cut off |
| That first fix failed the other files of a bundle with a lost blob, which had relied on the kernel's repetition | After a refused bundle, the read itself asks for its blob alone, with the rest of the timeout | |
| `Retry-After` could outlast the timeout | The last attempt is at the timeout | |
| Under `tree:0`, `weir verify` accepted a lost subtree of an unpushed commit, and exited with 4 for a lost root tree | A fetched object or the server must have each absent tree that a local object names | Comparing with the parent's trees, which may be absent too |

| Rule for the node list | Why not |
|---|---|
| Ask the URL's node in each command | It costs the storm its even spread, or a second connection |
| An id of the cluster, which a recovery keeps | A clone from disk images, the likeliest new owner of a name, would have the same |
| The history's id, changed only by the URL's node | After a recovery that node may be dead, and every survivor would be refused |
| Any response of the URL's node changes it | An old voter may still send a node list after a recovery. Only refs prove a quorum |
| Any node with more recoveries changes it | An unrelated cluster at a remembered address would win. So a recovery now keeps the id of the first history |

A workspace still uses the old cluster until a command draws the URL's node. That is a consistent view, and no client can know better without asking.

**Transfer between hosts, with TLS and tokens,** showed no fault (`test_swarm_tokens.py`): a revoked token of a reader, of a mount and of a source;
a token for another repository with equal piece ids; flipped, swapped and truncated pieces; and a killed source. The hosts were daemons with their own stores on one machine.
A random run had six hosts, two of them with mounts, and 25 rounds, each with a revocation. Under 19 kills and 45 damaged stores, 151 syncs gave the right files,
and the other 24 were those of the revoked host.

## Open

| Harm | Fault | Why it is open |
|---|---|---|
| Time, reproduced | A paused clone delayed another by 121 s: 60 s for each of two locks | A waiter cannot tell a paused holder from a slow one. That needs a heartbeat |
| Time, read | Programs that wait for one page of a mounted file each wait for `weir.retryTimeout` in turn | Their reads look like a program's own retry, which must reach the network |
| Time, read | The first read in a bundle with a lost blob still waits for `weir.retryTimeout` | The protocol has no record for one unreadable blob |
| Outage, reproduced | A node that states a wrong size with a right checksum, or none, fails that file until `weir-virtual/sizes` is deleted | Nodes are trusted not to lie. `stat` shows that size; a read, an append and a truncation fail |
| Time, read | A process that is paused inside its lock on a directory of the store blocks the others with no timeout. | Not reproduced |

## What held

| Check | Size |
|---|---|
| Every bit of a small stored pack, but for the type; bits of manifests, ranges and chunks | Over 400 clones, each with `git fsck` |
| Each kind of file in the store zeroed, emptied, halved or overwritten | Real and virtual clones, and a sync |
| Each response in turn cut, emptied, flipped or replaced by HTML | 168 clones; only the sizes failed |
| Four jobs with a store of 12 MiB that is deleted every 70 ms, with and without transfer between hosts on one host | 40 s each; every file was right |
| `sync --force --no-flush` killed, and the workspace moved after each kill | 12 times |
| `weir evict` on a full disk, then the expiry of a local commit's base | The commit could be checked out |
| Read lists with absolute, repeated, binary and very deep paths | No failure |

No real power loss was injected.

## Pass 2: the path of an agent's sync

Another model, which had written none of the code, read what had changed since `42a83d2` in the transport, the HTTP client, admission and plans, history slices, the host store,
following, the mount's `content/` and the real-file checkout. It read little of the unchanged code: `--no-flush` and following were only run, and read lists were not examined.

**Result:** 6 faults of 4 kinds were reproduced: 2 losses, 3 wrong answers, no leak and 1 outage. Each was fixed with a test, one of them only in part. The pass is not clean.
The removed lines of the tests in that range showed no weaker check of these parts.

| Harm | Event | Fault | Fix |
|---|---|---|---|
| Loss | A remembered address belongs to another cluster with a copy of the repository, and the URL's node dies after the ref listing | The other cluster took the push, and `git push` exited with 0 | Each request states the client's history, and a node of another refuses it before it acts |
| Wrong answer | The same address, and a sync by commit id | Exit code 4 for a commit or repository that exists. Only successful ref listings were checked | The same |
| Wrong answer | The same address, and `weir watch` | It printed the other cluster's events | The same |
| Loss | `.git/objects` is a link into the working tree | `--clean` deleted every object, as `git clean` does | The check of the Git directory also covers that link |
| Wrong answer | A mount lists a directory while the cluster lacks one of its blobs, which is then pushed again | The placeholder size 1 was saved, and survived a forced sync and a remount | Such a directory's sizes stay in memory |
| Outage | A Digest proxy that challenges a client only once, with an `http://` URL | The clone failed with 400, where stock Git worked | Only Basic is reused ([the HTTP client](http-client.md#a-proxys-challenge)) |

A check of every response in the client would have needed no new header, but by then the other cluster has taken the push.

| Harm | Open fault | Why it is open |
|---|---|---|
| Wrong answer, read | That file keeps the size 1 until the next mount | The tree's nodes, the kernel and the index each hold the size |
| Loss, read | After a name has moved, a push may reach the old cluster while that runs | Asking the URL's node before each push would avoid it, and would make pushes wait for that node's timeout when it stalls |
| Outage, read | A second recovery from the same backup has the first one's count. With the URL's node dead, every survivor is refused | A client cannot order the two. The error now names the remedy |
| Outage, read | A fetch removes the private directory of a running fetch of 0.2.0, which holds no lock | It needs three fetches at once, from two releases |

| What held | Size |
|---|---|
| A shallow `sync --force --no-flush` and a fetch, run together and killed at a random time, also under `tree:0` | 100 rounds; files and objects checked after each 25 |
| `--clean` of names with quotes, line ends and invalid UTF-8 | Real and virtual |
| The URL's node is paused; a recovery with that node dead | 4 syncs each of a shallow and a virtual workspace, after the fixes |
| The node file is deleted, emptied, zeroed or has a wrong history | 8 syncs each, after the fixes |
| The daemon stops between the rounds of following | The sync then received under 5 kB |
| Nodes of release 0.2.0 | 3 syncs each of a shallow, a virtual and a `--no-flush` clone, after the fixes |
