# The check of free space is too low

Found by a model that had not written the code, testing the clients. A sync passed the check, changed files, and then ran out of space.

**Cause.** The check counted blobs, and a fixed reserve for everything else.

**Fix.** It adds the new index, a block for each new directory, and the growth of converted files. It converts those in advance only if a generous bound does not fit. The output of a filter driver stays unknown.

**Not fixed.** With over 128 large files, a fetch merges their packs, and automatic maintenance then keeps the replaced versions longer (`replaced-large-files-stay-in-merged-packs.sh`). Exempting those packs from merges would leave their number unbounded, and each is a mapping and a step of every lookup.

**Test.** `tests/cases/client/free-space-check-ignores-index-size.sh`.
