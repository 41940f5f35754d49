# The check of free space is too low

Found by a model that had not written the code, testing the clients. A sync passed the check, changed files, and then ran out of space.

**Cause.** The check counted blobs, and a fixed reserve for everything else.

**Fix.** It adds the new index, a block for each new directory, and the growth of converted files. It converts those in advance only if a generous bound does not fit. The output of a filter driver stays unknown.

Replaced large files in merged packs have [their own entry](merged-packs-keep-replaced-large-files.md).

**Test.** `tests/cases/client/free-space-check-ignores-index-size.sh`.
