"""--no-flush: the marker, its flusher process, and the repair after a power loss or a write error.

WEIR_TEST_MOUNTS=1 adds the tests on ext4 loop devices, which need root.
"""

import fcntl
import hashlib
import os
import random
import shutil
import signal
import struct
import time

import pytest
from support import run_command, run_weir, wait_until
from support.disks import cut_power, mount, needs_mounts
from support.fault_points import POINT_COUNT, record_calls
from support.programs import inject_faults
from support.workspaces import Workspace, read_working_tree

CONFLICT_EXIT_CODE = 3
FILE_COUNT = 150
SYNC_ARGUMENTS = ["sync", "--force", "--no-flush", "main"]


def make_files(version, repeat_count=500):
    files = {
        f"src/{index % 5}/{index}": f"{version} {index}\n" * repeat_count
        for index in range(FILE_COUNT)
    }
    return files | {f"{version}/only": version} | ({"old/only": None} if version == "new" else {})


@pytest.fixture
def workspace(origin):
    """Is one commit behind the origin."""
    origin.commit(make_files("old"))
    workspace = origin.clone()
    origin.commit(make_files("new"))
    return workspace


def get_marker_path(workspace):
    return workspace.path / ".git/weir-unflushed"


def wait_for_flusher(workspace):
    wait_until(lambda: not get_marker_path(workspace).exists(), "the marker is removed")


def list_sync_calls(workspace):
    copy = workspace.path.parent / "copy"
    shutil.copytree(workspace.path, copy, symlinks=True)
    calls = [call for call in record_calls(SYNC_ARGUMENTS, copy) if call[0] != "rename-from"]
    wait_for_flusher(Workspace(None, copy))
    # Only a copy is new to the user's list of workspaces, and adds itself there.
    calls = [(name, path) for name, path in calls if not path.parent.name.startswith("workspaces-")]
    return [(name, os.path.relpath(path, copy)) for name, path in calls]


def sync_without_flusher(workspace):
    """Kills the sync after its checkout is complete."""
    point = list_sync_calls(workspace).index(("remove", ".git/weir-checkout")) + 1
    result = workspace.run_weir(*SYNC_ARGUMENTS, env=inject_faults(WEIR_KILL_AT=point), check=False)
    assert result.returncode == -signal.SIGKILL
    assert get_marker_path(workspace).exists()
    (workspace.path / ".git/index.lock").unlink()


def simulate_reboot(workspace):
    get_marker_path(workspace).write_text("weir unflushed 1 1 another-boot\n")


def damage_file_behind_index(workspace, name):
    """Changes the file, and gives the index its new stat data with its old id."""
    path, index_path = workspace.path / name, workspace.path / ".git/index"
    old_id = bytes.fromhex(workspace.resolve_revision(f":{name}"))
    path.write_bytes(bytes(path.stat().st_size))
    os.utime(path, (time.time() - 10, time.time() - 10))
    workspace.run("add", name)
    new_id = bytes.fromhex(workspace.resolve_revision(f":{name}"))
    content = index_path.read_bytes()[:-20].replace(new_id, old_id)
    index_path.write_bytes(content + hashlib.sha1(content).digest())
    assert workspace.get_git_status() == []


def check_refusal(workspace, *arguments):
    result = workspace.run_weir(*arguments, check=False)
    assert result.returncode == CONFLICT_EXIT_CODE
    assert "weir sync --force" in result.stderr


def check_repair(origin, workspace):
    workspace.run_weir(*SYNC_ARGUMENTS)
    wait_for_flusher(workspace)
    assert read_working_tree(workspace.path) == origin.read_git_checkout("main")
    workspace.run_weir("verify", "--clean")


