# A copy of another voter's directory stopped the cluster

Found by a model that had not written the code, testing the operator's tools.

An operator filled a voter's new disk with a copy of a peer's data directory. Two etcd processes then had one member id, a replacement removed it for both, and only `recover` gave a quorum again.

No directory recorded its node. `etcd/owner` now has the voter's name, with a checksum. A voter that finds another name neither starts etcd nor reports a position, and says to delete `etcd/`. It adopts a directory with no owner, so a copy
from an earlier release is not recognized. `recover` may be run on a copy, and writes a new directory.

The name alone is compared, so that a copy of a whole cluster can still run on other addresses. Replacing the member with no operator was rejected: if two disks were swapped, it would delete a log that the other voter needs.

Test: `test_a_copy_of_another_voters_directory_is_refused`. It replaces a script that needed up to four attempts.
