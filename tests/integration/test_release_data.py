"""The clusters, backups and workspaces of the releases before the previous one open whole.

tests/release_data/record.py describes their content.
"""

import contextlib
import json
import resource
import shutil
import socket

import pytest
from support import run_command, run_weir, wait_until
from support.cluster import is_process_group_running
from support.logs import find_logs, format_log_tails
from support.mounts import Daemon, get_git_directory
from support.packs import push_change
from support.programs import inject_faults, is_sanitized
from support.release_data import (
    CHUNK_SEGMENT_COUNT,
    VERSIONS,
    VERSIONS_WITH_MOUNTS,
    extract_archive,
    lock_directory,
    make_large_content,
    open_stopped_cluster,
)
from support.users import HERO, User
from support.workspaces import Workspace, read_working_tree
from test_backup import MAIN, create_backup, run_backup
from test_chunk_index import read_chunks
from test_upgrade import read_format_status, wait_for_format_level


@pytest.fixture
def open_release(monkeypatch):
    """A function that extracts a release's data, and returns one of its clusters, stopped."""
    with contextlib.ExitStack() as stack:

        def extract(version, cluster_name="cluster"):
            directory = stack.enter_context(lock_directory(version))
            extract_archive(version, directory)
            for path in list(directory.glob("state/weir/*-HOST")):
                path.rename(path.with_name(path.name.replace("HOST", socket.gethostname())))
            monkeypatch.setenv("XDG_STATE_HOME", str(directory / "state"))
            cluster = open_stopped_cluster(directory / cluster_name)
            stack.callback(lambda: print(format_log_tails(find_logs(directory, 0))))
            stack.callback(cluster.stop)
            stack.callback(Daemon().stop)
            return cluster

        yield extract


def start_nodes(nodes):
    for node in nodes:
        node.start(wait=False)
    for node in nodes:
        node.wait_until_ready()


def check_mirror(git, url, data_directory, output_directory):
    assert git.list_remote_refs(url) == json.loads((data_directory / "refs.json").read_text())
    mirror = git.clone(url, output_directory, "--mirror")
    mirror.run("fsck", "--full")
    assert mirror.run("show", "main:large", binary=True).stdout == make_large_content()


def check_work_survives_a_sync(workspace, author):
    version = author.clone.resolve_revision()
    author.clone.commit_files({"version": version})
    author.push()
    workspace.run_weir("sync")
    expected = {name: f"{name} by the user" for name in ("edited", "staged", "untracked")}
    expected |= {"new-name": "renamed", "version": version, "unread": "content"}
    expected |= {"link": "staged by the user"}
    assert {name: (workspace.path / name).read_text() for name in expected} == expected
    status = [" M edited", " D old-name", " D removed", "A  staged"]
    assert workspace.get_git_status() == [*status, "?? link", "?? new-name", "?? untracked"]
    assert workspace.get_output("show", "local:committed") == "local commit"
    assert (workspace.path / "large").read_bytes() == make_large_content()


@pytest.mark.parametrize("version", VERSIONS)
def test_cluster_and_real_workspace_open_whole(open_release, git, tmp_path, version):
    cluster = open_release(version)
    directory = cluster.directory.parent
    start_nodes(cluster.nodes)
    for node in cluster.nodes:
        check_mirror(git, node.get_repository_url("game"), directory, tmp_path / node.name)
    wait_for_format_level(cluster.voters[0])
    assert "ada" in run_weir("admin", "--url", cluster.voters[0].url, "token", "list").stdout
    alice = User(git, cluster.get_url("game"), tmp_path / "alice", "alice:unused")
    assert alice.list_locks() == {HERO: "alice"}
    # Release 0.1.0 had no rule portable-paths, and an upgraded repository gets no new rule.
    alice.clone.commit_files({HERO: "v2"} | ({"nul": "1"} if version == "0.1.0" else {}))
    alice.run_weir("submit")
    check_work_survives_a_sync(Workspace(git, directory / "real/game"), alice)


@pytest.mark.parametrize("version", VERSIONS_WITH_MOUNTS)
def test_virtual_workspaces_open_with_their_edits(daemon, open_release, git, tmp_path, version):
    cluster = open_release(version)
    start_nodes(cluster.nodes)
    wait_for_format_level(cluster.voters[0])
    author = User(git, cluster.get_url("game"), tmp_path / "author", "bob:unused")
    for state in ("unmounted", "rebooted"):
        for index_state in ("pending", "written"):
            workspace = Workspace(git, cluster.directory.parent / f"{state}-{index_state}/game")
            run_weir("mount", workspace.path)
            assert workspace.get_output("diff", "--cached", "--name-only") == "staged"
            assert (workspace.path / "build/output").read_text() == "built"
            check_work_survives_a_sync(workspace, author)
            run_weir("unmount", workspace.path)
            run_weir("mount", workspace.path)
            check_work_survives_a_sync(workspace, author)


def test_registry_records_with_no_workspace_id_are_used(daemon, open_release):
    cluster = open_release("0.2.0")
    directory = cluster.directory.parent
    start_nodes(cluster.nodes)
    run_weir("daemon", "restore-mounts")
    assert (directory / "rebooted-pending/game/edited").read_text() == "edited by the user"
    result = run_weir("--json", "daemon", "renew-pins")
    assert str(directory / "real/game") in json.loads(result.stdout)["workspaces"]


@pytest.mark.parametrize("version", VERSIONS)
def test_backup_is_verified_restored_and_continued(start_cluster, git, tmp_path, version):
    extract_archive(version, tmp_path, "backup", "refs.json")
    directory = tmp_path / "backup"
    run_weir("admin", "backup", "verify", directory)
    target = start_cluster(edges=1)
    run_backup(target.nodes[0], "restore", directory)
    check_mirror(git, target.get_url("game", 3), tmp_path, tmp_path / "mirror")
    push_change(target.get_url("game"), "refs/heads/new", b"after the restore")
    assert create_backup(target.nodes[0], directory, "--keep", "2")["snapshot"] == 2
    run_weir("admin", "backup", "verify", directory)


