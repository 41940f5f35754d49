"""A cluster with TLS and tokens whose nodes are at the sites of an emulated network."""

import signal
import subprocess
from pathlib import Path
from typing import Any, Mapping, Sequence

from support.cluster import Node
from support.http import Response
from support.network.sites import EmulatedNetwork, Site
from support.programs import Argument, find_program, run_command, run_weir

_PORT = 7443
_PORTS_PER_NODE = 3


class SiteNode(Node):
    """Its process, and the test's requests to it, are in its site."""

    def __init__(self, name: str, site: Site, url: str, directory: Path) -> None:
        entry = {"name": name, "role": "edge" if name.startswith("edge") else "voter", "url": url}
        paths = {"data_dir": directory / "data", "config": directory / "node.toml", "pid": None}
        super().__init__(entry | paths, directory)
        self.site = site

    def send_request(self, *arguments: Any, **options: Any) -> Response:
        with self.site.enter():
            return super().send_request(*arguments, **options)

    def start(self, *arguments: Any, **options: Any) -> None:
        with self.site.enter():
            super().start(*arguments, **options)


class SiteCluster:
    """Use it as a context manager, which starts the nodes and creates an administrator's token.

    `site_names` maps each node's name to its site. A name that starts with "edge" is an edge's.
    `settings` are lines of each node's configuration, such as "log.level = 'debug'".
    """

    def __init__(
        self,
        directory: Path,
        network: EmulatedNetwork,
        site_names: Mapping[str, str],
        settings: Sequence[str] = (),
    ) -> None:
        self.network = network
        self.environment = {"GIT_SSL_CAINFO": str(directory / "ca.pem")}  # For clients.
        sites = {name: network.sites[site_name] for name, site_name in site_names.items()}
        # A node listens on every address, so those of one site need different ports.
        addresses = {
            name: f"{site.add_address()}:{_PORT + index * _PORTS_PER_NODE}"
            for index, (name, site) in enumerate(sites.items())
        }
        command: list[Argument] = [find_program("weir-server"), "init", "--dir", directory]
        for name, address in addresses.items():
            command += ["--edge" if name.startswith("edge") else "--voter", f"{name}={address}"]
        run_command([*command, "--data-directory", "data"])
        self.nodes = {
            name: SiteNode(name, sites[name], f"https://{address}", directory / name)
            for name, address in addresses.items()
        }
        self.voters = [node for node in self.nodes.values() if node.role == "voter"]
        for node in self.nodes.values():
            lines = ["runtime_directory = 'runtime'", *settings, node.config.read_text()]
            node.config.write_text("\n".join(lines))

    def __enter__(self) -> "SiteCluster":
        try:
            for node in self.nodes.values():
                node.start(wait=False)
            for node in self.nodes.values():
                node.wait_until_ready()
            with self.voters[0].site.enter():
                command: list[Argument] = [find_program("weir-server"), "token", "admin"]
                token = run_command([*command, "--config", self.voters[0].config]).stdout
            self.environment["WEIR_TOKEN"] = token.strip()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception: object) -> None:
        for node in self.nodes.values():
            node.send_signal(signal.SIGKILL)
        for node in self.nodes.values():
            node.wait_for_exit()

    def run_weir(self, site: str, *arguments: Argument) -> subprocess.CompletedProcess:
        """Runs `weir` at `site`, as the administrator."""
        with self.network.sites[site].enter():
            return run_weir(*arguments, env=self.environment)

    def run_admin(self, *arguments: Argument) -> subprocess.CompletedProcess:
        voter = self.voters[0]
        return self.run_weir(voter.site.name, "admin", "--url", voter.url, *arguments)
