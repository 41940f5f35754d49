"""Paused processes and leftovers, which must not block a mount or a command for ever."""

import contextlib
import os
import signal
import subprocess

import pytest
from support import wait_until
from support.mounts import get_git_directory, is_process_running, list_mount_points
from support.programs import find_program, make_environment, run_weir

pytestmark = pytest.mark.usefixtures("daemon")


@contextlib.contextmanager
def pause_process(pid):
    os.kill(pid, signal.SIGSTOP)
    try:
        yield
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGCONT)


def test_call_to_a_paused_daemon_fails(origin, daemon):
    origin.commit({"file": "content"})
    origin.clone("--virtual")
    with pause_process(daemon.get_status()["pid"]):
        assert "may be paused" in run_weir("daemon", "status", check=False).stderr


def test_daemon_stop_ends_a_paused_mount_process(origin, daemon):
    origin.commit({"file": "content"})
    origin.clone("--virtual")
    [pid] = daemon.list_mount_pids()
    with pause_process(pid):
        daemon.stop()
        assert not is_process_running(pid)


def test_paused_mount_does_not_block_the_next_workspace(origin, daemon):
    origin.commit({"file": "content"})
    later = origin.clone("--virtual", name="b")
    daemon.stop()
    origin.clone("--virtual", name="a")
    [pid] = daemon.list_mount_pids()
    command = [find_program("weir"), "daemon", "restore-mounts"]
    with pause_process(pid):
        restore = subprocess.Popen(command, env=make_environment())
        wait_until(lambda: later.path in list_mount_points(later.path.parent), "the second mount")
    restore.wait()
    assert (later.path / "file").read_text() == "content"


def test_mount_restarts_with_an_included_file_in_the_dead_mount(origin, daemon):
    origin.commit({"gitconfig": "[user]\n\tname = Included\n"})
    workspace = origin.clone("--virtual")
    workspace.run("config", "include.path", workspace.path / "gitconfig")
    daemon.kill()
    run_weir("mount", workspace.path)
    assert workspace.get_output("config", "user.name") == "Included"


def test_mount_ignores_what_git_created_at_the_old_path_of_its_directory(origin):
    origin.commit({"file": "content"})
    workspace = origin.clone("--virtual")
    git_directory = get_git_directory(workspace)
    run_weir("unmount", workspace.path)
    (git_directory / "objects/pack").mkdir(parents=True)
    (git_directory / "objects/pack/tmp_pack_1").touch()
    run_weir("mount", workspace.path)
    origin.check_workspace(workspace, "main")
