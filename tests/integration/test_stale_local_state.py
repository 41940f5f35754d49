"""Local refs, other remotes and a hook's variables must not change what a command does."""

from pathlib import Path

import pytest
from support.metering_proxy import MeteringProxy
from support.workspaces import Workspace, make_submodule

pytestmark = pytest.mark.usefixtures("daemon")


@pytest.fixture
def workspace(origin):
    """On main, which has three commits. The branch 4711 has one more."""
    commits = [origin.commit({"file": str(number)}) for number in range(3)]
    origin.commit({"file": "topic"}, branch="4711", parent=commits[-1])
    return origin.clone()


def get_exit_code(workspace, *arguments):
    return workspace.run_weir(*arguments, check=False).returncode


def copy_to_other_remote(workspace):
    workspace.run("update-ref", "refs/remotes/backup/topic", "HEAD")


def test_a_forced_sync_refuses_a_symbolic_ref_that_hides_a_branch(workspace):
    workspace.run("switch", "4711")
    workspace.run("symbolic-ref", "refs/heads/main", "refs/heads/4711")
    assert get_exit_code(workspace, "sync", "--force", "main") == 3


@pytest.mark.parametrize("name", ["HEAD", "main"])
def test_a_forced_sync_ignores_a_symbolic_tracking_ref(origin, workspace, name):
    workspace.run("symbolic-ref", f"refs/remotes/origin/{name}", "refs/remotes/origin/4711")
    workspace.run_weir("sync", "--force", f"origin/{name}")
    assert workspace.resolve_revision() == origin.source.resolve_revision("main")


@pytest.mark.parametrize("options", [[], ["--force"]])
@pytest.mark.parametrize("name", ["remotes/origin/main", "remotes/origin/HEAD"])
def test_each_spelling_of_a_tracking_ref_is_fetched(origin, workspace, name, options):
    commit = origin.commit({"file": "new"})
    workspace.run_weir("sync", *options, name)
    assert workspace.resolve_revision() == commit


def test_a_forced_sync_refuses_a_replaced_parent(workspace):
    workspace.run("replace", "--graft", "HEAD", "HEAD~2")
    assert get_exit_code(workspace, "sync", "--force", "main~1") == 3


def test_a_forced_sync_refuses_a_deleted_branch_with_a_hexadecimal_name(origin, workspace):
    workspace.run_weir("sync", "4711")
    origin.push(":4711")
    assert get_exit_code(workspace, "sync", "--force", "4711") == 4


def test_a_file_that_was_staged_before_the_first_checkout_is_not_exact(origin):
    workspace = origin.clone()
    workspace.run("config", "core.autocrlf", "input")
    (workspace.path / "file").write_bytes(b"1\r\n")
    workspace.run("add", "file")
    origin.commit({"file": "1\n"})
    workspace.run_weir("sync")
    assert not (workspace.path / ".git/weir-exact").exists()
    workspace.run_weir("sync", "--force")
    assert (workspace.path / "file").read_bytes() == b"1\n"


def test_the_base_of_a_commit_on_another_remote_is_pinned(origin, workspace):
    workspace.run_weir("sync", "4711")
    base = workspace.resolve_revision()
    workspace.commit_files({"file": "mine"})
    copy_to_other_remote(workspace)
    workspace.run("reflog", "expire", "--expire=now", "--all")
    origin.push(":4711")
    workspace.run_weir("fetch")
    assert workspace.get_json("pin")["pinned"] == [base]


@pytest.mark.parametrize("cause", ["other_remote", "other_branch", "deleted_branch", "withheld"])
def test_a_tracking_ref_hides_no_edit_from_an_unlocking_push(origin, workspace, cause):
    workspace.run_weir("lock", "--new", "asset")
    pushed = workspace.commit_files({"asset": "1"})
    if cause == "withheld":
        workspace.commit_files({"asset": "2"})
    else:
        (workspace.path / "asset").write_text("2")
    if cause in ("other_remote", "withheld"):
        copy_to_other_remote(workspace)
    else:
        workspace.run_weir("push", "HEAD:other" if cause == "other_branch" else "HEAD:topic")
    if cause == "deleted_branch":
        origin.push(":topic")
    assert get_exit_code(workspace, "push", "-o", "unlock", f"{pushed}:refs/heads/topic") == 3
    assert len(workspace.get_json("locks")["locks"]) == 1


