"""Submits, through `weir submit` and through pushes to refs/submit/."""

import json
import re
from concurrent.futures import ThreadPoolExecutor

import pytest
from support import run_weir
from support.metering_proxy import ScriptedProxy
from support.users import HERO, User

SUBMIT = "HEAD:refs/submit/main"


@pytest.fixture
def repository(cluster):
    return cluster.create_repository(allows_any_path=False)


def list_subjects(user, branch="main"):
    user.clone.run("fetch", "-q")
    return user.clone.get_output("log", "--format=%s", f"origin/{branch}").splitlines()


def land(user, files, message="Change files"):
    user.switch("main")
    user.clone.commit_files(files, message)
    user.push()


def test_stock_git_learns_the_new_ids_and_lands_each_commit_once(alice, bob):
    land(bob, {"src/other.c": "v1"}, "Other")
    first = alice.clone.commit_files({HERO: "v2"}, "First\n\nBody")
    pairs = re.findall(r"(\w{40}) landed on refs/heads/main as (\w{40})", alice.push(SUBMIT).stderr)
    [(submitted, landed)] = pairs
    assert f"is already on refs/heads/main as {landed}" in alice.push(SUBMIT).stderr
    alice.clone.commit_files({HERO: "v3"}, "Second")
    alice.push(SUBMIT)
    assert submitted == first
    assert list_subjects(alice) == ["Second", "First", "Other", "Change files"]
    show = ["show", "-s", "--format=%an %ae %ad %cn %ce %B"]
    assert alice.clone.get_output(*show, landed) == alice.clone.get_output(*show, first)
    assert "refs/submit" not in alice.clone.get_output("ls-remote", "origin")
    alice.clone.run("fsck", "--strict")


def test_repeat_lands_nothing_after_a_revert_and_needs_reapply_after_a_force_push(
    alice, bob, run_admin
):
    land(bob, {"src/other.c": "v1"}, "Other")
    alice.clone.commit_files({HERO: "v2"}, "Edit")
    alice.push(SUBMIT)
    land(bob, {HERO: "v1"}, "Revert")
    alice.push(SUBMIT)
    assert list_subjects(bob) == ["Revert", "Edit", "Other", "Change files"]
    run_admin("ref", "unprotect", "HEAD")
    bob.push("--force", "HEAD~2:main")
    edit = alice.clone.resolve_revision()
    assert f"commit {edit[:12]}, which was removed from main" in alice.get_push_error(SUBMIT)
    alice.push("-o", "reapply", SUBMIT)
    assert list_subjects(bob) == ["Edit", "Other", "Change files"]


def run_suggested_rebase(user, error):
    user.clone.run("fetch", "-q")
    user.clone.run(*re.search(r"'git (rebase .*?)'", error)[1].split())


@pytest.mark.parametrize("is_fast_forward", [False, True])
def test_commits_of_the_default_branch_do_not_land_on_another(alice, run_admin, is_fast_forward):
    run_admin("ref", "unprotect", "HEAD")
    alice.switch("release")
    if not is_fast_forward:
        alice.clone.commit_files({"version": "1"}, "Version")
    alice.push()
    before = list_subjects(alice, "release")
    land(alice, {"feature": "1"}, "Feature 1")
    land(alice, {"feature": "2"}, "Feature 2")
    feature = alice.clone.resolve_revision()
    land(alice, {"feature": "3"}, "Feature 3")
    alice.switch("fix", feature)
    alice.clone.commit_files({HERO: "fix"}, "Fix")
    result = alice.run_weir("submit", "release", check=False)
    assert result.returncode == 3
    assert f"commit {feature[:12]}, which belongs to branch main" in result.stderr
    run_suggested_rebase(alice, result.stderr)
    alice.run_weir("submit", "release")
    assert list_subjects(alice, "release") == ["Fix", *before]

    alice.switch("all")
    alice.run_weir("submit", "--reapply", "release")
    assert list_subjects(alice, "release")[:3] == ["Feature 3", "Feature 2", "Feature 1"]


