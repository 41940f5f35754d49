"""Stores to shared mappings of a mount's files, which reach it only with a writeback."""

import contextlib
import os
import signal
import subprocess
import sys

import pytest
from support import wait_until
from support.mounts import is_process_running
from support.programs import run_weir

pytestmark = pytest.mark.usefixtures("daemon")

# Stores once at the start, and again after a line of input.
STORE_TWICE_SCRIPT = """
import mmap, sys
file = open(sys.argv[1], "r+b")
mapping = mmap.mmap(file.fileno(), 0)
mapping[:3] = b"own"
print("stored", flush=True)
sys.stdin.readline()
mapping[:3] = b"two"
"""


@pytest.fixture(params=[["--virtual"], ["--virtual", "--agent"]], ids=["tracked", "untracked"])
def options(request):
    """Those of a clone. The mount of an agent does not track opens."""
    return request.param


@contextlib.contextmanager
def store_twice(path):
    """Yields the process after its first store. It makes the second at the end of the block."""
    command = [sys.executable, "-c", STORE_TWICE_SCRIPT, path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as program:
        assert program.stdout.readline() == b"stored\n"
        yield program


@pytest.mark.parametrize("arguments", [["status", "-s"], ["diff", "--name-status", "HEAD"]])
def test_git_sees_a_store(origin, options, arguments):
    origin.commit({"level": os.urandom(2_000_000).hex()})
    workspace = origin.clone(*options)
    assert workspace.get_git_status() == []
    with store_twice(workspace.path / "level"):
        assert workspace.get_output(*arguments).split() == ["M", "level"]


@pytest.mark.parametrize("ending", ["stop", "unmount", "kill"])
def test_end_of_a_mount_keeps_earlier_stores_and_fails_later_ones(origin, daemon, options, ending):
    origin.commit({"level": "old content"})
    workspace = origin.clone(*options)
    [mount_pid] = daemon.list_mount_pids()
    with store_twice(workspace.path / "level") as program:
        if ending == "stop":
            daemon.stop()
        elif ending == "kill":
            daemon.kill()
        else:
            run_weir("unmount", "--force", workspace.path)
        wait_until(lambda: not is_process_running(mount_pid), "the end of the mount's process")
    assert program.returncode == -signal.SIGBUS
    run_weir("mount", workspace.path)
    assert (workspace.path / "level").read_text() == "own content"


def test_sync_refuses_to_replace_a_file_with_a_store(origin, options):
    origin.commit({"level": "old " + os.urandom(2_000_000).hex()})
    workspace = origin.clone(*options)
    origin.commit({"level": "new"})
    with store_twice(workspace.path / "level"):
        assert "level (local edit)" in workspace.run_weir("sync", check=False).stderr
    assert (workspace.path / "level").read_text().startswith("two ")
