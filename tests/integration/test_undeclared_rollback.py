"""The data disks of all voters are restored from images, and the other disks are kept."""

import shutil

import pytest
from support import wait_until
from support.packs import push_change
from support.programs import find_program, run_command
from support.voters import delete_markers, read_ref, replace_data_directory, wait_for_log_line

MAIN = "refs/heads/main"


def stop_voters(cluster):
    for node in cluster.voters:
        node.stop()


def start_voters(cluster):
    for node in cluster.voters:
        node.start(wait=False)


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
    wait_until(
        lambda: first_voter.call_admin("GET", "status")["under_replicated_bytes"] == 0,
        "every voter has the push",
    )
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


def test_a_voter_rejoins_after_an_abandoned_recovery(start_cluster, tmp_path):
    cluster = start_cluster(voters=3)
    voter, name = cluster.voters[0], cluster.create_repository()
    first = push_change(cluster.get_url(name), MAIN, b"first")[0].id
    wait_until(
        lambda: voter.call_admin("GET", "status")["under_replicated_bytes"] == 0,
        "every voter has the push",
    )
    save_images(cluster, tmp_path)
    arguments = ["recover", "--config", voter.config, "--accept-data-loss", "--replace"]
    run_command([find_program("weir-server"), *arguments])
    voter.start()
    voter.stop()

    restore_images(cluster, tmp_path)
    start_voters(cluster)
    for node in cluster.voters:
        node.wait_until_ready()
    assert read_ref(voter, name, MAIN) == first
