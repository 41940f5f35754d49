"""Compares a cluster with many segments and index entries with one that has only `--source`.

Both run side by side and take turns. The large one also has `--segments` segments of tiny chunks.
"""

import argparse
import contextlib
import os
import shutil
import time
from pathlib import Path
from typing import Any, Iterator, Optional

from harness.context import Context
from harness.engine import run_engine
from harness.programs import check_equal
from harness.servers import REPOSITORY_NAME, WeirCluster, read_process_cpu_seconds
from support.cluster import Node
from support.programs import list_children

IDLE_SECONDS = 10
START_TIMEOUT_SECONDS = 600
POLL_SECONDS = 0.01


@contextlib.contextmanager
def enter_cgroup(parent: Optional[Path], name: str, limit_bytes: int) -> Iterator[None]:
    """Processes that start inside stay in a child of the memory cgroup `parent`."""
    if parent is None:
        yield
        return
    for child in (name, "bench"):
        (parent / child).mkdir(exist_ok=True)
    is_version_2 = (parent / "cgroup.controllers").exists()
    limit_file = "memory.max" if is_version_2 else "memory.limit_in_bytes"
    (parent / name / limit_file).write_text(str(limit_bytes))
    (parent / name / "cgroup.procs").write_text(str(os.getpid()))
    try:
        yield
    finally:
        (parent / "bench" / "cgroup.procs").write_text(str(os.getpid()))


def read_anonymous_bytes(node: Node) -> int:
    status = Path(f"/proc/{node.pid}/status").read_text()
    return int(status.partition("RssAnon:")[2].split()[0]) * 1024


