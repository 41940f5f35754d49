# Replaced large files stay in merged packs

Found by a model that had not written the code, testing the client with 140 large files.

**Cause.** Above 128 packs a fetch merged them, and maintenance evicts a large blob only from a pack of its own.

**Fix.** Merges leave the 4,096 largest such packs alone. The bound keeps the number of mappings far below the kernel's limit. Beyond it, and in packs that are merged already, a replaced version goes with the small blobs or with `weir evict`.

**Rejected.** Evicting from merged packs: each sync that replaces one file would rewrite gigabytes.

**Cost.** Up to 4,096 more packs, each a step in the lookup of an absent object. Not measured.

**Test.** The case `replaced-large-files-stay-in-merged-packs`.
