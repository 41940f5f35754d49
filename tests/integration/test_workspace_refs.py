"""Which refs fetch and sync change, and what sync reports about the server's value."""

import shutil

import pytest
from support.fault_points import record_calls
from support.programs import inject_faults
from support.workspaces import Workspace


def copy_workspace(workspace, name):
    path = shutil.copytree(workspace.path, workspace.path.parent / name, symlinks=True)
    return Workspace(workspace.git, path)


def list_refs(workspace):
    return workspace.get_output("for-each-ref", "--format=%(refname) %(objectname)").splitlines()


def test_overlapping_negative_and_notes_refspecs_match_git(origin):
    origin.commit({"file": "1"})
    workspace = origin.clone()
    names = ["review/1/head", "heads/tmp/x", "tags/v1", "notes/ci", "heads/single"]
    origin.push(*(f"main:refs/{name}" for name in names))
    for refspec in [
        "+refs/review/*/head:refs/remotes/origin/pr/*",
        "^refs/heads/tmp/*",
        "+refs/notes/*:refs/notes/*",
        "single:copy",
    ]:
        workspace.run("config", "--add", "remote.origin.fetch", refspec)
    workspace.run("config", "remote.origin.tagOpt", "--no-tags")
    twin = copy_workspace(workspace, "twin")
    twin.run("fetch", "--prune")
    for _ in range(2):
        workspace.run_weir("fetch")
        assert list_refs(workspace) == list_refs(twin)
    fetch_heads = [(each.path / ".git/FETCH_HEAD").read_text() for each in (workspace, twin)]
    assert sorted(fetch_heads[0].splitlines()) == sorted(fetch_heads[1].splitlines())
    workspace.run_weir("sync", "pr/1", check=False)
    assert list_refs(workspace) == list_refs(twin)


def test_fetch_keeps_local_work_in_other_destinations(origin):
    first = origin.commit({"file": "1"})
    origin.commit({"file": "2"})
    origin.push("main:refs/heads/topic")
    workspace = origin.clone()
    workspace.run("notes", "add", "-m", "mine")
    workspace.run("config", "--add", "remote.origin.fetch", "refs/notes/*:refs/notes/*")
    workspace.run("config", "--add", "remote.origin.fetch", "refs/heads/topic:refs/heads/topic")
    workspace.run_weir("fetch")
    origin.push(f"+{first}:refs/heads/topic")
    result = workspace.run_weir("fetch", check=False)
    assert result.returncode == 3 and "refs/heads/topic" in result.stderr
    assert workspace.resolve_revision("origin/topic") == first
    assert workspace.resolve_revision("topic") != first
    assert workspace.get_output("notes", "show") == "mine"

    workspace.run("config", "--add", "remote.origin.fetch", "+refs/heads/main:refs/heads/main")
    origin.commit({"file": "3"})
    assert "is checked out" in workspace.run_weir("fetch", check=False).stderr


def test_a_large_fetch_keeps_the_fork_point(origin):
    base = origin.commit({"file": "1"})
    origin.commit({"dropped": "secret"}, branch="topic", parent=base)
    origin.push(*(f"main:refs/heads/b{index}" for index in range(40)))
    workspace = origin.clone("--branch", "topic")
    workspace.commit_files({"mine": "1"})
    origin.commit({"file": "2"}, branch="topic", parent=base)
    origin.push(*(f"+topic:refs/heads/b{index}" for index in range(40)))
    workspace.run_weir("fetch")
    workspace.run("pull", "--rebase")
    assert workspace.get_output("ls-files").split() == ["file", "mine"]


def test_a_killed_fetch_leaves_all_refs_old_or_all_new(origin):
    origin.commit({"file": "1"})
    origin.push("main:refs/heads/packed", "main:refs/heads/deleted")
    workspace = origin.clone()
    origin.commit({"file": "2"})
    workspace.run_weir("sync")  # Gives origin/main a loose file.
    origin.commit({"file": "3"})
    origin.push(":deleted")
    origin.push("main:packed", "main:refs/heads/deleted/new", "main:refs/tags/v1")
    complete = copy_workspace(workspace, "complete")
    calls = [call for call in record_calls(["fetch"], complete.path) if call[0] != "rename-from"]
    states = [list_refs(workspace), list_refs(complete)]
    seen = set()
    first_point = calls.index(("rename", complete.path / ".git/weir/promises"))
    for point in range(first_point, len(calls)):
        if calls[point][0] in ("rename", "remove"):
            killed = copy_workspace(workspace, f"killed-{point}")
            killed.run_weir("fetch", env=inject_faults(WEIR_KILL_AT=point), check=False)
            seen.add(states.index(list_refs(killed)))
            killed.run_weir("fetch")
            assert list_refs(killed) == states[1]
    assert seen == {0, 1}