class Side:
    def __init__(self, context: Context, name: str, server: WeirCluster) -> None:
        self.context, self.name, self.server = context, name, server
        self.options = context.options
        self.voter, self.edge = server.cluster.voters[0], server.cluster.edges[0]
        for node in server.cluster.nodes:
            node.kill()
            self.start_node(node, wait=False)
        for node in server.cluster.nodes:
            node.wait_until_ready()

    def start_node(self, node: Node, wait: bool = True) -> None:
        with enter_cgroup(self.options.cgroup, f"{self.name}-{node.name}", self.options.memory):
            node.start(wait=False)
        self.server.pids = [voter.pid for voter in self.server.cluster.voters if voter.pid]
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while wait and not node.is_ready():
            check_equal(f"timeout of {node.name}", time.monotonic() > deadline, False)
            time.sleep(POLL_SECONDS)

    def run_load(self, *arguments: Any, nodes: Optional[list[Node]] = None) -> dict[str, float]:
        urls = [f"--url={node.url}" for node in nodes or self.server.cluster.voters]
        return run_engine(*arguments, *urls)

    def record(self, case: str, metrics: dict[str, float]) -> None:
        self.context.results.add_sample(case, self.name, metrics)

    def fill(self) -> None:
        start = time.monotonic()
        self.run_load("fill", "--segments", self.options.segments, "--chunks", self.options.chunks)
        restored = time.monotonic()
        self.server.wait_until_idle()
        metrics = {"index_seconds": time.monotonic() - restored}
        self.record("fill", metrics | {"restore_seconds": restored - start})

    def push_refs(self, refspec: str) -> None:
        arguments = ["push", "-o", "import", self.server.get_url(), refspec]
        self.context.programs.run_git(self.options.source, *arguments)

    def clone_from_edge(self, workspace: Path) -> None:
        programs = self.context.programs
        edge_url = self.edge.get_repository_url(REPOSITORY_NAME)
        programs.run(programs.weir, "clone", "--depth=1", "--profile=team-01", edge_url, workspace)

    def measure_storm(self, seed: int) -> None:
        arguments = ["--source", self.options.source, "--clients", self.options.clients]
        # A storm takes about a second, and a 99th percentile needs hundreds of samples.
        arguments += ["--read-interval=1ms", "--push-interval=5ms"]
        metrics = self.run_load("storm", "--seed", seed, *arguments)
        self.record("storm", {key: value for key, value in metrics.items() if "p99" in key})

    def measure_idle(self) -> None:
        self.server.wait_until_idle()
        assert self.voter.pid is not None
        pids = {"server": self.voter.pid, "etcd": list_children(self.voter.pid)[0]}
        before = {name: read_process_cpu_seconds(pid) for name, pid in pids.items()}
        time.sleep(IDLE_SECONDS)
        metrics = {
            f"{name}_cores": (read_process_cpu_seconds(pid) - before[name]) / IDLE_SECONDS
            for name, pid in pids.items()
        }
        metrics["anonymous_bytes"] = read_anonymous_bytes(self.voter)
        for name, path in (("metrics", "/metrics"), ("status", "/admin/v1/status")):
            start = time.monotonic()
            check_equal(path, self.voter.send_request("GET", path).status, 200)
            metrics[f"{name}_seconds"] = time.monotonic() - start
        self.record("idle", metrics)

    def measure_restart(self) -> None:
        self.voter.kill()
        if self.options.drop_caches:
            os.sync()
            Path("/proc/sys/vm/drop_caches").write_text("3")
        else:
            self.server.evict_page_cache()
        start = time.monotonic()
        self.start_node(self.voter)
        metrics = {"ready_seconds": time.monotonic() - start}
        with self.context.make_work_directory() as path:
            arguments = ["--bare", "--depth=1", "--filter=tree:0", self.server.get_url(), "clone"]
            self.context.programs.run_git(path, "clone", *arguments)
        self.record("cold restart", metrics | {"fetched_seconds": time.monotonic() - start})

    def measure_chunk_reads(self, seed: int) -> None:
        arguments = ["--chunks", self.options.segments * self.options.chunks, "--seed", seed]
        for node in (self.voter, self.edge):
            metrics = self.run_load("read-chunks", *arguments, nodes=[node])
            self.record(f"cold chunks from {node.role}", metrics)

    def measure_new_edge(self, workspace: Path, run: int) -> None:
        """The workspace's remote is the edge, and it syncs to a commit that it lacks."""
        programs = self.context.programs
        self.edge.kill()
        shutil.rmtree(self.edge.data_dir)
        identity = ["-c", "user.name=Bench", "-c", "user.email=bench@example.com"]
        tree = f"HEAD~{1 + run % 2}^{{tree}}"
        arguments = [*identity, "commit-tree", "-p", "HEAD", "-m", f"Run {run}", tree]
        commit = programs.run_git(self.options.source, *arguments).decode().strip()
        branch = f"new-edge-{run}"
        self.push_refs(f"{commit}:refs/heads/{branch}")
        start = time.monotonic()
        self.start_node(self.edge)
        metrics = {"ready_seconds": time.monotonic() - start}
        programs.run_weir(workspace, "sync", "--force", branch)
        self.record("new edge", metrics | {"synced_seconds": time.monotonic() - start})
        head = programs.run_git(workspace, "rev-parse", "HEAD")
        check_equal("HEAD", head.decode().strip(), commit)
        programs.run_weir(workspace, "verify")


def add_memory_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--drop-caches", action="store_true", help="of the whole machine, as root")
    parser.add_argument("--cgroup", type=Path, help="a memory cgroup to hold one for each node")
    parser.add_argument("--memory", type=int, default=4_000_000_000, help="bytes for each node")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--source", type=Path, required=True, help="a generated repository")
    parser.add_argument("--segments", type=int, default=160_000)
    parser.add_argument("--chunks", type=int, default=1125, help="in each segment")
    parser.add_argument("--voters", type=int, default=1, help="each needs 70 bytes for a chunk")
    parser.add_argument("--clients", type=int, default=100, help="in the storm")
    add_memory_arguments(parser)


def run_benchmark(context: Context) -> None:
    options = context.options
    with contextlib.ExitStack() as stack:
        servers = stack.enter_context(context.make_server_directory())
        workspaces = stack.enter_context(context.make_work_directory())
        sides = []
        for name in ("small", "large"):
            cluster = WeirCluster(servers / name, voters=options.voters, edges=1)
            sides.append(Side(context, name, stack.enter_context(cluster)))
        large = sides[1]
        large.fill()
        for side in sides:
            side.push_refs("+refs/*:refs/*")
            side.clone_from_edge(workspaces / side.name)
            side.server.wait_until_idle()
        for run in range(options.runs):
            for side in sides:
                side.measure_storm(seed=run + 1)
        for run in range(options.runs):
            for side in sides:
                side.measure_idle()
                side.measure_restart()
                side.measure_new_edge(workspaces / side.name, run)
            large.measure_chunk_reads(seed=run + 1)
