"""Events between two steps of an update of the submodules, and damage that a crash leaves."""

import shutil
import sys

import pytest
from support.disks import mount, needs_mounts
from support.mounts import get_git_directory
from support.programs import PROJECT_ROOT, make_environment, run_command, run_weir
from support.workspaces import Workspace, make_submodule

pytestmark = pytest.mark.usefixtures("daemon")

EXIT_CONFLICT = 3
EXIT_IO_FAILURE = 9


@pytest.fixture(params=[(), ("--virtual",)], ids=["real", "virtual"])
def kind(request):
    return request.param


@pytest.fixture
def workspace(origin, library):
    workspace = origin.clone("--recurse-submodules")
    workspace.run("config", "submodule.recurse", "true")
    return workspace


@pytest.fixture
def submodule(git, workspace):
    return Workspace(git, workspace.path / "lib")


@pytest.fixture
def run_after_fetch(tmp_path):
    """Returns the environment in which `script` runs once, after `git submodule update`."""

    def make(script):
        program = tmp_path / "bin/git"
        program.parent.mkdir()
        program.write_text(
            f'#!/bin/sh\n{shutil.which("git")} "$@"\nstatus=$?\n'
            f'case "$*" in *"submodule --quiet update"*)\n'
            f"  mkdir {tmp_path}/done 2>/dev/null && (unset GIT_DIR GIT_WORK_TREE; {script}) >&2\n"
            "esac\nexit $status\n"
        )
        program.chmod(0o755)
        return {"PATH": f"{program.parent}:{make_environment()['PATH']}"}

    return make


def advance_library(origin, library, files):
    return origin.commit({"lib": make_submodule(library.commit(files))})


@pytest.mark.parametrize("command", ["sync", "clone"])
def test_an_update_spares_the_workspace_that_takes_its_path(
    origin, library, run_after_fetch, tmp_path, command
):
    path = tmp_path / "workspace"
    if command == "sync":
        origin.clone("--recurse-submodules")
    other = origin.clone("--recurse-submodules", name="other")
    marker = ".git/weir-submodules-unflushed"
    (other.path / marker).touch()
    advance_library(origin, library, {"file": "2"})
    env = run_after_fetch(f"mv {path} {tmp_path}/moved; mv {other.path} {path}")
    arguments = {"sync": ["-C", path, "sync", "--force"], "clone": ["clone", origin.url, path]}
    result = run_weir(*arguments[command], "--recurse-submodules", env=env, check=False)
    assert (path / "lib/file").read_text() == "1" and (path / marker).exists()
    assert result.returncode == EXIT_CONFLICT and "was moved" in result.stderr


def test_an_open_descriptor_loses_no_write(origin, library, kind):
    workspace = origin.clone("--recurse-submodules", *kind)
    advance_library(origin, library, {"file": "2"})
    with (workspace.path / "lib/file").open("a") as file:
        result = workspace.run_weir("sync", "--recurse-submodules", check=False)
        file.write(" edited")
    assert (workspace.path / "lib/file").read_text() == "1 edited"
    assert result.returncode == EXIT_CONFLICT


@pytest.mark.parametrize("content", ["", "first\n"])
def test_a_deleted_index_loses_no_edit(origin, library, workspace, submodule, content):
    advance_library(origin, library, {"file": "first\nsecond\n"})
    workspace.run_weir("sync")
    (submodule.path / "file").write_text(content)
    (workspace.path / ".git/modules/lib/index").unlink()
    workspace.run_weir("sync", check=False)
    assert (submodule.path / "file").read_text() == content


@pytest.mark.parametrize("options", [(), ("--clean",)])
def test_a_forced_sync_keeps_a_damaged_embedded_repository(git, origin, library, kind, options):
    workspace = origin.clone(*kind)
    commit = git.clone(library.url, workspace.path / "lib").commit_files({"file": "mine"})
    (workspace.path / "lib/.git/HEAD").write_text("")
    workspace.run_weir("sync", "--force", "--recurse-submodules", *options)
    assert (workspace.path / "lib/file").read_text() == "1"
    pattern = f"weir-replaced-submodules/*/objects/*/{commit[2:]}"
    assert list(get_git_directory(workspace).glob(pattern))


def test_a_sync_warns_of_a_commit_that_was_checked_out_again(workspace, submodule):
    commit = submodule.commit_files({"file": "mine"})
    submodule.run("checkout", "HEAD~")
    submodule.run("checkout", "-")
    assert f"branch NAME {commit}" in workspace.run_weir("sync").stderr


