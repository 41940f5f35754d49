"""Locks hold on every route to a branch, within their scope, and under every spelling."""

import json

import pytest
from support import send_request
from support.users import HERO, User


@pytest.mark.parametrize("ref", ["refs/shelves/bob", "refs/tags/draft", "refs/heads/scratch"])
def test_edit_that_was_published_elsewhere_does_not_reach_the_trunk(alice, bob, ref):
    bob.clone.commit_files({HERO: "v2"})
    bob.push(f"HEAD:{ref}")
    alice.run_weir("lock", HERO)
    assert "is locked by alice" in bob.get_push_error("main")
    bob.push("origin/main:refs/heads/shared")
    assert "is locked by alice" in bob.get_push_error("main:shared")


@pytest.mark.parametrize("author", ["alice", "bob"])
def test_merge_of_an_older_branch_does_not_replace_the_owners_edit(alice, bob, author):
    user = {"alice": alice, "bob": bob}[author]
    user.switch("old")
    user.clone.commit_files({HERO: "old"})
    user.push()
    alice.switch("main")
    alice.run_weir("lock", HERO)
    alice.clone.commit_files({HERO: "new"})
    alice.push()
    bob.switch("main")
    bob.clone.run("merge", "-q", "-X", "theirs", "-m", "Merge", "origin/old")
    assert "is locked by alice" in bob.get_push_error("main")


def push_locked_versions(owner, *branches):
    """Locks the file, and pushes an independent version of it to each branch."""
    owner.run_weir("lock", HERO)
    for branch in branches:
        owner.switch(branch)
        owner.clone.commit_files({HERO: branch})
        owner.push()


def test_older_version_stays_refused_after_the_owners_latest_is_merged(alice, bob):
    push_locked_versions(alice, "old", "new")
    bob.switch("main", "origin/new")
    bob.push()
    bob.clone.run("merge", "-q", "-X", "theirs", "-m", "Merge", "origin/old")
    assert "is locked by alice" in bob.get_push_error("main")


def test_latest_version_is_the_one_that_the_owners_merge_has_kept(alice, bob):
    push_locked_versions(alice, "kept", "discarded")
    alice.switch("kept", "origin/kept")
    alice.clone.run("merge", "-q", "-X", "ours", "-m", "Merge", "origin/discarded")
    alice.push()
    bob.clone.run("fetch", "-q")
    assert "is locked by alice" in bob.get_push_error("origin/discarded:main")
    bob.push("origin/kept:main")


@pytest.mark.parametrize("branch", ["main", "art"])
def test_latest_version_is_the_one_that_the_owners_force_push_has_kept(
    alice, bob, run_admin, branch
):
    run_admin("ref", "unprotect", "HEAD")
    push_locked_versions(alice, branch)
    alice.clone.commit_files({HERO: "dropped"})
    alice.push()
    bob.switch("stale", f"origin/{branch}")
    bob.push("stale")
    alice.push("--force", f"HEAD~:{branch}")
    assert "is locked by alice" in bob.get_push_error("stale:main")
    bob.push("stale~:main")


@pytest.mark.parametrize("merges_trunk", [True, False])
def test_unmerged_edit_stays_protected_when_its_owner_pushes_another_branch(
    alice, bob, merges_trunk
):
    alice.switch("topic")
    alice.clone.commit_files({"src/main.c": "v2"})
    push_locked_versions(alice, "main")
    alice.switch("art")
    alice.clone.commit_files({HERO: "unmerged"})
    alice.push("art", "topic")
    if merges_trunk:
        alice.switch("topic", "origin/topic")
        alice.clone.run("merge", "-q", "-m", "Merge", "origin/main")
        alice.push()
    alice.run_weir("unlock", HERO)
    bob.switch("main")
    assert "on branch art" in bob.get_weir_error("lock", HERO)


