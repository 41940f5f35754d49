"""Saves, power losses and evictions in the steps for which a workspace relies on stock Git."""

import mmap
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from support import run_command, run_weir
from support.disks import cut_power, mount, needs_mounts
from support.fault_points import record_calls
from support.mounts import get_git_directory
from support.programs import get_binary_directory, inject_faults, make_environment
from support.workspaces import Workspace, make_link, make_submodule

pytestmark = pytest.mark.usefixtures("daemon")

EXIT_CONFLICT = 3
EXIT_IO_FAILURE = 9


@pytest.fixture(params=[(), ("--virtual",)], ids=["real", "virtual"])
def kind(request):
    return request.param


def configure_driver(repository, smudge):
    for key, value in {"smudge": smudge, "clean": "tr A-Z a-z", "required": "true"}.items():
        repository.run("config", f"filter.upper.{key}", value)


def make_filtered_workspace(origin, smudge="tr a-z A-Z"):
    origin.commit({"README": ""})
    workspace = origin.clone()
    configure_driver(workspace, "tr a-z A-Z")
    origin.commit({".gitattributes": "*.up filter=upper\n", "a.up": "old\n", "b.up": "old\n"})
    workspace.run_weir("sync")
    configure_driver(workspace, smudge)
    return workspace


def test_a_save_while_the_filter_driver_runs_is_kept(origin):
    workspace = make_filtered_workspace(origin, "[ %f = b.up ] || echo mine >b.up; tr a-z A-Z")
    origin.commit({"a.up": "new\n", "b.up": "new\n"})
    assert "b.up" in workspace.run_weir("sync").stderr
    assert (workspace.path / "a.up").read_text() == "NEW\n"
    assert (workspace.path / "b.up").read_text() == "mine\n"
    assert workspace.get_git_status() == [" M b.up"]


def test_a_save_while_the_filter_driver_fails_is_kept(origin):
    smudge = "tr a-z A-Z | grep OLD || { echo mine >b.up; false; }"
    workspace = make_filtered_workspace(origin, smudge)
    origin.commit({"a.up": "new\n", "b.up": "new\n"})
    assert "undone" in workspace.run_weir("sync", check=False).stderr
    assert (workspace.path / "a.up").read_text() == "OLD\n"
    assert (workspace.path / "b.up").read_text() == "mine\n"


@pytest.mark.parametrize("name", ["src/.gitattributes", "relative-attributes"])
def test_untracked_attributes_select_a_filter_driver(origin, name):
    workspace = make_filtered_workspace(origin)
    (workspace.path / "src").mkdir()
    (workspace.path / name).write_text("*.txt filter=upper\n")
    workspace.run("config", "core.attributesFile", "relative-attributes")
    origin.commit({"src/c.txt": "new\n", "src/empty.txt": ""})
    workspace.run_weir("sync")
    assert (workspace.path / "src/c.txt").read_text() == "NEW\n"


@pytest.mark.parametrize(
    "content, mode",
    [("#!/absent/python\n", 0o755), ("#!/bin/sh\n", 0o644)],
    ids=["shebang", "mode"],
)
def test_an_optional_process_driver_that_cannot_start_is_skipped(origin, content, mode):
    workspace = make_filtered_workspace(origin)
    (workspace.path / "driver").write_text(content)
    (workspace.path / "driver").chmod(mode)
    workspace.run("config", "filter.asset.process", "./driver")
    attributes = "*.up filter=upper\n*.dat filter=asset\n"
    origin.commit({".gitattributes": attributes, "a.up": "new\n", "a.dat": "stored\n"})
    workspace.run_weir("sync")
    assert (workspace.path / "a.up").read_text() == "NEW\n"
    assert (workspace.path / "a.dat").read_text() == "stored\n"


def test_an_undone_forced_sync_keeps_a_file_whose_rename_was_staged(origin):
    workspace = make_filtered_workspace(origin, "false")
    workspace.run("mv", "a.up", "c.up")
    assert "undone" in workspace.run_weir("sync", "--force", check=False).stderr
    assert (workspace.path / "a.up").read_text() == "old\n"


