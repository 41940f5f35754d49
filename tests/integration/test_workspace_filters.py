"""Checkouts run filter drivers as Git does, Git LFS among them."""

import os
import shutil

import pytest
from support.fault_points import list_temporary_files, try_fault_points
from support.mounts import get_git_directory
from support.workspaces import Workspace, make_executable, read_working_tree

CONFIG = {"smudge": "tr a-z A-Z", "clean": "tr A-Z a-z", "required": "true"}
OLD_FILES = {".gitattributes": "*.up filter=upper eol=crlf\n", "a.up": "old\n", "plain": "old\n"}
NEW_FILES = {"a.up": "new\n", '"quoted"/b.up': make_executable("new\n"), "plain": "new\n"}


@pytest.fixture
def workspace(origin):
    origin.commit({"README": ""})
    clone = origin.clone()
    for key, value in CONFIG.items():
        clone.run("config", f"filter.upper.{key}", value)
    origin.commit(OLD_FILES)
    clone.run_weir("sync")
    origin.commit(NEW_FILES)
    return clone


def check_new_files(origin, workspace):
    config = [f"filter.upper.{key}={value}" for key, value in CONFIG.items()]
    assert read_working_tree(workspace.path) == origin.read_git_checkout("main", config=config)
    assert (workspace.path / "a.up").read_bytes() == b"NEW\r\n"
    assert workspace.get_git_status() == []
    workspace.run_weir("verify", "--clean")


@pytest.mark.parametrize("options", [[], ["--agent"]])
@pytest.mark.parametrize("adds_driver", [True, False])
def test_forced_sync_applies_the_driver_that_an_unforced_one_has_changed(
    origin, tmp_path, options, adds_driver
):
    settings = "".join(f"{key} = {value}\n" for key, value in CONFIG.items())
    (tmp_path / "config").write_text(f'[filter "upper"]\n{settings}')
    env = {"GIT_CONFIG_GLOBAL": str(tmp_path / "config")}
    attributes = ["", "*.up filter=upper\n"][:: 1 if adds_driver else -1]
    content = "longer than a pointer\n" * 100
    old_commit = origin.commit({".gitattributes": attributes[0], "a.up": content})
    clone = origin.clone(*options, env=env)
    os.utime(clone.path / "a.up", (1, 1))  # Its stat data is then not racy.
    clone.run_weir("sync", "--force", old_commit, env=env)
    new_commit = origin.commit({".gitattributes": attributes[1]})
    clone.run_weir("sync", new_commit, env=env)
    assert clone.run_weir("verify", "--clean", env=env, check=False).returncode != 0
    clone.run_weir("sync", "--force", new_commit, env=env)
    assert (clone.path / "a.up").read_text() == (content.upper() if adds_driver else content)


def test_smudged_file_is_no_edit_but_an_edited_one_is(origin, workspace):
    (workspace.path / "a.up").write_text("MINE\n")
    assert "a.up (local edit)" in workspace.run_weir("sync", check=False).stderr
    (workspace.path / "a.up").write_bytes(b"OLD\r\n")
    workspace.run_weir("sync")
    check_new_files(origin, workspace)


def test_failed_driver_fails_the_sync_until_it_works(origin, workspace):
    origin.commit(dict.fromkeys(NEW_FILES) | OLD_FILES | {"a.up": "long old\n" * 200})
    workspace.run_weir("sync")
    origin.commit(NEW_FILES)
    workspace.run("config", "filter.upper.smudge", "false")
    for _ in range(2):
        result = workspace.run_weir("sync", check=False)
        assert result.returncode == 2 and "weir.skipFilter" in result.stderr
    for command in ("fetch", "status"):
        assert "The checkout is incomplete" in workspace.run_weir(command).stderr
    workspace.run("config", "filter.upper.smudge", CONFIG["smudge"])
    # What a Git leaves that is killed in the undo. Only the driver's output has these bytes.
    (workspace.path / "a.up").write_bytes((b"LONG OLD\r\n" * 200)[:1024])
    workspace.run_weir("sync")
    check_new_files(origin, workspace)


@pytest.mark.parametrize("is_profile_changed", [False, True])
def test_commit_that_the_driver_fails_on_is_undone(origin, workspace, is_profile_changed):
    workspace.run("config", "filter.upper.smudge", "test %f != lost.up && tr a-z A-Z")
    (workspace.path / "README").write_text("mine\n")
    old_state = (workspace.resolve_revision(), read_working_tree(workspace.path))
    origin.commit({"lost.up": "lost\n", "kept/file": ""})
    options = ["--sparse-file", origin.write_sparse_file("kept")] if is_profile_changed else []
    result = workspace.run_weir("sync", *options, check=False)
    assert result.returncode == 2 and "the checkout was undone" in result.stderr
    assert (workspace.resolve_revision(), read_working_tree(workspace.path)) == old_state
    assert workspace.get_git_status() == [" M README"]
    workspace.run("restore", "README")
    origin.commit({"lost.up": None})
    workspace.run_weir("sync")
    check_new_files(origin, workspace)


@pytest.mark.parametrize("options", [[], ["--force"]], ids=["plain", "forced"])
def test_killed_sync_to_a_commit_that_the_driver_fails_on_is_undone(origin, workspace, options):
    workspace.run("config", "filter.upper.smudge", "test %f != lost.up && tr a-z A-Z")
    bad_commit = origin.commit({"lost.up": "lost\n", "only-in-bad-commit": "text\n"})
    origin.commit({"lost.up": None, "only-in-bad-commit": None})
    workspace.run_weir("fetch")

    def check(directory, point):
        copy = Workspace(origin.git, directory)
        copy.run_weir("sync")
        check_new_files(origin, copy)
        assert list_temporary_files(copy) == []

    arguments = ["sync", *options, bad_commit]
    try_fault_points(workspace.path, arguments, "WEIR_KILL_AT", check, exit_code=2)


