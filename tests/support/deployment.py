"""A cluster on loopback ports that is set up and operated as docs/operators/operations.md says."""

import contextlib
import json
import random
import socket
import subprocess
from pathlib import Path
from typing import Any, Optional

from support.cluster import LOG_TAIL_CHARACTERS, Node
from support.programs import Argument, find_program, run_command, run_weir
from support.waiting import wait_until

PORTS_PER_NODE = 3
_MAX_NODE_COUNT = 8


def find_free_ports(count: int) -> int:
    """Returns the first of `count` free ports, below those of dev-cluster and of connections."""
    for first_port in random.sample(range(2000, 10000 - count, count), 100):
        with contextlib.ExitStack() as stack, contextlib.suppress(OSError):
            for port in range(first_port, first_port + count):
                stack.enter_context(socket.socket()).bind(("127.0.0.1", port))
            return first_port
    raise AssertionError(f"no {count} consecutive ports are free")


class Deployment:
    """The nodes that `weir-server init` has created in `directory`, with TLS and tokens."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.nodes: dict[str, Node] = {}
        self.environment = {"GIT_SSL_CAINFO": str(directory / "ca.pem")}
        self._first_port = find_free_ports(_MAX_NODE_COUNT * PORTS_PER_NODE)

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
        """Kills every node, and prints the end of its log."""
        for node in self.nodes.values():
            node.kill()
            print(f"--- {node.log}\n{node.log.read_text(errors='replace')[-LOG_TAIL_CHARACTERS:]}")
