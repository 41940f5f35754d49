"""`weir sync` and `weir add` treat index flags, attributes and settings as stock Git does."""

import ctypes
import mmap
import os
import random
import signal
import struct
import subprocess
import time

import pytest
from support import find_program, run_command, wait_until
from support.programs import make_environment
from support.workspaces import Workspace, make_link, make_submodule, read_working_tree

LARGE = random.Random(1).randbytes(5 << 20)


def write_file(workspace, name, content):
    path = workspace.path / name
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(content.encode() if isinstance(content, str) else content)


def read_state(workspace):
    index = workspace.get_output("ls-files", "--stage", "-v")
    return read_working_tree(workspace.path), index, workspace.get_git_status()


def compare_with_git(origin, prepare, update, *clone_options):
    """Runs `prepare` in two clones, and updates one with each program. Returns Weir's exit code."""
    by_git, by_weir = (origin.clone(*clone_options, name=name) for name in ("by-git", "by-weir"))
    for workspace in (by_git, by_weir):
        prepare(workspace)
    origin.commit(update)
    git_result = by_git.run("pull", "-q", "--ff-only", check=False)
    weir_result = by_weir.run_weir("sync", check=False)
    assert (weir_result.returncode == 0) == (git_result.returncode == 0), weir_result.stderr
    assert read_state(by_weir) == read_state(by_git)
    return weir_result.returncode


@pytest.mark.parametrize("flag", ["--skip-worktree", "--assume-unchanged"])
@pytest.mark.parametrize("content, exit_code", [("old", 0), ("mine", 3), (None, 0)])
def test_flagged_file(origin, flag, content, exit_code):
    origin.commit({"changed": "old", "removed": "old", "same": "old"})

    def prepare(workspace):
        workspace.run("update-index", flag, "changed", "removed", "same")
        write_file(workspace, "same", "mine")
        if content is None:
            (workspace.path / "changed").unlink()
        elif content != "old":
            write_file(workspace, "changed", content)

    assert compare_with_git(origin, prepare, {"changed": "new", "removed": None}) == exit_code


@pytest.mark.parametrize("is_index_sparse", ["true", "false"])
@pytest.mark.parametrize("update, exit_code", [("out/deep/file", 3), ("out/other", 0)])
def test_edited_file_outside_the_cone(origin, is_index_sparse, update, exit_code):
    origin.commit({"in/file": "old", "out/deep/file": "old", "out/other": "old"})

    def prepare(workspace):
        workspace.run("config", "index.sparse", is_index_sparse)
        workspace.run_weir("sync")
        assert (b"sdir" in (workspace.path / ".git/index").read_bytes()) == (
            is_index_sparse == "true"
        )
        write_file(workspace, "out/deep/file", "mine")
        assert workspace.get_json("status")["changes"]["modified"] == ["out/deep/file"]

    options = ["--sparse-file", origin.write_sparse_file("in")]
    assert compare_with_git(origin, prepare, {update: "new"}, *options) == exit_code


def test_edit_is_judged_by_the_attributes_in_the_working_tree(origin):
    origin.commit({".gitattributes": "*.bat text\n", "run.bat": "a\nb\n"})

    def prepare(workspace):
        write_file(workspace, ".gitattributes", "*.bat -text\n")
        write_file(workspace, "run.bat", "a\r\nb\r\n")

    assert compare_with_git(origin, prepare, {"run.bat": "a\nc\n"}) == 3


def test_files_are_written_by_tracked_then_untracked_attributes(origin):
    origin.commit({"a/.gitattributes": "* eol=lf\n", "c/.gitattributes": "* eol=crlf\n"})

    def prepare(workspace):
        for directory in "ab":
            write_file(workspace, f"{directory}/.gitattributes", "* eol=crlf\n")

    update = {"a/file": "1\n", "b/file": "1\n", "c/file": "1\n", "c/.gitattributes": None}
    assert compare_with_git(origin, prepare, update) == 0


@pytest.mark.parametrize("setting", ["core.ignoreStat", "core.ignoreCase", "core.symlinks"])
@pytest.mark.parametrize("value", ["true", "false"])
def test_setting(origin, setting, value):
    origin.commit({".gitattributes": "*.TXT eol=crlf\n", "a.txt": "old\n"})
    update = {"a.txt": "new\n", "link": make_link("a.txt")}
    assert compare_with_git(origin, lambda clone: clone.run("config", setting, value), update) == 0


def wait_for_next_second():
    time.sleep(1.02 - time.time() % 1)