@pytest.mark.parametrize("command", [["submit", "--reapply"], ["push", "HEAD:topic"]])
def test_a_dropped_upstream_hides_no_edit_from_an_unlock(origin, workspace, run_admin, command):
    run_admin("ref", "unprotect", "HEAD")
    base = workspace.resolve_revision()
    workspace.run_weir("lock", "--new", "asset")
    workspace.commit_files({"asset": "1"})
    workspace.run_weir("push")
    origin.push(f"+{base}:refs/heads/main")
    origin.commit({"other": "1"})
    (workspace.path / "asset").write_text("2")
    option = ["--unlock"] if command[0] == "submit" else ["-o", "unlock"]
    assert get_exit_code(workspace, *command, *option) == 3
    assert len(workspace.get_json("locks")["locks"]) == 1


@pytest.mark.parametrize("options", [[], ["--depth=1"]], ids=["full", "shallow"])
def test_an_edit_of_another_locked_file_allows_a_submit_to_a_moved_branch(origin, options):
    origin.commit({"file": "1"})
    origin.commit({"asset": "1"})
    workspace = origin.clone(*options)
    workspace.run_weir("lock", "file", "asset")
    workspace.commit_files({"file": "mine"})
    (workspace.path / "asset").write_text("2")
    origin.commit({"other": "1"})
    assert "edited during" not in workspace.run_weir("submit", "--unlock").stderr
    assert [lock["path"] for lock in workspace.get_json("locks")["locks"]] == ["asset"]


@pytest.mark.parametrize("command", [["unlock", "file"], ["push", "-o", "unlock=file"]])
def test_an_older_stash_keeps_a_lock(workspace, command):
    workspace.run_weir("lock", "file")
    workspace.commit_files({"other": "1"})
    for index, path in enumerate(["file", "other", "other"]):
        (workspace.path / path).write_text(f"stash {index}")
        workspace.run("stash")
    result = workspace.run_weir(*command, check=False)
    assert result.returncode == 3 and (command[0] == "push" or "stash@{2}" in result.stderr)
    workspace.run("stash", "drop", "stash@{2}")
    workspace.run_weir(*command)


@pytest.mark.parametrize("state", ["rebase", "git_directory"])
def test_a_push_that_cannot_see_every_edit_keeps_a_lock(git, workspace, state):
    workspace.run_weir("lock", "file")
    workspace.commit_files({"file": "pushed"})
    if state == "rebase":
        workspace.commit_files({"file": "withheld"})
        editor = {"GIT_SEQUENCE_EDITOR": "sed -i 1s/pick/edit/"}
        workspace.run("rebase", "-i", "HEAD~2", env=editor)
        workspace.run("commit", "--amend", "-m", "Amended")
    else:
        (workspace.path / "file").write_text("edited")
    directory = workspace.path / (".git" if state == "git_directory" else "")
    result = git.run("push", "-o", "unlock", "origin", "HEAD:main", cwd=directory, check=False)
    assert "it would" in result.stderr
    assert "file" in workspace.run_weir("locks").stdout.split()


def test_unlock_sees_the_remaining_commits_of_a_detached_rebase(workspace):
    workspace.run_weir("lock", "file")
    workspace.run("switch", "--detach")
    workspace.commit_files({"other": "mine"})
    workspace.commit_files({"file": "withheld"})
    workspace.run("rebase", "-i", "HEAD~2", env={"GIT_SEQUENCE_EDITOR": "sed -i 1s/pick/edit/"})
    assert get_exit_code(workspace, "unlock", "file") == 3


def test_a_push_that_names_a_lock_sees_every_branch(workspace):
    workspace.run_weir("lock", "file")
    workspace.run("switch", "-c", "unpushed")
    workspace.commit_files({"file": "withheld"})
    workspace.run("switch", "main")
    workspace.commit_files({"other": "mine"})
    assert get_exit_code(workspace, "push", "-o", "unlock=file") == 3
    workspace.run_weir("push", "-o", "unlock=file", "origin", "main", "unpushed")
    assert workspace.get_json("locks")["locks"] == []


