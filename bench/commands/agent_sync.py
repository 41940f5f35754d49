"""Measures the CPU time and the written bytes of one shallow agent of the preset `studio`.

The agent has two cores. It clones its profile, and then runs the sync of docs/users/build-agents.md
across a 40,000-file merge, across one commit, and across a second merge.
"""

import argparse
import os
import resource
from pathlib import Path
from typing import Any

from harness.context import Context
from harness.engine import run_engine
from harness.programs import Programs, check_equal
from harness.results import Metrics
from harness.servers import WeirCluster

CORE_COUNT = 2
COMMIT_COUNT = 3000
BASE_DISTANCE = 500  # First-parent commits between the clone and the first merge.
PROFILE_OPTION = "--profile=team-00"
BLOCK_BYTES = 512


def measure_command(programs: Programs, *command: Any) -> Metrics:
    """Counts the command and its children, but neither a mount nor the kernel's writeback."""
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-CORE_COUNT:]))
    start = resource.getrusage(resource.RUSAGE_CHILDREN)
    programs.run("taskset", "--cpu-list", cores, *command)
    end = resource.getrusage(resource.RUSAGE_CHILDREN)
    return {
        "cpu_seconds": end.ru_utime + end.ru_stime - start.ru_utime - start.ru_stime,
        "user_cpu_seconds": end.ru_utime - start.ru_utime,
        "page_faults": end.ru_minflt - start.ru_minflt,
        "written_bytes": (end.ru_oublock - start.ru_oublock) * BLOCK_BYTES,
    }


def list_commits(context: Context, url: str) -> dict[str, str]:
    """Returns the commit at which each case ends, in the order of the cases."""
    programs = context.programs
    with context.make_work_directory() as directory:
        programs.run_git(directory, "clone", "--bare", "--filter=tree:0", url, ".")
        merges = programs.run_git(directory, "rev-list", "--first-parent", "--merges", "-2", "HEAD")
        second_merge, first_merge = merges.decode().split()
        commit_range = f"{first_merge}..HEAD"
        later_commits = programs.run_git(directory, "rev-list", "--first-parent", commit_range)
        base = programs.run_git(directory, "rev-parse", f"{first_merge}~{BASE_DISTANCE}")
    return {
        "clone": base.decode().strip(),
        "merge": first_merge,
        "one commit": later_commits.decode().split()[-1],
        "second merge": second_merge,
    }


def measure_agent(
    context: Context, weir: Path, url: str, commits: dict[str, str]
) -> dict[str, Metrics]:
    samples = {}
    with context.make_host() as (directory, programs):
        workspace = directory / "workspace"
        for case, commit in commits.items():
            if case == "clone":
                arguments = ["clone", url, workspace, "--depth=1", f"--revision={commit}"]
                arguments += context.options.clone_option
            else:
                arguments = ["-C", workspace, "sync", "--force", "--clean", commit]
            samples[case] = measure_command(programs, weir, *arguments, PROFILE_OPTION)
            head = programs.run_git(workspace, "rev-parse", "HEAD").decode().strip()
            check_equal("HEAD", head, commit)
        listing = [programs.git, "-C", workspace, "ls-tree", "-rd", "HEAD"]
        samples["git ls-tree"] = measure_command(programs, *listing)
        programs.run_weir(workspace, "verify", "--clean")
        if "--virtual" in context.options.clone_option:
            programs.run_weir(directory, "unmount", workspace)
    return samples


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--old-bin", type=Path, help="another build, which alternates with --bin")
    parser.add_argument(
        "--clone-option", action="append", default=[], help="such as --clone-option=--virtual"
    )


def run_benchmark(context: Context) -> None:
    options = context.options
    sides = {"old": options.old_bin} if options.old_bin else {}
    sides["weir"] = options.bin
    with context.make_server_directory() as path, WeirCluster(path, voters=1) as server:
        shape = ["--preset=studio", f"--commits={COMMIT_COUNT}", "--refs=100", "--extra-merges=1"]
        run_engine("generate", *shape, "--url", server.url)
        server.wait_until_idle()
        commits = list_commits(context, server.get_url())
        for _ in range(options.runs):
            for side, binaries in sides.items():
                weir = binaries.resolve() / "weir"
                for case, sample in measure_agent(context, weir, server.get_url(), commits).items():
                    context.results.add_sample(case, side, sample)
