# `weir evict` frees nothing on a full disk (fixed in part)

Known from the journal.

**Cause.** The fallback for a full disk took only packs of one large blob. The test showed a second cause: eviction failed if it had to create the directory of leases.

**Fix.** The fallback removes every pack in which no object stays, which needs no space, and then the ordinary eviction runs. An absent directory of leases that cannot be created has no leases.

**What remains.** If every pack has an object that stays, eviction must copy first, and fails. `--checked-out` usually avoids that.

**Test.** `test_evict_frees_a_pack_of_small_blobs_on_a_full_disk`.
