"""Workspaces and mounts that the previous release made open with their edits."""

import json

import pytest
from support.mounts import list_mount_points
from support.programs import run_command, run_weir
from support.releases import needs_release, run_release_weir
from support.workspaces import Workspace

pytestmark = [needs_release, pytest.mark.usefixtures("daemon")]


def create_release_workspace(origin, *options):
    """It has a local commit, a staged file, an edit, a rename and an untracked file."""
    origin.commit({"edited": "base", "old-name": "renamed", "version": "1", "unread": "content"})
    workspace = Workspace(origin.git, origin.directory / "game")
    run_release_weir("clone", origin.url, workspace.path, *options)
    workspace.run("branch", "local", workspace.commit_files({"committed": "local commit"}))
    workspace.run("reset", "-q", "--hard", "origin/main")
    for name in ("edited", "staged", "untracked"):
        (workspace.path / name).write_text(f"{name} by the user")
    (workspace.path / "old-name").rename(workspace.path / "new-name")
    workspace.run("add", "staged")
    origin.commit({"version": "2"})
    run_release_weir("sync", cwd=workspace.path)
    return workspace


def check_work_survives_a_sync(origin, workspace):
    origin.commit({"version": (version := origin.source.resolve_revision("main"))})
    workspace.run_weir("sync")
    expected = {name: f"{name} by the user" for name in ("edited", "staged", "untracked")}
    expected |= {"new-name": "renamed", "version": version, "unread": "content"}
    assert {name: (workspace.path / name).read_text() for name in expected} == expected
    status = [" M edited", " D old-name", "A  staged", "?? new-name", "?? untracked"]
    assert workspace.get_git_status() == status
    assert workspace.get_output("show", "local:committed") == "local commit"


def test_real_workspace(origin):
    workspace = create_release_workspace(origin)
    result = run_weir("--json", "daemon", "renew-pins")
    assert json.loads(result.stdout)["workspaces"] == [str(workspace.path)]
    check_work_survives_a_sync(origin, workspace)


@pytest.mark.parametrize("is_index_pending", [True, False])
@pytest.mark.parametrize("state", ["mounted", "unmounted", "dead", "rebooted"])
def test_virtual_workspace(origin, daemon, git, tmp_path, state, is_index_pending):
    workspace = create_release_workspace(origin, "--virtual", "--output-directory", "build")
    (workspace.path / "build/output").write_text("built")
    if not is_index_pending:
        workspace.run("status")
    if state == "mounted":
        check_work_survives_a_sync(origin, workspace)
        run_weir("unmount", workspace.path)
    if state in ("mounted", "unmounted"):
        daemon.stop()
    else:
        daemon.kill()
    if state == "rebooted":
        for path in list_mount_points(tmp_path):
            run_command(["fusermount3", "-uz", path])
        run_weir("daemon", "restore-mounts")
    else:
        run_weir("mount", workspace.path)

    assert workspace.get_output("diff", "--cached", "--name-only") == "staged"
    assert (workspace.path / "build/output").read_text() == "built"
    check_work_survives_a_sync(origin, workspace)
    run_command(["cp", "-a", workspace.path, tmp_path / "copy"])
    assert git.run("-C", tmp_path / "copy", "status", check=False).returncode == 128
