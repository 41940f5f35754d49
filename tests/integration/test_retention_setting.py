"""The cluster uses the longest retention period that a voter is configured with."""

import time

from support import wait_until
from support.packs import push_change
from support.voters import find_leader, set_retention

DAY_MS = 24 * 3600 * 1000


def wait_for_retention(cluster, expected_ms):
    def is_expected():
        values = {node.call_admin("GET", "status")["retention_ms"] for node in cluster.nodes}
        return values == {expected_ms}

    wait_until(is_expected, f"every node reports a retention of {expected_ms} ms")


def test_shorter_setting_takes_effect_only_once_every_voter_has_it(start_cluster):
    cluster = start_cluster(edges=1, retention="1s")
    leader = find_leader(cluster)
    follower = next(node for node in cluster.voters if node is not leader)
    set_retention(follower, "30d")
    wait_for_retention(cluster, 30 * DAY_MS)

    name = cluster.create_repository()
    push_change(cluster.get_url(name), "refs/heads/main", b"content")

    def list_changes():
        return leader.call_admin("GET", f"repositories/{name}/ref-changes?limit=9")["changes"]

    time.sleep(2)  # Past the other voters' setting and its margin.
    assert len(list_changes()) == 1

    set_retention(follower, "1s")
    wait_for_retention(cluster, 1000)
    wait_until(lambda: not list_changes(), "the change expires")
