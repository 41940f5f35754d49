"""Runs each test of the GoogleTest programs in a process of its own."""

import json
import os
import subprocess
import tempfile
from pathlib import Path
from typing import Any

import pytest
from support.programs import get_binary_directory

PROGRAM_DIRECTORY = get_binary_directory().parent / "tests"
TIMEOUT_SECONDS = 900


def list_tests(program: Path) -> list[Any]:
    with tempfile.NamedTemporaryFile() as output:
        command = [str(program), "--gtest_list_tests", f"--gtest_output=json:{output.name}"]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        suites = json.load(output)["testsuites"]
    names = [f"{suite['name']}.{test['name']}" for suite in suites for test in suite["testsuite"]]
    return [pytest.param(program, name, id=f"{program.name}/{name}") for name in names]


@pytest.mark.parametrize(
    "program, name",
    [test for path in sorted(PROGRAM_DIRECTORY.glob("*_test")) for test in list_tests(path)],
)
def test_unit(program: Path, name: str) -> None:
    result = subprocess.run(
        [str(program), f"--gtest_filter={name}"],
        cwd=PROGRAM_DIRECTORY.parent,
        env={"RC_PARAMS": "seed=1", **os.environ},
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        errors="replace",
        timeout=TIMEOUT_SECONDS,
    )
    assert result.returncode == 0, result.stdout
    if "[  SKIPPED ]" in result.stdout:
        pytest.skip(result.stdout)
    assert "[  PASSED  ] 1 test." in result.stdout, result.stdout
