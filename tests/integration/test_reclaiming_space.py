"""Garbage collection frees space in bounded steps, on full disks and while objects are revived."""

import contextlib
import itertools
import os
import random
import shutil

import pytest
from support import run_command, run_weir, wait_until
from support.packs import (
    ZERO_ID,
    GitObject,
    HeldPush,
    encode_pack,
    encode_push,
    make_commit,
    make_tree,
    push_change,
    send_push,
)
from support.voters import find_leader, get_membership_file

MEBIBYTE = 1 << 20
MAX_WRITE_AMPLIFICATION = 16


def make_blobs(seed, count, size=MEBIBYTE):
    generator = random.Random(seed)
    return [GitObject("blob", generator.randbytes(size)) for _ in range(count)]


def push_branches(url, blobs_by_branch):
    """Pushes one pack with a root commit for each branch. Returns the report and the updates."""
    objects, updates = [], []
    for branch, blobs in blobs_by_branch.items():
        tree = make_tree({f"f{index}": blob for index, blob in enumerate(blobs)})
        objects += [make_commit(tree), tree, *blobs]
        updates.append((ZERO_ID, make_commit(tree).id, f"refs/heads/{branch}"))
    return send_push(url, updates, encode_pack(objects)), updates


def delete_branches(url, updates):
    report = send_push(url, [(new, ZERO_ID, ref) for _, new, ref in updates], b"")
    assert all(line.startswith("ok") for line in report[1:]), report


def sum_metric(cluster, name):
    return sum(node.get_metric(name) for node in cluster.nodes)


def find_files_with(cluster, content):
    files = [path for node in cluster.nodes for path in node.list_segment_files()]
    with contextlib.suppress(FileNotFoundError):
        return [path for path in files if content in path.read_bytes()]
    return files


def test_a_large_segment_is_rewritten_for_a_small_object_only_on_request(start_cluster):
    cluster = start_cluster(voters=1, retention="500ms")
    name = cluster.create_repository()
    node, url = cluster.nodes[0], cluster.get_url(name)
    [secret] = make_blobs(1, 1, size=10_000)
    _, updates = push_branches(url, {"main": make_blobs(0, 8), "dead": [secret]})
    delete_branches(url, updates[1:])
    wait_until(lambda: node.get_metric("weir_gc_deleted_bytes") > 10_000, "the blob is deleted")

    assert "--erase" in run_weir("admin", "--url", node.url, "gc").stdout
    assert node.get_metric("weir_gc_written_bytes_total") == 0
    assert find_files_with(cluster, secret.content[100:200])

    run_weir("admin", "--url", node.url, "gc", "--erase")
    assert node.call_admin("GET", f"repositories/{name}")["deleted_bytes"] == 0
    wait_until(lambda: not find_files_with(cluster, secret.content[100:200]), "the bytes are gone")


def test_another_voter_frees_the_space_if_the_leader_has_none(small_disk_cluster):
    cluster = small_disk_cluster
    url = cluster.get_url(cluster.create_repository())
    _, updates = push_branches(url, {"main": make_blobs(0, 8), "dead": make_blobs(1, 4)})
    leader = find_leader(cluster)
    with (leader.data_dir / "filler").open("wb") as filler:
        free_bytes = shutil.disk_usage(leader.data_dir).free
        os.posix_fallocate(filler.fileno(), 0, free_bytes - 32 * MEBIBYTE)

    delete_branches(url, updates[1:])

    wait_until(lambda: sum_metric(cluster, "weir_gc_freed_bytes_total") > MEBIBYTE, "a rewrite")
    assert leader.get_metric("weir_gc_written_bytes_total") == 0


