"""A log that goes back, or whose only surviving voter lacks some of its segments."""

import random
import shutil
import socket
import subprocess

import pytest
from support import run_weir, wait_until
from support.packs import ZERO_ID, encode_pack, encode_push, make_change, post_push, push_change
from support.programs import find_program, is_sanitized, make_clock_environment, run_command
from support.programs import make_environment
from support.voters import delete_markers, fail_segment_writes, read_ref, replace_data_directory
from support.voters import copy_data_directory, find_leader, get_membership_file
from support.voters import delete_position_file, get_etcd_port, start_new_voter, wait_for_log_line

MAIN = "refs/heads/main"
MEBIBYTE = 1 << 20


def run_recover(node, *arguments):
    command = [find_program("weir-server"), "recover", "--config", node.config, *arguments]
    return run_command(command, check=False)


def add_former_voter(survivor, voter):
    shutil.rmtree(voter.data_dir / "etcd")
    offset = voter.log.stat().st_size
    voter.start(wait=False)
    wait_for_log_line(voter, "serves as voter", offset)
    return run_weir("admin", "--url", survivor.url, "member", "add", voter.url, check=False)


def check_clone(git, url, path, expected_commit):
    clone = git.clone(url, path)
    clone.run("fsck", "--full")
    assert clone.resolve_revision() == expected_commit


def replace_by_tail(segment):
    """Leaves what a voter has of a segment that it has not copied yet."""
    content = segment.read_bytes()
    tail_offset = int.from_bytes(content[-48:-40], "big")
    segment.with_suffix(".tail").write_bytes(content[tail_offset:])
    segment.unlink()


def lose_quorum_before_a_segment_arrives(cluster, name):
    """The first voter gets the log entry of a second push, but not its segment."""
    survivor, *others = cluster.voters
    url = cluster.get_url(name, 1)
    first = push_change(url, MAIN, b"first")[0].id
    survivor.wait_for_replication()
    with fail_segment_writes(survivor):
        second = push_change(url, MAIN, b"second", first)[0].id
        cluster.create_repository("later")  # Through the survivor, which has then applied the push.
        for node in others:
            node.kill()
        survivor.stop()
    return first, second


@pytest.mark.parametrize("is_second_recovery", [False, True])
def test_an_absent_segment_costs_only_the_last_changes_of_its_repository(
    start_cluster, git, tmp_path, is_second_recovery
):
    cluster = start_cluster()
    survivor, name = cluster.voters[0], cluster.create_repository()
    first, _ = lose_quorum_before_a_segment_arrives(cluster, name)
    assert "--drop-absent-segments rolls it back" in run_recover(survivor).stdout
    later_refs = {}
    if is_second_recovery:
        assert run_recover(survivor, "--accept-data-loss", "--replace").returncode == 0
        survivor.start()
        later_refs[MAIN] = push_change(cluster.get_url("later"), MAIN, b"later")[0].id
        survivor.stop()

    options = ["--accept-data-loss", "--replace", "--drop-absent-segments"]
    assert run_recover(survivor, *options).returncode == 0
    survivor.start()

    assert read_ref(survivor, name, MAIN) == first
    assert git.list_remote_refs(cluster.get_url("later")) == later_refs
    second = push_change(cluster.get_url(name), MAIN, b"second", first)[0].id
    check_clone(git, cluster.get_url(name), tmp_path / "clone", second)


def test_a_former_voter_supplies_an_absent_segment(start_cluster, git, tmp_path):
    cluster = start_cluster()
    survivor, name = cluster.voters[0], cluster.create_repository()
    _, second = lose_quorum_before_a_segment_arrives(cluster, name)

    assert run_recover(survivor, "--accept-data-loss", "--replace").returncode == 0
    survivor.start()
    assert add_former_voter(survivor, cluster.voters[1]).returncode == 0

    check_clone(git, cluster.get_url(name), tmp_path / "clone", second)


