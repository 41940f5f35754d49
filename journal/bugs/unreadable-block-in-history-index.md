# An unreadable block in the history index killed the voter at every start

Found by a model that had not written the code, testing disk faults. `IndexFile::load` read the file through a mapping, which turns a read error into SIGBUS. Nothing was logged.

It now reads each block with `pread`, so the error is logged and the remaining commits are indexed again. It also removes the file: the next save would otherwise write its header into the old file, and a write to a part of an unreadable block fails.

A handler for SIGBUS was rejected, since it cannot unwind C++ code. The push spool is also mapped, but is written just before and does not survive a restart.

Cost: the load copies each block once.

Test: `tests/cases/resources/bad-sector-in-history-index-crashes-each-start.sh`.
