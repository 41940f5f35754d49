# A boot with empty disks founded a new cluster, and erased the position files

Found by a model that had not written the code, testing the core.

All three voters booted once without their data volumes. They founded a cluster, which called the repository absent. After the disks were restored from images, a ref went backwards and no voter refused.

**Cause.** Only a voter that knew of no other read its membership file. The new cluster's position then replaced the record, since any other history counted as later.

**Fix.**

- While no voter has a log, one whose membership file lists other voters does not start its member. The manual already required deleting that file to rebuild a cluster. A change of the configured voters also permits the founding.
- A voter copies the record of another cluster to `PATH.position.HISTORY_ID` before it replaces it, and uses that copy if a disk of that history returns.

**What remains.** A lone voter with an empty disk still founds a new cluster, since emptying its directory is how one is rebuilt for a restore. Its record now survives that.

**Cost.** Rebuilding a cluster of several voters in place fails without the deletion, with an error that names the file.

Tests: `tests/cases/known/empty-disks-erase-position-files.sh`, and `test_a_new_cluster_keeps_the_position_record_of_the_earlier_one`.
