"""Random sequences of `weir` and Git commands leave what Git alone leaves, under any settings.

WEIR_DIFFERENTIAL_ROUNDS=N runs N times as many seeds. WEIR_TEST_MOUNTS=1 adds overlayfs.
"""

import contextlib
import fnmatch
import os
import random
import re
import tempfile
from pathlib import Path

import pytest
from support import git_settings
from support.git import find_git_program
from support.programs import PROJECT_ROOT, run_command
from support.twin_commands import RandomCommands
from support.twins import Twins

# Each round spreads all groups of settings over this many runs.
RUNS_PER_ROUND = 8
SEEDS = range(RUNS_PER_ROUND * int(os.environ.get("WEIR_DIFFERENTIAL_ROUNDS", "1")))
STEP_COUNT = 24
GIT_VERSIONS = ["packaged", "newest"]


def choose_settings(seed):
    groups = list(git_settings.VARIED)
    random.Random(seed // RUNS_PER_ROUND).shuffle(groups)
    first_index = seed % RUNS_PER_ROUND
    return " ".join(groups[first_index::RUNS_PER_ROUND]).split()


def compare_with_git(root, version, url, seed, is_unprivileged=False):
    settings = choose_settings(seed)
    print(settings)
    twins = Twins(root, find_git_program(version), url, settings, is_unprivileged)
    commands = RandomCommands(twins, seed)
    twins.clone()
    twins.check_equal()
    for _ in range(STEP_COUNT):
        commands.run_step()
        twins.check_equal()
    twins.weir_twin.run("fsck", "--no-dangling")


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("version", GIT_VERSIONS)
def test_random_commands(cluster, repository, tmp_path, version, seed):
    compare_with_git(tmp_path, version, cluster.get_url(repository), seed)


@contextlib.contextmanager
def mount_overlay(parent):
    layers = {name: parent / name for name in ["lowerdir", "upperdir", "workdir"]}
    for path in [*layers.values(), parent / "merged"]:
        path.mkdir()
    options = ",".join(f"{name}={path}" for name, path in layers.items())
    run_command(["mount", "-t", "overlay", "-o", options, "overlay", parent / "merged"])
    try:
        yield parent / "merged"
    finally:
        run_command(["umount", parent / "merged"])


@pytest.mark.parametrize("seed", SEEDS[::RUNS_PER_ROUND])
@pytest.mark.parametrize("environment", ["tmpfs", "overlayfs", "unprivileged"])
def test_other_environments(cluster, repository, environment, seed):
    if environment == "overlayfs" and "WEIR_TEST_MOUNTS" not in os.environ:
        pytest.skip("set WEIR_TEST_MOUNTS=1 and run as root")
    with contextlib.ExitStack() as stack:
        parent = "/dev/shm" if environment == "tmpfs" else None
        root = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=parent)))
        if environment == "overlayfs":
            root = stack.enter_context(mount_overlay(root))
        is_unprivileged = environment == "unprivileged" and os.geteuid() == 0
        seed += 1000 + len(environment)
        compare_with_git(root, "packaged", cluster.get_url(repository), seed, is_unprivileged)


@pytest.mark.parametrize("version", GIT_VERSIONS)
def test_every_setting_of_git_is_classified(version):
    items = " ".join(git_settings.VARIED + git_settings.REFUSED).split()
    patterns = [re.sub(r"\.(origin|main)\.", ".<name>.", item.split("=")[0]) for item in items]
    patterns += git_settings.TESTED_SEPARATELY + git_settings.APPLIED_BY_GIT
    patterns += [pattern for group in git_settings.WITHOUT_EFFECT.values() for pattern in group]
    keys = run_command([find_git_program(version), "help", "--config"]).stdout.split()
    unclassified = [
        key
        for key in keys
        if key.split(".")[0] in git_settings.SECTIONS
        and re.fullmatch(r"\w+\..*[^*]", key)
        and not any(fnmatch.fnmatch(key.lower(), pattern.lower()) for pattern in patterns)
    ]
    assert len(keys) > 500
    assert not unclassified, unclassified


@pytest.mark.parametrize("setting", git_settings.REFUSED)
def test_a_refused_setting_is_named_and_documented(origin, setting):
    key, value = setting.split("=")
    first = origin.commit({"file": "1"})
    workspace = origin.clone()
    workspace.run("config", key, value)
    workspace.run("update-index", "--force-write-index")
    origin.commit({"file": "2"})
    result = workspace.run_weir("sync", check=False)
    assert result.returncode == 2 and key in result.stderr, result.stderr
    assert workspace.resolve_revision() == first
    assert f"`{key}`" in (PROJECT_ROOT / "docs/users/settings.md").read_text()
