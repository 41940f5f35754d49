# An unreadable block in an entry table stopped the repository on that voter

Found by a model that had not written the code, testing disk faults. The voter fetched the segment's tail from a peer, and wrote it into the damaged file in place. A write to a part of a block reads the block first, so it failed each time.

When the write in place fails, the store now copies the blob bytes to a new file, appends the tail and renames it over the old one. Blocks that cannot be read become zeros. The check that follows every such repair finds their entries,
marks the segment as damaged, and the usual repair fetches them.

A lone voter restored a table from its second copy in the same way. Both now use `replace_file_suffix`.

Deleting the file and keeping only the tail was rejected: its blob bytes may be the last intact copy. Always copying was rejected too, since it needs free space for the whole segment.

Test: `tests/cases/resources/bad-sector-in-entry-table-stops-repository.sh`.