def test_the_marker_is_durable_first_and_no_file_is_synced(origin, workspace):
    calls = list_sync_calls(workspace)
    file_calls = [call for call in calls if call[1].startswith(("src/", "old/", "new/"))]
    marker_position = calls.index(("rename", ".git/weir-unflushed"))
    assert calls[marker_position - 1][0] == "sync"
    assert calls[marker_position + 1] == ("sync", ".git")
    assert marker_position < calls.index(file_calls[0])
    assert not [call for call in file_calls if call[0] == "sync"]
    assert "syncfs" not in dict(calls)
    # A removed file that came back would be untracked, and would survive the repair.
    index_position = calls.index(("rename", ".git/index"))
    removal_position = calls.index(("remove", "old/only"))
    assert ("sync", ".") in calls[removal_position:index_position]
    check_repair(origin, workspace)


@pytest.mark.parametrize("destination", ["clone", "."])
def test_a_clone_syncs_no_file(origin, tmp_path, destination):
    origin.commit(make_files("old"))
    (tmp_path / "empty").mkdir()
    calls = record_calls(["clone", "--no-flush", origin.url, destination], tmp_path / "empty")
    assert "weir-unflushed" in [path.name for name, path in calls if name == "rename"]
    assert not [call for call in calls if call[0] == "sync" and "src" in call[1].parts]
    assert "syncfs" not in dict(calls)
    workspace = Workspace(origin.git, tmp_path / "empty" / destination)
    wait_for_flusher(workspace)
    assert read_working_tree(workspace.path) == origin.read_git_checkout("main")


def test_only_a_forced_sync_takes_the_option(workspace):
    assert "--force" in workspace.run_weir("sync", "--no-flush", check=False).stderr


def test_after_a_reboot_only_a_forced_sync_runs_and_it_hashes_every_file(origin, workspace):
    sync_without_flusher(workspace)
    damage_file_behind_index(workspace, "src/0/0")
    simulate_reboot(workspace)
    for arguments in (["status"], ["sync"], ["verify"], ["fetch"], ["cat", "HEAD:src/0/0"]):
        check_refusal(workspace, *arguments)
    assert workspace.run_weir("sync", "--force", "absent", check=False).returncode != 0
    check_refusal(workspace, "status")
    unchanged_time = (workspace.path / "src/1/1").stat().st_mtime_ns
    check_repair(origin, workspace)
    assert (workspace.path / "src/1/1").stat().st_mtime_ns == unchanged_time


@pytest.mark.parametrize("options, expected_count", [([], 5), (["--no-flush"], 0)])
def test_clean_syncs_its_directories_unless_the_flusher_will(workspace, options, expected_count):
    workspace.run_weir("sync")
    directories = {workspace.path / "src" / str(index) for index in range(5)}
    for directory in directories:
        (directory / "output.o").write_text("output")
    calls = record_calls(["sync", "--force", "--clean", *options, "main"], workspace.path)
    assert not any((directory / "output.o").exists() for directory in directories)
    assert len(directories & {path for name, path in calls if "sync" in name}) == expected_count
    wait_for_flusher(workspace)


def test_an_ordinary_sync_flushes_the_files_of_earlier_ones(workspace):
    sync_without_flusher(workspace)
    calls = record_calls(["sync", "--force"], workspace.path)
    assert "syncfs" in dict(calls)
    assert not get_marker_path(workspace).exists()


def test_the_marker_outlives_the_slowest_flusher_and_keeps_its_error(workspace):
    """This process stands in for an earlier flusher in another mount namespace."""
    simulate_reboot(workspace)
    with get_marker_path(workspace).open("r+b", buffering=0) as marker:
        fcntl.fcntl(marker, fcntl.F_OFD_SETLK, struct.pack("hhqqq", fcntl.F_RDLCK, 0, 0, 0, 0))
        workspace.run_weir(*SYNC_ARGUMENTS)
        workspace.run_weir("status")
        marker.seek(0, os.SEEK_END)
        marker.write(b"!")
    check_refusal(workspace, "status")
    assert "checking every file" in workspace.run_weir(*SYNC_ARGUMENTS).stderr
    assert not get_marker_path(workspace).exists()


