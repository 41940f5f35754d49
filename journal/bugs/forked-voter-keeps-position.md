# A voter that had forked kept the position of its fork

Found by a model that had not written the code, reading the core. It was not reproduced.

A voter that [starts alone from an old image](lone-voter-starts-alone.md) records positions under the cluster's history id. After the documented repair, a position past the cluster's head would make it refuse requests.
Since voters [copy each other's records](lagging-voter-serves-rolled-back-log.md), it could also stop them after a reboot of all.

A voter that has detected its fork now deletes its position file, and writes none while it keeps that disk.

Test: `test_founder_of_a_grown_cluster_does_not_go_on_alone` waits for the deletion.
