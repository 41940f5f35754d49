"""Daily commands keep and download only what they need, and stock Git's defaults do no harm."""

import base64
import os
import random
import re
import stat
from pathlib import Path

import pytest
from support import run_weir
from support.git import Git, find_git_program
from support.listings import list_file_sizes
from support.mounts import MeteredOrigin
from support.programs import make_environment
from support.users import HERO
from support.waiting import wait_until
from support.workspaces import Workspace, make_submodule

MEBIBYTE = 1 << 20


@pytest.fixture
def newest_environment(tmp_path):
    program = find_git_program("newest")
    search_path = make_environment()["PATH"]
    config_path = tmp_path / "config"
    return {"PATH": f"{program.parent}:{search_path}", "GIT_CONFIG_GLOBAL": str(config_path)}


@pytest.fixture
def metered_origin(git, start_cluster, tmp_path):
    return MeteredOrigin(git, tmp_path, start_cluster(voters=1))


def make_content(seed, byte_count):
    return random.Random(seed).randbytes(byte_count)


def measure_objects(workspace):
    paths = (workspace.path / ".git/objects").rglob("*")
    return sum(path.stat().st_size for path in paths if path.is_file())


@pytest.mark.parametrize("file_bytes", [MEBIBYTE, 9 * MEBIBYTE])
@pytest.mark.parametrize("is_replayed", [False, True])
def test_submitted_versions_are_evicted(origin, file_bytes, is_replayed):
    origin.commit({HERO: "0"})
    workspace = origin.clone()
    for version in range(3):
        if is_replayed:
            origin.source.run("fetch", "-q", origin.url, "+main:main")
            origin.commit({"other": str(version)})
        (workspace.path / HERO).write_bytes(make_content(version, file_bytes))
        workspace.run_weir("submit", "-m", "Repaint")
    (workspace.path / "draft").write_text("only here")
    workspace.run_weir("add", "draft")
    workspace.run_weir("evict")
    assert file_bytes < measure_objects(workspace) < 1.5 * file_bytes
    workspace.run("gc", "-q")
    workspace.check_integrity()
    assert workspace.get_output("show", ":draft") == "only here"
    old_commit = "HEAD~4" if is_replayed else "HEAD~2"
    assert workspace.get_output("cat-file", "-s", f"{old_commit}:{HERO}") == str(file_bytes)


def test_pull_downloads_nothing_outside_the_profile(origin):
    origin.commit({"src/main.c": "1", HERO: make_content(1, MEBIBYTE)})
    workspace = origin.clone("--sparse-file", origin.write_sparse_file("src"))
    origin.commit({HERO: make_content(2, MEBIBYTE)})
    workspace.run("pull", "--rebase", "--autostash")
    assert measure_objects(workspace) < MEBIBYTE


@pytest.mark.parametrize("options", [(), ("--virtual",)])
def test_sync_makes_the_lockable_files_of_git_read_only(origin, daemon, options):
    names = ["pulled.psd", "restored.psd", "edited.psd", "locked.psd", "plain"]
    origin.commit({".gitattributes": "*.psd lockable\n", **dict.fromkeys(names, "1")})
    workspace = origin.clone(*options)
    origin.commit({name: "2" for name in names if name != "restored.psd"})
    (workspace.path / "restored.psd").unlink()
    workspace.run("restore", "restored.psd")
    workspace.run("pull", "-q", "--rebase", "--autostash")
    workspace.run_weir("lock", "locked.psd")
    (workspace.path / "edited.psd").write_text("mine")
    workspace.run_weir("sync")
    modes = {name: (workspace.path / name).stat().st_mode for name in names}
    assert [name for name in names if modes[name] & stat.S_IWUSR] == names[2:]


def test_forced_sync_runs_no_configured_hook_in_a_submodule(origin, library, newest_environment):
    env = newest_environment
    workspace = origin.clone("--recurse-submodules", env=env)
    marker = origin.directory / "hook-ran"
    for event in ("post-checkout", "post-index-change", "reference-transaction"):
        workspace.run("-C", "lib", "config", "--add", "hook.generate.event", event)
    workspace.run("-C", "lib", "config", "hook.generate.command", f"touch {marker}; true")
    origin.commit({"lib": make_submodule(library.commit({"file": "later"}))})
    workspace.run_weir("sync", "--force", "--clean", "--recurse-submodules", env=env)
    assert (workspace.path / "lib/file").read_text() == "later" and not marker.exists()


def test_submodules_are_usable_where_reftable_is_the_default(origin, library, newest_environment):
    Path(newest_environment["GIT_CONFIG_GLOBAL"]).write_text("[init]\ndefaultRefFormat=reftable\n")
    workspace = origin.clone("--recurse-submodules", env=newest_environment)
    workspace.run_weir("verify", "--clean", env=newest_environment)


