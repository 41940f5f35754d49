# A push relied on a damaged duplicate, and collection deleted the intact one

Found by a model that had not written the code, testing storage and retention.

**How it showed.** Two overlapping pushes of large files stored their shared chunks twice. One copy was then damaged on every voter.
A third push with all the bytes was acknowledged, and no node could serve its file. When the other file expired, garbage collection
deleted the only intact copy.

**Cause.** The push's check, the reads and the mark each chose "the" copy of an id for themselves. `ChunkIndex::find_locally` takes the
entry after the previous hit, so its answer depends on the batch of ids, and the remaining preference (segment number, slot) is local
to each node. `list_last_readable_copies` asked for the preferred copy, saw that it was not the marked one, and concluded that the id was dead.

**Fix.** `ObjectReader::list_copies` returns every entry of an id.

- A push drops its bytes only if all copies are readable. Otherwise it stores them, and `replace_entries` deletes every unreadable copy. `missing`
  and the check for lost files use the same rule. So it no longer matters which copy a node prefers.
- Collection deletes a duplicate of a live chunk only after it has read a marked copy.
- A read that finds no intact copy of an entry on any node tries the duplicates. One with the same stored bytes, which is the rule for chunks,
  repairs the file. Otherwise `read_content` and the pack encoder use the other copy, and the encoder sends the object whole.
- `check_durable_copy` never uses a duplicate. It would repair only the leader's file, and collection would then delete the copy that all voters have intact.

**The same mistake elsewhere.** A merge located its commits and versions through the index, so it read a damaged copy outside its sources, and
failed each time: 62 segments after 60 pushes. `RewritePlanner` now locates within its sources, and the recoder reads the planned entry.

**Rejected.** Deleting the shortcut in `find_locally`: nodes would still prefer different copies. Letting `locate` avoid damaged segments: the first read
would still fail, and two segments can be damaged in different entries.

**Cost.** A push reads the chunk index once more for each chunk that it reuses, and reads every duplicate. `list_copies` waits for the in-memory
part of an index update.

**Tests.** `duplicate_entries_test.cpp`, and the cases `push-acknowledged-onto-damaged-duplicate-chunk`, `collection-deletes-last-intact-duplicate-chunk`,
`collection-keeps-duplicate-of-damaged-chunk` and
`lost-duplicate-object-stops-compaction`.

## Three gaps in the fallback

Another model found the first two, and the third was known.

- **A delta did not use the intact duplicate of its damaged base**, so every clone was cut (`damaged-duplicate-base-cuts-clone`). `read_any_copy` now tries the object's other copies, and then, for each copy, the nearest base that is readable
  in another segment. Reads, the pack encoder and merges share it. It follows one such hop, because two segments may each store the other's base as a delta.
- **One damaged copy refused a rename** (`damaged-duplicate-refuses-rename-of-intact-file`). `is_lost` is true if any copy is damaged, which suits the request for a repair. The check of a push now uses `is_unrecoverable`, which follows the same
  fallbacks as a read. It checks the durable bytes and does not simply read the blob, since a cache could hide a loss.
- **A pack copied whole blocks of commits and trees** without the fallback. If such a block is unreadable and an entry has another copy, the encoder now goes on entry by entry.

A read still does not fall back between a blob that is stored in chunks and one that is stored whole.
