"""A workspace that follows many pushes keeps its packs and its commit-graph in shape by itself."""

import contextlib
import fcntl
import os
import random
import shutil
import signal
import threading
from pathlib import Path

import pytest
from support import wait_until
from support.listings import list_paths
from support.metering_proxy import DelayingProxy
from support.mounts import get_git_directory, list_stored_blobs
from support.workspaces import Workspace

MEBIBYTE = 1 << 20
DETACHED = {"GIT_CONFIG_PARAMETERS": ""}


def measure_packs(workspace):
    return sum(path.stat().st_size for path in workspace.path.glob(".git/objects/pack/*.pack"))


def commit_version(origin, version):
    generator = random.Random(version)
    return origin.commit({f"data/{index}": generator.randbytes(MEBIBYTE) for index in range(6)})


@pytest.mark.parametrize("preparation", [None, "hydrate", "maintenance.auto", "filter"])
def test_replaced_blobs_are_evicted_unless_the_user_keeps_them(origin, preparation):
    first = commit_version(origin, 0)
    workspace = origin.clone("--filter", "none" if preparation == "filter" else "blob:none")
    workspace.run("branch", "release")
    if preparation == "hydrate":
        workspace.run_weir("hydrate")
    elif preparation == "maintenance.auto":
        workspace.run("config", "maintenance.auto", "false")
    commits = []
    for version in range(1, 5):
        commits.append(commit_version(origin, version))
        assert workspace.run_weir("sync").stderr == ""

    objects = workspace.list_objects()
    for commit, is_kept in [(first, True), (commits[1], preparation is not None)]:
        assert (origin.source.resolve_revision(f"{commit}:data/0") in objects) == is_kept
    assert measure_packs(workspace) // MEBIBYTE == (30 if preparation else 12)
    workspace.check_integrity()
    workspace.run_weir("sync", commits[1])
    origin.check_workspace(workspace, commits[1])


def wait_for_maintenance(workspace):
    with open(workspace.path / ".git/weir/maintenance-runs") as runs:
        fcntl.flock(runs, fcntl.LOCK_EX)
    assert (workspace.path / ".git/weir/maintenance.log").read_text() == ""


def kill_maintenance(workspace):
    """Ends the process that has the workspace's own lock file as its standard input."""
    for path in list_paths(Path("/proc"), "[0-9]*/fd/0"):
        with contextlib.suppress(OSError):
            if path.readlink() == workspace.path / ".git/weir/maintenance-runs":
                os.kill(int(path.parts[2]), signal.SIGKILL)


def prepare_eviction(origin):
    """Returns a workspace whose next sync makes an eviction due, and the commits."""
    commits = [commit_version(origin, 0)]
    workspace = origin.clone()
    workspace.run_weir("sync")
    for version in range(1, 3):
        commits.append(commit_version(origin, version))
        workspace.run_weir("sync")
    commits.append(commit_version(origin, 3))
    return workspace, commits


@pytest.mark.parametrize("action", ["nothing", "sync", "hydrate", "move"])
def test_commands_do_not_wait_for_the_eviction_and_keep_what_they_need(cluster, origin, action):
    workspace, commits = prepare_eviction(origin)
    is_blocked, may_continue = threading.Event(), threading.Event()

    def block_eviction():
        is_blocked.set()
        may_continue.wait()

    with DelayingProxy(cluster, "/reachability", block_eviction) as proxy:
        try:
            workspace.run_weir("sync", env=DETACHED | {"http_proxy": proxy.url})
            wait_until(is_blocked.is_set, "the eviction's request")
            assert measure_packs(workspace) // MEBIBYTE == 24
            if action == "sync":
                assert workspace.run_weir("sync", commits[1], env=DETACHED).stderr == ""
            elif action == "hydrate":
                workspace.run_weir("hydrate", commits[1])
            elif action == "move":
                moved = Workspace(origin.git, workspace.path.rename(origin.directory / "moved"))
                other, workspace = origin.clone("--filter", "none"), moved
        finally:
            may_continue.set()
        wait_for_maintenance(workspace)

    assert measure_packs(workspace) // MEBIBYTE == {"sync": 12, "hydrate": 24}.get(action, 6)
    if action in ("sync", "hydrate"):
        assert origin.source.resolve_revision(f"{commits[1]}:data/0") in workspace.list_objects()
    elif action == "move":
        assert measure_packs(other) // MEBIBYTE == 24
    workspace.check_integrity()


@pytest.mark.usefixtures("daemon")
@pytest.mark.parametrize("kind", ["linked worktree", "virtual"])
def test_detached_process_finds_any_kind_of_git_directory(origin, kind):
    first = origin.commit({"art": random.Random(0).randbytes(9 * MEBIBYTE)})
    workspace = origin.clone(*["--virtual"] * (kind == "virtual"))
    git_directory = get_git_directory(workspace)
    if kind == "virtual":
        workspace.run_weir("hydrate")
        shutil.rmtree(git_directory / "weir/hydrated")
    else:
        workspace.run("worktree", "add", "--detach", origin.directory / "linked")
        workspace.run("rm", "art")
        workspace = Workspace(origin.git, origin.directory / "linked")
    commit = origin.commit({"art": "small"})
    workspace.run_weir("sync", commit, env=DETACHED)
    with open(git_directory / "weir/maintenance-runs") as runs:
        fcntl.flock(runs, fcntl.LOCK_EX)
    assert (git_directory / "weir/maintenance.log").read_text() == ""
    assert origin.source.resolve_revision(f"{first}:art") not in list_stored_blobs(workspace)
    origin.check_workspace(workspace, commit)


def test_workspace_can_be_deleted_right_after_a_sync(origin):
    workspace, _ = prepare_eviction(origin)
    workspace.run_weir("sync", env=DETACHED)
    with open(workspace.path / ".git/weir/maintenance-runs") as runs:
        shutil.rmtree(workspace.path)
        fcntl.flock(runs, fcntl.LOCK_EX)
        assert len(runs.read()) == 1  # The process has ended before its first task.
    assert not workspace.path.exists()


def test_eviction_runs_in_the_sync_if_detached_processes_never_finish(cluster, origin):
    workspace, _ = prepare_eviction(origin)
    workspace.run_weir("sync", env={"GIT_CONFIG_PARAMETERS": "'maintenance.auto=false'"})
    for _ in range(2):
        with DelayingProxy(cluster, "/reachability", lambda: kill_maintenance(workspace)) as proxy:
            workspace.run_weir("sync", env=DETACHED | {"http_proxy": proxy.url})
            wait_for_maintenance(workspace)
    assert measure_packs(workspace) // MEBIBYTE == 24
    workspace.run_weir("sync", env=DETACHED)
    assert measure_packs(workspace) // MEBIBYTE == 6
    workspace.check_integrity()


def test_merged_trees_become_deltas_and_new_commits_join_the_graph(origin):
    origin.commit({f"wide/{index}": str(index) for index in range(10_000)} | {"kept/file": "1"})
    workspace = origin.clone("--sparse-file", origin.write_sparse_file("kept"))
    tree_bytes = measure_packs(workspace)
    for index in range(26):
        origin.commit({f"wide/{index}": "changed"})
        workspace.backdate_packs()
        workspace.run_weir("sync")
    assert measure_packs(workspace) < 8 * tree_bytes  # Whole, the 27 versions take 27.
    chain = workspace.path / ".git/objects/info/commit-graphs/commit-graph-chain"
    assert chain.exists()
    workspace.run("commit-graph", "verify")
    workspace.check_integrity()
    origin.check_workspace(workspace, "main", ["kept"])
