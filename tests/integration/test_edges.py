"""Edges: tails only, a bounded cache, fills from each other, and forwarded pushes."""

import http.client
import os
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from support import wait_until
from support.listings import read_thread_files
from support.packs import (
    ZERO_ID,
    GitObject,
    HeldPush,
    encode_pack,
    encode_push,
    make_change,
    make_commit,
    make_tree,
    post_push,
    push_change,
    send_push,
)
from support.upload_pack import encode_command, parse_reply, request_from_weir

MAIN = "refs/heads/main"
MEBIBYTE = 1 << 20
CONTENT = random.Random(1).randbytes(12 * MEBIBYTE)


def start_with_content(start_cluster, **options):
    """Returns the cluster, once every node knows every edge, and a repository with CONTENT."""
    cluster = start_cluster(**options)
    name = cluster.create_repository()
    push_change(cluster.get_url(name), MAIN, CONTENT)
    for edge in cluster.edges:
        wait_until(
            lambda: len(edge.call_admin("GET", "status")["nodes"]) == len(cluster.nodes),
            "the edges have joined the membership",
        )
    return cluster, name


def clone_file(git, node, name, path):
    return (git.clone(node.get_repository_url(name), path).path / "file").read_bytes()


def list_cache_files(edge):
    return list((edge.data_dir / "cache").iterdir())


def test_voters_send_each_block_once_for_all_edges(start_cluster, git, tmp_path):
    cluster, name = start_with_content(start_cluster, voters=1, edges=4)
    with ThreadPoolExecutor() as pool:
        clones = [
            pool.submit(clone_file, git, edge, name, tmp_path / f"{edge.name}-{index}")
            for edge in cluster.edges
            for index in range(2)
        ]
    assert all(clone.result() == CONTENT for clone in clones)
    assert not any(edge.list_segment_files() for edge in cluster.edges)
    bytes_from_voters = sum(
        edge.get_metric("weir_edge_cache_filled_bytes_total", source="voter")
        for edge in cluster.edges
    )
    # A fill that times out on a loaded machine goes to the voter again.
    assert len(CONTENT) <= bytes_from_voters < 2 * len(CONTENT)


def test_cache_stays_within_its_bound(start_cluster, git, tmp_path):
    cluster, name = start_with_content(
        start_cluster, voters=1, edges=1, settings=["cache.edge_disk=4MiB"]
    )
    edge = cluster.edges[0]
    for index in range(2):
        assert clone_file(git, edge, name, tmp_path / str(index)) == CONTENT
        used_bytes = sum(path.stat().st_blocks * 512 for path in list_cache_files(edge))
        assert 0 < used_bytes <= 4 * MEBIBYTE


