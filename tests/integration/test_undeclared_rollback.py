"""The data disks of all voters are restored from images, and the other disks are kept."""

import shutil
import socket
from pathlib import Path

import pytest
from support import wait_until
from support.packs import push_change
from support.programs import find_program, run_command
from support.voters import (
    delete_markers,
    delete_position_file,
    get_etcd_port,
    get_membership_file,
    read_ref,
    replace_data_directory,
    wait_for_log_line,
)

MAIN = "refs/heads/main"


def stop_voters(cluster):
    for node in cluster.voters:
        node.stop()


def start_voters(cluster):
    for node in cluster.voters:
        node.start(wait=False)


def read_position_file(node):
    path = Path(f"{get_membership_file(node)}.position")
    return path.read_bytes() if path.exists() else None


def restore_images(cluster, directory):
    for node in cluster.voters:
        replace_data_directory(node, directory / node.name)
    delete_markers(cluster)


def save_images(cluster, directory):
    stop_voters(cluster)
    for node in cluster.voters:
        shutil.copytree(node.data_dir, directory / node.name)


@pytest.mark.parametrize("resolution", ["newest disks", "recovery"])
@pytest.mark.parametrize("voter_count", [1, 3])
def test_voters_refuse_a_log_that_went_back(start_cluster, tmp_path, voter_count, resolution):
    cluster = start_cluster(voters=voter_count)
    first_voter, name = cluster.voters[0], cluster.create_repository()
    first = push_change(cluster.get_url(name), MAIN, b"first")[0].id
    first_voter.wait_for_replication()
    save_images(cluster, tmp_path / "old")
    start_voters(cluster)
    for node in cluster.voters:
        node.wait_until_ready()
    second = push_change(cluster.get_url(name), MAIN, b"second", first)[0].id
    assert [read_ref(node, name, MAIN) for node in cluster.voters] == [second] * voter_count
    save_images(cluster, tmp_path / "new")

    restore_images(cluster, tmp_path / "old")
    start_voters(cluster)
    for node in cluster.voters:
        wait_for_log_line(node, "the log was rolled back: it lacks entry")
    assert "weir-server recover" in first_voter.log.read_text()
    assert not any(node.is_ready() for node in cluster.voters)
    stop_voters(cluster)

    if resolution == "recovery":
        arguments = ["recover", "--config", first_voter.config, "--accept-data-loss", "--replace"]
        run_command([find_program("weir-server"), *arguments])
        first_voter.start()
        assert read_ref(first_voter, name, MAIN) == first
    else:
        restore_images(cluster, tmp_path / "new")
        start_voters(cluster)
        first_voter.wait_until_ready()
        assert read_ref(first_voter, name, MAIN) == second


def test_the_position_file_of_one_voter_stops_all_voters(start_cluster, tmp_path):
    cluster = start_cluster(voters=3)
    (witness, *others), name = cluster.voters, cluster.create_repository()
    wait_until(
        lambda: all(name in str(node.call_admin("GET", "repositories")) for node in cluster.voters),
        "every voter has the repository",
    )
    save_images(cluster, tmp_path)
    start_voters(cluster)
    witness.wait_until_ready()
    push_change(witness.get_repository_url(name), MAIN, b"first")
    stop_voters(cluster)
    restore_images(cluster, tmp_path)
    for node in others:
        delete_position_file(node)
    record = read_position_file(witness)
    assert record is not None

    # A voter that finds a quorum copies no record. Without the witness's etcd member, a quorum
    # needs both other voters.
    with socket.create_server(("127.0.0.1", get_etcd_port(witness))):
        start_voters(cluster)
        wait_until(
            lambda: all(read_position_file(node) == record for node in others),
            "both other voters have stored the record",
        )

    for node in others:
        wait_for_log_line(node, "the log was rolled back: it lacks entry")
    assert not any(node.is_ready() for node in cluster.voters)
    stop_voters(cluster)
    assert [read_position_file(node) for node in others] == [record, record]
    # Only the others' copies remain. The witness must run too: a voter that was lagging has no
    # marker, and waits for the reports of all.
    delete_position_file(witness)
    offsets = [node.log.stat().st_size for node in others]
    start_voters(cluster)
    for node, offset in zip(others, offsets):
        wait_for_log_line(node, "the log was rolled back: it lacks entry", offset)
    assert not any(node.is_ready() for node in cluster.voters)


def test_a_new_cluster_keeps_the_position_record_of_the_earlier_one(start_cluster, tmp_path):
    cluster = start_cluster(voters=1)
    [voter], name = cluster.voters, cluster.create_repository()
    save_images(cluster, tmp_path)
    voter.start()
    push_change(cluster.get_url(name), MAIN, b"first")
    voter.stop()
    position_file = Path(f"{get_membership_file(voter)}.position")
    record = position_file.read_bytes()
    replace_data_directory(voter, None)
    delete_markers(cluster)
    voter.start()
    voter.stop()
    assert position_file.read_bytes() != record
    restore_images(cluster, tmp_path)

    for _ in range(2):
        offset = voter.log.stat().st_size
        voter.start(wait=False)
        wait_for_log_line(voter, "the log was rolled back: it lacks entry", offset)
        assert not voter.is_ready()
        voter.stop()


