"""hydrate, evict, pin, the promises in `weir status`, and work without a server."""

import random

import pytest
from support import wait_until
from support.workspaces import Origin

UNREACHABLE_URL = "http://127.0.0.1:1/absent.git"


def disconnect(workspace):
    workspace.run("remote", "set-url", "origin", UNREACHABLE_URL)
    (workspace.path / ".git/weir/nodes").unlink(missing_ok=True)


def list_missing_objects(workspace):
    lines = workspace.get_output("rev-list", "--objects", "--all", "--missing=print").splitlines()
    return {line[1:] for line in lines if line.startswith("?")}


@pytest.fixture
def commits(origin):
    """Four commits. Commit N has src/file with 10 * N bytes and art/file with 1000 * N bytes."""
    return [
        origin.commit({"src/file": "s" * 10 * n, "art/file": random.Random(n).randbytes(1000 * n)})
        for n in range(1, 5)
    ]


@pytest.fixture
def workspace(origin, commits):
    return origin.clone("--sparse-file", origin.write_sparse_file("src"))


def get_totals(result):
    return result["blobs"], result["bytes"]


@pytest.mark.parametrize("options", [[], ["--filter=tree:0"]])
def test_hydrate_covers_a_profile_that_the_upstream_widens(origin, options):
    origin.commit({".weir/profiles/code": "src\n", "src/a": "1", "art/a": "2", "docs/a": "3"})
    workspace = origin.clone("--profile", "code", *options)
    origin.commit({".weir/profiles/code": "src\nart\n"})
    workspace.run_weir("fetch")
    workspace.run_weir("hydrate")
    assert origin.source.resolve_revision("main:docs/a") not in workspace.list_objects()
    disconnect(workspace)
    workspace.run_weir("sync", "--no-fetch")
    assert (workspace.path / "art/a").read_text() == "2"


def test_status_counts_present_and_promised_blobs(workspace):
    status = workspace.get_json("status")
    assert get_totals(status["present"]) == (1, 40)
    assert get_totals(status["promised"]) == (7, 10060)
    assert status["present"]["objects"] == len(workspace.list_objects())
    assert (status["ahead"], status["behind"], status["expiring"]) == (0, 0, [])
    assert "Promised:  7 blobs" in workspace.run_weir("status", "--totals").stdout


@pytest.mark.parametrize(
    "arguments, expected",
    [
        ([], (0, 0)),
        (["art"], (1, 4000)),
        (["HEAD~3"], (1, 10)),
        (["HEAD~2..HEAD", "art/file"], (3, 9000)),
        (["--history"], (3, 60)),
        (["--history", "."], (7, 10060)),
        (["--history", ".", "--max-size", "2k"], (5, 3060)),
    ],
)
def test_hydrate_fetches_what_its_dry_run_prints(workspace, arguments, expected):
    assert get_totals(workspace.get_json("hydrate", "--dry-run", *arguments)) == expected
    assert len(list_missing_objects(workspace)) == 7
    assert get_totals(workspace.get_json("hydrate", *arguments)) == expected
    assert len(list_missing_objects(workspace)) == 7 - expected[0]
    assert get_totals(workspace.get_json("hydrate", *arguments)) == (0, 0)


def test_hydrate_names_a_misspelt_path(workspace):
    result = workspace.run_weir("hydrate", "src", "arts", check=False)
    assert result.returncode == 4 and "'arts'" in result.stderr


def test_hydrate_with_a_tree_filter(origin, commits):
    workspace = origin.clone("--filter", "tree:0")
    assert get_totals(workspace.get_json("hydrate", "--history")) == (6, 6060)
    assert list_missing_objects(workspace) == set()


def test_hydrated_work_proceeds_offline(origin, workspace, commits):
    newer = origin.commit({"src/file": "newer"})
    workspace.run_weir("fetch")
    workspace.run_weir("hydrate")
    workspace.run_weir("hydrate", commits[1])
    disconnect(workspace)
    workspace.run_weir("sync", "--no-fetch")
    assert workspace.resolve_revision() == newer
    workspace.run_weir("sync", commits[1])
    assert workspace.get_json("status")["promised"] is None
    for arguments in [["sync", commits[0]], ["cat", "HEAD:art/file"], ["fetch"]]:
        result = workspace.run_weir(*arguments, check=False)
        assert result.returncode == 6 and "127.0.0.1:1" in result.stderr
    origin.check_workspace(workspace, commits[1], ["src"])


