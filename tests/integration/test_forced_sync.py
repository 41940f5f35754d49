"""`weir sync --force`, and submodules."""

import os
import shutil

import pytest
from support.disks import cut_power, mount, needs_mounts
from support.fault_points import record_calls
from support.programs import run_command, run_weir
from support.workspaces import Workspace, make_executable, make_submodule


def test_a_forced_sync_ends_at_the_servers_value_from_any_state(origin):
    base = origin.commit({"file": "base", ".gitignore": "*.o\n"})
    origin.commit({"file": "topic"}, branch="topic", parent=base)
    origin.commit({"file": "main"})
    workspace = origin.clone("--branch", "topic")
    local = workspace.commit_files({"mine": "1"})
    workspace.run("rebase", "origin/main", check=False)
    for name in ["untracked", "output.o"]:
        (workspace.path / name).write_text("1")
    for name in ["HEAD", "index", "config", "packed-refs", "refs/heads/topic"]:
        (workspace.path / f".git/{name}.lock").touch()
    origin.commit({"file": "rewritten"}, branch="topic", parent=base)

    assert workspace.get_json("sync", "--force", "topic")["branch"] == "topic"
    assert workspace.get_git_status() == ["?? untracked"]
    assert workspace.resolve_revision("topic@{1}") == local
    assert not list((workspace.path / ".git").rglob("*.lock"))
    origin.push(f"+{base}:refs/heads/topic")
    workspace.run_weir("sync", "--force", "--clean")
    (workspace.path / "output.o").unlink()
    origin.check_workspace(workspace, base)


def test_a_forced_sync_refuses_what_the_server_lacks(origin):
    origin.commit({"file": "1"})
    origin.push("main:refs/heads/topic")
    workspace = origin.clone("--branch", "topic")
    local = workspace.commit_files({"file": "mine"})
    workspace.run("tag", "mine")
    origin.push(":topic")
    for revision in ["topic", "origin/topic", "mine", local, local[:10], "HEAD", "1" * 40]:
        assert workspace.run_weir("sync", "--force", revision, check=False).returncode == 4
    assert workspace.resolve_revision() == local
    assert workspace.run_weir("sync", "--clean", check=False).returncode == 2


@pytest.mark.parametrize("old_name, new_name", [("team", "team/a"), ("team/a", "team")])
def test_a_branch_that_replaces_its_directory_or_the_reverse(origin, old_name, new_name):
    first = origin.commit({"file": "1"})
    origin.push(f"main:refs/heads/{old_name}")
    workspace = origin.clone("--branch", old_name)
    origin.push(f":{old_name}")
    second = origin.commit({"file": "2"}, branch=new_name, parent=first)
    result = workspace.run_weir("sync", new_name, check=False)
    assert result.returncode == 3 and f"'refs/heads/{old_name}' cannot both" in result.stderr
    origin.check_workspace(workspace, first)
    assert workspace.resolve_revision(f"origin/{new_name}") == second
    assert workspace.get_json("sync", "--force", new_name)["branch"] == new_name
    origin.check_workspace(workspace, second)


def test_a_forced_sync_replaces_a_ref_that_a_power_loss_emptied(origin):
    origin.commit({"old": "1"})
    workspace = origin.clone()
    (workspace.path / ".git/refs/heads/main").write_text("")
    origin.commit({"old": None, "new": "2"})
    workspace.run_weir("sync", "--force", "main")
    origin.check_workspace(workspace, "main")


def test_submodules_follow_the_option_and_the_setting(origin, library):
    workspace = origin.clone("--recurse-submodules")
    plain = origin.clone(name="plain")
    assert (workspace.path / "lib/file").read_text() == "1"
    origin.commit({"lib": make_submodule(library.commit({"file": "2"}))})
    workspace.run_weir("sync")
    assert (workspace.path / "lib/file").read_text() == "1"
    workspace.run("config", "submodule.recurse", "true")
    workspace.run_weir("sync", "--no-recurse-submodules")
    assert (workspace.path / "lib/file").read_text() == "1"
    workspace.run_weir("sync")
    assert (workspace.path / "lib/file").read_text() == "2"

    plain.run_weir("sync", "--force")
    assert not (plain.path / "lib/file").exists()
    plain.run_weir("sync", "--recurse-submodules")
    assert (plain.path / "lib/file").read_text() == "2"


