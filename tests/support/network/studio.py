"""A repository on a `SiteCluster`, with users at its sites."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Callable, Iterable, Mapping, Union

from support.git import Git
from support.network.site_cluster import SiteCluster, SiteNode
from support.programs import Argument, run_command

REPOSITORY_NAME = "game"


def generate_files(directory: str, file_count: int, size_bytes: int) -> dict[str, bytes]:
    """Returns files of incompressible content, by path."""
    return {
        f"{directory}/d{index % 50}/f{index}": os.urandom(size_bytes) for index in range(file_count)
    }


def run_in_parallel(function: Callable[[Any], Any], items: Iterable[Any]) -> list[Any]:
    arguments = list(items)
    with ThreadPoolExecutor(len(arguments)) as pool:
        return list(pool.map(function, arguments))


class Studio:
    """Declares every site of `cluster`, with `site_options`, and creates the repository."""

    def __init__(self, cluster: SiteCluster, directory: Path, *site_options: str) -> None:
        self.cluster = cluster
        self.network = cluster.network
        self.directory = directory
        helper = '!f() { echo username=user; echo "password=$WEIR_TOKEN"; }; f'
        settings = {"credential.helper": helper, "core.compression": "0", "gc.auto": "0"}
        self.environment = {**cluster.environment, "GIT_CONFIG_COUNT": str(len(settings))}
        for index, (key, value) in enumerate(settings.items()):
            self.environment |= {f"GIT_CONFIG_KEY_{index}": key, f"GIT_CONFIG_VALUE_{index}": value}
        for site in self.network.sites.values():
            cluster.run_admin("site", "add", site.name, "--network", site.network, *site_options)
        cluster.run_admin("repo", "create", REPOSITORY_NAME)
        self.source = Git().init(directory / "source")
        self.source.run("config", "core.compression", "0")
        self.push_files({"README": "text"})

    def run(self, site: str, *command: Argument, **options: Any) -> subprocess.CompletedProcess:
        """Runs a program at `site`, with the administrator's token unless `env` has another."""
        environment = self.environment | options.pop("env", {})
        with self.network.sites[site].enter():
            return run_command(command, env=environment, **options)

    def push_refspec(self, refspec: str) -> None:
        voter = self.cluster.voters[0]
        url = voter.get_repository_url(REPOSITORY_NAME)
        self.run(voter.site.name, "git", "-C", self.source.path, "push", "-q", url, refspec)

    def push_files(self, files: Mapping[str, Union[str, bytes]], branch: str = "main") -> str:
        """Commits `files` on top of the previous commit, and returns the id."""
        commit_id = self.source.commit_files(files)
        self.push_refspec(f"HEAD:refs/heads/{branch}")
        return commit_id

    def clone(self, node: SiteNode, name: str, *options: str, program: str = "weir") -> Path:
        """Clones from `node`, at its site."""
        path = self.directory / name
        url = node.get_repository_url(REPOSITORY_NAME)
        self.run(node.site.name, program, "clone", "-q", *options, url, path)
        return path

    def count_incoming_bytes(self, site: str, action: Callable[[], Any]) -> int:
        """Runs `action`, and returns the IP bytes that have entered `site` meanwhile."""
        start_bytes = self.network.count_bytes(target=site)
        action()
        return self.network.count_bytes(target=site) - start_bytes