def test_remote_object_info_works_in_a_workspace(origin):
    origin.commit({HERO: "old!"})
    origin.commit({HERO: "newer"})
    workspace = Workspace(Git(find_git_program("newest")), origin.clone().path)
    request = f"remote-object-info origin {workspace.resolve_revision(f'HEAD^:{HERO}')}\n"
    assert workspace.get_output("cat-file", "--batch-command=%(objectsize)", stdin=request) == "4"


def test_evict_frees_the_copies_of_committed_files_in_a_mount(origin, daemon):
    origin.commit({".gitattributes": "*.txt eol=crlf\n*.psd lockable\n", HERO: "old"})
    workspace = origin.clone("--virtual")
    workspace.run_weir("edit", HERO)
    freed_files = {name: make_content(name, MEBIBYTE) for name in (HERO, "new/directory/file")}
    kept_names = ["edited", "staged", "open", "linked", "private", "lines.txt"]
    files = freed_files | dict.fromkeys(kept_names, b"committed\r\n")
    (workspace.path / "new/directory").mkdir(parents=True)
    for name, content in files.items():
        (workspace.path / name).write_bytes(content)
    workspace.run_weir("submit", "-m", "Text")
    for name in ("edited", "staged"):
        files[name] = b"different\r\n"
        (workspace.path / name).write_bytes(files[name])
    workspace.run("add", "staged")
    os.link(workspace.path / "linked", workspace.path / "untracked")
    (workspace.path / "private").chmod(0o600)
    inodes = {name: (workspace.path / name).stat().st_ino for name in kept_names}
    copies = Path(workspace.get_output("rev-parse", "--absolute-git-dir"), "weir-virtual/files")
    assert max(list_file_sizes(copies, "*")) >= MEBIBYTE

    with open(workspace.path / "open", "ab") as open_file:
        assert workspace.get_json("evict")["freed_bytes"] >= 2 * MEBIBYTE
        open_file.write(b"more")
    files["open"] += b"more"

    assert {name: (workspace.path / name).read_bytes() for name in files} == files
    assert {name: (workspace.path / name).stat().st_ino for name in kept_names} == inodes
    assert workspace.get_git_status() == [" M edited", " M open", "M  staged", "?? untracked"]
    workspace.run_weir("unmount")
    run_weir("mount", workspace.path)
    wait_until(lambda: all(size < 1000 for size in list_file_sizes(copies, "*")), "no copy")
    assert {name: (workspace.path / name).read_bytes() for name in files} == files


def test_status_saves_the_index_and_leaves_no_lock_when_killed(origin):
    origin.commit({".gitattributes": "edited filter=kill\n", "edited": "1", "touched": "1"})
    workspace = origin.clone()
    # Git compares the content of a racily clean file while it holds the lock.
    future_times = (4_000_000_000, 4_000_000_000)
    workspace.run("config", "core.trustCtime", "false")
    os.utime(workspace.path / "edited", future_times)
    os.utime(workspace.path / "touched", (1000, 1000))
    workspace.run_weir("status")
    assert "mtime: 1000:0" in workspace.get_output("ls-files", "--debug", "touched")
    (workspace.path / "edited").write_text("2")
    os.utime(workspace.path / "edited", future_times)
    is_status = "grep -qa unormal /proc/$PPID/cmdline"
    is_locked = 'find .git -name "index*.lock" | grep -q .'
    command = f"{is_status} && {is_locked} && kill -9 $PPID; cat"
    workspace.run("config", "filter.kill.clean", command)
    assert "cannot list the new files" in workspace.run_weir("status").stderr
    assert not (workspace.path / ".git/index.lock").exists()


def test_change_of_metadata_in_a_mount_downloads_nothing(metered_origin, daemon):
    files = {f"{number}.umap": make_content(number, MEBIBYTE) for number in range(3)}
    metered_origin.commit({".gitattributes": "*.umap lockable\n", **files})
    workspace = metered_origin.mount("mount")
    assert workspace.get_git_status() == []
    sent_bytes = metered_origin.get_sent_bytes()
    workspace.run_weir("edit", "*.umap")
    os.utime(workspace.path / "0.umap")
    for mode, expected_status in [(0o755, [" M 1.umap"]), (0o600, [])]:
        (workspace.path / "1.umap").chmod(mode)
        assert workspace.get_git_status() == expected_status
    workspace.run_weir("status")
    workspace.run_weir("unlock", "--all")
    assert metered_origin.get_sent_bytes() - sent_bytes < MEBIBYTE


