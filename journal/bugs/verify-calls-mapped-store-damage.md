# `weir verify` reports a store to a mapping as damage

Found by a model that had not written the code, testing the fixes of syncs and mounts. In a mount, after a store to a shared mapping with no `msync`, `weir verify` exited with 8 and advised removing the edited file.

**Cause.** It read the new bytes from the page cache, but the mount changes a file's times only when the page is written back. Other content with equal stat data counts as damage.

**Fix.** `verify` flushes the mount's mapped files first, as a sync does ([mapped-store-lost.md](mapped-store-lost.md)). That covers the submodules of `--clean`. A store between the flush and the read can still be reported as damage.

**Other places.** `list_changed_submodule_files` treats damaged and edited files alike.

**Test.** `tests/cases/virtual/verify-calls-mapped-store-damage.sh`.