def test_the_filter_can_apply_to_submodules(origin, library, tmp_path):
    (tmp_path / "config").write_text("[clone]\nfilterSubmodules = true\n")
    env = {"GIT_CONFIG_GLOBAL": str(tmp_path / "config")}
    workspace = origin.clone("--recurse-submodules", env=env)
    key = "remote.origin.partialCloneFilter"
    assert workspace.get_output("-C", "lib", "config", key) == "blob:none"


def test_a_forced_sync_resets_and_replaces_submodules(origin, library):
    workspace = origin.clone("--recurse-submodules")
    for name in ["lib/file", "lib/untracked", ".git/modules/lib/index.lock"]:
        (workspace.path / name).write_text("edited")
    workspace.run_weir("sync", "--force", "--clean", "main")
    assert workspace.get_git_status() == []
    (workspace.path / "lib/.gitignore").write_text("*\n")
    workspace.run_weir("sync", "--force", "--clean", "--clean-ignored", "main")
    assert not (workspace.path / "lib/.gitignore").exists()
    origin.commit({".gitmodules": None, "lib": None, "lib/file": "vendored"})
    workspace.run_weir("sync", "--force", "--clean", "main")
    origin.check_workspace(workspace, "main")


@pytest.mark.parametrize("options", [(), ("--virtual",)])
@pytest.mark.parametrize("directory", ["lib", "lib/lib"])
def test_a_sync_keeps_an_ignored_file_in_a_submodule(origin, library, daemon, options, directory):
    def commit_library(files):
        """The library has an earlier commit of its own as a submodule."""
        inner = make_submodule(library.commit({**files, ".gitmodules": None, "lib": None}))
        modules = f'[submodule "lib"]\npath = lib\nurl = {library.url}\n'
        outer = make_submodule(library.commit({".gitmodules": modules, "lib": inner}))
        origin.commit({"lib": outer})

    commit_library({".gitignore": "settings\n"})
    workspace = origin.clone("--recurse-submodules", *options)
    path = workspace.path / directory / "settings"
    path.write_text("local")
    commit_library({"settings": "tracked"})
    result = workspace.run_weir("sync", "--recurse-submodules", check=False)
    assert result.returncode == 3 and "settings" in result.stderr
    assert path.read_text() == "local"
    path.unlink()
    workspace.run_weir("sync", "--recurse-submodules")
    assert path.read_text() == "tracked"
    workspace.run_weir("verify", "--clean")


@pytest.mark.parametrize("options", [(), ("--virtual",)])
def test_a_sync_keeps_a_file_in_an_unpopulated_submodule(origin, library, daemon, options):
    workspace = origin.clone("--recurse-submodules", *options)
    workspace.run("submodule", "deinit", "lib")
    path = workspace.path / "lib/file"
    path.write_text("local")
    result = workspace.run_weir("sync", "--recurse-submodules", check=False)
    assert result.returncode == 3 and path.read_text() == "local"
    path.unlink()
    workspace.run_weir("sync", "--recurse-submodules")
    assert path.read_text() == "1"


@pytest.mark.parametrize("kind", [(), ("--virtual",)])
@pytest.mark.parametrize("options", [(), ("--recurse-submodules",)])
def test_clean_empties_an_unpopulated_submodule(origin, library, daemon, kind, options):
    origin.commit({".gitignore": "*.o\n"})
    workspace = origin.clone(*kind)
    for name in ("untracked", "main.o"):
        (workspace.path / "lib" / name).write_text("1")
    os.mkfifo(workspace.path / "lib/pipe")
    workspace.run_weir("sync", "--force", "--clean")
    assert os.listdir(workspace.path / "lib") == ["main.o"]
    workspace.run_weir("sync", "--force", "--clean", "--clean-ignored", *options)
    assert sorted(os.listdir(workspace.path / "lib")) == ([".git", "file"] if options else [])
    workspace.run_weir("verify", "--clean")


