"""Local refs, other remotes and a hook's variables must not change what a command does."""

from pathlib import Path

import pytest
from support.workspaces import Workspace, make_submodule

pytestmark = pytest.mark.usefixtures("daemon")


@pytest.fixture
def workspace(origin):
    """On main, which has three commits. The branch 4711 has one more."""
    commits = [origin.commit({"file": str(number)}) for number in range(3)]
    origin.commit({"file": "topic"}, branch="4711", parent=commits[-1])
    return origin.clone()


def get_exit_code(workspace, *arguments):
    return workspace.run_weir(*arguments, check=False).returncode


def copy_to_other_remote(workspace):
    workspace.run("update-ref", "refs/remotes/backup/topic", "HEAD")


def test_a_forced_sync_refuses_a_symbolic_ref_that_hides_a_branch(workspace):
    workspace.run("switch", "4711")
    workspace.run("symbolic-ref", "refs/heads/main", "refs/heads/4711")
    assert get_exit_code(workspace, "sync", "--force", "main") == 3


@pytest.mark.parametrize("name", ["HEAD", "main"])
def test_a_forced_sync_ignores_a_symbolic_tracking_ref(origin, workspace, name):
    workspace.run("symbolic-ref", f"refs/remotes/origin/{name}", "refs/remotes/origin/4711")
    workspace.run_weir("sync", "--force", f"origin/{name}")
    assert workspace.resolve_revision() == origin.source.resolve_revision("main")


def test_a_forced_sync_refuses_a_replaced_parent(workspace):
    workspace.run("replace", "--graft", "HEAD", "HEAD~2")
    assert get_exit_code(workspace, "sync", "--force", "main~1") == 3


def test_a_forced_sync_refuses_a_deleted_branch_with_a_hexadecimal_name(origin, workspace):
    workspace.run_weir("sync", "4711")
    origin.push(":4711")
    assert get_exit_code(workspace, "sync", "--force", "4711") == 4


def test_a_file_that_was_staged_before_the_first_checkout_is_not_exact(origin):
    workspace = origin.clone()
    workspace.run("config", "core.autocrlf", "input")
    (workspace.path / "file").write_bytes(b"1\r\n")
    workspace.run("add", "file")
    origin.commit({"file": "1\n"})
    workspace.run_weir("sync")
    assert not (workspace.path / ".git/weir-exact").exists()
    workspace.run_weir("sync", "--force")
    assert (workspace.path / "file").read_bytes() == b"1\n"


def test_the_base_of_a_commit_on_another_remote_is_pinned(origin, workspace):
    workspace.run_weir("sync", "4711")
    base = workspace.resolve_revision()
    workspace.commit_files({"file": "mine"})
    copy_to_other_remote(workspace)
    workspace.run("reflog", "expire", "--expire=now", "--all")
    origin.push(":4711")
    workspace.run_weir("fetch")
    assert workspace.get_json("pin")["pinned"] == [base]


@pytest.mark.parametrize("cause", ["other_remote", "other_branch", "deleted_branch", "withheld"])
def test_a_tracking_ref_hides_no_edit_from_an_unlocking_push(origin, workspace, cause):
    workspace.run_weir("lock", "--new", "asset")
    pushed = workspace.commit_files({"asset": "1"})
    if cause == "withheld":
        workspace.commit_files({"asset": "2"})
    else:
        (workspace.path / "asset").write_text("2")
    if cause in ("other_remote", "withheld"):
        copy_to_other_remote(workspace)
    else:
        workspace.run_weir("push", "HEAD:other" if cause == "other_branch" else "HEAD:topic")
    if cause == "deleted_branch":
        origin.push(":topic")
    assert get_exit_code(workspace, "push", "-o", "unlock", f"{pushed}:refs/heads/topic") == 3
    assert len(workspace.get_json("locks")["locks"]) == 1


@pytest.mark.parametrize("options", [[], ["--virtual"]], ids=["real", "virtual"])
def test_a_clone_in_a_hook_keeps_the_index_of_that_repository(origin, workspace, options):
    index = workspace.path / ".git/index"
    content = index.read_bytes()
    clone = origin.clone(*options, name="clone", env={"GIT_INDEX_FILE": str(index)})
    assert index.read_bytes() == content
    assert clone.get_git_status() == []


def test_a_submodule_does_not_use_the_index_of_a_hook(git, origin, library):
    workspace = origin.clone("--recurse-submodules")
    origin.commit({"lib": make_submodule(library.commit({"file": "2"}))})
    (workspace.path / "lib/untracked").write_text("")
    environment = {"GIT_INDEX_FILE": str(workspace.path / ".git/index")}
    workspace.run_weir("sync", "--force", "--clean", env=environment)
    assert Workspace(git, workspace.path / "lib").get_git_status() == []
    workspace.run_weir("verify", "--clean", env=environment)


def test_verify_finds_a_missing_tree_in_a_shallow_workspace(origin, workspace):
    shallow = origin.clone("--depth", "1", name="shallow")
    shallow.run("switch", "-c", "mine")
    shallow.commit_files({"file": "mine"})
    shallow.run("switch", "main")
    shallow.run_weir("verify")
    tree = shallow.resolve_revision("mine^{tree}")
    Path(shallow.path, ".git/objects", tree[:2], tree[2:]).unlink()
    assert get_exit_code(shallow, "verify") == 8


def test_a_mounted_commit_counts_as_left_behind(origin):
    origin.commit({"src/file": "1", "other": "1"})
    workspace = origin.clone("--virtual")
    workspace.run("switch", "--detach")
    workspace.commit_files({"other": "mine"})
    workspace.run_weir("sync", "HEAD")
    (workspace.path / "src").rename(workspace.path / "source")
    assert "no branch reaches" in workspace.run_weir("sync", "main").stderr
