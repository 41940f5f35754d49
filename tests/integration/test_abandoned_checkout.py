"""A checkout that cannot be completed leaves no stat data that hides what it has overwritten."""

import ctypes
import shutil

import pytest
from support import run_command
from support.disks import cut_power, mount, needs_mounts
from support.fault_points import record_calls
from support.programs import inject_faults
from support.workspaces import Workspace

UNREACHABLE_URL = "http://127.0.0.1:1/absent.git"
SYNC_FILE_RANGE_WRITE_AND_WAIT = 7


def write_back_data(path):
    """Writes the pages of `path` and not its inode, as the kernel may at any time."""
    with path.open("rb") as file:
        whole_file = (ctypes.c_long(0), ctypes.c_long(0))
        libc = ctypes.CDLL(None)
        assert libc.sync_file_range(file.fileno(), *whole_file, SYNC_FILE_RANGE_WRITE_AND_WAIT) == 0


@pytest.fixture
def commits(origin):
    old_commit = origin.commit({"file": "old content", "other": "other"})
    return old_commit, origin.commit({"file": "new content"})


@pytest.fixture
def workspace(origin, commits, tmp_path):
    """A workspace whose sync has lost power. `file` has the new content and the old stat data."""
    image, surviving_image, disk = tmp_path / "before", tmp_path / "after", tmp_path / "disk"
    run_command(["mkfs.ext4", "-q", "-F", "-b", "4096", image, "32m"])
    arguments = ["sync", "--force", commits[1]]
    with mount(image, disk, "-o", "loop,commit=600"):
        for name in ("recorded", "workspace"):
            clone = origin.clone("--agent", "--revision", commits[0], name=f"disk/{name}")
            run_command(["touch", "--date=1 hour ago", clone.path / "file", clone.path / "other"])
            clone.run_weir("sync", "--force", commits[0])
        calls = record_calls(arguments, disk / "recorded")
        calls = [call for call in calls if call[0] != "rename-from"]
        point = calls.index(("write", disk / "recorded/file")) + 1
        run_command(["sync", "--file-system", disk])
        old_time = (clone.path / "file").stat().st_mtime_ns
        clone.run_weir(*arguments, env=inject_faults(WEIR_KILL_AT=point), check=False)
        write_back_data(clone.path / "file")
        cut_power(disk, commits_journal=False)
    shutil.copyfile(image, surviving_image)
    with mount(surviving_image, disk, "-o", "loop"):
        assert (clone.path / "file").read_text() == "new content"
        assert (clone.path / "file").stat().st_mtime_ns == old_time
        yield Workspace(origin.git, clone.path)


@needs_mounts
def test_forced_sync_without_the_cluster_reports_no_wrong_tree(origin, commits, workspace):
    workspace.run("config", "weir.retryTimeout", "1s")
    workspace.run("config", f"url.{UNREACHABLE_URL}.insteadOf", origin.url)
    result = workspace.run_weir("sync", "--force", "--clean", commits[0], check=False)
    assert "abandoning the interrupted checkout" in result.stderr
    assert result.returncode == 6, (workspace.path / "file").read_text()

    workspace.run("config", "--unset", f"url.{UNREACHABLE_URL}.insteadOf")
    workspace.run_weir("sync", "--force", "--clean", commits[0])
    origin.check_workspace(workspace, commits[0])


@needs_mounts
def test_forced_sync_after_a_commit_of_git_restores_the_file(origin, commits, workspace):
    (workspace.path / ".git/index.lock").unlink()
    workspace.run("commit", "-q", "--allow-empty", "-m", "A job's commit")
    result = workspace.run_weir("sync", "--force", "--clean", commits[0])
    assert "abandoning the interrupted checkout" in result.stderr
    origin.check_workspace(workspace, commits[0])