def test_a_forced_sync_gives_submodules_the_files_of_a_fresh_clone(origin, library):
    modules = f'[submodule "lib"]\npath = lib\nurl = {library.url}\n'
    skipped = f'[submodule "skipped"]\npath = skipped\nurl = {library.url}\nupdate = none\n'
    gitlink = make_submodule(library.commit({"src/file": "1"}))
    origin.commit({".gitmodules": modules + skipped, "lib": gitlink, "skipped": gitlink})
    workspace = origin.clone("--recurse-submodules")
    expected_modes = read_modes(workspace.path)
    (workspace.path / "lib/src/file").chmod(0o400)
    (workspace.path / "lib/src").chmod(0o700)
    os.mkfifo(workspace.path / "lib/pipe")
    workspace.run_weir("sync", "--force", "--clean", "--recurse-submodules")
    assert read_modes(workspace.path) == expected_modes
    workspace.run("-C", "lib", "update-index", "--split-index")
    (workspace.path / "lib/untracked").touch()
    workspace.run_weir("sync", "--force", "--clean")
    assert read_modes(workspace.path) == expected_modes


def commit_submodule_move(origin, library, branch):
    modules = f'[submodule "lib"]\npath = a/lib\nurl = {library.url}\n'
    gitlink = make_submodule(library.commit({"file": "moved"}))
    files = {".gitmodules": modules, "lib": None, "a/lib": gitlink, "b/file": "1"}
    origin.commit(files, branch, parent=origin.source.resolve_revision("main"))


def test_a_forced_sync_follows_a_moved_submodule(origin, library):
    workspace = origin.clone("--recurse-submodules")
    commit_submodule_move(origin, library, "moved")
    for branch in ("moved", "main"):
        workspace.run_weir("sync", "--recurse-submodules", branch, check=False)
    workspace.run_weir("sync", "--force", "--clean", "moved")
    assert (workspace.path / "a/lib/file").read_text() == "moved"
    workspace.run_weir("verify", "--clean")


def test_verify_finds_an_edited_submodule_outside_the_profile(origin, library):
    commit_submodule_move(origin, library, "main")
    workspace = origin.clone("--recurse-submodules")
    workspace.run_weir("profile", "switch", "-d", "b")
    workspace.run_weir("verify", "--clean")
    (workspace.path / "a/lib/file").write_text("edited")
    result = workspace.run_weir("verify", "--clean", check=False)
    assert result.returncode == 3 and "a/lib/file" in result.stderr


def test_a_forced_sync_enters_only_the_submodules_of_the_working_tree(origin, library, tmp_path):
    neighbor = origin.git.init(tmp_path / "neighbor")
    (neighbor.path / ".gitattributes").touch()
    workspace = origin.clone("--recurse-submodules")
    modules = (workspace.path / ".gitmodules").read_text()
    origin.commit({".gitmodules": modules + '[submodule "other"]\npath = ../neighbor\n'})
    workspace.run_weir("sync", "--force", "--clean")
    assert (neighbor.path / ".gitattributes").exists()
    origin.commit({"unlisted": make_submodule(library.commit({"file": "2"}))})
    workspace.run_weir("sync", "--force")
    workspace.run_weir("sync", "--force", "--clean")


def test_a_sync_follows_the_update_setting_of_a_submodule(origin, library):
    workspace = origin.clone("--recurse-submodules")
    workspace.run("config", "submodule.lib.update", "none")
    origin.commit({"lib": make_submodule(library.commit({"file": "2"}))})
    workspace.run_weir("sync", "--recurse-submodules")
    assert (workspace.path / "lib/file").read_text() == "1"


