"""A workspace that follows refs has their history and content fetched ahead by the daemon."""

import os
import random
import shutil
import signal

import pytest

from support.programs import run_weir
from support.waiting import wait_until
from support.workspaces import Origin, Workspace, read_working_tree

FILE_BYTES = 2000
# A plan, a commit, a root tree and a node list.
MAX_MERGE_BYTES = 2000
# The fixture `host_store` fills it for each test.
ENVIRONMENT: dict[str, str] = {}


@pytest.fixture(autouse=True)
def host_store(daemon, tmp_path, monkeypatch):
    """The default host store, which the other tests turn off."""
    config = tmp_path / "gitconfig"
    config.write_text("")
    monkeypatch.setitem(ENVIRONMENT, "GIT_CONFIG_GLOBAL", str(config))
    monkeypatch.setitem(ENVIRONMENT, "XDG_CACHE_HOME", str(tmp_path / "cache"))
    return tmp_path / "cache" / "weir" / f"v2-{os.geteuid()}"


def make_files(directory, seed, count=200):
    generator = random.Random(seed)
    names = [f"{directory}/{index % 20}/{index}" for index in range(count)]
    return {name: generator.randbytes(FILE_BYTES) for name in names}


def clone_follower(origin, *options, patterns=("topic/*",)):
    origin.commit({"art/file": "root"})
    origin.commit({**make_files("src", 0), "art/file": "base"})
    options += tuple(f"--follow={pattern}" for pattern in patterns)
    return origin.clone(*options, env=ENVIRONMENT)


def push_topic(origin, files, name="topic/a"):
    return origin.commit(files, name, parent=origin.source.resolve_revision("main"))


def merge_topic(origin, name="topic/a"):
    tree = origin.source.get_output("merge-tree", "--write-tree", "main", name)
    commit = origin.source.get_output("commit-tree", "-m", "Merge", "-p", "main", "-p", name, tree)
    origin.source.run("update-ref", "refs/heads/main", commit)
    origin.push("main")
    return commit


def get_following(workspace, *options):
    return workspace.get_json("status", *options, env=ENVIRONMENT)["following"]


def wait_until_followed(workspace):
    wait_until(lambda: get_following(workspace)["pending_count"] == 0, "nothing is pending")


def sync(workspace, *arguments):
    return workspace.get_json("sync", *arguments, env=ENVIRONMENT)["transfer"]


def list_followers(workspace):
    return workspace.get_json("daemon", "status", env=ENVIRONMENT)["followers"]


def list_stored_commits(workspace):
    commits = set()
    for index in workspace.path.glob(".git/objects/pack/*.idx"):
        rows = map(str.split, workspace.get_output("verify-pack", "-v", index).splitlines())
        commits |= {row[0] for row in rows if row[1] == "commit"}
    return commits


def check_synced(origin, workspace, directories=None):
    origin.check_workspace(workspace, "main", directories)
    workspace.check_integrity()


@pytest.mark.parametrize("options", [(), ("--depth=1",), ("--filter=blob:limit=1m",)])
def test_merge_of_followed_branch_downloads_only_its_own_objects(origin, host_store, options):
    workspace = clone_follower(origin, *options, patterns=["topic/*", "HEAD"])
    push_topic(origin, {**make_files("src", 1), "src/large": random.Random(1).randbytes(9 << 20)})
    origin.commit(make_files("art", 2))
    wait_until_followed(workspace)
    following = get_following(workspace)
    assert following["received_bytes"] > 9 << 20
    assert following["last_success_time"] and following["last_error"] is None
    run_weir("daemon", "stop")
    merge = merge_topic(origin)
    origin.push(":topic/a")

    transfer = sync(workspace, merge)

    assert transfer["received_bytes"] < MAX_MERGE_BYTES and transfer["requests"] <= 3
    run_weir("daemon", "stop")
    shutil.rmtree(host_store)
    check_synced(origin, workspace)


def make_agent_change(seed):
    """Edits of every small file, a blob that is a piece of its own, and one of chunks."""
    generator = random.Random(seed)
    edits = {name: data + b"edit" for name, data in make_files("src", 0).items()}
    return edits | {"src/mid": generator.randbytes(300_000), "big": generator.randbytes(9 << 20)}


