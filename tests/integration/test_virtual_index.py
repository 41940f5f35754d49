"""The index that a mount generates, as Git's plumbing and Git libraries read it."""

import os
import subprocess
import sys
import time

import pytest
from support.programs import PROJECT_ROOT, run_command, run_weir

pytestmark = pytest.mark.usefixtures("daemon")

CLIENTS_PYTHON = PROJECT_ROOT / "build/git-clients/bin/python"
COUNT_ENTRIES_SCRIPTS = {
    "libgit2": "import pygit2; r = pygit2.Repository('.'); print('open'); print(len(r.index))",
    "dulwich": "import dulwich.repo; r = dulwich.repo.Repo('.'); print('open'); "
    "print(len(r.open_index()))",
}


def remount(workspace):
    run_weir("unmount", workspace.path)
    run_weir("mount", workspace.path)


def list_stale_entries(workspace):
    return workspace.get_output("diff-files", "--name-only").split()


def test_converted_files_have_stat_data_right_after_a_clone_and_a_sync(origin):
    attributes = "*.bat eol=crlf\n*.c ident\n"
    origin.commit({".gitattributes": attributes, "a.bat": "a\n", "mixed.bat": "a\r\nb\n"})
    workspace = origin.clone("--virtual")
    assert list_stale_entries(workspace) == []
    origin.commit({"a.bat": "b\n", "src/main.c": "$Id$\n"})
    workspace.run_weir("sync")
    assert list_stale_entries(workspace) == []


def test_only_unchanged_files_have_stat_data_after_a_remount(origin):
    origin.commit({".gitattributes": "*.bat eol=crlf\n", "a.bat": "a\n", "tool": "1", "file": "1"})
    workspace = origin.clone("--virtual")
    workspace.run("config", "core.fileMode", "false")
    (workspace.path / "link").symlink_to("file")
    (workspace.path / "staged").write_text("1")
    (workspace.path / "new.bat").write_bytes(b"new\r\n")
    workspace.run("add", "-A")
    (workspace.path / "tool").chmod(0o755)
    (workspace.path / "a.bat").write_bytes(b"b\r\n")
    remount(workspace)
    assert list_stale_entries(workspace) == ["a.bat"]

    (workspace.path / "staged").write_text("2")
    workspace.run("config", "core.fileMode", "true")
    assert list_stale_entries(workspace) == ["a.bat", "staged", "tool"]


@pytest.mark.skipif(not CLIENTS_PYTHON.exists(), reason="run scripts/install-git-clients")
@pytest.mark.parametrize("library", COUNT_ENTRIES_SCRIPTS)
def test_library_fails_to_read_the_index_of_a_damaged_mount(origin, library):
    origin.commit({"file": "content"})
    workspace = origin.clone("--virtual")
    run_weir("unmount", workspace.path)
    [journal] = workspace.path.glob(".weir-*/weir-virtual/journal")
    journal.write_bytes(b"damage")
    run_weir("mount", workspace.path, check=False)
    python = CLIENTS_PYTHON if library == "libgit2" else sys.executable
    command = [python, "-B", "-c", COUNT_ENTRIES_SCRIPTS[library]]
    result = run_command(command, cwd=workspace.path, check=False)
    assert (result.returncode, result.stdout) == (1, "open\n")


def test_git_rm_of_a_submodule_stages_gitmodules(origin):
    origin.commit({"file": "content"})
    workspace = origin.clone("--virtual")
    workspace.run("submodule", "add", "-q", origin.url, "library")
    workspace.run("commit", "-qm", "Add a submodule")
    time.sleep(1.1)  # Git checks a file of the index's own second anyway.
    assert workspace.get_git_status() == []
    workspace.run("rm", "-q", "library")
    assert workspace.get_git_status() == ["M  .gitmodules", "D  library"]


def test_git_clean_with_git_dir_works_right_after_a_move(origin, tmp_path):
    origin.commit({"file": "content"})
    (tmp_path / "old").mkdir()
    run_weir("clone", "--virtual", origin.url, tmp_path / "old/game")
    [git_directory] = (tmp_path / "old").glob(".weir-*")
    (tmp_path / "old/game/untracked").touch()
    environment = {**os.environ, "GIT_DIR": str(tmp_path / "new" / git_directory.name)}
    (tmp_path / "old").rename(tmp_path / "new")
    subprocess.run(["git", "clean", "-fq"], cwd=tmp_path / "new/game", env=environment, check=True)
    assert sorted(os.listdir(tmp_path / "new/game")) == [".git", "file"]


def test_git_reads_each_block_of_the_version_4_index_of_a_profile(origin):
    paths = sorted(f"in/{index % 50}/file-{index}" for index in range(10_050))
    origin.commit({**dict.fromkeys(paths, "1"), "out/file": "2"})
    workspace = origin.clone("--virtual", "--sparse-file", origin.write_sparse_file("in"))
    index_path = workspace.path / workspace.get_output("rev-parse", "--git-path", "index")
    assert index_path.read_bytes()[:8] == b"DIRC\0\0\0\4"
    for thread_count in (1, 2):
        listing = workspace.get_output("-c", f"index.threads={thread_count}", "ls-files")
        assert listing.split() == [*paths, "out/file"]
    assert workspace.get_git_status() == []
