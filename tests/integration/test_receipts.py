"""Durability is counted at commit, and what is never committed is soon removed."""

import random
import shutil

from support import run_weir, wait_until
from support.packs import ZERO_ID, HeldPush, encode_push

MEBIBYTE = 1 << 20


def is_healthy(cluster):
    nodes = cluster.nodes[0].call_admin("GET", "status")["nodes"]
    return all(node["state"] == "ready" and node["missing_bytes"] == 0 for node in nodes)


def replace_disk(cluster, node):
    node.kill()
    shutil.rmtree(node.data_dir)
    node.start()
    wait_until(lambda: is_healthy(cluster), f"{node.name} is healthy")


def test_copies_on_replaced_disks_do_not_count_for_a_slow_push(git, start_cluster, tmp_path):
    cluster = start_cluster(settings=["push.segment_size=16MiB"])
    name = cluster.create_repository()
    local = git.init(tmp_path / "local")
    local.run("config", "core.compression", "0")
    generator = random.Random(1)
    commit = local.commit_files({f"art{n}": generator.randbytes(16 * MEBIBYTE) for n in range(4)})
    pack = local.run("pack-objects", "--revs", "--stdout", stdin=commit + "\n", binary=True).stdout
    body = encode_push([(ZERO_ID, commit, "refs/heads/main")], pack)
    push = HeldPush(cluster.get_url(name), body)
    wait_until(lambda: all(node.list_segment_files() for node in cluster.nodes), "an early copy")

    for node in cluster.nodes[1:]:
        replace_disk(cluster, node)
    assert "ok refs/heads/main" in push.finish()
    assert cluster.nodes[0].get_metric("weir_stale_receipts_total") > 0, "stale receipts counted"
    cluster.nodes[0].kill()

    wait_until(cluster.nodes[1].is_ready, "the other voters have a leader")
    git.clone(cluster.get_url(name, 1), tmp_path / "clone", "--mirror").run("fsck", "--full")


def test_a_rejected_push_is_counted_and_removed_with_no_gc(git, start_cluster, tmp_path):
    cluster = start_cluster()
    name = cluster.create_repository()
    url = cluster.get_url(name)
    local = git.init(tmp_path / "local")
    base = local.commit_files({"README": "kept"})
    commit = local.commit_files({"data": random.Random(1).randbytes(MEBIBYTE)})
    pack = local.run("pack-objects", "--revs", "--stdout", stdin=commit + "\n", binary=True).stdout
    push = HeldPush(url, encode_push([(ZERO_ID, commit, "refs/heads/main")], pack))
    local.run("push", "-q", cluster.get_url(name, 1), f"{base}:refs/heads/main")

    assert "ng refs/heads/main" in push.finish()

    def list_unreferenced_bytes():
        nodes = cluster.nodes[0].call_admin("GET", "status")["nodes"]
        return [node["unreferenced_bytes"] for node in nodes]

    wait_until(lambda: max(list_unreferenced_bytes()) > MEBIBYTE, "the status counts the segment")
    assert "UNREFERENCED" in run_weir("admin", "--url", cluster.nodes[0].url, "status").stdout
    for node in cluster.nodes:
        wait_until(lambda: len(node.list_segment_files()) == 1, f"{node.name} removes the segment")
    wait_until(lambda: list_unreferenced_bytes() == [0, 0, 0], "nothing is unreferenced")