def push_until_merged(voter, name, segment_names):
    for index in range(1, 12):
        content = random.Random(index).randbytes(2 * MEBIBYTE)
        push_change(voter.get_repository_url(name), f"refs/heads/{index}", content)

    def is_merged():
        return not segment_names & {path.name for path in voter.list_segment_files()}

    wait_until(is_merged, "a merge replaces the segments")


def wait_for_import(voter):
    wait_for_log_line(voter, "lost segments of repository")


@pytest.mark.parametrize("local_part", ["tail", "nothing"])
def test_the_output_of_an_abandoned_merge_replaces_a_lost_segment(
    start_cluster, git, tmp_path, local_part
):
    cluster = start_cluster(retention="20s")
    (survivor, ahead, lost), name = cluster.voters, cluster.create_repository()
    url = cluster.get_url(name, 1)
    first = push_change(url, MAIN, random.Random(0).randbytes(2 * MEBIBYTE))[0].id
    [segment_name] = [path.name for path in ahead.list_segment_files()]
    second = push_change(url, MAIN, b"second", first)[0].id
    survivor.wait_for_replication()
    survivor.stop()
    [segment] = [path for path in survivor.list_segment_files() if path.name == segment_name]
    replace_by_tail(segment) if local_part == "tail" else segment.unlink()
    push_until_merged(ahead, name, {segment_name})
    ahead.kill()
    lost.kill()
    assert run_recover(survivor, "--accept-data-loss", "--replace").returncode == 0
    survivor.start()

    add_former_voter(survivor, ahead)
    wait_for_import(ahead)

    survivor.wait_for_replication()
    third = push_change(cluster.get_url(name), MAIN, b"third", second)[0].id
    for index in range(2):
        assert git.list_remote_refs(cluster.get_url(name, index))[MAIN] == third
        check_clone(git, cluster.get_url(name, index), tmp_path / f"clone-{index}", third)


def test_files_outside_the_catalog_replace_the_lost_segments_of_a_chunked_blob(
    start_cluster, git, tmp_path
):
    cluster = start_cluster(voters=1)
    [voter], name = cluster.voters, cluster.create_repository()
    content = random.Random(0).randbytes(6 * MEBIBYTE)
    commit = push_change(cluster.get_url(name), MAIN, content)[0].id
    lost_segments = set(voter.list_segment_files())
    push_change(cluster.get_url(cluster.create_repository("other")), MAIN, content)
    voter.stop()
    [directory] = {path.parent for path in lost_segments}
    for path in set(voter.list_segment_files()) - lost_segments:
        shutil.copy(path, directory)
    for path in lost_segments:
        path.unlink()
    assert run_recover(voter, "--accept-data-loss", "--replace").returncode == 0

    voter.start(wait=False)
    wait_for_import(voter)

    check_clone(git, cluster.get_url(name), tmp_path / "clone", commit)


def test_a_voter_that_was_ahead_keeps_its_files_while_a_segment_is_lost(start_cluster):
    cluster = start_cluster(retention="20s")
    (survivor, ahead, lost), name = cluster.voters, cluster.create_repository()
    url, content = cluster.get_url(name, 1), random.Random(0).randbytes(2 * MEBIBYTE)
    push_change(url, MAIN, content)
    survivor.wait_for_replication()
    survivor.stop()
    [segment] = survivor.list_segment_files()
    replace_by_tail(segment)
    push_until_merged(ahead, name, {segment.name})
    ahead.kill()
    lost.kill()
    copies = [path for path in ahead.list_segment_files() if content[:64] in path.read_bytes()]
    for path in copies:
        path.write_bytes(path.read_bytes().replace(content[:64], bytes(64)))
    assert run_recover(survivor, "--accept-data-loss", "--replace").returncode == 0
    survivor.start()
    assert segment.stem in add_former_voter(survivor, ahead).stderr
    wait_for_log_line(ahead, "replace no lost segment")

    # The removal of later files shows that the cleaner has had its turn.
    for index in range(20):
        push_change(url, f"refs/heads/later-{index}", b"later %d" % index)
    wait_until(lambda: ahead.get_metric("weir_removed_segments_total"), "files are removed")
    assert any(path.exists() for path in copies)


