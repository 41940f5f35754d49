"""Measures the figures of the sizing guide on the preset `studio`, with one voter and one edge.

The steps keep their data in --server-dir and --work-dir, and the last three need `load` and `clone`
to have run. It needs root, for a network namespace in which a node's link is capped.
"""

import argparse
import contextlib
import json
import os
import random
import re
import shutil
import subprocess
import time
from pathlib import Path
from typing import Any, Iterator

from harness.context import Context, parse_count
from harness.engine import run_engine
from harness.memory_limit import MemoryLimit, evict_node_files, libc, read_anonymous_bytes
from harness.programs import Programs, check_equal
from harness.servers import REPOSITORY_NAME, WeirCluster, read_process_cpu_seconds
from support.cluster import Node
from support.waiting import wait_until

CLONE_NEWNET = 0x40000000
CORE_COUNT = 8
LINK_BITS_PER_SECOND = 10**9
MEMORY_BYTES = {"voter": 16 * 10**9, "edge": 8 * 10**9}
PROFILE_OPTION = "--profile=team-01"
SYNCED_COMMIT_COUNT = 100
LOGGED_FILE_COUNT = 3
TIMEOUT_SECONDS = 3600
IDLE_WINDOW_SECONDS = 10
IDLE_CPU_SECONDS = 0.5
SAMPLE_INTERVAL_SECONDS = 0.05


def run_command(command: str) -> str:
    return subprocess.check_output(command.split(), text=True)


@contextlib.contextmanager
def cap_link(node: Node) -> Iterator[dict[str, float]]:
    """Caps what the node sends. Afterwards the metrics have the time that the link needed."""
    port = node.url.rpartition(":")[2]
    run_command("tc qdisc add dev lo root handle 1: htb")
    limits = f"rate {LINK_BITS_PER_SECOND} burst 1m cburst 1m quantum 65536"
    run_command(f"tc class add dev lo classid 1:1 htb {limits}")
    run_command(f"tc filter add dev lo protocol ip u32 match ip sport {port} 0xffff flowid 1:1")
    metrics: dict[str, float] = {}
    yield metrics
    statistics = run_command("tc -s class show dev lo")
    metrics["link_bytes"] = int(re.findall(r"Sent (\d+)", statistics)[0])
    metrics["link_seconds"] = metrics["link_bytes"] * 8 / LINK_BITS_PER_SECOND
    run_command("tc qdisc del dev lo root")


