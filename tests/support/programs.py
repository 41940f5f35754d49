"""Locates and runs the built programs in an environment that ignores the user's settings."""

import contextlib
import os
import subprocess
from pathlib import Path
from typing import Any, Mapping, Optional, Sequence, Union

from support.listings import read_thread_files

Argument = Union[str, Path]

COMMAND_TIMEOUT_SECONDS = 180.0
TERMINATION_TIMEOUT_SECONDS = 20.0
PROJECT_ROOT = Path(__file__).resolve().parents[2]


def get_binary_directory() -> Path:
    """Returns $WEIR_BIN_DIR, or build/bin in the checkout."""
    return Path(os.environ.get("WEIR_BIN_DIR", PROJECT_ROOT / "build" / "bin")).resolve()


def find_program(name: str) -> Path:
    path = get_binary_directory() / name
    if not path.is_file():
        raise FileNotFoundError(f"{path} does not exist; run scripts/build")
    return path


def is_sanitized() -> bool:
    """Returns whether scripts/sanitizer-test runs the tests."""
    return "WEIR_SANITIZER" in os.environ


def make_environment(overrides: Optional[Mapping[str, str]] = None) -> dict[str, str]:
    """Returns an environment with no user or system Git config, no proxy and a fixed identity."""
    environment = {
        name: value
        for name, value in os.environ.items()
        if not name.startswith(("GIT_", "WEIR_")) and not name.lower().endswith("_proxy")
    }
    environment.update(
        PATH=f"{get_binary_directory()}{os.pathsep}{os.environ['PATH']}",
        LC_ALL="C.UTF-8",
        GIT_CONFIG_GLOBAL=os.devnull,
        GIT_CONFIG_NOSYSTEM="1",
        # A detached process would race with the assertions, and outlive the test.
        GIT_CONFIG_PARAMETERS="'maintenance.autoDetach=false'",
        XDG_CACHE_HOME=os.devnull,
        GIT_TERMINAL_PROMPT="0",
        GIT_AUTHOR_NAME="Test Author",
        GIT_AUTHOR_EMAIL="author@example.com",
        GIT_COMMITTER_NAME="Test Committer",
        GIT_COMMITTER_EMAIL="committer@example.com",
    )
    environment.update(overrides or {})
    return environment


def inject_faults(**variables: object) -> dict[str, str]:
    """Returns the environment that loads fault_injection.cpp with its `variables`."""
    library = get_binary_directory().parent / "tests" / "libfault_injection.so"
    return {"LD_PRELOAD": str(library), **{name: str(value) for name, value in variables.items()}}


def make_clock_environment(offset_file: Path) -> dict[str, str]:
    """Returns the variables that shift a process's wall clock by the offset in `offset_file`."""
    return {
        "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
        "FAKETIME_TIMESTAMP_FILE": str(offset_file),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        "NO_FAKE_STAT": "1",
    }


def list_children(pid: int) -> list[int]:
    return [int(child) for text in read_thread_files(pid, "children") for child in text.split()]


def _stop_process(process: subprocess.Popen) -> None:
    """Sends SIGTERM before SIGKILL, so that a benchmark can stop the servers that it started."""
    process.terminate()
    try:
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(TERMINATION_TIMEOUT_SECONDS)
    finally:
        process.kill()


def run_command(
    arguments: Sequence[Argument],
    cwd: Optional[Path] = None,
    check: bool = True,
    env: Optional[Mapping[str, str]] = None,
    stdin: Union[str, bytes] = "",
    binary: bool = False,
    timeout_seconds: float = COMMAND_TIMEOUT_SECONDS,
) -> subprocess.CompletedProcess:
    """Runs a command and captures its output, as text unless `binary` is set.

    With `check`, a non-zero exit status raises AssertionError with the output.
    """
    command = [str(argument) for argument in arguments]
    content = stdin.encode(errors="surrogateescape") if isinstance(stdin, str) else stdin
    with subprocess.Popen(
        command,
        cwd=cwd,
        env=make_environment(env),
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
    ) as process:
        try:
            outputs = process.communicate(content, timeout=timeout_seconds)
        except BaseException:
            _stop_process(process)
            raise
    result: subprocess.CompletedProcess = subprocess.CompletedProcess(
        command, process.returncode, *outputs
    )
    result.stderr = result.stderr.decode(errors="replace")
    if not binary:
        result.stdout = result.stdout.decode(errors="surrogateescape")
    if check and result.returncode != 0:
        raise AssertionError(
            f"{' '.join(command)} exited with status {result.returncode}\n"
            f"stdout: {result.stdout[-2000:]!r}\nstderr: {result.stderr[-4000:]}"
        )
    return result


def run_weir(*arguments: Argument, **options: Any) -> subprocess.CompletedProcess:
    """Runs the `weir` program. `options` are those of `run_command`."""
    return run_command([find_program("weir"), *arguments], **options)
