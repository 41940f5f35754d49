"""Hosts that serve each other. Each is a daemon with its own state and cache directories."""

import json
import random
from pathlib import Path
from typing import Any

from support.programs import Argument, run_weir
from support.workspaces import Origin, Workspace

FILE_COUNT = 1500


class Host:
    def __init__(
        self, origin: Origin, name: str, config: str = "peerNetwork = 127.0.0.0/8"
    ) -> None:
        self.url = origin.url
        self.home = origin.directory / name
        self.home.mkdir()
        (self.home / "config").write_text(f"[weir]\n{config}\n")
        self.env = {
            "GIT_CONFIG_GLOBAL": str(self.home / "config"),
            "XDG_CACHE_HOME": str(self.home / "cache"),
            "XDG_STATE_HOME": str(self.home / "state"),
        }
        self.workspace = Workspace(origin.git, self.home / "workspace")

    def run_weir(self, *arguments: Argument) -> Any:
        return json.loads(run_weir("--json", *arguments, env=self.env).stdout)

    def clone(self, *options: Argument) -> Any:
        return self.run_weir("clone", self.url, self.workspace.path, *options)["transfer"]

    def sync(self) -> Any:
        return self.run_weir("-C", self.workspace.path, "sync", "main")["transfer"]

    def get_daemon_status(self) -> Any:
        return self.run_weir("daemon", "status")

    def list_pieces(self) -> list[Path]:
        return sorted(self.home.glob("cache/weir/*/pieces-*/*"))


def make_files(seed: int, count: int = FILE_COUNT) -> dict[str, bytes]:
    generator = random.Random(seed)
    paths = [f"d{index % 3}/e{index % 30}/f{index}" for index in range(count)]
    return {path: generator.randbytes(3000) for path in paths}


def get_node_share(transfer: dict[str, int]) -> float:
    node_bytes = transfer["received_bytes"]
    return node_bytes / (node_bytes + transfer["peer_received_bytes"])
