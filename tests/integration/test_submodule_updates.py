"""Submodules in states that Git's own update loses or leaves wrong."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest
from support.fault_points import kill_after_trace_lines
from support.git import Git, find_git_program
from support.programs import run_command, run_weir
from support.workspaces import Origin, Workspace, make_link, make_submodule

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
    index_path = Path(submodule.get_output("rev-parse", "--absolute-git-dir")) / "index"
    shutil.rmtree(submodule.path)
    assert str(index_path) in get_conflict_message(workspace, "sync")
    index_path.unlink()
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
    for _ in range(2):
        workspace.run_weir("sync", "--force", "--clean", *selection)
        assert not (workspace.path / "art").exists()
        (workspace.path / "art").mkdir()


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


@pytest.fixture
def successor(git, cluster, tmp_path):
    """A repository that shares no commit with `library`."""
    (tmp_path / "successor").mkdir()
    return Origin(git, tmp_path / "successor", cluster.get_url(cluster.create_repository()))


@pytest.mark.parametrize("options", [(), ("--force",)], ids=["unforced", "forced"])
@pytest.mark.parametrize("was_removed", [False, True])
def test_a_sync_follows_a_new_url(origin, workspace, submodule, successor, options, was_removed):
    submodule.run("branch", "mine")
    if was_removed:
        origin.commit({".gitmodules": None, "lib": None})
        workspace.run_weir("sync", "--force")
    gitlink = make_submodule(successor.commit({"file": "successor"}))
    origin.commit({".gitmodules": format_module("lib", "lib", successor.url), "lib": gitlink})
    workspace.run_weir("sync", *options)
    assert (submodule.path / "file").read_text() == "successor"
    assert submodule.get_output("remote", "get-url", "origin") == successor.url
    assert submodule.get_output("show", "mine:file") == "1"


def test_a_sync_follows_a_new_name_with_a_new_url(origin, workspace, submodule, successor):
    gitlink = make_submodule(successor.commit({"file": "successor"}))
    origin.commit({".gitmodules": format_module("renamed", "lib", successor.url), "lib": gitlink})
    workspace.run_weir("sync", "--recurse-submodules")
    assert (submodule.path / "file").read_text() == "successor"


def test_a_failed_sync_keeps_the_users_url(origin, workspace, submodule, successor):
    workspace.run("config", "submodule.lib.url", successor.url)
    submodule.run("remote", "set-url", "origin", successor.url)
    origin.commit({"lib": make_submodule("1" * 40)})
    get_conflict_message(workspace, "sync")
    assert workspace.get_output("config", "submodule.lib.url") == successor.url
    assert submodule.get_output("remote", "get-url", "origin") == successor.url


def test_a_forced_sync_resets_an_inactive_submodule(workspace, submodule):
    workspace.run("config", "submodule.lib.active", "false")
    (submodule.path / "file").write_text("edited")
    workspace.run_weir("sync", "--force")
    assert (submodule.path / "file").read_text() == "1"
    assert workspace.get_output("config", "submodule.lib.active") == "false"


def test_a_forced_sync_resets_a_submodule_with_a_split_index(workspace, submodule):
    expected_mode = (submodule.path / "file").stat().st_mode
    submodule.run("config", "core.splitIndex", "true")
    submodule.run("update-index", "--split-index")
    (submodule.path / "file").chmod(0o400)
    os.mkfifo(submodule.path / "pipe")
    workspace.run_weir("sync", "--force", "--clean")
    assert sorted(os.listdir(submodule.path)) == [".git", "file"]
    assert (submodule.path / "file").stat().st_mode == expected_mode


def test_clean_empties_a_gitlink_that_is_not_listed(origin, workspace, submodule):
    origin.commit({".gitmodules": None})
    workspace.run_weir("sync", "--force", "--clean")
    assert os.listdir(submodule.path) == []


def test_a_forced_sync_populates_a_directory_with_an_ignored_file(origin, library, kind):
    origin.commit({"lib": make_submodule(library.commit({".gitignore": "*.o"}))})
    workspace = origin.clone(*kind)
    (workspace.path / "lib/main.o").write_text("output")
    workspace.run_weir("sync", "--force", "--clean", "--recurse-submodules")
    assert sorted(os.listdir(workspace.path / "lib")) == [".git", ".gitignore", "file", "main.o"]


def test_a_file_does_not_replace_an_edited_nested_submodule(origin, library, workspace):
    inner = make_submodule(library.source.resolve_revision("main"))
    modules = format_module("inner", "inner", library.url)
    origin.commit({"lib": make_submodule(library.commit({".gitmodules": modules, "inner": inner}))})
    workspace.run_weir("sync", "--recurse-submodules")
    (workspace.path / "lib/inner/file").write_text("edited")
    origin.commit({"lib": make_submodule(library.commit({".gitmodules": None, "inner": "file"}))})
    assert "lib/inner" in get_conflict_message(workspace, "sync")
    assert (workspace.path / "lib/inner/file").read_text() == "edited"


def test_a_forced_sync_keeps_the_repository_that_it_replaces(workspace, submodule):
    git_directory = Path(submodule.get_output("rev-parse", "--absolute-git-dir"))
    commit = submodule.commit_files({"file": "mine"})
    (git_directory / "HEAD").write_text("")
    get_conflict_message(workspace, "sync")
    assert "weir-replaced-submodules" in workspace.run_weir("sync", "--force").stderr
    assert (submodule.path / "file").read_text() == "1"
    assert list(git_directory.parents[1].glob(f"weir-replaced-submodules/*/objects/*/{commit[2:]}"))


@pytest.mark.parametrize("has_edit", [False, True])
def test_a_clone_that_is_killed_in_a_submodule_resumes(origin, library, kind, tmp_path, has_edit):
    files = {".gitattributes": "z filter=kill", "a": "complete", "b": "truncated", "z": "last"}
    origin.commit({"lib": make_submodule(library.commit(files))})
    origin.clone(*kind, name="starts-the-daemon")
    (tmp_path / "config").write_text('[filter "kill"]\nsmudge = kill -KILL 0\n')
    root = tmp_path / "workspace"
    command = ["weir", "clone", "--recurse-submodules", *kind, origin.url, root]
    environment = {"GIT_CONFIG_GLOBAL": str(tmp_path / "config")}
    assert run_command(["setsid", "--wait", *command], env=environment, check=False).returncode != 0
    assert not (root / "lib/z").exists()
    (root / "lib/b").write_text("edited" if has_edit else "trunc")
    assert run_command(command, check=False).returncode == (3 if has_edit else 0)
    if has_edit:
        assert (root / "lib/b").read_text() == "edited"
        (root / "lib/b").unlink()
        run_command(command)
    assert (root / "lib/b").read_text() == "truncated"
    run_weir("verify", "--clean", cwd=root)
    assert "already exists" in run_command(command, check=False).stderr


@pytest.mark.parametrize("line_count", range(1, 60, 4))
def test_a_clone_resumes_after_a_kill_at_any_git_command(origin, library, tmp_path, line_count):
    arguments = ["clone", "--recurse-submodules", origin.url, "workspace"]
    kill_after_trace_lines(arguments, tmp_path, tmp_path / "trace", line_count)
    root = tmp_path / "workspace"
    if not root.exists() or (root / ".git/weir-unfinished-clone").exists():
        run_weir(*arguments, cwd=tmp_path)
    assert (root / "lib/file").read_text() == "1"
    run_weir("verify", "--clean", cwd=root)


def test_a_clone_resumes_after_git_was_killed_in_a_change_of_the_configuration(
    origin, library, tmp_path
):
    arguments = ["clone", "--recurse-submodules", origin.url, "workspace"]
    kill_after_trace_lines(arguments, tmp_path, tmp_path / "trace", 13)
    root = tmp_path / "workspace"
    assert (root / ".git/weir-unfinished-clone").exists()
    (root / ".git/config.lock").touch()
    run_weir(*arguments, cwd=tmp_path)
    assert (root / "lib/file").read_text() == "1"


def fail_clone_in_submodule(origin, library, tmp_path, *options):
    """Returns the resumable workspace, and the arguments with which its clone now succeeds."""
    origin.commit({".gitmodules": format_module("lib", "lib", library.url + "-absent")})
    arguments = ["clone", "--recurse-submodules", *options, origin.url, "workspace"]
    assert run_weir(*arguments, cwd=tmp_path, check=False).returncode == 3
    workspace = Workspace(library.git, tmp_path / "workspace")
    workspace.run("config", "submodule.lib.url", library.url)
    return workspace, arguments


def test_a_resumed_clone_keeps_the_ref_lock_of_a_running_git(origin, library, tmp_path, kind):
    workspace, arguments = fail_clone_in_submodule(origin, library, tmp_path, *kind)
    commit = workspace.resolve_revision()
    with subprocess.Popen(
        ["git", "update-ref", "--stdin"],
        cwd=workspace.path,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as process:
        process.stdin.write(f"start\ncreate refs/heads/topic {commit}\nprepare\n")
        process.stdin.flush()
        assert [process.stdout.readline() for _ in range(2)] == ["start: ok\n", "prepare: ok\n"]
        run_weir(*arguments, cwd=tmp_path)
        assert process.communicate("commit\n")[0] == "commit: ok\n"
    assert workspace.resolve_revision("topic") == commit


def test_a_clone_resumes_beside_a_git_process_that_takes_no_lock(origin, library, tmp_path):
    workspace, arguments = fail_clone_in_submodule(origin, library, tmp_path)
    (workspace.path / ".git/config.lock").touch()
    with subprocess.Popen(
        ["git", "cat-file", "--batch-check"], cwd=workspace.path, stdin=subprocess.PIPE
    ):
        run_weir(*arguments, cwd=tmp_path)
    assert (workspace.path / "lib/file").read_text() == "1"


@pytest.mark.parametrize("is_sparse", [False, True])
def test_a_forced_sync_clears_assume_unchanged_bits(
    origin, library, workspace, submodule, is_sparse
):
    origin.commit({"lib": make_submodule(library.commit({"edited": "1", "kept": "1"}))})
    workspace.run_weir("sync", "--force")
    if is_sparse:
        submodule.run("sparse-checkout", "set", "absent")
    submodule.run("update-index", "--assume-unchanged", "file", "edited", "kept")
    for name in ["file", "edited"]:
        (submodule.path / name).write_text("edit")
    origin.commit({"lib": make_submodule(library.commit({"file": "2"}))})
    workspace.run_weir("sync", "--force")
    assert [(submodule.path / name).read_text() for name in ["file", "edited"]] == ["2", "1"]
    assert submodule.get_output("ls-files", "-v").splitlines() == ["H edited", "H file", "H kept"]


def test_a_resumed_clone_keeps_a_profile_that_the_user_has_changed(origin, library, tmp_path, kind):
    origin.commit({"inside/file": "1", "outside/file": "1"})
    workspace, arguments = fail_clone_in_submodule(origin, library, tmp_path, *kind)
    workspace.run_weir("sync", "--sparse-file", origin.write_sparse_file("inside"))
    run_weir(*arguments, cwd=tmp_path)
    assert (workspace.path / "inside/file").exists()
    assert not (workspace.path / "outside").exists()


@pytest.mark.parametrize("version", ["packaged", "newest"])
def test_a_copy_of_a_mount_cannot_reach_a_submodule_that_git_initialized(origin, library, version):
    git = Git(str(find_git_program(version)))
    workspace = Workspace(git, origin.clone("--virtual").path)
    workspace.run("submodule", "update", "--init")
    (workspace.path / "lib/file").write_text("edited")
    copy = workspace.path.with_name("copy")
    run_command(["cp", "-a", workspace.path, copy])
    assert git.run("-C", copy / "lib", "reset", "--hard", check=False).returncode == 128
    assert (workspace.path / "lib/file").read_text() == "edited"
    workspace.run("mv", "lib", "moved")
    assert "-parent/" in (workspace.path / "moved/.git").read_text()
    assert workspace.get_output("-C", "moved", "diff", "--name-only") == "file"


@pytest.mark.parametrize("path", ["art/lib", "art/lib/file"])
def test_clean_removes_a_submodule_that_files_replace_outside_the_profile(
    origin, library, kind, path
):
    gitlink = make_submodule(library.source.resolve_revision("main"))
    modules = format_module("lib", "art/lib", library.url)
    origin.commit({".gitmodules": modules, "lib": None, "art/lib": gitlink, "src/file": "1"})
    workspace = origin.clone("--recurse-submodules", *kind)
    workspace.run_weir("sync", "--sparse-file", origin.write_sparse_file("src"))
    origin.commit({".gitmodules": None, "art": None, path: "plain"})
    workspace.run_weir("sync", check=False)
    workspace.run_weir("sync", "--force", "--clean")
    assert not (workspace.path / "art/lib").exists()


def test_plain_files_do_not_enter_a_removed_submodule(origin, workspace):
    origin.commit({".gitmodules": None, "lib": None})
    workspace.run_weir("sync")
    origin.commit({"lib/file": "1"})
    assert "delete that directory" in get_conflict_message(workspace, "sync")