@pytest.mark.parametrize("runs_gc", [False, True])
def test_evict_keeps_local_and_expiring_blobs(origin, workspace, commits, runs_gc):
    origin.commit({"src/file": "only on a deleted branch"}, branch="topic", parent=commits[0])
    workspace.run_weir("fetch")
    workspace.run_weir("hydrate", "--history", "HEAD", "origin/topic", ".")
    workspace.run("branch", "--no-track", "kept", "origin/topic")
    origin.push(":topic")
    workspace.commit_files({"src/local": "first version"})
    workspace.commit_files({"src/local": "second version"})
    if runs_gc:
        workspace.run("gc", "-q")
        workspace.run("multi-pack-index", "write")
    before = workspace.list_objects()

    assert get_totals(workspace.get_json("evict", "--dry-run")) == (6, 9060)
    assert workspace.list_objects() == before
    assert workspace.get_json("evict", "--min-size", "1000")["freed_bytes"] >= 8000
    assert get_totals(workspace.get_json("evict")) == (3, 60)
    assert get_totals(workspace.get_json("evict", "--checked-out")) == (1, 40)
    paths = [f"{commit}:{name}/file" for commit in commits for name in ("src", "art")]
    paths.remove(f"{commits[0]}:art/file")  # The branch `kept` has it, and its promise can expire.
    assert before - workspace.list_objects() == set(map(origin.source.resolve_revision, paths))
    assert workspace.get_git_status() == []
    workspace.check_integrity()
    workspace.run_weir("sync", commits[0])
    origin.check_workspace(workspace, commits[0], ["src"])


def test_pack_count_stays_bounded(origin):
    origin.commit({f"art/{index}": str(index) for index in range(80)})
    workspace = origin.clone("--sparse-file", origin.write_sparse_file())
    for index in range(80):
        workspace.backdate_packs()
        assert workspace.run_weir("cat", f"HEAD:art/{index}").stdout == str(index)
    assert len(list((workspace.path / ".git/objects/pack").glob("*.pack"))) < 30
    workspace.check_integrity()


@pytest.mark.parametrize("command", ["fetch", "sync"])
def test_git_gc_keeps_a_pushed_commit_whose_child_was_fetched(origin, workspace, command):
    mine = workspace.commit_files({"src/mine": "my work"})
    workspace.run("push", "-q")
    origin.source.run("fetch", "-q", origin.url, "+main:main")
    origin.commit({"src/mine": "their work"})
    workspace.run_weir(command)
    workspace.run("merge", "-q", "--ff-only", "origin/main")
    disconnect(workspace)
    workspace.run("reflog", "expire", "--expire=now", "--all")
    workspace.run("gc", "-q", "--prune=now")
    assert workspace.get_output("show", f"{mine}:src/mine") == "my work"
    workspace.check_integrity()


def test_status_warns_of_a_force_pushed_base(origin, workspace, commits):
    base = origin.commit({"art/file": "dropped"}, branch="topic", parent=commits[-1])
    workspace.run_weir("sync", "topic")
    workspace.commit_files({"src/file": "my work"})
    assert workspace.get_json("pin")["pinned"] == []
    origin.commit({"art/file": "rewritten"}, branch="topic", parent=commits[-1])
    workspace.run("fetch", "-q")

    [expiring] = workspace.get_json("status")["expiring"]
    assert (expiring["commit"], expiring["refs"]) == (base, ["refs/heads/topic"])
    assert not expiring["pinned"]
    assert (
        f"warning: refs/heads/topic rests on commit {base}" in workspace.run_weir("status").stdout
    )
    assert workspace.get_json("pin")["pinned"] == [base]
    assert workspace.get_json("status")["expiring"][0]["pinned"]
    workspace.run_weir("pin", "--remove", base)
    assert not workspace.get_json("status")["expiring"][0]["pinned"]
    result = workspace.run_weir("pin", "HEAD", check=False)
    assert result.returncode == 4 and "never pushed" in result.stderr