def test_protected_commits_are_refused_but_topics_and_merges_land(alice, bob, run_admin):
    bob.switch("topic")
    bob.clone.commit_files({"topic": "1"}, "Topic")
    bob.push("HEAD", "HEAD:refs/heads/stable/1")
    alice.switch("work", "origin/topic")
    alice.push(SUBMIT)

    bob.clone.commit_files({"topic": "2"}, "Before the protection")
    bob.push("HEAD:stable/1")
    run_admin("ref", "protect", "refs/heads/stable/*")
    assert "belongs to branch stable/1" in bob.get_push_error(SUBMIT)
    bob.clone.commit_files({"topic": "3"}, "After the protection")
    bob.push("HEAD:refs/heads/stable/2")
    assert "belongs to branch stable/2" in bob.get_push_error(SUBMIT)

    alice.switch("main")
    alice.clone.run("merge", "-q", "--no-ff", "-m", "Merge", "origin/stable/1")
    alice.push(SUBMIT)
    assert list_subjects(alice)[0] == "Merge"
    run_admin("ref", "unprotect", "refs/heads/stable/*")
    bob.push(SUBMIT)
    assert list_subjects(alice)[0] == "After the protection"


@pytest.mark.parametrize("is_fast_forward", [False, True])
@pytest.mark.parametrize("is_replayed", [False, True])
def test_removed_commit_does_not_land_again(alice, bob, run_admin, is_replayed, is_fast_forward):
    land(bob, {"src/other.c": "v1"}, "Other")
    if not is_replayed:
        alice.switch("main")
    secret = alice.clone.commit_files({"secret.key": "key"}, "Secret")
    alice.push(SUBMIT)
    run_admin("ref", "restore", "main")
    if not is_fast_forward:
        land(bob, {"src/other.c": "v2"}, "Later")
    before = list_subjects(alice)
    alice.clone.commit_files({HERO: "v2"}, "Edit")
    error = alice.get_weir_error("submit", "main")
    assert f"commit {secret[:12]}, which was removed from main" in error
    run_suggested_rebase(alice, error)
    alice.run_weir("submit", "main")
    assert list_subjects(alice) == ["Edit", *before]


def test_removed_commit_does_not_land_through_the_merge_of_a_pull(alice, bob, run_admin):
    before = list_subjects(alice)
    alice.clone.commit_files({HERO: "v2"}, "Edit")
    land(bob, {"secret.key": "key"}, "Secret")
    alice.run_weir("fetch")
    alice.clone.run("merge", "-q", "origin/main")
    run_admin("ref", "restore", "main")
    error = alice.get_weir_error("submit", "main")
    assert "which was removed from main" in error
    run_suggested_rebase(alice, error)
    alice.run_weir("submit", "main")
    assert list_subjects(alice) == ["Edit", *before]


@pytest.mark.parametrize("is_fast_forward", [False, True])
def test_replayed_commit_does_not_land_again_through_a_merged_branch(alice, bob, is_fast_forward):
    alice.switch("topic")
    land(bob, {"src/other.c": "v1"}, "Other")
    edit = alice.clone.commit_files({HERO: "v2"}, "Edit")
    alice.push(SUBMIT)
    alice.push("topic")
    land(bob, {HERO: "v1"}, "Revert")
    alice.switch("main")
    alice.clone.run("merge", "-q", "--no-ff", "-m", "Merge", "topic")
    if not is_fast_forward:
        land(bob, {"src/other.c": "v2"}, "Later")
    assert f"commit {edit[:12]} a second time" in alice.get_push_error(SUBMIT)
    assert list_subjects(alice).count("Edit") == 1
    alice.push("-o", "reapply", SUBMIT)
    assert list_subjects(alice).count("Edit") == 2


def test_suggested_rebase_drops_a_replayed_commit_that_a_pull_has_kept(alice, bob):
    land(bob, {"src/other.c": "v1"}, "Other")
    alice.clone.commit_files({HERO: "v2"}, "Edit")
    alice.push(SUBMIT)
    land(bob, {HERO: "v1"}, "Revert")
    before = list_subjects(alice)
    alice.clone.run("merge", "-q", "--no-edit", "origin/main")
    alice.clone.commit_files({"notes": "v1"}, "Notes")
    alice.clone.run("config", "sequence.editor", "sed -i /Edit/d")
    run_suggested_rebase(alice, alice.get_push_error(SUBMIT))
    alice.push(SUBMIT)
    assert list_subjects(alice) == ["Notes", *before]