def test_an_edge_serves_new_objects_after_an_undeclared_rollback(start_cluster, git, tmp_path):
    cluster = start_cluster(voters=1, edges=1)
    (voter, edge), name = cluster.nodes, cluster.create_repository()
    url = cluster.get_url(name)
    first = push_change(url, MAIN, b"first")[0].id
    voter.stop()
    image = shutil.copytree(voter.data_dir, tmp_path / "image")
    voter.start()
    for index in range(3):
        push_change(url, f"refs/heads/lost-{index}", b"lost %d" % index)
    edge.wait_until_ready()  # If it lagged when the voter stopped, it starts again by itself.
    git.clone(cluster.get_url(name, 1), tmp_path / "before")
    voter.stop()
    edge_sequence = edge.get_metric("weir_log_applied_sequence")
    edge.pause()
    replace_data_directory(voter, image)
    delete_markers(cluster)
    delete_position_file(voter)
    voter.start()
    second = push_change(url, MAIN, b"second", first)[0].id
    while voter.get_metric("weir_log_applied_sequence") <= edge_sequence:
        cluster.create_repository()
    voter.stop()  # The next process has no earlier entries, so the edge gets a snapshot.
    voter.start()
    edge.resume()
    edge.wait_until_ready()

    assert read_ref(edge, name, MAIN) == second
    check_clone(git, cluster.get_url(name, 1), tmp_path / "after", second)


def recover_first_voter(cluster):
    for node in cluster.voters:
        node.stop()
    assert run_recover(cluster.voters[0], "--accept-data-loss", "--replace").returncode == 0


def start_old_voters(voters):
    """Starts them with their etcd data, against the runbook."""
    offsets = [node.log.stat().st_size for node in voters]
    for node in voters:
        node.start(wait=False)
    for node, offset in zip(voters, offsets):
        wait_for_log_line(node, "serves as voter", offset)


def start_without_etcd(voter):
    """Starts `voter`, whose etcd port the caller has bound."""
    offset = voter.log.stat().st_size
    voter.start(wait=False)
    for text in ("serves as voter", "Address already in use"):
        wait_for_log_line(voter, text, offset)


def check_push_is_refused(node, name):
    objects = make_change(node.name.encode())
    body = encode_push([(ZERO_ID, objects[0].id, "refs/heads/late")], encode_pack(objects))
    text = post_push(node.get_repository_url(name), body).text
    assert "ok refs/heads/late" not in text
    assert "'weir-server recover' has replaced the cluster" in text and "delete nothing" in text


@pytest.mark.parametrize("are_old_voters_first", [False, True])
def test_old_voters_that_reach_the_recovered_one_accept_no_push(
    start_cluster, git, tmp_path, are_old_voters_first
):
    cluster = start_cluster()
    (survivor, *others), name = cluster.voters, cluster.create_repository()
    tip = push_change(cluster.get_url(name), MAIN, b"first")[0].id
    survivor.wait_for_replication()
    recover_first_voter(cluster)
    if are_old_voters_first:
        start_old_voters(others)
        others[0].wait_until_ready()
        survivor.start()
        for node in others:
            wait_for_log_line(node, "has replaced the cluster")
    else:
        survivor.start()
        start_old_voters(others)
    for node in others:
        check_push_is_refused(node, name)
    nodes = {node["name"]: node for node in others[0].call_admin("GET", "status")["nodes"]}
    assert nodes[survivor.name]["state"] == "not_ready"
    assert "another history" in run_weir("admin", "--url", others[0].url, "status").stdout

    for node in cluster.voters:
        node.stop()
    start_old_voters(others)
    check_push_is_refused(others[0], name)

    survivor.start()
    for node in others:
        node.stop()
        assert add_former_voter(survivor, node).returncode == 0
    tip = push_change(cluster.get_url(name, 1), MAIN, b"second", tip)[0].id
    check_clone(git, cluster.get_url(name, 2), tmp_path / "clone", tip)


