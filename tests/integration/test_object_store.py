"""The object-store tier, on SeaweedFS and MinIO, when it is healthy, slow, down or wrong."""

import shutil

import pytest
from support import run_weir, send_request, wait_until
from support.voters import delete_markers, delete_position_file, replace_data_directory
from support.object_store import StoreProxy
from support.packs import ZERO_ID, encode_packet, send_push
from support.programs import find_program, is_sanitized, make_clock_environment, run_command
from support.tiered_project import FILE_BYTES, MEBIBYTE, TieredProject


@pytest.fixture(params=["seaweedfs", "minio"])
def store(request):
    return request.getfixturevalue(request.param)


def test_dev_cluster_starts_a_store_and_uses_it(git, seaweedfs, start_cluster, tmp_path):
    settings = ["object_store.min_segment_size=4MiB", "object_store.cache_size=2MiB"]
    cluster = start_cluster(voters=1, has_object_store=True, settings=settings)
    project = TieredProject(git, cluster, None, tmp_path)
    project.push_file("main")
    wait_until(lambda: project.count_large_files() == 0, "the voter evicts the segment")
    assert "Object store: on, redundant; 9.0 MiB" in project.run_admin("status").stdout
    project.clone_and_check()


def test_the_tier_is_turned_on_and_off_online(start_project):
    project = start_project(edges=1, retention="2s")
    project.push_file("before")
    project.run_admin("object-store", "enable")
    wait_until(project.list_keys, "the segment is uploaded")
    wait_until(lambda: project.get_status()["object_store"]["segment_count"], "it is recorded")
    assert project.count_large_files() == 3, "the store is not declared redundant"

    blob = project.offload_file()[2]
    assert project.get_status()["under_replicated_bytes"] == 0
    for node_index in range(4):
        project.clone_and_check(node_index)
    run_weir("clone", project.cluster.get_url(project.name, 3), project.path / "workspace")
    assert (project.path / "workspace/file").read_bytes() == blob.content

    project.run_admin("object-store", "disable")
    wait_until(lambda: "Object store: off\n" in project.run_admin("status").stdout, "it is off")
    assert project.list_keys() == []
    project.proxy.is_down = True
    project.clone_and_check(1)


def test_enabling_fails_unless_every_voter_reaches_the_store(start_project):
    project = start_project()
    node = project.cluster.nodes[2]
    node.config.write_text(node.config.read_text().replace("'weir'", "'someone'"))
    node.restart()
    result = project.run_admin("object-store", "enable", check=False)
    assert "voter voter3 cannot use the object store" in result.stderr
    assert "403" in result.stderr
    assert not project.get_status()["object_store"]["is_enabled"]


def test_a_voter_with_a_new_disk_copies_no_offloaded_blobs(start_project):
    project = start_project()
    project.offload_file()
    node = project.cluster.nodes[2]
    node.kill()
    shutil.rmtree(node.data_dir)

    def is_complete():
        row = project.get_status()["nodes"][2]
        return row["state"] == "ready" and row["missing_bytes"] == 0

    # Its own proxy does not count the scrub with which a new leader begins.
    with StoreProxy(project.proxy.store) as proxy:
        node.config.write_text(node.config.read_text().replace(project.proxy.url, proxy.url))
        node.start()
        wait_until(is_complete, "the voter misses nothing")
        assert project.count_large_files() == 0
        assert proxy.read_bytes < MEBIBYTE
        project.clone_and_check(2)
        assert proxy.read_bytes >= FILE_BYTES


@pytest.mark.skipif(is_sanitized(), reason="libfaketime hangs inside a sanitizer's runtime")
def test_a_voter_with_a_wrong_clock_uses_the_store(start_project, tmp_path):
    project = start_project(voters=1)
    project.offload_file()
    node = project.cluster.nodes[0]
    (tmp_path / "offset").write_text("+2h")
    node.kill()
    node.start(wait=True, env=make_clock_environment(tmp_path / "offset"))
    project.clone_and_check()
    project.offload_file("later")


