"""A cluster on loopback ports that is set up and operated as docs/operators/operations.md says."""

import contextlib
import json
import subprocess
from pathlib import Path
from typing import Any, Optional

from support.cluster import Node
from support.programs import Argument, find_program, run_command, run_weir
from support.waiting import wait_until

PORTS_PER_NODE = 3


class Deployment:
    """The nodes that `weir-server init` has created in `directory`, with TLS and tokens."""

    def __init__(self, directory: Path, first_port: int) -> None:
        self.directory = directory
        self.nodes: dict[str, Node] = {}
        self.environment = {"GIT_SSL_CAINFO": str(directory / "ca.pem")}
        self._first_port = first_port

    def list_running_nodes(self) -> list[Node]:
        return [node for node in list(self.nodes.values()) if node.pid is not None]

    def get_url_with_token(self, node: Node, repository: str) -> str:
        """Returns a URL with which stock Git authenticates as the administrator."""
        credentials = f"ops:{self.environment['WEIR_TOKEN']}"
        return node.get_repository_url(repository).replace("//", f"//{credentials}@")

    def create_nodes(self, role: str, *names: str) -> list[Node]:
        """Runs `weir-server init` for `names`, and starts the nodes."""
        addresses = {
            name: f"127.0.0.1:{self._first_port + index * PORTS_PER_NODE}"
            for index, name in enumerate(names, start=len(self.nodes))
        }
        command: list[Argument] = [find_program("weir-server"), "init", "--dir", self.directory]
        assignments = [f"{name}={address}" for name, address in addresses.items()]
        run_command([*command, f"--{role}", *assignments, "--data-directory", "data"])
        for name, address in addresses.items():
            home = self.directory / name
            config = home / "node.toml"
            config.write_text("runtime_directory = 'runtime'\n" + config.read_text())
            entry = {"name": name, "role": role, "url": f"https://{address}", "pid": None}
            self.nodes[name] = Node({**entry, "data_dir": home / "data", "config": config}, home)
            self.start_node(self.nodes[name])
        return [self.nodes[name] for name in names]

    def start_node(self, node: Node) -> None:
        """Returns when `node` listens. It need not be a member or have a quorum."""

        def is_listening() -> bool:
            with contextlib.suppress(OSError):
                return node.send_request("GET", "/healthz").status == 200
            return False

        node.start(wait=False)
        wait_until(is_listening, f"{node.name} listens")

    def run_server(self, command: str, node: Node, *arguments: str) -> subprocess.CompletedProcess:
        """Runs `weir-server COMMAND` with the configuration of `node`, whatever its exit code."""
        program = find_program("weir-server")
        return run_command([program, command, "--config", node.config, *arguments], check=False)

    def run_weir(self, *arguments: Argument, **options: Any) -> subprocess.CompletedProcess:
        return run_weir(*arguments, env=self.environment, **options)

    def run_admin(self, *arguments: Argument, node: Optional[Node] = None) -> Any:
        """Runs `weir admin` on `node` or the first running one, and returns its parsed output."""
        url = (node or self.list_running_nodes()[0]).url
        return json.loads(self.run_weir("--json", "admin", "--url", url, *arguments).stdout)

    def wait_until_healthy(self) -> None:
        """Waits until the status shows exactly the running nodes, ready, with nothing missing."""
        for node in self.list_running_nodes():
            node.wait_until_ready()

        def is_healthy() -> bool:
            rows = self.run_admin("status")["nodes"]
            expected = {(node.name, "ready", 0) for node in self.list_running_nodes()}
            return {(r["name"], r["state"], r.get("missing_bytes")) for r in rows} == expected

        wait_until(is_healthy, "every node is ready and misses nothing")

    def stop(self) -> None:
        """Kills every node."""
        for node in self.nodes.values():
            node.kill()
