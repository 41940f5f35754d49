"""Helpers for tests of the daemon and of virtual workspaces."""

import json
import os
import signal
from pathlib import Path
from typing import Any

from support.cluster import Cluster
from support.git import Git
from support.listings import read_files, read_thread_files
from support.programs import Argument, run_weir
from support.waiting import wait_until
from support.workspaces import Origin, Workspace


def is_process_running(pid: int) -> bool:
    states = read_thread_files(pid, "stat")
    return any(state.rpartition(")")[2].split()[0] not in "ZX" for state in states)


def list_mount_points(directory: Path) -> list[Path]:
    """Returns Weir's mount points below `directory`."""
    rows = [line.split() for line in Path("/proc/self/mounts").read_text().splitlines()]
    paths = [row[1].encode().decode("unicode_escape") for row in rows if "fuse.weir" in row[2]]
    return [Path(path) for path in paths if Path(path).is_relative_to(directory)]


def get_git_directory(workspace: Workspace) -> Path:
    return Path(workspace.get_output("rev-parse", "--absolute-git-dir"))


def read_blob_groups(cache_directory: Path) -> list[bytes]:
    """Returns the blob groups in a host store. A group has the raw ids of its blobs."""
    return read_files(cache_directory, "weir/*/*/bundles/[0-9a-f]*")


def list_stored_blobs(workspace: Workspace) -> set[str]:
    arguments = ["cat-file", "--batch-all-objects", "--batch-check=%(objecttype) %(objectname)"]
    rows = [line.split() for line in workspace.get_output(*arguments).splitlines()]
    return {object_id for object_type, object_id in rows if object_type == "blob"}


class MeteredOrigin(Origin):
    """Has a node of its own, whose sent bytes are those of one test, and a host store."""

    def __init__(self, git: Git, directory: Path, cluster: Cluster) -> None:
        super().__init__(git, directory, cluster.get_url(cluster.create_repository()))
        self.cluster = cluster
        self.cache = directory / "cache"
        self.config_path = directory / "gitconfig"
        self.env = {"XDG_CACHE_HOME": str(self.cache), "GIT_CONFIG_GLOBAL": str(self.config_path)}

    def mount(self, name: str, *options: Argument) -> Workspace:
        return self.clone("--virtual", *options, name=name, env=self.env)

    def get_sent_bytes(self) -> float:
        return self.cluster.nodes[0].get_metric("weir_repository_sent_bytes_total")

    def get_request_count(self) -> float:
        return self.cluster.nodes[0].get_metric("weir_repository_requests_total")


class Daemon:
    """The daemon of $XDG_STATE_HOME."""

    def get_status(self) -> Any:
        return json.loads(run_weir("--json", "daemon", "status").stdout)

    def list_mount_pids(self) -> list[int]:
        return [mount["pid"] for mount in self.get_status().get("mounts", [])]

    def kill(self) -> None:
        """Sends SIGKILL to the daemon, and waits until its mount processes have ended too."""
        status = self.get_status()
        if status["pid"]:
            os.kill(status["pid"], signal.SIGKILL)
            pids = [status["pid"], *(mount["pid"] for mount in status["mounts"])]
            wait_until(lambda: not any(map(is_process_running, pids)), "the end of the daemon")

    def stop(self) -> None:
        run_weir("daemon", "stop")

    def read_log(self) -> str:
        paths = Path(os.environ["XDG_STATE_HOME"]).glob("weir/*/log")
        return "".join(path.read_text(errors="replace") for path in paths)