def test_verify_reports_a_file_that_lacks_its_smudge(origin):
    workspace = make_filtered_workspace(origin, "cat")
    (workspace.path / "a.up").unlink()
    workspace.run("restore", "a.up")
    workspace.run_weir("verify", "--clean")
    configure_driver(workspace, "tr a-z A-Z")
    result = workspace.run_weir("verify", "--clean", check=False)
    assert result.returncode == EXIT_CONFLICT and "no smudge: a.up" in result.stderr
    workspace.run_weir("sync", "--force")
    workspace.run_weir("verify", "--clean")


@pytest.mark.parametrize("save", ["echo mine >b", "echo mine >saving; mv saving b"])
def test_a_save_during_the_checkout_of_a_submodule_is_kept(git, origin, library, kind, save):
    files = {".gitattributes": "*.up filter=upper\n", "a.up": "old\n", "b": "old\n"}
    origin.commit({"lib": make_submodule(library.commit(files))})
    workspace = origin.clone("--recurse-submodules", *kind)
    submodule = Workspace(git, workspace.path / "lib")
    configure_driver(submodule, f"{save}; tr a-z A-Z")
    commit = library.commit({"a.up": "new\n", "b": "new\n"})
    origin.commit({"lib": make_submodule(commit)})
    workspace.run_weir("sync", "--recurse-submodules")
    assert (submodule.path / "b").read_text() == "mine\n"
    assert submodule.resolve_revision("HEAD") == commit
    assert submodule.get_git_status() == [" M b"]


def test_a_filter_driver_in_a_submodule_gets_the_bound_token(git, origin, library, kind, tmp_path):
    files = {".gitattributes": "*.up filter=upper\n", "a.up": "old\n"}
    origin.commit({"lib": make_submodule(library.commit(files))})
    workspace = origin.clone("--recurse-submodules", *kind)
    submodule = Workspace(git, workspace.path / "lib")
    fill = f"echo url={origin.url} | git credential fill"
    report = f'{{ echo "origins=$WEIR_TOKEN_ORIGINS"; {fill}; }} >{tmp_path}/report'
    configure_driver(submodule, f"{report}; tr a-z A-Z")
    origin.commit({"lib": make_submodule(library.commit({"a.up": "new\n"}))})
    workspace.run_weir("sync", "--recurse-submodules", env={"WEIR_TOKEN": "secret"})
    assert (submodule.path / "a.up").read_text() == "NEW\n"
    lines = (tmp_path / "report").read_text().splitlines()
    assert origin.url.rpartition("/")[0] in lines[0].removeprefix("origins=").split()
    assert "password=secret" in lines


def test_a_submodule_exchanges_files_and_directories(git, origin, library, kind, tmp_path):
    old_commit = library.commit({"a/inner": "1", "b/inner": "1", "c": "1"})
    origin.commit({"lib": make_submodule(old_commit)})
    workspace = origin.clone("--recurse-submodules", *kind)
    submodule = Workspace(git, workspace.path / "lib")
    submodule.run("switch", "-c", "topic")
    hook = get_git_directory(submodule) / "hooks/post-checkout"
    hook.parent.mkdir(exist_ok=True)
    hook.write_text(f'#!/bin/sh\necho "$@" $(cat a) $(git rev-parse HEAD) >>{tmp_path}/calls\n')
    hook.chmod(0o755)
    library.commit({"a/inner": None, "b/inner": None, "c": None})
    commit = library.commit({"a": "2", "b": make_link("c"), "c/inner": "2"})
    origin.commit({"lib": make_submodule(commit)})
    workspace.run_weir("sync", "--recurse-submodules")
    assert submodule.get_git_status() == workspace.get_git_status() == []
    assert (tmp_path / "calls").read_text() == f"{old_commit} {commit} 1 2 {commit}\n"
    assert submodule.resolve_revision("topic") == old_commit
    assert submodule.get_output("rev-parse", "--abbrev-ref", "@{-1}") == "topic"

    hook.write_text("#!/bin/sh\necho refused; exit 1\n")
    origin.commit({"lib": make_submodule(old_commit)})
    result = workspace.run_weir("sync", "--recurse-submodules", check=False)
    assert result.returncode == EXIT_CONFLICT and "refused" in result.stderr
    assert submodule.resolve_revision("HEAD") == old_commit