def test_a_small_cache_does_not_repeat_recent_reads(start_project):
    project = start_project(voters=1)
    project.offload_file()
    read_bytes = project.cluster.nodes[0].get_metric("weir_object_store_read_bytes_total")
    for _ in range(3):
        project.clone_and_check()
    metric = project.cluster.nodes[0].get_metric("weir_object_store_read_bytes_total")
    assert metric - read_bytes < 2 * FILE_BYTES


def test_nothing_is_evicted_while_uploads_read_back_wrong(start_project):
    project = start_project()
    project.run_admin("object-store", "enable", "--redundant")
    project.proxy.damages_writes = True
    project.push_file("main")
    wait_until(lambda: "returned other bytes" in project.run_admin("status").stdout, "it is shown")
    assert project.get_status()["object_store"]["segment_count"] == 0
    assert project.count_large_files() == 3

    project.proxy.damages_writes = False
    wait_until(lambda: project.count_large_files() == 0, "every voter evicts the segment")
    project.clone_and_check()


def test_pushes_and_cached_reads_go_on_while_the_store_is_down(start_project):
    project = start_project(cache_size="16MiB", settings=["admission.outage_timeout=1s"])
    project.run_admin("object-store", "enable", "--redundant")
    cold = project.push_file("cold")
    wait_until(lambda: project.count_large_files() == 0, "every voter evicts the segment")
    project.proxy.delay_seconds = 0.3
    url = project.cluster.get_url(project.name)

    small = project.push_file("small", size=5 * MEBIBYTE)
    wait_until(lambda: project.get_status()["object_store"]["segment_count"] == 2, "a slow upload")
    project.proxy.is_down = True
    project.push_file("during")
    clone = project.git.clone(url, project.path / "partial", "--bare", "--filter=blob:none")
    assert clone.run("cat-file", "blob", small[2].id, binary=True).stdout == small[2].content
    failure = clone.run("cat-file", "blob", cold[2].id, check=False).stderr
    assert "object store" in failure and "not our ref" not in failure

    project.proxy.is_down = False
    project.proxy.delay_seconds = 0
    wait_until(lambda: not clone.run("cat-file", "-e", cold[2].id, check=False).returncode, "read")
    wait_until(lambda: project.get_status()["object_store"]["segment_count"] == 3, "the upload")


def test_a_lost_object_is_restored_from_a_voters_cache(start_project):
    project = start_project(cache_size="64MiB")
    project.run_admin("object-store", "enable", "--redundant")
    project.push_file("main")
    for branch in ("second", "third", "fourth"):
        project.push_file(branch)
    wait_until(lambda: project.get_status()["object_store"]["segment_count"] == 4, "the uploads")
    wait_until(lambda: project.count_large_files() == 9, "every voter evicts the oldest segment")
    project.clone_and_check(2)
    old_keys = project.list_keys()
    for key in old_keys:
        project.proxy.store.send_request("DELETE", f"/{key}")

    project.clone_and_check(0)

    wait_until(project.list_keys, "the segment is uploaded again")
    wait_until(lambda: not project.get_status()["object_store"]["damaged_segment_count"], "repair")
    assert not set(project.list_keys()) & set(old_keys)


def test_the_scrubber_finds_a_wrong_object_and_reads_report_corruption(start_project):
    project = start_project()
    blob = project.offload_file()[2]
    [key] = project.list_keys()
    project.proxy.store.send_request("PUT", f"/{key}")
    # Only now, because a scrub that an eviction interrupts would cache intact blocks of the object.
    for node in project.cluster.nodes:
        node.config.write_text("storage.scrub_interval = '1s'\n" + node.config.read_text())
        node.restart()

    wait_until(lambda: "1 DAMAGED" in project.run_admin("status").stdout, "the scrubber finds it")
    url = project.cluster.get_url(project.name)
    clone = project.git.clone(url, project.path / "partial", "--bare", "--filter=blob:none")
    assert "damaged in the object store" in clone.run("show", blob.id, check=False).stderr
    request = encode_packet(f"want {blob.id} side-band-64k\n".encode()) + b"00000009done\n"
    headers = {"User-Agent": "weir/0"}
    assert send_request("POST", f"{url}/git-upload-pack", request, headers).status == 500
    assert project.cluster.nodes[0].get_metric("weir_http_errors_total", code="corruption") > 0
    assert project.list_keys() == [key], "it may have the last copy of some entries"


