"""Cases in which a virtual workspace once differed from a real one."""

import os

import pytest
from support.git import Git, find_git_program
from support.mounts import get_git_directory
from support.programs import run_weir
from support.workspace_pair import WorkspacePair
from support.workspaces import Workspace, make_link

FILES = {"keep/file": "kept", "dir/sub/file": "old", "other/a/file": "a", "other/b/file": "b"}


@pytest.fixture
def pair(origin, daemon):
    """They are compared at the end of the test."""
    pair = WorkspacePair(origin, origin.commit(FILES))
    yield pair
    pair.compare_files()
    pair.compare_git_state()


def test_forced_sync_removes_the_directory_of_a_staged_file(pair):
    pair.change_file("write", "dir/new/file")
    pair.run_git("add", "dir/new/file")
    assert pair.sync("--force", "main") == 0
    assert not (pair.virtual.path / "dir/new").exists()


def test_forced_sync_leaves_a_commit_whose_tree_repeats_a_name(origin, pair, tmp_path):
    for workspace in (pair.real, pair.virtual):
        blob_id = bytes.fromhex(workspace.resolve_revision("HEAD:dir/sub/file"))
        (tmp_path / "tree").write_bytes(2 * (b"100644 twice\0" + blob_id))
        arguments = ["hash-object", "-w", "-t", "tree", "--literally", tmp_path / "tree"]
        tree = workspace.run(*arguments).stdout.strip()
        commit = workspace.run("commit-tree", "-p", "HEAD", "-m", "Invalid", tree).stdout.strip()
        workspace.run("update-ref", "HEAD", commit)
    assert pair.sync("--force", origin.commit({"dir/sub/file": None, "added": "new"})) == 0
    assert pair.virtual.get_git_status() == []


def test_clean_removes_a_directory_that_only_untracked_files_keep(origin, pair):
    pair.change_file("write", "other/a/first")
    pair.change_file("write", "other/a/second")
    assert pair.sync("--force", "--clean", origin.commit({"other/a/file": None})) == 0
    assert not (pair.virtual.path / "other/a").exists()


@pytest.mark.parametrize("path", ["dir/new", "new/file"])
def test_forced_sync_removes_a_file_that_becomes_tracked_outside_the_profile(origin, pair, path):
    assert pair.sync("main", directories=["keep"]) == 0
    pair.change_file("write", path)
    assert pair.sync("--force", origin.commit({path: "tracked"})) == 0
    assert pair.real.get_git_status() == []


def test_clean_removes_a_file_named_as_an_ancestor_of_the_profile(pair):
    assert pair.sync("main", directories=["keep", "other/absent"]) == 0
    pair.change_file("write", "other")
    assert pair.sync("--force", "--clean", "main") == 0
    assert not (pair.virtual.path / "other").exists()


def test_directory_stays_if_the_index_has_no_file_in_it(origin, pair):
    pair.run_git("rm", "-q", "--cached", "dir/sub/file")
    pair.change_file("remove", "dir/sub/file")
    assert pair.sync(origin.commit({"dir/sub/file": None})) == 0
    assert (pair.virtual.path / "dir/sub").is_dir()


def test_empty_directory_goes_with_a_file_that_was_deleted_already(origin, pair):
    pair.change_file("remove", "dir/sub")
    assert pair.sync(origin.commit({"dir/sub/file": None})) == 0
    assert not (pair.virtual.path / "dir").exists()


def test_staged_version_is_written_when_it_enters_the_profile(origin, pair):
    first = pair.real.resolve_revision()
    assert pair.sync(origin.commit({"dir/sub/file": "new"}), directories=["keep"]) == 0
    pair.run_git("reset", "--soft", first)
    assert pair.sync(first, directories=["keep", "dir"]) == 0
    assert (pair.virtual.path / "dir/sub/file").read_text() == "new"


def test_staged_change_does_not_leave_the_profile(pair):
    pair.change_file("write", "dir/sub/file")
    pair.run_git("add", "dir/sub/file")
    assert pair.sync("main", directories=["keep"]) == 3


def test_sync_collapses_a_directory_that_has_no_file_left(origin, pair):
    first = pair.real.resolve_revision()
    second = origin.commit({"other/a/file": "new"})
    assert pair.sync(second, directories=["keep"]) == 0
    pair.run_git("reset", "--soft", first)
    assert pair.sync(origin.commit({"other/b/file": "new"}, "side", first)) == 0
    assert pair.sync(origin.commit({"other/a/file": "new"}, "side")) == 0
    assert pair.sync(origin.commit({"keep/file": "new"}, "side")) == 0
    assert pair.run_git("ls-files", "--sparse") == 0