@pytest.mark.parametrize("recovery", ["same URL", "new URL", "declared clone", "only new URLs"])
def test_old_voters_that_reach_only_the_bucket_stop_for_a_replacement(start_project, recovery):
    project = start_project()
    survivor, *others = project.cluster.voters
    project.offload_file()
    prefix = "writers%2F" + project.get_status()["object_store"]["cluster_id"]
    for node in project.cluster.voters:
        node.stop()
    if recovery == "new URL":
        new_url = survivor.url.replace("127.0.0.1", "127.0.0.2")
        survivor.config.write_text(survivor.config.read_text().replace(survivor.url, new_url))
    if recovery == "only new URLs":
        for node in project.cluster.voters:
            new_url = node.url.replace("127.0.0.1", "127.0.0.2")
            survivor.config.write_text(survivor.config.read_text().replace(node.url, new_url))
    option = "--clone" if recovery == "declared clone" else "--replace"
    result = run_recover(survivor, "--accept-data-loss", option)
    assert result.returncode == 0
    assert all((node.url in result.stdout) == (recovery != "declared clone") for node in others)
    store_writer_token(project, survivor, prefix)
    survivor.stop()

    start_old_voters(others)

    for node in others:
        if recovery == "declared clone":
            node.wait_until_ready()
            push_change(node.get_repository_url(project.name), f"refs/heads/{node.name}", b"new")
        else:
            check_push_is_refused(node, project.name)


@pytest.mark.parametrize("option", ["--replace", "--clone"])
def test_a_replacement_announces_itself_to_a_voter_that_its_image_lacks(
    start_cluster, tmp_path, option
):
    """There is no object store, and the current voter has no URL of the recovered one."""
    cluster = start_cluster(voters=1)
    [founder], name = cluster.voters, cluster.create_repository()
    founder.stop()
    image = shutil.copytree(founder.data_dir, tmp_path / "image")
    founder.start()
    successor = start_new_voter(cluster)
    run_weir("admin", "--url", founder.url, "member", "add", successor.url)
    record = get_membership_file(founder)
    wait_until(lambda: successor.url.encode() in record.read_bytes(), "the file is updated")
    run_weir("admin", "--url", successor.url, "member", "remove", founder.name)
    founder.stop()
    replace_data_directory(founder, image)
    successor.stop()
    result = run_recover(founder, "--accept-data-loss", option)
    assert result.returncode == 0
    assert (successor.url in result.stdout) == (option == "--replace")

    successor.start()
    founder.start()

    if option == "--replace":
        wait_for_log_line(successor, "has replaced the cluster")
        check_push_is_refused(successor, name)
    else:
        push_change(successor.get_repository_url(name), MAIN, b"later")


def store_writer_token(project, voter, prefix):
    old_keys = set(project.proxy.store.list_keys(prefix))
    voter.start(wait=False)
    wait_until(lambda: set(project.proxy.store.list_keys(prefix)) - old_keys, "a writer token")


def test_a_recovery_requires_its_kind(start_cluster):
    cluster = start_cluster(voters=1)
    [voter] = cluster.voters
    voter.stop()

    result = run_recover(voter, "--accept-data-loss")

    assert result.returncode == 2 and "add --replace" in result.stderr
    assert "With --replace" in result.stdout and "With --clone" in result.stdout
    assert not (voter.data_dir / "etcd.before-recovery").exists()


