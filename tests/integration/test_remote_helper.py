"""Stock Git commands in a workspace, where they reach the cluster through git-remote-weir."""

import http.client
import os
import random
import shutil
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.metering_proxy import MeteringProxy, OverloadedProxy
from support.programs import find_program, run_command
from support.waiting import wait_until
from support.workspaces import Origin, Workspace, count_lazy_fetches

NO_LAZY_FETCH = {"GIT_NO_LAZY_FETCH": "1"}


def commit_history(origin):
    """Returns six commits of main. Branch `topic` leaves it after the first."""
    commits = [
        origin.commit({"src/a": f"a{index}\n", "art/b": f"b{index}\n"}) for index in range(6)
    ]
    origin.commit({"src/topic": "topic\n"}, branch="topic", parent=commits[0])
    origin.commit({"src/other": "other\n"}, branch="other", parent=commits[1])
    return commits


def read_remote_ref(origin, name):
    return origin.git.list_remote_refs(origin.url).get(name)


def run_daily_commands(origin, workspace, commits):
    """Each step needs an object that the workspace lacks, or changes the remote."""
    workspace.run("config", "weir.prefetchLimit", "0")
    workspace.run("checkout", "-q", "topic")
    origin.check_workspace(workspace, "topic")
    workspace.run("rebase", "-q", commits[1])
    workspace.run("merge", "-q", "--no-edit", "origin/other")
    assert (workspace.path / "src/other").read_text() == "other\n"

    (workspace.path / "src/topic").write_text("edited\n")
    workspace.run("stash", "-q")
    workspace.run("bisect", "start", commits[5], commits[1])
    output = workspace.get_output("bisect", "run", "grep", "-q", "a[0-2]", "src/a")
    assert f"{commits[3]} is the first" in output
    workspace.run("bisect", "reset")
    workspace.run("stash", "pop", "-q")
    merged = workspace.commit_files({})

    linked = Workspace(origin.git, origin.directory / "linked")
    workspace.run("worktree", "add", "-q", "--detach", linked.path, commits[4])
    origin.check_workspace(linked, commits[4])

    origin.commit({"src/a": "pulled\n"})
    linked.run("checkout", "-q", "main")
    linked.run("pull", "-q")
    origin.check_workspace(linked, "main")
    workspace.run("push", "-q", "--force-with-lease")
    assert read_remote_ref(origin, "refs/heads/topic") == merged
    workspace.check_integrity()


@pytest.mark.parametrize("object_format", ["sha1", "sha256"])
def test_daily_commands(git, cluster, tmp_path, object_format):
    url = cluster.get_url(cluster.create_repository(object_format=object_format))
    origin = Origin(git, tmp_path, url, object_format)
    commits = commit_history(origin)
    run_daily_commands(origin, origin.clone(), commits)


def test_daily_commands_with_the_node_of_the_url_down(git, start_cluster, tmp_path):
    cluster = start_cluster()
    repository = cluster.create_repository()
    origin = Origin(git, tmp_path, cluster.get_url(repository, 0))
    commits = commit_history(origin)
    workspace = origin.clone()
    cluster.nodes[0].kill()
    origin.url = cluster.get_url(repository, 1)
    workspace.run("fetch", "-q")  # Waits until the other voters have a leader.
    run_daily_commands(origin, workspace, commits)


def test_daily_commands_under_overload(cluster, origin):
    commits = commit_history(origin)
    workspace = origin.clone()
    with OverloadedProxy(cluster, refusal_count=len(cluster.nodes)) as proxy:
        workspace.run("config", "http.proxy", proxy.url)
        run_daily_commands(origin, workspace, commits)
        assert proxy.request_count > 0


def start_unread_download(url, blob):
    """Returns a connection that holds a bulk slot until it is closed."""
    target = urllib.parse.urlsplit(url)
    connection = http.client.HTTPConnection(target.netloc)
    body = f"0012command=fetch\n00010032want {blob}\n0009done\n0000"
    headers = {"Git-Protocol": "version=2", "Content-Type": "application/x-git-upload-pack-request"}
    connection.request("POST", f"{target.path}/git-upload-pack", body, headers)
    return connection


def test_pull_waits_for_a_node_that_is_overloaded(git, start_cluster, tmp_path):
    limits = ["max_running=1", "max_admitted=1", "max_queued=1"]
    cluster = start_cluster(voters=1, settings=[f"admission.bulk.{limit}" for limit in limits])
    origin = Origin(git, tmp_path, cluster.get_url(cluster.create_repository()))
    origin.commit({"art/large": random.Random(1).randbytes(32 << 20), "src/a": "old"})
    workspace = origin.clone("--sparse-file", origin.write_sparse_file("src"))
    origin.commit({"src/a": "new"})

    def get_metric(name):
        return cluster.nodes[0].get_metric(f"weir_{name}", **{"class": "bulk"})

    wait_until(lambda: get_metric("admitted_requests") == 0, "the clone has left its slot")
    connection = start_unread_download(origin.url, origin.source.resolve_revision("main:art/large"))
    wait_until(lambda: get_metric("admitted_requests") == 1, "the download is admitted")
    refused_count = get_metric("refused_requests_total")
    with ThreadPoolExecutor() as pool:
        pull = pool.submit(workspace.run, "pull", "-q")
        wait_until(lambda: get_metric("refused_requests_total") > refused_count, "a refusal")
        connection.close()
        pull.result()
    origin.check_workspace(workspace, "main", ["src"])


