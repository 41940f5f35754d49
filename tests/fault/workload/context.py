"""The options of a workload, and the state that its clients share."""

import collections
import random
import ssl
import threading
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Optional

from fault.record import Event, Kind, Recorder
from support.packs import ZERO_ID

MAIN_REF = "refs/heads/main"
PROJECT_REF = "refs/heads/project"  # The default branch. The only ref with many files.
ART_REF = "refs/heads/art"  # The only ref with files that are locked.
TRUNK_REF = "refs/heads/trunk"  # Only submits change it.
# Followed by a blob's id, it is a file on TRUNK_REF, and the subject of the commit that adds it.
ADDED_FILE_PREFIX = "added-"
LOCKABLE_PATHS = ["art-0", "art-1", "art-2"]
# Every client competes for these refs. The first ones are far busier than the last.
SHARED_REFS = [f"refs/heads/shared/{index:02}" for index in range(12)]
SHARED_REF_WEIGHTS = [1 / (index + 1) ** 1.5 for index in range(len(SHARED_REFS))]

_MAX_SERVED_VALUES = 50_000
# Nodes store a blob as chunks above 4 MiB, and `weir` transfers it as chunks from 8 MiB.
_LARGE_FILE_SIZES_BYTES = [6 << 20, 9 << 20]


@dataclass
class WorkloadOptions:
    node_urls: list[str]  # Replaced as a whole when the membership changes.
    repository: str
    retention_seconds: float
    scratch_directory: Path
    token: str = ""  # An administrator's.
    ca_file: Optional[Path] = None
    client_count: int = 20
    interval_seconds: float = 1.0  # The mean pause between the operations of a light client.
    timeout_seconds: float = 20.0  # Of a silent connection of a light or stock Git client.
    seed: int = 0


class Context:
    """Thread-safe."""

    def __init__(self, options: WorkloadOptions, recorder: Recorder) -> None:
        self.options = options
        self.recorder = recorder
        self.stop_event = threading.Event()
        self.tls_context = ssl.create_default_context(cafile=options.ca_file)
        self.first_commit_id = ""  # An ancestor of MAIN_REF, so it never expires.
        self.pushed_refs: set[str] = set()
        self._large_content = random.Random(options.seed).randbytes(max(_LARGE_FILE_SIZES_BYTES))
        self._mutex = threading.Lock()
        # Ref values, in the order in which they were first served.
        self._served_ids: collections.deque[str] = collections.deque()
        self._served_id_set: set[str] = set()
        # For each commit that was pushed, the id of its file "data".
        self.blob_ids: dict[str, str] = {}

    def copy_for_repository(self, repository: str) -> "Context":
        """Returns a context with the same recorder. Its clients may record only fetches."""
        return Context(replace(self.options, repository=repository), self.recorder)

    def get_repository_url(self, node_url: str) -> str:
        return f"{node_url}/{self.options.repository}.git"

    def record_counters(self, increments: dict[str, int]) -> None:
        if any(increments.values()):
            self.recorder.append(Event(Kind.COUNTERS, counters=increments))

    def add_served_values(self, refs: dict[str, str]) -> None:
        with self._mutex:
            for commit_id in refs.values():
                if commit_id != ZERO_ID and commit_id not in self._served_id_set:
                    self._served_ids.append(commit_id)
                    self._served_id_set.add(commit_id)
            while len(self._served_ids) > _MAX_SERVED_VALUES:
                self._served_id_set.remove(self._served_ids.popleft())

    def choose_served_value(self, generator: random.Random) -> str:
        """Chooses the age log-uniformly: current, retained and expired values all occur."""
        with self._mutex:
            return self._served_ids[-int((len(self._served_ids) + 1) ** generator.random())]

    def make_content(self, generator: random.Random, is_large: bool) -> bytes:
        """Returns unique content that shares deltas or chunks with other versions."""
        line = f"{generator.getrandbits(128):x}\n".encode()
        if not is_large:
            return self._large_content[:1500].hex("\n", 30).encode() + b"\n" + line
        size = generator.choice(_LARGE_FILE_SIZES_BYTES)
        offset = generator.randrange(size)
        return self._large_content[:offset] + line + self._large_content[offset:size]
