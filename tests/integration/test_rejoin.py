"""Voters that return with an intact, old, empty or damaged disk, and recovery without a quorum."""

import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.packs import ZERO_ID, encode_pack, encode_push, make_change, post_push, push_change
from support.programs import find_program, list_children, run_command, run_weir
from support.voters import (
    copy_data_directory,
    delete_markers,
    read_ref,
    replace_data_directory,
    wait_for_log_line,
)
from support.waiting import wait_until

REF = "refs/heads/topic"
WAITING_MESSAGE = "every voter must report its log position"


class Topic:
    """One branch in a new repository, and its last acknowledged value."""

    def __init__(self, cluster):
        self.repository = cluster.create_repository()
        self.value = ZERO_ID
        self.advance(cluster.nodes[0])

    def advance(self, node):
        url = node.get_repository_url(self.repository)
        self.value = push_change(url, REF, self.value.encode(), self.value)[0].id

    def check_on(self, nodes):
        """Checks that the first answer of each node is the acknowledged value."""
        for node in nodes:
            wait_for_port(node)
            value = wait_until(lambda: read_ref(node, self.repository, REF), f"{node.name} answers")
            assert value == self.value


def wait_for_port(node):
    def is_listening():
        try:
            return node.send_request("GET", "/healthz").status == 200
        except OSError:
            return False

    wait_until(is_listening, f"{node.name} listens")


def run_recover(node, *arguments):
    command = [find_program("weir-server"), "recover", "--config", node.config, *arguments]
    return run_command(command, check=False)


@pytest.mark.parametrize("disk", ["old", "old_in_place", "empty"])
def test_voter_that_lost_an_acknowledged_push_forms_no_quorum(start_cluster, tmp_path, disk):
    cluster = start_cluster()
    a, b, c = cluster.voters
    topic = Topic(cluster)
    topic.check_on([b, c])
    old_value = topic.value
    copy = None if disk == "empty" else copy_data_directory(b, tmp_path / "copy")
    c.kill()
    topic.advance(a)
    # The marker trails the disk by one poll, and a graceful stop brings it up to date.
    b.stop() if disk == "old_in_place" else b.kill()
    a.kill()
    replace_data_directory(b, copy, in_place=disk == "old_in_place")
    offset = b.log.stat().st_size
    b.start(wait=False)
    c.start(wait=False)
    wait_for_log_line(b, WAITING_MESSAGE, offset)
    wait_for_port(b)
    wait_for_port(c)

    change = make_change(b"fork", old_value)
    push = encode_push([(old_value, change[0].id, REF)], encode_pack(change))
    with ThreadPoolExecutor() as pool:
        reads = [pool.submit(read_ref, node, topic.repository, REF) for node in (b, c)]
        pushes = [
            pool.submit(post_push, node.get_repository_url(topic.repository), push)
            for node in (b, c)
        ]
        assert [read.result() for read in reads] == [None, None]
        assert not any(f"ok {REF}" in response.result().text for response in pushes)

    a.start(wait=False)
    topic.check_on([a, b, c])
    a.kill()
    topic.advance(b)


def test_two_voters_killed_and_one_restarted_resume_unattended(start_cluster):
    cluster = start_cluster()
    a, b, c = cluster.voters
    topic = Topic(cluster)
    topic.check_on([a, b])
    a.kill()
    b.kill()
    b.start()
    topic.check_on([b, c])
    topic.advance(c)


@pytest.mark.parametrize("voter_count", [3, 5])
def test_cluster_recovers_from_a_reboot_with_unequal_logs(start_cluster, tmp_path, voter_count):
    cluster = start_cluster(voters=voter_count)
    topic = Topic(cluster)
    minority_count = voter_count // 2
    lagging = cluster.voters[:minority_count]
    rolled_back = cluster.voters[minority_count:-1]
    copies = [copy_data_directory(node, tmp_path / node.name) for node in rolled_back]
    for node in lagging:
        node.kill()
    topic.advance(cluster.voters[-1])
    for node in cluster.voters:
        node.kill()
    delete_markers(cluster)
    for node, copy in zip(rolled_back, copies):
        replace_data_directory(node, copy)

    for node in cluster.voters:
        node.start(wait=False)
    topic.check_on(cluster.voters)
    topic.advance(lagging[0])


def test_voter_with_a_damaged_etcd_database_is_replaced(start_cluster):
    cluster = start_cluster()
    a, b, _ = cluster.voters
    topic = Topic(cluster)
    b.kill()
    database = b.data_dir / "etcd/member/snap/db"
    database.write_bytes(b"\xff" * database.stat().st_size)
    b.start(wait=False)
    topic.check_on([b])
    a.kill()
    topic.advance(b)


def test_etcd_is_restarted_and_dies_with_its_node(start_cluster):
    cluster = start_cluster(voters=1)
    (node,) = cluster.voters
    topic = Topic(cluster)
    (etcd_pid,) = list_children(node.pid)
    os.kill(etcd_pid, signal.SIGKILL)
    topic.check_on([node])
    os.kill(node.pid, signal.SIGKILL)
    node.wait_for_exit()


def test_recover_keeps_the_last_push_and_lets_the_other_nodes_return(start_cluster, tmp_path):
    cluster = start_cluster(edges=1)
    a, b, c = cluster.voters
    (edge,) = cluster.edges
    topic = Topic(cluster)
    topic.check_on([a, b])
    assert "is running" in run_recover(a, "--accept-data-loss").stderr
    c.kill()
    assert "nothing to recover" in run_recover(c, "--accept-data-loss").stderr
    topic.advance(a)
    for node in (a, b, edge):
        node.kill()
    replace_data_directory(b, None)

    preview = run_recover(a)
    assert preview.returncode != 0
    assert REF in preview.stdout and "What may be lost" in preview.stdout
    assert run_recover(a, "--accept-data-loss", "--replace").returncode == 0
    a.start()
    topic.check_on([a])
    topic.advance(a)

    shutil.rmtree(c.data_dir / "etcd")
    for node in (b, c):
        node.start(wait=False)
        wait_for_port(node)
        run_weir("admin", "--url", a.url, "member", "add", node.url)
    edge.start()
    a.kill()
    topic.check_on([b, c, edge])
    topic.advance(edge)
    clone = tmp_path / "clone.git"
    run_command(["git", "clone", "--mirror", c.get_repository_url(topic.repository), clone])
    run_command(["git", "fsck", "--full"], cwd=clone)
