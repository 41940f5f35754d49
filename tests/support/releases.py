"""The programs of the previous release, from which a cluster upgrades one node at a time.

scripts/build-previous-release builds them. support/release_data.py has the data of older releases.
"""

import contextlib
import os
import subprocess
from pathlib import Path
from typing import Any, Iterator

import pytest

from support.programs import PROJECT_ROOT, Argument, run_command

RELEASE_VERSION = "0.5.0"
RELEASE_FORMAT_LEVEL = 5
RELEASE_DIRECTORY = os.environ.get(
    "WEIR_RELEASE_BIN_DIR", str(PROJECT_ROOT / f"build/release-{RELEASE_VERSION}/build/bin")
)

needs_release = pytest.mark.skipif(
    not Path(RELEASE_DIRECTORY, "weir-server").exists(),
    reason=f"release {RELEASE_VERSION} is not built; run scripts/build-previous-release",
)


@contextlib.contextmanager
def use_release(directory: str = RELEASE_DIRECTORY) -> Iterator[None]:
    """Makes the programs that start within the block those of `directory`."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("WEIR_BIN_DIR", directory)
        yield


def run_release_weir(*arguments: Argument, **options: Any) -> subprocess.CompletedProcess:
    """Like `run_weir` for the previous release, and safe while other threads start programs."""
    environment = {"PATH": f"{RELEASE_DIRECTORY}:{os.environ['PATH']}", **options.pop("env", {})}
    return run_command([Path(RELEASE_DIRECTORY, "weir"), *arguments], env=environment, **options)