@pytest.fixture
def small_disk_cluster(start_cluster):
    """Each voter has its own file system, with about 100 MiB for pushes."""
    cluster = start_cluster(retention="2s", settings=["storage.reserved_space=256MiB"])
    cluster.stop()
    with contextlib.ExitStack() as stack:
        for node in cluster.nodes:
            shutil.rmtree(node.data_dir)
            node.data_dir.mkdir()
            get_membership_file(node).unlink(missing_ok=True)
            mount = ["mount", "-t", "tmpfs", "-o", "size=480M", "none", node.data_dir]
            if os.geteuid() != 0 or run_command(mount, check=False).returncode != 0:
                pytest.skip("it needs the right to mount a tmpfs")
            stack.callback(run_command, ["umount", "--lazy", node.data_dir])
        stack.callback(cluster.stop)
        cluster.start()
        yield cluster


@pytest.mark.parametrize("blob_bytes", [MEBIBYTE, 20 * MEBIBYTE], ids=["spooled", "chunked"])
def test_a_push_stops_at_the_reserve_while_it_arrives(small_disk_cluster, blob_bytes):
    node = small_disk_cluster.nodes[0]
    url = node.get_repository_url(small_disk_cluster.create_repository())
    blobs = make_blobs(0, 200 * MEBIBYTE // blob_bytes, blob_bytes)
    updates = [(ZERO_ID, blobs[0].id, "refs/tags/blob")]

    push = HeldPush(url, encode_push(updates, encode_pack(blobs)))

    assert shutil.disk_usage(node.data_dir).free > 240 * MEBIBYTE
    assert "disk is full" in push.finish()
    push_change(url, "refs/heads/main", b"content")


def test_a_merge_leaves_a_nearly_full_disk_to_pushes(small_disk_cluster):
    cluster = small_disk_cluster
    url = cluster.get_url(cluster.create_repository())
    for index in range(4):
        assert push_branches(url, {f"large{index}": make_blobs(index, 10)})[0][-1].startswith("ok")
    for index in range(16):
        push_change(url, f"refs/heads/small{index}", b"%d" % index)

    wait_until(lambda: sum_metric(cluster, "weir_compaction_written_bytes_total") > 0, "a merge")

    assert push_branches(url, {"last": make_blobs(4, 10)})[0][-1] == "ok refs/heads/last"
    assert sum_metric(cluster, "weir_compaction_written_bytes_total") < MEBIBYTE


def test_full_disks_recover_while_dead_objects_are_revived(git, small_disk_cluster, tmp_path):
    cluster = small_disk_cluster
    name = cluster.create_repository(default_branch="main")
    url = cluster.get_url(name)
    small_blobs = make_blobs(-1, 2000, size=20)
    dead_updates = push_branches(url, {"small": small_blobs})[1]
    for round_number in itertools.count():
        blobs = make_blobs(1000 + round_number, 10)
        branches = {f"live{round_number}": blobs[:7], f"dead{round_number}": blobs[7:]}
        try:
            report, updates = push_branches(url, branches)
        except AssertionError as refusal:
            report = [str(refusal)]
        if not report[-1].startswith("ok"):
            assert "disk is full" in "".join(report)
            break
        dead_updates.append(updates[1])
    delete_branches(url, dead_updates)
    dead_bytes = 3 * MEBIBYTE * round_number
    tip = ZERO_ID

    def revive_blob():
        nonlocal tip
        with contextlib.suppress(AssertionError):  # The disks may still be full.
            tip = push_change(url, "refs/heads/work", small_blobs.pop().content, tip)[0].id
        return sum_metric(cluster, "weir_gc_freed_bytes_total") >= dead_bytes

    wait_until(revive_blob, "the dead space is freed")

    written_bytes = sum_metric(cluster, "weir_gc_written_bytes_total")
    assert written_bytes <= MAX_WRITE_AMPLIFICATION * dead_bytes
    for node in cluster.nodes:
        wait_until(
            lambda: node.get_metric("weir_disk_available_bytes") > 256 * MEBIBYTE + dead_bytes / 2,
            f"{node.name} removes the replaced files",
        )
    assert push_branches(url, {"after": make_blobs(2, 10)})[0][-1] == "ok refs/heads/after"
    git.clone(cluster.get_url(name, 1), tmp_path / "clone", "--mirror").run("fsck", "--full")