def test_a_recovery_names_the_cause_of_its_refusal(start_cluster, tmp_path):
    cluster = start_cluster(voters=1, edges=1)
    [voter], [edge] = cluster.voters, cluster.edges
    name = cluster.create_repository()
    tip = push_change(voter.get_repository_url(name), MAIN, b"content")[0].id

    def get_refusal(node, exit_code, *arguments):
        result = run_recover(node, "--accept-data-loss", "--replace", *arguments)
        assert result.returncode == exit_code, result.stderr
        return result.stderr

    assert f"'{voter.data_dir}' is running" in get_refusal(voter, 1)
    edge.stop()
    voter.stop()
    assert "is an edge" in get_refusal(edge, 2)
    assert "--clone excludes --replace" in get_refusal(voter, 2, "--clone")
    assert "--config" in get_refusal(voter, 2, "--config", edge.config)
    moved_directory = voter.data_dir.rename(tmp_path / "moved")
    assert "is not an existing directory" in get_refusal(voter, 2)
    voter.data_dir.mkdir()
    assert "has no replicated state" in get_refusal(voter, 2)
    voter.data_dir.rmdir()
    moved_directory.rename(voter.data_dir)
    assert not (voter.data_dir / "etcd.before-recovery").exists()

    for _ in range(2):
        assert run_recover(voter, "--accept-data-loss", "--replace").returncode == 0
    voter.start()
    assert wait_until(lambda: read_ref(voter, name, MAIN), "the voter answers") == tip


def test_a_voter_that_an_earlier_release_has_suspended_stays_stopped(start_cluster):
    cluster = start_cluster(voters=1)
    [voter], name = cluster.voters, cluster.create_repository()
    voter.stop()
    (voter.data_dir / "etcd/suspended").write_text("object writers/1 of the object store")

    start_old_voters([voter])

    wait_for_log_line(voter, "as object writers/1 of the object store shows")
    check_push_is_refused(voter, name)


@pytest.mark.skipif(is_sanitized(), reason="libfaketime hangs inside a sanitizer's runtime")
def test_a_recovery_with_a_slow_clock_supersedes_those_in_the_bucket(start_project, tmp_path):
    project = start_project(voters=1, retention="4s")
    [voter] = project.cluster.voters
    project.offload_file()
    prefix = "writers%2F" + project.get_status()["object_store"]["cluster_id"]
    voter.stop()
    image = shutil.copytree(voter.data_dir, tmp_path / "image")
    assert run_recover(voter, "--accept-data-loss", "--replace").returncode == 0
    store_writer_token(project, voter, prefix)
    voter.stop()
    replace_data_directory(voter, image)
    get_membership_file(voter).unlink()
    (tmp_path / "offset").write_text("-2d")
    command = [find_program("weir-server"), "recover", "--config", voter.config, "--replace"]
    run_command([*command, "--accept-data-loss"], env=make_clock_environment(tmp_path / "offset"))

    voter.start()

    push_change(voter.get_repository_url(project.name), "refs/heads/later", b"later")


def test_a_clone_cannot_be_declared_the_replacement_of_its_original(start_cluster):
    cluster = start_cluster()
    survivor = cluster.voters[0]
    cluster.create_repository()
    for node in cluster.voters:
        node.stop()
    assert run_recover(survivor, "--accept-data-loss", "--clone").returncode == 0

    result = run_recover(survivor, "--accept-data-loss", "--replace")

    assert result.returncode != 0
    assert "cannot stop the original's voters" in result.stderr
    assert run_recover(survivor, "--accept-data-loss", "--clone").returncode == 0


def test_old_voters_whose_names_are_in_use_again_accept_no_push(start_cluster):
    cluster = start_cluster()
    (survivor, *others), name = cluster.voters, cluster.create_repository()
    tip = push_change(cluster.get_url(name), MAIN, b"first")[0].id
    survivor.wait_for_replication()
    recover_first_voter(cluster)
    survivor.start()
    for node in others:
        url = start_new_voter(cluster, reused_name=node.name).url
        run_weir("admin", "--url", survivor.url, "member", "add", url)

    start_old_voters(others)

    for node in others:
        body = encode_push([(ZERO_ID, tip, "refs/heads/copy")], encode_pack([]))
        assert "ok refs/heads/copy" not in post_push(node.get_repository_url(name), body).text
        check_push_is_refused(node, name)