@pytest.mark.parametrize("options", [["--filter", "tree:0"], ["--filter", "none"], []])
def test_fetch_follows_branches_tags_and_deletions(origin, options):
    commits = commit_history(origin)
    workspace = origin.clone(*options)
    tip = origin.commit({"src/new": "new\n"})
    origin.source.run("tag", "-a", "-m", "Old", "old", commits[2])
    origin.source.run("tag", "-a", "-m", "New", "new", tip)
    origin.push("--tags", ":other")
    workspace.run("pull", "-q", "--prune")
    origin.check_workspace(workspace, "main")
    assert workspace.get_output("tag").split() == ["new", "old"]
    assert "other" not in workspace.get_output("branch", "-r")
    expected = origin.git.run("ls-remote", "--symref", origin.url).stdout
    assert workspace.run("ls-remote", "--symref", "origin").stdout == expected
    assert workspace.get_output("ls-remote", "origin", "HEAD") == f"{tip}\tHEAD"
    assert workspace.get_output("show", f"{commits[1]}:art/b") == "b1"
    workspace.check_integrity()


def test_absent_commit_is_fetched_with_its_history(origin):
    commit_history(origin)
    workspace = origin.clone()
    parent = origin.commit({"src/a": "parent\n"})
    tip = origin.commit({"src/a": "tip\n"})
    assert workspace.get_output("cat-file", "-t", tip) == "commit"
    assert parent in workspace.list_objects()
    workspace.check_integrity()


def test_shallow_fetch_and_refetch(git, origin, tmp_path):
    commits = commit_history(origin)
    path = git.clone(origin.url, tmp_path / "clone", "--filter=blob:none", "--depth=1").path
    workspace = Workspace(git, path)
    workspace.run_weir("adopt")
    workspace.run("fetch", "-q", "--deepen=2")
    assert workspace.get_output("rev-list", "--count", "HEAD") == "3"
    assert workspace.get_output("show", "HEAD~2:src/a") == "a3"
    origin.commit({"src/a": "later\n"})
    workspace.run("pull", "-q")
    mine = workspace.commit_files({"src/mine": "mine\n"})
    workspace.run("push", "-q")
    assert read_remote_ref(origin, "refs/heads/main") == mine
    workspace.run("fetch", "-q", "--unshallow")
    assert workspace.get_output("rev-list", "--count", "HEAD") == "8"
    workspace.run("fetch", "-q", "--refetch", "--filter=blob:limit=1k")
    assert workspace.get_output("show", f"{commits[0]}:art/b", env=NO_LAZY_FETCH) == "b0"
    workspace.run("fsck", "--no-dangling")


def test_push_rejections_and_options(origin):
    commits = commit_history(origin)
    workspace = origin.clone("--branch", "topic")
    mine = workspace.commit_files({"src/mine": "mine\n"})
    workspace.run("push", "-q", "--dry-run")
    theirs = origin.commit({"src/theirs": "theirs\n"}, branch="topic")

    assert "stale info" in workspace.run("push", "--force-with-lease", check=False).stderr
    result = workspace.run("push", "--atomic", "origin", "topic", "topic:new", check=False)
    assert result.returncode == 1 and "[rejected]" in result.stderr
    assert read_remote_ref(origin, "refs/heads/topic") == theirs
    assert read_remote_ref(origin, "refs/heads/new") is None
    result = workspace.run("push", "--force", "origin", "topic:main", check=False)
    assert "[remote rejected]" in result.stderr and "protected" in result.stderr

    workspace.run("tag", "-a", "-m", "Tag", "v1")
    workspace.run("push", "-q", "-o", 'a "b"', "origin", "v1", "HEAD~2:refs/heads/old", ":other")
    workspace.run("push", "-q", "--force")
    assert origin.git.list_remote_refs(origin.url) == {
        "refs/heads/main": commits[-1],
        "refs/heads/old": commits[0],
        "refs/heads/topic": mine,
        "refs/tags/v1": workspace.resolve_revision("v1"),
    }
    assert workspace.resolve_revision("origin/topic") == mine


def test_push_of_a_file_whose_old_version_is_absent_fetches_nothing(origin):
    origin.commit({"src/a": "a\n", "art/b": "old\n" * 1000})
    workspace = origin.clone("--sparse-file", origin.write_sparse_file("src"))
    blob = workspace.get_output("hash-object", "-w", "--stdin", stdin="old\n" * 1001)
    workspace.run("update-index", "--cacheinfo", f"100644,{blob},art/b")
    workspace.run("commit", "-q", "--no-status", "-m", "Replace")
    assert count_lazy_fetches(workspace, "push", "-q")[0] == 0
    assert origin.source.resolve_revision("main:art/b") not in workspace.list_objects()
    assert read_remote_ref(origin, "refs/heads/main") == workspace.resolve_revision()


