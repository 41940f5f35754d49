"""The storm against the Git peer, here with the system's Git."""

import contextlib
import json
import shutil
import subprocess
import sys

import pytest

from support.programs import PROJECT_ROOT, find_program, make_environment, run_command
from support.waiting import wait_until

GIT_PEER = [sys.executable, PROJECT_ROOT / "bench" / "git_peer.py"]


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    directory = tmp_path_factory.mktemp("bench") / "source.git"
    run_command([find_program("weir-bench"), "generate", directory])
    return directory


@contextlib.contextmanager
def run_peer(source, directory, *options):
    """Yields the peer's cluster file."""
    command = [*GIT_PEER, "serve", source, directory, "--git", "git", *options]
    with subprocess.Popen(command, env=make_environment()) as process:
        try:
            cluster_file = directory / "cluster.json"
            wait_until(lambda: cluster_file.exists() or process.poll() is not None, "the peer")
            yield cluster_file
        finally:
            process.terminate()


def run_storm(source, cluster_file, *options):
    command = [find_program("weir-bench"), "storm", "--source", source, "--cluster", cluster_file]
    result = run_command([*command, "--idle=0s", "--clients=2", *options], check=False)
    assert result.stdout, result.stderr
    return result.returncode, json.loads(result.stdout)


def test_storm_over_tls_measures_the_server_and_fills_the_cache(source, tmp_path):
    with run_peer(source, tmp_path / "peer", "--tls") as cluster_file:
        status, result = run_storm(source, cluster_file, "--client=git,light-git")

    assert (status, result["failures"], result["verified_count"]) == (0, [], 2)
    assert result["uses_tls"] and result["server"].startswith("git version")
    assert result["per_checkout"]["server_cpu_seconds"] > 0
    assert result["per_checkout"]["bytes"] > 10_000
    assert list((tmp_path / "peer" / "pack-cache").glob("*.pack"))


@pytest.mark.parametrize(
    "damage, message",
    [
        ("echo >>$(git ls-files ':(glob)*' | head -1)", "is not blob"),
        ("touch extra", "files, expected"),
        ("git checkout -q HEAD^", "HEAD in"),
    ],
)
def test_storm_reports_a_wrong_working_tree(source, tmp_path, damage, message):
    # The timed checkout is the only command whose first argument is "checkout".
    faulty_git = tmp_path / "faulty-git"
    faulty_git.write_text(
        f'#!/bin/sh\n{shutil.which("git")} "$@" || exit\n[ "$1" != checkout ] || {damage}\n'
    )
    faulty_git.chmod(0o755)

    with run_peer(source, tmp_path / "peer") as cluster_file:
        status, result = run_storm(source, cluster_file, "--client=git", "--git", faulty_git)

    assert (status, result["failure_count"], result["verified_count"]) == (1, 2, 0)
    assert message in result["failures"][0]
