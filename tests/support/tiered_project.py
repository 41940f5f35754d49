"""A cluster that keeps its large segments in an object store."""

import random
import re
import shutil
import subprocess
from pathlib import Path
from typing import Any, Optional

from support.cluster import Cluster
from support.git import Git, GitRepository
from support.object_store import StoreProxy
from support.packs import GitObject, push_change
from support.programs import Argument, run_weir
from support.waiting import wait_until

MEBIBYTE = 1 << 20
FILE_BYTES = 9 * MEBIBYTE


class TieredProject:
    """A cluster with access to the store, and a repository in it."""

    def __init__(self, git: Git, cluster: Cluster, proxy: Optional[StoreProxy], path: Path) -> None:
        self.git = git
        self.cluster = cluster
        self.proxy = proxy
        self.path = path
        self.name = cluster.create_repository(default_branch="main")
        self.clone_count = 0

    def run_admin(self, *arguments: Argument, **options: Any) -> subprocess.CompletedProcess:
        return run_weir("admin", "--url", self.cluster.nodes[0].url, *arguments, **options)

    def get_status(self) -> Any:
        return self.cluster.nodes[0].call_admin("GET", "status")

    def push_file(self, branch: str, size: int = FILE_BYTES) -> list[GitObject]:
        """Returns the commit, the tree and the blob."""
        content = random.Random(branch).randbytes(size)
        return push_change(self.cluster.get_url(self.name), f"refs/heads/{branch}", content)

    def count_large_files(self) -> int:
        files = [path for node in self.cluster.voters for path in node.list_segment_files()]
        try:
            return sum(path.stat().st_size > 4 * MEBIBYTE for path in files)
        except FileNotFoundError:
            return self.count_large_files()

    def list_keys(self) -> list[str]:
        assert self.proxy is not None
        return self.proxy.store.list_keys(self.get_status()["object_store"]["cluster_id"])

    def offload_file(self, branch: str = "main") -> list[GitObject]:
        self.run_admin("object-store", "enable", "--redundant")
        objects = self.push_file(branch)
        wait_until(lambda: self.count_large_files() == 0, "every voter evicts the segment")
        return objects

    def clone_and_check(self, node_index: int = 0, name: Optional[str] = None) -> GitRepository:
        self.clone_count += 1
        url = self.cluster.get_url(name or self.name, node_index)
        clone = self.git.clone(url, self.path / f"clone-{self.clone_count}", "--mirror")
        clone.run("fsck", "--full")
        return clone

    def clear_store_caches(self) -> None:
        """Restarts the voters without the blocks that they have read from the store."""
        for node in self.cluster.voters:
            node.kill()
            shutil.rmtree(node.data_dir / "object-store-cache")
            node.start()

    def use_credentials_file(self, path: Path) -> None:
        """Restarts the voters, one at a time, with `path` in place of their static key."""
        for node in self.cluster.voters:
            text = re.sub(r".*access_key = .*\n", "", node.config.read_text())
            text = re.sub(r"secret_key_file = .*", f"credentials_file = '{path}'", text)
            node.config.write_text(text)
            node.restart()