def push_two_versions(owner):
    """Locks the file, and pushes v2 and then v3 to the branch art."""
    owner.run_weir("lock", HERO)
    owner.switch("art")
    for version in ("v2", "v3"):
        owner.clone.commit_files({HERO: version})
        owner.push()


def push_unrelated_commits(user, commit_count):
    for index in range(commit_count):
        user.clone.commit_files({"src/main.c": str(index)})
    user.push()


def move_trunk(user):
    user.clone.commit_files({"src/main.c": "v2"})
    user.push("HEAD:main")


@pytest.mark.parametrize("deleted, remaining", [("copy", "art"), ("art", "copy")])
@pytest.mark.parametrize("kind", ["copy", "long copy", "descendant", "rebased"])
def test_unmerged_edit_stays_protected_while_one_of_its_branches_exists(
    alice, bob, kind, deleted, remaining
):
    push_two_versions(alice)
    if kind == "long copy":
        push_unrelated_commits(alice, 20)
    elif kind == "descendant":
        alice.clone.commit_files({HERO: "v4"})
    elif kind == "rebased":
        move_trunk(bob)
        alice.clone.run("pull", "-q", "--rebase", "origin", "main")
    alice.push("art:copy")
    alice.push(f":{deleted}")
    alice.run_weir("unlock", "--force", HERO)
    bob.switch("main")
    assert f"on branch {remaining}" in bob.get_weir_error("lock", HERO)


@pytest.mark.parametrize("ref", ["heads/main", "heads/backup", "submit/main"])
def test_unmerged_edit_stays_protected_when_its_owner_pushes_an_older_version(alice, bob, ref):
    alice.run_weir("lock", HERO)
    alice.switch("art")
    for version in ("v2", "v3"):
        (alice.clone.path / HERO).write_text(version)
        # A replay then has a later commit time.
        alice.clone.run("commit", "-qam", version, env={"GIT_COMMITTER_DATE": "2020-01-01T00:00"})
    alice.push()
    if ref == "submit/main":
        move_trunk(bob)
    alice.push(f"art~:refs/{ref}")
    alice.run_weir("unlock", HERO)
    bob.switch("work", f"origin/{ref.partition('/')[2]}")
    assert "on branch art" in bob.get_weir_error("lock", HERO)


def test_unmerged_edit_stays_protected_when_one_push_also_merges_an_older_one(alice, bob):
    push_two_versions(alice)
    alice.clone.commit_files({HERO: "v4"})
    alice.push("art", "art~:main")
    alice.run_weir("unlock", HERO)
    bob.switch("main")
    assert "on branch art" in bob.get_weir_error("lock", HERO)


@pytest.mark.parametrize("branch", ["main", "other"])
def test_independent_edit_of_the_owner_ends_the_protection_of_an_earlier_one(alice, bob, branch):
    push_locked_versions(alice, "art", branch)
    alice.run_weir("unlock", HERO)
    bob.switch("work", f"origin/{branch}")
    bob.run_weir("lock", HERO)


def test_merge_of_the_trunk_does_not_replace_a_newer_version_of_the_owner(alice, bob):
    move_trunk(bob)
    alice.run_weir("lock", HERO)
    alice.clone.commit_files({HERO: "v2"})
    alice.push("HEAD:refs/submit/main")
    alice.clone.commit_files({HERO: "v3"})
    alice.push("HEAD:refs/heads/art")
    bob.switch("art", "origin/art")
    bob.clone.run("merge", "-q", "-X", "theirs", "-m", "Merge", "origin/main")
    assert "would discard the owner's latest version" in bob.get_push_error("art")

    alice.switch("main")
    alice.clone.commit_files({HERO: "v4"})
    alice.push()
    bob.switch("art", "origin/art")
    bob.clone.run("merge", "-q", "-X", "theirs", "-m", "Merge", "origin/main")
    bob.push("art")


