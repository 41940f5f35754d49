"""Segments stay on a majority, and return to every voter, when voters and disks fail."""

import http.client
import json
import random
import struct
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from support import run_weir, wait_until
from support.http import send_request
from support.packs import ZERO_ID, encode_pack, make_change, push_change, send_push
from support.programs import inject_faults

MAIN = "refs/heads/main"
# Large enough that a voter that missed it first fetches only the tail.
LARGE_CONTENT = random.Random(1).randbytes(3 << 20)


def read_segments(node):
    return {path.name: path.read_bytes() for path in node.list_segment_files()}


def wait_until_replicated(cluster):
    first, *others = cluster.voters
    wait_until(
        lambda: all(read_segments(node) == read_segments(first) for node in others),
        "every voter has the same segment files",
    )


def flip_bit(path, offset):
    with path.open("r+b") as file:
        file.seek(offset, 0 if offset >= 0 else 2)
        byte = file.read(1)[0]
        file.seek(-1, 1)
        file.write(bytes([byte ^ 1]))


def simulate_full_disk(node):
    """Restarts the node with a reserve that no disk can meet."""
    node.kill()
    node.config.write_text("storage.reserved_space = '1000000GiB'\n" + node.config.read_text())
    node.start()


def simulate_failing_syncs(node):
    node.kill()
    node.start(env=inject_faults(WEIR_SYNC_FAILS_UNDER=node.data_dir / "repositories"))


def clone_file(git, url, path):
    clone = git.clone(url, path)
    clone.run("fsck", "--full")
    return (clone.path / "file").read_bytes()


@pytest.mark.parametrize("killed_index", range(3))
def test_killing_a_voter_during_pushes_loses_nothing(start_cluster, git, tmp_path, killed_index):
    cluster = start_cluster()
    name = cluster.create_repository()
    killed_node = cluster.nodes[killed_index]
    acknowledged = {}
    is_done = threading.Event()

    def push_until_done(node):
        count = 0
        while not is_done.is_set():
            count += 1
            ref = f"refs/heads/{node.name}-{count}"
            try:
                acknowledged[ref] = push_change(node.get_repository_url(name), ref, ref.encode())
            except (OSError, http.client.HTTPException, AssertionError):
                if node is not killed_node:
                    raise
                return

    with ThreadPoolExecutor() as pool:
        pushers = [pool.submit(push_until_done, node) for node in cluster.nodes]
        try:
            wait_until(lambda: len(acknowledged) > 20, "pushes succeed")
            killed_node.kill()
            count_at_kill = len(acknowledged)
            wait_until(lambda: len(acknowledged) > count_at_kill + 20, "pushes continue")
        finally:
            is_done.set()
    for pusher in pushers:
        pusher.result()

    killed_node.start()
    clone = git.clone(killed_node.get_repository_url(name), tmp_path / "clone", "--mirror")
    clone.run("fsck", "--full")
    expected_refs = {ref: objects[0].id for ref, objects in acknowledged.items()}
    assert git.list_remote_refs(clone.path).items() >= expected_refs.items()


def test_restarted_voter_serves_at_once_and_then_holds_everything(start_cluster, git, tmp_path):
    cluster = start_cluster()
    name = cluster.create_repository()
    late = cluster.nodes[2]
    late.kill()
    push_change(cluster.get_url(name), MAIN, LARGE_CONTENT)
    late.start()
    assert clone_file(git, late.get_repository_url(name), tmp_path / "clone") == LARGE_CONTENT
    wait_until_replicated(cluster)
    wait_until(lambda: not late.list_segment_files(".tail"), "the tail file is gone")
    assert late.call_admin("GET", "status")["under_replicated_bytes"] == 0


def test_paused_voter_stops_neither_pushes_nor_reads(start_cluster, git, tmp_path):
    cluster = start_cluster()
    name = cluster.create_repository()
    cluster.nodes[0].pause()
    tip = push_change(cluster.get_url(name, 1), MAIN, b"first")[0].id
    push_change(cluster.get_url(name, 2), MAIN, LARGE_CONTENT, tip)
    assert clone_file(git, cluster.get_url(name, 1), tmp_path / "clone") == LARGE_CONTENT
    cluster.nodes[0].resume()
    wait_until_replicated(cluster)


