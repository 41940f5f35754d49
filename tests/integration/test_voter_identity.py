"""A voter runs only on its own log, and only in its own cluster."""

import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from support import run_weir, wait_until
from support.packs import push_change
from support.voters import delete_position_file
from support.voters import copy_data_directory, delete_markers, get_membership_file, read_ref
from support.voters import replace_data_directory, start_new_voter, wait_for_log_line

MAIN = "refs/heads/main"


def run_member(node, *arguments):
    return run_weir("admin", "--url", node.url, "member", *arguments, check=False)


@pytest.mark.parametrize("disk", ["empty", "old"])
@pytest.mark.parametrize("has_membership_file", [True, False])
def test_founder_of_a_grown_cluster_does_not_go_on_alone(
    start_cluster, tmp_path, disk, has_membership_file
):
    """Its configuration lists only itself."""
    cluster = start_cluster(voters=1)
    [founder], name = cluster.voters, cluster.create_repository()
    image = copy_data_directory(founder, tmp_path / "image") if disk == "old" else None
    for _ in range(2):
        assert run_member(founder, "add", start_new_voter(cluster).url).returncode == 0
    others = cluster.voters[1:]
    tip = push_change(cluster.get_url(name), MAIN, b"first")[0].id
    founder.kill()
    replace_data_directory(founder, image)
    delete_markers(cluster)
    if not has_membership_file:
        get_membership_file(founder).unlink()
        delete_position_file(founder)
    for node in others:
        node.pause()
    offset = founder.log.stat().st_size

    founder.start(wait=not has_membership_file)
    if has_membership_file:
        wait_for_log_line(founder, "the disk may be empty or old", offset)
    for node in others:
        node.resume()

    if has_membership_file:
        founder.wait_until_ready()
        assert read_ref(founder, name, MAIN) == tip
    else:
        wait_for_log_line(founder, "has started alone", offset)
        assert founder.send_request("GET", "/readyz").status == 503
        record = get_membership_file(founder)
        position_file = record.with_name(f"{record.name}.position")
        wait_until(lambda: not position_file.exists(), "the position of the fork is discarded")
    assert wait_until(lambda: read_ref(others[0], name, MAIN), "the others answer") == tip


def test_a_lone_voter_with_a_copied_membership_file_waits_until_it_is_deleted(
    start_cluster, tmp_path
):
    cluster = start_cluster(voters=1)
    [voter], name = cluster.voters, cluster.create_repository()
    tip = push_change(cluster.get_url(name), MAIN, b"first")[0].id
    membership_file = get_membership_file(voter)
    wait_until(membership_file.exists, "the voter writes the file")
    voter.stop()
    shutil.move(shutil.copy2(membership_file, tmp_path / "copy"), membership_file)
    delete_markers(cluster)

    voter.start(wait=False)
    wait_for_log_line(voter, "is a copy")
    membership_file.unlink()

    voter.wait_until_ready()
    assert read_ref(voter, name, MAIN) == tip


def test_voters_start_if_only_the_membership_file_has_the_second_voter(start_cluster, tmp_path):
    """A power loss just after `member add` leaves both stored states behind the etcd logs."""
    cluster = start_cluster(voters=1)
    [founder], name = cluster.voters, cluster.create_repository()
    tip = push_change(cluster.get_url(name), MAIN, b"first")[0].id
    founder.stop()
    old_state = shutil.copytree(founder.data_dir / "state", tmp_path / "state")
    founder.start()
    second = start_new_voter(cluster)
    assert run_member(founder, "add", second.url).returncode == 0
    membership_file = get_membership_file(founder)
    wait_until(lambda: second.url.encode() in membership_file.read_bytes(), "the file is updated")
    for node in (founder, second):
        node.kill()
        shutil.rmtree(node.data_dir / "state")
    shutil.copytree(old_state, founder.data_dir / "state")
    delete_markers(cluster)

    for node in (founder, second):
        node.start(wait=False)

    for node in (founder, second):
        node.wait_until_ready()
        assert read_ref(node, name, MAIN) == tip


