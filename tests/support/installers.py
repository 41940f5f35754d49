"""Runs the scripts that install programs from conda-forge on first use."""

import os
import shutil
import subprocess
from pathlib import Path

from support.programs import PROJECT_ROOT


def run_installer(script_name: str, *arguments: str) -> Path:
    """Runs scripts/`script_name`, and returns the path of the program that it has installed."""
    script = PROJECT_ROOT / "scripts" / script_name
    # flock serializes parallel tests.
    command = ["flock", str(script), str(script), *arguments]
    result = subprocess.run(command, check=True, stdout=subprocess.PIPE)
    return Path(os.fsdecode(result.stdout.strip()))


def install_or_skip(script_name: str, *arguments: str) -> Path:
    """Like `run_installer`, but skips the calling test if the script lacks micromamba."""
    try:
        return run_installer(script_name, *arguments)
    except subprocess.CalledProcessError:
        if shutil.which("micromamba"):
            raise
        import pytest  # The benchmarks and scripts/fault-test import this module without pytest.

        pytest.skip(f"scripts/{script_name} needs micromamba")
