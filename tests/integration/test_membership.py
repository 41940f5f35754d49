"""Adding, removing and replacing nodes while pushes continue."""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from support.packs import ZERO_ID, push_change
from support.programs import run_command, run_weir
from support.voters import (
    delete_markers,
    find_leader,
    read_ref,
    replace_data_directory,
    start_new_voter,
    wait_for_log_line,
)

REF = "refs/heads/topic"


def run_member(node, *arguments):
    """Returns the names of the members after `weir admin member`, which must all be active."""
    result = run_weir("--json", "admin", "--url", node.url, "member", *arguments)
    members = json.loads(result.stdout)["members"]
    assert {member["phase"] for member in members} == {"active"}
    return {member["name"] for member in members}


def push_until(url, is_done):
    value = ZERO_ID
    while not is_done.wait(0.01):
        value = push_change(url, REF, value.encode(), value)[0].id
    return value


def test_all_founding_voters_are_replaced_and_no_push_fails(start_cluster, tmp_path):
    cluster = start_cluster(edges=1)
    founders = cluster.voters
    (edge,) = cluster.edges
    repository = cluster.create_repository()
    is_done = threading.Event()
    with ThreadPoolExecutor() as pool:
        pusher = pool.submit(push_until, edge.get_repository_url(repository), is_done)
        try:
            for _ in range(2):
                names = run_member(edge, "add", start_new_voter(cluster).url)
            assert len(names) == 6
            for node in sorted(founders[:2], key=lambda node: node is not find_leader(cluster)):
                assert node.name not in run_member(node, "remove", node.name)
                node.stop()
            names = run_member(edge, "replace", founders[2].name, start_new_voter(cluster).url)
            founders[2].stop()
        finally:
            is_done.set()
    successors = cluster.voters[3:]
    assert names == {node.name for node in [*successors, edge]}

    # Their configurations name only the founders, so the cluster has to find them.
    for node in (successors[1], edge):
        node.kill()
        replace_data_directory(node, None)
        node.start()
    run_member(edge, "add", successors[1].url)  # Returns when the voter holds all data again.
    successors[0].kill()
    assert read_ref(successors[1], repository, REF) == pusher.result()
    clone = tmp_path / "clone.git"
    run_command(["git", "clone", "--mirror", successors[2].get_repository_url(repository), clone])
    run_command(["git", "fsck", "--full"], cwd=clone)


def test_second_voter_that_crashes_at_its_promotion_starts_again(start_cluster):
    """The log lists it as joining, but etcd already needs it for a quorum."""
    cluster = start_cluster(voters=1)
    (first,) = cluster.voters
    second = start_new_voter(cluster)
    with ThreadPoolExecutor() as pool:
        pool.submit(run_weir, "admin", "--url", first.url, "member", "add", second.url, check=False)
        wait_for_log_line(first, "promoted the etcd member")
        second.kill()
        delete_markers(cluster)
        second.start()
    assert run_member(first, "add", second.url) == {first.name, second.name}


def test_dead_nodes_are_removed_but_never_at_the_cost_of_the_quorum(start_cluster):
    cluster = start_cluster(edges=1)
    a, b, c = cluster.voters
    (edge,) = cluster.edges
    c.kill()
    edge.kill()
    for arguments, expected_error in [
        (["remove", b.name], c.name),
        (["remove", "stranger"], "no member 'stranger'"),
        (["add", c.url], "start it first"),
    ]:
        result = run_weir("admin", "--url", a.url, "member", *arguments, check=False)
        assert result.returncode != 0 and expected_error in result.stderr
    assert run_member(a, "list") == {node.name for node in cluster.nodes}

    run_member(a, "remove", edge.name)
    assert run_member(a, "replace", c.name, start_new_voter(cluster).url) == {
        a.name,
        b.name,
        "voter4",
    }


def test_replacement_needs_a_new_voter_and_can_be_resumed(start_cluster):
    cluster = start_cluster(edges=1)
    a, b, c = cluster.voters
    (edge,) = cluster.edges
    for node in (c, b, edge):
        arguments = ["admin", "--url", a.url, "member", "replace", c.name, node.url]
        assert "is not a new voter" in run_weir(*arguments, check=False).stderr
        assert c.name in run_member(a, "list")

    successor = start_new_voter(cluster)
    run_member(a, "add", successor.url)
    names = run_member(a, "replace", c.name, successor.url)
    assert names == {a.name, b.name, successor.name, edge.name}


def test_a_removal_repeats_its_checks_after_another_removal(start_cluster):
    cluster = start_cluster()
    run_member(cluster.voters[0], "add", start_new_voter(cluster).url)
    leader = find_leader(cluster)
    paused, first, second = (node for node in cluster.voters if node is not leader)

    def remove_voter(node, delay_seconds):
        time.sleep(delay_seconds)
        arguments = ["member", "remove", node.name, "--force"]
        return run_weir("admin", "--url", leader.url, *arguments, check=False).returncode

    # Each command waits 5 s for the paused voter. The first removal ends during that wait of the
    # second, after the first voter has answered it. In no order may both succeed.
    paused.pause()
    try:
        with ThreadPoolExecutor() as pool:
            exit_codes = list(pool.map(remove_voter, [first, second], [0, 4]))
    finally:
        paused.resume()

    assert any(exit_codes)