def test_an_undone_sync_keeps_own_files_that_equal_those_of_the_commit(origin, workspace):
    origin.commit({"edited": "old\n"})
    workspace.run_weir("sync")
    workspace.run("config", "filter.upper.smudge", "test %f != lost.up && tr a-z A-Z")
    own_files = {"edited": "new\n", "untracked": "mine\n"}
    origin.commit({"lost.up": "lost\n", "added": "text\n", **own_files})
    for path, content in own_files.items():
        (workspace.path / path).write_text(content)

    assert "the checkout was undone" in workspace.run_weir("sync", check=False).stderr

    assert {path: (workspace.path / path).read_text() for path in own_files} == own_files
    assert workspace.get_git_status() == [" M edited", "?? untracked"]


def test_own_file_is_not_replaced_by_a_driver_that_may_fail(origin, workspace):
    workspace.run("config", "filter.upper.smudge", "test %f != lost.up && tr a-z A-Z")
    origin.commit({"lost.up": "mine\n"})
    (workspace.path / "lost.up").write_text("MINE\n")

    result = workspace.run_weir("sync", check=False)

    assert (workspace.path / "lost.up").read_text() == "MINE\n"
    assert "lost.up (untracked file)" in result.stderr


def test_forced_sync_runs_the_driver_and_no_hook(origin, workspace):
    hook = workspace.path / ".git/hooks/post-index-change"
    hook.parent.mkdir(exist_ok=True)
    hook.write_text("#!/bin/sh\ntouch hook-has-run\n")
    hook.chmod(0o755)
    (workspace.path / "a.up").write_text("MINE\n")
    workspace.run_weir("sync", "--force", "main")
    hook.unlink()
    check_new_files(origin, workspace)


def test_edit_after_the_inspection_is_kept(origin, workspace):
    """The clean filter of a later file makes the edit."""
    origin.commit({"z.up": "old\n"})
    workspace.run_weir("sync")
    origin.commit({"plain": "newer\n", "z.up": "new\n"})
    workspace.run("config", "filter.upper.clean", "echo mine >plain; tr A-Z a-z")
    os.utime(workspace.path / "z.up", (1, 1))
    result = workspace.run_weir("sync", check=False)
    assert "'plain' was edited during the checkout" in result.stderr
    assert (workspace.path / "plain").read_text() == "mine\n"


def test_killed_sync_is_completed(origin, workspace):
    def check(directory, point):
        copy = Workspace(origin.git, directory)
        copy.run_weir("sync")
        check_new_files(origin, copy)
        assert list_temporary_files(copy) == []

    try_fault_points(workspace.path, ["sync"], "WEIR_KILL_AT", check)


@pytest.mark.skipif(shutil.which("git-lfs") is None, reason="needs git-lfs")
def test_git_lfs_with_an_outside_store(origin, git, tmp_path):
    env = {"GIT_CONFIG_GLOBAL": str(tmp_path / "config")}
    store = git.init(tmp_path / "store.git", bare=True)
    author = git.init(tmp_path / "author")
    author.run("remote", "add", "origin", origin.url)
    author.run("lfs", "install", env=env)
    author.run("config", "--file", ".lfsconfig", "lfs.url", store.path.as_uri())
    author.run("lfs", "track", "*.psd", env=env)

    def publish():
        for index in range(3):
            (author.path / f"{index}.psd").write_bytes(os.urandom(1000))
        author.run("add", ".", env=env)
        author.run("commit", "-q", "-m", "Paint", env=env)
        author.run("push", "-q", "origin", "main", env=env)

    publish()
    workspace = origin.clone(env=env)
    assert read_working_tree(workspace.path) == read_working_tree(author.path)
    assert (workspace.path / ".git/hooks/pre-push").exists()
    publish()
    os.utime(workspace.path / "0.psd")
    workspace.run_weir("sync", env=env)
    assert read_working_tree(workspace.path) == read_working_tree(author.path)
    workspace.run_weir("verify", "--clean", env=env)

    pointers = origin.clone(name="pointers", env=env | {"GIT_LFS_SKIP_SMUDGE": "1"})
    assert (pointers.path / "0.psd").read_text().startswith("version https://git-lfs")


@pytest.mark.parametrize(
    ("attributes", "options"),
    [("filter=copy", []), ("text eol=crlf", ["--virtual"])],
    ids=["driver", "mount"],
)
def test_damaged_blob_of_a_converted_file_is_fetched_again(origin, daemon, attributes, options):
    content = os.urandom(20_000).hex()
    old_commit = origin.commit({".gitattributes": f"file {attributes}\n", "file": content})
    workspace = origin.clone(*options)
    workspace.run("config", "filter.copy.smudge", "cat")
    origin.commit({"file": "replaced"})
    workspace.run_weir("sync")
    packs = get_git_directory(workspace).glob("objects/pack/*.pack")
    [pack] = [path for path in packs if path.stat().st_size > 20_000]
    pack.chmod(0o644)
    with pack.open("r+b") as file:
        file.seek(10_000)
        file.write(b"DAMAGE")
    assert "fetching it again" in workspace.run_weir("sync", old_commit).stderr
    assert (workspace.path / "file").read_text() == content