@pytest.mark.parametrize(
    "scope", ["data disk", "machine's files", "machine's blocks", "all but the position file"]
)
def test_an_image_of_an_earlier_recovery_stops_no_other_voter(start_cluster, tmp_path, scope):
    """The image lists no other voter. With its membership file's inode, it starts alone."""
    starts_alone = scope == "machine's blocks"
    cluster = start_cluster()
    (survivor, *others), name = cluster.voters, cluster.create_repository()
    tip = push_change(cluster.get_url(name), MAIN, b"first")[0].id
    survivor.wait_for_replication()
    image, old_record = None, tmp_path / "membership"
    for _ in range(2):
        recover_first_voter(cluster)
        survivor.start()
        image = image or copy_data_directory(survivor, tmp_path / "image")
        if not old_record.exists():  # An image of the blocks keeps the inode.
            old_record.hardlink_to(get_membership_file(survivor))
        for node in others:
            assert add_former_voter(survivor, node).returncode == 0
    tip = push_change(cluster.get_url(name), MAIN, b"second", tip)[0].id
    survivor.kill()
    replace_data_directory(survivor, image)
    if starts_alone:
        old_record.replace(get_membership_file(survivor))
        delete_position_file(survivor)
    elif scope == "all but the position file":
        old_record.replace(get_membership_file(survivor))
    elif scope == "machine's files":
        shutil.move(shutil.copy2(old_record, tmp_path / "copy"), get_membership_file(survivor))
    delete_markers(cluster)
    offset = survivor.log.stat().st_size
    for node in others:
        node.pause()
    survivor.start(wait=starts_alone)
    if scope == "all but the position file":
        wait_for_log_line(survivor, "rolled back", offset)
        body = encode_push([(ZERO_ID, tip, "refs/heads/copy")], encode_pack([]))
        assert "rolled back" in post_push(survivor.get_repository_url(name), body).text
    elif not starts_alone:
        cause = "the disk may be empty or old" if scope == "data disk" else "is a copy"
        wait_for_log_line(survivor, cause, offset)

    for node in others:
        node.resume()

    if starts_alone or scope == "all but the position file":
        wait_for_log_line(survivor, "has replaced the cluster", offset)
        check_push_is_refused(survivor, name)
    else:
        survivor.wait_until_ready()
        assert read_ref(survivor, name, MAIN) == tip
    for node in others:
        tip = push_change(node.get_repository_url(name), MAIN, node.name.encode(), tip)[0].id
        assert not (node.data_dir / "etcd/superseded").exists()


def test_an_image_of_an_abandoned_later_recovery_stops_no_other_voter(start_cluster, tmp_path):
    cluster = start_cluster()
    (survivor, *others), name = cluster.voters, cluster.create_repository()
    for node in cluster.voters:
        node.stop()
    original = shutil.copytree(survivor.data_dir, tmp_path / "original")
    assert run_recover(survivor, "--accept-data-loss", "--replace").returncode == 0
    abandoned = shutil.copytree(survivor.data_dir, tmp_path / "abandoned")
    replace_data_directory(survivor, original)
    for node in cluster.voters:
        node.start(wait=False)
    survivor.wait_until_ready()
    record = get_membership_file(survivor)
    wait_until(lambda: record.read_bytes().count(others[0].url.encode()) == 2, "a new record")
    survivor.kill()
    replace_data_directory(survivor, abandoned)
    offset = survivor.log.stat().st_size

    survivor.start(wait=False)

    wait_for_log_line(survivor, "a recovery that was not run for this voter", offset)
    for node in others:
        node.restart()  # A voter asks the others at its start.
    push_change(others[0].get_repository_url(name), MAIN, b"first")


@pytest.mark.parametrize("is_other_machine", [False, True])
def test_the_recovery_of_an_image_stops_the_voters_of_later_histories(
    start_cluster, tmp_path, is_other_machine
):
    """The image is two recoveries behind. On another machine only the clock shows the order."""
    cluster = start_cluster()
    (survivor, *others), name = cluster.voters, cluster.create_repository()
    image = copy_data_directory(survivor, tmp_path / "image")
    for _ in range(2):
        recover_first_voter(cluster)
        survivor.start()
        for node in others:
            assert add_former_voter(survivor, node).returncode == 0
    for node in cluster.voters:
        node.stop()
    replace_data_directory(survivor, image)
    if is_other_machine:
        get_membership_file(survivor).unlink()
    assert run_recover(survivor, "--accept-data-loss", "--replace").returncode == 0
    survivor.start()
    tip = push_change(cluster.get_url(name), MAIN, b"first")[0].id

    start_old_voters(others)

    for node in others:
        check_push_is_refused(node, name)
        node.stop()
        assert add_former_voter(survivor, node).returncode == 0
        assert read_ref(node, name, MAIN) == tip