def test_gc_deletes_only_the_objects_that_this_cluster_wrote(start_project):
    project = start_project(voters=1, retention="2s")
    commit = project.offload_file("topic")[0]
    project.proxy.damages_writes = True
    unrecorded_commit = project.push_file("unrecorded")[0]
    wait_until(lambda: len(project.list_keys()) >= 2, "an upload that reads back wrong")
    store = project.proxy.store
    cluster_id = project.get_status()["object_store"]["cluster_id"]
    # These fill the first page of the cluster's listing.
    store.send_request("PUT", f"/{cluster_id}/0/{'0' * 28}[1000-2100].1")
    other_key = f"{'f' * 32}/1/{'0' * 32}.1"
    store.send_request("PUT", f"/{other_key}")

    commands = [(commit.id, ZERO_ID, "refs/heads/topic")]
    commands += [(unrecorded_commit.id, ZERO_ID, "refs/heads/unrecorded")]
    send_push(project.cluster.get_url(project.name), commands, b"")

    prefixes = [f"{cluster_id}%2F{digit}" for digit in range(1, 10)]
    wait_until(lambda: not any(map(store.list_keys, prefixes)), "its own objects are deleted")
    assert project.cluster.nodes[0].get_metric("weir_object_store_unknown_objects") == 1101
    assert len(store.list_keys(f"{cluster_id}%2F0")) == 1000, "a full page of them is left"
    assert store.list_keys("f" * 32) == [other_key]


def test_deletions_wait_while_the_leader_misses_a_segment_of_their_repository(start_project):
    project = start_project(voters=1, retention="2s")
    node = project.cluster.nodes[0]
    project.offload_file()
    project.proxy.refuses_deletions = True

    def schedule_deletion():
        """Returns the key of an object whose segment has left the catalog."""
        old_keys = set(project.list_keys())
        commit = project.push_file("topic")[0]
        wait_until(lambda: project.count_large_files() == 0, "the voter evicts the segment")
        [key] = set(project.list_keys()) - old_keys
        url = project.cluster.get_url(project.name)
        send_push(url, [(commit.id, ZERO_ID, "refs/heads/topic")], b"")
        wait_until(lambda: project.get_status()["object_store"]["segment_count"] == 1, "GC")
        return key

    postponed_key = schedule_deletion()
    project.name = project.cluster.create_repository(default_branch="main")
    later_key = schedule_deletion()
    # The scrubber takes the object of the first push for damaged. Its order is random, and it
    # spreads a pass over the interval.
    project.proxy.damages_reads = True
    node.config.write_text("storage.scrub_interval = '1s'\n" + node.config.read_text())
    node.restart()
    wait_until(lambda: node.get_metric("weir_missing_segment_bytes"), "the segment is missing")
    node.kill()
    project.proxy.refuses_deletions = False
    node.start()

    wait_until(lambda: later_key not in project.list_keys(), "the other repository's deletion")
    assert postponed_key in project.list_keys()
    project.proxy.damages_reads = False
    wait_until(lambda: postponed_key not in project.list_keys(), "the deletion after the repair")


def wait_for_writer_token(project):
    """Waits until the bucket has a token that the cluster has logged after this call."""
    prefix = "writers%2F" + project.get_status()["object_store"]["cluster_id"]
    for _ in range(2):  # The first may have been logged already.
        old_keys = set(project.proxy.store.list_keys(prefix))
        wait_until(lambda: set(project.proxy.store.list_keys(prefix)) - old_keys, "a new token")


def start_clone(project, start_project, is_declared):
    """Starts a cluster of one voter from a copy of the disk of `project`'s only voter."""
    clone = start_project(voters=1, retention="2s")
    clone.name = project.name
    [original_node], [node] = project.cluster.voters, clone.cluster.voters
    node.kill()
    original_node.kill()
    replace_data_directory(node, shutil.copytree(original_node.data_dir, project.path / "image"))
    original_node.start()
    wait_for_writer_token(project)
    if is_declared:
        command = [find_program("weir-server"), "recover", "--config", node.config]
        run_command([*command, "--accept-data-loss", "--clone"])
    node.start()
    return clone


