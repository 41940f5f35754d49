"""A backup's directory: earlier formats, permissions, damaged manifests and pruning."""

import json
import random
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest
from support import run_weir, wait_until
from support.damage import find_largest_file, flip_bit
from support.packs import push_change
from support.releases import needs_release, use_release
from test_backup import MAIN, create_backup, run_backup


@pytest.fixture
def source(start_cluster):
    return start_cluster(voters=1)


@needs_release
def test_a_backup_of_the_previous_release_is_verified_restored_and_continued(
    start_cluster, git, tmp_path
):
    directory = tmp_path / "backup"
    with use_release():
        old = start_cluster(voters=1)
        name = old.create_repository(allows_any_path=False)
        tip = push_change(old.get_url(name), MAIN, random.Random(1).randbytes(6 << 20))[0].id
        create_backup(old.nodes[0], directory)
    old.stop()

    run_weir("admin", "backup", "verify", directory)
    target = start_cluster(edges=1)
    run_backup(target.nodes[0], "restore", directory)
    clone = git.clone(target.get_url(name, 3), tmp_path / "clone")
    clone.run("fsck", "--full")
    assert clone.resolve_revision() == tip
    push_change(target.get_url(name), MAIN, b"after the restore", tip)
    assert create_backup(target.nodes[0], directory, "--keep", "2")["snapshot"] == 2
    run_weir("admin", "backup", "verify", directory)


@needs_release
def test_a_backup_of_a_higher_level_is_restored_only_after_the_upgrade(
    source, start_cluster, git, tmp_path
):
    name = source.create_repository(allows_any_path=False)
    tip = push_change(source.get_url(name), MAIN, b"content")[0].id
    create_backup(source.nodes[0], tmp_path / "backup")
    with use_release():
        target = start_cluster(voters=2)
    upgraded, old = target.voters
    upgraded.stop()
    upgraded.start()
    arguments = ["admin", "--url", upgraded.url, "backup", "restore", tmp_path / "backup"]

    result = run_weir(*arguments, check=False)

    assert result.returncode != 0 and "format level" in result.stderr
    old.stop()
    old.start()
    wait_until(lambda: run_weir(*arguments, check=False).returncode == 0, "the restore")
    assert git.clone(target.get_url(name), tmp_path / "clone").resolve_revision() == tip


def test_other_users_cannot_read_a_backup_in_an_existing_directory(source, tmp_path):
    directory = tmp_path / "mount-point"
    directory.mkdir(mode=0o755)
    create_backup(source.nodes[0], directory)
    for name in ("files", "snapshots"):
        assert directory.stat().st_mode & (directory / name).stat().st_mode & 0o077 == 0


@pytest.mark.parametrize("text", [b"game", b"sha1", b"segments", b"{"])
def test_a_damaged_manifest_is_reported_and_affects_no_other_snapshot(source, tmp_path, text):
    node, directory = source.nodes[0], tmp_path / "backup"
    tip = push_change(source.get_url(source.create_repository("game")), MAIN, b"first")[0].id
    create_backup(node, directory)
    first_files = set(directory.glob("files/*"))
    manifest = directory / "snapshots/1.json"
    flip_bit(manifest, manifest.read_bytes().index(text))
    push_change(source.get_url("game"), MAIN, b"second", tip)

    create_backup(node, directory, "--keep", "1")
    assert first_files <= set(directory.glob("files/*"))
    report = run_backup(node, "verify", directory, check=False)
    assert report.returncode != 0 and "1.json" in report.stderr
    listing = run_backup(node, "list", directory)
    assert [item["snapshot"] for item in json.loads(listing.stdout)["snapshots"]] == [2]
    assert "1.json" in listing.stderr
    manifest.unlink()
    run_backup(node, "verify", directory)


def test_pruning_keeps_the_newest_snapshot_that_can_be_restored(start_project, git, tmp_path):
    project, directory = start_project(voters=1), tmp_path / "backup"
    node = project.cluster.nodes[0]
    tip = project.push_file("main", size=100_000)[0].id
    flip_bit(find_largest_file(node.list_segment_files()), 50_000)
    assert "incomplete" in run_backup(node, "create", directory, check=False).stderr
    project.offload_file("art")
    project.proxy.is_down = True
    assert "incomplete" in run_backup(node, "create", directory, "--keep", "1", check=False).stderr

    names = ["--repo", project.name, "--as", "copy"]
    run_backup(node, "restore", directory, "--snapshot", "1", "--allow-damage", *names)
    assert git.list_remote_refs(project.cluster.get_url("copy")) == {MAIN: tip}