def test_voters_of_an_earlier_recovery_from_the_same_image_accept_no_push(start_cluster, tmp_path):
    cluster = start_cluster()
    (survivor, *others), name = cluster.voters, cluster.create_repository()
    push_change(cluster.get_url(name), MAIN, b"first")
    survivor.wait_for_replication()
    image = copy_data_directory(survivor, tmp_path / "image")
    recover_first_voter(cluster)
    survivor.start()
    for node in others:
        assert add_former_voter(survivor, node).returncode == 0
    for node in cluster.voters:
        node.stop()
    replace_data_directory(survivor, image)
    assert run_recover(survivor, "--accept-data-loss", "--replace").returncode == 0
    survivor.start()

    start_old_voters(others)

    for node in others:
        check_push_is_refused(node, name)
    push_change(cluster.get_url(name), "refs/heads/recovered", b"second")


@pytest.mark.parametrize("fault", ["none", "no state", "reboot of all", "no state, reboot of all"])
def test_a_voter_rejoins_from_an_image_that_predates_a_recovery(start_cluster, tmp_path, fault):
    """The image's Raft position is later than any of the new history."""
    cluster = start_cluster()
    (survivor, *others), name = cluster.voters, cluster.create_repository()
    for _ in range(3):  # Each election raises the Raft term.
        find_leader(cluster).restart()
    tip = push_change(cluster.get_url(name), MAIN, b"first")[0].id
    survivor.wait_for_replication()
    image = copy_data_directory(others[0], tmp_path / "image")
    recover_first_voter(cluster)
    survivor.start()
    for node in others:
        assert add_former_voter(survivor, node).returncode == 0
    others[0].kill()
    replace_data_directory(others[0], image)
    if "no state" in fault:
        shutil.rmtree(others[0].data_dir / "state")
    tip = push_change(cluster.get_url(name), MAIN, b"second", tip)[0].id
    if "reboot of all" in fault:
        for node in (survivor, others[1]):
            node.kill()
        delete_markers(cluster)
        start_old_voters([survivor, others[1]])

    others[0].start()

    assert wait_until(lambda: read_ref(others[0], name, MAIN), "the voter is current") == tip


@pytest.mark.parametrize("evidence", ["membership file", "third voter"])
def test_an_outdated_membership_stops_no_voter_that_was_added_later(
    start_cluster, tmp_path, evidence
):
    """The survivor's stored state trails its log, and lists no other voter."""
    cluster = start_cluster()
    (survivor, restored, third), name = cluster.voters, cluster.create_repository()
    tip = push_change(cluster.get_url(name), MAIN, b"first")[0].id
    survivor.wait_for_replication()
    recover_first_voter(cluster)
    image = shutil.copytree(restored.data_dir, tmp_path / "image")
    record = get_membership_file(restored)
    old_record = record.read_bytes() if record.exists() else b""
    survivor.start()
    outdated_image = copy_data_directory(survivor, tmp_path / "outdated")
    for node in (restored, third):
        assert add_former_voter(survivor, node).returncode == 0
    wait_until(lambda: record.exists() and record.read_bytes() != old_record, "a new record")
    for node in cluster.voters:
        node.stop()
    shutil.rmtree(survivor.data_dir / "state")
    shutil.copytree(outdated_image / "state", survivor.data_dir / "state")
    replace_data_directory(restored, image)
    delete_markers(cluster)

    # With its etcd port in use, a voter answers the others, but does not survey them.
    with socket.create_server(("127.0.0.1", get_etcd_port(survivor))):
        start_without_etcd(survivor)
        if evidence == "third voter":
            record.unlink()
            offset = third.log.stat().st_size
            third.start(wait=False)
            wait_for_log_line(third, "serves as voter", offset)
            wait_for_log_line(third, "every voter must report its log position", offset)
        restored.start(wait=False)
        wait_for_log_line(restored, "was from before a recovery, and has been renamed")
    if evidence == "membership file":
        third.start(wait=False)

    restored.wait_until_ready()
    assert wait_until(lambda: read_ref(restored, name, MAIN), "the voter is current") == tip


