"""Commands in a workspace that is damaged, copied, unfinished or on a full disk."""

import contextlib
import hashlib
import os
import random
import shutil
import struct

import pytest
from support.disks import mount, needs_mounts
from support.fault_points import record_calls
from support.programs import find_program, inject_faults, run_command, run_weir
from support.workspaces import Workspace

FILES = {".gitignore": "build\n", ".weir/profiles/code": "src\n", "src/file": "1", "art/file": "1"}
FORCED_SYNC = ["sync", "--force", "--clean", "main"]


@pytest.fixture
def workspace(origin):
    origin.commit(FILES)
    return origin.clone()


@pytest.mark.parametrize("subdirectory", [".", "src"])
def test_damaged_workspace_does_not_select_the_outer_one(origin, workspace, subdirectory):
    inner = origin.clone(name="workspace/build/inner")
    (inner.path / ".git/HEAD").write_text("")
    (workspace.path / "src/file").write_text("edit")
    result = run_weir(*FORCED_SYNC, cwd=inner.path / subdirectory, check=False)
    assert result.returncode == 8 and "no valid repository" in result.stderr
    assert workspace.get_git_status() == [" M src/file"]


def test_copied_worktree_is_refused_and_a_moved_one_works(origin, workspace, tmp_path):
    linked = Workspace(origin.git, tmp_path / "linked")
    workspace.run("worktree", "add", "-b", "topic", linked.path)
    (linked.path / "staged").write_text("1")
    linked.run("add", "staged")
    copy = Workspace(origin.git, shutil.copytree(linked.path, tmp_path / "copy"))
    arguments = ["sync", "--force", "origin/main"]
    assert copy.run_weir(*arguments, check=False).returncode == 3
    assert linked.get_git_status() == ["A  staged"]
    assert linked.get_output("branch", "--show-current") == "topic"
    shutil.rmtree(linked.path)
    copy.run_weir(*arguments)


def test_clean_keeps_a_git_directory_with_another_name(workspace):
    commit = workspace.commit_files({"mine": "1"})
    workspace.run("branch", "unpushed")
    workspace.run("init", "--separate-git-dir", "store")
    assert workspace.run_weir(*FORCED_SYNC, check=False).returncode == 3
    assert workspace.resolve_revision("unpushed") == commit


def test_clean_keeps_a_linked_objects_directory(workspace):
    commit = workspace.commit_files({"mine": "1"})
    workspace.run("branch", "unpushed")
    (workspace.path / ".git/objects").rename(workspace.path / "store")
    (workspace.path / ".git/objects").symlink_to("../store")
    assert workspace.run_weir(*FORCED_SYNC, check=False).returncode == 3
    assert workspace.resolve_revision("unpushed^0") == commit


def test_clean_refuses_to_ignore_case(workspace):
    workspace.run("config", "core.ignoreCase", "true")
    (workspace.path / "src/FILE").write_text("untracked")
    for arguments in (["verify", "--clean"], FORCED_SYNC):
        result = workspace.run_weir(*arguments, check=False)
        assert result.returncode == 2 and "core.ignoreCase" in result.stderr


def test_index_with_a_repeated_entry_is_damaged(origin, workspace):
    for name in ("twin1", "twin2"):
        (workspace.path / name).write_text("1")
    workspace.run("add", ".")
    index_path = workspace.path / ".git/index"
    body = index_path.read_bytes()[:-20].replace(b"twin2", b"twin1")
    assert struct.unpack(">I", body[4:8]) == (2,)
    index_path.write_bytes(body + hashlib.sha1(body).digest())
    for command in ("status", "sync"):
        result = workspace.run_weir(command, check=False)
        assert result.returncode == 8 and "git reset" in result.stderr
    workspace.run_weir(*FORCED_SYNC)
    origin.check_workspace(workspace, "main")