def test_a_sync_completes_the_killed_checkout_of_a_submodule(git, origin, library, kind):
    files = {".gitattributes": "*.up filter=upper\n", ".gitignore": "ignored\n", "a.up": "old\n"}
    origin.commit({"lib": make_submodule(library.commit(files))})
    workspace = origin.clone("--recurse-submodules", *kind)
    submodule = Workspace(git, workspace.path / "lib")
    configure_driver(submodule, "kill -KILL 0")
    commit = library.commit({"a.up": "new\n", "file": "2", "added": "2", "ignored": "2"})
    origin.commit({"lib": make_submodule(commit)})
    exit_code = subprocess.call(
        [get_binary_directory() / "weir", "sync", "--recurse-submodules"],
        cwd=workspace.path,
        env=make_environment(),
        start_new_session=True,
        timeout=60,
    )
    assert exit_code == -signal.SIGKILL
    assert (submodule.path / "added").read_text() == "2"
    configure_driver(submodule, "tr a-z A-Z")
    for name in ("added", "ignored"):
        (submodule.path / name).write_text("mine")
        result = workspace.run_weir("sync", "--recurse-submodules", check=False)
        assert result.returncode == EXIT_CONFLICT
        assert (submodule.path / name).read_text() == "mine"
        (submodule.path / name).write_text("2")
    workspace.run_weir("sync", "--recurse-submodules")
    assert (submodule.path / "a.up").read_text() == "NEW\n"
    assert submodule.get_git_status() == workspace.get_git_status() == []


@pytest.mark.parametrize("is_sparse", [False, True])
def test_a_failed_filter_driver_undoes_the_checkout_of_a_submodule(
    git, origin, library, kind, is_sparse
):
    names = ["a.up", "deleted", "saved", "staged", "edited", "adopted", "in/file", "out/file"]
    old_commit = library.commit(
        dict.fromkeys(names, "old\n") | {".gitattributes": "*.up filter=upper\n"}
    )
    origin.commit({"lib": make_submodule(old_commit)})
    workspace = origin.clone("--recurse-submodules", *kind)
    submodule = Workspace(git, workspace.path / "lib")
    if is_sparse:
        submodule.run("sparse-checkout", "set", "in")
    for name in ("staged", "edited", "adopted"):
        (submodule.path / name).write_text("new\n")
    submodule.run("add", "staged")
    configure_driver(submodule, "tr a-z A-Z | grep OLD || { echo mine >saved; false; }")
    names = ["a.up", "saved", "staged", "adopted", "in/file", "in/new/file", "out/file"]
    commit = library.commit(dict.fromkeys(names, "new\n") | {"deleted": None})
    origin.commit({"lib": make_submodule(commit)})
    result = workspace.run_weir("sync", "--recurse-submodules", check=False)
    assert result.returncode == EXIT_IO_FAILURE and "was undone" in result.stderr
    assert submodule.resolve_revision("HEAD") == old_commit
    assert submodule.get_git_status() == [" M adopted", " M edited", " M saved", "M  staged"]
    assert (submodule.path / "saved").read_text() == "mine\n"
    assert (submodule.path / "a.up").read_text() == "OLD\n"
    assert (submodule.path / "out").exists() != is_sparse

    configure_driver(submodule, "tr a-z A-Z")
    submodule.run("restore", "saved", "edited")
    workspace.run_weir("sync", "--recurse-submodules")
    assert submodule.resolve_revision("HEAD") == commit
    assert submodule.get_git_status() == workspace.get_git_status() == []


@pytest.mark.parametrize("index_option", ["--sparse-index", "--no-sparse-index", None])
def test_a_sparse_submodule_keeps_a_save_and_its_cone(git, origin, library, kind, index_option):
    names = ["a.up", "b", "top/file", "top/in/file", "top/out/file", "out/file", "out/deleted"]
    files = dict.fromkeys(names, "old\n") | {".gitattributes": "*.up filter=upper\n"}
    origin.commit({"lib": make_submodule(library.commit(files))})
    workspace = origin.clone("--recurse-submodules", *kind)
    submodule = Workspace(git, workspace.path / "lib")
    submodule.run("sparse-checkout", "set", index_option or "--no-sparse-index", "top/in")
    if index_option is None:
        submodule.run("config", "--worktree", "--unset", "core.sparseCheckoutCone")
    configure_driver(submodule, "echo mine >b; tr a-z A-Z")
    expected_config = submodule.get_output("config", "--list")
    files = dict.fromkeys([*names, "top/in/new/file", "new/file"], "new\n") | {"out/deleted": None}
    commit = library.commit(files)
    origin.commit({"lib": make_submodule(commit)})
    workspace.run_weir("sync", "--recurse-submodules")
    assert (submodule.path / "b").read_text() == "mine\n"
    assert submodule.resolve_revision("HEAD") == commit
    assert submodule.get_git_status() == [" M b"]
    assert submodule.get_output("config", "--list") == expected_config
    assert {str(path.relative_to(submodule.path)) for path in submodule.path.glob("*/**/file")} == {
        "top/file",
        "top/in/file",
        "top/in/new/file",
    }
    submodule.run("sparse-checkout", "disable")
    assert (submodule.path / "out/file").read_text() == "new\n"
    assert submodule.get_git_status() == [" M b"]


