"""The two servers of sweep.py, behind one interface."""

import abc
import contextlib
import json
import os
import re
import time
import urllib.request
from pathlib import Path
from typing import Any

from compare import GIT_PEER, run_server
from fetch_cost import read_process_cpu_seconds
from git_peer import REPOSITORY_NAME

ACCOUNTING_DELAY_SECONDS = 0.02
IDLE_WINDOW_SECONDS = 0.5
IDLE_CORE_COUNT = 0.3
IDLE_TIMEOUT_SECONDS = 900


def encode_packets(*lines: str) -> bytes:
    return "".join(f"{len(line.encode()) + 4:04x}{line}" for line in lines).encode()


def post_request(url: str, service: str, body: bytes) -> bytes:
    headers = {"Git-Protocol": "version=2", "Content-Type": f"application/x-git-{service}-request"}
    request = urllib.request.Request(f"{url}/git-{service}", body, headers)
    return bytes(urllib.request.urlopen(request).read())


def list_children(pid: int) -> list[int]:
    files = Path(f"/proc/{pid}/task").glob("*/children")
    children = []
    for file in files:
        with contextlib.suppress(OSError):  # The thread has ended.
            children += [int(child) for child in file.read_text().split()]
    return children


class Server(contextlib.ExitStack, abc.ABC):
    """A server that keeps all of its files under `directory`. close() stops it."""

    def __init__(self, directory: Path) -> None:
        super().__init__()
        self.directory = directory
        self.nodes: list[dict[str, Any]] = []

    def start(self, command: list[Any]) -> None:
        cluster_file = self.directory / "cluster.json"
        cluster_file.unlink(missing_ok=True)
        self.enter_context(run_server(command, cluster_file))
        self.nodes = json.loads(cluster_file.read_text())["nodes"]

    def get_url(self, name: str = REPOSITORY_NAME) -> str:
        return f"{self.nodes[0]['url']}/{name}.git"

    def read_cpu_seconds(self) -> float:
        pids = [node["pid"] for node in self.nodes]
        pids += [child for pid in pids for child in list_children(pid)]
        return sum(map(read_process_cpu_seconds, pids))

    @abc.abstractmethod
    def read_sent_bytes(self) -> float:
        """Returns the total that the server has sent to clients."""

    def wait_for_accounting(self) -> None:
        """A server records the cost of a request only after it has sent the response."""
        time.sleep(ACCOUNTING_DELAY_SECONDS)

    def wait_until_idle(self) -> None:
        for _ in range(int(IDLE_TIMEOUT_SECONDS / IDLE_WINDOW_SECONDS)):
            start_seconds = self.read_cpu_seconds()
            time.sleep(IDLE_WINDOW_SECONDS)
            if self.read_cpu_seconds() - start_seconds < IDLE_CORE_COUNT * IDLE_WINDOW_SECONDS:
                return
        raise TimeoutError(f"{self.get_url()} is still busy after {IDLE_TIMEOUT_SECONDS} s")

    def evict_page_cache(self) -> None:
        for path in self.directory.rglob("*"):
            with contextlib.suppress(FileNotFoundError):
                if path.is_file():
                    with open(path, "rb") as file:
                        os.fsync(file.fileno())
                        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


class WeirCluster(Server):
    def __init__(self, directory: Path, bin_directory: Path) -> None:
        super().__init__(directory)
        self.command = [bin_directory / "weir-server", "dev-cluster", "--dir", directory]
        self.command += ["--no-auth", "--repo", REPOSITORY_NAME]
        self.start(self.command)

    def restart(self, *arguments: str) -> None:
        self.close()
        self.start([*self.command, *arguments])

    def has_object(self, object_id: str) -> bool:
        body = encode_packets("command=object-info") + b"0001"
        body += encode_packets("size", f"oid {object_id}") + b"0000"
        return f"{object_id} \n".encode() not in post_request(self.get_url(), "upload-pack", body)

    def read_sent_bytes(self) -> float:
        pages = (urllib.request.urlopen(f"{node['url']}/metrics").read() for node in self.nodes)
        pattern = rb"^weir_repository_sent_bytes_total (\S+)$"
        return sum(float(value) for page in pages for value in re.findall(pattern, page, re.M))


class GitPeer(Server):
    def __init__(self, directory: Path, git: str, packed_repository: Path) -> None:
        super().__init__(directory)
        self.start([GIT_PEER, "serve", packed_repository, directory, "--git", git])

    def read_cpu_seconds(self) -> float:
        """Each request logs the user and system time of its wrapper, and then those of Git."""
        times = re.findall(r"(\d+)m([\d.]+)s", (self.directory / "cpu.log").read_text())
        git_times = times[2::4] + times[3::4]
        git_seconds = sum(60 * int(minutes) + float(seconds) for minutes, seconds in git_times)
        return super().read_cpu_seconds() + git_seconds

    def read_sent_bytes(self) -> float:
        return sum(map(int, (self.directory / "access.log").read_text().split()))