@pytest.mark.parametrize("ref", ["heads/main", "submit/main", "heads/new"])
def test_merge_by_another_user_does_not_discard_the_owners_latest_version(alice, bob, ref):
    push_two_versions(alice)
    bob.switch("main")
    bob.clone.run("merge", "-q", "-s", "ours", "-m", "Merge", "origin/art")
    assert "would discard the owner's latest version" in bob.get_push_error(f"HEAD:refs/{ref}")

    alice.run_weir("unlock", HERO)
    alice.run_weir("lock", HERO)
    assert "would discard the owner's latest version" in bob.get_push_error(f"HEAD:refs/{ref}")

    bob.push("origin/art:refs/heads/review")
    alice.push(":art")
    assert "would discard the owner's latest version" in bob.get_push_error(f"HEAD:refs/{ref}")

    alice.run_weir("unlock", "--force", HERO)
    bob.push(f"HEAD:refs/{ref}")


@pytest.mark.parametrize(
    "later_pushes",
    [
        [[f"origin/main:refs/heads/topic{index}" for index in range(260)]],
        [["art:scratch"], ["+origin/main:scratch"]],
        [["art~:refs/submit/main"]],
        [["art~:refs/heads/backup"]],
        [[":art"]],
    ],
    ids=["many", "reused scratch branch", "older submitted", "older copied", "deletion"],
)
def test_later_pushes_of_the_owner_do_not_let_a_merge_discard_the_edit(alice, bob, later_pushes):
    push_two_versions(alice)
    bob.switch("review", "origin/art")
    bob.push()
    for refspecs in later_pushes:
        alice.push(*refspecs)
    bob.switch("main")
    bob.clone.run("merge", "-q", "-s", "ours", "-m", "Merge", "review")
    assert "would discard the owner's latest version" in bob.get_push_error("main")


def test_merge_of_the_trunk_by_another_user_does_not_discard_the_owners_edit(alice, bob):
    bob.switch("topic")
    push_unrelated_commits(bob, 1)
    push_locked_versions(alice, "main")
    bob.clone.run("pull", "-q", "--no-rebase", "--no-edit", "-s", "ours", "origin", "main")
    assert "would discard the owner's latest version" in bob.get_push_error("topic")


def test_merge_by_another_user_does_not_discard_an_earlier_part_of_the_owners_work(alice, bob):
    push_two_versions(alice)
    bob.switch("main")
    bob.clone.run("merge", "-q", "-s", "ours", "-m", "Merge", "origin/art~")
    assert "is locked by alice" in bob.get_push_error("main")


def test_merge_by_another_user_does_not_discard_the_original_of_a_submitted_edit(alice, bob):
    bob.push("main:topic")
    push_two_versions(alice)
    move_trunk(bob)
    alice.push("art:refs/submit/main")
    bob.switch("topic", "origin/topic")
    bob.clone.run("merge", "-q", "-s", "ours", "-m", "Merge", "origin/art")
    assert "would discard the owner's latest version" in bob.get_push_error("topic")


def test_others_can_merge_the_latest_version_after_many_pushes_of_the_owner(alice, bob):
    push_two_versions(alice)
    alice.push(*(f"origin/main:refs/heads/topic{index}" for index in range(260)))
    bob.switch("main", "origin/art")
    bob.push()


def test_others_can_merge_the_latest_version_from_a_copy_of_its_deleted_branch(alice, bob):
    push_two_versions(alice)
    bob.switch("integration", "origin/art")
    bob.push("integration", ":art")
    bob.push("integration:main")


@pytest.mark.parametrize("is_forced", [True, False])
def test_version_that_a_new_owner_lacks_does_not_reach_the_trunk(alice, bob, is_forced):
    push_two_versions(alice)
    alice.run_weir("unlock", HERO)
    alice.push("art:integration", *([] if is_forced else [":art"]))
    bob.run_weir("lock", HERO, *(["--force"] if is_forced else []))
    assert "is locked by bob" in alice.get_push_error("art:main")


