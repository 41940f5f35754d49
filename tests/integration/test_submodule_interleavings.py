"""Events between two steps of an update of the submodules, and damage that a crash leaves."""

import random
import shutil
import sys

import pytest
from support.damage import find_largest_file, flip_bit
from support.disks import mount, needs_mounts
from support.mounts import get_git_directory
from support.programs import PROJECT_ROOT, make_environment, run_command, run_weir
from support.workspaces import Workspace, make_executable, make_submodule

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
    """The driver also fails on the old version of `z`, so the checkout cannot be undone."""
    first = advance_library(origin, library, {".gitattributes": "z filter=abort", "z": "first"})
    workspace.run_weir("sync")
    submodule.run("config", "filter.abort.clean", "cat")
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


@pytest.mark.parametrize("is_packed", [False, True])
def test_a_forced_sync_replaces_a_repository_with_a_damaged_blob(
    origin, library, workspace, submodule, is_packed
):
    advance_library(origin, library, {"large": random.Random(1).randbytes(100_000)})
    workspace.run_weir("sync")
    if is_packed:
        submodule.run("repack", "-adq")
    paths = (workspace.path / ".git/modules/lib/objects").rglob("*")
    flip_bit(find_largest_file(paths), 50_000)
    (submodule.path / "large").unlink()
    assert "weir-replaced-submodules" in workspace.run_weir("sync", "--force").stderr
    assert (submodule.path / "large").read_bytes() == random.Random(1).randbytes(100_000)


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


@pytest.mark.parametrize("path", ["a", "a/b"])
def test_a_file_does_not_replace_a_tracked_directory_with_a_repository(
    git, origin, library, workspace, submodule, path
):
    advance_library(origin, library, {f"{path}/file": "1"})
    workspace.run_weir("sync")
    nested = git.init(submodule.path / path)
    commit = nested.commit_files({"file": "1"})
    advance_library(origin, library, {f"{path}/file": None, "a": "file"})
    assert workspace.run_weir("sync", check=False).returncode == EXIT_CONFLICT
    assert nested.resolve_revision() == commit


@pytest.mark.parametrize("new_entry", ["theirs", make_submodule("2" * 40)], ids=["file", "gitlink"])
def test_a_file_at_a_nested_gitlink_is_kept(origin, library, workspace, submodule, new_entry):
    advance_library(origin, library, {"inner": make_submodule("1" * 40)})
    workspace.run_weir("sync")
    (submodule.path / "inner").rmdir()
    (submodule.path / "inner").write_text("mine")
    advance_library(origin, library, {"inner": new_entry})
    assert workspace.run_weir("sync", check=False).returncode == EXIT_CONFLICT
    assert (submodule.path / "inner").read_text() == "mine"


def test_a_file_that_is_only_in_the_index_is_kept(origin, library, workspace, submodule):
    (submodule.path / "a").write_text("staged")
    submodule.run("add", "a")
    (submodule.path / "a").unlink()
    advance_library(origin, library, {"a/b": "1"})
    assert workspace.run_weir("sync", check=False).returncode == EXIT_CONFLICT
    assert submodule.get_output("show", ":a") == "staged"


@pytest.mark.parametrize("mode", ["merge", "rebase"])
@pytest.mark.parametrize("new_path", ["a.o", "a.o/b"])
def test_no_update_mode_overwrites_an_ignored_file(
    origin, library, workspace, submodule, mode, new_path
):
    advance_library(origin, library, {".gitignore": "*.o"})
    workspace.run_weir("sync")
    workspace.run("config", "submodule.lib.update", mode)
    (submodule.path / "a.o").write_text("mine")
    advance_library(origin, library, {new_path: "theirs"})
    assert workspace.run_weir("sync", check=False).returncode == EXIT_CONFLICT
    assert (submodule.path / "a.o").read_text() == "mine"


def test_an_open_descriptor_loses_no_write_without_an_index(workspace, submodule):
    (workspace.path / ".git/modules/lib/index").unlink()
    with (submodule.path / "file").open("a") as file:
        assert workspace.run_weir("sync", check=False).returncode == EXIT_CONFLICT
        file.write(" edited")
    assert (submodule.path / "file").read_text() == "1 edited"