def test_pruning_keeps_a_snapshot_that_a_later_run_has_completed(start_project, git, tmp_path):
    project, directory = start_project(voters=1), tmp_path / "backup"
    node = project.cluster.nodes[0]
    tip = project.offload_file("main")[0].id
    project.proxy.is_down = True
    assert "incomplete" in run_backup(node, "create", directory, check=False).stderr
    project.proxy.is_down = False
    clone_arguments = ["clone", project.cluster.get_url(project.name), tmp_path / "clone"]
    wait_until(lambda: git.run(*clone_arguments, check=False).returncode == 0, "the store is used")
    project.push_file("art", size=100_000)
    flip_bit(find_largest_file(node.list_segment_files()), 50_000)

    result = run_backup(node, "create", directory, "--keep", "1", check=False)
    assert "no intact copy" in result.stderr and "unavailable" not in result.stderr

    names = ["--repo", project.name, "--as", "copy"]
    run_backup(node, "restore", directory, "--snapshot", "1", *names)
    assert git.list_remote_refs(project.cluster.get_url("copy")) == {MAIN: tip}


@pytest.mark.parametrize("damage", ["absent file", "table", "entry", "state"])
def test_pruning_does_not_rely_on_a_snapshot_with_a_damaged_file(
    start_project, git, tmp_path, damage
):
    project, directory = start_project(voters=1), tmp_path / "backup"
    node = project.cluster.nodes[0]
    tip = project.push_file("main", size=1000)[0].id
    create_backup(node, directory)
    first_files = set(directory.glob("files/*"))
    project.offload_file("art")
    create_backup(node, directory)
    second_files = set(directory.glob("files/*")) - first_files
    segment = find_largest_file(second_files)
    if damage == "absent file":
        segment.unlink()
    elif damage == "state":
        [state] = (path for path in second_files if path.suffix != ".segment")
        flip_bit(state, 10)
    else:
        flip_bit(segment, {"table": -100, "entry": 1000}[damage])
    project.offload_file("more-art")
    project.clear_store_caches()
    project.proxy.is_down = True

    assert "incomplete" in run_backup(node, "create", directory, "--keep", "1", check=False).stderr

    names = ["--repo", project.name, "--as", "copy"]
    run_backup(node, "restore", directory, "--snapshot", "1", *names)
    assert git.list_remote_refs(project.cluster.get_url("copy")) == {MAIN: tip}


def merge_small_segments(url, segment):
    for index in range(20):
        push_change(url, f"refs/heads/{index}", random.Random(10 + index).randbytes(2000))
    wait_until(lambda: not segment.exists(), "the segment is merged")


def test_pruning_keeps_the_last_copy_of_an_object_whose_segment_was_merged(source, tmp_path):
    node, directory = source.nodes[0], tmp_path / "backup"
    url = source.get_url(source.create_repository())
    push_change(url, MAIN, random.Random(1).randbytes(100_000))
    flip_bit(find_largest_file(node.list_segment_files()), 50_000)
    content = random.Random(2).randbytes(2000)
    push_change(url, "refs/heads/art", content)

    def find_copies(paths):
        return [path for path in paths if content in path.read_bytes()]

    [first_segment] = find_copies(node.list_segment_files())
    assert "incomplete" in run_backup(node, "create", directory, check=False).stderr
    merge_small_segments(url, first_segment)
    node.kill()
    for path in find_copies(node.list_segment_files()):
        flip_bit(path, path.read_bytes().index(content) + 500)
    node.start()

    assert "incomplete" in run_backup(node, "create", directory, "--keep", "1", check=False).stderr
    assert find_copies(directory.glob("files/*"))


def test_pruning_keeps_replaced_segments_while_the_missing_ids_are_unknown(start_project, tmp_path):
    project, directory = start_project(voters=1), tmp_path / "backup"
    node = project.cluster.nodes[0]
    project.offload_file("main")
    project.clear_store_caches()
    project.proxy.is_down = True
    earlier_files = set(node.list_segment_files())
    project.push_file("art", size=2000)
    [segment] = set(node.list_segment_files()) - earlier_files
    assert "incomplete" in run_backup(node, "create", directory, check=False).stderr
    merge_small_segments(project.cluster.get_url(project.name), segment)

    assert "incomplete" in run_backup(node, "create", directory, "--keep", "1", check=False).stderr
    assert (directory / "files" / segment.name).exists()


def test_a_segment_is_saved_from_the_restored_copy_of_a_damaged_repository(source, git, tmp_path):
    node, url = source.nodes[0], source.get_url(source.create_repository("game"))
    tip = push_change(url, MAIN, random.Random(1).randbytes(100_000))[0].id
    segment = find_largest_file(node.list_segment_files())
    create_backup(node, tmp_path / "first")
    run_backup(node, "restore", tmp_path / "first", "--repo", "game", "--as", "copy")
    flip_bit(segment, 50_000)

    create_backup(node, tmp_path / "second")
    run_backup(node, "restore", tmp_path / "second", "--repo", "copy", "--as", "third")
    assert git.clone(source.get_url("third"), tmp_path / "clone").resolve_revision() == tip


