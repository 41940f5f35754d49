"""`weir admin backup`: consistent under load, incremental, and restorable into another cluster."""

import contextlib
import http.client
import json
import random
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest

from support import run_weir, wait_until
from support.damage import find_largest_file, flip_bit
from support.packs import ZERO_ID, encode_pack, make_change, push_change, send_push

MAIN = "refs/heads/main"


def run_backup(node, *arguments, **options):
    return run_weir("admin", "--url", node.url, "--json", "backup", *arguments, **options)


def create_backup(node, directory, *arguments):
    return json.loads(run_backup(node, "create", directory, *arguments).stdout)


@pytest.fixture
def source(start_cluster):
    return start_cluster(voters=1)


def test_backup_during_pushes_and_gc_restores_to_a_new_cluster(start_cluster, git, tmp_path):
    source = start_cluster(retention="1s")
    name = source.create_repository()
    url = source.get_url(name)
    history = [push_change(url, MAIN, random.Random(1).randbytes(6 << 20))[0].id]
    is_done = threading.Event()

    def push_until_done():
        """Moves main and twin together, and leaves garbage on a force-pushed branch."""
        twin = scratch = ZERO_ID
        while not is_done.is_set():
            change = make_change(b"change %d" % len(history), history[-1])
            garbage = make_change(b"garbage %d" % len(history))
            updates = [
                (history[-1], change[0].id, MAIN),
                (twin, change[0].id, "refs/heads/twin"),
                (scratch, garbage[0].id, "refs/heads/scratch"),
            ]
            report = send_push(url, updates, encode_pack(change + garbage), "report-status atomic")
            assert report[1] == f"ok {MAIN}"
            twin, scratch = change[0].id, garbage[0].id
            history.append(twin)

    def collect_until_done():
        while not is_done.is_set():
            source.nodes[1].call_admin("POST", f"repositories/{name}/gc")

    with ThreadPoolExecutor() as pool:
        workers = [pool.submit(push_until_done), pool.submit(collect_until_done)]
        try:
            wait_until(lambda: source.nodes[2].get_metric("weir_removed_segments_total"), "GC")
            minimum_lengths = []
            for _ in range(3):
                minimum_lengths.append(len(history))
                create_backup(source.nodes[2], tmp_path / "backup")
        finally:
            is_done.set()
    for worker in workers:
        worker.result()
    source.stop()

    target = start_cluster()
    for snapshot, minimum_length in enumerate(minimum_lengths, 1):
        restored = f"snapshot-{snapshot}"
        arguments = ["--snapshot", str(snapshot), "--repo", name, "--as", restored]
        run_backup(target.nodes[0], "restore", tmp_path / "backup", *arguments)
        clone = git.clone(target.get_url(restored, 1), tmp_path / restored)
        clone.run("fsck", "--full")
        tip = clone.resolve_revision()
        assert tip == clone.resolve_revision("origin/twin")
        assert history.index(tip) + 1 >= minimum_length
        push_change(target.get_url(restored, 2), MAIN, b"after the restore", tip)
        target.nodes[0].call_admin("POST", f"repositories/{restored}/gc")
        git.clone(target.get_url(restored), tmp_path / f"{restored}-after-gc").run("fsck", "--full")


def test_backup_copies_only_new_files_and_prunes(source, git, tmp_path):
    node = source.nodes[0]
    name = source.create_repository()
    empty_name = source.create_repository(object_format="sha256")
    directory = tmp_path / "backup"
    tip = push_change(source.get_url(name), MAIN, random.Random(1).randbytes(1 << 20))[0].id
    assert create_backup(node, directory)["copied_bytes"] > 1 << 20
    assert directory.stat().st_mode & 0o777 == 0o700
    tip = push_change(source.get_url(name), MAIN, b"small change", tip)[0].id
    assert 0 < create_backup(node, directory)["copied_bytes"] < 10_000
    create_backup(node, directory, "--keep", "1")
    snapshots = json.loads(run_backup(node, "list", directory).stdout)["snapshots"]
    assert [snapshot["snapshot"] for snapshot in snapshots] == [3]
    assert len(list(directory.glob("files/*.state"))) == 2

    for deleted in (name, empty_name):
        node.call_admin("DELETE", f"repositories/{deleted}")
    run_backup(node, "restore", directory)
    assert git.list_remote_refs(source.get_url(name)) == {MAIN: tip}
    assert node.call_admin("GET", f"repositories/{empty_name}")["object_format"] == "sha256"


def test_restore_refuses_damage_and_existing_data(source, git, tmp_path):
    node = source.nodes[0]
    name = source.create_repository()
    directory = tmp_path / "backup"
    tip = push_change(source.get_url(name), MAIN, b"content")[0].id
    create_backup(node, directory)
    assert "is not empty" in run_backup(node, "restore", directory, check=False).stderr

    [segment] = directory.glob("files/*.segment")
    intact = segment.read_bytes()
    segment.write_bytes(bytes([intact[0] ^ 1]) + intact[1:])
    arguments = ["restore", directory, "--repo", name, "--as", "copy"]
    result = run_backup(node, *arguments, check=False)
    assert result.returncode != 0
    assert segment.name in result.stderr
    assert git.list_remote_refs(source.get_url("copy")) == {}

    segment.write_bytes(intact)
    run_backup(node, *arguments)
    assert git.list_remote_refs(source.get_url("copy")) == {MAIN: tip}


