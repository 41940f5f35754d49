"""A lock stays while an edit remains, and a command reports the lock's true state."""

import sys

import pytest
from support import run_weir, send_request
from support.metering_proxy import DelayingProxy, MeteringProxy, ResponseDroppingProxy
from support.releases import needs_release, use_release
from support.users import HERO, User


def list_locked_paths(workspace):
    return [lock["path"] for lock in workspace.get_json("locks")["locks"]]


def use_proxy(user, proxy):
    user.run_weir("adopt")
    user.clone.run("config", "http.proxy", proxy.url)


@pytest.mark.parametrize("options", [(), ("--virtual",)])
@pytest.mark.parametrize("is_edit_in_main_worktree", [True, False])
def test_edit_in_another_worktree_keeps_the_lock(
    origin, daemon, git, tmp_path, options, is_edit_in_main_worktree
):
    origin.commit({HERO: "v1"})
    workspace, linked_path = origin.clone(*options), tmp_path / "linked"
    workspace.run_weir("lock", HERO)
    workspace.commit_files({HERO: "v2"})
    workspace.run("worktree", "add", "--detach", linked_path)
    paths = [workspace.path, linked_path]
    edited_path, other_path = paths if is_edit_in_main_worktree else reversed(paths)
    (edited_path / HERO).write_text("edited")
    for command in (["unlock", HERO], ["submit", "--unlock", "main"]):
        result = run_weir("-C", other_path, *command, check=False)
        assert result.returncode == 3 and f"in '{edited_path}'" in result.stderr
    git.open(edited_path).run("restore", HERO)
    run_weir("-C", other_path, "submit", "--unlock", "main")
    assert list_locked_paths(workspace) == []


def test_only_a_worktree_with_an_edit_prevents_an_unlock(origin, git, tmp_path):
    origin.commit({HERO: "v1"})
    workspace = origin.clone()
    workspace.run_weir("lock", HERO)
    workspace.run("worktree", "add", "--detach", "--no-checkout", tmp_path / "empty")
    workspace.run("worktree", "add", "--detach", tmp_path / "detached")
    git.open(tmp_path / "detached").commit_files({HERO: "v2"})
    assert "(HEAD in '" in workspace.run_weir("unlock", HERO, check=False).stderr
    (tmp_path / "detached/.git").unlink()
    workspace.run_weir("unlock", HERO)


def test_original_of_a_squashed_edit_does_not_prevent_an_unlocking_submit(origin):
    origin.commit({HERO: "v1"})
    workspace = origin.clone()
    workspace.run_weir("lock", HERO)
    workspace.run("switch", "-c", "draft")
    workspace.commit_files({HERO: "v2"})
    workspace.commit_files({HERO: "v3"})
    workspace.run("switch", "main")
    workspace.commit_files({HERO: "v2"}, "Copy")
    assert "on refs/heads/draft" in workspace.run_weir("submit", "--unlock", check=False).stderr
    workspace.commit_files({HERO: "v3"}, "Squash")
    workspace.commit_files({HERO: "v4"})
    workspace.run_weir("submit", "--unlock")
    assert list_locked_paths(workspace) == []


def test_branch_at_an_earlier_shallow_boundary_does_not_prevent_an_unlocking_submit(origin):
    origin.commit({HERO: "v0"})
    origin.commit({HERO: "v1"})
    workspace = origin.clone("--depth=1")
    workspace.run("branch", "earlier")
    origin.commit({HERO: "v2"})
    workspace.run("fetch", "--depth=1")
    workspace.run("reset", "--hard", "origin/main")
    workspace.run_weir("lock", HERO)
    workspace.commit_files({HERO: "v3"})
    workspace.run_weir("submit", "--unlock")
    assert list_locked_paths(workspace) == []


def test_file_that_is_saved_during_the_upload_of_a_pack_stays_locked(alice, bob, cluster):
    alice.run_weir("lock", HERO)
    alice.clone.commit_files({HERO: "v2"} | {f"src/{n}.c": f"{n}\n" * 10_000 for n in range(30)})
    path = alice.clone.path / HERO
    with DelayingProxy(cluster, "git-receive-pack", lambda: path.write_text("saved")) as proxy:
        use_proxy(alice, proxy)
        assert "uncommitted edit" in alice.get_weir_error("submit", "--unlock")
        assert bob.list_locks() == {HERO: "alice"}
        alice.clone.run("restore", HERO)
        alice.run_weir("submit", "--unlock")
    assert bob.list_locks() == {}