def test_sync_refuses_a_tag_that_differs_from_the_servers(origin):
    first = origin.commit({"file": "1"})
    second = origin.commit({"file": "2"})
    workspace = origin.clone()
    origin.push(f"{first}:refs/tags/nightly")
    workspace.run("fetch")
    origin.push(f"+{second}:refs/tags/nightly")
    assert workspace.run_weir("sync", "nightly", check=False).returncode == 3
    assert workspace.get_json("sync", "--force", "nightly")["commit"] == second
    origin.push(":refs/tags/nightly")
    assert not workspace.get_json("sync", "nightly")["matches_remote"]
    assert workspace.run_weir("sync", "--force", "nightly", check=False).returncode == 4


def test_sync_reports_a_branch_that_is_ahead_rewound_or_deleted(origin):
    first = origin.commit({"file": "1"})
    origin.commit({"file": "2"}, branch="topic", parent=first)
    workspace = origin.clone("--branch", "topic")
    assert workspace.get_json("sync")["matches_remote"]
    workspace.commit_files({"mine": "1"})
    assert "stays ahead" in workspace.run_weir("sync").stderr
    assert not workspace.get_json("sync")["matches_remote"]
    workspace.run("reset", "--hard", "HEAD^")
    origin.push(f"+{first}:refs/heads/topic")
    for _ in range(2):
        result = workspace.run_weir("sync", check=False)
        assert result.returncode == 3 and "rewound" in result.stderr
    origin.push(":topic")
    for _ in range(2):
        assert workspace.run_weir("sync", "topic", check=False).returncode == 4
    assert not workspace.get_json("sync", "--no-fetch", "topic")["matches_remote"]


@pytest.mark.parametrize("name", ["refs/pull/1/head", "pull/1/head"])
def test_sync_to_any_ref(origin, name):
    first = origin.commit({"file": "1"})
    workspace = origin.clone()
    proposed = origin.commit({"file": "2"}, branch="proposed", parent=first)
    origin.push("proposed:refs/pull/1/head", ":proposed")
    workspace.run_weir("sync", name)
    origin.check_workspace(workspace, proposed)
    assert workspace.resolve_revision("FETCH_HEAD") == proposed
    assert workspace.get_json("sync", "--force", f"{name}^")["commit"] == first


def test_sync_follows_a_branch_of_another_remote(origin):
    origin.commit({"file": "1"})
    workspace = origin.clone()
    fork = origin.git.clone(origin.source.path, origin.directory / "fork")
    workspace.run("remote", "add", "-f", "fork", fork.path)
    workspace.run("branch", "--set-upstream-to", "fork/main")
    commit = fork.commit_files({"file": "fork"})
    assert workspace.get_json("sync")["commit"] == commit


def test_replaced_commits_are_followed_and_replaced_blobs_refused(origin):
    origin.commit({"file": "1"})
    workspace = origin.clone()
    replacement = workspace.commit_files({"file": "replaced"})
    workspace.run("reset", "--hard", "HEAD^")
    commit = origin.commit({"file": "2"})
    workspace.run("fetch")
    workspace.run("replace", commit, replacement)
    workspace.run_weir("sync")
    assert (workspace.path / "file").read_text() == "replaced"
    assert workspace.get_git_status() == []

    workspace.run("replace", "HEAD^:file", f"{replacement}:file")
    result = workspace.run_weir("sync", check=False)
    assert result.returncode == 2 and "replaces a blob" in result.stderr


def test_fsck_objects_applies_to_weir_and_to_git(origin):
    origin.commit({"file": "1"})
    workspace = origin.clone("--filter", "none")
    workspace.run("config", "transfer.fsckObjects", "true")
    good = origin.commit({"file": "2"})
    workspace.run_weir("sync")
    origin.check_workspace(workspace, good)
    assert workspace.run_weir("sync", "1" * 40, check=False).returncode == 4
    origin.commit({".gitmodules": '[submodule "../../x"]\npath = x\nurl = --bad\n'})
    assert copy_workspace(workspace, "twin").run("fetch", check=False).returncode != 0
    result = workspace.run_weir("sync", check=False)
    assert result.returncode == 8 and "gitmodules" in result.stderr
    assert workspace.resolve_revision("origin/main") == good


def test_sync_names_an_upstream_of_another_name(origin):
    origin.commit({"file": "1"})
    workspace = origin.clone()
    workspace.run("switch", "-q", "-c", "work", "--track", "origin/main")
    workspace.commit_files({"file": "local"})
    assert "ahead of the remote's branch 'main'" in workspace.run_weir("sync").stderr
    origin.commit({"file": "2"})
    assert "the remote's branch 'main' and" in workspace.run_weir("sync", check=False).stderr