def test_submit_lands_although_git_is_set_to_push_only_submodules(alice):
    alice.clone.run("config", "push.recurseSubmodules", "only")
    alice.clone.commit_files({HERO: "v2"}, "Edit")
    alice.run_weir("submit")
    assert list_subjects(alice)[0] == "Edit"


@pytest.mark.parametrize(
    "theirs, ours, path",
    [
        ({HERO: "theirs"}, [{HERO: "ours"}], HERO),
        ({HERO: "same"}, [{HERO: "same"}], HERO),
        ({HERO: "theirs"}, [{HERO: "ours"}, {HERO: "v1", "new": "v1"}], HERO),
        ({HERO: None}, [{HERO: "ours"}], HERO),
        ({"new": "file"}, [{"new/file": "v1"}], "new/file"),
        ({"new/file": "v1"}, [{"new": "file"}], "new"),
        ({"src/main.c": None}, [{"src/added.c": "v1"}], "src/added.c"),
    ],
    ids=["edit", "equal", "reverted", "deleted", "file", "directory", "removed_directory"],
)
def test_conflict_names_the_path_and_changes_nothing(alice, bob, theirs, ours, path):
    land(bob, theirs)
    for files in ours:
        head = alice.clone.commit_files(files, "Ours")
    result = alice.run_weir("submit", check=False)
    assert result.returncode == 3 and f"'{path}'" in result.stderr
    assert alice.clone.resolve_revision() == head and "Ours" not in list_subjects(alice)


def test_signed_commit_lands_only_unchanged(alice, bob):
    def commit_signed(files):
        alice.clone.commit_files(files)
        text = alice.clone.run("cat-file", "commit", "HEAD").stdout
        signed = text.replace("\n\n", "\ngpgsig -----BEGIN-----\n x\n -----END-----\n\n", 1)
        commit = alice.clone.get_output("hash-object", "-wt", "commit", "--stdin", stdin=signed)
        alice.clone.run("reset", "-q", commit)
        return commit

    commit = commit_signed({HERO: "v2"})
    assert json.loads(alice.run_weir("--json", "submit").stdout)["landed"] == commit
    land(bob, {"src/other.c": "v1"})
    commit = commit_signed({HERO: "v3"})
    assert f"signed commit {commit[:12]}" in alice.get_weir_error("submit")


def test_merge_is_replayed_only_if_its_branch_is_pushed(alice, bob):
    alice.switch("release")
    side = alice.clone.commit_files({HERO: "fix"})
    alice.switch("main")
    alice.clone.run("merge", "-q", "--no-ff", "-m", "Merge", "release")
    land(bob, {"src/other.c": "v1"})
    assert "merge commit" in alice.get_weir_error("submit", "main")
    alice.push("release")
    alice.run_weir("submit", "main")
    parents = alice.clone.get_output("show", "-s", "--format=%P").split()
    assert parents == [bob.clone.resolve_revision(), side]

    bob.clone.commit_files({"src/other.c": "v2"})
    bob.clone.run("pull", "-q", "--no-rebase", "--no-edit", "origin", "main")
    land(alice, {"readme": "v1"})
    assert "merge commit" in bob.get_push_error(SUBMIT)


def test_merge_is_replayed_while_a_branch_reaches_the_merged_commit(alice, bob):
    alice.switch("topic")
    alice.clone.commit_files({HERO: "merged"})
    alice.clone.commit_files({HERO: "not merged"})
    alice.switch("main")
    alice.clone.run("merge", "-q", "--no-ff", "-m", "Merge", "topic~")
    land(bob, {"src/other.c": "v1"})
    assert "merge commit" in alice.get_push_error(SUBMIT)
    alice.push("topic")
    alice.push(":topic")
    assert "merge commit" in alice.get_push_error(SUBMIT)
    alice.push("topic")
    alice.push(SUBMIT)
    assert list_subjects(alice)[0] == "Merge"


