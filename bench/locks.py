#!/usr/bin/env python3
"""Measures `weir lock` and small pushes in two repositories, with 1 and with 100,000 locks held."""

import statistics
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from support.cluster import Cluster  # noqa: E402
from support.git import Git  # noqa: E402
from support.packs import push_change  # noqa: E402
from support.programs import run_weir  # noqa: E402

HELD_COUNTS = (1, 100_000)
PUSH_COUNT = 500
LOCK_REQUEST_COUNT = 5


class Scenario:
    """A repository in which another user holds `held_count` locks beside the pushed file."""

    def __init__(self, cluster: Cluster, held_count: int) -> None:
        self.held_count = held_count
        self.url = cluster.get_url(cluster.create_repository())
        self.value = push_change(self.url, "refs/heads/main", b"")[0].id
        self.workspace = cluster.directory / f"workspace-{held_count}"
        Git().clone(self.url.replace("//", "//artist:unused@"), self.workspace)
        self.lock_files("held", held_count)
        self.push_seconds: list[float] = []
        self.lock_seconds: list[float] = []

    def lock_files(self, prefix: str, count: int) -> float:
        paths = "\n".join(f"{prefix}-{index}" for index in range(count))
        start = time.monotonic()
        run_weir("lock", "--stdin", stdin=paths, cwd=self.workspace)
        return time.monotonic() - start

    def push(self) -> float:
        start = time.monotonic()
        self.value = push_change(self.url, "refs/heads/main", self.value.encode(), self.value)[0].id
        return time.monotonic() - start


def main() -> None:
    print("| Locks held | Push p50 | Push p99 | Locking 1,000 more, median |\n|---|---|---|---|")
    with tempfile.TemporaryDirectory() as path, Cluster(Path(path)) as cluster:
        scenarios = [Scenario(cluster, count) for count in HELD_COUNTS]
        for scenario in scenarios * PUSH_COUNT:
            scenario.push_seconds.append(scenario.push())
        for index, scenario in enumerate(scenarios * LOCK_REQUEST_COUNT):
            scenario.lock_seconds.append(scenario.lock_files(f"new-{index}", 1000))
    for scenario in scenarios:
        percentiles = statistics.quantiles(scenario.push_seconds, n=100)
        figures = [percentiles[49], percentiles[98], statistics.median(scenario.lock_seconds)]
        print(f"| {scenario.held_count:,} |", *(f"{value * 1000:.1f} ms |" for value in figures))


if __name__ == "__main__":
    main()