def test_stored_objects_are_served_without_a_quorum(start_cluster, git, tmp_path):
    cluster = start_cluster()
    name = cluster.create_repository()
    url = cluster.get_url(name)
    blob = push_change(url, MAIN, b"promised")[2]
    clone = git.clone(url, tmp_path / "clone", "--filter=blob:none", "--no-checkout")
    cluster.nodes[1].kill()
    cluster.nodes[2].kill()
    assert clone.get_output("cat-file", "blob", blob.id) == "promised"
    assert not cluster.nodes[0].is_ready()


def test_read_of_a_damaged_blob_repairs_it(start_cluster, git, tmp_path):
    cluster = start_cluster()
    name = cluster.create_repository()
    push_change(cluster.get_url(name), MAIN, LARGE_CONTENT)
    wait_until_replicated(cluster)
    for node in cluster.nodes[:2]:
        flip_bit(node.list_segment_files()[0], 1000)
    assert clone_file(git, cluster.get_url(name), tmp_path / "clone") == LARGE_CONTENT
    assert read_segments(cluster.nodes[0]) == read_segments(cluster.nodes[2])
    assert cluster.nodes[0].get_metric("weir_repaired_ranges_total") >= 1


def test_scrubber_repairs_entries_tables_and_deleted_files(start_cluster):
    cluster = start_cluster(settings=["storage.scrub_interval=200ms"])
    name = cluster.create_repository()
    for index in range(3):
        push_change(cluster.get_url(name), f"refs/heads/{index}", b"content %d" % index)
    wait_until_replicated(cluster)
    node = cluster.nodes[1]
    expected = read_segments(node)
    wait_until(lambda: node.get_metric("weir_missing_segment_bytes") == 0, "the catalog is applied")
    first, second, third = node.list_segment_files()
    flip_bit(first, 5)
    flip_bit(second, -100)
    third.unlink()
    wait_until(lambda: read_segments(node) == expected, "the scrubber restores the files")


def test_damage_found_at_start_is_repaired(start_cluster, git, tmp_path):
    cluster = start_cluster()
    name = cluster.create_repository()
    tip = push_change(cluster.get_url(name), MAIN, b"small")[0].id
    push_change(cluster.get_url(name), MAIN, LARGE_CONTENT, tip)
    wait_until_replicated(cluster)
    node = cluster.nodes[0]
    node.kill()
    for path in node.list_segment_files():
        flip_bit(path, -20)
    node.start()
    assert clone_file(git, cluster.get_url(name), tmp_path / "clone") == LARGE_CONTENT
    wait_until_replicated(cluster)


def test_full_disks_never_count_toward_the_majority(start_cluster, git):
    cluster = start_cluster()
    name = cluster.create_repository()
    simulate_full_disk(cluster.nodes[0])
    # The node with the full disk forwards this push.
    tip = push_change(cluster.get_url(name, 0), MAIN, LARGE_CONTENT)[0].id
    assert [len(node.list_segment_files()) for node in cluster.nodes] == [0, 1, 1]

    simulate_full_disk(cluster.nodes[1])
    objects = make_change(b"needs two disks")
    updates = [(ZERO_ID, objects[0].id, "refs/heads/topic")]
    report = send_push(cluster.get_url(name, 2), updates, encode_pack(objects))
    assert "1 of 3 voters stored the objects" in report[0]
    assert "the disk is full" in report[0]
    assert git.list_remote_refs(cluster.get_url(name, 0)) == {MAIN: tip}


