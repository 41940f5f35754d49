"""`weir push`: which refs it changes, and which objects it sends."""

import json
import random

import pytest
from support import run_weir
from support.metering_proxy import ResponseDroppingProxy


@pytest.fixture
def url(cluster, repository):
    return cluster.get_url(repository)


@pytest.fixture
def source(git, tmp_path, url):
    workspace = git.init(tmp_path / "source")
    workspace.run("remote", "add", "origin", url)
    workspace.commit_files({"a/one": "1\n" * 500, "b/two": "2\n"})
    push(workspace)
    return workspace


def push(workspace, *arguments):
    return json.loads(run_weir("push", "--json", *arguments, cwd=workspace.path).stdout)


def expect_failure(workspace, message, *arguments):
    result = run_weir("push", *arguments, cwd=workspace.path, check=False)
    assert result.returncode != 0
    assert message in result.stderr


@pytest.mark.parametrize("client", ["git", "weir"])
def test_pushes_versions_of_files_that_fill_many_batches(git, tmp_path, url, source, client):
    contents = {f"art/{seed}": random.Random(seed).randbytes(200_000) for seed in range(100)}
    for versions in ([b"1", b"22", b"333"], [b"4", b"55"]):
        for version in versions:
            source.commit_files({path: content + version for path, content in contents.items()})
        if client == "git":
            source.run("push", "origin", "main")
        else:
            push(source)
    copy = git.clone(url, tmp_path / "copy")
    copy.run("fsck", "--full")
    assert copy.resolve_revision() == source.resolve_revision()


def test_pushes_a_long_history_with_merges_reverts_and_tags(git, tmp_path, url, source):
    source.run("checkout", "-b", "topic")
    for number in range(30):
        source.commit_files({"a/one": "1\n" * 500 + f"{number % 3}\n", f"c/d/{number}": "x"})
    source.run("checkout", "main")
    source.commit_files({"b/two": "changed\n"})
    source.run("merge", "--no-edit", "topic")
    source.run("tag", "-a", "-m", "Release", "v1")
    empty_tree = source.get_output("hash-object", "-t", "tree", "/dev/null")
    empty_commit = source.get_output("commit-tree", "-m", "Empty", empty_tree)

    result = push(source, "origin", "main", "v1", f"{empty_commit}:empty")
    assert [ref["outcome"] for ref in result["refs"]] == ["updated", "created", "created"]
    assert source.resolve_revision("origin/main") == source.resolve_revision()
    copy = git.clone(url, tmp_path / "copy")
    copy.run("fsck", "--full")
    assert copy.resolve_revision("v1") == source.resolve_revision("v1")
    assert push(source, "topic")["pushed_objects"] == 0
    assert push(source)["refs"][0]["outcome"] == "unchanged"


def test_a_sparse_workspace_pushes_without_downloading(git, tmp_path, url, source):
    (tmp_path / "sparse").write_text("b\n")
    run_weir("clone", url, tmp_path / "workspace", "--sparse-file", tmp_path / "sparse")
    workspace = git.open(tmp_path / "workspace")
    workspace.commit_files({"b/two": "changed\n"})
    objects = workspace.list_objects()
    assert source.resolve_revision("HEAD:a/one") not in objects
    assert push(workspace)["pushed_objects"] == 4
    assert workspace.list_objects() == objects


def test_a_lease_forces_only_over_the_fetched_value(git, tmp_path, url, source):
    source.run("checkout", "-b", "topic")
    push(source, "-u")
    assert source.get_output("config", "branch.topic.remote") == "origin"
    other = git.clone(url, tmp_path / "other", "--branch", "topic")
    other.commit_files({"theirs": "1"})
    other.run("push")
    source.commit_files({"ours": "1"})

    expect_failure(source, "not a fast-forward")
    expect_failure(source, "stale lease", "--force-with-lease")
    assert git.list_remote_refs(url)["refs/heads/topic"] == other.resolve_revision()
    source.run("fetch")
    push(source, "--force-with-lease")
    assert git.list_remote_refs(url)["refs/heads/topic"] == source.resolve_revision()
    push(other, "+topic")
    assert git.list_remote_refs(url)["refs/heads/topic"] == other.resolve_revision()


def test_deletes_branches_and_tags(git, url, source):
    source.run("tag", "v1")
    push(source, "main:topic", "v1")
    push(source, "--delete", "topic", "v1")
    assert set(git.list_remote_refs(url)) == {"refs/heads/main"}
    assert "origin/topic" not in source.get_output("branch", "--remotes")
    expect_failure(source, "does not exist", ":topic")


def test_a_rejection_stops_other_refs_only_if_atomic(git, url, source):
    source.run("commit", "--amend", "-m", "Rewritten")
    expect_failure(source, "atomic", "--atomic", "main", "main:topic")
    assert "refs/heads/topic" not in git.list_remote_refs(url)
    expect_failure(source, "not a fast-forward", "main", "main:topic")
    assert "refs/heads/topic" in git.list_remote_refs(url)


@pytest.mark.parametrize(
    "refspecs, message",
    [
        (["absent"], "absent"),
        (["main:a..b"], "a..b"),
        (["HEAD~0"], "not a branch or a tag"),
        (["main:x", "HEAD:x"], "more than one src"),
        (["--delete"], "needs the name"),
    ],
)
def test_a_bad_refspec_is_named(source, refspecs, message):
    expect_failure(source, message, *refspecs)


@pytest.mark.parametrize("is_refused", [False, True])
def test_a_push_whose_response_is_lost_reports_its_exact_outcome(origin, cluster, is_refused):
    origin.commit({"file": "first"})
    workspace = origin.clone()
    workspace.commit_files({"file": "mine"})
    if is_refused:
        origin.push("main:refs/heads/topic/other")

    def change_refs():
        origin.push("main:refs/heads/unrelated" if is_refused else ":refs/heads/topic")

    with ResponseDroppingProxy(cluster, "git-receive-pack", change_refs) as proxy:
        result = workspace.run_weir(
            "push", "HEAD:refs/heads/topic", env={"http_proxy": proxy.url}, check=False
        )
    assert result.returncode == (3 if is_refused else 0), result.stderr
    assert "refs/heads/topic" not in origin.git.list_remote_refs(origin.url)


@pytest.mark.parametrize("is_configured", [False, True])
def test_error_omits_the_password_of_a_url_in_place_of_a_remote(alice, is_configured):
    url = "htps://alice:hunter2@127.0.0.1/game.git"
    if is_configured:
        alice.clone.run("config", "branch.main.pushRemote", url)
    error = alice.get_weir_error("push", *([] if is_configured else [url]))
    assert "htps://127.0.0.1/game.git" in error
    assert "hunter2" not in error
