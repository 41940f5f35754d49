# A voter with no object store counted as holding evicted segments

Found by a model that had not written the code, testing the operator's tools.

`init` writes no `[object_store]` table. Such a voter was added with no error and nothing `MISSING`, and after the last replacement no voter could read an evicted file.

While the cluster uses a store, an active voter now writes a probe object. `member add` needs the new voter to read it, and an unforced removal needs a majority of the remaining voters to. That also finds a wrong bucket or prefix.

Changes of members must go on during an outage of the store. If no voter can write the probe, only a voter with no table is refused. Its timeouts [changed later](slow-store-refuses-member-changes.md).

Test: `test_voters_without_the_object_store_do_not_count_as_holding_the_data`. It showed that the tests' own helper gave new voters a wrong port for the store.