@pytest.mark.parametrize("setting", ["core.trustCtime=false", "core.checkStat=minimal"])
def test_racy_edit_stays_visible_when_the_index_is_written_again(origin, setting):
    commits = [origin.commit({"file": "v=1"}), origin.commit({"file": "v=2"})]
    origin.commit({"other": "new"})
    workspace = origin.clone("--revision", commits[0], "--filter", "none")
    workspace.run("config", *setting.split("="))
    wait_for_next_second()
    workspace.run_weir("sync", commits[1])
    write_file(workspace, "file", "v=9")
    wait_for_next_second()
    workspace.run_weir("sync", "main")
    assert workspace.get_git_status() == [" M file"]


def test_racy_file_that_is_unchanged_keeps_its_stat_data(origin):
    origin.commit({"a/file": "old", "b/file": "old"})
    workspace = origin.clone()
    origin.commit({"a/file": "new"})
    workspace.run_weir("sync")
    workspace.run("sparse-checkout", "set", "a")
    assert not (workspace.path / "b").exists()


def read_index_version(workspace):
    return struct.unpack(">I", (workspace.path / ".git/index").read_bytes()[4:8])[0]


@pytest.mark.parametrize(
    "setting, version",
    [("index.version=3", 2), ("index.version=4", 4), ("feature.manyFiles=true", 4)],
)
def test_index_version(origin, setting, version):
    origin.commit({"in/file": "old", "out/file": "old"})
    key, value = setting.split("=")
    env = {"GIT_CONFIG_COUNT": "1", "GIT_CONFIG_KEY_0": key, "GIT_CONFIG_VALUE_0": value}
    workspace = origin.clone(env=env)
    assert read_index_version(workspace) == version
    workspace.run_weir("sync", "--sparse-file", origin.write_sparse_file("in"), env=env)
    assert read_index_version(workspace) == max(version, 3)
    workspace.run_weir("sync", "--full")
    assert read_index_version(workspace) == version


@pytest.mark.parametrize("version", ["2", "4"])
def test_git_reads_the_offset_table_and_the_untracked_cache(origin, version):
    origin.commit({f"{index % 50}/{index}": "" for index in range(21_000)})
    workspace = origin.clone()
    workspace.run("config", "index.threads", "3")
    workspace.run("update-index", "--untracked-cache", "--index-version", version)
    write_file(workspace, "7/added", "new")
    assert workspace.get_output("status", "--porcelain") == "?? 7/added"
    origin.commit({"7/added": "new"})
    workspace.run_weir("sync")
    content = (workspace.path / ".git/index").read_bytes()
    assert all(name in content for name in (b"IEOT", b"EOIE", b"UNTR"))
    assert workspace.get_output("status", "--porcelain") == ""
    assert workspace.get_output("write-tree") == workspace.resolve_revision("HEAD^{tree}")


def test_alternate_index_file_is_the_only_one_that_changes(origin, tmp_path):
    origin.commit({"file": "old"})
    workspace = origin.clone()
    content = (workspace.path / ".git/index").read_bytes()
    (tmp_path / "index").write_bytes(content)
    env = {"GIT_INDEX_FILE": str(tmp_path / "index")}
    origin.commit({"file": "new"})
    workspace.run_weir("sync", env=env)
    write_file(workspace, "large", LARGE)
    workspace.run_weir("add", "large", env=env)
    assert workspace.get_output("status", "--porcelain", env=env) == "A  large"
    assert (workspace.path / ".git/index").read_bytes() == content


def test_profile_of_a_linked_worktree_is_its_own(origin, tmp_path):
    origin.commit({"in/file": "old", "out/file": "old"})
    workspace = origin.clone("--sparse-file", origin.write_sparse_file("in"))
    workspace.run("worktree", "add", "-q", "--detach", tmp_path / "linked")
    linked = Workspace(origin.git, tmp_path / "linked")
    linked.run_weir("sync", "HEAD", "--full")
    origin.check_workspace(linked, "main")
    origin.commit({"out/file": "new", "out/added": "new"})
    workspace.run_weir("sync")
    origin.check_workspace(workspace, "main", ["in"])