def test_a_forced_sync_without_clean_keeps_a_directory_at_a_removed_file(origin, library, kind):
    workspace = origin.clone("--recurse-submodules", *kind)
    origin.commit({"lib": make_submodule(library.commit({"file": None, "other": "2"}))})
    (workspace.path / "lib/file").unlink()
    (workspace.path / "lib/file").mkdir()
    (workspace.path / "lib/file/result").write_text("mine")
    workspace.run_weir("sync", "--force", "--recurse-submodules")
    assert (workspace.path / "lib/file/result").read_text() == "mine"
    assert (workspace.path / "lib/other").read_text() == "2"


def test_a_partial_submodule_of_another_server_is_updated(git, origin, library, tmp_path):
    mirror = git.clone(library.url, tmp_path / "mirror.git", "--mirror")
    mirror.run("config", "uploadpack.allowFilter", "true")
    origin.commit({".gitmodules": f'[submodule "lib"]\npath = lib\nurl = file://{mirror.path}\n'})
    workspace = origin.clone("--filter", "blob:none")
    workspace.run("config", "clone.filterSubmodules", "true")
    env = {"GIT_ALLOW_PROTOCOL": "file:http:weir"}
    workspace.run_weir("sync", "--recurse-submodules", env=env)
    assert list((workspace.path / ".git/modules/lib/objects/pack").glob("*.promisor"))
    origin.commit({"lib": make_submodule(library.commit({"file": "2", "a/new": "\0", "b": ""}))})
    mirror.run("fetch")
    workspace.run_weir("sync", "--recurse-submodules", env=env)
    assert (workspace.path / "lib/file").read_text() == "2"
    workspace.run_weir("verify", "--clean")

    submodule = Workspace(git, workspace.path / "lib")
    submodule.run("sparse-checkout", "set", "a")
    included_files = {f"a/{index}*{'x' * 200}": str(index) for index in range(10, 400)}
    origin.commit({"lib": make_submodule(library.commit(included_files | {"out/file": "3"}))})
    mirror.run("fetch")
    workspace.run_weir("sync", "--recurse-submodules", env=env)
    assert {name: (submodule.path / name).read_text() for name in included_files} == included_files
    objects = submodule.get_output("rev-list", "--objects", "--missing=print", "HEAD^{tree}")
    missing_ids = [line[1:] for line in objects.splitlines() if line.startswith("?")]
    assert missing_ids == [submodule.resolve_revision("HEAD:out/file")]


@pytest.mark.parametrize("end", [signal.SIGCONT, signal.SIGKILL], ids=["continued", "killed"])
def test_a_save_before_each_call_in_a_submodule_is_kept(origin, library, tmp_path, end):
    template = origin.clone("--recurse-submodules")
    origin.commit({"lib": make_submodule(library.commit({"file": None, "new": "2"}))})
    template.run_weir("fetch")
    arguments = ["sync", "--recurse-submodules"]
    recorded = shutil.copytree(template.path, tmp_path / "recorded", symlinks=True)
    calls = [path for name, path in record_calls(arguments, recorded) if name != "rename-from"]
    points = [index for index, path in enumerate(calls) if path.parent == recorded / "lib"]
    assert points
    for point in points:
        path = shutil.copytree(template.path, tmp_path / f"point-{point}", symlinks=True)
        process = subprocess.Popen(
            [get_binary_directory() / "weir", "-q", *arguments],
            cwd=path,
            env=make_environment(inject_faults(WEIR_STOP_AT=point)),
        )
        os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        for name in ("file", "new"):
            (path / "saving").write_text("mine")
            (path / "saving").rename(path / "lib" / name)
        process.send_signal(end)
        process.wait()
        run_weir(*arguments, cwd=path, check=False)
        assert (path / "lib/file").read_text() == (path / "lib/new").read_text() == "mine"
        run_weir(*arguments, "--force", "--clean", cwd=path)
        run_weir("verify", "--clean", cwd=path)