def test_damaged_cache_gives_right_bytes(start_cluster, git, tmp_path):
    cluster, name = start_with_content(start_cluster, voters=1, edges=2)
    assert clone_file(git, cluster.edges[0], name, tmp_path / "before") == CONTENT
    for edge in cluster.edges:
        for index, path in enumerate(list_cache_files(edge)):
            path.write_bytes(bytes(path.stat().st_size // (1 + index % 2)))
    for edge in cluster.edges:
        assert clone_file(git, edge, name, tmp_path / edge.name) == CONTENT


def test_cached_blob_survives_a_restart_and_needs_no_voter(start_cluster, git, tmp_path):
    cluster, name = start_with_content(start_cluster, voters=1, edges=1)
    edge = cluster.edges[0]
    assert clone_file(git, edge, name, tmp_path / "warm") == CONTENT
    edge.restart()
    url = edge.get_repository_url(name)
    clone = git.clone(url, tmp_path / "clone", "--filter=blob:none", "--no-checkout")
    cluster.voters[0].kill()
    assert clone.run("cat-file", "blob", "HEAD:file", binary=True).stdout == CONTENT
    assert not edge.is_ready()


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_edge_reads_and_pushes_while_peers_fail(start_cluster, git, tmp_path, fault):
    cluster, name = start_with_content(start_cluster, edges=2)
    edge, other_edge = cluster.edges
    getattr(other_edge, fault)()
    getattr(cluster.voters[0], fault)()
    edge.wait_until_ready()
    clone = git.clone(edge.get_repository_url(name), tmp_path / "clone")
    assert (clone.path / "file").read_bytes() == CONTENT
    commit = clone.commit_files({"art.bin": random.Random(2).randbytes(3 * MEBIBYTE)})
    clone.run("push", "origin", "main")
    for node in (edge, cluster.voters[1]):
        assert git.list_remote_refs(node.get_repository_url(name)) == {MAIN: commit}


def find_receiving_voter(cluster):
    for voter in cluster.voters:
        if voter.get_metric("weir_admitted_requests", **{"class": "push"}):
            return voter
    return None


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_edge_repeats_a_push_whose_voter_fails(start_cluster, git, fault):
    cluster = start_cluster(edges=1)
    name = cluster.create_repository()
    url = cluster.edges[0].get_repository_url(name)
    objects = make_change(CONTENT)
    push = HeldPush(url, encode_push([(ZERO_ID, objects[0].id, MAIN)], encode_pack(objects)))
    getattr(wait_until(lambda: find_receiving_voter(cluster), "a voter receives the push"), fault)()
    assert f"ok {MAIN}" in push.finish()
    assert git.list_remote_refs(url) == {MAIN: objects[0].id}


def test_delayed_push_is_rejected_after_its_retry_was_rejected(start_cluster, git):
    cluster = start_cluster(edges=1)
    name = cluster.create_repository(default_branch="main")
    url = cluster.edges[0].get_repository_url(name)
    topic = "refs/heads/topic"
    first_id = push_change(url, topic, b"first")[0].id
    objects = make_change(b"second")
    body = encode_push([(ZERO_ID, objects[0].id, topic)], encode_pack(objects))
    identity = {"Weir-Push-Nonce": "7", "Weir-Refs-Version": "1"}
    assert f"ng {topic} stale info" in post_push(url, body, {**identity, "Weir-Repeated": "1"}).text
    send_push(url, [(first_id, ZERO_ID, topic)], b"")
    assert f"ng {topic} an earlier copy" in post_push(url, body, identity).text
    assert git.list_remote_refs(url) == {}


@pytest.mark.parametrize("is_copy", [True, False])
def test_delayed_push_recreates_a_deleted_branch_unless_it_is_a_retry(start_cluster, git, is_copy):
    cluster = start_cluster(edges=1)
    name = cluster.create_repository(default_branch="main")
    url = cluster.edges[0].get_repository_url(name)
    objects = make_change(CONTENT)
    body = encode_push([(ZERO_ID, objects[0].id, "refs/heads/topic")], encode_pack(objects))
    headers = {"Weir-Push-Nonce": "7", "Weir-Refs-Version": "1"} if is_copy else {}
    late_push = HeldPush(url, body, headers)
    wait_until(lambda: find_receiving_voter(cluster), "a voter receives the push")
    assert "ok refs/heads/topic" in post_push(url, body, headers).text
    send_push(url, [(objects[0].id, ZERO_ID, "refs/heads/topic")], b"")
    assert "ok refs/heads/topic" in late_push.finish()
    assert git.list_remote_refs(url) == ({} if is_copy else {"refs/heads/topic": objects[0].id})


def test_edge_relays_rejections_and_never_serves_an_old_ref(start_cluster, git):
    cluster = start_cluster(voters=1, edges=1)
    name = cluster.create_repository()
    edge_url = cluster.edges[0].get_repository_url(name)
    tip = ZERO_ID
    for index in range(10):
        tip = push_change(cluster.get_url(name), MAIN, b"%d" % index, tip)[0].id
        assert git.list_remote_refs(edge_url) == {MAIN: tip}
    objects = make_change(b"late", tip)
    report = send_push(edge_url, [(ZERO_ID, objects[0].id, MAIN)], encode_pack(objects))
    assert report[1].startswith(f"ng {MAIN} stale info")


def test_scattered_reads_cause_no_read_ahead(start_cluster):
    cluster = start_cluster(voters=1, edges=1)
    name = cluster.create_repository()
    edge = cluster.edges[0]
    generator = random.Random(3)
    blobs = [GitObject("blob", generator.randbytes(100_000)) for _ in range(200)]
    tree = make_tree({f"file-{index:03}": blob for index, blob in enumerate(blobs)})
    commit = make_commit(tree)
    pack = encode_pack([commit, tree, *blobs])
    send_push(cluster.get_url(name), [(ZERO_ID, commit.id, MAIN)], pack)
    for blob in (blobs[55], blobs[155]):
        request = encode_command("fetch", [f"want {blob.id}", "done"])
        assert blob.content[:1000] in request_from_weir(edge.get_repository_url(name), request).pack
    assert edge.get_metric("weir_edge_cache_filled_bytes_total") <= 1.01 * 200_000


def test_voter_keeps_a_collected_segment_while_an_edge_reads_it(start_cluster):
    cluster = start_cluster(voters=1, edges=1, retention="1s")
    name = cluster.create_repository(default_branch="main")
    voter, edge = cluster.nodes
    wait_until(lambda: len(voter.call_admin("GET", "status")["nodes"]) == 2, "the edge has joined")
    # More than the socket buffers and the read-ahead hold.
    content = random.Random(4).randbytes(96 * MEBIBYTE)
    commit, _, blob = push_change(cluster.get_url(name), "refs/heads/topic", content)
    segment = max(voter.list_segment_files(), key=lambda path: path.stat().st_size)
    request = encode_command("fetch", [f"want {blob.id}", "done"])
    connection = http.client.HTTPConnection(edge.url.removeprefix("http://"))
    headers = {"Git-Protocol": "version=2"}
    connection.request("POST", f"/{name}.git/git-upload-pack", request, headers)
    response = connection.getresponse()
    start = response.read(MEBIBYTE)

    send_push(cluster.get_url(name), [(commit.id, ZERO_ID, "refs/heads/topic")], b"")
    wait_until(lambda: voter.get_metric("weir_gc_deleted_objects_total"), "the blob is collected")
    # The removal of a later segment proves that the cleaner has considered the first one.
    unreferenced = make_change(b"rejected")
    updates = [("1" * 40, unreferenced[0].id, "refs/heads/other")]
    send_push(cluster.get_url(name), updates, encode_pack(unreferenced))
    voter.call_admin("POST", f"repositories/{name}/gc")
    wait_until(lambda: voter.get_metric("weir_removed_segments_total"), "the cleaner has run")
    assert segment.exists()

    reply = parse_reply(start + response.read())
    assert not reply.error
    assert len(reply.pack) > len(content)
    wait_until(lambda: not segment.exists(), "the segment is removed after the response")


def list_wait_channels(node):
    """Returns the kernel functions in which the node's threads sleep, or "0" where it is hidden."""
    return set(read_thread_files(node.pid, "wchan"))


def test_edge_reports_a_collected_segment_as_in_use_while_loading_it(start_cluster):
    cluster = start_cluster(voters=1, edges=1, retention="1s")
    name = cluster.create_repository(default_branch="main")
    voter, edge = cluster.nodes
    if list_wait_channels(edge) <= {"0"}:
        pytest.skip("this kernel does not show where a thread sleeps")
    edge.kill()
    commit = push_change(cluster.get_url(name), "refs/heads/topic", b"content")[0]
    [segment] = voter.list_segment_files()
    tail = edge.data_dir / segment.relative_to(voter.data_dir).with_suffix(".tail")
    tail.parent.mkdir(parents=True, exist_ok=True)
    os.mkfifo(tail)
    edge.start(wait=False)
    fifo_channels = {"wait_for_partner", "fifo_open", "pipe_wait"}
    wait_until(lambda: list_wait_channels(edge) & fifo_channels, "the edge opens the segment")

    send_push(cluster.get_url(name), [(commit.id, ZERO_ID, "refs/heads/topic")], b"")
    wait_until(lambda: voter.get_metric("weir_gc_deleted_objects_total"), "the blob is collected")
    edge.call_admin("GET", f"repositories/{name}")  # A read barrier.
    path = f"/peer/v1/repositories/{segment.parents[1].name}/borrowed-segments"
    segment_id = bytes.fromhex(segment.stem)
    assert edge.send_request("POST", path, body=segment_id).body == segment_id
    edge.kill()