def test_sync_refuses_a_stopped_cherry_pick_and_a_branch_under_bisection(origin, tmp_path):
    base = origin.commit({"file": "base"})
    origin.commit({"file": "topic"}, branch="topic", parent=base)
    origin.commit({"other": "topic"}, branch="topic")
    origin.commit({"file": "main"})
    workspace = origin.clone()
    workspace.run("cherry-pick", "origin/topic~", "origin/topic", check=False)
    workspace.commit_files({"file": "resolved"})
    result = workspace.run_weir("sync", "topic", check=False)
    assert result.returncode == 3 and "cherry-pick is in progress" in result.stderr
    assert workspace.run("switch", "topic", check=False).returncode == 128
    workspace.run("cherry-pick", "--continue")
    assert workspace.get_output("for-each-ref", "--format=%(refname)", "refs/heads") == (
        "refs/heads/main"
    )
    assert workspace.get_output("show", "main:other") == "topic"

    workspace.run("worktree", "add", "-q", tmp_path / "linked", "topic")
    Workspace(origin.git, tmp_path / "linked").run("bisect", "start", "HEAD", base)
    assert workspace.run("checkout", "topic", check=False).returncode == 128
    result = workspace.run_weir("sync", "topic", check=False)
    assert result.returncode == 3 and "another worktree" in result.stderr


def test_missing_directory_is_a_warning_unless_nothing_matches(origin):
    origin.commit({"art/file": "old", "src/file": "old"})
    workspace = origin.clone()
    origin.commit({"art": None})
    result = workspace.run_weir("sync", "--sparse-file", origin.write_sparse_file("art", "src"))
    assert "'art'" in result.stderr
    for lines, exit_code in [(["art"], 4), (["# empty"], 2)]:
        sparse_file = origin.write_sparse_file(*lines)
        result = workspace.run_weir("sync", "--sparse-file", sparse_file, check=False)
        assert result.returncode == exit_code
    origin.check_workspace(workspace, "main", ["src"])


@pytest.mark.skipif("WEIR_TEST_MOUNTS" not in os.environ, reason="needs root")
@pytest.mark.parametrize("file_system", ["overlay", "xfs"])
def test_mapped_file_keeps_its_content(origin, tmp_path, file_system):
    origin.commit({"file": "old", "unmapped": "old"})
    for name in ("lower", "upper", "work", "merged"):
        (tmp_path / name).mkdir()
    source = ["overlay", "-o", "lowerdir=lower,upperdir=upper,workdir=work"]
    if file_system == "xfs":
        run_command(["mkfs.xfs", "-q", "-d", "file,name=image,size=512m"], cwd=tmp_path)
        source = ["image", "-o", "loop"]
    run_command(["mount", "-t", file_system, *source, "merged"], cwd=tmp_path)
    libc = ctypes.CDLL(None)
    libc.mmap.restype = ctypes.c_void_p
    try:
        workspace = origin.clone(name="merged/workspace")
        # Python's own mapping would keep a descriptor open.
        with (workspace.path / "file").open("rb") as file:
            address = libc.mmap(None, 3, mmap.PROT_READ, mmap.MAP_PRIVATE, file.fileno(), 0)
        run_command(["cp", "--reflink=auto", "unmapped", "../copy"], cwd=workspace.path)
        origin.commit({"file": "new", "unmapped": "new"})
        workspace.run_weir("sync")
        assert ctypes.string_at(address, 3) == b"old"
        assert (tmp_path / "merged/copy").read_text() == "old"
        origin.check_workspace(workspace, "main")
        libc.munmap(ctypes.c_void_p(address), 3)
    finally:
        run_command(["umount", "--lazy", tmp_path / "merged"])
        (tmp_path / "image").unlink(missing_ok=True)


def test_file_that_shrinks_while_it_is_read_is_an_edit(origin):
    origin.commit({"large": bytes(64 << 20)})
    workspace = origin.clone()
    os.utime(workspace.path / "large")
    with subprocess.Popen(
        [find_program("weir"), "status", "--offline"], cwd=workspace.path, env=make_environment()
    ) as process:
        while process.poll() is None:
            os.truncate(workspace.path / "large", 64 << 20)
            time.sleep(0.005)
            os.truncate(workspace.path / "large", 1)
    assert process.returncode == 0


