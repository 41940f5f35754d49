# Moved files and useless deltas

## Moved and edited files

A checkout slice takes a blob's base from the same path. After a directory was renamed and its 4,000 files were edited, all were sent whole.

| Option | Verdict |
|---|---|
| Pair removed and added sibling directories in the server's diff | Built, then dropped. It misses a move to another parent, a move of single files and a changed extension, and it makes the content of a slice key differ between releases |
| Detect renames in the server's planner | Not built. A profile that follows the rename no longer selects the source, so the server cannot know that the client has it |
| The client pairs added with removed files, and asks by id | Chosen. It knows what it holds, and nodes already cache deltas that are requested by id |

A request by id costs 41 bytes a blob and shares no batches, so the client leaves the plan only if moves are an eighth of the blobs that it needs. Files that moved without an edit
count too, because the plan would send them. Below that share, moved files arrive whole. With transfer between hosts the plan is kept, since its bytes cost the cluster nothing.

## Rewritten art

A rewritten 3 MB file has no useful delta. When such records exceeded `cache.slices`, each agent made the node inflate both versions and search again.
The node now keeps the keys of those pairs in 1/128 of the record cache, about 15,000 pairs by default, and rebuilds an evicted record by copying the stored entry.
