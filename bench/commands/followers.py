"""Thousands of simulated followers keep up with a trunk that moves all the time.

It starts three voters with TLS, unless --url names the nodes of a running cluster. For clients on
several machines, run it on all of them at once, each with its own --machine. Machine 0 pushes.
"""

import argparse
import contextlib
import shlex
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness.context import Context, parse_count
from harness.engine import run_engine
from harness.results import Metrics
from harness.servers import WeirCluster

# Each client has a few descriptors, and a process may be limited to 20,000.
MAX_CLIENTS_PER_PROCESS = 2000
MAX_PROCESSES_PER_MACHINE = 1000


def run_followers(options: argparse.Namespace, arguments: list[Any], push_rate: int) -> Metrics:
    """The lags are the worst of the processes'. The servers' figures cover all machines."""
    process_count = -(-options.clients // MAX_CLIENTS_PER_PROCESS)

    def run_process(index: int) -> Metrics:
        seed = options.machine * MAX_PROCESSES_PER_MACHINE + index
        client_count = len(range(index, options.clients, process_count))
        own_arguments = ["--clients", client_count, "--seed", seed]
        own_arguments += ["--pushes-per-day", 0 if seed else push_rate]
        return run_engine("follow", *arguments, *own_arguments)

    with ThreadPoolExecutor(process_count) as pool:
        samples = list(pool.map(run_process, range(process_count)))
    values = {name: [sample[name] for sample in samples] for name in samples[0]}
    return {name: sum(row) if name.endswith("count") else max(row) for name, row in values.items()}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--clients", type=parse_count, default=12000, help="on this machine")
    parser.add_argument("--pushes-per-day", type=parse_count, nargs="+", default=[20000, 200000])
    parser.add_argument("--commits-per-push", type=parse_count, default=7, help="of 4 files each")
    parser.add_argument("--seconds", type=parse_count, default=90, help="after a warm-up of 45")
    parser.add_argument("--profiles", default="team-", help="a prefix of names; '' is all files")
    parser.add_argument("--generator", default="--preset storm", help="for bench/run generate")
    parser.add_argument("--url", action="append", default=[], help="repeat it for each node")
    parser.add_argument("--repo", default="trunk", help="with --url: a prefix of new names")
    parser.add_argument("--machine", type=int, default=0)


def run_benchmark(context: Context) -> None:
    options = context.options
    with context.make_work_directory() as directory:
        run_engine("generate", directory / "source.git", *shlex.split(options.generator))
        for index, push_rate in enumerate(options.pushes_per_day * options.runs):
            arguments: list[Any] = ["--source", directory / "source.git"]
            arguments += ["--profiles", options.profiles, "--duration", f"{options.seconds}s"]
            arguments += ["--commits-per-push", options.commits_per_push]
            arguments += ["--repo", f"{options.repo}-{index}"]
            arguments += [f"--url={url}" for url in options.url]
            with contextlib.ExitStack() as stack:
                if not options.url:
                    path = stack.enter_context(context.make_server_directory())
                    server = stack.enter_context(WeirCluster(path, has_authentication=True))
                    arguments += ["--cluster", server.cluster_file]
                metrics = run_followers(options, arguments, push_rate)
            context.results.add_sample(f"{push_rate} pushes a day", "weir", metrics)