@pytest.mark.parametrize("state", ["skip_worktree", "damaged_index", "attributes", "interrupted"])
def test_a_forced_sync_writes_the_files_of_a_submodule_from_any_state(origin, library, state):
    origin.commit({"lib": make_submodule(library.commit({"file": "1\n"}))})
    workspace = origin.clone("--recurse-submodules")
    submodule = Workspace(origin.git, workspace.path / "lib")
    path = submodule.path / "file"
    os.utime(path, (1, 1))
    submodule.run("config", "core.trustCtime", "false")
    submodule.run("update-index", "--refresh")
    path.write_text("2\n")
    if state == "skip_worktree":
        submodule.run("update-index", "--skip-worktree", "file")
    elif state == "damaged_index":
        (workspace.path / ".git/modules/lib/index").write_text("")
    elif state == "attributes":
        (submodule.path / ".gitattributes").write_text("* eol=crlf\n")
    else:
        os.utime(path, (1, 1))
        assert submodule.get_git_status() == []
        (workspace.path / ".git/weir-submodules-unflushed").touch()
    workspace.run_weir("sync", "--force", "--clean")
    assert path.read_bytes() == b"1\n"
    os.utime(path, (2, 2))
    submodule.run("update-index", "--refresh")
    workspace.run_weir("sync", "--force", "--clean")
    assert path.stat().st_mtime == 2


def test_what_git_writes_for_a_command_is_flushed(origin, library):
    workspace = origin.clone()
    git_directory = workspace.path / ".git"
    for arguments in (["sync", "--recurse-submodules"], ["sync", "--force"], ["push", "-u"]):
        calls = record_calls(arguments, workspace.path)
        workspace.path.with_suffix(".log").unlink()
        assert ("sync", git_directory / "config") in calls
        if arguments[0] == "sync":
            marker_position = calls.index(("remove", git_directory / "weir-submodules-unflushed"))
            assert calls[marker_position - 1][0] == "syncfs"


@needs_mounts
@pytest.mark.parametrize("options", [(), ("--force",), ("--force", "--no-flush")])
def test_submodules_survive_a_power_loss_on_ext4(origin, library, tmp_path, options):
    disk, image, surviving_image = tmp_path / "disk", tmp_path / "before", tmp_path / "after"
    workspace = Workspace(origin.git, disk / "workspace")
    run_command(["mkfs.ext4", "-q", "-F", "-b", "4096", image, "32m"])
    with mount(image, disk, "-o", "loop"):
        run_weir("clone", "--recurse-submodules", origin.url, workspace.path)
        origin.commit({"lib": make_submodule(library.commit({"file": "2"}))})
        workspace.run_weir("sync", "--recurse-submodules", *options)
        cut_power(disk, commits_journal=True)
    shutil.copyfile(image, surviving_image)
    with mount(surviving_image, disk, "-o", "loop"):
        assert (workspace.path / "lib/file").read_text() == "2"
        workspace.run_weir("sync", "--force")
        workspace.run_weir("verify", "--clean")


def test_a_forced_sync_ignores_untracked_attributes(origin):
    origin.commit({"src/changed": "1\n", "src/edited": "1\n"})
    workspace = origin.clone()
    (workspace.path / "src/.gitattributes").write_text("* eol=crlf\n")
    (workspace.path / "src/edited").write_bytes(b"1\r\n")
    origin.commit({"src/changed": "2\n"})
    workspace.run_weir("sync", "--force", "--clean")
    assert (workspace.path / "src/changed").read_bytes() == b"2\n"
    assert (workspace.path / "src/edited").read_bytes() == b"1\n"


@pytest.mark.parametrize("command", ["status", "verify"])
def test_a_changed_submodule_is_a_local_change(origin, library, command):
    workspace = origin.clone("--recurse-submodules")

    def list_modified_paths():
        return workspace.get_json(command)["changes"]["modified"]

    (workspace.path / "lib/untracked").write_text("1")
    assert list_modified_paths() == []
    (workspace.path / "lib/file").write_text("edited")
    assert list_modified_paths() == ["lib"]
    workspace.run("-C", "lib", "commit", "-qam", "Edit")
    assert list_modified_paths() == ["lib"]


def test_clean_keeps_an_output_directory_in_a_submodule(origin, library, daemon):
    workspace = origin.clone("--virtual", "--recurse-submodules")
    workspace.run("config", "weir.outputDirectory", "lib/build")
    workspace.run_weir("mount")
    (workspace.path / "lib/build/main.o").write_text("output")
    workspace.run_weir("sync", "--force", "--clean")
    assert (workspace.path / "lib/build/main.o").read_text() == "output"