@pytest.mark.parametrize("version", ["packaged", "newest"])
def test_status_is_right_after_another_command_met_a_new_mount(origin, daemon, version):
    origin.commit({**FILES, "removed/untracked": "1"})
    workspace = Workspace(Git(str(find_git_program(version))), origin.clone("--virtual").path)
    workspace.run("rm", "-q", "--cached", "removed/untracked")
    workspace.run("commit", "-qm", "Untrack")
    assert workspace.get_output("status", "--porcelain") == "?? removed/"
    (workspace.path / "removed/untracked").unlink()
    (workspace.path / "dir/sub/new").write_text("new")
    daemon.kill()
    run_weir("mount", workspace.path)
    workspace.run("update-index", "--force-write-index")
    assert workspace.get_output("status", "--porcelain") == "?? dir/sub/new"


def test_mixed_reset_to_absent_blobs_does_not_crash_old_git(origin, daemon):
    """The change of type frees a pair, and the next pair makes Git fetch."""
    names = [f"{index:03}" for index in range(200)]
    first = origin.commit({**{name: make_link(name) for name in names}, "z": "old"})
    origin.commit({**{name: name for name in names}, "z": "new"})
    workspace = Workspace(Git(str(find_git_program("packaged"))), origin.clone("--virtual").path)
    # With these settings, glibc overwrites freed memory at once.
    tunables = "glibc.malloc.tcache_count=0:glibc.malloc.perturb=165"
    workspace.run("reset", "-q", first, env={"GLIBC_TUNABLES": tunables})
    assert workspace.get_git_status()[-1] == " M z"


def test_status_finds_a_new_file_although_the_directory_mtime_is_unchanged(origin, daemon):
    origin.commit(FILES)
    workspace = origin.clone("--virtual")
    directory = workspace.path / "dir/sub"
    for name in ("first", "second"):
        (directory / name).write_text(name)
        os.utime(directory, (0, 0))
        # Git then relies on stat data alone, as for a token of a killed process.
        options = ["-c", "core.fsmonitor=false", "-c", "core.trustctime=false"]
        assert f"?? dir/sub/{name}" in workspace.get_output(*options, "status", "--porcelain")


def test_status_drops_a_directory_that_has_lost_its_untracked_file(origin, daemon):
    origin.commit({**FILES, ".gitignore": "*.o\n"})
    workspace = origin.clone("--virtual", "--sparse-file", origin.write_sparse_file("dir"))
    directory = workspace.path / "dir/new"
    directory.mkdir()
    for name in ("file", "file.o"):
        (directory / name).write_text(name)
    os.utime(directory.parent, (0, 0))
    assert workspace.get_output("status", "--porcelain") == "?? dir/new/"
    (directory / "file").unlink()
    assert workspace.get_output("status", "--porcelain") == ""


def test_status_after_a_sync_trusts_only_a_committed_edit(origin, pair):
    for name in ("dir/sub/file", "keep/file"):
        pair.change_file("write", name, text="one")
    pair.run_git("commit", "-qam", "Edit")
    pair.change_file("write", "keep/file", text="two")
    for name in ("dir/sub/file", "keep/file"):
        os.utime(pair.virtual.path / name, (1, 1))
    assert pair.sync("--no-fetch", pair.real.resolve_revision()) == 0
    result = pair.virtual.run("status", "--porcelain", env={"GIT_TRACE2_PERF": "1"})
    assert result.stdout == " M keep/file\n" and "refresh/sum_lstat:1\n" in result.stderr


def test_reference_transaction_hook_reads_the_new_index(origin, pair, tmp_path):
    commit = origin.commit({"dir/new": "new"})
    logs = []
    for workspace in (pair.real, pair.virtual):
        workspace.run_weir("fetch")
        logs.append(tmp_path / f"{workspace.path.name}.log")
        hook = get_git_directory(workspace) / "hooks/reference-transaction"
        commands = ["git status --porcelain", "git ls-files", "git rm -q keep/file; echo $?"]
        hook.write_text(f"#!/bin/sh\nexec >>{logs[-1]} 2>/dev/null\n" + "\n".join(commands))
        hook.chmod(0o755)
    assert pair.sync("--no-fetch", commit) == 0
    assert "A  dir/new" in logs[1].read_text()
    assert logs[1].read_text() == logs[0].read_text()


def test_index_keeps_staged_changes_and_flags_across_a_mount(pair, daemon):
    pair.change_file("write", "dir/staged")
    pair.change_file("write", "dir/intended")
    pair.run_git("add", "dir/staged")
    pair.run_git("add", "-N", "dir/intended")
    pair.run_git("update-index", "--assume-unchanged", "keep/file")
    pair.run_git("rm", "-q", "--cached", "other/a/file")
    daemon.kill()
    run_weir("mount", pair.virtual.path)
    pair.run_git("ls-files", "-v", "--stage")