def test_a_copy_without_the_lock_file_is_continued(source, tmp_path):
    create_backup(source.nodes[0], tmp_path)
    (tmp_path / "backup.lock").unlink()
    assert create_backup(source.nodes[0], tmp_path)["snapshot"] == 2


def test_the_list_shows_a_repaired_snapshot_as_complete(source, tmp_path):
    node, directory = source.nodes[0], tmp_path / "backup"
    content = random.Random(1).randbytes(6 << 20)
    push_change(source.get_url(source.create_repository("game")), MAIN, content)
    segment = find_largest_file(node.list_segment_files())

    def list_incomplete_repositories():
        snapshots = json.loads(run_backup(node, "list", directory).stdout)["snapshots"]
        return [snapshot["incomplete_repositories"] for snapshot in snapshots]

    flip_bit(segment, 3 << 20)
    run_backup(node, "create", directory, check=False)
    assert list_incomplete_repositories() == [["game"]]
    flip_bit(segment, 3 << 20)
    create_backup(node, directory)
    assert list_incomplete_repositories() == [[], []]


@pytest.mark.parametrize("is_recreated", [False, True])
def test_pruning_keeps_the_last_complete_snapshot_while_its_repository_is_replaced(
    source, git, tmp_path, is_recreated
):
    node, directory = source.nodes[0], tmp_path / "backup"
    url = source.get_url(source.create_repository("game"))
    tip = push_change(url, MAIN, b"first")[0].id
    create_backup(node, directory)
    push_change(url, MAIN, random.Random(1).randbytes(100_000), tip)
    flip_bit(find_largest_file(node.list_segment_files()), 50_000)
    assert "incomplete" in run_backup(node, "create", directory, check=False).stderr
    run_weir("admin", "--url", node.url, "repo", "delete", "game", "--yes")
    if is_recreated:
        source.create_repository("game")

    for _ in range(2):
        create_backup(node, directory, "--keep", "1")

    run_backup(node, "restore", directory, "--snapshot", "1", "--repo", "game", "--as", "copy")
    assert git.list_remote_refs(source.get_url("copy")) == {MAIN: tip}


def test_pruning_removes_nothing_during_a_restore(source, tmp_path):
    node, directory = source.nodes[0], tmp_path / "backup"
    push_change(source.get_url(source.create_repository("game")), MAIN, b"first")
    create_backup(node, directory)
    with socket.create_server(("127.0.0.1", 0)) as server, ThreadPoolExecutor() as pool:
        url = f"http://127.0.0.1:{server.getsockname()[1]}"
        pool.submit(run_weir, "admin", "--url", url, "backup", "restore", directory, check=False)
        with server.accept()[0], server:
            result = run_backup(node, "create", directory, "--keep", "1")
    assert "--keep removes nothing" in result.stderr
    assert (directory / "snapshots/1.json").exists()
    create_backup(node, directory, "--keep", "1")
    assert not (directory / "snapshots/1.json").exists()


def list_snapshot_numbers(directory):
    return sorted(int(path.stem) for path in directory.glob("snapshots/*.json"))


def test_pruning_keeps_the_last_snapshot_with_data_of_an_empty_repository(source, git, tmp_path):
    node, directory = source.nodes[0], tmp_path / "backup"
    url = source.get_url(source.create_repository("game"))
    tip = push_change(url, MAIN, b"first")[0].id
    for _ in range(2):
        create_backup(node, directory)
    run_weir("admin", "--url", node.url, "repo", "delete", "game", "--yes")
    source.create_repository("game")

    for _ in range(2):
        create_backup(node, directory, "--keep", "1")

    assert list_snapshot_numbers(directory) == [2, 4]
    run_backup(node, "restore", directory, "--snapshot", "2")
    assert git.list_remote_refs(url) == {MAIN: tip}
    create_backup(node, directory, "--keep", "1")
    assert list_snapshot_numbers(directory) == [5]


def test_restore_names_the_snapshot_with_data_of_an_empty_repository(
    source, start_cluster, git, tmp_path
):
    node, directory = source.nodes[0], tmp_path / "backup"
    push_change(source.get_url(source.create_repository("game")), MAIN, b"game")
    tip = push_change(source.get_url(source.create_repository("tools")), MAIN, b"tools")[0].id
    source.create_repository("unused")
    create_backup(node, directory)
    run_weir("admin", "--url", node.url, "repo", "delete", "game", "--yes")
    source.create_repository("game")
    create_backup(node, directory)

    result = run_backup(node, "restore", directory, "--repo", "game", check=False)

    assert result.returncode != 0 and "has data in snapshot 1" in result.stderr
    run_backup(node, "restore", directory, "--repo", "game", "--snapshot", "2")
    run_backup(node, "restore", directory, "--repo", "unused")
    target = start_cluster(voters=1)
    warnings = run_backup(target.nodes[0], "restore", directory).stderr
    assert warnings.count("has data in snapshot 1") == 1 and "game" in warnings
    assert git.list_remote_refs(target.get_url("tools")) == {MAIN: tip}