def test_clone_with_an_output_directory_in_a_submodule(origin, library, daemon):
    workspace = origin.clone("--virtual", "--recurse-submodules", "--output-directory=lib/build")
    assert (workspace.path / "lib/file").read_text() == "1"
    (workspace.path / "lib/build/main.o").write_text("output")
    assert workspace.get_git_status() == []


def test_submodule_follows_the_rename_of_its_virtual_workspace(origin, library, daemon, git):
    workspace = origin.clone("--virtual", "--recurse-submodules")
    (workspace.path / "lib/file").write_text("to discard")
    run_weir("unmount", workspace.path)
    moved = Workspace(git, workspace.path.rename(workspace.path.with_name("moved")))
    successor = origin.clone("--virtual", "--recurse-submodules")
    (successor.path / "lib/file").write_text("to keep")
    run_weir("mount", moved.path)
    moved.run("-C", "lib", "reset", "--hard")
    assert (successor.path / "lib/file").read_text() == "to keep"
    assert (moved.path / "lib/file").read_text() == "1"


def test_submodule_in_a_copy_of_a_mount_has_no_repository(origin, library, daemon, git, tmp_path):
    workspace = origin.clone("--virtual", "--recurse-submodules")
    (workspace.path / "lib/file").write_text("edit")
    run_command(["cp", "-a", workspace.path, tmp_path / "copy"])
    assert git.run("-C", tmp_path / "copy/lib", "reset", "--hard", check=False).returncode == 128
    assert (workspace.path / "lib/file").read_text() == "edit"
    assert workspace.get_git_status() == [" M lib"]


def read_modes(root):
    paths = (path.relative_to(root) for path in root.rglob("*"))
    return {str(path): (root / path).lstat().st_mode for path in paths if path.parts[0] != ".git"}


@pytest.mark.parametrize("options", [[], ["--virtual"]], ids=["real", "virtual"])
def test_a_forced_sync_resets_permissions(origin, daemon, options):
    origin.commit({"a/b/file": "1", "a/tool": make_executable("1"), "saved": "1"})
    workspace = origin.clone(*options)
    expected_modes = read_modes(workspace.path)
    (workspace.path / "saved").write_text("1")
    modes = {"a/b/file": 0o400, "a/tool": 0o4700, "saved": 0o666, "a/b": 0o555, "a": 0o700}
    for path, mode in {**modes, ".": 0o700}.items():
        (workspace.path / path).chmod(mode)
    assert workspace.get_git_status() == []
    workspace.run_weir("sync", "--force")
    assert read_modes(workspace.path) == expected_modes
    assert workspace.path.stat().st_mode & 0o777 == 0o700
    origin.check_workspace(workspace, "main")


@pytest.mark.parametrize("options", [[], ["--virtual"]], ids=["real", "virtual"])
def test_converted_lockable_file_is_read_only(origin, daemon, options):
    origin.commit({".gitattributes": "*.map lockable eol=crlf", "level.map": "1\n"})
    assert (origin.clone(*options).path / "level.map").stat().st_mode & 0o222 == 0


@pytest.mark.parametrize("options", [[], ["--virtual"]], ids=["real", "virtual"])
def test_clean_removes_what_git_does_not_list(origin, library, daemon, options):
    origin.commit({"a/b/file": "1", ".gitignore": "*.o\ncache/\n"})
    workspace = origin.clone("--recurse-submodules", *options)
    root = workspace.path
    workspace.run("init", "-q", "cache")
    (root / "mixed").mkdir()
    (root / "mixed/main.o").write_text("output")
    for path in ("cache/pipe", "a/pipe.o"):
        os.mkfifo(root / path)
    expected_modes = read_modes(root)
    for path in ("pipe", "a/b/pipe", "mixed/pipe"):
        os.mkfifo(root / path)
    workspace.run("init", "-q", "a/b")
    (root / "a/.git").write_text("gitdir: elsewhere\n")
    workspace.run_weir("sync", "--force", "--clean")
    assert read_modes(root) == expected_modes
    workspace.run_weir("sync", "--force", "--clean", "--clean-ignored")
    fresh = origin.clone("--recurse-submodules", *options, name="fresh")
    assert read_modes(root) == read_modes(fresh.path)