@pytest.mark.parametrize("options", [(), ("--recurse-submodules",)], ids=["empty", "populated"])
def test_an_update_follows_no_link_from_during_the_fetch(origin, library, run_after_fetch, options):
    workspace = origin.clone(*options)
    other = library.clone()
    (other.path / "file").write_text("mine")
    advance_library(origin, library, {"file": "2"})
    env = run_after_fetch(f"cd {workspace.path}; mv lib old; ln -s {other.path} lib")
    result = workspace.run_weir("sync", "--force", "--recurse-submodules", env=env, check=False)
    assert other.get_git_status() == [" M file"] and (other.path / "file").read_text() == "mine"
    assert result.returncode == EXIT_CONFLICT and "during the update" in result.stderr


def test_an_update_notices_a_deinit_during_the_fetch(origin, library, workspace, run_after_fetch):
    advance_library(origin, library, {"new": "1"})
    env = run_after_fetch(f"git -C {workspace.path} submodule deinit --force lib")
    assert workspace.run_weir("sync", env=env, check=False).returncode == EXIT_CONFLICT
    assert list((workspace.path / "lib").iterdir()) == []


@pytest.mark.parametrize("is_nested", [False, True])
def test_a_kill_during_a_fetch_does_not_count_as_damage(
    origin, library, workspace, submodule, tmp_path, is_nested
):
    (submodule.path / "file").write_text("edited")
    inner = make_submodule(library.source.resolve_revision("main"))
    modules = f'[submodule "inner"]\npath = inner\nurl = {library.url}\n'
    advance_library(origin, library, {".gitmodules": modules, "inner": inner})
    program = tmp_path / "bin/git"
    program.parent.mkdir()
    name = "inner" if is_nested else "lib"
    program.write_text(
        f'#!/bin/sh\ncase "$*" in *"submodule --quiet update"*{name}) kill -KILL $PPID; exit\n'
        f'esac\nexec {shutil.which("git")} "$@"\n'
    )
    program.chmod(0o755)
    env = {"PATH": f"{program.parent}:{make_environment()['PATH']}"}
    assert workspace.run_weir("sync", "--recurse-submodules", env=env, check=False).returncode < 0
    workspace.run_weir("sync", "--recurse-submodules")
    assert (submodule.path / "file").read_text() == "edited"
    assert (submodule.path / "inner/file").read_text() == "1"


def test_a_sync_keeps_the_index_of_a_directory_that_was_moved_away(workspace, submodule):
    (submodule.path / "file").write_text("staged")
    submodule.run("add", "file")
    moved_path = submodule.path.rename(workspace.path / "moved")
    assert "had staged changes" in workspace.run_weir("sync", check=False).stderr
    moved_path.rename(submodule.path)
    assert submodule.get_output("show", ":file") == "staged"


def test_a_copy_of_a_submodule_does_not_act_on_the_original(workspace, submodule):
    copy_path = shutil.copytree(submodule.path, workspace.path / "copy")
    (submodule.path / "file").write_text("edited")
    result = run_weir("sync", "--force", "main", cwd=copy_path, check=False)
    assert (submodule.path / "file").read_text() == "edited"
    assert result.returncode == EXIT_CONFLICT


def test_clean_refuses_a_submodule_that_ignores_case(workspace, submodule):
    submodule.run("config", "core.ignoreCase", "true")
    (submodule.path / "FILE").touch()
    result = workspace.run_weir("sync", "--force", "--clean", check=False)
    assert result.returncode == 2 and str(submodule.path) in result.stderr


def test_a_forced_sync_resets_a_bare_submodule(workspace, submodule):
    (submodule.path / "file").write_text("edited")
    submodule.run("config", "core.bare", "true")
    workspace.run_weir("sync", "--force")
    workspace.run_weir("verify", "--clean")


def test_a_forced_sync_resets_executable_bits_that_git_ignores(origin, library, kind):
    origin.commit({"plain": "1", "linked": "1", "script": make_executable("1")})
    workspace = origin.clone("--recurse-submodules", *kind)
    for directory in (".", "lib"):
        workspace.run("-C", directory, "config", "core.fileMode", "false")
    (workspace.path / "link").hardlink_to(workspace.path / "linked")
    paths = [workspace.path / name for name in ("plain", "linked", "script", "lib/file")]
    expected_modes = [path.stat().st_mode for path in paths]
    for path in paths:
        path.chmod(path.stat().st_mode ^ 0o111)
    workspace.run_weir("sync", "--force")
    assert [path.stat().st_mode for path in paths] == expected_modes