def test_backup_does_not_adopt_a_directory_with_other_content(cluster, tmp_path):
    (tmp_path / "notes.txt").write_text("mine")
    result = run_backup(cluster.nodes[0], "create", tmp_path, check=False)
    assert "neither empty nor a backup" in result.stderr
    assert [path.name for path in tmp_path.iterdir()] == ["notes.txt"]


def test_a_restore_reserves_the_space_of_a_segment_while_it_arrives(start_cluster):
    cluster = start_cluster(voters=1, settings=["storage.reserved_space=1MiB"])
    node, name = cluster.voters[0], cluster.create_repository()
    # One segment of this size fits and two do not, even if others use the disk meanwhile.
    size = shutil.disk_usage(node.data_dir).free * 7 // 10
    path = f"/admin/v1/restores/{name}/segments/{'0' * 32}?size={size}"

    def send_malformed_segment():
        return node.send_request("PUT", path, body=b"segment").text

    with contextlib.closing(http.client.HTTPConnection(urlsplit(node.url).netloc)) as connection:
        connection.request("PUT", path, bytes(1 << 20), {"Content-Length": str(size)})
        pattern = "repositories/*/segments/staged-*"
        wait_until(lambda: list(node.data_dir.glob(pattern)), "the first segment is arriving")
        assert "the disk is full" in send_malformed_segment()
    wait_until(lambda: "the disk is full" not in send_malformed_segment(), "the space is released")


