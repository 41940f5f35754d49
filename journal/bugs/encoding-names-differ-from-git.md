# The names of encodings differ from Git's

Found by a model that had not written the code, testing the clients. `working-tree-encoding=latin-1` failed the clone, and `UTF-32LE-BOM`, which Git lacks, got a byte order mark.

**Cause.** Names went to `iconv` as they were, and any name with the suffix `-BOM` was accepted.

**Fix.** `latin-1` means ISO-8859-1. Only the two UTF-16 names take the suffix, and any other is refused like every unknown encoding.

**Test.** `tests/cases/client/latin-1-encoding-is-refused.sh`.
