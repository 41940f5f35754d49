"""The interface of a benchmark's server on this machine, and Weir's implementation of it."""

import abc
import contextlib
import os
import time
import urllib.request
from pathlib import Path
from typing import Any

from support.cluster import Cluster
from support.programs import list_children

REPOSITORY_NAME = "bench"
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


def read_process_cpu_seconds(pid: int) -> float:
    """Uses the clock that clock_getcpuclockid(3) returns on Linux."""
    return time.clock_gettime((~pid << 3) | 2)


class Server(contextlib.ExitStack, abc.ABC):
    """A server that keeps all of its files under `directory`. close() stops it."""

    def __init__(self, directory: Path) -> None:
        super().__init__()
        self.directory = directory
        self.cluster_file = directory / "cluster.json"  # What the engine reads.
        self.url = ""
        self.pids: list[int] = []

    def get_url(self, name: str = REPOSITORY_NAME) -> str:
        return f"{self.url}/{name}.git"

    def read_cpu_seconds(self) -> float:
        children = [child for pid in self.pids for child in list_children(pid)]
        return sum(map(read_process_cpu_seconds, self.pids + children))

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
                        if path.suffix != ".segment":  # These are synced, and may be 160,000.
                            os.fsync(file.fileno())
                        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


class WeirCluster(Server):
    """A dev-cluster with one empty repository. `options` are those of Cluster."""

    def __init__(self, directory: Path, **options: Any) -> None:
        super().__init__(directory)
        self.start(options)
        self.cluster.create_repository(REPOSITORY_NAME)

    def start(self, options: dict[str, Any]) -> None:
        self.cluster = self.enter_context(Cluster(self.directory, **options))
        self.url = self.cluster.nodes[0].url
        self.pids = [node.pid for node in self.cluster.nodes if node.pid]

    def restart(self, **options: Any) -> None:
        self.close()
        self.start(options)

    def has_object(self, object_id: str) -> bool:
        body = encode_packets("command=object-info") + b"0001"
        body += encode_packets("size", f"oid {object_id}") + b"0000"
        return f"{object_id} \n".encode() not in post_request(self.get_url(), "upload-pack", body)

    def read_sent_bytes(self) -> float:
        metric = "weir_repository_sent_bytes_total"
        return sum(node.get_metric(metric) for node in self.cluster.nodes)