def test_locks_and_rules_apply(alice, bob, run_admin):
    alice.run_weir("lock", HERO)
    bob.clone.commit_files({HERO: "v2"})
    assert "is locked by alice" in bob.get_weir_error("submit")
    land(bob, {"Readme": "v1"})
    alice.clone.commit_files({HERO: "v2", "README": "v1"})
    assert "rule 'portable-paths'" in alice.get_weir_error("submit", "--unlock")
    # A smaller submit is sent again, without the question of what the server lacks.
    alice.clone.commit_files({"README": None, "large": "x" * 300_000})
    run_admin("rule", "set", "max-file-size", "1k")
    assert "rule 'max-file-size'" in alice.get_weir_error("submit", "--unlock")
    run_admin("rule", "remove", "max-file-size")
    run_admin("rule", "set", "push", "main", "bob")
    assert "rule 'push refs/heads/main'" in alice.get_weir_error("submit", "--unlock")
    assert bob.list_locks() == {HERO: "alice"}
    run_admin("rule", "set", "submit", "main", "alice")
    assert "try 'weir submit'" in alice.get_push_error("--force", "main")
    assert json.loads(alice.run_weir("--json", "submit", "--unlock").stdout)["pushed_objects"] == 0
    assert bob.list_locks() == {}
    assert "rule 'submit refs/heads/main'" in bob.get_push_error(SUBMIT)


def test_bad_submits_are_refused_by_name(alice):
    assert "does not exist" in alice.get_push_error("HEAD:refs/submit/mian")
    assert "only ref" in alice.get_push_error(SUBMIT, "HEAD:refs/heads/topic")
    assert "not a commit" in alice.get_push_error("HEAD^{tree}:refs/submit/main")
    alice.clone.run("checkout", "-q", "--orphan", "unrelated")
    alice.clone.commit_files({"new": "v1"})
    assert "no history in common" in alice.get_push_error(SUBMIT)


@pytest.mark.parametrize("options", [[], ["--depth", "1"], ["--sparse-file", "art.txt"]], ids=str)
def test_workspace_moves_to_the_result_and_keeps_its_edits(bob, git, cluster, repository, options):
    path = bob.clone.path.with_name("workspace")
    path.with_name("art.txt").write_text("art\n")
    run_weir("clone", *options, cluster.get_url(repository), path, cwd=path.parent)
    workspace = git.open(path)
    workspace.commit_files({HERO: "v2"})
    (path / "art/tree.psd").write_text("dirty")
    land(bob, {"art/new.psd": "v1", "src/other.c": "v1"})
    land(bob, {"src/other.c": "v2"})
    result = json.loads(run_weir("--json", "submit", cwd=path).stdout)
    assert workspace.resolve_revision() == workspace.resolve_revision("@{u}") == result["landed"]
    assert workspace.get_output("status", "--porcelain") == "M art/tree.psd"
    assert (path / "art/new.psd").read_text() == "v1"


def test_edit_in_the_way_of_the_result_is_kept_until_the_next_submit(alice, bob):
    head = alice.clone.commit_files({HERO: "v2"}, "Edit")
    (alice.clone.path / "src/main.c").write_text("dirty")
    land(bob, {"src/main.c": "v2"})
    result = alice.run_weir("--json", "submit")
    assert "src/main.c" in result.stderr and not json.loads(result.stdout)["is_workspace_at_result"]
    assert alice.clone.resolve_revision() == head
    alice.clone.run("checkout", "src/main.c")
    alice.run_weir("submit")
    assert alice.clone.resolve_revision() == alice.clone.resolve_revision("origin/main")
    assert list_subjects(alice).count("Edit") == 1


