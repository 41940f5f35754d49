"""A cluster of machines with TLS and tokens, set up and supervised as an operator would."""

import json
import time
from pathlib import Path
from typing import Any, Callable, Optional, Sequence

from fault.injector.machine import Machine
from fault.injector.network import CLIENT_ADDRESS, Host, create_bridge
from fault.injector.sandbox import SCRATCH_DIRECTORY
from fault.record import Event, Kind, Outcome, Recorder
from fault.workload.runner import RECOVERY_TIMEOUT_SECONDS
from support.object_store import StoreProxy
from support.programs import Argument, find_program, make_clock_environment, run_command, run_weir
from support.waiting import POLL_INTERVAL_SECONDS, wait_until

# Certificates and the administrator's token stay valid under a clock that is wrong by a year, so
# that a clock jump tests more than their rejection. Other tokens have the default lifetime.
_CERTIFICATE_CLOCK_OFFSET = "-730d"
_TOKEN_LIFETIME = "1000d"
# With sites, the voters are 20, 40 and 80 ms from the office, and 60 to 120 ms apart.
_VOTER_DELAYS_SECONDS = [0.01, 0.02, 0.04]


class Cluster:
    """Needs the sandbox. Not thread-safe. Configs and logs go to `directory`."""

    def __init__(
        self, directory: Path, recorder: Recorder, settings: Sequence[str], has_fake_clock: bool
    ) -> None:
        self.machines: list[Machine] = []
        self.ca_file = directory / "ca.pem"
        self.token = ""
        self.store_proxy: Optional[StoreProxy] = None
        # If set before `start`, each voter is at a site of its own, and the rest at one office.
        self.has_sites = False
        self._directory = directory
        self._recorder = recorder
        self._settings = list(settings)
        self._has_fake_clock = has_fake_clock
        self._host_count = 0
        create_bridge()

    @property
    def voters(self) -> list[Machine]:
        return [machine for machine in self.machines if machine.role == "voter"]

    @property
    def edges(self) -> list[Machine]:
        return [machine for machine in self.machines if machine.role == "edge"]

    def attach_store(self, proxy: StoreProxy) -> None:
        """Call it before `start`, which then turns the tier on."""
        self.store_proxy = proxy
        self._settings += [f"{key} = '{value}'" for key, value in proxy.make_settings().items()]

    def start(self, voter_count: int, edge_count: int) -> None:
        self.machines = self.start_machines(["voter"] * voter_count + ["edge"] * edge_count)
        self.wait_until(lambda: all(m.is_ready() for m in self.machines), "every node is ready")
        command: list[Argument] = [
            find_program("weir-server"),
            "token",
            "--config",
            self.machines[0].config,
        ]
        self.token = run_command([*command, "--lifetime", _TOKEN_LIFETIME, "admin"]).stdout.strip()
        if self.store_proxy:
            self.run_admin("object-store", "enable", "--redundant")

    def declare_sites(self) -> None:
        addresses = {voter.name: [voter.host.address] for voter in self.voters}
        addresses["office"] = [CLIENT_ADDRESS, *(edge.host.address for edge in self.edges)]
        for name, site_addresses in addresses.items():
            networks = [f"{address}/32" for address in site_addresses]
            self.run_admin("site", "add", name, "--network", *networks)

    def start_machines(self, roles: Sequence[str]) -> list[Machine]:
        """Creates and starts machines. The caller adds them to `machines`."""
        numbers = range(self._host_count + 1, self._host_count + 1 + len(roles))
        hosts = [self._create_host(role, number) for role, number in zip(roles, numbers)]
        self._host_count += len(roles)
        clock_file = SCRATCH_DIRECTORY / "certificate-clock"
        clock_file.write_text(_CERTIFICATE_CLOCK_OFFSET)
        nodes = [f"--{role}={host.name}={host.address}" for role, host in zip(roles, hosts)]
        command: list[Argument] = [find_program("weir-server"), "init", "--dir", self._directory]
        run_command([*command, *nodes], env=make_clock_environment(clock_file))
        machines = [
            Machine(host, role, self._directory / host.name, self._settings, self._has_fake_clock)
            for role, host in zip(roles, hosts)
        ]
        for machine in machines:
            machine.start()
        return machines

    def run_admin(self, *arguments: str, node: Optional[Machine] = None) -> str:
        """`node` defaults to the first voter."""
        variables = {"WEIR_TOKEN": self.token, "GIT_SSL_CAINFO": str(self.ca_file)}
        url = (node or self.voters[0]).url
        return str(run_weir("admin", "--url", url, *arguments, env=variables).stdout)

    def find_leader(self) -> Machine:
        def read_leader() -> Optional[Machine]:
            return next((m for m in self.voters if m.get_metric("weir_log_leader")), None)

        return self.wait_until(read_leader, "a voter leads")

    def wait_until_recovered(self) -> None:
        """Waits until every node is ready, and each has held every committed segment once."""
        self.wait_until(lambda: all(m.is_ready() for m in self.machines), "every node is ready")
        pending = {machine.name for machine in self.machines}

        def update_pending() -> bool:
            for row in json.loads(self.run_admin("status", "--json"))["nodes"]:
                if row["state"] == "ready" and row["missing_bytes"] == 0:
                    pending.discard(row["name"])
            return not pending

        self.wait_until(update_pending, "no voter misses a segment")

    def wait_until(self, condition: Callable[[], Any], description: str) -> Any:
        def poll() -> Any:
            self._restart_exited_servers()
            try:
                return condition()
            except OSError:
                return None

        return wait_until(poll, description, RECOVERY_TIMEOUT_SECONDS)

    def supervise(self, duration_seconds: float) -> None:
        deadline = time.monotonic() + duration_seconds
        while time.monotonic() < deadline:
            self._restart_exited_servers()
            time.sleep(POLL_INTERVAL_SECONDS)

    def _create_host(self, role: str, number: int) -> Host:
        is_distant = self.has_sites and role == "voter"
        delay_seconds = _VOTER_DELAYS_SECONDS[(number - 1) % len(_VOTER_DELAYS_SECONDS)]
        return Host(f"{role}{number}", number, delay_seconds if is_distant else 0)

    def _restart_exited_servers(self) -> None:
        """Acts as the service manager. An exit that no fault explains is a failed assertion."""
        for machine in self.machines:
            exit_code = machine.get_exit_code()
            if exit_code is None:
                continue
            if not (machine.may_crash if exit_code < 0 else machine.may_exit):
                event = Event(Kind.ASSERTION, outcome=Outcome.FAILED, action="server")
                event.node = machine.url
                with self._recorder.record(event):
                    event.detail = f"{machine.log.read_text()[-400:]} (exit code {exit_code})"
            machine.kill()
            machine.start()