def test_interrupted_large_file_resumes(cluster, origin):
    content = random.Random(1).randbytes(48 << 20)
    origin.commit({"art/large": content})
    workspace = origin.clone("--sparse-file", origin.write_sparse_file())
    arguments = ["cat-file", "blob", "HEAD:art/large"]
    with MeteringProxy(cluster, 40 << 20) as proxy:
        assert workspace.run("-c", f"http.proxy={proxy.url}", *arguments, check=False).returncode
    with MeteringProxy(cluster, 40 << 20) as proxy:
        result = workspace.run("-c", f"http.proxy={proxy.url}", *arguments, binary=True)
    assert result.stdout == content


def test_offline_miss_fails_clearly_and_hydrated_work_proceeds(git, start_cluster, tmp_path):
    cluster = start_cluster(voters=1)
    origin = Origin(git, tmp_path, cluster.get_url(cluster.create_repository()))
    commits = commit_history(origin)
    workspace = origin.clone()
    workspace.run_weir("hydrate", "origin/topic")
    cluster.stop()
    workspace.run("checkout", "-q", "topic")
    workspace.commit_files({"src/a": "offline\n"})
    for arguments in (["show", f"{commits[2]}:src/a"], ["fetch"], ["push"]):
        result = workspace.run(*arguments, check=False)
        assert result.returncode != 0
        assert "no node is reachable" in result.stderr and "weir hydrate" in result.stderr


def test_git_works_without_the_helper_on_the_path(origin, tmp_path):
    commits = commit_history(origin)
    programs = tmp_path / "it's a $directory"
    programs.mkdir()
    for name in ("weir", "git-remote-weir"):
        shutil.copy(find_program(name), programs)
    env = {"PATH": os.environ["PATH"], "GIT_TRACE": "1"}
    run_command([programs / "weir", "clone", origin.url, tmp_path / "workspace"], env=env)
    workspace = Workspace(origin.git, tmp_path / "workspace")
    assert workspace.get_output("remote", "get-url", "origin") == origin.url

    result = workspace.run("-C", "src", "show", f"{commits[0]}:src/a", env=env)
    assert result.stdout == "a0\n" and (workspace.path / ".git/weir/miss-run").exists()
    shutil.rmtree(programs)
    assert workspace.get_output("show", f"{commits[1]}:src/a", env=env) == "a1"
    mine = workspace.commit_files({"src/mine": "mine\n"})
    workspace.run("push", "-q", env=env)
    assert read_remote_ref(origin, "refs/heads/main") == mine


def test_protocol_version_0_uses_stock_transport(origin):
    commits = commit_history(origin)
    workspace = origin.clone()
    assert workspace.get_output("-c", "protocol.version=0", "show", f"{commits[0]}:src/a") == "a0"


@pytest.mark.parametrize("options", [["--filter=blob:none"], []])
def test_adopt_converts_a_stock_clone(git, origin, tmp_path, options):
    commits = commit_history(origin)
    workspace = Workspace(git, git.clone(origin.url, tmp_path / "clone", *options).path)
    assert workspace.get_json("adopt") == {"remote": "origin", "uses_helper": True}
    run_daily_commands(origin, workspace, commits)

    workspace.run("remote", "set-url", "origin", origin.source.path)
    assert "--unset remote.origin.vcs" in workspace.run("fetch", check=False).stderr
    workspace.run_weir("adopt", "--undo")
    workspace.run("ls-remote")


def test_adopt_changes_nothing_if_the_remote_is_not_weir(git, origin, tmp_path):
    commit_history(origin)
    workspace = Workspace(git, git.clone(origin.source.path, tmp_path / "clone").path)
    config = (workspace.path / ".git/config").read_text()
    result = workspace.run_weir("adopt", check=False)
    assert result.returncode == 2 and "as a Weir repository" in result.stderr
    assert (workspace.path / ".git/config").read_text() == config


@pytest.mark.parametrize("destination", ["origin", "URL"])
def test_git_gc_keeps_a_pushed_commit_after_a_stock_fetch(origin, destination):
    origin.commit({"src/a": "a\n"})
    workspace = origin.clone()
    mine = workspace.commit_files({"src/mine": "my work"})
    workspace.run("push", "-q", destination.replace("URL", origin.url), "main")
    origin.source.run("fetch", "-q", origin.url, "+main:main")
    origin.commit({"src/a": "their work"})
    workspace.run("fetch", "-q")
    workspace.run("reflog", "expire", "--expire=now", "--all")
    workspace.run("gc", "-q", "--prune=now", env=NO_LAZY_FETCH)
    assert workspace.get_output("show", f"{mine}:src/mine", env=NO_LAZY_FETCH) == "my work"
    workspace.check_integrity()