@needs_mounts
@pytest.mark.parametrize("command", ["sync", "clone"])
def test_power_loss_on_ext4(origin, workspace, tmp_path, command):
    disk = tmp_path / "disk"
    survivor = Workspace(origin.git, disk / "workspace")
    if command == "sync":
        arguments = ["-C", survivor.path, *SYNC_ARGUMENTS]
        call_count = len(list_sync_calls(workspace))
    else:
        arguments = ["clone", "--no-flush", origin.url, "workspace"]
        (tmp_path / "empty").mkdir()
        call_count = sum(c[0] != "rename-from" for c in record_calls(arguments, tmp_path / "empty"))
    points = random.Random(1).sample(range(call_count), min(POINT_COUNT, call_count))
    expected = origin.read_git_checkout("main")
    damage_count = 0
    for point in sorted({*points, *range(call_count - 6, call_count), 2 * call_count}):
        image, surviving_image = tmp_path / f"{point}.before", tmp_path / f"{point}.after"
        run_command(["mkfs.ext4", "-q", "-F", "-b", "4096", image, "32m"])
        with mount(image, disk, "-o", "loop"):
            if command == "sync":
                shutil.copytree(workspace.path, survivor.path, symlinks=True)
            run_command(["sync", "--file-system", disk])
            run_weir(*arguments, cwd=disk, env=inject_faults(WEIR_KILL_AT=point), check=False)
            cut_power(disk, commits_journal=point % 2 == 0)
        shutil.copyfile(image, surviving_image)
        with mount(surviving_image, disk, "-o", "loop"):
            if not survivor.path.exists():
                run_weir(*arguments, cwd=disk)
            elif get_marker_path(survivor).exists():
                check_refusal(survivor, "status")
                is_at_target = survivor.resolve_revision() == origin.source.resolve_revision("main")
                damage_count += is_at_target and read_working_tree(survivor.path) != expected
            else:
                survivor.run_weir("verify", "--clean")
            survivor.run("fsck", "--no-dangling")
            check_repair(origin, survivor)
        image.unlink()
        surviving_image.unlink()
    assert damage_count > 0


@needs_mounts
@pytest.mark.parametrize("feature", ["^has_journal", "has_journal"])
def test_writeback_error_on_ext4(origin, tmp_path, feature):
    """The device is a sparse file on a tmpfs that has room for the pack, but not for the files."""
    origin.commit(make_files("old"))
    backing, disk = tmp_path / "backing", tmp_path / "disk"
    workspace = Workspace(origin.git, disk / "workspace")
    with mount("tmpfs", backing, "-t", "tmpfs", "-o", "size=128m", is_unmount_lazy=True):
        options = ["-b", "4096", "-O", feature, "-E", "lazy_itable_init=0"]
        run_command(["mkfs.ext4", "-q", "-F", *options, backing / "image", "96m"])
        with mount(backing / "image", disk, "-o", "loop"):
            run_weir("clone", origin.url, workspace.path)
            origin.commit(make_files("new", repeat_count=30_000))
            run_command(["sync", "--file-system", disk])
            size = shutil.disk_usage(backing).used + 8 * 2**20
            run_command(["mount", "-o", f"remount,size={size}", backing])
            workspace.run_weir(*SYNC_ARGUMENTS)
            arguments = ["cat", "HEAD:new/only"]
            wait_until(lambda: workspace.run_weir(*arguments, check=False).returncode, "a refusal")
            run_command(["mount", "-o", "remount,size=128m", backing])
            check_refusal(workspace, "status")
            # An aborted journal takes no write until the next mount.
            if feature == "^has_journal":
                check_repair(origin, workspace)
        shutil.copyfile(backing / "image", tmp_path / "image")
    with mount(tmp_path / "image", disk, "-o", "loop"):
        if feature == "has_journal":
            check_refusal(workspace, "status")
            check_repair(origin, workspace)
        assert read_working_tree(workspace.path) == origin.read_git_checkout("main")


def test_a_forced_sync_hashes_every_file_if_no_flusher_has_watched_for_errors(origin, workspace):
    sync_without_flusher(workspace)
    damage_file_behind_index(workspace, "src/0/0")
    check_repair(origin, workspace)