@needs_release
@pytest.mark.parametrize("command", [["submit", "--unlock"], ["push", "-o", "unlock"]])
def test_large_pack_with_unlock_reaches_the_previous_release(start_cluster, git, tmp_path, command):
    with use_release():
        cluster = start_cluster(voters=1)
        url = cluster.get_url(cluster.create_repository())
    seed = git.init(tmp_path / "seed")
    seed.commit_files({HERO: "v1", "art/tree.psd": "v1"})
    seed.run("push", url, "HEAD:refs/heads/main")
    alice = User(git, url, tmp_path / "alice", "alice:unused")
    alice.run_weir("adopt")
    alice.run_weir("lock", "art/*")
    alice.clone.commit_files({HERO: "v2"} | {f"src/{n}.c": f"{n}\n" * 10_000 for n in range(30)})
    (alice.clone.path / "art/tree.psd").write_text("edited")
    assert "warning" not in alice.run_weir(*command).stderr
    assert alice.list_locks() == {"art/tree.psd": "alice"}


def test_force_push_after_the_last_check_releases_no_edited_file(
    alice, bob, make_user, cluster, run_admin
):
    run_admin("ref", "unprotect", "HEAD")
    alice.run_weir("lock", HERO)
    alice.clone.commit_files({HERO: "v2"})
    alice.push()
    alice.clone.commit_files({"src/main.c": "v2"})
    (alice.clone.path / HERO).write_text("edited")
    laptop = make_user("alice", 2, "laptop")

    def rewind_trunk():
        laptop.push("--force", "HEAD~:main")

    with DelayingProxy(cluster, "git-receive-pack", rewind_trunk) as proxy:
        use_proxy(alice, proxy)
        alice.run_weir("push", "-o", "unlock", "origin", "HEAD:refs/heads/topic")
    assert bob.list_locks() == {HERO: "alice"}


def test_lock_during_a_repeated_unlock_stays_recorded(alice, bob, cluster):
    alice.clone.commit_files({".gitattributes": "*.psd lockable"})
    alice.push()
    alice.run_weir("lock", HERO)

    def lock_again():
        alice.clone.run("config", "--unset", "http.proxy")
        alice.run_weir("lock", HERO)

    with ResponseDroppingProxy(cluster, "change-locks", lock_again) as proxy:
        use_proxy(alice, proxy)
        result = alice.run_weir("unlock", HERO)
    assert "locked these files again" in result.stderr and "Unlocked 0 files" in result.stdout
    assert bob.list_locks() == {HERO: "alice"}
    assert (alice.clone.path / HERO).stat().st_mode & 0o200


class WithholdingProxy(MeteringProxy):
    """Keeps the first push for `deliver_push`, and answers with an error that ends the command."""

    def __init__(self, cluster):
        super().__init__(cluster, sys.maxsize)
        self._push = None

    def _forward(self, request):
        if "git-receive-pack" not in request.path or self._push:
            return super()._forward(request)
        body = request.rfile.read(int(request.headers["Content-Length"]))
        self._push = (request.path, body, dict(request.headers))
        return 403, b"the proxy withholds the request"

    def deliver_push(self):
        url, body, headers = self._push
        return send_request("POST", url, body, headers).body


def test_unanswered_submit_does_not_land_after_a_later_one_was_refused(alice, bob, cluster):
    alice.clone.commit_files({HERO: "v2"})
    with WithholdingProxy(cluster) as proxy:
        use_proxy(alice, proxy)
        alice.get_weir_error("submit")
        bob.run_weir("lock", HERO)
        assert "locked by bob" in alice.get_weir_error("submit")
        bob.run_weir("unlock", HERO)
        assert b"ng refs/submit/main" in proxy.deliver_push()
        alice.run_weir("submit")
    assert not list((alice.clone.path / ".git").glob("weir-unanswered-*"))


@pytest.mark.parametrize("command", [["submit", "--unlock"], ["push", "-o", "unlock"]])
def test_unanswered_push_does_not_release_a_lock_that_was_confirmed_later(
    alice, bob, cluster, command
):
    alice.run_weir("lock", HERO)
    alice.clone.commit_files({HERO: "v2"})
    with WithholdingProxy(cluster) as proxy:
        use_proxy(alice, proxy)
        alice.get_weir_error(*command)
        alice.run_weir("lock", HERO)
        assert b"ng refs/" in proxy.deliver_push()
    assert bob.list_locks() == {HERO: "alice"}


def test_unpushed_revert_to_the_trunk_version_prevents_an_unlocking_submit(origin):
    origin.commit({HERO: "v1"})
    workspace = origin.clone()
    workspace.run_weir("lock", HERO)
    workspace.run("switch", "-c", "draft")
    workspace.commit_files({HERO: "v2"})
    workspace.run("push", "origin", "draft")
    workspace.commit_files({HERO: "v1"})
    workspace.run("switch", "main")
    workspace.commit_files({HERO: "v3"})
    assert "on refs/heads/draft" in workspace.run_weir("submit", "--unlock", check=False).stderr
    assert list_locked_paths(workspace) == [HERO]
