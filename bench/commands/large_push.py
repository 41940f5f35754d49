"""Times the push of the last merge of a generated repository, and small pushes beside it.

Each sample gets a new cluster that has the history up to the merge's first parent. Stock Git pushes
one-file commits to the same voter, one after the other, until a second after the large push.
"""

import argparse
import os
import statistics
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.context import Context
from harness.engine import run_engine
from harness.programs import Programs, check_equal
from harness.results import Metrics
from harness.servers import WeirCluster

SMALL_PUSH_INTERVAL_SECONDS = 0.05
TRAILING_SECONDS = 1.0


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--source", type=Path, help="a bare repository (default: generate `storm`)")
    parser.add_argument("--seed", type=int, default=1, help="of the generated repository")
    parser.add_argument("--old-bin", type=Path, help="another build, which alternates with --bin")
    parser.add_argument("--clients", nargs="+", choices=["git", "weir"], default=["git", "weir"])


def time_small_pushes(programs: Programs, author: Path, stop: threading.Event) -> list[float]:
    durations: list[float] = []
    while not stop.wait(SMALL_PUSH_INTERVAL_SECONDS):
        (author / "file").write_text(f"{len(durations)}\n")
        programs.run_git(author, "add", "file")
        programs.run_git(author, "commit", "-m", "Change the file")
        start = time.monotonic()
        programs.run_git(author, "push", "origin", "HEAD:refs/heads/small")
        durations.append(time.monotonic() - start)
    return durations


def time_command(programs: Programs, *command: object) -> Metrics:
    start = time.monotonic()
    arguments = [str(argument) for argument in command]
    process = subprocess.Popen(arguments, env=programs.environment, stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    process.returncode = os.waitstatus_to_exitcode(status)
    check_equal(f"exit status of {arguments}", process.returncode, 0)
    return {
        "seconds": time.monotonic() - start,
        "client_cpu_seconds": usage.ru_utime + usage.ru_stime,
    }


def count_stored_bytes(server: WeirCluster) -> int:
    return sum(path.stat().st_size for path in server.cluster.nodes[0].list_segment_files())


def measure_push(context: Context, source: Path, client: str) -> Metrics:
    with (
        context.make_host() as (directory, programs),
        context.make_server_directory() as server_directory,
        WeirCluster(server_directory) as server,
        ThreadPoolExecutor(1) as pool,
    ):
        large, small = directory / "large", directory / "small"
        programs.run_git(directory, "clone", "--shared", "--no-checkout", source, large)
        programs.run_git(directory, "init", small)
        programs.run_git(large, "remote", "remove", "origin")
        for author in (large, small):
            programs.run_git(author, "remote", "add", "origin", server.get_url())
        programs.run_git(large, "push", "origin", "main^:refs/heads/main")
        server.wait_until_idle()
        os.sync()

        stored_bytes, cpu_seconds = count_stored_bytes(server), server.read_cpu_seconds()
        stop = threading.Event()
        small_pushes = pool.submit(time_small_pushes, programs, small, stop)
        try:
            program = programs.weir if client == "weir" else programs.git
            metrics = time_command(programs, program, "-C", large, "push", "-q", "origin", "main")
            time.sleep(TRAILING_SECONDS)
        finally:
            stop.set()
        durations = small_pushes.result()
        server.wait_until_idle()

        tip = programs.run_git(large, "ls-remote", "origin", "main").split()[0]
        check_equal("tip", tip, programs.run_git(large, "rev-parse", "main").strip())
        metrics |= {
            "server_cpu_seconds": server.read_cpu_seconds() - cpu_seconds,
            "stored_bytes": count_stored_bytes(server) - stored_bytes,
            "small_push_median_seconds": statistics.median(durations),
            "small_push_max_seconds": max(durations),
        }
    return metrics


def run_benchmark(context: Context) -> None:
    options = context.options
    sides = {"old": options.old_bin} if options.old_bin else {}
    sides["weir"] = options.bin
    with context.make_work_directory() as directory:
        source = options.source.resolve() if options.source else directory / "source.git"
        if not options.source:
            run_engine("generate", source, "--preset", "storm", "--seed", options.seed)
        for client in options.clients * options.runs:
            for side, programs_directory in sides.items():
                os.environ["WEIR_BIN_DIR"] = str(programs_directory.resolve())
                metrics = measure_push(context, source, client)
                context.results.add_sample(f"{client} push", side, metrics)
