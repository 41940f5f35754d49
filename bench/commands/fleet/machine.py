"""What servers and agents of a fleet share: credentials, polling and usage counters."""

import hashlib
import http.client
import re
import ssl
import time
from pathlib import Path
from typing import Any, Callable, Optional

from commands.fleet.plan import BRANCH, Plan, Scenario, create_source
from harness.programs import BenchmarkError, Programs
from harness.servers import REPOSITORY_NAME, encode_packets
from support.programs import find_program

POLL_INTERVAL_SECONDS = 0.05
RETRY_INTERVAL_SECONDS = 1
TIMEOUT_SECONDS = 1800
EMPTY_PACK = b"PACK\0\0\0\2\0\0\0\0"

Connection = http.client.HTTPSConnection
Record = dict[str, Any]


class Machine:
    def __init__(
        self, plan: Plan, scenario: Scenario, index: int, directory: Path, git: str
    ) -> None:
        self.plan = plan
        self.scenario = scenario
        self.index = index
        self.directory = directory
        self.git = git
        self.is_peer = scenario.side == "peer"
        self.token_file = directory / "token"

    def run_prepare(self) -> None:
        """Leads to the first storm."""

    def run_storm(self) -> Optional[Record]:
        """The observer of the side `floor` has no part."""
        return None

    def run_stop(self) -> None:
        """Ends what `prepare` has started."""

    def run_advance(self) -> None:
        """Leads from the last storm to the next."""

    def run_traffic(self) -> Optional[Record]:
        """The observer has no part."""
        return None

    def run_clone(self) -> Optional[Record]:
        """Only the agents clone."""
        return None

    def flush_file_system(self) -> None:
        """Keeps the writes of the preparation out of the timed part."""
        Programs(self.git).run("sync", "--file-system", self.directory)

    def get_url(self, server_index: int) -> str:
        return f"https://{self.plan.servers[server_index]}/{REPOSITORY_NAME}.git"

    def create_token(self) -> None:
        """Waits until the cluster is ready. The peer has no authentication."""
        self.directory.mkdir(parents=True, exist_ok=True)
        command = [find_program("weir-server"), "token", "--config", self.plan.get_node_config(0)]
        deadline = time.monotonic() + TIMEOUT_SECONDS
        token = b""
        while not (token or self.is_peer):
            try:
                token = Programs(self.git).run(*command, f"machine-{self.index}")
            except BenchmarkError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(RETRY_INTERVAL_SECONDS)
        self.token_file.write_bytes(token.strip())

    def make_programs(self, settings: dict[str, str] = {}, **variables: str) -> Programs:
        variables["GIT_SSL_CAINFO"] = str(self.plan.get_ca_file(self.scenario.side))
        if self.scenario.side == "weir":
            variables["WEIR_TOKEN"] = self.token_file.read_text()
        return Programs(self.git, settings, **variables)

    def get_token_setting(self) -> dict[str, str]:
        """For stock Git."""
        return {"http.extraHeader": f"Authorization: Bearer {self.token_file.read_text()}"}

    def retry_on_servers(
        self, server_index: int, interval_seconds: float, action: Callable[[Connection], bool]
    ) -> None:
        """Polls as a CI agent does, until `action` returns True. After a failure it goes on with
        the next server."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        tls = ssl.create_default_context(cafile=self.plan.get_ca_file(self.scenario.side))
        connection: Optional[Connection] = None
        while time.monotonic() < deadline:
            server = self.plan.servers[server_index % len(self.plan.servers)]
            connection = connection or Connection(server, context=tls, timeout=5)
            try:
                if action(connection):
                    return
            except (OSError, http.client.HTTPException):
                connection = None
                server_index += 0 if self.is_peer else 1
            time.sleep(interval_seconds)
        raise BenchmarkError(f"{action.__qualname__} has not succeeded in {TIMEOUT_SECONDS} s")

    def wait_for_branch(self, server_index: int, expected_id: str, interval_seconds: float) -> None:
        def has_moved(connection: Connection) -> bool:
            return self.list_ref_values(connection, f"refs/heads/{BRANCH}") == [expected_id]

        self.retry_on_servers(server_index, interval_seconds, has_moved)

    def announce_stage(self, stage: str) -> None:
        """Creates a ref which tells the other machines that this one has reached `stage`."""
        name = f"{self.get_stage_prefix(stage)}{self.index:05}"
        command = encode_packets(f"{'0' * 40} {self.plan.bases[0]} {name}\0report-status")
        body = command + b"0000" + EMPTY_PACK + hashlib.sha1(EMPTY_PACK).digest()

        def create_ref(connection: Connection) -> bool:
            self.call_service(connection, "git-receive-pack", body)
            return bool(self.list_ref_values(connection, name))

        if self.scenario.agent_machines:
            self.retry_on_servers(self.get_stage_server(), RETRY_INTERVAL_SECONDS, create_ref)

    def wait_for_stage(
        self, stage: str, deadline: float, interval_seconds: float = RETRY_INTERVAL_SECONDS
    ) -> None:
        """Returns when all agent machines have announced `stage`, or at Unix time `deadline`."""

        def is_reached(connection: Connection) -> bool:
            count = len(self.list_ref_values(connection, self.get_stage_prefix(stage)))
            return count >= self.scenario.agent_machines or time.time() >= deadline

        if self.scenario.agent_machines:
            self.retry_on_servers(self.get_stage_server(), interval_seconds, is_reached)
        else:
            time.sleep(max(0, deadline - time.time()))

    def get_stage_prefix(self, stage: str) -> str:
        return f"refs/heads/stages/{self.plan.target}/{stage}/"

    def get_stage_server(self) -> int:
        """Mirrors do not replicate refs."""
        return 0 if self.is_peer else self.scenario.fault_server + 1

    def list_ref_values(self, connection: Connection, prefix: str) -> list[str]:
        body = encode_packets("command=ls-refs") + b"0001"
        body += encode_packets(f"ref-prefix {prefix}") + b"0000"
        response = self.call_service(connection, "git-upload-pack", body)
        return re.findall(r"([0-9a-f]{40}) refs/heads/", response.decode())

    def call_service(self, connection: Connection, service: str, body: bytes) -> bytes:
        headers = {
            "Authorization": f"Bearer {self.token_file.read_text()}",
            "Content-Type": f"application/x-{service}-request",
            "Git-Protocol": "version=2",
        }
        connection.request("POST", f"/{REPOSITORY_NAME}.git/{service}", body, headers)
        return connection.getresponse().read()


class SourceMachine(Machine):
    """A machine that has the whole repository, and pushes from it with stock Git."""

    @property
    def source(self) -> Path:
        return self.directory / "source.git"

    def create_source(self) -> None:
        self.directory.mkdir(parents=True, exist_ok=True)
        if not self.source.exists():
            create_source(Programs(self.git), self.plan.generator, self.plan.source, self.source)

    def push_commit(self, server_index: int, commit: str, branch: str) -> None:
        programs = self.make_programs(self.get_token_setting())
        refspec = f"{commit}:refs/heads/{branch}"
        programs.run_git(self.source, "push", self.get_url(server_index), refspec)
