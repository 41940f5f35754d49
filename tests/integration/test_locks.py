"""Exclusive locks through `weir`, Git LFS and stock Git pushes."""

import base64
import json
from concurrent.futures import ThreadPoolExecutor

import pytest
from support import Cluster, run_weir, send_request, wait_until
from support.users import HERO, User
from support.voters import find_leader
from support.workspaces import make_link


def test_locking_is_exclusive_and_all_or_none(alice, bob, make_user):
    for _ in range(2):
        run_weir("lock", "--new", "hero.psd", "new ü.psd", cwd=alice.clone.path / "art")
    assert f"{HERO} is locked by alice" in bob.get_weir_error("lock", "art/tree.psd", HERO)
    assert "another workspace" in make_user("alice", 2, "laptop").get_weir_error("lock", HERO)
    assert "is a directory" in bob.get_weir_error("lock", "src")
    assert "locked by alice" in bob.get_weir_error("unlock", HERO)
    assert "not locked" in bob.get_weir_error("unlock", "art/tree.psd")
    bob.run_weir("lock", "--new", "--stdin", stdin="\ufeffartwork\r\n\r\n")
    assert bob.list_locks("art") == {HERO: "alice", "art/new ü.psd": "alice"}
    assert bob.list_locks("--mine") == {"artwork": "bob"}
    assert bob.list_locks("art/h*.psd") == {HERO: "alice"}
    alice.run_weir("unlock", "--all")
    assert bob.list_locks() == {"artwork": "bob"}


def test_standard_input_takes_the_quoted_names_that_git_lists(alice):
    paths = ["levels/héros.psd", 'levels/"final".psd', "levels/plain.psd"]
    alice.clone.commit_files(dict.fromkeys(paths, "v1"))
    alice.run_weir("lock", "--stdin", stdin=alice.clone.get_output("ls-files", "levels"))
    assert alice.list_locks() == dict.fromkeys(paths, "alice")
    alice.run_weir("unlock", "--force", "--stdin", stdin="\r\n".join(paths).encode("utf-16"))
    assert alice.list_locks() == {}


@pytest.mark.parametrize(
    "commits",
    [
        [{HERO: "v2"}],
        [{HERO: None}],
        [{HERO: None, "art/renamed.psd": "v1"}],
        [{HERO: None, "art/tree.psd": None}],
        [{HERO: "v2"}, {HERO: "v1"}, {"src/main.c": "v2"}],
        [{"art/reserved.psd": "v1"}],
    ],
    ids=["edit", "delete", "rename", "delete_directory", "edit_and_revert", "add"],
)
def test_push_of_a_locked_path_names_the_owner(alice, bob, commits):
    alice.run_weir("lock", "--new", HERO, "art/reserved.psd")
    for files in commits:
        bob.clone.commit_files(files)
    bob.clone.run("tag", "-a", "-m", "Tag", "v1")
    for refspec in ("main", "HEAD:refs/heads/topic", "v1"):
        assert "is locked by alice" in bob.get_push_error(refspec)
    alice.run_weir("unlock", "--all")
    bob.push()


def test_commit_of_a_refused_update_cannot_be_pushed_afterwards(alice, bob, git):
    alice.run_weir("lock", HERO)
    bob.switch("allowed")
    bob.clone.commit_files({"art/tree.psd": "v2"})
    bob.switch("refused")
    bob.clone.commit_files({HERO: "v2"})
    assert "atomic push failed" in bob.get_push_error("--atomic", "allowed", "refused")
    for _ in range(2):
        assert "is locked by alice" in bob.get_push_error("allowed", "refused")
    branches = bob.clone.get_output("ls-remote", "--heads", "origin")
    assert "allowed" in branches and "refused" not in branches


def test_others_can_merge_the_owners_edit_but_not_discard_it(alice, bob):
    alice.run_weir("lock", HERO)
    alice.switch("art")
    alice.clone.commit_files({HERO: "v2"})
    alice.push()
    bob.clone.commit_files({"src/main.c": "v2"})
    bob.push()
    bob.clone.run("fetch", "-q")
    assert "is locked by alice" in bob.get_push_error("--force", "main:art")
    before_merge = bob.clone.resolve_revision()
    bob.clone.run("merge", "-q", "--no-edit", "origin/art")
    bob.push()

    bob.switch("discard", before_merge)
    bob.clone.commit_files({"src/main.c": "v3"})
    bob.clone.run("merge", "-q", "--no-edit", "--strategy=ours", "origin/main")
    assert "is locked by alice" in bob.get_push_error("HEAD:main")