def test_an_interrupted_update_blocks_no_edit_in_another_submodule(git, origin, library):
    modules = "".join(
        f'[submodule "{name}"]\npath = {name}\nurl = {library.url}\n' for name in ("lib", "other")
    )
    commit = library.commit({".gitattributes": "*.up filter=upper\n"})
    gitlinks = dict.fromkeys(("lib", "other"), make_submodule(commit))
    origin.commit({".gitmodules": modules} | gitlinks)
    workspace = origin.clone("--recurse-submodules")
    submodule = Workspace(git, workspace.path / "lib")
    configure_driver(submodule, "false")
    origin.commit({"lib": make_submodule(library.commit({"a.up": "new\n"}))})
    assert workspace.run_weir("sync", "--recurse-submodules", check=False).returncode != 0
    configure_driver(submodule, "tr a-z A-Z")
    (workspace.path / "other/file").write_text("mine")
    (submodule.path / "file").write_text("")
    result = workspace.run_weir("sync", "--recurse-submodules", check=False)
    assert result.returncode == EXIT_CONFLICT and "may have damaged" in result.stderr
    submodule.run("restore", "file")
    workspace.run_weir("sync", "--recurse-submodules")
    assert (workspace.path / "other/file").read_text() == "mine"


def test_a_forced_sync_flushes_only_the_files_that_git_wrote(origin):
    origin.commit({"src/file": "old", "other/file": "same"})
    commit = origin.commit({"src/file": "new"})
    workspace = origin.clone()
    workspace.run("checkout", "HEAD~")
    workspace.run("checkout", "-")
    for expected_paths in ({workspace.path / "src/file"}, set()):
        calls = record_calls(["sync", "--force", commit], workspace.path)
        workspace.path.with_suffix(".log").unlink()
        assert {path for name, path in calls if path.name == "file"} == expected_paths
        assert all(("sync", path) in calls for path in expected_paths)


@pytest.mark.parametrize("content", [b"", bytes(300)], ids=["empty", "zeros"])
def test_a_damaged_configuration_is_restored(origin, kind, content):
    origin.commit({"in/file": "1", "out/file": "1"})
    workspace = origin.clone("--sparse-file", origin.write_sparse_file("in"), *kind)
    workspace.run("config", "branch.bypass.remote", "ssh://git@example.invalid/other")
    workspace.run_weir("status")
    expected_content = (get_git_directory(workspace) / "config").read_bytes()
    if kind:
        run_weir("unmount", workspace.path)
    next(workspace.path.glob(".*/config")).write_bytes(content)
    origin.commit({"in/file": "2"})
    assert "was restored" in workspace.run_weir("sync").stderr
    assert (get_git_directory(workspace) / "config").read_bytes() == expected_content
    assert (workspace.path / "in/file").read_text() == "2" and not (workspace.path / "out").exists()


@pytest.mark.parametrize("has_rebooted", [False, True])
def test_an_empty_worktree_configuration_is_damage_only_after_a_reboot(origin, has_rebooted):
    origin.commit({"file": "1"})
    workspace = origin.clone()
    workspace.run("config", "extensions.worktreeConfig", "true")
    workspace.run("config", "--worktree", "test.key", "value")
    workspace.run_weir("status")
    path = workspace.path / ".git/config.worktree"
    content = path.read_text()
    if has_rebooted:
        path.with_name("weir-saved-config.worktree").write_text("another-boot\n" + content)
    path.write_text("")
    workspace.run_weir("status")
    assert path.read_text() == (content if has_rebooted else "")


