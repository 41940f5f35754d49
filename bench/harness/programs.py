"""Runs Git and Weir's programs, with no configuration of the user's."""

import resource
import subprocess
import time
from pathlib import Path
from typing import Any, Mapping, Optional

from support.programs import get_binary_directory, make_environment

# What an expert sets on a client.
GIT_SETTINGS = {
    "advice.detachedHead": "false",
    "checkout.workers": "0",
    "gc.auto": "0",
    "init.defaultBranch": "main",
    "maintenance.auto": "false",
}


class BenchmarkError(Exception):
    """A command failed or gave a wrong answer."""


def check_equal(subject: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise BenchmarkError(f"wrong {subject}: {actual!r:.300}, expected {expected!r:.300}")


def read_children_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


class Programs:
    def __init__(self, git: str, settings: Mapping[str, str] = {}, **variables: str) -> None:
        """`settings` are Git's configuration, and `variables` are added to the environment."""
        self.git = git
        self.deadline: Optional[float] = None  # A Unix time at which commands are killed.
        self.wrapper: list[Any] = []  # A program that runs each command, and its arguments.
        self.weir = get_binary_directory() / "weir"
        self.environment = make_environment({"GIT_CONFIG_PARAMETERS": ""} | variables)
        if Path(git).is_absolute():
            self.environment["PATH"] = f"{Path(git).parent}:{self.environment['PATH']}"
        all_settings = {**GIT_SETTINGS, **settings}
        self.environment["GIT_CONFIG_COUNT"] = str(len(all_settings))
        for index, (key, value) in enumerate(all_settings.items()):
            self.environment |= {f"GIT_CONFIG_KEY_{index}": key, f"GIT_CONFIG_VALUE_{index}": value}

    def wrap_command(self, *command: Any) -> tuple[Any, ...]:
        command = (*self.wrapper, *command)
        if self.deadline:
            seconds = max(self.deadline - time.time(), 0.001)
            command = ("timeout", "--signal=KILL", f"{seconds:.3f}", *command)
        return command

    def run(self, *command: Any, stdin: bytes = b"", **variables: str) -> bytes:
        command, environment = self.wrap_command(*command), self.environment | variables
        result = subprocess.run(command, input=stdin, env=environment, capture_output=True)
        if result.returncode != 0:
            output = (result.stderr + result.stdout[-2000:]).decode(errors="replace")
            raise BenchmarkError(f"{' '.join(map(str, command))} failed:\n{output}")
        return result.stdout

    def run_git(self, directory: Path, *arguments: Any, **options: Any) -> bytes:
        return self.run(self.git, "-C", directory, *arguments, **options)

    def run_weir(self, directory: Path, *arguments: Any, **options: Any) -> bytes:
        return self.run(self.weir, "-C", directory, *arguments, **options)

    def import_history(self, repository: Path, stream: str) -> None:
        """Creates a bare repository from a fast-import stream."""
        self.run(self.git, "init", "--bare", repository)
        self.run_git(repository, "fast-import", stdin=stream.encode())