def test_push_releases_locks_in_its_transaction(alice, bob):
    alice.run_weir("lock", HERO, "art/tree.psd", "src/main.c")
    alice.clone.commit_files({HERO: "v2"})
    bob.clone.commit_files({"readme": "v1"})
    bob.push()
    alice.clone.run("fetch", "-q")
    assert "protected" in alice.get_push_error("--force", "-o", "unlock", "main", "main:topic")
    assert len(bob.list_locks()) == 3
    alice.clone.run("rebase", "-q", "origin/main")
    alice.run_weir("push", "-o", "unlock", "-o", "unlock=src/main.c")
    assert bob.list_locks() == {"art/tree.psd": "alice"}


def test_lock_needs_an_unmerged_edit_that_was_made_under_a_lock(alice, bob):
    alice.switch("art")
    alice.run_weir("lock", HERO)
    alice.clone.commit_files({HERO: "v2"})
    alice.push("-o", "unlock", "art")
    error_lines = bob.get_weir_error("lock", HERO, "art/tree.psd").splitlines()
    assert error_lines[1].startswith(f"  '{HERO}'") and error_lines[1].endswith("on branch art")
    assert bob.list_locks() == {}

    # A squash has the same version, and an edit after it is newer than the branch's.
    alice.switch("main")
    alice.clone.commit_files({HERO: "v2"}, message="Squash")
    alice.run_weir("push")
    alice.run_weir("lock", HERO)
    alice.clone.commit_files({HERO: "v3"})
    alice.clone.run(
        "commit", "-q", "--amend", "--no-edit", env={"GIT_COMMITTER_DATE": "2090-01-01T00:00Z"}
    )
    alice.push("-o", "unlock", "main")
    assert "on branch main" in bob.get_weir_error("lock", HERO)
    bob.clone.commit_files({"unpushed": "v1"})
    bob.clone.run("pull", "-q", "--no-rebase", "--no-edit")
    bob.run_weir("lock", HERO)


def test_git_lfs_locks_and_unlocks(alice, bob):
    alice.clone.run("lfs", "lock", HERO)
    assert "alice" in bob.clone.run("lfs", "lock", HERO, check=False).stderr
    assert "locked by alice" in bob.clone.run("lfs", "unlock", HERO, check=False).stderr
    bob.run_weir("lock", "art/tree.psd")
    verified = json.loads(bob.clone.get_output("lfs", "locks", "--verify", "--json"))
    assert [[lock["path"] for lock in verified[key]] for key in ("ours", "theirs")] == [
        ["art/tree.psd"],
        [HERO],
    ]
    alice.clone.run("lfs", "unlock", HERO)
    bob.clone.run("lfs", "unlock", "--id", verified["ours"][0]["id"])
    assert json.loads(bob.clone.get_output("lfs", "locks", "--json")) == []


@pytest.mark.parametrize(
    "path",
    ["", "/etc/passwd", "a/../b", "a//b", "a/", "x" * 5000, 7],
    ids=lambda path: str(path)[:12],
)
def test_malformed_path_is_refused(cluster, repository, path):
    url = cluster.get_url(repository) + "/info/lfs/locks"
    response = send_request("POST", url, json.dumps({"path": path}).encode())
    assert response.status == 400 and "path" in response.parse_json()["message"]


def test_thousand_paths_are_one_request_with_a_hundred_thousand_held(
    alice, bob, cluster, repository
):
    alice.run_weir(
        "lock", "--new", "--stdin", stdin="\n".join(f"held/{n % 100}/{n}" for n in range(100_000))
    )
    result = bob.run_weir("--json", "lock", "--new", *(f"art/{n}.psd" for n in range(1000)))
    assert json.loads(result.stdout)["remote"]["requests"] == 1
    bob.clone.commit_files({"held/7/free": "v1", "art/7.psd": "v1"})
    bob.push()
    bob.clone.commit_files({"held/7/99907": "v1"})
    assert "is locked by alice" in bob.get_push_error()

    paths, cursor = set(), ""
    while cursor is not None:
        page = send_request(
            "GET", f"{cluster.get_url(repository)}/info/lfs/locks?cursor={cursor}"
        ).parse_json()
        paths.update(lock["path"] for lock in page["locks"])
        cursor = page.get("next_cursor")
    assert len(paths) == 101_000