def test_a_sync_names_a_commit_from_during_the_fetch(
    origin, library, workspace, submodule, run_after_fetch
):
    advance_library(origin, library, {"file": "2"})
    env = run_after_fetch(f"git -C {submodule.path} commit --allow-empty -m mine")
    message = workspace.run_weir("sync", env=env).stderr
    assert f"branch NAME {submodule.resolve_revision('HEAD@{1}')}" in message


@pytest.mark.parametrize("command", ["kill -KILL $PPID", "false"])
def test_an_aborted_checkout_counts_as_interrupted(origin, library, workspace, submodule, command):
    first = advance_library(origin, library, {".gitattributes": "z filter=abort"})
    workspace.run_weir("sync")
    submodule.run("config", "filter.abort.smudge", command)
    submodule.run("config", "filter.abort.required", "true")
    advance_library(origin, library, {"file": "2", "z": "last"})
    assert workspace.run_weir("sync", check=False).returncode != 0
    assert "was interrupted" in workspace.run_weir("sync", first, check=False).stderr


@needs_mounts
def test_a_full_disk_is_an_io_failure(origin, library, tmp_path):
    with mount("tmpfs", tmp_path / "disk", "-t", "tmpfs", "-o", "nr_inodes=600"):
        workspace = origin.clone("--recurse-submodules", name="disk/workspace")
        files = {f"{'d/' * 700}file": "1"}
        advance_library(origin, library, files)
        result = workspace.run_weir("sync", "--recurse-submodules", check=False)
        assert result.returncode == EXIT_IO_FAILURE, result.stderr


@needs_mounts
def test_a_file_that_git_cannot_remove_fails_the_sync(origin, library, workspace, submodule):
    advance_library(origin, library, {"file": None, "other": "1"})
    run_command(["chattr", "+i", submodule.path / "file"])
    try:
        assert workspace.run_weir("sync", "--force", check=False).returncode == EXIT_IO_FAILURE
    finally:
        run_command(["chattr", "-i", submodule.path / "file"])


@needs_mounts
def test_a_power_loss_after_a_fetch_damages_no_repository(
    origin, library, run_after_fetch, tmp_path
):
    image, disk = tmp_path / "image", tmp_path / "disk"
    script = tmp_path / "cut_power.py"
    script.write_text(
        "from pathlib import Path\nfrom support.disks import cut_power\n"
        f"cut_power(Path('{disk}'), commits_journal=True)\n"
    )
    env = run_after_fetch(f"PYTHONPATH={PROJECT_ROOT}/tests {sys.executable} {script}")
    run_command(["mkfs.ext4", "-q", image, "64M"])
    with mount(image, disk, "-o", "loop"):
        workspace = origin.clone("--recurse-submodules", name="disk/workspace")
        advance_library(origin, library, {"file": "2"})
        assert workspace.run_weir("sync", "--force", env=env, check=False).returncode != 0
    with mount(image, disk, "-o", "loop"):
        workspace.run("-C", "lib", "fsck")
        workspace.run_weir("sync", "--force")
        assert (workspace.path / "lib/file").read_text() == "2"


def test_a_forced_sync_keeps_a_relative_url_with_a_renamed_remote(origin, library):
    url = "../" + library.url.rpartition("/")[2]
    origin.commit({".gitmodules": f'[submodule "lib"]\npath = lib\nurl = {url}\n'})
    workspace = origin.clone("--recurse-submodules")
    workspace.run("remote", "rename", "origin", "upstream")
    workspace.run_weir("sync", "--force", advance_library(origin, library, {"file": "2"}))
    assert workspace.get_output("config", "submodule.lib.url") == library.url


def test_a_forced_sync_accepts_invalid_gitmodules_without_submodules(origin, library, kind):
    workspace = origin.clone(*kind)
    origin.commit({".gitmodules": "<<<<<<< HEAD\n"})
    workspace.run_weir("sync", "--force", "--clean")


@pytest.mark.parametrize("name", ["LITERAL", "GLOB", "NOGLOB", "ICASE"])
def test_pathspec_variables_have_no_effect(origin, library, workspace, name):
    advance_library(origin, library, {"file": "2"})
    (workspace.path / "untracked").touch()
    workspace.run_weir("sync", "--force", "--clean", env={f"GIT_{name}_PATHSPECS": "1"})
    workspace.run_weir("verify", "--clean")


