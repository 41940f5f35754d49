#!/usr/bin/env python3
"""Runs one weir-bench benchmark against Weir and the Git peer in turn, and prints the ratios.

Every run gets fresh servers. Arguments that this script does not know go to weir-bench.
The table goes to the standard error, and every run's result to the standard output as JSON.
"""

import argparse
import contextlib
import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any, Iterator

BENCH_DIRECTORY = Path(__file__).resolve().parent
GIT_PEER = BENCH_DIRECTORY / "git_peer.py"
INSTALL_GIT = BENCH_DIRECTORY.parent / "scripts" / "install-newest-git"
POLL_INTERVAL_SECONDS = 0.1
# The peer does not speak the native protocol, so it gets the nearest kind of client.
PEER_CLIENTS = {"weir": "git", "git": "git", "light": "light-git", "light-git": "light-git"}
METRIC_SUFFIXES = ("seconds", "bytes", "requests", "per_second")

Result = dict[str, Any]


@contextlib.contextmanager
def run_server(command: list[Any], cluster_file: Path) -> Iterator[None]:
    """Runs a server that writes `cluster_file` when it is ready, and stops it on exit."""
    with tempfile.TemporaryFile("w+") as log:
        process = subprocess.Popen(command, stdout=log, stderr=log)
        try:
            while not cluster_file.exists():
                if process.poll() is not None:
                    log.seek(0)
                    sys.exit(f"{command[0]} exited with status {process.returncode}:\n{log.read()}")
                time.sleep(POLL_INTERVAL_SECONDS)
            yield
        finally:
            process.terminate()
            process.wait()


def make_server_command(options: argparse.Namespace, side: str, directory: Path) -> list[Any]:
    if side == "peer":
        command = [GIT_PEER, "serve", options.peer_repository, directory, "--git", options.git]
        return [*command, "--tls"] if options.tls else command
    command = [options.bin / "weir-server", "dev-cluster", "--dir", directory]
    command += ["--voters", str(options.voters), "--edges", str(options.edges)]
    return command if options.tls else [*command, "--no-auth"]


def make_affinity_prefix(server_core_count: int) -> list[str]:
    """Returns the prefix that binds a command to the cores that weir-bench keeps free of agents."""
    cores = sorted(os.sched_getaffinity(0))[:server_core_count]
    return ["taskset", "--cpu-list", ",".join(map(str, cores))] if cores else []


def run_benchmark(options: argparse.Namespace, side: str, bench_arguments: list[str]) -> Result:
    command = [options.bin / "weir-bench", options.benchmark, *bench_arguments]
    # `poll` creates the refs that it needs.
    if options.benchmark != "poll":
        command += ["--source", options.source]
    if options.benchmark in ("storm", "clone"):
        kinds = options.client.split(",")
        client = ",".join(PEER_CLIENTS[kind] if side == "peer" else kind for kind in kinds)
        command += ["--git", options.git, "--client", client]
    if options.server_cores > 0:
        command += ["--server-cores", str(options.server_cores)]
    with tempfile.TemporaryDirectory(dir=options.server_dir) as parent:
        directory = Path(parent) / side
        cluster_file = directory / "cluster.json"
        server_command = make_server_command(options, side, directory)
        with run_server(make_affinity_prefix(options.server_cores) + server_command, cluster_file):
            run = subprocess.run([*command, "--cluster", cluster_file], stdout=subprocess.PIPE)
    if run.returncode != 0:
        sys.exit(f"the benchmark of {side} failed\n{run.stdout.decode()}")
    return dict(json.loads(run.stdout))


def flatten_metrics(result: Result, prefix: str = "") -> dict[str, float]:
    metrics = {}
    for key, value in result.items():
        if isinstance(value, dict):
            metrics.update(flatten_metrics(value, f"{prefix}{key}."))
        elif key.endswith(METRIC_SUFFIXES):
            metrics[prefix + key] = value
    return metrics


def format_values(values: list[float]) -> str:
    return f"{statistics.median(values):.3g} ({min(values):.3g} to {max(values):.3g})"


def format_table(weir_results: list[Result], peer_results: list[Result]) -> str:
    """Returns a Markdown table of medians and ranges. A ratio is of two consecutive runs."""
    weir_runs = [flatten_metrics(result) for result in weir_results]
    peer_runs = [flatten_metrics(result) for result in peer_results]
    lines = ["| Metric | Weir | Peer | Peer / Weir |", "|---|---|---|---|"]
    for name in weir_runs[0]:
        if all(run.get(name, 0) > 0 for run in weir_runs + peer_runs):
            weir = [run[name] for run in weir_runs]
            peer = [run[name] for run in peer_runs]
            ratios = [peer_value / weir_value for weir_value, peer_value in zip(weir, peer)]
            lines.append(f"| {name} | {' | '.join(map(format_values, (weir, peer, ratios)))} |")
    return "\n".join(lines)


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("benchmark", choices=["storm", "clone", "push", "poll"])
    parser.add_argument("--source", type=Path, required=True, help="a bare repository")
    parser.add_argument(
        "--peer-repository", type=Path, help="its packed copy (default: SOURCE.peer, made once)"
    )
    parser.add_argument("--git", help="the Git program (default: install conda-forge's)")
    parser.add_argument("--bin", type=Path, default=BENCH_DIRECTORY.parent / "build" / "bin")
    parser.add_argument("--client", default="weir", help="the kinds of client on Weir's side")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--voters", type=int, default=3)
    parser.add_argument("--edges", type=int, default=0)
    parser.add_argument("--tls", action="store_true", help="use TLS, and for Weir also tokens")
    parser.add_argument("--server-dir", type=Path, help="where the servers keep their data")
    parser.add_argument(
        "--server-cores", type=int, default=0, help="in a storm, the cores that only servers use"
    )
    options, bench_arguments = parser.parse_known_args()
    if options.server_cores < 0:
        parser.error(f"--server-cores must not be negative, but is {options.server_cores}")
    if options.runs < 1:
        parser.error(f"--runs must be positive, not {options.runs}")
    if not PEER_CLIENTS.keys() >= set(options.client.split(",")):
        parser.error(f"--client {options.client} is not a list of {', '.join(PEER_CLIENTS)}")
    return options, bench_arguments


def main() -> None:
    options, bench_arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options.git = options.git or subprocess.check_output([INSTALL_GIT], text=True).strip()
    options.peer_repository = options.peer_repository or Path(f"{options.source}.peer")
    if not options.peer_repository.exists():
        command = [GIT_PEER, "prepare", options.source, options.peer_repository]
        subprocess.check_call([*command, "--git", options.git])
    results: dict[str, list[Result]] = {"weir": [], "peer": []}
    for run_index in range(options.runs):
        for side, side_results in results.items():
            print(f"Run {run_index + 1} of {options.runs}: {side}", file=sys.stderr)
            side_results.append(run_benchmark(options, side, bench_arguments))
    print(format_table(results["weir"], results["peer"]), file=sys.stderr)
    print(json.dumps(results, indent=2))


if __name__ == "__main__":
    main()
