"""`weir-server resume`: a majority serves after a power loss that one voter does not survive."""

import shutil
import socket
from pathlib import Path

import pytest
from support.packs import ZERO_ID, push_change
from support.programs import find_program, run_command
from support.voters import delete_markers, delete_position_file, get_etcd_port
from support.voters import get_membership_file, read_ref, replace_data_directory, wait_for_log_line
from support.waiting import wait_until

REF = "refs/heads/main"


def run_resume(node):
    command = [find_program("weir-server"), "resume", "--config", node.config]
    return run_command(command, check=False)


def push_commit(node, name, parent=ZERO_ID):
    return push_change(node.get_repository_url(name), REF, parent.encode(), parent)[0].id


def wait_for_ref(node, name):
    return wait_until(lambda: read_ref(node, name, REF), f"{node.name} answers")


def bind_etcd_port(voter):
    return socket.create_server(("127.0.0.1", get_etcd_port(voter)))


def start_waiting_voters(voters):
    offsets = [voter.log.stat().st_size for voter in voters]
    for voter in voters:
        voter.start(wait=False)
    for voter, offset in zip(voters, offsets):
        wait_for_log_line(voter, "every voter must report its log position", offset)


@pytest.mark.parametrize("voter_count", [3, 5])
def test_a_majority_resumes_with_every_push(start_cluster, git, tmp_path, voter_count):
    cluster = start_cluster(voters=voter_count, edges=1)
    name, majority = cluster.create_repository(), voter_count // 2 + 1
    survivors, dead_voters = cluster.voters[:majority], cluster.voters[majority:]
    tip = push_commit(survivors[0], name)
    assert all(wait_for_ref(voter, name) == tip for voter in cluster.voters)
    survivors[0].kill()  # Its log is current, but lacks the last push.
    tip = push_commit(dead_voters[0], name, tip)
    for voter in cluster.voters:
        voter.kill()
    delete_markers(cluster)
    start_waiting_voters(survivors)
    assert "`weir-server resume`" in survivors[0].log.read_text()

    for voter in survivors[:-1]:
        result = run_resume(voter)
        assert result.returncode == 0 and survivors[-1].name in result.stdout, result.stderr
    refusal = survivors[-1].send_request("GET", f"/{name}.git/info/refs?service=git-upload-pack")
    assert refusal.status == 503 and "`weir-server resume`" in refusal.text
    result = run_resume(survivors[-1])

    assert result.returncode == 0 and "A majority" in result.stdout, result.stderr
    assert all(wait_for_ref(node, name) == tip for node in survivors + cluster.edges)
    git.run("clone", "--mirror", survivors[0].get_repository_url(name), tmp_path / "clone")
    tip = push_commit(survivors[0], name, tip)
    assert run_resume(survivors[0]).returncode == 0
    for voter in dead_voters:
        voter.start()
        assert wait_for_ref(voter, name) == tip


@pytest.mark.parametrize(
    "evidence, message",
    [
        ("marker", "behind its continuity marker"),
        ("position file", "its position file"),
        ("state", "the last entry of its stored state"),
        ("copied files", "its membership file is a copy"),
        ("edge", "node edge1 has served log entry"),
        ("empty disk", "its disk has no log"),
    ],
)
def test_a_voter_with_an_old_disk_refuses(start_cluster, tmp_path, evidence, message):
    cluster = start_cluster(edges=1)
    (lagging, restored, dead), [edge] = cluster.voters, cluster.edges
    name = cluster.create_repository()
    tip = push_commit(dead, name)
    assert all(wait_for_ref(voter, name) == tip for voter in cluster.voters)
    lagging.stop()
    restored.stop()
    image = shutil.copytree(restored.data_dir, tmp_path / "image")
    restored.start()
    tip = push_commit(dead, name, tip)
    assert wait_for_ref(restored, name) == wait_for_ref(edge, name) == tip
    restored.wait_for_replication()  # Its stored state does not pass a segment that it lacks.
    for node in [restored, dead] + [edge] * (evidence != "edge"):
        node.stop()
    if evidence == "state":
        shutil.rmtree(image / "state")
        shutil.copytree(restored.data_dir / "state", image / "state")
    replace_data_directory(restored, None if evidence == "empty disk" else image)
    if evidence != "marker":
        delete_markers(cluster)
    if evidence != "position file":
        delete_position_file(restored)
    if evidence == "copied files":
        path = get_membership_file(restored)
        shutil.copy(path, f"{path}.copy")
        shutil.move(f"{path}.copy", path)
    start_waiting_voters([restored])
    lagging.start(wait=False)
    is_evidence_shared = evidence in ("edge", "position file")
    assert run_resume(lagging).returncode == (1 if is_evidence_shared else 0)

    result = run_resume(restored)

    assert result.returncode == 1 and message in result.stderr
    dead.start(wait=False)
    assert all(wait_for_ref(voter, name) == tip for voter in cluster.voters)


def test_an_edge_does_not_resume(start_cluster):
    result = run_resume(start_cluster(voters=1, edges=1).edges[0])
    assert result.returncode == 2 and "is an edge" in result.stderr


def test_a_lagging_voter_resumes_after_a_second_power_loss(start_cluster):
    cluster = start_cluster()
    (lagging, current, dead), name = cluster.voters, cluster.create_repository()
    tip = push_commit(dead, name)
    assert all(wait_for_ref(voter, name) == tip for voter in cluster.voters)
    lagging.stop()
    tip = push_commit(dead, name, tip)
    assert wait_for_ref(current, name) == tip
    current.stop()
    dead.stop()
    delete_markers(cluster)
    position_path = Path(f"{get_membership_file(lagging)}.position")
    own_record = position_path.read_bytes()
    # The other voters report, and cannot start their members before the second power loss.
    with bind_etcd_port(current), bind_etcd_port(dead):
        for voter in cluster.voters:
            voter.start(wait=False)
        wait_until(lambda: position_path.read_bytes() != own_record, "it copies a later position")
        for voter in cluster.voters:
            voter.kill()
    delete_markers(cluster)
    start_waiting_voters([lagging, current])

    for voter in (lagging, current):
        result = run_resume(voter)
        assert result.returncode == 0, result.stderr

    assert wait_for_ref(lagging, name) == tip


def test_old_voters_refuse_while_an_edge_has_a_later_history(start_cluster):
    cluster = start_cluster(edges=1)
    (recovered, *old_voters), [edge] = cluster.voters, cluster.edges
    name = cluster.create_repository()
    tip = push_commit(recovered, name)
    assert all(wait_for_ref(node, name) == tip for node in cluster.nodes)
    for node in cluster.nodes:
        node.stop()
    delete_markers(cluster)
    command = [find_program("weir-server"), "recover", "--config", recovered.config]
    run_command([*command, "--accept-data-loss", "--replace"])
    recovered.start()
    edge.start()
    tip = push_commit(recovered, name, tip)
    assert wait_for_ref(edge, name) == tip
    recovered.kill()
    start_waiting_voters(old_voters)

    for voter in old_voters:
        result = run_resume(voter)
        assert result.returncode == 1 and "edge1 is in a later history" in result.stderr