def test_a_save_during_an_unlocking_submit_is_reported(cluster, workspace):
    class SavingProxy(MeteringProxy):
        def _forward(self, request):
            if request.path.endswith("/git-receive-pack"):
                (workspace.path / "file").write_text("saved")
            return super()._forward(request)

    workspace.run_weir("lock", "file")
    workspace.commit_files({"file": "mine"})
    with SavingProxy(cluster, max_bytes=1 << 30) as proxy:
        result = workspace.run_weir("submit", "--unlock", env={"http_proxy": proxy.url})
    assert "run 'weir lock' on them again:\n  file" in result.stderr


def test_a_submit_asks_the_push_url_what_has_landed(cluster, origin, workspace):
    mirror_url = cluster.get_url(cluster.create_repository())
    origin.source.run("push", "-q", mirror_url, "main")
    workspace.run("remote", "set-url", "origin", mirror_url)
    workspace.run("remote", "set-url", "--push", "origin", origin.url)
    origin.commit({"other": "1"})
    workspace.commit_files({"file": "mine"})
    result = workspace.get_json("submit")
    assert result["landed"] == workspace.get_output("ls-remote", origin.url, "main").split()[0]
    assert not result["is_workspace_at_result"]
    workspace.run("remote", "set-url", "--push", "--add", "origin", mirror_url)
    result = workspace.run_weir("submit", check=False)
    assert result.returncode == 2 and "remote.origin.pushurl" in result.stderr


@pytest.mark.parametrize("operation", ["rebase", "bisect"])
def test_a_refspec_moves_no_branch_during_its_operation(origin, workspace, operation):
    old_tip = workspace.resolve_revision()
    workspace.run("config", "--add", "remote.origin.fetch", "+refs/heads/4711:refs/heads/main")
    if operation == "rebase":
        workspace.run("rebase", "--exec", "false", "HEAD~", check=False)
    else:
        workspace.run("bisect", "start", "HEAD", "HEAD~2")
    assert workspace.run("fetch", check=False).returncode != 0
    assert get_exit_code(workspace, "fetch") == 3
    assert workspace.resolve_revision("main") == old_tip


@pytest.mark.parametrize("options", [[], ["--virtual"]], ids=["real", "virtual"])
def test_a_clone_in_a_hook_keeps_the_index_of_that_repository(origin, workspace, options):
    index = workspace.path / ".git/index"
    content = index.read_bytes()
    clone = origin.clone(*options, name="clone", env={"GIT_INDEX_FILE": str(index)})
    assert index.read_bytes() == content
    assert clone.get_git_status() == []


def test_a_submodule_does_not_use_the_index_of_a_hook(git, origin, library):
    workspace = origin.clone("--recurse-submodules")
    origin.commit({"lib": make_submodule(library.commit({"file": "2"}))})
    (workspace.path / "lib/untracked").write_text("")
    environment = {"GIT_INDEX_FILE": str(workspace.path / ".git/index")}
    workspace.run_weir("sync", "--force", "--clean", env=environment)
    assert Workspace(git, workspace.path / "lib").get_git_status() == []
    workspace.run_weir("verify", "--clean", env=environment)


def test_verify_finds_a_missing_tree_in_a_shallow_workspace(origin, workspace):
    shallow = origin.clone("--depth", "1", name="shallow")
    shallow.run("switch", "-c", "mine")
    shallow.commit_files({"file": "mine"})
    shallow.run("switch", "main")
    shallow.run_weir("verify")
    tree = shallow.resolve_revision("mine^{tree}")
    Path(shallow.path, ".git/objects", tree[:2], tree[2:]).unlink()
    assert get_exit_code(shallow, "verify") == 8


@pytest.mark.parametrize("options", [[], ["--depth=1"], ["--filter=tree:0"]])
def test_verify_finds_a_missing_blob_of_an_unpushed_commit(origin, workspace, options):
    clone = origin.clone(*options, name="clone")
    clone.run("switch", "-c", "mine")
    clone.commit_files({"file": "mine"})
    clone.run("switch", "main")
    blob = clone.resolve_revision("mine:file")
    Path(clone.path, ".git/objects", blob[:2], blob[2:]).unlink()
    result = clone.run_weir("verify", check=False)
    assert result.returncode == 8 and blob in result.stderr


