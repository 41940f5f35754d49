# The check of free space and its allocation were two steps

Known from the journal, and only read: concurrent writers could all pass the check, and together overrun `storage.reserved_space`.

**Fix.** One mutex covers both steps of `DiskSpace::Allocation`. Pushes make no allocation, since their size is unknown. They check before every few MiB, so each can pass the reserve by that much. That is unchanged.

**Test:** `DiskSpace.ConcurrentAllocationsLeaveTheReserve`. It is a race, so it can miss the fault, but cannot fail without one.
