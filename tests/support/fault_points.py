"""Runs `weir` with a fault at a chosen call that changes the file system.

WEIR_FAULT_POINTS sets how many calls are sampled; 1000 covers all.
"""

import contextlib
import os
import random
import select
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable, Sequence

from support.git import GitRepository
from support.programs import Argument, find_program, inject_faults, make_environment, run_weir

POINT_COUNT = int(os.environ.get("WEIR_FAULT_POINTS", "12"))
EXIT_CODES = {"WEIR_KILL_AT": {-signal.SIGKILL}, "WEIR_DISK_FULL_AT": {9}}


def record_calls(
    arguments: Sequence[Argument], directory: Path, exit_code: int = 0
) -> list[tuple[str, Path]]:
    """Runs `weir` and returns the (name, path) of its calls that change the file system."""
    log = directory.parent / f"{directory.name}.log"
    result = run_weir(*arguments, cwd=directory, env=inject_faults(WEIR_FAULT_LOG=log), check=False)
    assert result.returncode == exit_code, result.stderr
    lines = (line.split(" ", 1) for line in log.read_text().splitlines())
    return [(name, Path(os.path.normpath(path))) for name, path in lines]


def try_fault_points(
    template: Path,
    arguments: Sequence[Argument],
    fault: str,
    check: Callable[[Path, int], None],
    exit_code: int = 0,
) -> None:
    """For sampled points, runs `weir` with `fault` in a copy of `template`, then calls `check`.

    `exit_code` is that of the command without a fault.
    """

    def copy_template(name: str) -> Path:
        return Path(shutil.copytree(template, template.parent / name, symlinks=True))

    def try_point(point: int) -> bool:
        directory = copy_template(f"point-{point}")
        result = run_weir(
            *arguments, cwd=directory, env=inject_faults(**{fault: point}), check=False
        )
        # The last calls only clean up, and their number varies with the order of threads.
        assert result.returncode in {*EXIT_CODES[fault], exit_code}, f"{point}: {result.stderr}"
        check(directory, point)
        shutil.rmtree(directory)
        return result.returncode != exit_code

    calls = record_calls(arguments, copy_template("recorded"), exit_code)
    call_count = sum(name != "rename-from" for name, _ in calls)
    points = random.Random(1).sample(range(call_count), min(POINT_COUNT, call_count))
    with ThreadPoolExecutor(4) as pool:
        interrupted_count = sum(pool.map(try_point, points))
    print(f"{fault}: interrupted at {interrupted_count} of {call_count} calls")
    assert interrupted_count > len(points) / 2


def kill_after_trace_lines(
    arguments: Sequence[Argument], directory: Path, fifo: Path, line_count: int
) -> None:
    """Kills `weir` and all its Git processes once those have traced `line_count` lines."""
    os.mkfifo(fifo)
    with open(fifo, "r+b", buffering=0) as trace:
        process = subprocess.Popen(
            [find_program("weir"), *arguments],
            cwd=directory,
            env=make_environment({"GIT_TRACE": str(fifo)}),
            start_new_session=True,
        )
        while line_count > 0 and process.poll() is None:
            if select.select([trace], [], [], 0.01)[0]:
                line_count -= trace.read(1 << 16).count(b"\n")
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()
    fifo.unlink()


def list_temporary_files(workspace: GitRepository) -> list[Path]:
    patterns = ["*.lock", "tmp_*", "weir-checkout", "weir-unfinished-clone"]
    return [path for pattern in patterns for path in (workspace.path / ".git").rglob(pattern)]