@pytest.mark.parametrize(
    "key, value",
    [
        ("http.extraHeader", "A: hunter2"),
        ("remote.b.url", "http://a:hunter2@b/c"),
        ("remote.b.url", "ftp://a:hunter2@b/c"),
        ("remote.b.proxy", "a:hunter2@b:1080"),
        ("credential.https://b.helper", "!echo password=hunter2"),
    ],
)
def test_no_backup_of_the_configuration_holds_a_credential(origin, key, value):
    origin.commit({"file": "1"})
    workspace = origin.clone()
    workspace.run("config", key, value)
    workspace.run_weir("status")
    workspace.run("config", "--unset", key)
    files = [path for path in (workspace.path / ".git").rglob("*") if path.is_file()]
    assert not [path for path in files if b"hunter2" in path.read_bytes()]


def test_a_configuration_with_credentials_is_restored_without_them(origin):
    origin.commit({"file": "1"})
    workspace = origin.clone()
    expected_lines = workspace.get_output("config", "--local", "--list").splitlines()
    path = workspace.path / ".git/config"
    with path.open("a") as file:
        file.write(
            "[http] extraHeader = A: \\\n hunter2\n lowSpeedTime = 9\n"
            '[url "https://a:hunter2@b/c"]\n insteadOf = d:\n'
            '[remote "b"] proxy = a:hunter2@b\n url = https://hunter2@b/c\n'
        )
    expected_lines += [
        "http.lowspeedtime=9",
        "url.https://b/c.insteadof=d:",
        "remote.b.url=https://b/c",
    ]
    workspace.run_weir("status")
    path.write_bytes(b"")
    origin.commit({"file": "2"})
    assert "add its credentials again" in workspace.run_weir("sync").stderr
    assert workspace.get_output("config", "--local", "--list").splitlines() == expected_lines
    assert "hunter2" not in path.read_text()
    assert (workspace.path / "file").read_text() == "2"


def close_all_descriptors(file):
    """mmap.mmap() keeps a duplicate of the descriptor."""
    file.close()
    for link in Path("/proc/self/fd").iterdir():
        if link.resolve() == Path(file.name):
            with open(os.devnull, "rb") as null:
                os.dup2(null.fileno(), int(link.name))