@pytest.mark.parametrize(
    "arguments",
    [["."], ["ignored.tmp", "new"], ["-f", "ignored.tmp"], ["*.psd"], ["link"], ["out/new", "new"]],
)
def test_add_equals_git_add(origin, arguments):
    origin.commit({".gitignore": "*.tmp\n", "link": make_link("x"), "in/a": "", "out/a": ""})
    results = []
    for program in ("git", "weir"):
        workspace = origin.clone("--sparse-file", origin.write_sparse_file("in"), name=program)
        workspace.run("config", "core.symlinks", "false")
        workspace.run("config", "filter.short.clean", "cksum")
        write_file(workspace, ".gitattributes", "*.psd filter=short\n*.txt text\nnew text=auto\n")
        (workspace.path / "link").unlink()
        for name in ["ignored.tmp", "new", "in/hero.psd", "link", "out/new"]:
            write_file(workspace, name, LARGE)
        write_file(workspace, "lines.txt", b"line\r\n" * (1 << 20))
        run = workspace.run if program == "git" else workspace.run_weir
        is_success = run("add", *arguments, check=False).returncode == 0
        results.append((is_success, workspace.get_output("ls-files", "--stage")))
    assert results[0] == results[1]


def test_interrupted_add_leaves_no_lock(origin):
    origin.commit({"README": ""})
    workspace = origin.clone()
    with (workspace.path / "large").open("wb") as file:
        file.truncate(4 << 30)
    with subprocess.Popen(
        [find_program("weir"), "add", "large"],
        cwd=workspace.path,
        env=make_environment(),
        # A shell's background job ignores the signal, and its children would too.
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    ) as process:
        wait_until(lambda: list(workspace.path.glob(".git/objects/pack/tmp_*")), "the new pack")
        process.send_signal(signal.SIGINT)
    assert process.returncode == -signal.SIGINT
    assert not os.path.lexists(workspace.path / ".git/index.lock")


def hide_edit(workspace, flag):
    workspace.run("update-index", flag, "in/file")
    write_file(workspace, "in/file", "mine")


def hide_removal(workspace):
    workspace.run("update-index", "--skip-worktree", "in/file")
    (workspace.path / "in/file").unlink()


DIFFERENCES = {
    "untracked:": lambda workspace: write_file(workspace, "in/extra", ""),
    "untracked: out/": lambda workspace: write_file(workspace, "out/extra", ""),
    "untracked: module/": lambda workspace: write_file(workspace, "module/extra", ""),
    "modified:  out/file": lambda workspace: write_file(workspace, "out/file", "mine"),
    "modified:  in": lambda workspace: hide_edit(workspace, "--skip-worktree"),
    "modified:  in/file": lambda workspace: hide_edit(workspace, "--assume-unchanged"),
    "deleted:   in/file": hide_removal,
}


@pytest.mark.parametrize("message", DIFFERENCES)
def test_verify_clean_finds_a_hidden_difference(origin, message):
    files = {".gitignore": "*.o\n", "in/file": "old", "out/file": "old"}
    origin.commit(files | {"module": make_submodule("1" * 40)})
    workspace = origin.clone("--sparse-file", origin.write_sparse_file("in"))
    write_file(workspace, "in/output.o", "")
    workspace.run_weir("verify", "--clean")
    DIFFERENCES[message](workspace)
    result = workspace.run_weir("verify", "--clean", check=False)
    assert result.returncode == 3 and message in result.stderr


def test_verify_clean_enters_submodules(origin, git, tmp_path):
    library = git.init(tmp_path / "library")
    commits = [library.commit_files({"file": version}) for version in ("1", "2")]
    origin.commit({"module": make_submodule(commits[1])})
    workspace = origin.clone()
    module = git.clone(library.path, workspace.path / "module")
    workspace.run_weir("verify", "--clean")
    module.run("update-index", "--assume-unchanged", "file")
    (module.path / "file").write_text("mine")
    assert "modified:  module/file" in workspace.run_weir("verify", "--clean", check=False).stderr
    module.run("reset", "-q", "--soft", commits[0])
    assert "module/ is not at" in workspace.run_weir("verify", "--clean", check=False).stderr


def test_lockable_files_are_read_only(origin):
    def list_read_only():
        paths = workspace.path.glob("*.*a*")
        return sorted(path.name for path in paths if path.stat().st_mode & 0o222 == 0)

    origin.commit({".gitattributes": "*.uasset lockable\n", "a.uasset": LARGE, "b.map": "old"})
    workspace = origin.clone()
    assert list_read_only() == ["a.uasset"]
    origin.commit({".gitattributes": "*.map lockable\nc.* lockable\n", "c.uasset": "new"})
    workspace.run_weir("sync")
    assert list_read_only() == ["b.map", "c.uasset"]
    workspace.run("config", "lfs.setLockableReadOnly", "false")
    origin.commit({"c.uasset": "newer"})
    workspace.run_weir("sync")
    assert list_read_only() == ["b.map"]
    origin.check_workspace(workspace, "main")
