"""Faults of a client host. None of them may fail a command or change a file's content."""

import contextlib
import errno
import json
import os
import shutil
import signal
from pathlib import Path
from typing import Callable

from fault.record import Kind
from fault.workload.context import Context
from fault.workload.host import ClientHost
from fault.workload.weir_client import WeirClient

_MAX_PAUSE_SECONDS = 8.0
_DAMAGED_FILE_COUNT = 5


class HostFaultClient(WeirClient):
    """With `has_mount`, it sends no signal: the virtual client kills the daemon, and remounts."""

    tool = "host"
    interval_factor = 5.0

    def __init__(self, context: Context, host: ClientHost, has_mount: bool) -> None:
        super().__init__(context, host.name)
        self.join_host(host)
        self._store_directory = host.store_directory
        self._has_mount = has_mount
        self._sent_bytes_by_pid: dict[int, int] = {}

    def get_operation_weights(self) -> dict[Callable[[], object], float]:
        operations: dict[Callable[[], object], float] = {
            self.sample_daemon: 4,
            self.damage_store: 3,
            self.delete_store: 0.5,
        }
        return operations | ({} if self._has_mount else {self.kill_daemon: 1, self.pause_daemon: 1})

    def sample_daemon(self) -> int:
        """Records what the daemon has sent to other hosts. Returns its process id, or 0."""
        status = json.loads(self.run_weir("--json", "daemon", "status"))
        pid, sent_bytes = status["pid"] or 0, status.get("peer_sent_bytes", 0)
        increment = sent_bytes - self._sent_bytes_by_pid.get(pid, 0)
        self._sent_bytes_by_pid[pid] = sent_bytes
        self.context.record_counters({"peer_sent_bytes": increment})
        return int(pid)

    def kill_daemon(self) -> None:
        if pid := self.sample_daemon():
            with self.record(Kind.HOST_FAULT, action="kill-daemon"):
                _send_signal(pid, signal.SIGKILL)

    def pause_daemon(self) -> None:
        if pid := self.sample_daemon():
            with self.record(Kind.HOST_FAULT, action="pause-daemon"):
                _send_signal(pid, signal.SIGSTOP)
                self.context.stop_event.wait(self.random.uniform(0, _MAX_PAUSE_SECONDS))
                _send_signal(pid, signal.SIGCONT)

    def delete_store(self) -> None:
        with self.record(Kind.HOST_FAULT, action="delete-store"):
            shutil.rmtree(self._store_directory, ignore_errors=True)

    def damage_store(self) -> None:
        tree = os.walk(self._store_directory)
        paths = sorted(Path(parent, name) for parent, _, names in tree for name in names)
        with self.record(Kind.HOST_FAULT, action="damage-store"):
            for path in self.random.sample(paths, min(len(paths), _DAMAGED_FILE_COUNT)):
                with contextlib.suppress(FileNotFoundError):
                    self._replace_with_damaged_copy(path)

    def _replace_with_damaged_copy(self, path: Path) -> None:
        """A write in place would also damage the workspaces that have a hard link to `path`."""
        if content := bytearray(path.read_bytes()):
            content[self.random.randrange(len(content))] ^= 1 << self.random.randrange(8)
            copy = path.with_name("damaged-copy")  # The store may be on its own file system.
            try:
                copy.write_bytes(content)
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
            copy.replace(path)  # On a full file system, the damage is a truncation.


def _send_signal(pid: int, number: signal.Signals) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, number)