@pytest.mark.parametrize("name", ["refs/heads/main", "objects/pack/*.idx", "objects/pack/*.pack"])
def test_a_forced_sync_replaces_a_damaged_repository(origin, library, workspace, submodule, name):
    advance_library(origin, library, {"file": "loose"})
    workspace.run_weir("sync")  # HEAD stays readable.
    for path in (workspace.path / ".git/modules/lib").glob(name):
        path.unlink()
        path.touch()
    advance_library(origin, library, {"file": "2"})
    assert "weir-replaced-submodules" in workspace.run_weir("sync", "--force").stderr
    assert (submodule.path / "file").read_text() == "2"


def test_a_failed_fetch_replaces_no_intact_repository(origin, workspace, submodule):
    commit = submodule.commit_files({"file": "mine"})
    origin.commit({"lib": make_submodule("1" * 40)})
    assert workspace.run_weir("sync", "--force", check=False).returncode == EXIT_CONFLICT
    assert submodule.resolve_revision() == commit


@pytest.mark.parametrize("staged_path, new_path", [("a/b/c", "a"), ("a", "a/b/c")])
def test_a_staged_file_in_the_way_is_kept(
    origin, library, workspace, submodule, staged_path, new_path
):
    (submodule.path / staged_path).parent.mkdir(parents=True, exist_ok=True)
    (submodule.path / staged_path).write_text("mine")
    submodule.run("add", staged_path)
    advance_library(origin, library, {new_path: "theirs"})
    assert workspace.run_weir("sync", check=False).returncode == EXIT_CONFLICT
    assert (submodule.path / staged_path).read_text() == "mine"


@pytest.mark.parametrize("mode", ["merge", "rebase"])
def test_no_update_mode_deletes_an_edited_nested_submodule(origin, library, workspace, mode):
    inner = make_submodule(library.source.resolve_revision("main"))
    modules = f'[submodule "inner"]\npath = inner\nurl = {library.url}\n'
    advance_library(origin, library, {".gitmodules": modules, "inner": inner})
    workspace.run_weir("sync", "--recurse-submodules")
    workspace.run("config", "submodule.lib.update", mode)
    (workspace.path / "lib/inner/file").write_text("edited")
    advance_library(origin, library, {".gitmodules": None, "inner": "file"})
    assert workspace.run_weir("sync", check=False).returncode == EXIT_CONFLICT
    assert (workspace.path / "lib/inner/file").read_text() == "edited"


def test_a_forced_sync_ignores_a_stale_file_system_monitor(workspace, submodule):
    submodule.run("config", "core.fsmonitor", r"printf 'token\0' #")
    submodule.run("status")
    submodule.run("update-index", "--fsmonitor-valid", "file")
    submodule.run("status")
    (submodule.path / "file").write_text("edited")
    workspace.run_weir("sync", "--force")
    assert (submodule.path / "file").read_text() == "1"


def test_a_repeated_submit_reports_an_outdated_submodule(
    origin, library, workspace, submodule, run_after_fetch
):
    advance_library(origin, library, {"file": "2"})
    workspace.commit_files({"mine": "1"})
    workspace.run_weir("submit", env=run_after_fetch("kill -KILL $PPID"), check=False)
    assert "weir sync --recurse-submodules HEAD" in workspace.run_weir("submit").stderr
    workspace.run_weir("sync", "--recurse-submodules", "HEAD")
    assert (submodule.path / "file").read_text() == "2"
    assert "submodule" not in workspace.run_weir("submit").stderr


@pytest.mark.parametrize("is_detached", [False, True])
def test_a_clone_does_not_resume_at_another_revision(git, origin, library, kind, is_detached):
    commit = origin.commit({"lib": make_submodule("1" * 40)})
    origin.commit({"lib": None, ".gitmodules": None}, branch="other", parent=commit)
    workspace = Workspace(git, origin.directory / "workspace")
    options = ["--recurse-submodules", *kind, *["--revision", commit] * is_detached]
    arguments = ["clone", *options, origin.url, workspace.path]
    assert run_weir(*arguments, check=False).returncode == EXIT_CONFLICT
    workspace.run_weir("sync", "origin/other" if is_detached else "other")
    assert "already exists" in run_weir(*arguments, check=False).stderr