def test_one_of_fifty_racers_wins_during_a_failover(start_cluster, git, tmp_path):
    cluster = start_cluster()
    repository = cluster.create_repository()
    leader = find_leader(cluster)
    urls = [node.get_repository_url(repository) for node in cluster.voters if node is not leader]
    racers = [User(git, urls[n % 2], tmp_path / str(n), f"racer{n}:unused") for n in range(50)]
    with ThreadPoolExecutor(50) as pool:
        leader.pause()
        arguments = ["lock", "--new", HERO]
        results = [pool.submit(racer.run_weir, *arguments, check=False) for racer in racers]
        leader.kill()
    (winner,) = [n for n, result in enumerate(results) if result.result().returncode == 0]
    assert sum(f"locked by racer{winner}\n" in result.result().stderr for result in results) == 49


def test_a_late_unlock_request_does_not_release_a_newer_lock(start_cluster, git, tmp_path):
    cluster = start_cluster()
    name = cluster.create_repository()
    seed = git.init(tmp_path / "seed")
    seed.commit_files({HERO: "v1"})
    seed.run("push", "-q", cluster.get_url(name), "HEAD:refs/heads/main")
    first, second = (
        User(git, cluster.get_url(name, index), tmp_path / str(index), "alice:unused")
        for index in (0, 1)
    )
    first.run_weir("fetch")
    first.run_weir("lock", HERO)
    node = cluster.nodes[0]
    node.pause()
    first.run_weir("unlock", HERO)
    second.run_weir("lock", HERO)
    node.resume()
    wait_until(lambda: node.get_metric("weir_http_errors_total", code="unavailable"), "a refusal")
    node.wait_until_ready()
    assert second.list_locks() == {HERO: "alice"}


def edit_file(user, path=HERO):
    (user.clone.path / path).write_text("edited")


def commit_edit(user):
    user.clone.commit_files({HERO: "edited"})


@pytest.mark.parametrize(
    "make_edit, git_commands, location",
    [
        (edit_file, [], "uncommitted"),
        (edit_file, [["add", HERO]], "uncommitted"),
        (lambda user: (user.clone.path / HERO).unlink(), [], "uncommitted"),
        (lambda user: edit_file(user, "art/new.psd"), [], "uncommitted"),
        (edit_file, [["update-index", "--assume-unchanged", HERO]], "uncommitted"),
        (edit_file, [["update-index", "--skip-worktree", HERO]], "uncommitted"),
        (edit_file, [["stash"]], "refs/stash"),
        (commit_edit, [], "refs/heads/main"),
        (commit_edit, [["branch", "draft"], ["reset", "--hard", "HEAD~"]], "refs/heads/draft"),
    ],
    ids="modified staged deleted new assumed skipped stashed committed other_branch".split(),
)
def test_unlock_refuses_an_unsubmitted_edit_unless_forced(alice, make_edit, git_commands, location):
    alice.run_weir("lock", "--new", HERO, "art/new.psd", "art/tree.psd")
    make_edit(alice)
    for command in git_commands:
        alice.clone.run(*command)
    for arguments in (["--all"], ["art/*"]):
        result = alice.run_weir("unlock", *arguments, check=False)
        assert result.returncode == 3 and result.stderr.count(f".psd ({location})") == 1
    assert len(alice.list_locks()) == 3
    alice.run_weir("unlock", "art/tree.psd")
    alice.run_weir("unlock", "--all", "--force")
    assert alice.list_locks() == {}


@pytest.mark.parametrize("destination", ["refs/heads/topic", "refs/submit/main"])
def test_unlock_accepts_an_edit_that_the_server_has(alice, bob, destination):
    alice.run_weir("lock", HERO)
    commit_edit(alice)
    bob.clone.commit_files({"src/main.c": "v2"})
    bob.push()
    alice.push(f"HEAD:{destination}")
    alice.clone.run("fetch")
    alice.clone.commit_files({"art/tree.psd": "not locked"})
    alice.run_weir("unlock", HERO)


