"""Submodules in states that Git's own update loses or leaves wrong."""

import os
import shutil
from pathlib import Path

import pytest
from support import run_weir
from support.workspaces import Workspace, make_link, make_submodule

pytestmark = pytest.mark.usefixtures("daemon")


@pytest.fixture(params=[(), ("--virtual",)], ids=["real", "virtual"])
def kind(request):
    return request.param


@pytest.fixture
def workspace(origin, library, kind):
    workspace = origin.clone("--recurse-submodules", *kind)
    workspace.run("config", "submodule.recurse", "true")
    return workspace


@pytest.fixture
def submodule(git, workspace):
    return Workspace(git, workspace.path / "lib")


def format_module(name, path, url):
    return f'[submodule "{name}"]\npath = {path}\nurl = {url}\n'


def get_conflict_message(workspace, *arguments):
    result = workspace.run_weir(*arguments, check=False)
    assert result.returncode == 3, result.stderr
    return result.stderr


def stop_rebase(repository):
    repository.run("switch", "-c", "topic")
    repository.commit_files({"file": "topic"})
    repository.run("rebase", "-i", "HEAD~", env={"GIT_SEQUENCE_EDITOR": "sed -i 1s/pick/edit/"})


def test_a_repeated_sync_checks_out_what_the_failed_one_has_cloned(origin, library, kind):
    gitlink = make_submodule(library.source.resolve_revision("main"))
    modules = format_module("lib", "lib", library.url)
    modules += format_module("other", "other", library.url.replace(".git", "-absent.git"))
    origin.commit({".gitmodules": modules, "other": gitlink})
    workspace = origin.clone(*kind)
    get_conflict_message(workspace, "sync", "--recurse-submodules")
    workspace.run("config", "submodule.other.url", library.url)
    workspace.run_weir("sync", "--recurse-submodules")
    assert (workspace.path / "lib/file").read_text() == "1"


def test_a_sync_warns_when_it_leaves_a_commit_behind(origin, library, workspace, submodule):
    origin.commit({"lib": make_submodule(library.commit({"file": "2"}))})
    assert workspace.run_weir("-q", "sync").stderr == ""
    commit = submodule.commit_files({"file": "mine"})
    assert f"branch NAME {commit}" in workspace.run_weir("sync").stderr


def test_only_a_forced_sync_moves_a_submodule_with_a_stopped_rebase(workspace, submodule):
    stop_rebase(submodule)
    assert "git rebase is in progress" in get_conflict_message(workspace, "sync")
    assert (submodule.path / "file").read_text() == "topic"
    workspace.run_weir("sync", "--force")
    assert "rebase" not in submodule.get_output("status")


def test_a_moved_submodule_keeps_its_old_index(origin, library, workspace, submodule):
    (submodule.path / "file").write_text("staged")
    submodule.run("add", "file")
    gitlink = make_submodule(library.commit({"file": "2"}))
    modules = format_module("lib", "moved", library.url)
    origin.commit({".gitmodules": modules, "lib": None, "moved": gitlink})
    assert str(submodule.path) in get_conflict_message(workspace, "sync")
    assert submodule.get_output("show", ":file") == "staged"
    shutil.rmtree(submodule.path)
    workspace.run_weir("sync")
    assert (workspace.path / "moved/file").read_text() == "2"


def test_plain_files_do_not_enter_a_populated_submodule(origin, workspace):
    first = workspace.resolve_revision()
    origin.commit({".gitmodules": None, "lib": None, "lib/file": "1"})
    assert "git submodule deinit" in get_conflict_message(workspace, "sync")
    workspace.run("submodule", "deinit", "lib")
    workspace.run_weir("sync")
    origin.check_workspace(workspace, "main")
    workspace.run_weir("sync", "--recurse-submodules", first)
    assert (workspace.path / "lib/file").read_text() == "1"


def test_submodules_are_updated_under_the_lock(origin, library, workspace, submodule, tmp_path):
    git_directory = workspace.get_output("rev-parse", "--absolute-git-dir")
    command = f"!flock --nonblock {git_directory} true; echo $? >{tmp_path}/status; git checkout -q"
    workspace.run("config", "submodule.lib.update", command)
    origin.commit({"lib": make_submodule(library.commit({"file": "2"}))})
    workspace.run_weir("sync")
    assert (tmp_path / "status").read_text() == "1\n"


def test_a_submit_names_the_command_that_updates_the_submodules(origin, library, workspace):
    origin.commit({"lib": make_submodule(library.commit({"file": "2"}))})
    workspace.commit_files({"mine": "1"})
    (workspace.path / "lib/file").write_text("edited")
    assert "'weir sync HEAD'" in workspace.run_weir("submit").stderr
    (workspace.path / "lib/file").write_text("1")
    workspace.run_weir("sync", "HEAD")
    assert (workspace.path / "lib/file").read_text() == "2"


