"""Times the commands of an ordinary day, to compare two builds of Weir.

The tree has 100,000 files, of which the last commit changes 40,000. Each figure is in milliseconds.
"""

import argparse
import functools
import statistics
import time
from pathlib import Path
from typing import Callable, Iterator

from harness.context import Context
from harness.programs import Programs, check_equal
from harness.results import Metrics
from harness.servers import WeirCluster

FILE_COUNT = 100_000
CHANGED_FILE_COUNT = 40_000
FILES_PER_DIRECTORY = 100
OPENED_FILE_COUNT = 10_000
ADDED_FILE_COUNT = 200
REPETITION_COUNT = 50


def make_path(index: int) -> str:
    return f"directory-{index // FILES_PER_DIRECTORY}/file-{index}.c"


def generate_history() -> Iterator[str]:
    """Yields a fast-import stream of two commits."""
    for version, file_count in enumerate([FILE_COUNT, CHANGED_FILE_COUNT]):
        yield "commit refs/heads/main\ncommitter B <b@example.com> 1700000000 +0000\ndata 0\n"
        for index in range(file_count):
            yield f"M 100644 inline {make_path(index)}\ndata <<END\n{version} {index}\nEND\n"


def measure_milliseconds(action: Callable[[], object], repetition_count: int = 1) -> float:
    durations = []
    for _ in range(repetition_count):
        start_time = time.monotonic()
        action()
        durations.append((time.monotonic() - start_time) * 1000)
    return statistics.median(durations)


def read_files(workspace: Path) -> None:
    for index in range(OPENED_FILE_COUNT):
        check_equal("content", (workspace / make_path(index)).read_text(), f"1 {index}\n")


def measure_workspace(programs: Programs, directory: Path, url: str, base: str) -> Metrics:
    workspace = directory / "real"
    run_git = functools.partial(programs.run_git, workspace)
    clone_arguments = ["clone", url, workspace, f"--revision={base}"]
    metrics = {
        "clone": measure_milliseconds(lambda: programs.run_weir(directory, *clone_arguments)),
        "sync": measure_milliseconds(lambda: programs.run_weir(workspace, "sync", "main")),
    }
    read_files(workspace)
    metrics["git_status"] = measure_milliseconds(lambda: run_git("status"), REPETITION_COUNT)
    for index in range(ADDED_FILE_COUNT):
        (workspace / f"added-{index}").write_text(f"added {index}\n")
    metrics["git_add"] = measure_milliseconds(lambda: run_git("add", "added-*"))
    metrics["git_commit"] = measure_milliseconds(lambda: run_git("commit", "-m", "Add files"))
    return metrics


def measure_profile(programs: Programs, directory: Path, url: str) -> Metrics:
    profile, workspace = directory / "profile", directory / "sparse"
    profile.write_text("".join(f"directory-{index}\n" for index in range(20)))
    programs.run_weir(directory, "clone", url, workspace, "--sparse-file", profile)
    run_status = functools.partial(programs.run_git, workspace, "status")
    return {"git_status_in_profile": measure_milliseconds(run_status, REPETITION_COUNT)}


def measure_mount(programs: Programs, directory: Path, url: str) -> Metrics:
    workspace = directory / "virtual"
    programs.run_weir(directory, "clone", "--virtual", url, workspace)
    try:
        read_files(workspace)
        return {"cached_opens_in_mount": measure_milliseconds(lambda: read_files(workspace), 5)}
    finally:
        programs.run_weir(directory, "unmount", workspace)


def measure_requests(programs: Programs, source: Path, url: str) -> Metrics:
    run_git = functools.partial(programs.run_git, source)
    commits = [
        run_git("commit-tree", "-p", "main", "-m", str(index), "main^{tree}").decode().strip()
        for index in range(REPETITION_COUNT)
    ]
    refspecs = (f"{commit}:refs/heads/{commit}" for commit in commits)
    return {
        "ref_read": measure_milliseconds(lambda: run_git("ls-remote", url), REPETITION_COUNT),
        "small_push": measure_milliseconds(
            lambda: run_git("push", url, next(refspecs)), REPETITION_COUNT
        ),
    }


def add_arguments(parser: argparse.ArgumentParser) -> None:
    """It has only the common options."""


def run_benchmark(context: Context) -> None:
    for _ in range(context.options.runs):
        with context.make_server_directory() as path, WeirCluster(path) as server:
            with context.make_host() as (directory, programs):
                source, url = directory / "source.git", server.get_url()
                programs.import_history(source, "".join(generate_history()))
                programs.run_git(source, "push", url, "main")
                server.wait_until_idle()
                base = programs.run_git(source, "rev-parse", "main~").decode().strip()
                metrics = {
                    **measure_workspace(programs, directory, url, base),
                    **measure_profile(programs, directory, url),
                    **measure_mount(programs, directory, url),
                    **measure_requests(programs, source, url),
                }
                context.results.add_sample("common paths", "weir", metrics)