def test_status_of_an_agent_warns_only_once_no_ref_reaches_its_commit(origin, commits):
    base = origin.commit({"art/file": "dropped"}, branch="topic", parent=commits[-1])
    agent = origin.clone("--agent", "--revision", base, name="agent")
    assert "weir pin" not in agent.run_weir("status").stdout
    origin.commit({"art/file": "rewritten"}, branch="topic", parent=commits[-1])
    assert f"warning: HEAD rests on commit {base}" in agent.run_weir("status").stdout


def test_pins_outlast_retention_and_expiry_names_the_paths(git, start_cluster, tmp_path):
    cluster = start_cluster(retention="10s")
    origin = Origin(git, tmp_path, cluster.get_url(cluster.create_repository()))
    first = origin.commit({"src/file": "first", "art/file": "first"})
    names = ["fetch", "sync", "git", "idle"]
    workspaces = {}
    for name in names:
        origin.commit({"art/file": f"only on {name}"}, branch=name, parent=first)
        options = ["--branch", name, "--sparse-file", origin.write_sparse_file("src")]
        workspaces[name] = origin.clone(*options, name=name)
        workspaces[name].commit_files({"src/file": "my work"})
    # The idle branch goes last, so the others would have expired before it.
    for name in names:
        origin.push(f":{name}")

    def renew_and_find_expiry():
        workspaces["fetch"].run_weir("fetch")
        workspaces["sync"].run_weir("sync", "main")
        workspaces["git"].run("fetch", "-q")
        return workspaces["idle"].get_json("hydrate", "--dry-run", "art")["bytes"] == 0

    wait_until(renew_and_find_expiry, "the idle branch expires")
    for name in ["fetch", "sync", "git"]:
        assert workspaces[name].run_weir("cat", f"{name}:art/file").stdout == f"only on {name}"

    idle = workspaces["idle"]
    for arguments in [
        ["profile", "add", "-d", "art"],
        ["hydrate", "art"],
        ["cat", "HEAD:art/file"],
    ]:
        result = idle.run_weir(*arguments, check=False)
        assert result.returncode == 5
        assert "\n  art/file (" in result.stderr and "git rebase --onto" in result.stderr
    result = idle.run("show", "HEAD:art/file", check=False)
    assert "\n  art/file (" in result.stderr and "git rebase --onto" in result.stderr
    assert idle.run_weir("pin", check=False).returncode == 5
    assert "can expire at any time" in idle.run_weir("status").stdout
    idle.run("rebase", "-q", "--onto", "origin/main", "HEAD~1")
    idle.run_weir("profile", "add", "-d", "art")
    assert (idle.path / "src/file").read_text() == "my work"
    assert idle.get_json("status")["expiring"] == []


def test_hydrate_history_receives_versions_as_deltas(git, origin, tmp_path):
    text = random.Random(1).randbytes(20_000).hex()
    source = git.init(tmp_path / "versions")
    for number in range(20):
        source.commit_files({"src/large": f"{text}{number}"})
    source.run("push", "-q", origin.url, "main")  # One pack, in which Git makes deltas.
    workspace = origin.clone()
    result = workspace.get_json("hydrate", "--history", "src/large")
    assert get_totals(result)[0] == 19
    assert result["transfer"]["received_bytes"] < 3 * len(text)


def test_hydrate_history_covers_both_sides_of_a_merge(git, origin, tmp_path):
    source = git.init(tmp_path / "merged")
    source.commit_files({"file": "first root"})
    source.run("checkout", "-q", "--orphan", "side")
    for version in ["second root", "dropped by the merge"]:
        source.commit_files({"file": version})
    source.run("checkout", "-q", "main")
    source.run("merge", "-q", "--strategy=ours", "--allow-unrelated-histories", "side")
    source.commit_files({"file": "tip"})
    source.run("push", "-q", origin.url, "main")
    workspace = origin.clone()
    assert workspace.get_json("hydrate", "--history")["blobs"] == 3
    assert list_missing_objects(workspace) == set()