@pytest.mark.parametrize(
    "command",
    [["submit", "--unlock"], ["push", "-o", "unlock"], ["push", "-o", f"unlock={HERO}"]],
)
def test_push_keeps_the_lock_of_a_file_with_a_newer_edit(alice, command):
    alice.run_weir("adopt")
    alice.run_weir("lock", HERO, "art/tree.psd")
    alice.clone.commit_files({HERO: "committed", "src/main.c": "committed"})
    for path in (HERO, "art/tree.psd", "src/main.c"):
        (alice.clone.path / path).write_text("saved after the commit")
    result = alice.run_weir(*command, check=False)
    assert result.returncode == 3
    assert f"'{HERO}', which has an uncommitted edit" in result.stdout + result.stderr
    assert len(alice.list_locks()) == 2
    alice.clone.run("commit", "-qm", "Save again", HERO)
    alice.run_weir(*command)
    assert alice.list_locks() == {"art/tree.psd": "alice"}


@pytest.mark.parametrize("options", [(), ("--virtual",)])
@pytest.mark.parametrize("command", [["stash"], ["update-index", "--assume-unchanged", HERO]])
def test_submit_keeps_the_lock_of_an_edit_that_git_status_omits(origin, daemon, options, command):
    origin.commit({HERO: "v1"})
    workspace = origin.clone(*options)
    workspace.run_weir("lock", HERO)
    workspace.commit_files({HERO: "v2"})
    (workspace.path / HERO).write_text("saved after the commit")
    workspace.run(*command)
    assert workspace.run_weir("submit", "--unlock", check=False).returncode == 3
    workspace.run("update-index", "--no-assume-unchanged", HERO)
    workspace.commit_files({HERO: "saved after the commit"})
    workspace.run_weir("submit", "--unlock")
    assert workspace.get_json("locks")["locks"] == []


def test_unlocking_push_from_a_subdirectory_and_from_a_bare_clone(origin, git, tmp_path):
    origin.commit({HERO: "v1"})
    workspace = origin.clone()
    workspace.run_weir("lock", HERO)
    workspace.commit_files({HERO: "v2"})
    workspace.run("-C", "art", "push", "-o", "unlock")
    assert workspace.get_json("locks")["locks"] == []
    bare = git.clone(f"weir::{origin.url}", tmp_path / "bare.git", "--bare")
    bare.run("push", "-o", "unlock", "origin", "main:refs/heads/copy")


def test_submit_without_a_commit_names_the_uncommitted_files(alice):
    (alice.clone.path / HERO).write_text("staged")
    alice.run_weir("add", HERO)
    assert f"not committed:\n  {HERO}" in alice.get_weir_error("submit", "--unlock")


def test_unlock_sees_an_edit_in_a_virtual_workspace(origin, daemon):
    origin.commit({HERO: "v1", "art/tree.psd": "v1"})
    workspace = origin.clone("--virtual")
    workspace.run_weir("lock", "art/*")
    (workspace.path / HERO).write_text("edited")
    assert f"{HERO} (uncommitted)" in workspace.run_weir("unlock", "--all", check=False).stderr
    workspace.run("restore", HERO)
    workspace.run_weir("unlock", "--all")


def test_forced_unlock_overrides_an_edit_or_another_owner_but_not_both(alice, bob):
    alice.run_weir("lock", HERO)
    bob.run_weir("lock", "art/tree.psd")
    edit_file(alice)
    error = alice.get_weir_error("unlock", "--force", "art/*")
    assert f"{HERO} (uncommitted)" in error and "art/tree.psd (bob)" in error
    alice.run_weir("unlock", "--force", HERO)
    assert alice.list_locks() == {"art/tree.psd": "bob"}
    assert "art/tree.psd (bob)" in alice.run_weir("unlock", "--force", "art/*").stderr
    assert alice.list_locks() == {}