def test_the_last_voter_of_a_reduced_cluster_reboots_unattended(start_cluster):
    cluster = start_cluster(voters=2)
    (last, removed), name = cluster.voters, cluster.create_repository()
    tip = push_change(cluster.get_url(name), MAIN, b"first")[0].id
    assert run_member(last, "remove", removed.name).returncode == 0
    for node in cluster.voters:
        node.stop()
    delete_markers(cluster)

    last.start()

    assert read_ref(last, name, MAIN) == tip


def test_a_copy_of_another_voters_directory_is_refused(start_cluster):
    cluster = start_cluster()
    (copier, original, _), name = cluster.voters, cluster.create_repository()
    copier.kill()
    original.stop()
    replace_data_directory(copier, None)
    shutil.copytree(original.data_dir, copier.data_dir)

    copier.start(wait=False)
    wait_for_log_line(copier, f"belongs to voter '{original.name}'")
    original.start()

    tip = push_change(original.get_repository_url(name), MAIN, b"first")[0].id
    copier.stop()
    shutil.rmtree(copier.data_dir / "etcd")
    copier.start()
    assert read_ref(copier, name, MAIN) == tip


def test_a_dead_learner_does_not_keep_a_rebooted_voter_out(start_cluster, tmp_path):
    cluster = start_cluster()
    (first, rebooted, _), name = cluster.voters, cluster.create_repository()
    learner = start_new_voter(cluster)
    program = tmp_path / "idle-etcd"
    program.write_text('#!/bin/sh\n[ "$1" = --version ] && exec etcd --version\nexec sleep 600\n')
    program.chmod(0o755)
    learner.stop()
    text = learner.config.read_text()
    learner.config.write_text(text.replace("[etcd]", f"[etcd]\nprogram = '{program}'"))
    offset = learner.log.stat().st_size
    learner.start(wait=False)
    wait_for_log_line(learner, "weir admin member add", offset)
    with ThreadPoolExecutor() as pool:
        pool.submit(run_member, rebooted, "add", learner.url)
        wait_for_log_line(learner, "joining etcd as a new member")
        learner.kill()
        rebooted.kill()
        replace_data_directory(rebooted, None)
        url = first.get_repository_url(name)
        tip = push_change(url, MAIN, b"first")[0].id

        rebooted.start()

        assert read_ref(rebooted, name, MAIN) == tip
        cluster.stop()  # Ends the command, which waits for the learner.


def test_a_removal_that_would_stop_the_cluster_is_refused(start_cluster):
    cluster = start_cluster()
    (first, second, dead), name = cluster.voters, cluster.create_repository()
    dead.kill()

    assert "would remain are healthy" in run_member(first, "remove", second.name, "--force").stderr

    push_change(first.get_repository_url(name), MAIN, b"first")
    assert run_member(first, "remove", dead.name, "--force").returncode == 0


def test_voters_without_the_object_store_do_not_count_as_holding_the_data(start_project):
    project = start_project(voters=1)
    [first] = project.cluster.voters
    project.offload_file()
    second = start_new_voter(project.cluster)
    full_config = second.config.read_text()
    sections = full_config.split("\n\n")

    def restart_second(has_store):
        kept = [text for text in sections if has_store or "[object_store]" not in text]
        second.stop()
        second.config.write_text("\n\n".join(kept))
        offset = second.log.stat().st_size
        second.start(wait=False)
        wait_for_log_line(second, "serves as voter", offset)

    restart_second(has_store=False)
    assert "no [object_store] table" in run_member(first, "add", second.url).stderr
    restart_second(has_store=True)
    assert run_member(first, "add", second.url).returncode == 0
    restart_second(has_store=False)
    second.wait_until_ready()
    assert "no [object_store] table" in run_member(second, "remove", first.name).stderr
