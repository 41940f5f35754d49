# The host store

It replaces [the shared cache](shared-cache.md), which was off by default, copied every object into each
workspace, and held each version of a large file whole.

## Problem
- `.git` held 4,579 MiB after ten versions of a 458 MiB file, until someone ran `weir evict`.
- Ten workspaces on a machine downloaded and stored a merge ten times.
- A store that is on by default must cost a lone agent nothing, since that is the common case and its sync is
  bound by the disk.

## Where a checked-out large file lives

The first plan was to keep large files only in the store, as chunks, and let Git fetch them through the remote
helper when it needs one. That saves a whole write for each checkout.

It failed a five-line experiment. In a partial clone, `git commit` fetches **every** index entry that is not
skip-worktree and whose blob is absent (`cache_tree_update` calls `prefetch_cache_entries`). With three absent
blobs and an edit of one, both Git 2.39 and 2.56 fetched the other two. So an artist's first commit would have
copied all checked-out art into `.git`, and downloaded again whatever the bounded store had dropped.

| Option | Disk for ten 1% versions | Verdict |
|---|---|---|
| Chunks only in the store | 1.1 times, and 2.1 after a commit | The commit takes minutes |
| Chunks in the store, and a pack in `.git` | 2.1 times | Three writes of each byte |
| **The pack in `.git` is the store's copy** | 1.1 times | Chosen |

A large blob's pack is its encoded chunks in a row, so the store needs only a hard link and the list of ranges.
When the last workspace lets go of a version, the chunks that no current pack has become files of their own.
If most chunks are of that kind, the file was rewritten and the pack simply stays until it is evicted: copying
4 GB to save nothing would be waste.

The price is that a 1% edit still writes the whole pack again.

## Small blobs

| Option | Verdict |
|---|---|
| One file for each blob | 40,000 more files in a sync whose cost is file creation |
| A store-wide index | One more format that must survive concurrent processes and crashes |
| Git alternates | libgit2 and containers need the objects in the workspace, and eviction would break it |
| **Hard links to the packs that workspaces write anyway** | Chosen |

The shared cache merged its small packs, which rewrote bytes and ended their sharing. Now the number of packs is
capped instead, in two size classes. A lookup skips the packs that the workspace has itself, so a lone workspace
opens none, and it iterates over the smaller of the pack and the request.

A second workspace links a pack when it needs a third of the entries. Not a half: a pack of deltas holds one
base for each blob.

## Other file systems
Copying packs to a store on another file system would add 260 MB of writes to the 40,000-file sync, on agents
whose workspace is on a data volume. pnpm's answer, a hidden store at the top of each file system, puts files
where nobody expects them. The store now holds a symbolic link. Since everything is verified, a dangling link
is a miss, and a second workspace on the data volume still gets a hard link. An operator who names a directory
gets copies, as before.

The same reasoning limits history slices to 64 MiB by default: a clone of 2 million commits would write its
1.3 GB twice.

## Reflinks
Chunk boundaries are not block-aligned, so chunks cannot be reflinked. The store keeps a reflink of the whole
working-tree file instead. A checkout clones it, and then *compares* the verified stream with the clone and
writes only what differs. That one mechanism checks the clone, repairs it, and shares blocks between versions.

Turned off by itself on XFS, five clones of a 200 MiB file took 1,202 MiB in place of 402. Each later clone cost 0.24 CPU-seconds without it, and 0.25, 0.78 and 0.72 with it, on a
busy machine. It stays for the space.

## Locks
The shared cache's lock was keyed by the target tree, so agents with disjoint profiles waited for each other.
The key now includes the profile.

## Numbers
`bench/run host-store`, one run on a busy machine, so only the bytes count.

| | Before | Now |
|---|---|---|
| Ten 1% edits of a 458 MiB file: space over its size, real workspace | 10.0 | 1.11 |
| The same, virtual workspace that reads each version | | 1.11 |
| The same, the author's workspace | | 1.00 |
| The 40,000-file merge, received by 1 and by 10 workspaces | 87 MB each | 87 and 87 MB |
| The same, space added to all Git directories and the store | 272 MB each | 272 and 316 MB |

Each further workspace adds 5 MB; its commits and trees are not shared.

## Reading a part of a large file
A chunk can be checked only against the manifest, so the manifest must come from someone who has hashed the blob.

| Option | Verdict |
|---|---|
| A voter signs the manifest | Any node could then serve it, but the client must learn the voters' keys, and from whom? Only from a voter over TLS, or from the node that it trusts for refs anyway. It adds keys, rotation and a format, and saves one round trip for each file |
| **Ask a voter for the manifest, over TLS** | The same trust with no new cryptography. A manifest is about 100 KB for each GB. Chosen |
| Hash the whole blob first | Trusts nobody, and takes seconds. It is the fallback where no voter is reachable, as behind a proxy |

The list of voters is as trustworthy as the refs are: a node that lies about it could as well name another commit.