def test_concurrent_submits_land_once_each_while_the_queue_fails_over(start_cluster, git, tmp_path):
    cluster = start_cluster(edges=1)
    name = cluster.create_repository()
    seed = git.init(tmp_path / "seed")
    seed.commit_files({"readme": "v1"}, "Seed")
    seed.run("push", "-q", cluster.get_url(name), "main")
    users = [
        User(git, cluster.get_url(name, 1 + index % 3), tmp_path / str(index), f"user{index}:x")
        for index in range(12)
    ]

    def submit_commits(index):
        for number in range(6):
            users[index].clone.commit_files({f"shared/{index}": str(number)}, f"{index}.{number}")
            if (index, number) == (0, 2):
                cluster.nodes[0].pause()
            elif (index, number) == (0, 4):
                cluster.nodes[0].resume()
            users[index].run_weir("submit")

    with ThreadPoolExecutor(len(users)) as pool:
        list(pool.map(submit_commits, range(len(users))))
    expected = ["Seed", *(f"{index}.{number}" for index in range(12) for number in range(6))]
    assert sorted(list_subjects(users[0])) == sorted(expected)


def test_virtual_workspace_submits(bob, origin, daemon, git):
    path = bob.clone.path.with_name("virtual")
    run_weir("clone", "--virtual", origin.url, path)
    workspace = git.open(path)
    workspace.commit_files({HERO: "v2"})
    (path / "art/tree.psd").write_text("dirty")
    land(bob, {"src/main.c": "v2"})
    result = json.loads(run_weir("--json", "submit", cwd=path).stdout)
    assert workspace.resolve_revision() == result["landed"]
    assert workspace.get_output("status", "--porcelain") == "M art/tree.psd"
    assert (path / "src/main.c").read_text() == "v2"


def test_submit_refuses_the_name_of_a_remote_tracking_branch(alice):
    alice.clone.commit_files({"new": "v1"})
    assert "local name for the remote's 'main'" in alice.get_weir_error("submit", "origin/main")
    alice.push("HEAD^:refs/heads/origin/main")
    alice.run_weir("submit", "refs/heads/origin/main")


@pytest.mark.parametrize("is_removed", [False, True])
def test_commit_is_recognised_by_the_copy_of_its_copy(alice, bob, run_admin, is_removed):
    bob.clone.commit_files({"team": "1"}, "Team")
    bob.push("HEAD:refs/heads/team")
    land(bob, {"other": "1"}, "Other")
    alice.clone.commit_files({HERO: "v2"}, "Edit")
    alice.push("HEAD:refs/submit/team")
    bob.switch("team", "origin/team")
    bob.push(SUBMIT)
    if is_removed:
        run_admin("ref", "restore", "main")
        assert "which was removed from main" in alice.get_weir_error("submit")
        return
    bob.switch("main")
    copy = bob.clone.resolve_revision()
    land(bob, {HERO: "v1"}, "Revert")
    assert json.loads(alice.run_weir("--json", "submit").stdout)["landed"] == copy
    assert list_subjects(alice)[0] == "Revert"


def test_commit_that_was_replayed_on_an_unmerged_branch_lands(alice, bob):
    bob.clone.commit_files({"team": "1"}, "Team")
    bob.push("HEAD:refs/heads/team")
    alice.clone.commit_files({HERO: "v2"}, "Edit")
    alice.push("HEAD:refs/submit/team")
    alice.run_weir("submit")
    assert list_subjects(alice) == ["Edit", "Change files"]


def test_refusal_names_its_cause_after_lost_responses(cluster, alice, bob):
    land(bob, {"src/other.c": "theirs"})
    alice.clone.commit_files({"src/other.c": "ours"})
    statuses = []

    def drop_two_responses(request, forward):
        response = forward()
        if request.path.endswith("/git-receive-pack"):
            statuses.append(response[0])
            if len(statuses) <= 2:  # The second copy finalizes the refusal.
                return 503, b"the response was lost"
        return response

    with ScriptedProxy(cluster, drop_two_responses) as proxy:
        alice.env = {"http_proxy": proxy.url}
        error = alice.get_weir_error("submit")
    assert statuses == [200, 200, 200]
    assert "src/other.c" in error and "an earlier copy" not in error