def test_agent_takes_a_merge_from_followed_pieces(origin, host_store):
    workspace = clone_follower(origin, "--agent", patterns=["topic/*", "HEAD"])
    push_topic(origin, make_agent_change(1))
    origin.commit(make_files("art", 2, 5))
    wait_until_followed(workspace)
    assert get_following(workspace)["received_bytes"] < (9 << 20) + 300_000 + 40 * FILE_BYTES

    assert sync(workspace, merge_topic(origin))["received_bytes"] < MAX_MERGE_BYTES

    origin.check_workspace(workspace, "main")
    wait_until_followed(workspace)
    assert not list(host_store.glob("*/followed-2/*/pieces/*"))


def test_agent_does_not_follow_a_branch_again_as_its_merge(origin):
    workspace = clone_follower(origin, "--agent", patterns=["topic/*", "HEAD"])
    push_topic(origin, make_files("src", 1))
    origin.commit({"src/0/new": "trunk"})
    wait_until_followed(workspace)
    old_bytes = get_following(workspace)["received_bytes"]
    merge = merge_topic(origin)
    origin.push(":topic/a")
    wait_until_followed(workspace)
    assert get_following(workspace)["received_bytes"] - old_bytes < 10 * FILE_BYTES

    assert sync(workspace, merge)["received_bytes"] < MAX_MERGE_BYTES

    origin.check_workspace(workspace, "main")


