"""A node with its own network interface, disk and wall clock."""

import http.client
import os
import re
import shutil
import subprocess
from pathlib import Path
from typing import Mapping, Optional, Sequence

from fault.injector.disk import Disk
from fault.injector.network import Host
from fault.injector.sandbox import SCRATCH_DIRECTORY
from support.cluster import Node
from support.programs import find_program, list_children, make_clock_environment, make_environment

_PORT = 7443


class Machine(Node):
    """`config_directory` is this node's output of `weir-server init`. The logs are written there.

    `settings` are top-level TOML lines. Without `has_fake_clock`, `set_clock_offset` does nothing.
    """

    def __init__(
        self,
        host: Host,
        role: str,
        config_directory: Path,
        settings: Sequence[str],
        has_fake_clock: bool,
    ) -> None:
        directory = SCRATCH_DIRECTORY / host.name
        self.host = host
        self.disk = Disk(directory)
        self.program = find_program("weir-server")  # The next start runs it.
        entry = {
            "name": host.name,
            "role": role,
            "url": f"https://{host.address}:{_PORT}",
            "pid": None,
            "data_dir": self.disk.mount_point / "weir",
            "config": config_directory / "node.toml",
        }
        super().__init__(entry, config_directory)
        # Whether the fault in force is a reason for the server to exit with an error.
        self.may_exit = False
        # Likewise, for an exit by a signal.
        self.may_crash = False
        self._runtime_directory = directory / "runtime"
        self._clock_file = directory / "clock"
        self._environment = make_clock_environment(self._clock_file) if has_fake_clock else {}
        self.set_clock_offset(0)
        lines = [
            f"data_directory = '{self.data_dir}'",
            f"runtime_directory = '{self._runtime_directory}'",
            *settings,
            *(line for line in self.config.read_text().splitlines() if "data_dir" not in line),
        ]
        self.config.write_text("\n".join(lines) + "\n")

    def start(self, wait: bool = False, env: Optional[Mapping[str, str]] = None) -> None:
        assert self.pid is None, f"{self.name} is already running"
        command = [str(self.program), "run", "--config", str(self.config)]
        variables = [f"{name}={value}" for name, value in self._environment.items()]
        with self.log.open("ab") as log:
            self._process = subprocess.Popen(
                ["nsenter", f"--net={self.host.namespace_file}", "env", *variables, *command],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=make_environment(env),
                start_new_session=True,
            )
        self.pid = self._process.pid
        if wait:
            self.wait_until_ready()

    def is_listening(self) -> bool:
        return self.send_request("GET", "/healthz").status == http.client.OK

    def get_exit_code(self) -> Optional[int]:
        """Returns None unless the server has exited by itself."""
        return self._process.poll() if self._process else None

    def find_etcd_pids(self) -> list[int]:
        return list_children(self.pid) if self.pid else []

    def read_peak_resident_kib(self) -> int:
        """Returns 0 if the server is down."""
        path = Path(f"/proc/{self.pid}/status")
        match = re.search(r"VmHWM:\s*(\d+)", path.read_text() if path.exists() else "")
        return int(match[1]) if match else 0

    def set_clock_offset(self, days: int) -> None:
        staged_file = self._clock_file.with_suffix(".new")
        staged_file.write_text(f"{days:+}d\n")
        os.replace(staged_file, self._clock_file)

    def cut_power(self) -> None:
        """Peers see silence, and only synced writes survive. `restore_power` undoes it."""
        self.pause()
        self.host.set_link_state(is_up=False)
        self.disk.drop_unsynced_writes()
        self.kill()

    def restore_power(self) -> None:
        """Leaves the server down."""
        self.disk.remount()
        self.clear_runtime_directory()
        self.host.set_link_state(is_up=True)

    def clear_runtime_directory(self) -> None:
        """Has the effect of a reboot on the server's volatile files."""
        shutil.rmtree(self._runtime_directory, ignore_errors=True)

    def save_etcd_log(self) -> None:
        if (log := self.data_dir / "etcd.log").exists():
            shutil.copy(log, self.config.parent)