def test_only_a_maintainer_overrides_a_lock(git, tmp_path):
    with Cluster(tmp_path / "cluster", voters=1, has_authentication=True) as cluster:
        env = {"GIT_SSL_CAINFO": str(cluster.tls_directory / "ca.pem")}
        admin_env = {**env, "WEIR_TOKEN": (cluster.directory / "admin-token").read_text()}
        admin = ["admin", "--url", cluster.nodes[0].url]
        run_weir(*admin, "repo", "create", "game", env=admin_env)

        def make_user(name, scope):
            token = run_weir(
                *admin, "token", "create", name, scope, "game", env=admin_env
            ).stdout.strip()
            return User(git, cluster.get_url("game"), tmp_path / name, f"alice:{token}", env)

        alice, bob, carol = map(
            make_user, ["alice", "bob", "carol"], ["--write", "--write", "--maintain"]
        )
        alice.clone.run("lfs", "lock", HERO, env=env)
        assert "administrator" in bob.get_weir_error("unlock", "--force", HERO)
        assert "administrator" in bob.get_weir_error("lock", "--force", "--new", "other.psd")
        assert bob.list_locks() == {HERO: "alice"}
        carol.run_weir("unlock", "--force", HERO)
        carol_env = {**env, "WEIR_TOKEN": base64.b64decode(carol.credentials).decode()[6:]}
        deletion = run_weir(*admin, "repo", "delete", "game", "--yes", env=carol_env, check=False)
        assert "no admin scope" in deletion.stderr
        assert bob.list_locks() == {}


@pytest.mark.parametrize("state", ["untracked", "stash_untracked", "stash_index", "autostash"])
def test_no_command_releases_the_lock_of_an_uncommitted_version(origin, state):
    origin.commit({HERO: "v1"})
    workspace = origin.clone()
    path = "new.psd" if state.endswith("untracked") else HERO
    workspace.run_weir("lock", "--new", path)
    workspace.commit_files({"other": "1"})
    (workspace.path / path).write_text("edited")
    if state == "stash_index":
        workspace.run("add", path)
        (workspace.path / path).write_text("v1")
    if state.startswith("stash"):
        workspace.run("stash", "--include-untracked")
    elif state == "autostash":
        workspace.run("rebase", "--autostash", "--exec", "false", "HEAD~", check=False)
    for command in (["unlock", path], ["push", "-o", f"unlock={path}", "origin", "main"]):
        result = workspace.run_weir(*command, check=False)
        assert result.returncode == 3 and path in result.stdout + result.stderr
    assert len(workspace.get_json("locks")["locks"]) == 1


def test_submit_unlocks_a_file_that_became_a_directory(origin):
    origin.commit({"level": "v1"})
    workspace = origin.clone()
    workspace.run_weir("lock", "level")
    workspace.run("rm", "-q", "level")
    workspace.commit_files({"level/part": "v1"})
    workspace.run_weir("submit", "--unlock")
    assert workspace.get_json("locks")["locks"] == []


@pytest.mark.parametrize("options", [(), ("--virtual",)])
def test_a_lock_follows_its_workspace_and_not_the_path(origin, daemon, options):
    origin.commit({HERO: "v1"})
    workspace = origin.clone(*options)
    workspace.run_weir("lock", HERO)
    if options:
        run_weir("unmount", workspace.path)
    (origin.directory / "parent").mkdir()
    moved_path = workspace.path.rename(origin.directory / "parent/moved")
    result = origin.clone(*options).run_weir("lock", HERO, check=False)
    assert result.returncode == 3 and "another workspace" in result.stderr
    run_weir("-C", moved_path, "lock", HERO)


@pytest.mark.parametrize("directory", ["tracked_link", "untracked_link", "lib"])
def test_lock_refuses_a_path_that_would_protect_nothing(origin, library, directory):
    origin.commit({"art/file": "1", "tracked_link": make_link("art")})
    workspace = origin.clone("--recurse-submodules")
    (workspace.path / "untracked_link").symlink_to("art")
    for options in ([], ["--new"]):
        result = workspace.run_weir("lock", *options, f"{directory}/file", check=False)
        assert result.returncode == 2 and f"'{directory}'" in result.stderr
    assert workspace.get_json("locks")["locks"] == []


@pytest.mark.parametrize("option", ["unlock", f"unlock={HERO}"])
@pytest.mark.parametrize("is_checked_out", [True, False])
def test_push_keeps_the_lock_of_a_file_with_a_later_commit(origin, option, is_checked_out):
    origin.commit({HERO: "v1"})
    workspace = origin.clone()
    workspace.run_weir("lock", HERO)
    earlier = workspace.commit_files({HERO: "v2"})
    workspace.commit_files({HERO: "v3"})
    workspace.run("switch", "--detach", "HEAD" if is_checked_out else earlier)
    assert workspace.run_weir("push", "-o", option, f"{earlier}:main", check=False).returncode == 3
    workspace.run_weir("push", "-o", option, "main")
    assert workspace.get_json("locks")["locks"] == []
