"""Keeps a node's memory, page cache included, under a limit without a cgroup. Needs Linux 6.5."""

import contextlib
import ctypes
import os
import resource
import threading
from pathlib import Path
from typing import Iterator

from support.cluster import Node
from support.programs import list_children

CACHESTAT_SYSCALL = 451
SAMPLE_INTERVAL_SECONDS = 0.1
# For what the node reads between two samples.
HEADROOM_BYTES = 500_000_000

libc = ctypes.CDLL(None, use_errno=True)


def read_cached_bytes(descriptor: int) -> int:
    whole_file, counts = (ctypes.c_uint64 * 2)(), (ctypes.c_uint64 * 5)()
    if libc.syscall(CACHESTAT_SYSCALL, descriptor, whole_file, counts, 0) != 0:
        raise RuntimeError(f"cachestat failed: {os.strerror(ctypes.get_errno())}")
    return int(counts[0]) * resource.getpagesize()


def read_anonymous_bytes(pid: int) -> int:
    """Includes the descendants. A process that has ended counts as 0."""
    with contextlib.suppress(OSError, IndexError):
        status = Path(f"/proc/{pid}/status").read_text()
        own_bytes = int(status.partition("RssAnon:")[2].split()[0]) * 1024
        return own_bytes + sum(map(read_anonymous_bytes, list_children(pid)))
    return 0


def open_node_files(node: Node) -> Iterator[int]:
    """Yields a descriptor of each file in the data directory, unnamed ones included."""
    paths = [Path(parent, name) for parent, _, names in os.walk(node.data_dir) for name in names]
    with contextlib.suppress(OSError):
        for link in Path(f"/proc/{node.pid}/fd").iterdir():
            with contextlib.suppress(OSError):
                target = os.readlink(link)
                if target.startswith(str(node.data_dir)) and target.endswith("(deleted)"):
                    paths.append(link)
    for path in paths:
        with contextlib.suppress(OSError), path.open("rb") as file:
            yield file.fileno()


def evict_node_files(node: Node) -> None:
    for descriptor in open_node_files(node):
        os.fdatasync(descriptor)
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)


class MemoryLimit(contextlib.AbstractContextManager):
    """Evicts all of the node's files whenever it nears the limit. The kernel would evict fewer."""

    def __init__(self, node: Node, limit_bytes: int) -> None:
        self.node, self.limit_bytes = node, limit_bytes
        self.metrics = {"peak_anonymous_bytes": 0, "peak_total_bytes": 0, "eviction_count": 0}
        self.is_stopped = threading.Event()
        self.thread = threading.Thread(target=self._enforce_limit)

    def __enter__(self) -> "MemoryLimit":
        self.thread.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self.is_stopped.set()
        self.thread.join()

    def _enforce_limit(self) -> None:
        while not self.is_stopped.wait(SAMPLE_INTERVAL_SECONDS):
            anonymous_bytes = read_anonymous_bytes(self.node.pid) if self.node.pid else 0
            total_bytes = anonymous_bytes + sum(map(read_cached_bytes, open_node_files(self.node)))
            for name, value in (("anonymous", anonymous_bytes), ("total", total_bytes)):
                key = f"peak_{name}_bytes"
                self.metrics[key] = max(self.metrics[key], value)
            if total_bytes > self.limit_bytes - HEADROOM_BYTES:
                self.metrics["eviction_count"] += 1
                evict_node_files(self.node)
