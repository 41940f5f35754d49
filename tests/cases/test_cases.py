"""Runs each case script. docs/internals/testing.md describes them."""

import os
import subprocess
from pathlib import Path

import pytest
from support.installers import install_or_skip
from support.programs import PROJECT_ROOT, get_binary_directory
from support.releases import RELEASE_DIRECTORY

CASE_DIRECTORY = Path(__file__).parent
SCRIPTS = sorted(path for path in CASE_DIRECTORY.glob("*/*.sh") if path.parent.name != "lib")
KNOWN_ISSUE_MARKER = "\n# Known issue"
WRONG_RESULT_EXIT_CODE = 1

pytestmark = pytest.mark.skipif(
    not os.environ.get("WEIR_TEST_MOUNTS"), reason="the cases need WEIR_TEST_MOUNTS=1"
)


class WrongResult(Exception):
    """The script reached its trigger, and Weir broke a promise."""


def make_parameter(script):
    marks = []
    if KNOWN_ISSUE_MARKER in script.read_text():
        # A race may pass by chance, so the summary lists a pass, and the run does not fail.
        marks.append(pytest.mark.xfail(raises=WrongResult, reason="known issue"))
    return pytest.param(script, id=f"{script.parent.name}/{script.stem}", marks=marks)


def make_environment(script):
    """Installs the peer programs that `script` names, or skips the test."""
    text = script.read_text()
    search_path = [str(get_binary_directory()), os.environ["PATH"]]
    environment = dict(os.environ)
    if "start_minio" in text:
        search_path.append(str(install_or_skip("install-object-store", "minio").parent))
    if "NEWEST_GIT_BIN" in text:
        environment["NEWEST_GIT_BIN"] = str(install_or_skip("install-newest-git").parent)
    directories = {
        "GIT_CLIENTS": PROJECT_ROOT / "build" / "git-clients",
        "RELEASE_BIN": Path(RELEASE_DIRECTORY),
    }
    for name, directory in directories.items():
        if name in text and not directory.exists():
            pytest.skip(f"{directory} does not exist")
        environment[name] = str(directory)
    return {**environment, "PATH": os.pathsep.join(search_path)}


@pytest.mark.parametrize("script", [make_parameter(script) for script in SCRIPTS])
def test_case(namespace_command, script):
    result = subprocess.run(
        [*namespace_command, CASE_DIRECTORY / "run", script],
        env=make_environment(script),
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        errors="replace",
    )
    for message in ("command not found", "unbound variable"):
        assert message not in result.stdout.partition("The logs end with:")[0], result.stdout
    if result.returncode == WRONG_RESULT_EXIT_CODE and "WRONG: " in result.stdout:
        raise WrongResult(result.stdout)
    assert result.returncode == 0, result.stdout