@pytest.mark.parametrize("options", [[], ["--force"]], ids=["unforced", "forced"])
def test_a_new_branch_does_not_hide_a_tag_or_a_remote_tracking_ref(origin, options):
    release = origin.commit({"file": "release"})
    workspace = origin.clone()
    workspace.run("push", "origin", f"{release}:refs/tags/v1")
    other = workspace.commit_files({"file": "other"})
    for name, full_name in [("v1", "refs/tags/v1"), ("origin/main", "refs/heads/main")]:
        workspace.run("push", "origin", f"{other}:refs/heads/{name}")
        result = run_weir("sync", *options, name, cwd=workspace.path, check=False)
        assert result.returncode == 2 and full_name in result.stderr
    workspace.run_weir("sync", *options, "refs/tags/v1")
    assert workspace.resolve_revision("HEAD") == release


def run_without_capabilities(workspace, *arguments, **options):
    """Runs `weir` so that permission bits apply, even to root."""
    launcher = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
    command = [*(launcher if os.geteuid() == 0 else []), "weir", *arguments]
    return run_command(command, workspace.path, **options)


@pytest.mark.parametrize("path, exit_code", [("a/outer/inner", 3), ("a/outer/ignored", 0)])
def test_verify_clean_reports_directories_that_git_cannot_read(origin, path, exit_code):
    origin.commit({"a/file": "1", ".gitignore": "ignored/\n"})
    workspace = origin.clone()
    (workspace.path / path).mkdir(parents=True)
    (workspace.path / path / "untracked").write_text("1")
    (workspace.path / path).chmod(0)
    result = run_without_capabilities(workspace, "verify", "--clean", check=False)
    assert result.returncode == exit_code, result.stderr
    assert (f"no access: {path}/" in result.stderr) == (exit_code == 3)


def test_forced_sync_replaces_a_large_file_that_cannot_be_read(origin):
    content = bytes(9 << 20)
    origin.commit({"large": content})
    agent = origin.clone("--agent")
    commit = origin.commit({"large": content + b"more"})
    (agent.path / "large").chmod(0)
    run_without_capabilities(agent, "sync", "--force", commit)
    origin.check_workspace(agent, commit)


def test_forced_sync_replaces_unreadable_files_whose_permissions_it_keeps(origin):
    commit = origin.commit({".gitattributes": "art lockable\n", "art": "art", "linked": "text"})
    workspace = origin.clone()
    os.link(workspace.path / "linked", origin.directory / "link")
    for name in ("art", "linked"):
        (workspace.path / name).chmod(0)
    run_without_capabilities(workspace, "sync", "--force", commit)
    run_without_capabilities(workspace, "verify", "--clean")


@pytest.mark.parametrize("mode", [0o555, 0])
def test_forced_sync_enters_the_directories_that_a_job_has_closed(origin, mode):
    origin.commit({"src/file": "1", "art/deep/file": "art"})
    agent = origin.clone("--agent", "--sparse-file", origin.write_sparse_file("src"))
    commit = origin.commit({"src/generated/deep/file": "2"})
    for directory in ("src/generated", "art"):
        (agent.path / directory / "deep").mkdir(parents=True)
        (agent.path / directory / "deep/file").write_text("a job's output")
        (agent.path / directory / "deep").chmod(mode)
        (agent.path / directory).chmod(mode)
    run_without_capabilities(agent, "sync", "--force", "--clean", commit)
    origin.check_workspace(agent, commit, ["src"])


def test_forced_sync_without_an_index_enters_a_closed_parent_of_the_profile(origin):
    commit = origin.commit({"game/src/file": "1", "game/art/file": "art"})
    agent = origin.clone("--agent", "--sparse-file", origin.write_sparse_file("game/src"))
    (agent.path / ".git/index").unlink()
    (agent.path / "game").chmod(0)
    run_without_capabilities(agent, "sync", "--force", commit)
    origin.check_workspace(agent, commit, ["game/src"])