def submit_to_both_branches(alice, bob, is_replayed_on_main=True):
    """Replays one edit on the branch team, and lands it on main."""
    bob.clone.commit_files({"team": "1"}, "Team")
    bob.push("HEAD:refs/heads/team")
    if is_replayed_on_main:
        land(bob, {"other": "1"}, "Other")
    alice.clone.commit_files({HERO: "v2"}, "Edit")
    alice.push("HEAD:refs/submit/team")
    alice.push(SUBMIT)


def merge_team_branch(user):
    user.switch("main")
    user.clone.run("merge", "-q", "--no-ff", "-m", "Merge", "origin/team")


@pytest.mark.parametrize("is_replayed_on_main", [True, False])
def test_copy_from_another_branch_does_not_undo_a_revert(alice, bob, is_replayed_on_main):
    submit_to_both_branches(alice, bob, is_replayed_on_main)
    land(bob, {HERO: "v1"}, "Revert")
    assert "a second time" in bob.get_push_error("origin/team:refs/submit/main")
    merge_team_branch(bob)
    assert "a second time" in bob.get_push_error(SUBMIT)
    bob.push("-o", "reapply", SUBMIT)


def test_copy_from_another_branch_does_not_bring_back_a_removed_commit(alice, bob, run_admin):
    submit_to_both_branches(alice, bob)
    run_admin("ref", "restore", "main")
    bob.clone.run("fetch", "-q")
    assert "was removed from main" in bob.get_push_error("origin/team:refs/submit/main")


def test_removed_commit_that_has_landed_again_does_not_stop_its_copy(alice, bob, run_admin):
    submit_to_both_branches(alice, bob, is_replayed_on_main=False)
    run_admin("ref", "restore", "main")
    land(bob, {"other": "1"}, "Other")
    alice.push("-o", "reapply", SUBMIT)
    bob.switch("team", "origin/team")
    bob.clone.run("merge", "-q", "--no-edit", "origin/main")
    bob.push(SUBMIT)
    assert "Team" in list_subjects(bob)


def test_branches_that_have_copies_of_one_commit_can_be_merged(alice, bob):
    submit_to_both_branches(alice, bob)
    merge_team_branch(bob)
    bob.push(SUBMIT)
    assert "Team" in list_subjects(bob)


def test_copy_that_was_reapplied_after_a_revert_lands(alice, bob):
    land(bob, {"other": "1"}, "Other")
    alice.clone.commit_files({HERO: "v2"}, "Edit")
    alice.push(SUBMIT)
    land(bob, {HERO: "v1"}, "Revert")
    bob.push("HEAD:refs/heads/team")
    alice.push("-o", "reapply", "HEAD:refs/submit/team")
    bob.switch("team", "origin/team")
    bob.push(SUBMIT)
    assert list_subjects(bob)[:2] == ["Edit", "Revert"]


def test_edit_on_top_of_a_copy_does_not_undo_a_revert(alice, bob):
    submit_to_both_branches(alice, bob)
    land(bob, {HERO: "v1"}, "Revert")
    bob.switch("team", "origin/team")
    bob.clone.commit_files({HERO: "v2 and more"}, "Extend")
    assert "was reverted there" in bob.get_push_error(SUBMIT)


@pytest.mark.parametrize("team_versions", [["v2", "v3"], ["v2", "v1"], ["v2", "v1", "v3"]])
@pytest.mark.parametrize("next_version", ["v2", "v4"])
def test_team_branch_merges_its_replayed_commits_back(alice, bob, team_versions, next_version):
    land(bob, {"other": "1"}, "Other")
    for version in team_versions:
        alice.clone.commit_files({HERO: version}, f"Edit {version}")
    alice.push("HEAD:refs/heads/team")
    alice.push(SUBMIT)
    alice.clone.run("fetch", "-q")
    alice.clone.run("merge", "-q", "--no-edit", "origin/main")
    alice.clone.commit_files({HERO: next_version}, "Next")
    alice.push("HEAD:refs/submit/team")
    alice.clone.run("fetch", "-q")
    assert alice.clone.run("log", "-1", "--format=%s", "origin/team").stdout == "Next\n"