def delete_branch(project, commit, branch):
    """Returns when garbage collection has scheduled the deletion of an object."""
    url = project.cluster.get_url(project.name)
    send_push(url, [(commit.id, ZERO_ID, f"refs/heads/{branch}")], b"")
    wait_until(lambda: project.get_status()["object_store"]["has_scheduled_deletions"], "GC")


def test_a_declared_clone_deletes_no_inherited_object_until_it_adopts_them(start_project):
    original = start_project(voters=1, retention="2s")
    commit = original.offload_file("art")[0]
    [inherited_key] = original.list_keys()
    clone = start_clone(original, start_project, is_declared=True)
    assert "kept until 'weir admin object-store adopt'" in clone.run_admin("status").stdout

    delete_branch(clone, commit, "art")
    own_commit = clone.offload_file("own")[0]
    [own_key] = clone.list_keys()
    assert own_key.split("/")[0] != inherited_key.split("/")[0]
    delete_branch(clone, own_commit, "own")
    wait_until(lambda: not clone.list_keys(), "the later deletion, of the clone's own object")
    original.clone_and_check()

    wait_until(lambda: "DELETION STOPPED" in original.run_admin("status").stdout, "the status")
    original.cluster.stop()
    clone.run_admin("object-store", "adopt")
    store = clone.proxy.store
    wait_until(lambda: not store.list_keys(inherited_key.split("/")[0]), "the inherited deletion")


def test_two_undeclared_clones_both_stop_deleting(start_project):
    original = start_project(voters=1, retention="2s")
    commits = {branch: original.offload_file(branch)[0] for branch in ("art", "code")}
    keys = original.list_keys()
    clone = start_clone(original, start_project, is_declared=False)

    for project, branch in [(clone, "art"), (original, "code")]:
        wait_until(lambda: "DELETION STOPPED" in project.run_admin("status").stdout, "the status")
        delete_branch(project, commits[branch], branch)
    for _ in range(3):  # These outlast the grace period of the deletions.
        wait_for_writer_token(original)
    assert original.list_keys() == keys

    clone.cluster.stop()
    original.run_admin("object-store", "adopt")
    wait_until(lambda: len(original.list_keys()) == 1, "deletion resumes")
    original.clone_and_check()


@pytest.mark.parametrize("cause", ["recovery", "disk image"])
def test_objects_of_lost_log_entries_are_kept_and_repair_uses_them(start_project, tmp_path, cause):
    project = start_project(voters=1, retention="2s")
    node = project.cluster.nodes[0]
    project.run_admin("object-store", "enable", "--redundant")
    node.kill()
    # With this min_segment_size, the voter begins no upload.
    config = node.config.read_text()
    node.config.write_text(config.replace("'4MiB'", "'1GiB'"))
    node.start()
    blob = project.push_file("main")[2]
    node.kill()
    node.config.write_text(config)
    shutil.copytree(node.data_dir, tmp_path / "image")
    node.start()
    project.offload_file("lost")
    cluster_id = project.get_status()["object_store"]["cluster_id"]
    wait_for_writer_token(project)
    node.kill()
    # Until now the voter may delete an upload that a new round has interrupted.
    old_keys = set(project.proxy.store.list_keys(cluster_id))
    assert len(old_keys) >= 2
    # The survivor has the first push in its log, but neither its segment nor any upload's record.
    replace_data_directory(node, tmp_path / "image")
    delete_markers(project.cluster)
    delete_position_file(node)
    max(node.list_segment_files(), key=lambda path: path.stat().st_size).unlink()
    if cause == "recovery":
        command = [find_program("weir-server"), "recover", "--config", node.config]
        run_command([*command, "--accept-data-loss", "--replace"])
    node.start()

    def has_listed():
        names = ["weir_object_store_unknown_objects", "weir_object_store_deleted_objects_total"]
        return any(map(node.get_metric, names))

    wait_until(has_listed, "the voter lists the bucket")
    assert node.get_metric("weir_object_store_deleted_objects_total") == 0
    if cause == "disk image":  # The writer tokens of the lost entries are those of another log.
        wait_until(lambda: node.get_metric("weir_object_store_second_writer"), "deletion stops")
    project.run_admin("object-store", "adopt")
    # A later object's deletion shows that the deletions of the first listing have had their turn.
    later_commit = project.offload_file("later")[0]
    url = project.cluster.get_url(project.name)
    send_push(url, [(later_commit.id, ZERO_ID, "refs/heads/later")], b"")
    wait_until(lambda: node.get_metric("weir_object_store_deleted_objects_total"), "a deletion")
    assert set(project.proxy.store.list_keys(cluster_id)) >= old_keys
    assert project.clone_and_check().get_output("rev-parse", "main:file") == blob.id


