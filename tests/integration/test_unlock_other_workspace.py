"""An unlock checks the workspace that took the lock, and leaves that workspace as it was."""

import pytest
from support.mounts import get_git_directory, list_mount_points
from support.programs import run_weir

pytestmark = pytest.mark.usefixtures("daemon")


@pytest.fixture
def holder(origin):
    """A virtual workspace that has locked hero.psd."""
    origin.commit({"hero.psd": "1", "other": "1"})
    workspace = origin.clone("--virtual", name="holder")
    workspace.run_weir("lock", "hero.psd")
    return workspace


@pytest.mark.parametrize("command", ["unmount", "stop"])
@pytest.mark.parametrize("path", ["hero.psd", "other"])
def test_unlock_checks_an_unmounted_workspace(origin, holder, daemon, tmp_path, command, path):
    (holder.path / path).write_text("edit")
    workspace = origin.clone()
    daemon.stop() if command == "stop" else run_weir("unmount", holder.path)

    result = workspace.run_weir("unlock", "hero.psd", check=False)
    assert result.returncode == (3 if path == "hero.psd" else 0), result.stderr
    assert "cannot" not in result.stderr
    assert list_mount_points(tmp_path) == []
    run_weir("daemon", "restore-mounts")
    assert (holder.path in list_mount_points(tmp_path)) == (command == "stop")
    run_weir("mount", holder.path)
    assert holder.get_git_status() == [f" M {path}"]


def test_unlock_finds_a_commit_in_a_dead_mount(origin, holder, daemon):
    (holder.path / "hero.psd").write_text("edit")
    holder.run("commit", "-qam", "Edit")
    workspace = origin.clone()
    daemon.kill()
    result = workspace.run_weir("unlock", "hero.psd", check=False)
    assert result.returncode == 3 and "refs/heads/main" in result.stderr


def test_unlock_does_not_complete_an_interrupted_checkout(origin, holder):
    first = holder.resolve_revision()
    second = origin.commit({"other": "2"})
    workspace = origin.clone()
    holder.run_weir("fetch")
    ref_lock = get_git_directory(holder) / "refs/heads/main.lock"
    ref_lock.touch()
    assert holder.run_weir("sync", "--no-fetch", check=False).returncode == 3
    ref_lock.unlink()

    workspace.run_weir("unlock", "hero.psd", check=False)
    assert holder.resolve_revision() == first
    assert "completing the interrupted checkout" in holder.run_weir("fetch").stderr
    assert holder.resolve_revision() == second
