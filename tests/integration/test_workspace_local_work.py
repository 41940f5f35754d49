"""`weir sync` keeps local work, and refuses with nothing changed if it cannot."""

import mmap
import os

import pytest
from support.workspaces import read_working_tree

BASE = {
    "changed": "old",
    "removed": "old",
    "same": "old",
    "tree/file": "old",
    "becomes-tree": "old",
}
UPDATE = {
    "changed": "new",
    "removed": None,
    "added": "new",
    "new-tree/file": "new",
    "tree/file": None,
    "tree": "new",
    "becomes-tree": None,
    "becomes-tree/file": "new",
}


@pytest.fixture
def workspace(origin):
    """A clone at BASE, whose origin has moved on to UPDATE."""
    origin.commit(BASE)
    clone = origin.clone()
    origin.commit(UPDATE)
    return clone


def write_file(workspace, name, text="mine"):
    path = workspace.path / name
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)


def check_refusal(workspace, expected_text, *arguments):
    def read_state():
        index = workspace.get_output("ls-files", "--stage")
        return read_working_tree(workspace.path), index, workspace.resolve_revision()

    before = read_state()
    result = workspace.run_weir("sync", *arguments, check=False)
    assert result.returncode == 3
    assert expected_text in result.stderr
    assert read_state() == before
    assert not list((workspace.path / ".git").glob("*.lock"))


@pytest.mark.parametrize(
    "name, kind",
    [
        ("changed", "local edit"),
        ("removed", "local edit"),
        ("becomes-tree", "local edit"),
        ("tree/file", "local edit"),
        ("added", "untracked file"),
        ("added/below", "untracked file"),
        ("new-tree", "untracked file"),
        ("tree/deep/extra", "untracked file"),
    ],
)
def test_conflicting_file_is_named(workspace, name, kind):
    write_file(workspace, name)
    check_refusal(workspace, f"\n  {name} ({kind})")


@pytest.mark.parametrize("name", ["changed", "removed", "added", "new-tree"])
def test_conflicting_staged_change_is_named(workspace, name):
    write_file(workspace, name)
    workspace.run("add", name)
    check_refusal(workspace, f"\n  {name} (staged change)")


def test_every_conflict_is_listed(workspace):
    write_file(workspace, "added")
    (workspace.path / "changed").chmod(0o755)
    workspace.run("rm", "-q", "tree/file")
    write_file(workspace, ".git/info/exclude", "added\n")
    check_refusal(workspace, "added (untracked file)\n  changed (local edit)\n")


def test_unrelated_work_is_kept(workspace):
    for name in ["same", "untracked", "new-tree/untracked", "staged/file"]:
        write_file(workspace, name)
    workspace.run("add", "staged")
    workspace.run_weir("sync")
    expected = [" M same", "A  staged/file", "?? new-tree/untracked", "?? untracked"]
    assert workspace.get_git_status() == expected
    changes = workspace.get_json("status")["changes"]
    assert changes.pop("unmerged") == []
    assert changes == {"staged": ["staged/file"], "modified": ["same"], "deleted": []}
    workspace.run("commit", "-q", "-m", "Staged work")
    assert workspace.get_output("diff", "--name-only", "origin/main", "HEAD") == "staged/file"


def test_work_that_equals_the_target_is_no_conflict(origin, workspace):
    write_file(workspace, "changed", "new")
    write_file(workspace, "added", "new")
    workspace.run("add", "added")
    (workspace.path / "removed").unlink()
    (workspace.path / "tree/empty/directory").mkdir(parents=True)
    workspace.run_weir("sync")
    origin.check_workspace(workspace, "main")


def test_narrowing_refuses_to_drop_an_edit(origin, workspace):
    write_file(workspace, "tree/file")
    options = ["HEAD", "--sparse-file", origin.write_sparse_file()]
    check_refusal(workspace, "tree/file (local edit)", *options)
    workspace.run("add", "tree/file")
    check_refusal(workspace, "tree/file (staged change)", *options)


def test_diverged_branch_is_not_moved_under_fast_forward_only(workspace):
    workspace.run("config", "pull.ff", "only")
    workspace.commit_files({"same": "mine"})
    check_refusal(workspace, "cannot fast-forward 'main'")
    workspace.run("rebase", "-q", "origin/main")
    ahead = workspace.resolve_revision()
    assert workspace.get_json("sync")["commit"] == ahead


def test_merge_in_progress_is_refused(workspace):
    workspace.commit_files({"changed": "mine"})
    workspace.run_weir("fetch")
    assert workspace.run("merge", "origin/main", check=False).returncode != 0
    check_refusal(workspace, "a git merge is in progress", "origin/main")


def test_linked_worktree(origin, workspace, tmp_path):
    workspace.run("worktree", "add", "-q", "--detach", tmp_path / "linked")
    linked = type(workspace)(origin.git, tmp_path / "linked")
    check_refusal(linked, "checked out in another worktree", "main")
    linked.run_weir("sync", "origin/main")
    assert (linked.path / "changed").read_text() == "new"
    assert (workspace.path / "changed").read_text() == "old"
    assert linked.get_git_status() == workspace.get_git_status() == []


def test_readers_and_hard_links_keep_the_old_content(origin, tmp_path):
    names = ["open", "mapped", "linked", "unused"]
    origin.commit({name: "old content" for name in names})
    workspace = origin.clone()
    origin.commit({name: "new" for name in names})
    os.link(workspace.path / "linked", tmp_path / "link")
    with (workspace.path / "mapped").open("rb") as file:
        mapping = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
    with mapping, (workspace.path / "open").open("rb") as reader:
        workspace.run_weir("sync")
        assert reader.read() == mapping[:] == (tmp_path / "link").read_bytes() == b"old content"
    origin.check_workspace(workspace, "main")