@needs_mounts
@pytest.mark.parametrize("writer", ["descriptor", "mapping"])
def test_a_writer_is_found_on_a_file_system_without_leases(origin, tmp_path, writer):
    origin.commit({"file": "old"})
    workspace = Workspace(origin.git, tmp_path / "disk/workspace")
    with mount("none", tmp_path / "disk", "-t", "ramfs"):
        # It reports no free space, so only a sync that removes files can run.
        shutil.copytree(origin.clone().path, workspace.path, symlinks=True)
        origin.commit({"file": None})
        with open(workspace.path / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            if writer == "descriptor":
                mapping.close()
            else:
                close_all_descriptors(file)
            result = workspace.run_weir("sync", check=False)
            assert result.returncode == EXIT_CONFLICT and "writing" in result.stderr
        with open(workspace.path / "file", "rb"):
            workspace.run_weir("sync")
        assert not (workspace.path / "file").exists()


@needs_mounts
@pytest.mark.parametrize("name", ["file", "a\rb\nc "])
def test_a_mapping_is_found_in_its_own_overlay(origin, tmp_path, name):
    origin.commit({name: "old"})
    (tmp_path / "upper").mkdir()
    (tmp_path / "scratch").mkdir()
    options = f"lowerdir={origin.clone().path},upperdir={tmp_path}/upper,workdir={tmp_path}/scratch"
    workspace = Workspace(origin.git, tmp_path / "merged")
    origin.commit({name: "new"})
    with (
        mount("overlay", workspace.path, "-t", "overlay", "-o", options),
        open(workspace.path / name, "r+b") as file,
        mmap.mmap(file.fileno(), 0),
    ):
        close_all_descriptors(file)
        result = workspace.run_weir("sync", check=False)
        assert result.returncode == EXIT_CONFLICT and "writing" in result.stderr


@pytest.mark.parametrize("command", ["clone", "sync"])
def test_a_save_during_a_first_checkout_is_kept(origin, tmp_path, command):
    path = tmp_path / "workspace"
    path.mkdir()
    if command == "sync":
        run_weir("clone", origin.url, path)
    origin.commit({".gitattributes": "*.up filter=upper\n", "a.up": "new\n", "b.up": "new\n"})
    smudge = "[ %f = b.up ] || echo mine >b.up; tr a-z A-Z"
    (tmp_path / "config").write_text(f'[filter "upper"]\nsmudge = "{smudge}"\n')
    arguments = ["clone", origin.url, "."] if command == "clone" else ["sync"]
    result = run_weir(*arguments, cwd=path, env={"GIT_CONFIG_GLOBAL": str(tmp_path / "config")})
    assert "b.up" in result.stderr
    assert (path / "a.up").read_text() == "NEW\n"
    assert (path / "b.up").read_text() == "mine\n"


@needs_mounts
def test_a_power_loss_after_git_config_leaves_a_working_workspace(origin, tmp_path):
    origin.commit({"file": "1"})
    disk, image, surviving_image = tmp_path / "disk", tmp_path / "before", tmp_path / "after"
    workspace = Workspace(origin.git, disk / "workspace")
    run_command(["mkfs.ext4", "-q", "-F", "-b", "4096", image, "32m"])
    with mount(image, disk, "-o", "loop,noauto_da_alloc"):
        run_weir("clone", origin.url, workspace.path)
        workspace.run("config", "test.key", "value")
        cut_power(disk, commits_journal=True)
    shutil.copyfile(image, surviving_image)
    with mount(surviving_image, disk, "-o", "loop"):
        origin.commit({"file": "2"})
        workspace.run_weir("sync")
        assert (workspace.path / "file").read_text() == "2"


@pytest.mark.parametrize("options", [("--bare",), ("--filter=blob:none",), ()])
def test_evict_spares_the_objects_that_a_full_clone_borrows(git, origin, tmp_path, options):
    for version in range(3):
        origin.commit({"file": f"{version}\n" * 1000})
    workspace = origin.clone("--filter", "blob:none")
    workspace.run_weir("hydrate", "--history")
    borrower = git.clone(origin.url, tmp_path / "a/b", "--reference", workspace.path, *options)
    if "--filter=blob:none" not in options:
        result = workspace.run_weir("evict", check=False)
        assert result.returncode == EXIT_CONFLICT and "a/b" in result.stderr
        borrower.run("repack", "-a", "-d")
        next(borrower.path.rglob("alternates")).unlink()
    assert workspace.get_json("evict")["blobs"] == 2
    borrower.run("log", "--patch")


@needs_mounts
def test_evict_frees_a_pack_of_small_blobs_on_a_full_disk(origin, tmp_path):
    origin.commit({"file": os.urandom(200_000).hex(), "kept": "1"})
    disk = tmp_path / "disk"
    workspace = Workspace(origin.git, disk / "workspace")
    run_command(["mkfs.ext4", "-q", "-F", "-m", "0", "-b", "4096", tmp_path / "image", "32m"])
    with mount(tmp_path / "image", disk, "-o", "loop"):
        run_weir("clone", "--filter", "blob:none", origin.url, workspace.path)
        for _ in range(2):
            origin.commit({"file": os.urandom(200_000).hex()})
            workspace.run_weir("sync")
        for index in range(3):
            run_command(["dd", "if=/dev/zero", f"of={disk}/{index}", "bs=1k"], check=False)
            run_command(["sync", "-f", disk])
        assert workspace.get_json("evict")["blobs"] == 2
        workspace.run_weir("verify", "--clean")


@pytest.mark.parametrize("options", [(), ("--clean-ignored",)])
def test_clean_removes_repositories_and_pipes_outside_the_profile(origin, kind, options):
    files = ["top/in/file", "out/sub/deep/file", "other/file", "logs/file"]
    origin.commit(dict.fromkeys(files, "1") | {"logs/.gitignore": "*.pipe\n"})
    workspace = origin.clone("--sparse-file", origin.write_sparse_file("top/in"), *kind)
    expected_paths = set(workspace.path.glob("[!.]*/**/*")) | {workspace.path / "top"}
    (workspace.path / "out/sub/deep").mkdir(parents=True)
    (workspace.path / "logs").mkdir()
    for name in ("top", "other", "out/sub"):
        run_command(["git", "init", "-q", workspace.path / name])
    for name in ("out/pipe", "logs/ignored.pipe"):
        os.mkfifo(workspace.path / name)
    if not options:
        expected_paths |= {workspace.path / "logs", workspace.path / "logs/ignored.pipe"}
    workspace.run_weir("sync", "--force", "--clean", *options)
    assert {*workspace.path.glob("[!.]*"), *workspace.path.glob("[!.]*/**/*")} == expected_paths
