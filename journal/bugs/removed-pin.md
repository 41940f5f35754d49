# `weir pin --remove` expired a commit at once

Found by a model that had not written the code, testing storage and retention.

**How it showed.** Two workspaces of one identity pinned the same commit of a deleted branch. One removed its pin, and within 6 s the other's unfetched files had
expired, long before the "Pinned until" that it had printed.

**Cause.** A pin's key is the identity and the object, and `RemovePins` erased it. A ref that is deleted starts a retention period; a pin did not.

**Fix.** The route submits a new command, `release_pins` (format level 4). It moves the pin to a key with a suffix in the same table, with its renewal time unchanged. Such a pin
is a root until it would have expired, and does not count against the quota. A renewal, such as the other workspace's next fetch, makes it an ordinary pin again. The
client needs no change, so old clients are fixed too. Listing, expiry, backup and restore cover the table as a whole.

Readers may pin, so the released pins need a bound of their own, 10,000 for each identity. `weir admin pin remove` still ends pins at once, released ones too: it exists to erase content.

**Rejected.** A key for each workspace: the protocol has no workspace id, copies of a workspace would share one, and the remover's own "Pinned until" would still be
broken. Ignoring the removal: it is the only way to free quota.

**Cost.** Content stays up to one retention period longer. Until an upgrade has reached level 4, new nodes refuse `weir pin --remove`, and old ones behave as before.

**Tests.** `released_pins_test.cpp`, and `test_removed_pin.py`.

Another model then found that a removal which a partition had delayed could erase a pin that was acknowledged after it. Such a late removal now only releases that pin, which lasts until its printed
time. The case is `late-pin-removal-deletes-later-pin`.