def test_mount_downloads_no_binary_file_under_text_auto(metered_origin, daemon):
    files = {f"{size}.bin": b"\0\n" + make_content(1, size * MEBIBYTE) for size in (1, 9)}
    rules = "* text=auto eol=crlf\n*.forced text\n"
    metered_origin.commit({".gitattributes": rules, "a.c": "1\n", "a.forced": b"\0\n", **files})
    sent_bytes = metered_origin.get_sent_bytes()
    workspace = metered_origin.mount("mount")
    assert workspace.get_git_status() == []
    assert metered_origin.get_sent_bytes() - sent_bytes < MEBIBYTE
    metered_origin.check_workspace(workspace, "main")


def test_mount_hashes_a_committed_file_only_once(origin, daemon):
    origin.commit({"code": "0"})
    workspace = origin.clone("--virtual")
    (workspace.path / "level").write_bytes(make_content(1, 6 * MEBIBYTE))
    workspace.run_weir("submit", "-m", "Add a level")
    origin.source.run("fetch", "-q", origin.url, "+main:main")

    def count_read_bytes():
        text = Path(f"/proc/{daemon.list_mount_pids()[0]}/io").read_text()
        return int(re.search(r"rchar: (\d+)", text)[1])

    for number in range(3):
        origin.commit({"code": f"version {number}"})
        read_bytes = count_read_bytes()
        workspace.run_weir("sync")
        assert workspace.get_git_status() == []
    assert count_read_bytes() - read_bytes < 3 * MEBIBYTE
    with open(workspace.path / "level", "r+b") as file:
        file.write(b"edit")
    origin.commit({"code": "last"})
    workspace.run_weir("sync")
    assert workspace.get_git_status() == [" M level"]


def test_pins_are_renewed_beside_a_worktree_of_an_unmounted_workspace(origin, daemon, tmp_path):
    origin.commit({"code": "0"})
    workspace = origin.clone("--virtual")
    workspace.run("worktree", "add", "-q", "-b", "hotfix", tmp_path / "hotfix")
    run_weir("-C", tmp_path / "hotfix", "fetch")
    run_weir("unmount", workspace.path)
    run_weir("daemon", "renew-pins")


def test_clone_of_the_root_files_fetches_no_deeper_trees(origin):
    origin.commit({"Jenkinsfile": "1", **{f"a/{number}/file": str(number) for number in range(20)}})
    options = ["--depth", "1", "--filter", "tree:0", "--sparse-file", origin.write_sparse_file()]
    workspace = origin.clone(*options)
    origin.commit({"Jenkinsfile": "2", "a/0/file": "changed"})
    workspace.run_weir("sync")
    types = workspace.get_output("cat-file", "--batch-all-objects", "--batch-check=%(objecttype)")
    assert types.split().count("tree") <= 4 and workspace.get_git_status() == []


def test_submit_of_a_stock_partial_clone_downloads_no_history(origin, git, tmp_path):
    origin.commit({"README": "1", HERO: make_content(1, MEBIBYTE)})
    clone = git.clone(origin.url, tmp_path / "clone", "--filter=blob:none", "--sparse")
    for number in range(3):
        origin.commit({"notes": str(number)})
    clone.commit_files({"README": "2"})
    clone.run("push", "-q", "origin", "HEAD:refs/submit/main")
    assert measure_objects(clone) < MEBIBYTE


def test_lfs_lock_is_refused_to_a_clone_that_lacks_the_latest_edit(origin, git, tmp_path):
    origin.commit({HERO: "1", "art/tree.psd": "1"})
    header = "http.extraHeader=Authorization: Basic " + base64.b64encode(b"ada:unused").decode()
    clone = git.clone(origin.url, tmp_path / "clone", "--config", header)
    origin.commit({HERO: "2"})
    clone.run("lfs", "lock", "art/tree.psd")
    assert "lacks the latest edit" in clone.run("lfs", "lock", HERO, check=False).stderr
    clone.run("pull", "-q")
    clone.run("lfs", "lock", HERO)


def test_unlocking_submit_ignores_the_history_since_an_old_branch(origin, tmp_path):
    base = origin.commit({HERO: "0", "art/villain.psd": "0"})
    origin.commit({"other": "1"})
    workspace = origin.clone()
    workspace.run_weir("lock", HERO, "art/villain.psd")
    workspace.run("switch", "-q", "-c", "sketch", base)
    workspace.commit_files({"art/villain.psd": "sketch"})
    workspace.run("switch", "-q", "main")
    workspace.commit_files({HERO: "1"})
    workspace.run_weir("submit", "--unlock", env={"GIT_TRACE": str(tmp_path / "trace")})
    walks = [line for line in (tmp_path / "trace").read_text().splitlines() if "rev-list" in line]
    assert walks and not any("--reverse" in line for line in walks)
    assert [lock["path"] for lock in workspace.get_json("locks")["locks"]] == ["art/villain.psd"]