class Sizing:
    def __init__(self, context: Context) -> None:
        self.context, self.options = context, context.options
        self.cluster_directory = self.options.server_dir.resolve() / "cluster"
        self.directory = self.options.work_dir.resolve() / "workspaces"
        self.developer, self.agent = self.directory / "developer", self.directory / "agent"
        self.host_store = self.directory / "host-store"
        self.programs = Programs(context.programs.git, {}, XDG_CACHE_HOME=str(self.host_store))
        self.cores = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, self.cores[-CORE_COUNT:])

    def record(self, case: str, metrics: dict[str, Any]) -> None:
        self.context.results.add_sample(case, "weir", metrics)

    def find_node(self, role: str) -> Node:
        entries = json.loads((self.cluster_directory / "nodes.json").read_text())["nodes"]
        return next(Node(entry | {"pid": None}) for entry in entries if entry["role"] == role)

    @contextlib.contextmanager
    def run_node(self, role: str, case: str) -> Iterator[tuple[Node, dict[str, Any]]]:
        """Starts a node with no file cached. Records the metrics, which the caller may extend."""
        node = self.find_node(role)
        text = re.sub(r"(?m)^(request_)?memory = .*", "", node.config.read_text())
        for table, key in (("cache", "memory"), ("admission", "request_memory")):
            text = text.replace(f"[{table}]\n", f"[{table}]\n{key} = '{MEMORY_BYTES[role] // 4}'")
        node.config.write_text(text)
        evict_node_files(node)
        with MemoryLimit(node, MEMORY_BYTES[role]) as limit, contextlib.ExitStack() as stack:
            start_time = time.monotonic()
            os.sched_setaffinity(0, self.cores[:CORE_COUNT])
            node.start(wait=False)
            os.sched_setaffinity(0, self.cores[-CORE_COUNT:])
            stack.callback(node.kill)
            wait_until(node.is_ready, f"{node.name} is ready", TIMEOUT_SECONDS)
            assert node.pid is not None
            metrics = {"ready_seconds": time.monotonic() - start_time}
            metrics["ready_anonymous_bytes"] = read_anonymous_bytes(node.pid)
            yield node, metrics
            metrics["node_cpu_seconds"] = read_process_cpu_seconds(node.pid)
            self.record(case, metrics | limit.metrics)

    def measure_command(self, *command: Any) -> dict[str, float]:
        start_time, anonymous_bytes = time.monotonic(), 0
        environment = self.programs.environment
        process = subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL)
        while not (result := os.wait4(process.pid, os.WNOHANG))[0]:
            anonymous_bytes = max(anonymous_bytes, read_anonymous_bytes(process.pid))
            time.sleep(SAMPLE_INTERVAL_SECONDS)
        _, process.returncode, usage = result
        check_equal(f"wait status of {command}", process.returncode, 0)
        return {
            "wall_seconds": time.monotonic() - start_time,
            "client_cpu_seconds": usage.ru_utime + usage.ru_stime,
            "client_anonymous_bytes": anonymous_bytes,
            "client_resident_bytes": usage.ru_maxrss * 1024,
        }

    def measure_clone(self, node: Node, workspace: Path) -> dict[str, float]:
        for directory in (workspace, self.host_store):
            shutil.rmtree(directory, ignore_errors=True)
        self.directory.mkdir(parents=True, exist_ok=True)
        arguments = [PROFILE_OPTION, node.get_repository_url(REPOSITORY_NAME), workspace]
        with cap_link(node) as link:
            metrics = self.measure_command(self.programs.weir, "clone", *arguments)
        check_equal("status", self.programs.run_git(workspace, "status", "--porcelain"), b"")
        return metrics | link

    def measure_restarts(self, role: str) -> None:
        """A shallow agent syncs across commits that no earlier run has used."""
        revisions = self.programs.run_git(
            self.developer, "rev-list", "--first-parent", "--max-count=10000", "HEAD"
        )
        commits = revisions.decode().split()[::SYNCED_COMMIT_COUNT][: self.options.runs + 1]
        shutil.rmtree(self.agent, ignore_errors=True)
        with self.run_node(role, f"{role}, shallow clone") as (node, metrics):
            command = [self.programs.weir, "clone", node.get_repository_url(REPOSITORY_NAME)]
            options = [PROFILE_OPTION, "--depth=1", "--revision", commits.pop()]
            metrics |= self.measure_command(*command, self.agent, *options)
        for commit in reversed(commits):
            with self.run_node(role, f"{role}, first sync") as (node, metrics):
                arguments = ["-C", self.agent, "sync", "--force", "--clean", commit]
                metrics |= self.measure_command(self.programs.weir, *arguments)
            head = self.programs.run_git(self.agent, "rev-parse", "HEAD")
            check_equal("HEAD", head.decode().strip(), commit)

    def run_load(self) -> None:
        os.sched_setaffinity(0, self.cores)
        settings = ["cache.memory=4GB", "admission.request_memory=4GB"]
        with WeirCluster(self.cluster_directory, voters=1, edges=1, settings=settings) as server:
            shutil.copy(server.cluster_file, self.cluster_directory / "nodes.json")
            server.cluster.edges[0].kill()
            server.pids = server.pids[:1]
            arguments = ["--preset=studio", "--commits", self.options.commits, "--url", server.url]
            metrics = run_engine("generate", *arguments)
            server.wait_until_idle()
            self.record("load", metrics | {"node_cpu_seconds": server.read_cpu_seconds()})
            server.cluster.voters[0].stop()

    def run_clone(self) -> None:
        for _ in range(self.options.runs):
            with self.run_node("voter", "voter, clone") as (node, metrics):
                metrics |= self.measure_clone(node, self.developer)

    def run_restart(self) -> None:
        self.measure_restarts("voter")

    def run_edge(self) -> None:
        with self.run_node("voter", "voter, beside the edge"):
            with self.run_node("edge", "new edge") as (node, metrics):
                start_time = time.monotonic()
                wait_until(lambda: is_idle(node), "the edge is idle", TIMEOUT_SECONDS)
                metrics["indexed_seconds"] = time.monotonic() - start_time
            self.measure_restarts("edge")
            with self.run_node("edge", "edge, clone") as (node, metrics):
                metrics |= self.measure_clone(node, self.directory / "edge-developer")
            shutil.rmtree(self.directory / "edge-developer")

    def run_log(self) -> None:
        """Writes the changed-path filters in one batch, unless they exist."""
        git = [self.programs.git, "-C", self.developer]
        command = [*git, "commit-graph", "write", "--reachable", "--changed-paths", "--no-progress"]
        self.record("filters", self.measure_command(*command))
        listing = self.programs.run_git(self.developer, "ls-files", "-t").decode().splitlines()
        files = [line[2:] for line in listing if line.startswith("H ")]
        for file in random.Random(1).sample(files, LOGGED_FILE_COUNT):
            for case, path in (("file", file), ("directory", os.path.dirname(file))):
                self.record(f"log of a {case}", self.measure_command(*git, "log", "--", path))


def is_idle(node: Node) -> bool:
    assert node.pid is not None
    start_seconds = read_process_cpu_seconds(node.pid)
    time.sleep(IDLE_WINDOW_SECONDS)
    return read_process_cpu_seconds(node.pid) - start_seconds < IDLE_CPU_SECONDS


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("steps", nargs="+", choices=["load", "clone", "restart", "edge", "log"])
    parser.add_argument("--commits", type=parse_count, default=2_000_000)
    directory = Path(os.environ.get("TMPDIR", "/var/tmp")) / "weir-sizing"
    parser.set_defaults(work_dir=directory, server_dir=directory)


def run_benchmark(context: Context) -> None:
    sizing = Sizing(context)
    check_equal("result of unshare(CLONE_NEWNET)", libc.unshare(CLONE_NEWNET), 0)
    run_command("ip link set lo up")
    for step in context.options.steps:
        getattr(sizing, f"run_{step}")()