def test_a_forced_sync_applies_new_attributes(origin, library, workspace, submodule):
    origin.commit({"lib": make_submodule(library.commit({"file": "1\n"}))})
    workspace.run_weir("sync")
    os.utime(submodule.path / "file", (1, 1))
    submodule.run("update-index", "--refresh")
    origin.commit({"lib": make_submodule(library.commit({".gitattributes": "file eol=crlf"}))})
    workspace.run_weir("sync", "--force")
    assert (submodule.path / "file").read_bytes() == b"1\r\n"


def test_a_forced_sync_refuses_untracked_attributes(origin, library, workspace, submodule):
    origin.commit({"lib": make_submodule(library.commit({"file": "2\n"}))})
    (submodule.path / ".gitattributes").write_text("* eol=crlf")
    assert ".gitattributes" in get_conflict_message(workspace, "sync", "--force")
    workspace.run_weir("sync", "--force", "--clean")
    assert (submodule.path / "file").read_bytes() == b"2\n"


def test_a_forced_sync_ignores_a_replace_ref(workspace, submodule):
    original = submodule.resolve_revision()
    submodule.commit_files({"file": "replaced"})
    submodule.run("replace", original, submodule.get_output("commit-tree", "-m.", "HEAD^{tree}"))
    workspace.run_weir("sync", "--force")
    assert (submodule.path / "file").read_text() == "1"


def test_submodules_follow_the_profile(origin, library, kind):
    gitlink = make_submodule(library.source.resolve_revision("main"))
    modules = format_module("lib", "art/lib", library.url)
    modules += format_module("invalid", "../invalid", library.url)
    origin.commit({".gitmodules": modules, "lib": None, "art/lib": gitlink, "src/file": "1"})
    selection = ["--sparse-file", origin.write_sparse_file("src")]
    workspace = origin.clone("--recurse-submodules", *selection, *kind)
    assert not (workspace.path / "art").exists()
    workspace.run("config", "submodule.recurse", "true")
    workspace.run_weir("profile", "add", "-d", "art")
    assert (workspace.path / "art/lib/file").read_text() == "1"
    workspace.run_weir("sync", "--force", "--clean", *selection)
    assert not (workspace.path / "art").exists()


@pytest.mark.parametrize("change", ["update", "removal"])
def test_a_forced_sync_spares_a_mount_in_a_submodule(origin, library, workspace, change):
    inner_path = workspace.path / "lib/jobs/game"
    run_weir("clone", "--virtual", library.url, inner_path)
    (inner_path / "file").write_text("edited")
    gitlink = make_submodule(library.commit({"jobs/game/file": "theirs"}))
    origin.commit({"lib": gitlink if change == "update" else None})
    assert "is mounted at" in get_conflict_message(workspace, "sync", "--force")
    assert (inner_path / "file").read_text() == "edited"
    run_weir("unmount", inner_path)


def test_a_file_that_git_cannot_write_fails_each_sync(origin, library, workspace):
    """Git's checkout exits with 0 after such an error, as after one of a full disk."""
    origin.commit({"lib": make_submodule(library.commit({"link": make_link("x" * 5000)}))})
    assert workspace.run_weir("sync", check=False).returncode == 9
    assert "link" in get_conflict_message(workspace, "sync")
    origin.commit({"lib": make_submodule(library.commit({"link": None}))})
    workspace.run_weir("sync", "--force")
    workspace.run_weir("verify", "--clean")


def test_a_sync_after_an_interrupted_update_hashes_the_files(workspace, submodule):
    git_directory = Path(workspace.get_output("rev-parse", "--absolute-git-dir"))
    path = submodule.path / "file"
    path.write_bytes(b"\0")
    (git_directory / "weir-submodules-unflushed").touch()
    for _ in range(2):
        assert "was interrupted" in get_conflict_message(workspace, "sync")
    path.unlink()
    submodule.run("reset", "--hard")
    workspace.run_weir("sync")
    path.write_text("edited")
    workspace.run_weir("sync")


@pytest.mark.parametrize("mount_path", ["lib", "lib/game"])
def test_a_forced_sync_spares_a_mount_in_a_deinitialized_submodule(
    origin, library, workspace, mount_path
):
    origin.commit({"lib": make_submodule(library.commit({"game/file": "theirs"}))})
    workspace.run_weir("sync")
    workspace.run("submodule", "deinit", "lib")
    inner_path = workspace.path / mount_path
    run_weir("clone", "--virtual", library.url, inner_path)
    (inner_path / "file").write_text("edited")
    for options in (["--recurse-submodules"], ["--clean"]):
        assert "is mounted at" in get_conflict_message(workspace, "sync", "--force", *options)
    assert (inner_path / "file").read_text() == "edited"
    run_weir("unmount", inner_path)
