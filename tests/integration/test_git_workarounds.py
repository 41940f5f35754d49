"""Decisions that depend on what a running Git process is doing."""

import shutil

import pytest
from support.mounts import list_stored_blobs, read_blob_groups
from support.programs import run_command

pytestmark = pytest.mark.usefixtures("daemon")

FILES = {f"dir{index % 4}/file{index}": f"content {index}" for index in range(20)}


@pytest.fixture
def workspace(origin, tmp_path):
    origin.commit(FILES)
    return origin.clone("--virtual", env={"XDG_CACHE_HOME": str(tmp_path / "cache")})


@pytest.mark.parametrize("program_name", ["git", "git.real", "git-2"])
def test_listing_of_all_objects_downloads_nothing(workspace, tmp_path, program_name):
    program = tmp_path / program_name
    program.symlink_to(shutil.which("git"))
    for option in ("--batch-all-objects", "--batch-all", "--batch-a"):
        # Git takes a name with a dash for that of a command.
        command = ["bash", "-c", 'exec -a git "$0" "$@"', program, "-C", workspace.path]
        assert " blob " not in run_command([*command, "cat-file", "--batch-check", option]).stdout
    blobs = workspace.get_output("ls-tree", "-r", "--object-only", "HEAD").split()
    groups = b"".join(read_blob_groups(tmp_path / "cache"))
    assert [blob for blob in blobs if bytes.fromhex(blob) in groups] == []
    assert list_stored_blobs(workspace) == set()


def test_abbreviated_id_of_a_mounted_blob_is_found(workspace):
    blob = workspace.resolve_revision("HEAD:dir1/file1")
    assert workspace.get_output("cat-file", "-p", blob[:8]) == "content 1"


@pytest.mark.parametrize("revision", ["HEAD", "--branches"])
def test_diff_with_a_tree_lists_only_edited_files(workspace, revision):
    workspace.run("status")
    (workspace.path / "dir0/file0").unlink()
    (workspace.path / "dir0/file0").mkdir()
    assert workspace.get_output("diff", "--name-status", revision) == "D\tdir0/file0"