@pytest.mark.parametrize("damage", ["flip", "truncate", "remove", "edit"])
def test_agent_replaces_unusable_followed_pieces(origin, host_store, damage):
    workspace = clone_follower(origin, "--agent")
    push_topic(origin, make_agent_change(1))
    wait_until_followed(workspace)
    run_weir("daemon", "stop")
    paths = [path for path in host_store.glob("*/followed-2/*/pieces/*") if not path.suffix]
    assert paths
    for path in paths if damage != "edit" else [workspace.path / "src/0/0"]:
        data = bytearray(path.read_bytes())
        data[len(data) // 2] ^= 1
        path.chmod(0o644)
        path.write_bytes(data[: len(data) // 2] if damage == "truncate" else data)
        if damage == "remove":
            path.unlink()

    sync(workspace, "--force", merge_topic(origin))

    origin.check_workspace(workspace, "main")


def test_follower_holds_a_watch_and_needs_no_command_to_see_a_push(git, start_cluster, tmp_path):
    cluster = start_cluster(voters=1)
    origin = Origin(git, tmp_path, cluster.get_url(cluster.create_repository()))
    workspace = clone_follower(origin)
    node = cluster.nodes[0]
    wait_until(lambda: node.get_metric("weir_http_suspended_requests") == 1, "the watch is open")
    push_topic(origin, make_files("src", 1))
    wait_until(
        lambda: get_following(workspace, "--offline")["stored_bytes"] > 200 * FILE_BYTES,
        "the branch is followed",
    )


def test_followers_of_one_host_store_share_a_watch(git, start_cluster, tmp_path):
    cluster = start_cluster(voters=1)
    origin = Origin(git, tmp_path, cluster.get_url(cluster.create_repository()))
    first = clone_follower(origin)
    node = cluster.nodes[0]
    wait_until(lambda: node.get_metric("weir_http_suspended_requests") == 1, "the watch is open")
    others = [origin.clone("--follow=topic/*", name=name, env=ENVIRONMENT) for name in "ab"]

    def push_and_wait(workspaces, seed):
        push_topic(origin, make_files("art", seed, 20), f"topic/{seed}")
        for workspace in workspaces:
            wait_until(
                lambda path=workspace: get_following(path, "--offline")["stored_bytes"]
                > seed * 20 * FILE_BYTES,
                "the branch is followed",
            )
        wait_until(lambda: node.get_metric("weir_http_suspended_requests") == 1, "one watch")

    push_and_wait([first, *others], 1)
    first.run("config", "--unset", "weir.follow")
    wait_until(lambda: len(list_followers(first)) == 2, "the follower with the watch ends")
    push_and_wait(others, 2)


@pytest.mark.parametrize("options", [("--agent",), ("--filter=tree:0",)])
def test_workspace_without_all_trees_follows_its_profile(origin, options):
    origin.commit({".weir/profiles/code": "src\n", **make_files("docs", 3, 20)})
    workspace = clone_follower(origin, "--profile=code", *options)
    assert workspace.get_output("config", "remote.origin.partialCloneFilter") == "tree:0"
    push_topic(origin, {**make_files("src", 1), **make_files("art", 2)})
    wait_until_followed(workspace)
    origin.commit({".weir/profiles/code": "src\ndocs\n"}, "topic/a")
    origin.commit({"art/file": "trunk"})
    wait_until_followed(workspace)
    assert get_following(workspace)["received_bytes"] > 220 * FILE_BYTES

    # The trees of the profile come from the cluster, and no blob does.
    assert sync(workspace, merge_topic(origin))["received_bytes"] < 10 * FILE_BYTES

    origin.check_workspace(workspace, "main", ["src", "docs"])


@pytest.mark.parametrize("is_repaired", [False, True])
def test_history_below_a_followed_tip_is_evicted(origin, host_store, is_repaired):
    workspace = clone_follower(origin)
    push_topic(origin, make_files("src", 1))
    wait_until_followed(workspace)
    older_files = list(host_store.glob("*/followed-2/*/history/pack/*"))
    origin.commit(make_files("art", 2, 20), "topic/a")
    wait_until_followed(workspace)
    run_weir("daemon", "stop")
    for path in older_files:
        path.unlink()
    if is_repaired:
        wait_until_followed(workspace)

    transfer = sync(workspace, merge_topic(origin))

    assert transfer["retries"] == 0
    assert (transfer["received_bytes"] < MAX_MERGE_BYTES) == is_repaired
    check_synced(origin, workspace)


def test_shallow_workspace_does_not_follow_a_branch_that_is_merged(origin):
    origin.commit({"art/file": "old"})
    push_topic(origin, make_files("src", 1), "topic/old")
    merge_topic(origin, "topic/old")
    workspace = clone_follower(origin, "--agent")
    wait_until_followed(workspace)
    assert get_following(workspace)["stored_bytes"] == 0
    push_topic(origin, make_files("src", 2))
    wait_until_followed(workspace)
    assert get_following(workspace)["stored_bytes"] > 200 * FILE_BYTES


def test_mount_reads_followed_content_without_the_cluster(git, start_cluster, tmp_path):
    cluster = start_cluster()
    origin = Origin(git, tmp_path, cluster.get_url(cluster.create_repository()))
    workspace = clone_follower(origin, "--virtual")
    files = make_files("src", 1)
    push_topic(origin, files)
    wait_until_followed(workspace)

    assert sync(workspace, merge_topic(origin))["received_bytes"] < MAX_MERGE_BYTES

    assert all((workspace.path / name).stat().st_size == FILE_BYTES for name in files)
    for node in cluster.nodes:
        node.kill()
    assert {name: (workspace.path / name).read_bytes() for name in files} == files


def test_following_changes_nothing_in_the_workspace(origin):
    workspace = clone_follower(origin, patterns=["topic/*", "main"])
    wait_until_followed(workspace)
    expected = read_working_tree(workspace.path), read_working_tree(workspace.path / ".git")
    push_topic(origin, make_files("src", 1))
    origin.commit(make_files("art", 2))
    wait_until_followed(workspace)
    assert get_following(workspace)["stored_bytes"] > 400 * FILE_BYTES
    assert read_working_tree(workspace.path) == expected[0]
    assert read_working_tree(workspace.path / ".git") == expected[1]


def test_sync_imports_only_the_commits_that_it_reaches(origin):
    workspace = clone_follower(origin, patterns=["topic/*", "main"])
    old_commits = list_stored_commits(workspace)
    push_topic(origin, make_files("src", 1))
    commits = [origin.commit(make_files("art", seed, 20)) for seed in range(2, 5)]
    wait_until_followed(workspace)

    sync(workspace, commits[1])

    assert list_stored_commits(workspace) == {*old_commits, *commits[:2]}
    origin.check_workspace(workspace, commits[1])
    workspace.check_integrity()


def test_a_profile_that_the_branch_widens_is_followed(origin):
    origin.commit({".weir/profiles/code": "src\n", **make_files("art", 1), **make_files("docs", 2)})
    workspace = clone_follower(origin, "--profile", "code")
    push_topic(origin, {".weir/profiles/code": "src\nart\n"})
    wait_until_followed(workspace)
    assert get_following(workspace)["received_bytes"] < 300 * FILE_BYTES
    assert sync(workspace, merge_topic(origin))["received_bytes"] < MAX_MERGE_BYTES
    check_synced(origin, workspace, ["src", "art"])


def test_only_the_content_of_the_profile_is_followed(origin):
    workspace = clone_follower(origin, "--sparse-file", origin.write_sparse_file("src"))
    push_topic(origin, {**make_files("src", 1, 10), **make_files("art", 2)})
    wait_until_followed(workspace)
    assert get_following(workspace)["received_bytes"] < 30 * FILE_BYTES
    assert sync(workspace, merge_topic(origin))["received_bytes"] < MAX_MERGE_BYTES
    check_synced(origin, workspace, ["src"])


def test_many_updates_are_one_fetch(origin):
    workspace = clone_follower(origin, patterns=["HEAD"])
    run_weir("daemon", "stop")
    for seed in range(1, 11):
        origin.commit(make_files("src", seed, 20))
    wait_until_followed(workspace)
    assert get_following(workspace)["received_bytes"] < 3 * 20 * FILE_BYTES
    assert sync(workspace)["received_bytes"] < MAX_MERGE_BYTES
    check_synced(origin, workspace)


def test_many_rounds_leave_a_bounded_number_of_packs(origin, host_store):
    workspace = clone_follower(origin, patterns=["HEAD"])
    for seed in range(1, 41):
        origin.commit(make_files(f"art/{seed}", seed, 2))
        wait_until_followed(workspace)
    inodes = {pack.stat().st_ino for pack in host_store.glob("*/followed-2/*/history/pack/*.pack")}
    assert 0 < len(inodes) <= 13
    assert len(list(host_store.glob("*/followed-2/*/blobs/pack/*.pack"))) <= 10
    assert sync(workspace)["received_bytes"] < MAX_MERGE_BYTES
    assert inodes <= {pack.stat().st_ino for pack in workspace.path.glob(".git/objects/pack/*")}
    check_synced(origin, workspace)


@pytest.mark.parametrize("options", [(), ("--depth=1",)])
def test_round_of_many_refs_has_a_bounded_number_of_packs(origin, host_store, options):
    workspace = clone_follower(origin, *options)
    run_weir("daemon", "stop")
    for seed in range(40):
        push_topic(origin, make_files(f"art/{seed}", seed, 2), f"topic/{seed}")
    wait_until_followed(workspace)
    assert len(list(host_store.glob("*/followed-2/*/history/pack/*.pack"))) <= 14
    assert sync(workspace, merge_topic(origin, "topic/20"))["received_bytes"] < MAX_MERGE_BYTES
    check_synced(origin, workspace)


def test_force_pushed_branch_is_followed_and_its_old_commits_stay_out(origin):
    workspace = clone_follower(origin)
    dropped_commit = push_topic(origin, make_files("src", 1))
    wait_until_followed(workspace)
    push_topic(origin, make_files("src", 2))
    wait_until_followed(workspace)

    assert sync(workspace, merge_topic(origin))["received_bytes"] < MAX_MERGE_BYTES

    assert dropped_commit not in list_stored_commits(workspace)
    check_synced(origin, workspace)


@pytest.mark.parametrize("pattern", ["*.pack", "*.idx", "tips", "state"])
@pytest.mark.parametrize("damage", ["flip", "truncate", "remove"])
def test_sync_replaces_damaged_followed_data(origin, host_store, pattern, damage):
    workspace = clone_follower(origin)
    push_topic(origin, make_files("src", 1))
    wait_until_followed(workspace)
    run_weir("daemon", "stop")
    paths = list(host_store.glob(f"*/followed-2/**/{pattern}"))
    assert paths
    for path in paths:
        data = bytearray(path.read_bytes())
        data[len(data) // 2] ^= 1
        path.chmod(0o600)
        path.write_bytes(data if damage == "flip" else data[: len(data) // 2])
        path.chmod(0o444)
        if damage == "remove":
            path.unlink()

    sync(workspace, merge_topic(origin))

    check_synced(origin, workspace)
    push_topic(origin, make_files("src", 2))
    wait_until_followed(workspace)
    assert sync(workspace, merge_topic(origin))["received_bytes"] < MAX_MERGE_BYTES


def test_deleted_host_store_is_filled_again(origin, host_store):
    workspace = clone_follower(origin)
    push_topic(origin, make_files("src", 1))
    wait_until_followed(workspace)
    host_store.rename(host_store.with_name("deleted"))
    wait_until_followed(workspace)
    assert host_store.stat().st_mode & 0o777 == 0o700
    assert sync(workspace, merge_topic(origin))["received_bytes"] < MAX_MERGE_BYTES
    check_synced(origin, workspace)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_sync_does_not_wait_for_an_interrupted_follower(origin, signal_number):
    workspace = clone_follower(origin)
    workspace.run("config", "weir.followRate", "10k")
    push_topic(origin, make_files("src", 1, 1000))
    wait_until(lambda: get_following(workspace)["stored_bytes"] > 0, "the history is followed")
    assert get_following(workspace)["pending_count"] == 1
    os.kill(list_followers(workspace)[0]["pid"], signal_number)

    sync(workspace, merge_topic(origin))

    check_synced(origin, workspace)


def test_killed_follower_is_replaced(origin):
    workspace = clone_follower(origin)
    wait_until_followed(workspace)
    old_pid = list_followers(workspace)[0]["pid"]
    os.kill(old_pid, signal.SIGKILL)
    wait_until(lambda: list_followers(workspace)[0]["pid"] not in (old_pid, None), "it restarts")


def test_branch_beyond_the_disk_bound_is_reported_and_others_are_followed(origin):
    workspace = clone_follower(origin)
    workspace.run("config", "weir.cacheSize", "8m")
    push_topic(origin, make_files("src", 1, 20))
    push_topic(origin, make_files("art", 2, 1000), "topic/large")
    wait_until(lambda: get_following(workspace)["last_error"], "the bound is reached")
    following = get_following(workspace)
    assert "topic/large" in following["last_error"] and "weir.cacheSize" in following["last_error"]
    assert following["pending_count"] == 1 and following["stored_bytes"] < 1 << 20
    assert sync(workspace, merge_topic(origin))["received_bytes"] < MAX_MERGE_BYTES


def test_followed_data_is_evicted_first(origin, host_store):
    workspace = clone_follower(origin)
    push_topic(origin, make_files("src", 1))
    wait_until_followed(workspace)
    workspace.run("config", "--unset", "weir.follow")
    run_weir("daemon", "stop")
    older_file = next(host_store.glob("*/responses")) / "older"
    older_file.write_bytes(random.Random(1).randbytes(700_000))
    os.utime(older_file, (1700000000, 1700000000))
    workspace.run("config", "weir.cacheSize", "1m")
    origin.commit({"art/file": "new"})

    sync(workspace)

    assert older_file.exists()
    assert not list(host_store.glob("*/followed-2/*/blobs/pack/*.pack"))


def test_another_push_to_a_branch_costs_only_its_own_files(origin):
    workspace = clone_follower(origin)
    push_topic(origin, make_files("src", 1))
    wait_until_followed(workspace)
    origin.commit(make_files("art", 2), "topic/a")
    wait_until_followed(workspace)
    assert get_following(workspace)["received_bytes"] < 450 * FILE_BYTES


def test_followed_deltas_give_the_right_files_whatever_is_checked_out(origin):
    workspace = clone_follower(origin)
    push_topic(origin, {name: data + b"edit" for name, data in make_files("src", 0).items()})
    wait_until_followed(workspace)
    assert get_following(workspace)["received_bytes"] < 20 * FILE_BYTES
    (workspace.path / "src/0/0").write_bytes(bytes(FILE_BYTES))
    (workspace.path / "src/1/1").unlink()

    assert sync(workspace, "--force", merge_topic(origin))["received_bytes"] < MAX_MERGE_BYTES

    check_synced(origin, workspace)


def test_shallow_sync_far_ahead_takes_followed_trees_as_bases(origin):
    workspace = clone_follower(origin, "--depth=1")
    files = {f"src/tree-{index % 400}/{index}": str(index) for index in range(4000)}
    push_topic(origin, files)
    wait_until_followed(workspace)
    run_weir("daemon", "stop")
    files |= {f"src/tree-{index}/new": "new" for index in range(400)}
    # A node does not connect a shallow history across this many commits.
    stream = "commit refs/heads/topic/a\ncommitter T <t@example.com> 1800000000 +0000\ndata 0\n"
    stream = f"{stream}from refs/heads/topic/a^0\n" + stream * 256
    origin.source.run("fast-import", "--quiet", stdin=stream)
    commit = origin.commit(files, "topic/a")

    assert sync(workspace, commit)["retries"] == 0

    origin.check_workspace(workspace, commit)
    workspace.check_integrity()


def test_setting_starts_following_in_an_existing_workspace(origin):
    workspace = clone_follower(origin, patterns=[])
    assert get_following(workspace) is None
    push_topic(origin, make_files("src", 1))
    push_topic(origin, make_files("src", 2), "topical")
    workspace.run("config", "weir.follow", "topic")
    wait_until_followed(workspace)
    assert 200 * FILE_BYTES < get_following(workspace)["received_bytes"] < 300 * FILE_BYTES


@pytest.mark.parametrize(
    "options, message",
    [
        (["--follow=a..b"], "cannot follow"),
        (["--follow=origin/main"], "local name for the remote's 'main'"),
    ],
)
def test_clone_refuses_what_cannot_be_followed(origin, options, message):
    origin.commit({"file": "content"})
    path = origin.directory / "workspace"
    result = run_weir("clone", origin.url, path, *options, env=ENVIRONMENT, check=False)
    assert result.returncode != 0 and message in result.stderr
    assert not path.exists()


def test_follower_resumes_after_the_cluster_was_unreachable(git, start_cluster, tmp_path):
    cluster = start_cluster()
    origin = Origin(git, tmp_path, cluster.get_url(cluster.create_repository()))
    workspace = clone_follower(origin)
    workspace.run("config", "weir.followRate", "10k")
    push_topic(origin, make_files("src", 1, 1000))
    wait_until(lambda: get_following(workspace)["stored_bytes"] > 0, "the history is followed")

    for node in cluster.nodes:
        node.kill()
    os.kill(list_followers(workspace)[0]["pid"], signal.SIGKILL)
    workspace.run("config", "--unset", "weir.followRate")
    wait_until(lambda: get_following(workspace, "--offline")["last_error"], "a round has failed")
    assert get_following(workspace)["pending_count"] > 0
    for node in cluster.nodes:
        node.start(wait=False)
    for node in cluster.nodes:
        node.wait_until_ready()

    wait_until_followed(workspace)
    assert sync(workspace, merge_topic(origin))["received_bytes"] < MAX_MERGE_BYTES
    check_synced(origin, workspace)


def test_deleted_branch_is_not_pending_and_never_enters_the_workspace(origin):
    workspace = clone_follower(origin)
    deleted_commit = push_topic(origin, make_files("src", 1))
    wait_until_followed(workspace)
    origin.push(":topic/a")
    origin.commit(make_files("src", 1))
    wait_until_followed(workspace)

    workspace.run_weir("fetch", env=ENVIRONMENT)
    sync(workspace)

    assert deleted_commit not in list_stored_commits(workspace)
    check_synced(origin, workspace)


def test_follower_moves_with_its_workspace_and_ignores_a_new_one_at_the_old_path(origin):
    workspace = clone_follower(origin)
    push_topic(origin, make_files("src", 1))
    wait_until_followed(workspace)
    moved = Workspace(origin.git, workspace.path.rename(origin.directory / "moved"))
    successor = origin.clone(env=ENVIRONMENT)
    expected_files = read_working_tree(successor.path / ".git")
    old_bytes = get_following(moved, "--offline")["received_bytes"]

    origin.commit(make_files("art", 2, 20), "topic/a")
    wait_until_followed(moved)

    assert get_following(moved)["received_bytes"] - old_bytes < 30 * FILE_BYTES
    assert len(list_followers(moved)) == 1
    assert sync(moved, merge_topic(origin))["received_bytes"] < MAX_MERGE_BYTES
    check_synced(origin, moved)
    assert read_working_tree(successor.path / ".git") == expected_files


def test_follower_ends_with_its_workspace(origin, daemon):
    workspace = clone_follower(origin)
    wait_until_followed(workspace)
    shutil.rmtree(workspace.path)
    wait_until(lambda: daemon.get_status()["followers"] == [], "the follower ends")
