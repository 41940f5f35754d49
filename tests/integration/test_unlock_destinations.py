"""An unlock compares a committed edit with the branch in which it may have landed."""

import pytest
from support import run_weir
from support.users import HERO


def assert_unlock_is_refused(workspace, argument, location):
    result = workspace.run_weir("unlock", argument, check=False)
    assert result.returncode == 3 and f"{HERO} ({location}" in result.stderr, result.stderr


@pytest.fixture
def merged_workspace(origin):
    """Has merged v2 into an unpushed commit on v1, and holds the lock."""
    origin.commit({HERO: "v1"})
    origin.push("main:refs/heads/old")
    workspace = origin.clone()
    workspace.commit_files({"notes": "unpushed"})
    origin.commit({HERO: "v2"})
    workspace.run("pull", "-q", "--no-rebase", "--no-edit")
    workspace.run_weir("lock", HERO)
    return workspace


def test_only_a_stashed_revert_prevents_an_unlock_after_a_merge(merged_workspace):
    (merged_workspace.path / HERO).write_text("v1")
    merged_workspace.run("stash")
    assert_unlock_is_refused(merged_workspace, HERO, "refs/stash")
    merged_workspace.run("stash", "drop")
    merged_workspace.run_weir("unlock", HERO)


def test_old_version_of_the_current_upstream_does_not_hide_a_revert(merged_workspace):
    merged_workspace.commit_files({HERO: "v1"})
    merged_workspace.run("switch", "old")
    assert_unlock_is_refused(merged_workspace, HERO, "refs/heads/main")
    merged_workspace.run("switch", "main")
    merged_workspace.run_weir("submit")
    merged_workspace.run_weir("unlock", HERO)


def test_version_of_the_default_branch_does_not_hide_a_revert_on_a_new_branch(origin):
    base = origin.commit({HERO: "v1"})
    origin.commit({HERO: "v2"}, branch="topic", parent=base)
    origin.commit({"notes": "later"}, parent=base)
    workspace = origin.clone()
    workspace.run_weir("lock", HERO)
    workspace.run("switch", "--no-track", "-c", "next", "origin/topic")
    workspace.commit_files({HERO: "v1"})
    assert_unlock_is_refused(workspace, HERO, "refs/heads/next")


@pytest.mark.parametrize("branches", [("main", "release"), ("release", "main")], ids="-".join)
def test_unlock_of_all_compares_an_edit_with_the_branch_of_its_scope(
    origin, cluster, repository, branches
):
    fixed_branch, locked_branch = branches
    base = origin.commit({HERO: "v1"})
    origin.commit({"notes": "release"}, branch="release", parent=base)
    workspace = origin.clone()
    url = cluster.nodes[0].url
    run_weir("admin", "--url", url, "rule", "set", repository, "lock-scope", "release")
    workspace.run("switch", fixed_branch)
    workspace.commit_files({HERO: "fix"}, "Fix")
    workspace.run("push", "origin", fixed_branch)
    workspace.run("switch", locked_branch)
    workspace.run_weir("lock", HERO)
    workspace.commit_files({HERO: "fix"}, "Port")
    workspace.run("switch", fixed_branch)
    assert_unlock_is_refused(workspace, "--all", f"refs/heads/{locked_branch}")
    copy = workspace.get_output(
        "commit-tree", "-mCopy", "-p", f"{locked_branch}~", f"{locked_branch}^{{tree}}"
    )
    workspace.run("push", "origin", f"{copy}:{locked_branch}")
    workspace.run_weir("unlock", "--all")


def test_default_branch_does_not_hide_a_backport_in_another_workspace(origin, cluster, repository):
    origin.commit({HERO: "v1"})
    origin.commit({HERO: "v2"})
    url = cluster.nodes[0].url
    run_weir("admin", "--url", url, "rule", "set", repository, "lock-scope", "release")
    workspace, other_workspace = origin.clone(), origin.clone(name="other")
    for clone in (workspace, other_workspace):
        clone.run("switch", "-c", "release", "main~")
    workspace.run_weir("lock", HERO)
    workspace.commit_files({HERO: "v2"}, "Port")
    assert_unlock_is_refused(other_workspace, HERO, "refs/heads/release")
