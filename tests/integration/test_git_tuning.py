"""The sparse index and the file monitor, which only Git 2.56 and later is to use."""

import pytest
from support import run_weir
from support.git import Git, find_git_program
from support.programs import make_environment
from support.waiting import wait_until
from support.workspaces import Workspace

FILES = {name: name for name in ["README", "art/a", "art/b", "src/a", "src/b", "src/c", "tools/a"]}


@pytest.fixture
def newest_git():
    return Git(find_git_program("newest"))


@pytest.fixture
def env(newest_git):
    """Puts the newest Git first in the PATH."""
    return {"PATH": f"{newest_git.program.parent}:{make_environment()['PATH']}"}


def is_index_sparse(workspace):
    path = workspace.get_output("rev-parse", "--path-format=absolute", "--git-path", "index")
    with open(path, "rb") as index:
        return b"sdir" in index.read()


@pytest.mark.parametrize("options", [(), ("--virtual",)])
def test_older_git_loses_no_staged_work_by_default(origin, daemon, newest_git, env, options):
    origin.commit(FILES)
    by_old = origin.clone("--sparse-file", origin.write_sparse_file("src"), *options, env=env)
    by_new = Workspace(newest_git, by_old.path)
    by_new.run_weir("profile", "add", "-d", "tools", env=env)
    for number, workspace in enumerate([by_old, by_new, by_old]):
        by_new.run("commit", "-qam", "Work", "--allow-empty")
        assert is_index_sparse(by_new)
        (workspace.path / "src/c").write_text(f"staged {number}")
        workspace.run("add", "src/c")
        (workspace.path / "src/c").write_text("later")
        (workspace.path / f"src/new{number}").write_text("new")
        workspace.run("add", "-N", f"src/new{number}")
        workspace.run("mv", *(["src/a", "src/renamed"][:: -1 if number % 2 else 1]))
        assert workspace.get_output("show", ":src/c") == f"staged {number}"
        paths = workspace.get_output("ls-files").split()
        assert len(paths) == len(set(paths)) == len(FILES) + number + 1
        assert is_index_sparse(by_new) == (workspace is by_new)
    by_new.run("commit", "-qam", "Work")
    by_new.run_weir("submit", env=env)
    assert by_new.get_git_status() == []


def test_options_and_settings_choose_the_index(origin, env, tmp_path):
    origin.commit(FILES)
    profile = ["--sparse-file", origin.write_sparse_file("src")]
    result = run_weir("clone", origin.url, tmp_path / "old", "--sparse-index", check=False)
    assert result.returncode == 2 and "Git 2.56" in result.stderr
    assert not is_index_sparse(origin.clone(*profile, name="packaged"))
    assert not is_index_sparse(origin.clone(*profile, "--no-sparse-index", name="off", env=env))
    (tmp_path / "config").write_text("[index]\nsparse = false\n")
    env = {**env, "GIT_CONFIG_GLOBAL": str(tmp_path / "config")}
    assert not is_index_sparse(origin.clone(*profile, name="configured", env=env))
    assert is_index_sparse(origin.clone(*profile, "--sparse-index", name="on", env=env))


def commit_copies(origin, directory_count):
    """Commits that many directories with the same 1,000 files, and src/main.c."""
    origin.commit({"src/main.c": "1", **{f"copy0/{number}": "1" for number in range(1000)}})
    source = origin.source
    directory = source.resolve_revision("main:copy0")
    lines = [f"040000 tree {directory}\tcopy{number}\n" for number in range(1, directory_count)]
    tree = source.get_output("mktree", stdin="".join(lines) + source.run("ls-tree", "main").stdout)
    commit = source.get_output("commit-tree", "-p", "main", "-m", "Copies", tree)
    source.run("update-ref", "refs/heads/main", commit)
    origin.push("main")


def test_clone_with_an_older_git_says_what_a_later_one_gains(origin, env, tmp_path):
    commit_copies(origin, 100)
    arguments = ["--sparse-file", origin.write_sparse_file("src")]
    assert "--sparse-index" in run_weir("clone", origin.url, tmp_path / "old", *arguments).stderr
    assert run_weir("-C", tmp_path / "old", "sync").stderr == ""
    assert run_weir("clone", origin.url, tmp_path / "new", *arguments, env=env).stderr == ""


def test_monitor_of_a_large_workspace_stays_valid_across_a_sync(origin, newest_git, env, tmp_path):
    commit_copies(origin, 20)
    by_old = origin.clone(env=env)
    workspace = Workspace(newest_git, by_old.path)
    assert by_old.get_output("config", "core.fsmonitor", check=False) == ""

    def get_status():
        return workspace.run("status", "--porcelain", env=env).stdout.splitlines()

    def list_examined_paths():
        lines = workspace.get_output("ls-files", "-f", env=env).splitlines()
        return {line[2:] for line in lines if line[0].isupper()}

    try:
        (workspace.path / "copy1/1").write_text("edited before")
        wait_until(lambda: get_status() and len(list_examined_paths()) == 1, "a valid token")
        (workspace.path / "copy2/2").write_text("edited since the token")
        (workspace.path / "copy3/untracked").write_text("new")
        origin.commit({"copy0/added": "1", "copy0/5": None, "copy4/4": "2"})
        workspace.run_weir("sync", env=env)
        assert list_examined_paths() <= {"copy1/1", "copy2/2", "copy0/added", "copy4/4"}
        expected_status = [" M copy1/1", " M copy2/2", "?? copy3/untracked"]
        assert get_status() == expected_status == by_old.get_git_status()
        workspace.run_weir("submit", "-m", "Everything", env=env)
        assert get_status() == [] == by_old.get_git_status()

        # The monitor has no event for a removal that the user has made already.
        origin.source.run("fetch", "-q", origin.url, "+main:main")
        origin.commit({"src/main.c": None})
        (workspace.path / "src/main.c").rename(workspace.path / "src/other.c")
        assert get_status() == [" D src/main.c", "?? src/other.c"] == get_status()
        workspace.run_weir("sync", env=env)
        assert get_status() == ["?? src/"]
    finally:
        workspace.run("fsmonitor--daemon", "stop", check=False)
