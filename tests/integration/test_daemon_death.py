"""A command that starts after the daemon was killed, and before the kernel has ended it."""

import contextlib
import ctypes
import os
import signal
import subprocess
from pathlib import Path

import pytest
from support.programs import get_binary_directory

PTRACE_DETACH = 17
PTRACE_SEIZE = 0x4206
PTRACE_O_TRACEEXIT = 0x40
WAIT_FOR_THREADS = 0x40000000  # __WALL


@contextlib.contextmanager
def kill_and_delay_exit(pid):
    """Each thread stops at the start of its exit, until the end of the block."""
    ptrace = ctypes.CDLL(None).ptrace
    ptrace.argtypes = [ctypes.c_long] * 4
    tasks = [int(path.name) for path in Path(f"/proc/{pid}/task").iterdir()]
    thread_ids = [id for id in tasks if ptrace(PTRACE_SEIZE, id, 0, PTRACE_O_TRACEEXIT) == 0]
    if pid not in thread_ids:
        pytest.skip("ptrace(2) is not permitted")
    os.kill(pid, signal.SIGKILL)
    # The main thread's exit is reported only after that of every other thread.
    for thread_id in sorted(thread_ids, key=lambda id: id == pid):
        os.waitpid(thread_id, WAIT_FOR_THREADS)
    try:
        yield
    finally:
        for thread_id in thread_ids:
            ptrace(PTRACE_DETACH, thread_id, 0, 0)


def test_mount_does_not_accept_the_process_of_a_killed_daemon(origin, daemon):
    origin.commit({"level": "content"})
    workspace = origin.clone("--virtual")
    [old_pid] = daemon.list_mount_pids()
    with kill_and_delay_exit(daemon.get_status()["pid"]):
        command = subprocess.Popen([get_binary_directory() / "weir", "mount", workspace.path])
        with contextlib.suppress(subprocess.TimeoutExpired):
            command.wait(2)
    assert command.wait(60) == 0
    [new_pid] = daemon.list_mount_pids()
    assert new_pid != old_pid
    assert (workspace.path / "level").read_text() == "content"