def test_a_backup_has_offloaded_segments_and_a_restore_goes_to_the_store(start_project):
    project = start_project()
    project.offload_file()
    project.run_admin("backup", "create", project.path / "backup")

    names = ["--repo", project.name, "--as", "restored"]
    project.run_admin("backup", "restore", project.path / "backup", *names)

    assert len(project.list_keys()) == 2
    for node in project.cluster.nodes:
        assert node.get_metric("weir_repaired_segment_bytes_total") < FILE_BYTES
    wait_until(lambda: project.count_large_files() == 0, "the received file is removed")
    project.clone_and_check(1, "restored")


@pytest.mark.parametrize("failure_count", [4, 1000])
def test_a_restore_outlasts_failed_uploads(start_project, failure_count):
    project = start_project()
    project.offload_file()
    project.run_admin("backup", "create", project.path / "backup")
    project.proxy.failing_write_numbers = range(project.proxy.write_count + failure_count + 1)

    names = ["--repo", project.name, "--as", "restored"]
    project.run_admin("backup", "restore", project.path / "backup", *names)

    assert len(project.list_keys()) == (2 if failure_count == 4 else 1)
    project.clone_and_check(1, "restored")
    project.proxy.failing_write_numbers = ()
    wait_until(lambda: project.count_large_files() == 0, "every voter evicts the segment")


def test_a_large_segment_is_uploaded_in_parts_and_a_failure_leaves_none(start_project):
    project = start_project(voters=1, settings=["object_store.part_size=5MiB"])
    project.run_admin("object-store", "enable", "--redundant")
    write_count = project.proxy.write_count
    # Every attempt to send the second part.
    project.proxy.failing_write_numbers = range(write_count + 2, write_count + 8)

    project.push_file("main", size=11 * MEBIBYTE)

    wait_until(lambda: project.count_large_files() == 0, "the voter evicts the segment")
    assert project.proxy.write_count - write_count == 1 + 6 + 3
    assert "<UploadId>" not in project.proxy.store.send_request("GET", "/?uploads=")
    project.clone_and_check()


@pytest.mark.parametrize("is_timeout", [False, True])
def test_a_failed_part_is_sent_again_alone(start_project, is_timeout):
    project = start_project(voters=1, settings=["object_store.part_size=5MiB"])
    project.proxy.times_out_writes = is_timeout
    project.run_admin("object-store", "enable", "--redundant")
    write_count = project.proxy.write_count
    project.proxy.failing_write_numbers = [write_count + number for number in (2, 4, 5)]

    project.push_file("main", size=11 * MEBIBYTE)

    wait_until(lambda: project.count_large_files() == 0, "the voter evicts the segment")
    assert project.proxy.write_count - write_count == 3 + 3
    project.clone_and_check()


def test_a_full_voter_offloads_segments_that_it_has_no_space_to_merge(start_project):
    project = start_project(voters=1, settings=["storage.reserved_space=512MiB"])
    node = project.cluster.nodes[0]
    node.config.write_text(node.config.read_text().replace("'4MiB'", "'128MiB'"))
    node.restart()
    project.run_admin("object-store", "enable", "--redundant")
    project.push_file("main")
    assert project.count_large_files() == 1

    node.config.write_text(node.config.read_text().replace("'512MiB'", "'100000GiB'"))
    node.restart()

    wait_until(lambda: project.count_large_files() == 0, "the voter evicts the segment")
    project.clone_and_check()
