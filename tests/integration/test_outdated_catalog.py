"""An edge that cannot apply the catalog in which a merge has replaced its segments."""

import random

import pytest
from support import wait_until
from support.packs import push_change
from support.programs import inject_faults
from support.upload_pack import encode_command, request_from_weir

FILE_BYTES = 200_000


@pytest.mark.parametrize("is_stopped", [True, False], ids=["stopped", "running"])
def test_voter_removes_replaced_segment_and_edge_serves_its_blob(start_cluster, is_stopped):
    cluster = start_cluster(voters=1, edges=1, retention="20s")
    name = cluster.create_repository()
    voter, edge = cluster.nodes
    url = cluster.get_url(name)
    commit, _, blob = push_change(url, "refs/heads/main", random.Random(0).randbytes(FILE_BYTES))
    [old_segment] = voter.list_segment_files()
    wait_until(lambda: edge.list_segment_files(".tail"), "the edge loads the segment")
    edge.stop()
    faults = inject_faults(WEIR_SYNC_FAILS_UNDER=edge.data_dir / "repositories")
    edge_url = edge.get_repository_url(name)
    if not is_stopped:
        edge.start(env=faults)
        body = encode_command("fetch", [f"want {commit.id}", "filter blob:none", "done"])
        assert not request_from_weir(edge_url, body).error

    for index in range(1, 13):
        push_change(url, f"refs/heads/topic-{index}", random.Random(index).randbytes(FILE_BYTES))
    wait_until(lambda: not old_segment.exists(), "the voter removes the replaced segment")
    if is_stopped:
        edge.start(env=faults)

    reply = request_from_weir(edge_url, encode_command("fetch", [f"want {blob.id}", "done"]))
    assert not reply.error
    assert len(reply.pack) > FILE_BYTES