def test_the_marker_of_an_earlier_history_blocks_no_recovered_voter(start_cluster):
    """The survivor reboots after `member add`, and before the added voter has an etcd member."""
    cluster = start_cluster()
    (survivor, added, _), name = cluster.voters, cluster.create_repository()
    for index in range(20):  # The marker's commit index must pass that of the new history.
        tip = push_change(cluster.get_url(name), f"refs/heads/{index}", b"%d" % index)[0].id
    survivor.wait_for_replication()
    recover_first_voter(cluster)
    markers = set((cluster.directory / "runtime").glob("*.marker"))
    survivor.start()
    shutil.rmtree(added.data_dir / "etcd")
    with socket.create_server(("127.0.0.1", get_etcd_port(added))):
        start_without_etcd(added)
        command = [find_program("weir"), "admin", "--url", survivor.url, "member", "add", added.url]
        with subprocess.Popen(command, env=make_environment()) as process:
            try:
                record = get_membership_file(survivor)
                wait_until(lambda: record.read_bytes().count(added.url.encode()) == 2, "a record")
            finally:
                process.kill()
        survivor.kill()
        [marker] = set((cluster.directory / "runtime").glob("*.marker")) - markers
        marker.unlink()

    survivor.start()

    added.wait_until_ready()
    assert wait_until(lambda: read_ref(added, name, "refs/heads/19"), "the voter is current") == tip


def test_going_on_with_the_old_cluster(start_cluster):
    """Follows "Old voters" of docs/operators/operations.md."""
    cluster = start_cluster(edges=1)
    (survivor, *others), [edge] = cluster.voters, cluster.edges
    name = cluster.create_repository()
    tip = push_change(cluster.get_url(name), MAIN, b"first")[0].id
    survivor.wait_for_replication()
    edge.stop()
    recover_first_voter(cluster)
    survivor.start()
    edge.start()
    start_old_voters(others)
    for node in others:
        check_push_is_refused(node, name)

    for node in cluster.nodes:
        node.stop()
    shutil.rmtree(survivor.data_dir)
    shutil.rmtree(edge.data_dir / "state")
    for node in others:
        (node.data_dir / "etcd" / "superseded").unlink()
    for node in cluster.nodes:
        node.start(wait=False)
    for node in cluster.nodes:
        node.wait_until_ready()

    tip = push_change(cluster.get_url(name, 1), MAIN, b"second", tip)[0].id
    assert [read_ref(node, name, MAIN) for node in cluster.nodes] == [tip] * 4


def test_a_workspace_takes_no_refs_from_a_declared_clone(git, start_cluster, tmp_path):
    """The clone has an address that the workspace remembers as a node of the original."""
    original, clone = (start_cluster(voters=1).nodes[0] for _ in range(2))
    run_weir("admin", "--url", original.url, "repo", "create", "game")
    url = original.get_repository_url("game")
    tip = push_change(url, MAIN, b"first")[0].id
    clone.stop()
    replace_data_directory(clone, copy_data_directory(original, tmp_path / "image"))
    original.stop()
    assert run_recover(clone, "--accept-data-loss", "--clone").returncode == 0
    original.start()
    clone.start()
    push_change(url, MAIN, b"second", tip)
    run_weir("clone", url, tmp_path / "workspace")
    with (tmp_path / "workspace/.git/weir/nodes").open("a") as node_file:
        node_file.write(f"{clone.url}\nnear {clone.url}\n")
    original.kill()

    result = run_weir("fetch", cwd=tmp_path / "workspace", check=False)

    assert result.returncode == 6 and "another history" in result.stderr
