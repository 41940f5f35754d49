"""The bytes that cross the link of an office, which is 80 ms away behind 100 Mbit/s. Needs root.

`copies` is the IP bytes that enter the office, divided by the size of the new files.
"""

import argparse
import base64
import contextlib
import os
import shutil
import threading
import time
from pathlib import Path
from typing import Callable, Iterator, Mapping

from harness.context import Context, parse_count
from harness.results import Metrics, compute_percentile
from support.network.site_cluster import SiteCluster
from support.network.sites import EmulatedNetwork
from support.network.studio import Studio, generate_files, run_in_parallel
from support.waiting import wait_until

MEGABYTE = 1_000_000
NODE_SITES = {"voter1": "main", "voter2": "main", "voter3": "main", "edge1": "office"}
LINK_MEGABITS_PER_SECOND = 100
ROUND_TRIP_SECONDS = 0.08
TIMEOUT_SECONDS = 900
PRELOAD_SETTING = "preload.branches = [{repository = 'game', name = 'main'}]"
DAY_COUNT = 30


class Office:
    def __init__(self, studio: Studio, options: argparse.Namespace) -> None:
        self.studio = studio
        self.options = options
        self.edge = studio.cluster.nodes["edge1"]

    def slow_down_link(self) -> None:
        self.studio.network.set_round_trip("office", ROUND_TRIP_SECONDS)
        self.studio.network.set_rate("office", LINK_MEGABITS_PER_SECOND)

    def clone_workspaces(self, count: int, prefix: str = "user") -> list[Path]:
        return [self.studio.clone(self.edge, f"{prefix}{index}") for index in range(count)]

    def time_weir(self, workspace: Path, *arguments: str) -> float:
        start = time.monotonic()
        command = ["weir", "-C", str(workspace), *arguments]
        self.studio.run("office", *command, timeout_seconds=TIMEOUT_SECONDS)
        return time.monotonic() - start

    def measure_syncs(self, workspaces: list[Path], files: Mapping[str, bytes]) -> Metrics:
        """Checks that each workspace has `files` afterwards, and deletes it."""

        def sync_workspace(workspace: Path) -> float:
            seconds = self.time_weir(workspace, "sync")
            assert all((workspace / name).read_bytes() == data for name, data in files.items())
            shutil.rmtree(workspace)
            return seconds

        start_bytes = self.studio.network.count_bytes(target="office")
        seconds = run_in_parallel(sync_workspace, workspaces)
        link_bytes = self.studio.network.count_bytes(target="office") - start_bytes
        return {
            "link_megabytes": link_bytes / MEGABYTE,
            "copies": link_bytes / sum(map(len, files.values())),
            "sync_p50_seconds": compute_percentile(seconds, 50),
            "sync_max_seconds": max(seconds),
        }

    def push_merge(self) -> dict[str, bytes]:
        files = generate_files("merge", 1500, 7000) | generate_files("art", 3, 10 * MEGABYTE)
        self.studio.push_files(files)
        return files


def measure_asset(office: Office) -> Metrics:
    """50 users sync one new asset."""
    workspaces = office.clone_workspaces(50)
    office.slow_down_link()
    files = generate_files("art", 1, office.options.asset_megabytes * MEGABYTE)
    office.studio.push_files(files)
    return office.measure_syncs(workspaces, files)


def measure_restart(office: Office) -> Metrics:
    """The edge gets SIGTERM 1 s into 16 syncs of a merge, and starts 2 s after its exit."""

    def restart_edge() -> None:
        office.edge.stop()
        time.sleep(2)
        office.edge.start()

    workspaces = office.clone_workspaces(16)
    office.slow_down_link()
    files = office.push_merge()
    restart = threading.Timer(1, restart_edge)
    restart.start()
    metrics = office.measure_syncs(workspaces, files)
    restart.join()
    return metrics


