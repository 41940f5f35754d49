# Good bytes are dropped only for bytes that were checked

## Problem

Three reproductions lost data that had been intact a moment earlier. Voters evicted their three good copies of a segment after reading
one byte of its object. A push brought a whole file, its chunks were dropped as duplicates of a segment that the status already showed as
damaged, and the push was acknowledged. A backup reused a file by name and size. We then asked of every deletion and deduplication who
had checked the copy that remains, and when.

| Step | The copy that remains | Checked before | Now |
|---|---|---|---|
| Eviction | The object | At the upload, and by the weekly scrub | By the evicting voter, in full, immediately before |
| A push's chunk, stock Git | The stored chunk | Never | Read during the push |
| A push's chunk, `weir push` | The same | When the blob is hashed, which failed the push for good | Read by `missing`, and again when it is hashed |
| A push's object | The stored object | Read for the collision check, which failed the push for good | The same read; a failure stores the object again |
| Collection of a duplicate chunk | The oldest copy | Never | Read by the collector; if that fails, the duplicate stays |
| Merge, rewrite | The output | Each source entry as it is read, and the output by each voter that receives it | Unchanged |
| Deletion of a replaced or released object | Files on a majority | On receipt, or within `storage.scrub_interval` | The leader reads its copy before it releases an object |
| Backup | The directory's file | When it was written | Read by each run |

## Eviction

| Option | Judgement |
|---|---|
| Trust a check that is younger than a window, recorded in the log | Saves reads only when a segment is evicted soon after its upload. The reproduction damages the object 6 s after the upload, and any useful window loses it |
| Only the last voter checks | No voter knows that it is the last without another round of coordination |
| **Every voter reads the object before it evicts** | No state and no window. It costs one more read of each byte for each voter, once; the scrub reads it 52 times a year |

A voter checks four objects at a time, as many as the leader uploads, so that eviction keeps up on a full disk. An absent object is still
only a reason not to evict: a voter with the wrong bucket would otherwise make the leader upload everything again and again.

## A push that brings lost bytes

Storing the bytes again is easy. Making every node read the new copy is the problem, since both indexes prefer the oldest entry.

| Option | Judgement |
|---|---|
| Patch the damaged segment | A segment is byte-identical everywhere, and a client's zlib stream or delta is not the stored one. An evicted segment has no file to patch |
| Prefer the newest entry | Age is the order of indexing on each node. An edge indexes only what it reads, so it would never see the new copy |
| Fall back to another entry after a failed read | Touches every read path, the damaged segment stays for good, and collection deletes the new copy as a duplicate |
| Commit the copy, then delete the old entry in an ordinary sweep | The first plan. The leader aborts any sweep that it did not begin, and a merge between the two steps could make the sweep delete the only good copy |
| **One command adds the copy and deletes the old entry** | Nodes already follow deletions, and the rewrite that frees deleted bytes then ends the damage |

`replace_entries` commits the push's segments as an upload, and the refs follow in the usual command. The push then looks its ids up once more,
because a second damaged copy may have been behind the first.

We do not tell a loss from an outage. When all voters have the same bad bit, the error is `unavailable` as well, and replacing an entry that would
have come back costs only space. So `weir push` of an edit also works while the object store is down. After one such failure a request reads
nothing more from other nodes or the store, or it would wait once for each chunk. An evicted entry is read from the store alone:
a cache may answer, and may be the last copy.

A wrong guess: we began to forward `missing` from edges to voters, which the router already does for every POST with write scope.

Refusing every push whose trees name a lost object was rejected. Each commit in that directory names it, so one lost file would stop a team.

## The admitted limits

Three limits had been documented in place of a fix. Each now has a test that failed on the build before.

| Limit | Fix | Rejected, or cost |
|---|---|---|
| A push was compared with cached blocks of an object that the store had lost | The check reads the store itself, with 8 MiB of read-ahead along adjacent entries. `missing` reads evicted objects too, and only wrong bytes count as a loss there | Trusting a recently downloaded block is the window that eviction rejected. An ETag says nothing about the bytes. An edit of an evicted file now reads that file from the store; its time was not measured |
| A rename of a lost file was accepted, although its author had the last copy | A commit that puts a known loss at a path is refused. One that inherits it is not, so the team goes on | It costs nothing while no segment is damaged. The check follows the push's replacements, so a repair is never refused for what it repairs |
| A new voter copied nothing of a segment with one lost entry | It stores the file with zeros in the gaps, after a durable marker. An entry is a gap only if a source had wrong bytes, so an outage makes none. The scrub goes on past a lost entry, and fills what has come back | `member add` and `member remove` still fail until the repair |

A lost commit or tree failed a collection even when no root reached it, since the cycle first indexed every commit. It now needs only what it marks.

## A lone voter's tables

One bit in a table kept the repository from loading, because the table has one checksum and there was no peer to ask.

| Option | Judgement |
|---|---|
| Load without the segment | Breaks closure: a miss is no longer final, and collection and pushes would rely on it |
| Rebuild the table from the entries | Needs a second parser of every entry kind, and cannot recover tombstones or the ids of manifests |
| Try each single-bit flip against the checksum | Quadratic in the table's size, and useless for a lost sector |
| **A second copy of each table** | 44 bytes for each object, only on a lone voter. It is not synced: it is verified before use, and the scrubber rewrites it |

## Erased repositories

A node removed only the directories of repositories that its process had opened, so a restart at the wrong moment kept them for good. Removing
every directory that the log does not name would destroy the last copy of a repository after a recovery. The log now keeps the id of each erased one.

## What a test with one flipped bit found

The first test of a lost object overwrote all of it, and passed. With one flipped bit, the voters served the repaired file and the edge did not: its
read-ahead ran from an intact chunk into the deleted, damaged one, and the voter refused the whole range. An edge now repeats a failed read without read-ahead.