@pytest.mark.parametrize("pattern", ["*.segment", "*.state"])
def test_a_damaged_file_is_reported_and_copied_again(source, git, tmp_path, pattern):
    node, name = source.nodes[0], source.create_repository()
    directory = tmp_path / "backup"
    tip = push_change(source.get_url(name), MAIN, random.Random(1).randbytes(5 << 20))[0].id
    create_backup(node, directory)
    damaged = find_largest_file(directory.glob(f"files/{pattern}"))
    flip_bit(damaged, damaged.stat().st_size // 2)
    report = run_weir("admin", "backup", "verify", directory, check=False)
    assert report.returncode != 0
    assert damaged.name in report.stderr and "in snapshot 1" in report.stderr

    assert damaged.name in run_backup(node, "create", directory).stderr
    run_weir("admin", "backup", "verify", directory)
    run_backup(node, "restore", directory, "--snapshot", "1", "--repo", name, "--as", "copy")
    assert git.clone(source.get_url("copy"), tmp_path / "copy").resolve_revision() == tip


def test_entries_that_are_damaged_only_on_one_side_survive(source, tmp_path):
    node, name = source.nodes[0], source.create_repository()
    directory = tmp_path / "backup"
    push_change(source.get_url(name), MAIN, random.Random(1).randbytes(6 << 20))
    create_backup(node, directory)
    flip_bit(find_largest_file(directory.glob("files/*.segment")), 1 << 20)
    flip_bit(find_largest_file(node.list_segment_files()), 5 << 20)

    create_backup(node, directory)
    run_backup(node, "verify", directory)


def test_a_lost_chunk_is_named_and_everything_else_is_saved(source, start_cluster, git, tmp_path):
    """Follows "When the cluster has lost an object" of docs/operators/backup.md."""
    node, directory = source.nodes[0], tmp_path / "backup"
    for name in ("game", "tools"):
        source.create_repository(name)
    create_backup(node, directory)
    art = git.init(tmp_path / "art")
    art.commit_files({"art.psd": random.Random(1).randbytes(6 << 20), "code.c": "intact"})
    art.run("push", "-q", source.get_url("game"), "main")
    tools_tip = push_change(source.get_url("tools"), MAIN, b"tool")[0].id
    segment = find_largest_file(node.list_segment_files())
    flip_bit(segment, 3 << 20)

    for _ in range(2):
        result = run_backup(node, "create", directory, "--keep", "1", check=False)
        assert result.returncode != 0
        assert f"{segment.name} is incomplete: 1 entries have no intact copy" in result.stderr
    snapshots = json.loads(run_backup(node, "list", directory).stdout)["snapshots"]
    incomplete = {item["snapshot"]: item["incomplete_repositories"] for item in snapshots}
    assert incomplete == {1: [], 3: ["game"]}, "the last complete one is kept"
    # A client of release 0.2.0 cannot record the damage, so its stream ends before the manifest.
    with pytest.raises(http.client.IncompleteRead):
        node.send_request("POST", "/admin/v1/backup", body=b"")

    target = start_cluster(voters=1)
    refusal = run_backup(target.nodes[0], "restore", directory, check=False)
    assert "--allow-damage" in refusal.stderr
    assert git.list_remote_refs(target.get_url("tools")) == {MAIN: tools_tip}
    assert git.list_remote_refs(target.get_url("game")) == {}
    run_backup(target.nodes[0], "restore", directory, "--repo", "game", "--allow-damage")
    clone = git.clone(target.get_url("game"), tmp_path / "part", "--bare", "--filter=blob:none")
    assert clone.get_output("show", "main:code.c") == "intact"
    assert clone.run("show", "main:art.psd", check=False, binary=True).returncode != 0

    repair = art.get_output("commit-tree", "-m", "Repair", "main^{tree}")
    art.run("push", "-q", target.get_url("game"), f"{repair}:refs/heads/repair")
    git.clone(target.get_url("game"), tmp_path / "whole").run("fsck", "--full")
    new_directory = tmp_path / "second"
    wait_until(
        lambda: run_backup(target.nodes[0], "create", new_directory, check=False).returncode == 0,
        "the damaged segment is rewritten, and a backup is complete",
    )


def test_keep_spares_the_snapshots_of_another_cluster(source, start_cluster, git, tmp_path):
    directory = tmp_path / "backup"
    tip = push_change(source.get_url(source.create_repository("game")), MAIN, b"only copy")[0].id
    create_backup(source.nodes[0], directory)
    rebuilt = start_cluster(voters=1)
    node = rebuilt.nodes[0]
    for _ in range(2):
        assert "format level 3: 1." in run_backup(node, "create", directory, "--keep", "1").stderr
    assert sorted(path.name for path in directory.glob("snapshots/*")) == ["1.json", "3.json"]
    assert "has no repository" in run_backup(node, "restore", directory, check=False).stderr
    run_backup(node, "restore", directory, "--snapshot", "1")
    assert git.list_remote_refs(rebuilt.get_url("game")) == {MAIN: tip}


def test_restore_refuses_an_empty_repository_with_settings_of_its_own(source, tmp_path):
    node, name = source.nodes[0], source.create_repository()
    push_change(source.get_url(name), MAIN, b"content")
    create_backup(node, tmp_path / "backup")
    source.create_repository("other-format", object_format="sha256")
    for target in ("ruled", "protected"):
        source.create_repository(target)
    run_weir("admin", "--url", node.url, "rule", "set", "ruled", "push", "main", "ada")
    run_weir("admin", "--url", node.url, "ref", "protect", "protected", "release/*")

    for target in ("other-format", "ruled", "protected"):
        arguments = ["restore", tmp_path / "backup", "--repo", name, "--as", target]
        assert run_backup(node, *arguments, check=False).returncode == 3
        assert node.call_admin("GET", f"repositories/{target}")["segment_count"] == 0


@pytest.mark.parametrize("client", ["git", "weir"])
@pytest.mark.parametrize("size_bytes", [10, 1 << 20, 8 << 20])
def test_a_refused_submit_leaves_an_empty_repository_restorable(
    source, git, tmp_path, client, size_bytes
):
    node, url = source.nodes[0], source.get_url(source.create_repository("game"))
    tip = push_change(url, MAIN, b"content")[0].id
    create_backup(node, tmp_path / "backup")
    run_weir("clone", url, tmp_path / "workspace", env={"XDG_CACHE_HOME": str(tmp_path / "cache")})
    workspace = git.open(tmp_path / "workspace")
    run_weir("-C", tmp_path / "workspace", "lock", "--new", "art.psd")
    workspace.commit_files({"art.psd": random.Random(1).randbytes(size_bytes)})
    run_weir("admin", "--url", node.url, "repo", "delete", "game", "--yes")
    source.create_repository("game")

    if client == "git":
        result = workspace.run("push", url, "HEAD:refs/submit/main", check=False)
    else:
        result = run_weir("-C", tmp_path / "workspace", "submit", check=False)

    assert result.returncode != 0 and "does not exist; a push creates it" in result.stderr
    run_backup(node, "restore", tmp_path / "backup")
    assert git.list_remote_refs(url) == {MAIN: tip}


def test_restore_refuses_a_lock_of_its_target_until_it_is_released(source, git, tmp_path):
    node, url = source.nodes[0], source.get_url(source.create_repository("game"))
    tip = push_change(url, MAIN, random.Random(1).randbytes(8 << 20))[0].id
    create_backup(node, tmp_path / "backup")
    run_weir("clone", url, tmp_path / "workspace", env={"XDG_CACHE_HOME": str(tmp_path / "cache")})
    run_weir("admin", "--url", node.url, "repo", "delete", "game", "--yes")
    source.create_repository("game")
    run_weir("-C", tmp_path / "workspace", "lock", "--new", "art.psd")

    result = run_backup(node, "restore", tmp_path / "backup", check=False)

    assert result.returncode == 3 and "art.psd" in result.stderr and "weir unlock" in result.stderr
    run_weir("-C", tmp_path / "workspace", "unlock", "art.psd")
    run_backup(node, "restore", tmp_path / "backup")
    assert git.list_remote_refs(url) == {MAIN: tip}
