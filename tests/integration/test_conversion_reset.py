"""`weir sync --clean-ignored` meets `weir.skipFilter`, or settings that worktrees share."""

import pytest
from support.workspaces import Workspace

pytestmark = pytest.mark.usefixtures("daemon")

CLEANING_SYNC = ("sync", "--force", "--clean", "--clean-ignored")


@pytest.fixture
def env(tmp_path):
    (tmp_path / "config").write_text('[filter "upper"]\nsmudge = tr a-z A-Z\nclean = tr A-Z a-z\n')
    return {"GIT_CONFIG_GLOBAL": str(tmp_path / "config")}


def clone_with_skipped_filter(origin, env, *options):
    origin.commit({"README": ""})
    workspace = origin.clone(*options, env=env)
    workspace.run("config", "weir.skipFilter", "upper")
    origin.commit({".gitattributes": "file filter=upper\n", "file": "text"})
    workspace.run_weir("sync", "--force", env=env)
    assert (workspace.path / "file").read_text() == "text"
    return workspace


def test_real_files_are_filtered_again(origin, env):
    workspace = clone_with_skipped_filter(origin, env)
    workspace.run_weir(*CLEANING_SYNC, env=env)
    assert (workspace.path / "file").read_text() == "TEXT"


def test_mount_keeps_skip_filter_and_is_refused_without_it(origin, env):
    workspace = clone_with_skipped_filter(origin, env, "--virtual")
    workspace.run_weir(*CLEANING_SYNC, env=env)
    assert workspace.get_output("config", "weir.skipFilter") == "upper"
    workspace.run("config", "--unset", "weir.skipFilter")
    result = workspace.run_weir(*CLEANING_SYNC, env=env, check=False)
    assert result.returncode == 2 and "weir.skipFilter" in result.stderr


def test_settings_stay_while_another_worktree_shares_them(git, origin, tmp_path):
    origin.commit({"file": "text\n"})
    workspace = origin.clone()
    workspace.run("config", "core.autocrlf", "true")
    workspace.run("worktree", "add", "--detach", tmp_path / "linked")
    linked = Workspace(git, tmp_path / "linked")
    assert (linked.path / "file").read_bytes() == b"text\r\n"
    workspace.run_weir(*CLEANING_SYNC)
    (linked.path / "file").touch()
    assert linked.get_git_status() == []
    assert linked.get_output("config", "core.autocrlf") == "true"

    workspace.run("worktree", "remove", linked.path)
    workspace.run_weir(*CLEANING_SYNC)
    assert (workspace.path / "file").read_bytes() == b"text\n"


@pytest.mark.parametrize("path", ["../linked", ".git/linked"])
def test_settings_stay_for_a_damaged_worktree_that_survives_the_clean(origin, path):
    origin.commit({"file": "text\n"})
    workspace = origin.clone()
    workspace.run("config", "core.autocrlf", "true")
    workspace.run("worktree", "add", "--detach", path)
    (workspace.path / path / ".git").write_text("")
    workspace.run_weir(*CLEANING_SYNC)
    assert (workspace.path / path / "file").read_bytes() == b"text\r\n"
    assert workspace.get_output("config", "core.autocrlf") == "true"
