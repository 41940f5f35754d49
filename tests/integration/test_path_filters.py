"""A long history gets changed-path filters in the background, and they hide no commit."""

import fcntl
import json
import os
import random

import pytest

from support.git import Git, find_git_program
from support.mounts import get_git_directory
from support.workspaces import Workspace, make_submodule

COMMIT_COUNT = 10_000
DETACHED = {"GIT_CONFIG_PARAMETERS": ""}
VERSIONS = ["packaged", "newest"]
# The hash of a path's bytes above 127 differs between the versions of the filters.
PATHS = ["source/main.cpp", "größe/ü.txt", "日本語/ファイル", "é", "mixed/naïve name", "🙂/a/b"]
IGNORING_MODULES = '[submodule "module"]\n\tpath = module\n\turl = ./module\n\tignore = all\n'


@pytest.fixture
def history(origin):
    generator = random.Random(1)
    stream = []
    for index in range(COMMIT_COUNT):
        path = generator.choice(PATHS) if index % 20 == 0 else f"other/{index % 30}"
        stream.append(f"commit refs/heads/main\ncommitter T <t@t> {index} +0000\ndata 0\n")
        if index % 100 == 0:
            stream.append(f"D {generator.choice(PATHS)}\n")
        stream.append(f"M 100644 inline {path}\ndata {len(str(index))}\n{index}\n")
    origin.source.run("fast-import", "--quiet", stdin="".join(stream))
    origin.push("main")
    return origin


def make_git_environment(version):
    return DETACHED | {"PATH": f"{find_git_program(version).parent}:{os.environ['PATH']}"}


def wait_for_filters(workspace):
    directory = get_git_directory(workspace) / "weir"
    with open(directory / "commit-graph-runs") as runs:
        fcntl.flock(runs, fcntl.LOCK_EX)
    assert (directory / "maintenance.log").read_text() == ""


def read_filter_counts(origin, workspace, path, version="packaged"):
    """Checks the log of `path`, and returns Git's statistics of filters, if it has used any."""
    trace = origin.directory / "trace"
    trace.write_text("")
    arguments = ["log", "--format=%H", "main", "--", path]
    reader = Workspace(Git(str(find_git_program(version))), workspace.path)
    output = reader.run(*arguments, env={"GIT_TRACE2_EVENT": str(trace)}).stdout
    assert output == origin.source.run(*arguments).stdout != ""
    events = map(json.loads, trace.read_text().splitlines())
    return next((event["value"] for event in events if event.get("key") == "statistics"), None)


def extend_commit_graph(origin, workspace, files, environment=None):
    """Commits `files` with enough trees that the sync extends the commit-graph."""
    workspace.run_weir("sync")  # Growth counts from the first sync.
    names = random.Random(len(files)).sample(range(10**9), 60_000)
    origin.commit(files | {f"wide/{name % 100}/{name}": str(name % 4999) for name in names})
    workspace.run_weir("sync", env=environment)


@pytest.mark.parametrize("writer", VERSIONS)
def test_filters_of_each_git_give_the_same_log_in_each_git(history, writer):
    environment = make_git_environment(writer)
    batches = {"GIT_CONFIG_PARAMETERS": "'commitGraph.maxNewFilters=3000'"}
    options = ["--sparse-file", history.write_sparse_file()]
    workspace = history.clone(*options, env=environment | batches)
    wait_for_filters(workspace)
    files = dict.fromkeys(PATHS, "last")
    extend_commit_graph(history, workspace, files, {"PATH": environment["PATH"]})

    assert (workspace.path / ".git/objects/info/commit-graphs/commit-graph-chain").exists()
    for version in VERSIONS:
        for path in [*PATHS, "größe", "日本語", "🙂/a"]:
            counts = read_filter_counts(history, workspace, path, version)
            assert counts["filter_not_present"] == 0
            assert counts["definitely_not"] > COMMIT_COUNT / 2
    workspace.run("commit-graph", "verify")


def test_mount_gets_filters(history, daemon):
    workspace = history.clone("--virtual", env=DETACHED)
    wait_for_filters(workspace)
    assert read_filter_counts(history, workspace, PATHS[0])["filter_not_present"] == 0


@pytest.mark.parametrize(
    "setting",
    ["maintenance.auto=false", "maintenance.autoDetach=false", "commitGraph.changedPaths=false"],
)
def test_setting_defers_the_filters_until_a_sync_without_it(history, setting):
    workspace = history.clone(env={"GIT_CONFIG_PARAMETERS": f"'{setting}'"})
    assert not (workspace.path / ".git/weir/commit-graph-runs").exists()
    assert read_filter_counts(history, workspace, PATHS[0]) is None

    workspace.run_weir("sync", env=DETACHED)
    wait_for_filters(workspace)
    assert read_filter_counts(history, workspace, PATHS[0])["filter_not_present"] == 0


@pytest.mark.parametrize("is_ignored_before_clone", [True, False])
def test_ignored_submodule_keeps_its_log(history, is_ignored_before_clone):
    ignoring_files = {".gitmodules": IGNORING_MODULES}
    first_files = ignoring_files if is_ignored_before_clone else {}
    history.commit({"module": make_submodule("1" * 40)} | first_files)
    workspace = history.clone("--sparse-file", history.write_sparse_file(), env=DETACHED)
    wait_for_filters(workspace)
    read_filter_counts(history, workspace, "module")

    extend_commit_graph(history, workspace, {"module": make_submodule("2" * 40)} | ignoring_files)

    for version in VERSIONS:
        assert read_filter_counts(history, workspace, "module", version) is None