def test_reflog_does_not_call_a_forced_reset_a_fast_forward(origin):
    commit = origin.commit({"file": "1"})
    workspace = origin.clone()
    workspace.commit_files({"file": "local"})
    workspace.run_weir("sync", "--force")
    assert workspace.get_output("reflog", "-1", "--format=%gs", "main").endswith(f"to {commit}")


def test_clean_removes_directories_that_git_cannot_read(origin):
    origin.commit({"a/file": "1"})
    workspace = origin.clone()
    inner = workspace.path / "a/outer/inner"
    inner.mkdir(parents=True)
    (inner / "file").write_text("1")
    inner.chmod(0)
    inner.parent.chmod(0)
    run_without_capabilities(workspace, "sync", "--force", "--clean")
    assert os.listdir(workspace.path / "a") == ["file"]


def test_a_replace_ref_cannot_change_the_files_of_a_forced_sync(origin):
    first = origin.commit({"file": "1"})
    second = origin.commit({"file": "2"})
    workspace = origin.clone()
    workspace.run("replace", second, first)
    workspace.run("reset", "--hard")
    for arguments in (["verify", "--clean"], ["sync", "--force", second]):
        result = run_weir(*arguments, cwd=workspace.path, check=False)
        assert result.returncode == 3 and "git replace -d" in result.stderr


@pytest.mark.parametrize("cause", ["directory_rename", "clock_set_back"])
def test_line_endings_do_not_depend_on_file_times(origin, cause):
    origin.commit({".gitattributes": "* text\nwindows/* eol=crlf", "src/file": "1\n"})
    workspace = origin.clone()
    path, expected = workspace.path / "src/file", b"1\n"
    if cause == "clock_set_back":
        path.write_bytes(b"1\r\n")
    os.utime(path, (1, 1))
    workspace.run("add", "src")
    if cause == "clock_set_back":
        os.utime(workspace.path / ".git/weir-exact", (2**32, 2**32))
    else:
        workspace.run_weir("sync", "--force")
        workspace.run("mv", "src", "windows")
        origin.commit({"src/file": None, "windows/file": "1\n"})
        path, expected = workspace.path / "windows/file", b"1\r\n"
    workspace.run_weir("sync", "--force")
    assert path.read_bytes() == expected


@pytest.mark.parametrize("keeps_blobs", ["true", "false"])
@pytest.mark.parametrize("cause", ["git_add", "sync", "git_pull"])
def test_line_endings_that_the_index_hides(origin, cause, keeps_blobs):
    old_rules, new_rules, expected = {
        "git_add": ("file text", "file text", b"1\n"),
        "sync": ("", "file eol=crlf", b"1\r\n"),
        "git_pull": ("file eol=crlf", "", b"1\n"),
    }[cause]
    origin.commit({".gitattributes": old_rules})
    workspace = origin.clone()
    workspace.run("config", "weir.keepBlobs", keeps_blobs)
    origin.commit({"file": "1\n"})
    workspace.run_weir("sync", "--force")
    path = workspace.path / "file"
    if cause == "git_add":
        path.write_bytes(b"1\r\n")
    os.utime(path, (1, 1))
    workspace.run("add", "file")
    if cause != "git_add":
        workspace.run_weir("sync", "--force")
        origin.commit({".gitattributes": new_rules})
        (workspace.run_weir if cause == "sync" else workspace.run)(cause.removeprefix("git_"))
    assert workspace.get_git_status() == []
    assert workspace.run_weir("verify", "--clean", check=False).returncode in (3, 8)
    workspace.run_weir("sync", "--force")
    assert path.read_bytes() == expected
    assert workspace.get_json("sync", "--force")["written_files"] == 0
    workspace.run_weir("verify", "--clean")


@pytest.mark.parametrize("options", [[], ["--virtual"]], ids=["real", "virtual"])
def test_verify_clean_reads_no_untracked_attributes(origin, daemon, options):
    origin.commit({"file": "1\n", ".gitignore": ".gitattributes"})
    workspace = origin.clone(*options)
    (workspace.path / ".gitattributes").write_text("* eol=crlf")
    (workspace.path / "file").write_bytes(b"1\r\n")
    workspace.run_weir("verify")
    assert "converted: file" in workspace.run_weir("verify", "--clean", check=False).stderr