def measure_cold_edge(office: Office) -> Metrics:
    """The same syncs through an edge that has just started with an empty disk."""
    workspaces = office.clone_workspaces(16)
    office.edge.kill()
    shutil.rmtree(office.edge.data_dir)
    commit_id = "main"
    for _ in range(150):  # Commits with long messages stand for a long history.
        message = base64.encodebytes(os.urandom(750_000))
        arguments = ["commit-tree", "-p", commit_id, "main^{tree}"]
        commit_id = office.studio.source.get_output(*arguments, stdin=message)
    office.studio.push_refspec(f"{commit_id}:refs/archive/history")
    files = office.push_merge()
    office.slow_down_link()
    start_bytes = office.studio.network.count_bytes(target="office")
    office.edge.start()
    metrics = office.measure_syncs(workspaces, files)
    wait_until(lambda: count_history_bytes(office) > 150 * MEGABYTE, "the edge has the history")
    link_bytes = office.studio.network.count_bytes(target="office") - start_bytes
    content_bytes = link_bytes - count_history_bytes(office)
    return {
        **metrics,
        "link_megabytes": link_bytes / MEGABYTE,
        "copies": content_bytes / sum(map(len, files.values())),
    }


def count_history_bytes(office: Office) -> int:
    return sum(path.stat().st_size for path in office.edge.list_segment_files(".tail"))


def measure_morning(office: Office, is_distant: bool) -> Metrics:
    """16 users sync from bases of 1 to 30 days, behind an edge that has preloaded each day."""

    def wait_for_preload(count: int) -> None:
        metric = "weir_edge_preloaded_tips_total"
        wait_until(lambda: office.edge.get_metric(metric) >= count, f"preload {count} has ended")

    office.edge.stop()
    office.edge.config.write_text(f"{PRELOAD_SETTING}\n{office.edge.config.read_text()}")
    office.edge.start()
    wait_for_preload(1)
    workspaces: list[Path] = []
    files: dict[str, bytes] = {}
    for day in range(DAY_COUNT):
        if day % 2 == 0 or day == DAY_COUNT - 1:
            workspaces += office.clone_workspaces(1, f"day{day}-")
        changes = generate_files(f"code{day % 8}", 150, 7000)
        changes |= generate_files(f"art{day % 5}", 1, MEGABYTE * (9 if day % 5 == 0 else 1))
        office.studio.push_files(changes)
        files |= changes
        wait_for_preload(day + 2)
    if is_distant:
        office.slow_down_link()
    return office.measure_syncs(workspaces, files)


def measure_push(office: Office) -> Metrics:
    """An artist pushes one large file, and a colleague then syncs."""
    artist, colleague = office.clone_workspaces(2)
    files = {"level.bin": os.urandom(office.options.push_megabytes * MEGABYTE)}
    (artist / "level.bin").write_bytes(files["level.bin"])
    office.time_weir(artist, "add", "level.bin")
    office.studio.run("office", "git", "-C", artist, "commit", "-qm", "Add a level")
    office.slow_down_link()
    push_seconds = office.time_weir(artist, "push")
    shutil.rmtree(artist)
    link_seconds = office.options.push_megabytes * 8 / LINK_MEGABITS_PER_SECOND
    metrics = {"push_seconds": push_seconds, "push_to_link_ratio": push_seconds / link_seconds}
    return {**metrics, **office.measure_syncs([colleague], files)}


CASES: dict[str, Callable[[Office], Metrics]] = {
    "asset": measure_asset,
    "restart": measure_restart,
    "cold-edge": measure_cold_edge,
    "morning": lambda office: measure_morning(office, is_distant=True),
    "local-morning": lambda office: measure_morning(office, is_distant=False),
    "push": measure_push,
}


@contextlib.contextmanager
def start_office(context: Context) -> Iterator[Office]:
    with contextlib.ExitStack() as stack:
        network = stack.enter_context(EmulatedNetwork(["main", "office"]))
        directory = stack.enter_context(context.make_server_directory())
        cluster = stack.enter_context(SiteCluster(directory, network, NODE_SITES))
        studio = Studio(cluster, stack.enter_context(context.make_work_directory()))
        yield Office(studio, context.options)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--asset-megabytes", type=parse_count, default=80)
    parser.add_argument("--push-megabytes", type=parse_count, default=1000)


def run_benchmark(context: Context) -> None:
    for _ in range(context.options.runs):
        for name in context.options.cases:
            with start_office(context) as office:
                context.results.add_sample(name, "weir", CASES[name](office))