@pytest.mark.parametrize("is_stopped", [False, True])
def test_voters_use_data_that_appears_after_their_start(start_cluster, tmp_path, is_stopped):
    """A rename stands for the late mount of each data volume."""
    cluster = start_cluster(voters=3)
    name = cluster.create_repository()
    tip = push_change(cluster.get_url(name), MAIN, b"first")[0].id
    wait_until(
        lambda: all(read_ref(node, name, MAIN) == tip for node in cluster.voters),
        "every voter has the push",
    )
    stop_voters(cluster)
    start_voters(cluster)  # RocksDB writes a table file when it opens the state.
    for node in cluster.voters:
        node.wait_until_ready()
    stop_voters(cluster)
    for node in cluster.voters:
        assert list(node.data_dir.glob("state/*.sst"))
        node.data_dir.rename(tmp_path / node.name)
    delete_markers(cluster)
    offsets = [node.log.stat().st_size for node in cluster.voters]
    start_voters(cluster)
    for node, offset in zip(cluster.voters, offsets):
        wait_for_log_line(node, "serves as voter", offset)
        wait_for_log_line(node, "is mounted, or stop this voter and then restore it", offset)

    for node in cluster.voters:
        node.pause()
    offsets = [node.log.stat().st_size for node in cluster.voters]
    for node in cluster.voters:
        node.data_dir.rename(tmp_path / f"{node.name}.hidden")
        (tmp_path / node.name).rename(node.data_dir)
    for node in cluster.voters:
        node.resume()
    if is_stopped:
        stop_voters(cluster)
        start_voters(cluster)
    else:
        for node, offset in zip(cluster.voters, offsets):
            wait_for_log_line(node, "serves as voter", offset)

    for node in cluster.voters:
        node.wait_until_ready()
        assert wait_until(lambda: read_ref(node, name, MAIN), "the voter is current") == tip
        assert not (node.data_dir / "state.damaged").exists()


@pytest.mark.parametrize("is_third_ahead", [False, True])
def test_a_voter_rejoins_after_an_abandoned_recovery(start_cluster, tmp_path, is_third_ahead):
    cluster = start_cluster(voters=3)
    voter, name = cluster.voters[0], cluster.create_repository()
    first = push_change(cluster.get_url(name), MAIN, b"first")[0].id
    voter.wait_for_replication()
    save_images(cluster, tmp_path)
    if is_third_ahead:
        third = cluster.voters[2]
        start_voters(cluster)
        for node in cluster.voters:
            node.wait_until_ready()
        first = push_change(third.get_repository_url(name), MAIN, b"second", first)[0].id
        stop_voters(cluster)
        shutil.rmtree(tmp_path / third.name)
        shutil.copytree(third.data_dir, tmp_path / third.name)
    arguments = ["recover", "--config", voter.config, "--accept-data-loss", "--replace"]
    run_command([find_program("weir-server"), *arguments])
    voter.start()
    voter.stop()

    restore_images(cluster, tmp_path)
    start_voters(cluster)
    for node in cluster.voters:
        node.wait_until_ready()
    assert read_ref(voter, name, MAIN) == first


@pytest.mark.parametrize("lagging_disk", ["image", "empty"])
def test_a_lagging_voter_rejoins_after_an_abandoned_recovery(start_cluster, tmp_path, lagging_disk):
    """The recovered voter's log is ahead of the second voter's, so it joins the first quorum."""
    cluster = start_cluster(voters=3)
    (voter, lagging, third), name = cluster.voters, cluster.create_repository()
    first = push_change(cluster.get_url(name), MAIN, b"first")[0].id
    wait_until(lambda: read_ref(lagging, name, MAIN) == first, "the second voter is current")
    lagging.stop()
    second = push_change(cluster.get_url(name), MAIN, b"second", first)[0].id
    voter.stop()
    image = shutil.copytree(voter.data_dir, tmp_path / "image")
    voter.start()
    tip = push_change(cluster.get_url(name), MAIN, b"third", second)[0].id
    third.stop()
    voter.stop()
    arguments = ["recover", "--config", voter.config, "--accept-data-loss", "--replace"]
    run_command([find_program("weir-server"), *arguments])
    voter.start()
    voter.stop()

    replace_data_directory(voter, image)
    if lagging_disk == "empty":
        replace_data_directory(lagging, None)
    delete_markers(cluster)
    start_voters(cluster)

    for node in cluster.voters:
        node.wait_until_ready()
    assert [read_ref(node, name, MAIN) for node in cluster.voters] == [tip] * 3
