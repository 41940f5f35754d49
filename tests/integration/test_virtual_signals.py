"""Signals to a process whose request to a mount waits for a server that does not answer."""

import contextlib
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from support import wait_until
from support.mounts import get_git_directory
from support.programs import run_weir
from support.workspaces import Origin, make_link

pytestmark = pytest.mark.usefixtures("daemon")

LARGE_CONTENT = bytes(range(256)) * 40_000
PROGRAM = """
import ctypes, mmap, os, signal, sys
libc = ctypes.CDLL(None, use_errno=True)
signal.signal(signal.SIGUSR1, lambda *_: None)
print(flush=True)
exec(sys.argv[1])
"""
CONTENT_REQUESTS = {
    "read": "open('dir/file').read()",
    "direct read": "os.readv(os.open('dir/file', os.O_DIRECT), [mmap.mmap(-1, 4096)])",
    "page fault": "mmap.mmap(os.open('dir/file', os.O_RDWR), 0)[0]",
    "readlink": "os.readlink('dir/link')",
    "append": "os.write(os.open('dir/file', os.O_WRONLY | os.O_APPEND), b'edit')",
    "write to a large file": "os.write(os.open('dir/large', os.O_WRONLY), bytes(4096))",
    "truncate": "os.truncate('dir/file', 3)",
    "fallocate": "os.posix_fallocate(os.open('dir/file', os.O_RDWR), 0, 100)",
    "open of an object": "open('{state}/control/objects/{object}')",
}
SIZE_REQUESTS = {
    "lookup": "os.stat('dir/file')",
    "readdir": "os.listdir('dir')",
    "lookup of an object": "os.stat('{state}/control/objects/{object}')",
    "open of the index": "open('{state}/../index')",
}


class PausedWorkspace:
    """A mount that has read no content. Its only server is paused until `node.resume()`."""

    def __init__(self, origin, node, has_sizes):
        origin.commit({"dir/file": "content", "dir/link": make_link("file")})
        origin.commit({"dir/large": LARGE_CONTENT})
        self.node = node
        workspace = origin.clone("--virtual")
        self.path = workspace.path
        self.state = get_git_directory(workspace) / "weir-virtual"
        self.blob = origin.source.resolve_revision("main:dir/file")
        workspace.run("config", "weir.prefetchLimit", "0")
        assert (self.path / "dir/file").stat().st_size == len("content")
        run_weir("unmount", self.path)
        if not has_sizes:
            next(self.path.glob("*/weir-virtual/sizes")).unlink()
        node.pause()
        run_weir("mount", self.path)

    @contextlib.contextmanager
    def start_blocked_process(self, statement):
        """Yields a process that waits in `statement`."""
        code = statement.format(state=self.state, object=f"{self.blob[:2]}/{self.blob[2:]}")
        command = [sys.executable, "-c", PROGRAM, code]
        with subprocess.Popen(command, cwd=self.path, stdout=subprocess.PIPE) as process:
            try:
                process.stdout.readline()
                check_blocked(process)
                yield process
            finally:
                self.node.resume()


def check_blocked(process):
    status = Path(f"/proc/{process.pid}/status")
    wait_until(lambda: "State:\tR" not in status.read_text(), "the process to wait")
    with pytest.raises(subprocess.TimeoutExpired):
        process.wait(timeout=0.3)


@pytest.fixture
def pause_workspace(git, start_cluster, tmp_path):
    cluster = start_cluster(voters=1)
    origin = Origin(git, tmp_path, cluster.get_url(cluster.create_repository()))
    yield lambda has_sizes=True: PausedWorkspace(origin, cluster.nodes[0], has_sizes)
    cluster.nodes[0].resume()


@pytest.mark.parametrize("name", [*CONTENT_REQUESTS, *SIZE_REQUESTS])
def test_sigkill_ends_a_blocked_request_and_changes_no_file(pause_workspace, name):
    workspace = pause_workspace(has_sizes=name in CONTENT_REQUESTS)
    with workspace.start_blocked_process({**CONTENT_REQUESTS, **SIZE_REQUESTS}[name]) as process:
        # The kernel reports only the first signal to the mount.
        process.send_signal(signal.SIGUSR1)
        check_blocked(process)
        process.kill()
        wait_until(lambda: process.poll() == -signal.SIGKILL, "the end of the process")
    assert (workspace.path / "dir/file").read_text() == "content"
    assert (workspace.path / "dir/large").read_bytes() == LARGE_CONTENT


def test_sigterm_without_a_handler_ends_a_blocked_request(pause_workspace):
    with pause_workspace().start_blocked_process(CONTENT_REQUESTS["append"]) as process:
        process.terminate()
        wait_until(lambda: process.poll() == -signal.SIGTERM, "the end of the process")


def test_handled_signal_does_not_fail_a_blocked_request(pause_workspace):
    workspace = pause_workspace()
    # Unlike os.write(), this call is not repeated after EINTR.
    statement = "assert libc.write(os.open('dir/file', os.O_WRONLY | os.O_APPEND), b'!', 1) == 1"
    with workspace.start_blocked_process(statement) as process:
        process.send_signal(signal.SIGUSR1)
        check_blocked(process)
        workspace.node.resume()
        assert process.wait() == 0
    assert (workspace.path / "dir/file").read_text() == "content!"
