#!/usr/bin/env python3
"""Measures how long pushes and ref reads stall when the etcd leader dies under load.

Each run starts three voters and an edge, loads two voters with `weir-bench push`, and stops the
leader's process group. With SIGSTOP its connections stay open and silent, as when a machine dies.
Probes push to every survivor and read from it.
"""

import argparse
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from support.cluster import Cluster, Node  # noqa: E402
from support.packs import ZERO_ID, push_change  # noqa: E402
from support.programs import find_program  # noqa: E402
from support.voters import find_leader, read_ref  # noqa: E402

SECONDS_BEFORE_FAULT = 3
SECONDS_AFTER_FAULT = 4


def probe_pushes(node: Node, repository: str, deadline: float) -> float:
    """Returns the duration of the slowest push."""
    value, slowest = ZERO_ID, 0.0
    while (start := time.monotonic()) < deadline:
        url = node.get_repository_url(repository)
        value = push_change(url, f"refs/heads/push-{node.name}", value.encode(), value)[0].id
        slowest = max(slowest, time.monotonic() - start)
    return slowest


def probe_reads(node: Node, repository: str, deadline: float) -> float:
    """Returns the duration of the slowest read. Each returns every push acknowledged before it."""
    slowest = 0.0
    while (start := time.monotonic()) < deadline:
        assert read_ref(node, repository, "refs/heads/main"), f"{node.name} refused a read"
        slowest = max(slowest, time.monotonic() - start)
    return slowest


def probe_visibility(nodes: list[Node], repository: str, deadline: float) -> float:
    """Returns the longest time from an acknowledgement until all `nodes` had shown the value."""
    ref, value, slowest = "refs/heads/visible", ZERO_ID, 0.0
    with ThreadPoolExecutor(len(nodes)) as pool:
        while time.monotonic() < deadline:
            url = nodes[0].get_repository_url(repository)
            value = push_change(url, ref, value.encode(), value)[0].id
            start = time.monotonic()
            values = set(pool.map(lambda node: read_ref(node, repository, ref), nodes))
            assert values == {value}, f"expected {value} on every node but read {values}"
            slowest = max(slowest, time.monotonic() - start)
    return slowest


def measure_failover(cluster: Cluster, fault: signal.Signals, client_count: int) -> str:
    repository = cluster.create_repository()
    push_change(cluster.get_url(repository), "refs/heads/main", b"")
    push_change(cluster.get_url(cluster.create_repository("load")), "refs/heads/main", b"")
    leader = find_leader(cluster)
    survivors = [node for node in cluster.nodes if node is not leader]
    voters = [node for node in survivors if node.role == "voter"]
    seconds = SECONDS_BEFORE_FAULT + SECONDS_AFTER_FAULT
    command = [str(find_program("weir-bench")), "push", "--repo=load", f"--duration={seconds}s"]
    command += [f"--clients={client_count}", *(f"--url={node.url}" for node in voters)]
    deadline = time.monotonic() + seconds
    with ThreadPoolExecutor(2 * len(survivors) + 2) as pool:
        load = pool.submit(lambda: subprocess.run(command, capture_output=True))
        pushes = [pool.submit(probe_pushes, node, repository, deadline) for node in survivors]
        reads = [pool.submit(probe_reads, node, repository, deadline) for node in survivors]
        visibility = pool.submit(probe_visibility, survivors, repository, deadline)
        time.sleep(SECONDS_BEFORE_FAULT)
        leader.send_signal(fault)
    assert load.result().returncode == 0, load.result().stdout
    return (
        f"| {fault.name} | {max(push.result() for push in pushes):.2f} s "
        f"| {max(read.result() for read in reads):.2f} s | {visibility.result():.2f} s |"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=5, help="runs for each kind of fault")
    parser.add_argument("--clients", type=int, default=64, help="background pushers")
    options = parser.parse_args()
    print("| Fault | Slowest push | Slowest ref read | Push to visible |\n|---|---|---|---|")
    for fault in [signal.SIGSTOP, signal.SIGKILL] * options.runs:
        with tempfile.TemporaryDirectory() as path, Cluster(Path(path), edges=1) as cluster:
            print(measure_failover(cluster, fault, options.clients), flush=True)


if __name__ == "__main__":
    main()