def test_squashed_edit_does_not_count_again_when_its_owner_reverts_it(alice, bob):
    push_two_versions(alice)
    bob.clone.commit_files({"src/main.c": "v2"})
    bob.push()
    bob.switch("art", "origin/art")
    bob.push("art:refs/submit/main")
    alice.switch("main")
    alice.clone.commit_files({HERO: "v1"})
    alice.push("-o", "unlock", "main")
    bob.switch("main")
    bob.run_weir("lock", HERO)


def test_deleted_edit_branch_cannot_be_created_again_with_another_version(alice, bob):
    bob.clone.commit_files({HERO: "scratch"})
    bob.push("HEAD:scratch")
    push_two_versions(alice)
    bob.clone.run("fetch", "-q")
    bob.push("origin/art:refs/heads/review")
    bob.push(":art")
    assert "is locked by alice" in bob.get_push_error("HEAD:refs/heads/art")
    bob.push("origin/review:refs/heads/art")


def test_lock_protects_an_edit_that_its_branch_already_has(alice, bob):
    alice.switch("art")
    alice.clone.commit_files({HERO: "v2"})
    alice.push()
    alice.run_weir("lock", HERO)
    alice.run_weir("unlock", HERO)
    assert "on branch art" in bob.get_weir_error("lock", HERO)
    alice.run_weir("lock", HERO)
    bob.switch("main", "origin/art")
    bob.push()


def test_owners_branch_from_an_old_hotfix_does_not_supersede_the_edit(alice, bob):
    bob.clone.commit_files({HERO: "hotfix"})
    bob.push("HEAD:release")
    push_two_versions(alice)
    alice.switch("backport", "origin/release")
    push_unrelated_commits(alice, 1)
    assert "is locked by alice" in bob.get_push_error("main")
    alice.run_weir("unlock", "--force", HERO)
    bob.switch("main")
    assert "on branch art" in bob.get_weir_error("lock", HERO)


def test_unmerged_edit_stays_protected_after_many_copies_are_deleted(alice, bob):
    push_two_versions(alice)
    names = [f"refs/heads/copy{index}" for index in range(20)]
    alice.push(*(f"art:{name}" for name in names))
    alice.push(*(f":{name}" for name in names))
    alice.run_weir("unlock", HERO)
    assert "on branch art" in bob.get_weir_error("lock", HERO)


def test_later_commit_time_does_not_replace_the_trunks_edit(alice, bob):
    alice.clone.commit_files({HERO: "trunk"})
    alice.push()
    (bob.clone.path / HERO).write_text("topic")
    bob.clone.run("checkout", "-q", "--no-track", "-b", "topic")
    bob.clone.run("commit", "-qam", "Topic", env={"GIT_COMMITTER_DATE": "2090-01-01T00:00Z"})
    bob.push()
    assert "on branch main" in bob.get_weir_error("lock", HERO)
    bob.clone.run("pull", "-q", "--no-rebase", "--no-edit", "-X", "ours", "origin", "main")
    bob.run_weir("lock", HERO)


def test_others_can_merge_a_branch_that_continues_another_of_the_owner(alice, bob):
    push_two_versions(alice)
    alice.clone.commit_files({HERO: "v4"})
    alice.push("HEAD:refs/heads/polish")
    move_trunk(bob)
    bob.switch("art", "origin/art")
    bob.clone.commit_files({"src/art.c": "v1"})
    bob.push()
    bob.switch("topic")
    bob.clone.run("merge", "-q", "-m", "Merge", "origin/polish")
    bob.push("topic", "topic:main")


def test_edit_stays_protected_when_its_owner_keeps_it_in_a_merge(alice, bob):
    push_locked_versions(alice, "kept", "discarded")
    alice.switch("kept", "origin/kept")
    alice.clone.run("merge", "-q", "-X", "ours", "-m", "Merge", "origin/discarded")
    alice.push("kept", ":discarded")
    alice.run_weir("unlock", HERO)
    bob.switch("main")
    assert "on branch kept" in bob.get_weir_error("lock", HERO)


