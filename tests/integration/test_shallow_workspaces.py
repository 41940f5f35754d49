"""`weir clone --depth`, and what works in such a workspace."""

import random

import pytest
from support.fault_points import EXIT_CODES, list_temporary_files, try_fault_points
from support.workspaces import Workspace


def count_commits(workspace, revision="HEAD"):
    return int(workspace.get_output("rev-list", "--count", revision))


def add_commits(origin, count, branch="main", parent=None):
    """Makes `count` commits with one push, and returns their ids, oldest first."""
    parent = parent or origin.source.get_output("branch", "--format=%(objectname)", "-l", branch)
    stream = ""
    for index in range(count):
        content = f"{parent} {branch} {index}"
        stream += f"commit refs/heads/{branch}\ncommitter T <t@example.com> {index + 1} +0000\n"
        stream += "data 0\n" + (f"from {parent}\n" if parent and index == 0 else "")
        stream += f"M 100644 inline d{index % 3}/file\ndata {len(content)}\n{content}\n"
    origin.source.run("fast-import", "--quiet", "--force", stdin=stream)
    origin.push(f"+refs/heads/{branch}")
    return origin.source.get_output("rev-list", f"-{count}", "--reverse", branch).split()


def merge_branch(origin, branch, other):
    tree = f"{other}^{{tree}}"
    commit = origin.source.get_output("commit-tree", "-mM", "-p", branch, "-p", other, tree)
    origin.source.run("update-ref", f"refs/heads/{branch}", commit)
    origin.push(branch)


def check_history(workspace):
    """Git needs no fetch to walk every ref, and the files are those of HEAD."""
    options = ["--all", "--objects", "--filter=blob:none", "--missing=print"]
    assert "?" not in workspace.get_output("rev-list", *options)
    workspace.check_integrity()


@pytest.mark.parametrize("filter_spec", ["blob:none", "none", "tree:0"])
def test_a_clone_has_the_commits_that_git_would_fetch(origin, tmp_path, filter_spec):
    commits = add_commits(origin, 8)
    add_commits(origin, 3, "side", commits[1])
    merge_branch(origin, "main", "side")
    workspace = origin.clone("--depth", "3", "--filter", filter_spec)
    stock = origin.git.clone(origin.url, tmp_path / "stock", "--depth=3")
    for arguments in [["rev-list", "--all"], ["for-each-ref"], ["config", "remote.origin.fetch"]]:
        assert workspace.get_output(*arguments) == stock.get_output(*arguments)
    origin.check_workspace(workspace, "main")
    workspace.check_integrity()


def test_the_transfer_grows_neither_with_history_nor_with_refs(origin):
    def measure_clone(name):
        workspace = origin.clone("--depth", "1", name=name)
        fetch_bytes = workspace.get_json("fetch")["transfer"]["received_bytes"]
        return len(workspace.list_objects()), fetch_bytes

    add_commits(origin, 3)
    small = measure_clone("small")
    add_commits(origin, 300)
    origin.push(*(f"main~{n}:refs/{kind}/r{n}" for n in range(100) for kind in ["heads", "tags"]))
    large = measure_clone("large")
    assert large[0] == small[0] and large[1] < small[1] + 50


def test_a_clone_of_a_tag_or_a_commit(origin):
    commits = add_commits(origin, 4)
    origin.source.run("tag", "-a", "-m", "Release", "v1", commits[2])
    origin.push("v1")
    for option, value, commit in [("--branch", "v1", commits[2]), ("--revision", commits[1], None)]:
        workspace = origin.clone("--depth", "1", option, value, name=option)
        origin.check_workspace(workspace, commit or value)
        assert count_commits(workspace, "--all") == 1
        workspace.run_weir("sync", "main")
        origin.check_workspace(workspace, "main")
        check_history(workspace)


