"""An edit branch's record follows rewinds of the trunk and new uses of its name."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from support import send_request
from support.packs import ZERO_ID, GitObject, encode_pack, make_commit, make_tree, send_push
from support.users import HERO


def push_edit_branch(owner):
    owner.run_weir("lock", HERO)
    owner.switch("art")
    owner.clone.commit_files({HERO: "v2"})
    owner.push()


def merge_edit_branch(alice, bob, method):
    """Lands the branch art on a trunk that has moved, and leaves the file unlocked."""
    push_edit_branch(alice)
    bob.clone.commit_files({"src/main.c": "v2"})
    bob.push()
    if method == "submit":
        alice.push("-o", "unlock", "HEAD:refs/submit/main")
        return
    alice.run_weir("unlock", HERO)
    bob.switch("main")
    bob.clone.run("merge", "-q", f"--{method}", "--no-commit", "origin/art")
    bob.clone.run("commit", "-q", "-m", "Merge")
    bob.push()


@pytest.mark.parametrize("method", ["no-ff", "squash", "submit"])
def test_restoration_that_undoes_a_merge_protects_the_branch_again(alice, bob, run_admin, method):
    merge_edit_branch(alice, bob, method)
    run_admin("ref", "restore", "main")
    bob.switch("main")
    assert "on branch art" in bob.get_weir_error("lock", HERO)

    run_admin("ref", "restore", "main")
    bob.switch("main")
    bob.clone.commit_files({HERO: "v1"}, "Revert")
    bob.push()
    bob.run_weir("lock", HERO)


def test_force_push_protects_only_the_branches_whose_merge_it_undoes(alice, bob, run_admin):
    run_admin("ref", "unprotect", "HEAD")
    merge_edit_branch(alice, bob, "no-ff")
    bob.clone.commit_files({HERO: "v3"})
    bob.push()
    bob.push("HEAD:art")
    bob.push("--force", "HEAD~:main")
    bob.switch("main")
    bob.run_weir("lock", HERO)
    bob.run_weir("unlock", HERO)

    alice.push("--force", "art")
    bob.push("--force", "HEAD~:main")
    bob.switch("main")
    assert "on branch art" in bob.get_weir_error("lock", HERO)


@pytest.mark.parametrize("is_rewritten", [False, True])
def test_rewind_that_keeps_a_squash_and_its_revert_protects_no_branch(
    alice, bob, run_admin, is_rewritten
):
    run_admin("ref", "unprotect", "HEAD")
    merge_edit_branch(alice, bob, "squash")
    if is_rewritten:
        bob.clone.run("commit", "-q", "--amend", "-m", "Reworded")
        bob.push("--force")
    for version in ("v1", "v3"):
        bob.clone.commit_files({HERO: version})
        bob.push()
    bob.push("--force", "HEAD~:main")
    bob.switch("main")
    bob.run_weir("lock", HERO)


@pytest.mark.parametrize("keeps_commits", [False, True])
def test_force_push_protects_a_reverted_branch_only_if_it_drops_the_squash(
    alice, bob, run_admin, keeps_commits
):
    run_admin("ref", "unprotect", "HEAD")
    merge_edit_branch(alice, bob, "squash")
    bob.clone.commit_files({HERO: "v1"})
    bob.push()
    bob.clone.run("reset", "-q", "--hard", "HEAD~2")
    bob.clone.commit_files({"src/main.c": "v3"})
    if keeps_commits:
        bob.clone.run("cherry-pick", "origin/main~", "origin/main")
    bob.push("--force")
    bob.switch("main")
    if keeps_commits:
        bob.run_weir("lock", HERO)
    else:
        assert "on branch art" in bob.get_weir_error("lock", HERO)


def test_rewind_of_a_rewritten_merge_protects_the_branch_again(alice, bob, run_admin):
    run_admin("ref", "unprotect", "HEAD")
    merge_edit_branch(alice, bob, "squash")
    bob.clone.run("commit", "-q", "--amend", "-m", "Reworded")
    bob.push("--force")
    bob.push("--force", "HEAD~:main")
    bob.switch("main")
    assert "on branch art" in bob.get_weir_error("lock", HERO)


def test_branch_that_was_deleted_after_its_merge_does_not_count_again(alice, bob, run_admin):
    merge_edit_branch(alice, bob, "no-ff")
    bob.push(":art")
    run_admin("ref", "restore", "main")
    bob.switch("main")
    bob.run_weir("lock", HERO)


@pytest.mark.parametrize("has_edit", [True, False])
def test_name_of_a_deleted_edit_branch_counts_only_with_its_edit(alice, bob, has_edit):
    push_edit_branch(alice)
    alice.run_weir("unlock", HERO)
    bob.switch("art", "origin/art" if has_edit else "origin/main")
    alice.push(":art")
    bob.push()
    bob.clone.commit_files({HERO: "unlocked"})
    bob.push()
    alice.switch("main")
    assert alice.run_weir("lock", HERO, check=False).returncode == (3 if has_edit else 0)


def test_locks_of_other_files_do_not_starve_a_large_push(cluster):
    url = cluster.get_url(cluster.create_repository())
    is_done = threading.Event()

    def push_files(content, old_id):
        blob = GitObject("blob", content)
        directory = make_tree({f"file{index}": blob for index in range(60_000)})
        root = make_tree({"src": directory})
        commit = make_commit(root, None if old_id == ZERO_ID else old_id)
        pack = encode_pack([commit, root, directory, blob])
        report = send_push(url, [(old_id, commit.id, "refs/heads/main")], pack)
        assert report == ["unpack ok", "ok refs/heads/main"]
        return commit.id

    def lock_file(path):
        body = json.dumps({"path": path}).encode()
        response = send_request("POST", f"{url}/info/lfs/locks", body)
        assert response.status == 201, response.body

    def lock_files(directory):
        index = 0
        while not is_done.wait(0.005):
            lock_file(f"{directory}/{index}")
            index += 1

    old_id = push_files(b"old", ZERO_ID)
    lock_file("src/new")
    with ThreadPoolExecutor(2) as pool:
        lockers = [pool.submit(lock_files, directory) for directory in ("art", "audio")]
        try:
            push_files(b"new", old_id)
        finally:
            is_done.set()
    for locker in lockers:
        locker.result()