@pytest.mark.parametrize("version", ["v1", "side"])
def test_lock_needs_the_version_that_a_merge_has_chosen(alice, bob, version):
    (alice.clone.path / HERO).write_text("side")
    alice.clone.run("commit", "-qam", "Side", env={"GIT_COMMITTER_DATE": "2020-01-01T00:00"})
    alice.clone.run("branch", "side")
    if version == "v1":
        alice.switch("side")
        alice.clone.commit_files({"src/main.c": "v2"})
    bob.clone.commit_files({HERO: "discarded"})
    bob.push()
    alice.switch("main")
    alice.clone.run("merge", "-q", "--no-commit", "-s", "ours", "side")
    alice.clone.commit_files({HERO: version})
    alice.push()

    assert "lacks the latest edit" in bob.get_weir_error("lock", HERO)
    bob.switch("main")
    bob.run_weir("lock", HERO)


def test_lock_compares_the_trunk_with_each_side_of_an_unpushed_merge(alice, bob):
    bob.switch("topic")
    bob.clone.commit_files({"src/topic.c": "v1"})
    alice.clone.commit_files({HERO: "v2"})
    alice.push()
    bob.push()
    bob.clone.run("pull", "-q", "--no-rebase", "--no-edit", "origin", "main")
    move_trunk(alice)
    bob.run_weir("lock", HERO)

    bob.run_weir("unlock", "--force", HERO)
    alice.clone.commit_files({HERO: "v1"})
    alice.push()
    assert "lacks the latest edit" in bob.get_weir_error("lock", HERO)


def test_push_with_unlock_releases_the_locks_of_a_long_published_branch(alice):
    push_two_versions(alice)
    push_unrelated_commits(alice, 20)
    alice.push("-o", "unlock", "art:review")
    assert alice.list_locks() == {}


def test_latest_version_is_the_trunks_once_the_owners_merge_has_taken_that(alice, bob):
    push_two_versions(alice)
    move_trunk(bob)
    alice.clone.run("pull", "-q", "--no-rebase", "--no-commit", "origin", "main")
    alice.clone.commit_files({HERO: "v1"})
    alice.push()
    bob.switch("main")
    bob.clone.run("merge", "-q", "-m", "Merge", "origin/art~")
    assert "is locked by alice" in bob.get_push_error("main")
    bob.push("origin/art:main")


def test_push_with_unlock_keeps_the_lock_of_a_file_that_only_the_trunk_has_edited(alice, bob):
    alice.switch("topic")
    alice.clone.commit_files({"src/main.c": "v2"})
    alice.push()
    bob.clone.commit_files({HERO: "v2"})
    bob.push()
    alice.clone.run("pull", "-q", "--no-rebase", "--no-edit", "origin", "main")
    alice.run_weir("lock", HERO)
    alice.push("-o", "unlock", "topic")
    assert alice.list_locks() == {HERO: "alice"}


def test_others_can_merge_and_rebase_onto_the_trunk(alice, bob, make_user):
    bob.switch("topic")
    bob.clone.commit_files({"src/main.c": "v2"})
    bob.push("topic", "topic:rebased")
    carol = make_user("carol", 2)
    carol.clone.commit_files({HERO: "v2"})
    carol.push()
    alice.switch("main")
    alice.run_weir("lock", HERO)
    bob.clone.run("pull", "-q", "--no-rebase", "--no-edit", "origin", "main")
    bob.push()
    bob.switch("rebased", "origin/rebased")
    bob.clone.run("rebase", "-q", "origin/main")
    bob.push("--force", "rebased")


