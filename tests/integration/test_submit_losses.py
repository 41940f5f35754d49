"""A lost object fails only the submits that need it."""

from concurrent.futures import ThreadPoolExecutor

from support import run_weir
from support.damage import damage_entry
from support.packs import ZERO_ID, GitObject, encode_pack, encode_push, make_commit, make_tree
from support.packs import post_push, push_change

MAIN = "refs/heads/main"


def lose_object(voter, segment, item):
    voter.stop()
    damage_entry(segment, item)
    voter.start()


def test_lost_commit_of_a_protected_branch_leaves_a_way_to_submit(git, start_cluster, tmp_path):
    cluster = start_cluster(voters=1)
    name = cluster.create_repository()
    voter, url = cluster.nodes[0], cluster.get_url(name)
    lost_commit = push_change(url, "refs/heads/release", b"release")[0]
    [segment] = voter.list_segment_files()
    push_change(url, MAIN, b"main")
    run_weir("admin", "--url", voter.url, "ref", "protect", name, "refs/heads/release")
    lose_object(voter, segment, lost_commit)

    clone = git.clone(url, tmp_path / "clone", "--single-branch")
    clone.commit_files({"new": "1"})
    clone.commit_files({"new": "2"})
    clone.run("push", "origin", "HEAD:refs/submit/main")
    submitted_tip = clone.resolve_revision()
    assert git.list_remote_refs(url)[MAIN] == submitted_tip

    # The damaged branch may reach a commit that was stored before its submit.
    clone.commit_files({"stored": "content"})
    clone.run("push", "origin", "HEAD:refs/heads/topic")
    clone.commit_files({"submitted": "content"})
    result = clone.run("push", "origin", "HEAD:refs/submit/main", check=False)
    assert "'refs/heads/release' has an unreadable commit" in result.stderr
    assert result.returncode != 0 and git.list_remote_refs(url)[MAIN] == submitted_tip
    clone.run("push", "-o", "reapply", "origin", "HEAD:refs/submit/main")
    assert git.list_remote_refs(url)[MAIN] == clone.resolve_revision()


def test_submit_that_needs_a_lost_tree_fails_no_other_of_its_batch(start_cluster):
    cluster = start_cluster(voters=1)
    voter, url = cluster.nodes[0], cluster.get_url(cluster.create_repository())
    old_commit, lost_tree, _ = push_change(url, MAIN, b"old")
    [segment] = voter.list_segment_files()
    middle_commit = push_change(url, MAIN, b"middle", old_commit.id)[0]
    tip, _, blob = push_change(url, MAIN, b"new", middle_commit.id)
    lose_object(voter, segment, lost_tree)

    def submit_file(index):
        """An odd `index` is based on the commit whose tree is lost."""
        added_blob = GitObject("blob", b"%d" % index)
        tree = make_tree({"file": blob, f"new{index}": added_blob})
        commit = make_commit(tree, (old_commit if index % 2 else tip).id)
        pack = encode_pack([commit, tree, added_blob])
        body = encode_push([(ZERO_ID, commit.id, "refs/submit/main")], pack, "report-status")
        return b"ok refs/submit/main" in post_push(url, body).body

    with ThreadPoolExecutor(16) as pool:
        assert list(pool.map(submit_file, range(64))) == [True, False] * 32