def test_lagging_voter_refuses_requests_that_need_a_current_node(start_cluster, tmp_path):
    """Its full disk keeps the voter in the state that otherwise lasts while it copies."""
    cluster = start_cluster()
    name = cluster.create_repository()
    lagging, current = cluster.nodes[:2]
    simulate_full_disk(lagging)

    def get_status(node, headers):
        url = f"{node.get_repository_url(name)}/weir/v1/sizes"
        return send_request("POST", url, b"", headers).status

    conditional = {"Weir-If-Current": "1"}
    tip = push_change(cluster.get_url(name, 1), MAIN, LARGE_CONTENT)[0]
    assert get_status(lagging, conditional) == 200
    content = random.Random(2).randbytes(17 << 20)
    push_change(cluster.get_url(name, 1), "refs/heads/large", content)
    wait_until(lambda: get_status(lagging, conditional) == 429, "the voter knows of the push")
    wait_until(lambda: get_status(current, conditional) == 200, "the pusher's own copy")
    assert get_status(lagging, {}) == 200

    output = run_weir("--json", "clone", cluster.get_url(name, 0), tmp_path / "clone").stdout
    assert json.loads(output)["commit"] == tip.id


def test_edge_forwards_uploads_and_restores_to_a_voter_with_free_space(start_cluster, tmp_path):
    cluster = start_cluster(edges=1)
    name, edge = cluster.create_repository(), cluster.edges[0]
    push_change(edge.get_repository_url(name), MAIN, b"content")
    run_weir("admin", "--url", edge.url, "backup", "create", tmp_path / "backup")
    preferred_voter = max(
        cluster.voters, key=lambda voter: voter.get_metric("weir_pushes_total", outcome="accepted")
    )
    simulate_full_disk(preferred_voter)

    chunk_stream = b"\x01" + struct.pack(">II", 4, 9) + b"\x00\x04\x00\xfb\xffdata"
    response = edge.send_request("POST", f"/{name}.git/weir/v1/upload-chunks", body=chunk_stream)
    assert response.status == 200, response.text
    names = ["--repo", name, "--as", "restored"]
    run_weir("admin", "--url", edge.url, "backup", "restore", tmp_path / "backup", *names)


def test_a_full_voter_leaves_the_replay_of_submits_to_another(start_cluster, git, tmp_path):
    cluster = start_cluster()
    url = cluster.get_url(cluster.create_repository(), 2)
    simulate_full_disk(cluster.nodes[0])
    source = git.init(tmp_path / "source")
    base = source.commit_files({"base": "1"})
    source.commit_files({"first": "1"})
    source.run("push", url, "main")
    source.run("reset", "--hard", base)
    source.commit_files({"second": "1"})

    assert "landed" in source.run("push", url, "HEAD:refs/submit/main").stderr
    assert cluster.nodes[0].get_metric("weir_submit_batches_total") == 0


def test_failed_syncs_never_count_toward_the_majority(start_cluster, git):
    cluster = start_cluster()
    name = cluster.create_repository()
    simulate_failing_syncs(cluster.nodes[0])
    tip = push_change(cluster.get_url(name, 0), MAIN, b"synced by the others")[0].id
    assert [len(node.list_segment_files()) for node in cluster.nodes] == [0, 1, 1]
    assert cluster.nodes[0].get_metric("weir_missing_segment_bytes") > 0

    simulate_failing_syncs(cluster.nodes[1])
    objects = make_change(b"needs two disks")
    updates = [(ZERO_ID, objects[0].id, "refs/heads/topic")]
    for index in (1, 2):
        report = send_push(cluster.get_url(name, index), updates, encode_pack(objects))
        assert "1 of 3 voters stored the objects" in report[0]
    assert git.list_remote_refs(cluster.get_url(name, 2)) == {MAIN: tip}


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_clone_from_a_known_cluster_survives_the_node_in_its_url(start_cluster, tmp_path, fault):
    cluster = start_cluster()
    name = cluster.create_repository()
    push_change(cluster.get_url(name), "refs/heads/main", b"content")
    environment = {"XDG_CACHE_HOME": str(tmp_path / "cache")}
    run_weir("clone", cluster.get_url(name, 1), tmp_path / "first", env=environment)
    getattr(cluster.nodes[1], fault)()
    run_weir("clone", cluster.get_url(name, 1), tmp_path / "second", env=environment)
    assert (tmp_path / "second" / "file").read_bytes() == b"content"