def test_trunk_that_is_created_again_keeps_its_locks(alice, bob, run_admin):
    run_admin("ref", "unprotect", "HEAD")
    bob.clone.commit_files({HERO: "v2"})
    bob.push("HEAD:scratch")
    alice.run_weir("lock", HERO)
    bob.push(":main")
    assert "is locked by alice" in bob.get_push_error("HEAD:refs/heads/main")


def test_branch_that_becomes_a_lock_scope_is_no_edit_branch(alice, bob, run_admin):
    push_locked_versions(alice, "release")
    run_admin("rule", "set", "lock-scope", "release")
    bob.switch("release", "origin/release")
    bob.clone.commit_files({HERO: "bob"})
    bob.push()
    assert "is locked by alice" in bob.get_push_error("release:main")
    alice.switch("main")
    alice.run_weir("lock", HERO)

    run_admin("rule", "remove", "lock-scope", "release")
    assert "is locked by alice" in bob.get_push_error("release:main")


def test_lock_needs_a_default_branch(git, cluster, repository, run_admin, tmp_path):
    """Otherwise a new branch whose name sorts first would replace the trunk."""
    seed, url = git.init(tmp_path / "seed"), cluster.get_url(repository)
    seed.commit_files({HERO: "v1"})
    seed.run("push", url, "HEAD:refs/heads/trunk")
    user = User(git, url, tmp_path / "alice", "alice:unused")
    assert "set-default-branch" in user.get_weir_error("lock", HERO)
    run_admin("repo", "set-default-branch", "trunk")
    user.run_weir("lock", HERO)


def test_branch_with_a_lock_scope_has_locks_of_its_own(alice, bob, run_admin):
    run_admin("rule", "set", "lock-scope", "release/*")
    bob.push("main:release/1")
    bob.clone.run("fetch", "-q")
    bob.clone.run("checkout", "-q", "-b", "hotfix", "origin/release/1")
    alice.run_weir("lock", HERO)
    bob.run_weir("lock", HERO)
    locks = json.loads(bob.run_weir("--json", "locks").stdout)["locks"]
    assert [(lock["owner"], lock["branch"]) for lock in locks] == [
        ("alice", None),
        ("bob", "refs/heads/release/1"),
    ]
    removal = run_admin("rule", "remove", "lock-scope", "release/*", check=False)
    assert "locks first" in removal.stderr
    promotion = run_admin("repo", "set-default-branch", "release/1", check=False)
    assert "locks first" in promotion.stderr
    alice.clone.commit_files({HERO: "trunk"})
    assert "is locked by bob" in alice.get_push_error("main:release/1")
    bob.clone.commit_files({HERO: "hotfix"})
    bob.clone.run("tag", "v1.1")
    bob.push("-o", "unlock", "hotfix:release/1", "v1.1")
    assert "is locked by alice" in bob.get_push_error("hotfix:main")
    alice.push("-o", "unlock", "main")
    assert bob.list_locks() == {}


@pytest.mark.parametrize(
    "path", ["art\\hero.psd", "Art/hero.psd", "C:/game/art/hero.psd", "art/HÉROS.psd", "Art/new"]
)
def test_another_spelling_gets_no_second_lock(alice, cluster, repository, path):
    alice.run_weir("lock", "--new", HERO, "art/he\u0301ros.psd")
    url = cluster.get_url(repository) + "/info/lfs/locks"
    assert send_request("POST", url, json.dumps({"path": path}).encode()).status in (400, 409)


def test_patterns_expand_and_unknown_paths_are_refused(alice, bob):
    assert "--new" in alice.get_weir_error("lock", HERO, "art/heor.psd")
    assert "match no file" in alice.get_weir_error("lock", "--new", "art/*.png")
    (alice.clone.path / "art" / "[draft].psd").write_text("v1")
    alice.clone.run("add", "--all")
    alice.run_weir("lock", "art/*.psd", "**/*.c")
    assert set(bob.list_locks()) == {HERO, "art/tree.psd", "art/[draft].psd", "src/main.c"}
    alice.clone.run("rm", "-qf", ":(literal)art/[draft].psd")
    alice.run_weir("unlock", "art/t*", "art/[draft].psd")
    assert set(bob.list_locks()) == {HERO, "src/main.c"}


