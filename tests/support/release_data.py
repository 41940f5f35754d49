"""The data that the programs of old releases have written: clusters, backups and workspaces.

scripts/record-release-data makes the archives in tests/release_data. The data names absolute paths
and ports, so each release has its own of both, and a lock admits one user at a time.
"""

import contextlib
import fcntl
import json
import random
from pathlib import Path
from typing import Iterator

from support.cluster import Cluster, Node
from support.mounts import list_mount_points
from support.programs import PROJECT_ROOT, run_command

# `weir-server dev-cluster` chooses ports from 10,000 upwards. A release has two ranges of 100.
BASE_PORTS = {"0.1.0": 9100, "0.2.0": 9300, "0.3.0": 9500, "0.4.0": 9700}
VERSIONS = list(BASE_PORTS)
VERSIONS_WITH_MOUNTS = VERSIONS[1:]
ROOT_DIRECTORY = Path("/tmp/weir-release-data")
CHUNK_SEGMENT_COUNT = 300


def get_archive_path(version: str) -> Path:
    return PROJECT_ROOT / "tests" / "release_data" / f"{version}.tar.xz"


def make_large_content() -> bytes:
    """Returns 9 MiB that a node stores as many different chunks, and that compress well."""
    generator = random.Random(1)
    block = generator.randbytes(128) * 128
    return b"".join(generator.randbytes(4) + block[4:] for _ in range((9 << 20) // len(block)))


def _remove_directory(directory: Path) -> None:
    for path in list_mount_points(directory):
        run_command(["fusermount3", "-uz", path], check=False)
    run_command(["chmod", "-R", "u+w", directory], check=False)
    run_command(["rm", "-rf", directory])


@contextlib.contextmanager
def lock_directory(version: str) -> Iterator[Path]:
    """Yields the empty directory of `version`, and removes it afterwards."""
    ROOT_DIRECTORY.mkdir(exist_ok=True)
    directory = ROOT_DIRECTORY / version
    with (ROOT_DIRECTORY / f"{version}.lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        _remove_directory(directory)
        directory.mkdir()
        try:
            yield directory
        finally:
            _remove_directory(directory)


def extract_archive(version: str, directory: Path, *members: str) -> None:
    options = ["--extract", "--no-same-owner", "--preserve-permissions", "--directory"]
    run_command(["tar", *options, directory, "--file", get_archive_path(version), *members])


def open_stopped_cluster(directory: Path) -> Cluster:
    """Returns the cluster in `directory`. Its nodes start with their stored configurations."""
    cluster = Cluster(directory)
    entries = json.loads((directory / "nodes.json").read_text())["nodes"]
    cluster.nodes = [Node({**entry, "pid": None}) for entry in entries]
    return cluster