def kill_clone_in_place(origin, directory, options, is_kill_point):
    """Kills the clone at its first call whose path satisfies `is_kill_point`."""
    arguments = ["clone", *options, origin.url, "."]
    for name in ("recorded", "killed"):
        (directory / name).mkdir()
    calls = record_calls(arguments, directory / "recorded")
    paths = [str(path) for name, path in calls if name != "rename-from"]
    point = next(index for index, path in enumerate(paths) if is_kill_point(path))
    workspace = Workspace(origin.git, directory / "killed")
    env = inject_faults(WEIR_KILL_AT=point)
    assert workspace.run_weir(*arguments, env=env, check=False).returncode < 0
    return workspace


def test_sync_does_not_guess_the_options_of_a_killed_clone(origin, tmp_path):
    origin.commit(FILES)
    options = ["--profile", "code"]
    workspace = kill_clone_in_place(origin, tmp_path, options, lambda path: "/pack/" in path)
    for arguments in (["sync"], FORCED_SYNC, ["sync", *options]):
        result = workspace.run_weir(*arguments, check=False)
        assert result.returncode == 3 and "clone was interrupted" in result.stderr
    workspace.run_weir(*FORCED_SYNC, *options)
    origin.check_workspace(workspace, "main", ["src"])


def test_sync_reports_a_virtual_clone_that_cannot_be_mounted(origin, tmp_path, daemon):
    origin.commit(FILES)
    workspace = kill_clone_in_place(origin, tmp_path, ["--virtual"], lambda path: "/pack/" in path)
    (workspace.path / ".git/weir-virtual").mkdir()
    result = workspace.run_weir(*FORCED_SYNC, "--full", check=False)
    assert result.returncode == 8 and "clone was interrupted" in result.stderr
    run_weir("clone", "--virtual", origin.url, workspace.path)
    origin.check_workspace(workspace, "main")


def test_virtual_workspace_mounts_without_its_empty_directories(origin, daemon):
    origin.commit(FILES)
    workspace = origin.clone("--virtual")
    (workspace.path / "src/file").write_text("edit")
    run_weir("unmount", workspace.path)
    run_command(["find", workspace.path, "-type", "d", "-empty", "-delete"])
    run_weir("mount", workspace.path)
    assert workspace.get_git_status() == [" M src/file"]


@needs_mounts
@pytest.mark.parametrize("has_new_commit", [False, True])
def test_evict_frees_a_full_disk(origin, tmp_path, has_new_commit):
    origin.commit({**FILES, "large": random.Random(1).randbytes(9 << 20)})
    disk = tmp_path / "disk"
    with mount("none", disk, "-t", "tmpfs", "-o", "size=32m"):
        workspace = origin.clone(name="disk/workspace", env={"XDG_CACHE_HOME": str(disk / "cache")})
        workspace.run("config", "maintenance.auto", "false")
        if has_new_commit:
            origin.commit({"src/file": "2"})
        with contextlib.suppress(OSError):
            (disk / "filler").write_bytes(bytes(32 << 20))
        workspace.run_weir("evict", "--checked-out", env={"XDG_CACHE_HOME": str(disk / "cache")})
        assert shutil.disk_usage(disk).free > 8 << 20
        workspace.check_integrity()


def test_sync_runs_with_closed_standard_streams(origin, workspace):
    origin.commit({"src/file": "2"})
    run_command(["sh", "-c", '"$0" sync <&- >&- 2>&-', find_program("weir")], workspace.path)
    origin.check_workspace(workspace, "main")


@pytest.mark.skipif(os.geteuid() != 0, reason="it changes the owner of a file")
@pytest.mark.parametrize("command", ["recover", "run"])
def test_root_does_not_write_in_another_users_data_directory(start_cluster, command):
    cluster = start_cluster(voters=1)
    node = cluster.nodes[0]
    node.stop()
    os.chown(node.data_dir / "lock", 4321, 4321)
    state_files = sorted((node.data_dir / "state").iterdir())
    arguments = ["timeout", "20", find_program("weir-server"), command, "--config", node.config]
    result = run_command(arguments, check=False)
    assert result.returncode == 2 and "runs as user 4321" in result.stderr
    assert sorted((node.data_dir / "state").iterdir()) == state_files