@pytest.mark.parametrize("path", ["", "new", "src/deep"])
def test_verify_finds_a_missing_tree_of_an_unpushed_commit_without_all_trees(origin, path):
    origin.commit({"src/deep/file": "1", "outside/deep/file": "2"})
    clone = origin.clone("--filter=tree:0", "--sparse-file", origin.write_sparse_file("src", "new"))
    clone.run("switch", "-c", "mine")
    clone.commit_files({"new/file": "mine", "src/deep/file": "edit"})
    clone.run("switch", "main")
    clone.run("config", "protocol.http.allow", "never")
    clone.run_weir("verify")
    clone.run("config", "--unset", "protocol.http.allow")
    tree = clone.resolve_revision(f"mine:{path}")
    Path(clone.path, ".git/objects", tree[:2], tree[2:]).unlink()
    result = clone.run_weir("verify", check=False)
    assert result.returncode == 8 and tree in result.stderr


def test_verify_accepts_an_absent_tree_of_the_server_in_an_unpushed_commit(origin):
    origin.commit({"src/file": "old"})
    subtree = origin.source.resolve_revision("main:src")
    origin.commit({"src/file": "new"})
    workspace = origin.clone("--filter=tree:0")
    entry = b"40000 copy\0" + bytes.fromhex(subtree)
    tree = workspace.get_output("hash-object", "-w", "-t", "tree", "--stdin", stdin=entry)
    commit = workspace.get_output("commit-tree", "-m", "Copy", "-p", "HEAD", tree)
    workspace.run("update-ref", "refs/heads/mine", commit)
    assert subtree not in workspace.list_objects()
    workspace.run_weir("verify")


@pytest.mark.parametrize("options", [[], ["--depth=1"]], ids=["offline", "shallow"])
def test_verify_accepts_an_absent_blob_of_the_server_in_an_unpushed_commit(origin, options):
    origin.commit({"file": "old"})
    blob = origin.source.resolve_revision("main:file")
    origin.commit({"file": "new"})
    workspace = origin.clone(*options)
    tree = workspace.get_output("mktree", "--missing", stdin=f"100644 blob {blob}\tcopy\n")
    commit = workspace.get_output("commit-tree", "-m", "Copy", "-p", "HEAD", tree)
    workspace.run("update-ref", "refs/heads/mine", commit)
    if not options:
        workspace.run("config", "protocol.http.allow", "never")
    assert blob not in workspace.list_objects()
    workspace.run_weir("verify")


@pytest.mark.parametrize("options", [[], ["--virtual"]], ids=["real", "virtual"])
@pytest.mark.parametrize("size", [0, 300], ids=["empty", "zeros"])
def test_a_damaged_config_without_a_backup_is_an_error_until_it_is_replaced(origin, options, size):
    origin.commit({"file": "1"})
    workspace = origin.clone(*options)
    (workspace.path / "file").write_text("mine")
    config = Path(workspace.get_output("rev-parse", "--absolute-git-dir"), "config")
    config.with_name("weir-saved-config").unlink()
    config.write_bytes(bytes(size))
    for command in (["status", "--offline"], ["verify"], ["sync", "--force", "HEAD"]):
        result = workspace.run_weir(*command, check=False)
        assert result.returncode == (2 if size else 8) and "config" in result.stderr
    clone = origin.clone(*options, name="clone")
    config.write_text(clone.get_output("config", "--local", "--edit", env={"GIT_EDITOR": "cat"}))
    workspace.run_weir("sync")
    assert workspace.get_git_status() == [" M file"]


def test_a_mounted_commit_counts_as_left_behind(origin):
    origin.commit({"src/file": "1", "other": "1"})
    workspace = origin.clone("--virtual")
    workspace.run("switch", "--detach")
    workspace.commit_files({"other": "mine"})
    workspace.run_weir("sync", "HEAD")
    (workspace.path / "src").rename(workspace.path / "source")
    assert "no branch reaches" in workspace.run_weir("sync", "main").stderr