def test_pruning_spares_the_snapshots_of_a_cluster_with_no_history_id(open_release):
    cluster = open_release("0.2.0")
    # The absent edge holds the cluster at format level 2, which has no history id.
    start_nodes(cluster.voters)
    directory = cluster.directory.parent / "backup"
    create_backup(cluster.voters[0], directory, "--keep", "1")
    assert len(list(directory.glob("snapshots/*"))) == 2


@pytest.mark.parametrize("level, version", list(enumerate(VERSIONS, 1)))
def test_old_level_serves_reads_and_refuses_writes_by_name(
    open_release, git, tmp_path, level, version
):
    cluster = open_release(version)
    start_nodes(cluster.voters)
    voter, edge = cluster.voters[0], cluster.edges[0]
    assert read_format_status(voter) == (level, [edge.name])

    alice = User(git, cluster.get_url("game"), tmp_path / "alice", "alice:unused")
    assert (alice.clone.path / HERO).read_text() == "v1"
    refusal = "needs format level 5"
    assert refusal in alice.get_weir_error("lock", "large")
    alice.clone.commit_files({HERO: "v2"})
    assert refusal in alice.get_weir_error("submit")
    assert refusal in alice.get_weir_error("push")
    assert refusal in alice.clone.run("push", "origin", "main", check=False).stderr
    environment = {"WEIR_URL": voter.url}
    assert refusal in run_weir("admin", "repo", "create", "b", env=environment, check=False).stderr

    run_weir("admin", "member", "remove", edge.name, env=environment)
    wait_for_format_level(voter)
    alice.run_weir("push")


def test_interrupted_migration_of_chunks_loses_nothing(open_release, git, tmp_path):
    cluster = open_release("0.1.0", "chunk-cluster")
    voter = cluster.voters[0]
    # Each start gets further, and the last ones are killed while they write the index or merge.
    for call_number in (10, 20, 25, 30, 35, 40, 50, 60, 80):
        voter.start(wait=False, env=inject_faults(WEIR_KILL_AT=call_number))
        wait_until(lambda: not is_process_group_running(voter.pid) or voter.is_ready(), "it ends")
        voter.kill()
    voter.start()
    read_chunks(voter, 1000, CHUNK_SEGMENT_COUNT)
    clone = git.clone(cluster.get_url("bench"), tmp_path / "clone")
    assert (clone.path / "file").read_bytes() == make_large_content()


@pytest.mark.skipif(is_sanitized(), reason="a sanitizer's shadow memory counts as data")
def test_stored_commits_with_too_many_parents_fail_only_their_own_fetch(open_release, tmp_path):
    cluster = open_release("0.3.0", "merge-cluster")
    node, url = cluster.nodes[0], cluster.get_url("game")
    node.start(wait=False)
    resource.prlimit(node.pid, resource.RLIMIT_DATA, (1024 << 20, resource.RLIM_INFINITY))
    node.wait_until_ready()
    push_change(url, MAIN, b"content")

    def clone_branch(name):
        options = ["--bare", "--depth=1", f"--branch={name}"]
        return run_command(["git", "clone", *options, url, tmp_path / name], check=False)

    assert clone_branch("main").returncode == 0
    assert clone_branch("merges").returncode != 0
    assert "bad_alloc" not in node.log.read_text()
    node.restart()
    assert clone_branch("merges").returncode == 0


@pytest.fixture
def linked_outputs(daemon, open_release, git):
    """An unmounted workspace of release 0.2.0, and the directory that its output links name."""
    cluster = open_release("0.2.0")
    start_nodes(cluster.nodes)
    parent = cluster.directory.parent / "linked-outputs"
    (output_directory,) = parent.glob("**/weir-virtual/outputs")
    return Workspace(git, parent / "game"), output_directory


def test_linked_outputs_move_into_the_mount(linked_outputs):
    workspace, output_directory = linked_outputs
    root = workspace.path

    def describe_outputs(base):
        times = [(base / path).stat().st_mtime_ns for path in ("build/a/main.o", "build/a")]
        return times, read_working_tree(base / "build"), read_working_tree(base / "out/debug")

    expected = describe_outputs(output_directory)
    result = run_weir("mount", root)
    assert describe_outputs(root) == expected
    assert (root / "build/hard").samefile(root / "build/a/main.o")
    assert (root / "build/..").samefile(root) and (root / "out/debug/../..").samefile(root)
    assert workspace.get_git_status() == ["?? renamed.old"]
    assert (root / "renamed.old/game.pdb").read_text() == "renamed/game.pdb"
    remainder = get_git_directory(workspace) / "weir-virtual/outputs"
    assert set(read_working_tree(remainder)) == {"config.mk", "renamed", "renamed/game.pdb"}
    assert (remainder / "config.mk").read_text() == "edited" and str(remainder) in result.stderr
    shutil.rmtree(remainder)
    assert "outputs" not in workspace.run_weir("sync", "--force", "--clean").stderr
    assert describe_outputs(root) == expected


def test_linked_output_that_is_open_for_writing_is_kept_and_reported(linked_outputs):
    workspace, output_directory = linked_outputs
    with open(output_directory / "build/log", "w") as log:
        result = run_weir("mount", workspace.path)
        log.write("after the upgrade")
    remainder = get_git_directory(workspace) / "weir-virtual/outputs"
    assert str(remainder) in result.stderr
    assert (remainder / "build/log").read_text() == "after the upgrade"
