# A reader's pin blocked the erasure of removed content

Known from the docs, and reproduced by the test below.

**How it showed.** A secret was force-pushed away, its retention period had ended, and an administrator removed the last pin. The reader's next `weir pin` pinned it again before `gc --erase` ran.

**Cause.** A pin was accepted for any object that was still stored, also one that no root reached any more.

**Fix.** From format level 4, `remove_pins` records the retention clock. For a day after that, a new pin of an object that no root of garbage collection reaches is answered as expired. That holds for every identity and every object,
so neither another token nor the secret's tree or blob gets around it. Renewals, and new pins of anything that is still promised to be fetchable, work as before.

**Rejected.** Refusing such pins always: a workspace that returns just after its retention period would lose its base although the server has it, and each new pin would pay for the check. Barring the identity or the object: the first
takes protection from unrelated work, and the second is avoided by pinning a neighbor.

**Cost.** During that day a new pin takes a bulk slot, and one that no ref reaches takes a walk from every root.

**Not covered.** A request that was checked just before a removal could still take effect after it. The claim here that a second removal is final was wrong: see [renewal-restores-removed-pin.md](renewal-restores-removed-pin.md). During the retention period a reader may pin the content, as it may fetch it.

**Test.** `test_removed_pin.py`.