def test_status_names_the_owner_of_an_edited_file(alice, bob):
    alice.run_weir("lock", HERO, "art/tree.psd")
    (bob.clone.path / HERO).write_text("edited")
    assert f"{HERO} by alice" in bob.run_weir("status").stdout
    locks = json.loads(bob.run_weir("--json", "status").stdout)["locks"]
    assert locks == [{"path": HERO, "owner": "alice", "is_own": False}]


def test_other_spelling_of_a_reserved_name_reaches_no_branch(alice, bob):
    bob.clone.commit_files({"New/Villain.psd": "v1"})
    bob.push("HEAD:refs/heads/early")
    alice.run_weir("lock", "--new", "new/villain.psd")
    for refspec in ("HEAD:main", "HEAD:refs/submit/main"):
        assert "differs from it only in case" in bob.get_push_error(refspec)
    bob.clone.commit_files({"src/main.c": "v2"})
    bob.push("HEAD:early")


def test_existing_file_with_another_spelling_is_not_locked(alice, bob):
    alice.clone.commit_files({"art/HERO.psd": "v1"})
    alice.push()
    alice.run_weir("lock", HERO)
    bob.switch("main")
    bob.clone.commit_files({"art/HERO.psd": "v2"})
    bob.push()


def test_edit_branch_that_another_user_has_deleted_blocks_a_lock_until_it_is_merged(alice, bob):
    push_two_versions(alice)
    alice.run_weir("unlock", HERO)
    bob.push(":art")
    tip = alice.clone.resolve_revision()
    assert f"which bob deleted without having pushed to it. Fetch {tip}" in bob.get_weir_error(
        "lock", HERO
    )
    bob.clone.run("pull", "-q", "--ff-only", "origin", tip)
    bob.run_weir("lock", HERO)


def test_restoration_changes_no_locked_file_but_brings_back_a_deleted_branch(alice, bob, run_admin):
    push_two_versions(alice)
    assert "is locked by alice" in run_admin("ref", "restore", "art", check=False).stderr
    bob.push(":art")
    run_admin("ref", "restore", "art")
    push_unrelated_commits(alice, 1)
    run_admin("ref", "restore", "art")
    assert bob.list_locks() == {HERO: "alice"}


def test_other_spelling_that_another_user_added_to_an_edit_branch_is_not_merged(alice, bob):
    alice.run_weir("lock", "--new", "art/Oak.psd")
    alice.clone.commit_files({"art/Oak.psd": "v1"})
    alice.push("HEAD:refs/heads/trees")
    bob.switch("trees", "origin/trees")
    bob.clone.commit_files({"art/oak.psd": "v2"})
    bob.push()
    assert "differs from it only in case" in bob.get_push_error("HEAD:main")


def test_unlocking_push_is_refused_only_if_it_includes_the_scope_of_an_unpushed_edit(
    alice, run_admin
):
    run_admin("rule", "set", "lock-scope", "release")
    alice.push("main:release")
    alice.run_weir("adopt")
    for branch in ("release", "main"):
        alice.clone.run("switch", branch)
        alice.run_weir("lock", HERO)
        alice.clone.commit_files({HERO: f"{branch} 1"})
    alice.clone.run("switch", "release")
    alice.clone.commit_files({HERO: "release 2"})
    error = alice.get_push_error("-o", "unlock", "main", "release~:release")
    assert "on refs/heads/release" in error
    alice.push("-o", "unlock", "main")
    locks = json.loads(alice.run_weir("--json", "locks").stdout)["locks"]
    assert [lock["branch"] for lock in locks] == ["refs/heads/release"]