def test_merging_an_old_branch_does_not_bring_the_whole_history(origin):
    commits = add_commits(origin, 50)
    add_commits(origin, 2, "side", commits[30])
    workspace = origin.clone("--depth", "1")
    merge_branch(origin, "main", "side")
    workspace.run_weir("sync")
    origin.check_workspace(workspace, "main")
    assert count_commits(workspace) == 5
    check_history(workspace)


def test_a_forced_sync_skips_a_long_gap_and_a_later_sync_bridges_it(origin):
    add_commits(origin, 2)
    workspace = origin.clone("--depth", "1")
    tip = add_commits(origin, 300)[-1]
    workspace.run_weir("sync", "--force", "origin/main")
    assert count_commits(workspace) == 1
    origin.check_workspace(workspace, tip)
    workspace.run_weir("sync", "main")
    origin.check_workspace(workspace, tip)
    assert count_commits(workspace) == 301
    check_history(workspace)


@pytest.mark.parametrize("fault", EXIT_CODES)
def test_an_interrupted_sync_leaves_no_commit_without_its_parents(origin, fault):
    commits = add_commits(origin, 6)
    workspace = origin.clone("--depth", "1")
    arguments = ["sync", "--force", commits[2]]

    def check(directory, point):
        copy = Workspace(origin.git, directory)
        if commits[2] in copy.list_objects():
            assert commits[2] in (directory / ".git/shallow").read_text()
        copy.run_weir(*arguments)
        origin.check_workspace(copy, commits[2])
        check_history(copy)
        assert list_temporary_files(copy) == []

    try_fault_points(workspace.path, arguments, fault, check)


def test_push_and_deepening(origin):
    add_commits(origin, 10)
    workspace = origin.clone("--depth", "2")
    commit = workspace.commit_files({"mine": "1"})
    workspace.run_weir("push")
    assert origin.git.list_remote_refs(origin.url)["refs/heads/main"] == commit
    workspace.run_weir("fetch", "--deepen", "3")
    assert count_commits(workspace) == 6
    workspace.run("fetch", "--deepen=2")
    assert count_commits(workspace) == 8
    workspace.run_weir("fetch", "--unshallow")
    assert count_commits(workspace) == 11
    assert not (workspace.path / ".git/shallow").exists()
    check_history(workspace)


@pytest.mark.parametrize("seed", range(3))
def test_random_commands_never_cut_or_break_the_history(origin, seed):
    generator = random.Random(seed)
    commits = add_commits(origin, 20)
    workspace = origin.clone("--depth", str(seed + 1))
    for step in range(12):
        commits += add_commits(origin, generator.randint(1, 3), "side", generator.choice(commits))
        if generator.random() < 0.5:
            merge_branch(origin, "main", "side")
        workspace.run("branch", f"kept-{step}")
        held = set(workspace.get_output("rev-list", f"kept-{step}").split())
        revision = generator.choice(["main", "origin/side", "origin/main~2", *commits[::9]])
        workspace.run_weir("sync", *generator.choice([[], ["--force"]]), revision)
        origin.check_workspace(workspace, revision.removeprefix("origin/"))
        workspace.run_weir("fetch", *generator.choice([[], ["--deepen", "1"]]))
        assert held <= set(workspace.get_output("rev-list", f"kept-{step}").split())
        check_history(workspace)


def test_status_knows_a_synced_branch_outside_the_refspecs(origin):
    commits = add_commits(origin, 2)
    side_commit = origin.commit({"side": "1"}, "side", commits[0])
    origin.push("side:refs/pull/7/head")
    workspace = origin.clone("--depth", "1")
    for arguments in (["sync", "refs/pull/7/head"], ["sync", "side"], ["fetch"]):
        workspace.run_weir(*arguments)
        assert workspace.get_json("status", "--offline")["expiring"] == []

    origin.push(":refs/pull/7/head")
    origin.commit({"side": "rewritten"}, "side", commits[0])
    workspace.run_weir("sync", "origin/side")
    [base] = workspace.get_json("status")["expiring"]
    assert (base["commit"], base["refs"]) == (side_commit, ["refs/heads/side"])
