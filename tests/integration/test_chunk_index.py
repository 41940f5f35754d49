"""Nodes find chunks through an index on disk, and edges through the voters."""

import json
import random
import shutil

from support import run_command, run_weir, wait_until
from support.packs import push_change, upload_chunk
from support.programs import find_program, inject_faults

SEGMENT_COUNT = 300
CHUNKS_PER_SEGMENT = 1024
MEBIBYTE = 1 << 20


def run_bench(node, *arguments):
    command = [find_program("weir-bench"), *map(str, arguments), "--url", node.url]
    return json.loads(run_command(command).stdout)


def read_chunks(node, read_count, chunk_count=SEGMENT_COUNT * CHUNKS_PER_SEGMENT):
    result = run_bench(node, "read-chunks", "--chunks", chunk_count, "--reads", read_count)
    assert result["chunk_read.count"] == read_count


def list_index_files(node):
    return list(node.data_dir.glob("repositories/*/chunk-index/*.sst"))


def test_many_segments_survive_restarts_damage_and_a_new_disk(start_cluster, git, tmp_path):
    cluster = start_cluster(edges=1)
    voter, edge = cluster.voters[0], cluster.edges[0]
    run_bench(voter, "fill", "--segments", SEGMENT_COUNT, "--chunks", CHUNKS_PER_SEGMENT)
    read_chunks(edge, 5)
    assert 1 <= len(edge.list_segment_files(".tail")) <= 5

    wait_until(lambda: list_index_files(voter), "the voter has saved its index")
    voter.stop()  # After a kill, the file might not be part of the index yet.
    voter.start()
    # The index gets keys that the kill leaves unsaved.
    listing = run_weir("admin", "--url", voter.url, "--json", "repo", "list").stdout
    [name] = [item["name"] for item in json.loads(listing)["repositories"]]
    pushed = random.Random(1).randbytes(6 * MEBIBYTE)
    push_change(voter.get_repository_url(name), "refs/heads/main", pushed)
    voter.kill()
    for path in list_index_files(voter):
        content = bytearray(path.read_bytes())
        for offset in range(len(content) // 4, len(content) // 2, 100):
            content[offset] ^= 1
        path.write_bytes(content)
    voter.start()
    read_chunks(voter, 200)
    assert "the chunk index will be rebuilt" in voter.log.read_text()
    git.clone(voter.get_repository_url(name), tmp_path / "clone", "--branch=main")
    assert (tmp_path / "clone" / "file").read_bytes() == pushed
    segment_count = len(voter.list_segment_files())
    assert segment_count > SEGMENT_COUNT

    voter.kill()
    shutil.rmtree(voter.data_dir / "repositories")
    voter.start()
    read_chunks(voter, 200)
    wait_until(lambda: len(voter.list_segment_files()) == segment_count, "repair is complete")
    wait_until(lambda: voter.get_metric("weir_missing_segment_bytes") == 0, "the metric is 0")


def test_an_edge_keeps_its_chunk_tails_within_the_cache_size(start_cluster):
    cluster = start_cluster(voters=1, edges=1, settings=["cache.edge_disk=16MiB"])
    edge = cluster.edges[0]
    run_bench(cluster.voters[0], "fill", "--segments", 40, "--chunks", CHUNKS_PER_SEGMENT)
    for _ in range(2):
        read_chunks(edge, 200, 40 * CHUNKS_PER_SEGMENT)
        # The tails get 256 KiB, and one has 44 KiB.
        wait_until(lambda: len(edge.list_segment_files(".tail")) <= 5, "the eviction")
        edge.restart()
    assert edge.get_metric("weir_scrub_failures_total") == 0


def test_an_upload_leaves_few_segments(start_cluster, git, tmp_path):
    cluster = start_cluster(voters=1)
    url = cluster.get_url(cluster.create_repository())
    push_change(url, "refs/heads/main", b"text")
    run_weir("clone", url, tmp_path / "author")
    author = git.open(tmp_path / "author")
    content = random.Random(1).randbytes(64 * MEBIBYTE)
    author.commit_files({"art.bin": content})
    run_weir("push", cwd=author.path)
    voter = cluster.voters[0]
    wait_until(lambda: len(voter.list_segment_files()) < 16, "32 uploads have been merged")
    assert (git.clone(url, tmp_path / "clone").path / "art.bin").read_bytes() == content


def test_completed_uploads_cause_no_mark_of_all_chunks(start_cluster, git, tmp_path):
    cluster = start_cluster(voters=1, retention="14d")
    voter, url = cluster.voters[0], cluster.get_url(cluster.create_repository("bench"))
    push_change(url, "refs/heads/main", b"text")
    run_weir("clone", url, tmp_path / "author")
    author = git.open(tmp_path / "author")
    for seed in range(2):
        voter.call_admin("POST", "repositories/bench/gc")
        author.commit_files({"art.bin": random.Random(seed).randbytes(5 * MEBIBYTE)})
        run_weir("push", cwd=author.path)
        if seed == 0:
            voter.call_admin("POST", "repositories/bench/gc")
    assert voter.get_metric("weir_gc_chunk_marks_total") == 1

    voter.config.write_text(voter.config.read_text().replace("'14d'", "'1s'"))
    voter.restart()
    path = "repositories/bench/ref-changes?limit=9"
    wait_until(lambda: not voter.call_admin("GET", path)["changes"], "the uploads' expiry")
    voter.call_admin("POST", "repositories/bench/gc")
    assert voter.get_metric("weir_gc_chunk_marks_total") == 0

    upload_chunk(voter, 1)
    wait_until(lambda: voter.get_metric("weir_gc_deleted_objects_total") == 1, "its deletion")
    clone = git.clone(url, tmp_path / "clone")
    assert (clone.path / "art.bin").read_bytes() == (author.path / "art.bin").read_bytes()


def test_edge_with_a_failing_disk_serves_clones_through_a_voter(start_cluster, git, tmp_path):
    cluster = start_cluster(voters=1, edges=1)
    name = cluster.create_repository()
    edge = cluster.edges[0]
    edge.kill()
    content = random.Random(2).randbytes(6 * MEBIBYTE)
    push_change(cluster.get_url(name), "refs/heads/main", content)
    edge.start(env=inject_faults(WEIR_SYNC_FAILS_UNDER=edge.data_dir / "repositories"))
    url = edge.get_repository_url(name)
    assert (git.clone(url, tmp_path / "clone").path / "file").read_bytes() == content
    run_weir("clone", url, tmp_path / "workspace")
    assert (tmp_path / "workspace/file").read_bytes() == content
    assert edge.get_metric("weir_edge_read_through_requests_total") > 0

    edge.restart()
    assert (git.clone(url, tmp_path / "later").path / "file").read_bytes() == content
    assert edge.get_metric("weir_edge_cache_filled_bytes_total") > 0
