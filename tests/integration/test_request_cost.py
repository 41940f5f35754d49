"""The work of a request does not grow with a count that it does not depend on."""

import base64
import contextlib
import functools
import json
import random
import time
import urllib.request

import pytest

from support import run_weir, wait_until
from support.http import send_request
from support.packs import (
    ZERO_ID,
    GitObject,
    encode_pack,
    make_change,
    make_commit,
    make_tree,
    push_change,
    send_push,
)
from support.workspaces import Origin

MAIN = "refs/heads/main"


@pytest.fixture
def cluster(start_cluster):
    """The counters are of a process, so no other test may use it."""
    return start_cluster(voters=1)


@pytest.fixture
def url(cluster):
    return cluster.get_url(cluster.create_repository())


def push_objects(url, updates, objects):
    report = send_push(url, updates, encode_pack(objects))
    assert report == ["unpack ok", *(f"ok {name}" for _, _, name in updates)]


@pytest.mark.parametrize("ref_count", [1, 1100])
def test_push_wakes_only_the_watchers_of_its_refs(cluster, url, ref_count):
    def count_wakeups():
        return cluster.nodes[0].get_metric("weir_watcher_wakeups_total")

    watcher_count = 200
    tip = push_change(url, MAIN, b"first")[0].id
    # A WatchRequest with position 0 and one pattern.
    body = b"\x08\x00\x12" + bytes([len(MAIN)]) + MAIN.encode()
    start_time = time.monotonic()
    with contextlib.ExitStack() as responses:
        for _ in range(watcher_count):
            responses.enter_context(urllib.request.urlopen(f"{url}/weir/v1/watch", body))
        for index in range(20):
            names = [f"refs/heads/topic/{index}/{number}" for number in range(ref_count)]
            push_objects(url, [(ZERO_ID, tip, name) for name in names], [])
            time.sleep(0.06)
        wakeup_count = count_wakeups()
        # A watcher's token is checked at most once in 5 s. It may also miss a pass at its start.
        check_count = int((time.monotonic() - start_time) / 5)
        assert wakeup_count <= watcher_count * (check_count + 1)
        push_change(url, MAIN, b"second", tip)
        wait_until(lambda: count_wakeups() >= watcher_count, "a push to their ref wakes them")


def send_lock_request(url, owner, suffix, body):
    credentials = base64.b64encode(f"{owner}:x".encode()).decode()
    headers = {"Authorization": f"Basic {credentials}"}
    path = f"{url}/info/lfs/locks{suffix}"
    return send_request("POST", path, json.dumps(body).encode(), headers).parse_json()["lock"]["id"]


def test_lock_check_reads_the_same_objects_for_any_owner_count(cluster, url):
    names = [f"file{index}" for index in range(40)]
    files, objects, commits = {}, [], []
    for name in ["first", *names]:
        files[name] = GitObject("blob", name.encode())
        tree = make_tree(files)
        commits.append(make_commit(tree, commits[-1].id if commits else None))
        objects += [commits[-1], tree, files[name]]
    push_objects(url, [(ZERO_ID, commits[-1].id, MAIN)], objects)

    def count_checked_objects(owner_count):
        branch = f"refs/heads/topic{owner_count}"
        push_objects(url, [(ZERO_ID, commits[0].id, branch)], [])
        owners = [f"artist{index % owner_count}" for index in range(len(names))]
        lock_ids = [
            send_lock_request(url, owner, "", {"path": name}) for owner, name in zip(owners, names)
        ]
        initial_count = cluster.nodes[0].get_metric("weir_checked_objects_total")
        push_objects(url, [(commits[0].id, commits[-1].id, branch)], [])
        count = cluster.nodes[0].get_metric("weir_checked_objects_total") - initial_count
        for owner, lock_id in zip(owners, lock_ids):
            send_lock_request(url, owner, f"/{lock_id}/unlock", {})
        return count

    assert count_checked_objects(owner_count=1) == count_checked_objects(owner_count=40) > 0


def push_branches(url, parent_id, branch_count):
    changes = [make_change(b"topic %d" % index, parent_id) for index in range(branch_count)]
    updates = [
        (ZERO_ID, change[0].id, f"refs/heads/topic/{index}") for index, change in enumerate(changes)
    ]
    push_objects(url, updates, [item for change in changes for item in change])


@pytest.mark.parametrize("branch", ["main", "release"])
def test_sync_that_replaces_a_large_file_scans_no_refs(cluster, url, tmp_path, branch):
    generator = random.Random(1)
    ref = f"refs/heads/{branch}"
    tip = push_change(url, MAIN, b"first")[0].id
    push_objects(url, [(ZERO_ID, tip, "refs/heads/release")], [])
    tip = push_change(url, ref, generator.randbytes(9 << 20), tip)[0].id
    run_weir("clone", url, tmp_path / "agent", "--depth=1", "--branch", branch)
    push_branches(url, tip, 300)
    push_change(url, ref, generator.randbytes(9 << 20), tip)
    count_scanned_refs = functools.partial(cluster.nodes[0].get_metric, "weir_scanned_refs_total")
    wait_until(lambda: count_scanned_refs() >= 300, "the branch index has the branches")
    initial_count = count_scanned_refs()

    run_weir("sync", cwd=tmp_path / "agent")

    assert count_scanned_refs() - initial_count < 100
    packs = (tmp_path / "agent/.git/objects/pack").glob("*.pack")
    assert sum(pack.stat().st_size for pack in packs) < 10 << 20, "the old version is evicted"


def test_branch_from_a_long_release_branch_scans_no_refs(cluster, url):
    first = tip = push_change(url, MAIN, b"first")[0].id
    objects = []
    for index in range(1100):
        objects += make_change(b"fix %d" % index, tip)
        tip = objects[-3].id
    push_objects(url, [(ZERO_ID, tip, "refs/heads/release")], objects)
    push_branches(url, first, 300)
    send_lock_request(url, "artist", "", {"path": "texture"})
    count_scanned_refs = functools.partial(cluster.nodes[0].get_metric, "weir_scanned_refs_total")
    wait_until(lambda: count_scanned_refs() >= 300, "the branch index has the branches")
    initial_count = count_scanned_refs()

    change = make_change(b"backport", objects[-6].id)
    push_objects(url, [(ZERO_ID, change[0].id, "refs/heads/backport")], change)

    assert count_scanned_refs() - initial_count < 100


def test_push_of_many_tags_checks_each_change_once(cluster):
    url = cluster.get_url(cluster.create_repository(allows_any_path=False))
    tip = push_change(url, MAIN, b"first")[0].id
    directories, objects, tags = {}, [], []
    for index in range(100):
        blob = GitObject("blob", b"%d" % index)
        directories[f"{index:03}"] = make_tree({"file": blob})
        root = make_tree(directories)
        objects += [make_commit(root, tip), root, directories[f"{index:03}"], blob]
        tip = objects[-4].id
        tags.append((ZERO_ID, tip, f"refs/tags/{index}"))
    push_objects(url, [(ZERO_ID, tip, "refs/heads/deleted")], objects)
    push_objects(url, [(tip, ZERO_ID, "refs/heads/deleted")], [])
    bad_tree = make_tree({"aux": blob})
    bad_commit = make_commit(bad_tree, tip)
    updates = [*tags[:20], (ZERO_ID, bad_commit.id, "refs/tags/bad")]
    report = send_push(url, updates, encode_pack([bad_commit, bad_tree]))
    assert [line.split()[1] for line in report if line.startswith("ng")] == ["refs/tags/bad"]
    checked_count = cluster.nodes[0].get_metric("weir_checked_objects_total")

    push_objects(url, tags[20:], [])

    assert cluster.nodes[0].get_metric("weir_checked_objects_total") - checked_count < 20 * 100


class LinearHistory:
    """A line of commits with one file in each directory. push() sends those that are new."""

    def __init__(self, url, directory_count):
        self.url, self.objects, self.commits, self.refs = url, [], [], {}
        self.directories = {}
        for index in range(directory_count):
            self.write_file(index, b"first")
        self.add_commit()

    def write_file(self, index, content, name="file"):
        blob = GitObject("blob", content)
        self.directories[f"{index:03}"] = make_tree({name: blob})
        self.objects += [blob, self.directories[f"{index:03}"]]

    def add_commit(self, *parent_ids):
        root = make_tree(self.directories)
        first_id, *other_ids = parent_ids or self.commits[-1:] or [None]
        content = make_commit(root, first_id).content
        other_lines = "".join(f"parent {parent_id}\n" for parent_id in other_ids).encode()
        commit = GitObject("commit", content.replace(b"author ", other_lines + b"author ", 1))
        self.objects += [root, commit]
        self.commits.append(commit.id)
        return commit.id

    def add_edits(self, indexes):
        for index in indexes:
            self.write_file(index, b"edit %d" % len(self.commits))
            self.add_commit()
        return self.commits[-1]

    def push(self, **values):
        """Returns the names of the refused branches."""
        updates = [
            (self.refs.get(name, ZERO_ID), value, f"refs/heads/{name}")
            for name, value in values.items()
        ]
        objects = list({item.id: item for item in self.objects}.values())
        report = send_push(self.url, updates, encode_pack(objects))
        self.objects = []
        refused_names = [name for name in values if f"ok refs/heads/{name}" not in report]
        self.refs |= {name: values[name] for name in values if name not in refused_names}
        return refused_names


@contextlib.contextmanager
def limit_checked_objects(cluster, max_count):
    initial_count = cluster.nodes[0].get_metric("weir_checked_objects_total")
    yield
    assert cluster.nodes[0].get_metric("weir_checked_objects_total") - initial_count <= max_count


@pytest.mark.parametrize("update", ["fast-forward", "rebase", "merge"])
def test_path_check_skips_what_a_topic_gains_from_main(cluster, update):
    url = cluster.get_url(cluster.create_repository(allows_any_path=False))
    history = LinearHistory(url, directory_count=200)
    fork = history.commits[0]
    old_tip = history.add_edits([0])
    main = history.add_commit(fork)
    main = history.add_edits(range(100))
    assert history.push(main=main, topic=fork if update == "fast-forward" else old_tip) == []
    parent_ids = [old_tip, main] if update == "merge" else [main]
    if update != "fast-forward":
        history.write_file(1, b"not portable", name="aux")
        assert history.push(topic=history.add_commit(*parent_ids)) == ["topic"]
        history.objects = []
        history.write_file(1, b"portable")
    tip = main if update == "fast-forward" else history.add_commit(*parent_ids)

    with limit_checked_objects(cluster, 20):
        assert history.push(topic=tip) == []


def test_refusable_path_does_not_make_the_check_compare_each_of_many_tips(cluster):
    url = cluster.get_url(cluster.create_repository(allows_any_path=False))
    history = LinearHistory(url, directory_count=100)
    assert history.push(main=history.commits[0]) == []
    history.write_file(98, b"not portable", name="aux")
    tips = {f"topic{index}": history.add_edits([index]) for index in range(100)}

    with limit_checked_objects(cluster, 40 * len(tips)):
        assert history.push(**tips) == list(tips)[:98]


def test_checks_skip_the_commits_of_a_short_release_branch(cluster, url):
    history = LinearHistory(url, directory_count=2)
    assert history.push(main=history.commits[0], release=history.add_edits([0] * 300)) == []
    send_lock_request(url, "artist", "", {"path": "001/file"})

    with limit_checked_objects(cluster, 20):
        assert history.push(backport=history.add_edits([0])) == []


@pytest.mark.parametrize("update", ["fast-forward", "merge"])
def test_lock_check_skips_the_commits_that_a_topic_gains_from_main(cluster, url, update):
    history = LinearHistory(url, directory_count=3)
    fork = history.commits[0]
    history.add_edits([0])
    main = history.add_edits([1] * 300)
    assert history.push(main=main, topic=fork) == []
    send_lock_request(url, "artist", "", {"path": "000/file"})
    tip = main if update == "fast-forward" else history.add_commit(fork, main)

    with limit_checked_objects(cluster, 50):
        assert history.push(topic=tip) == []


@pytest.mark.parametrize(("update", "reads_per_directory"), [("fast-forward", 2), ("merge", 5)])
def test_lock_check_compares_what_a_topic_gains_from_main_once(
    cluster, url, update, reads_per_directory
):
    directory_count = 100
    history = LinearHistory(url, directory_count)
    fork = history.commits[0]
    main = history.add_edits(range(directory_count - 1))
    assert history.push(main=main, topic=fork) == []
    for index in range(directory_count - 1):
        send_lock_request(url, "artist", "", {"path": f"{index:03}/file"})
    history.write_file(directory_count - 1, b"not locked")
    tip = main if update == "fast-forward" else history.add_commit(fork, main)

    with limit_checked_objects(cluster, reads_per_directory * directory_count + 50):
        assert history.push(topic=tip) == []


def test_push_of_a_locked_file_reads_only_the_tips_of_its_edit_branches(cluster, url):
    history = LinearHistory(url, directory_count=2)
    assert history.push(main=history.commits[0]) == []
    send_lock_request(url, "anonymous", "", {"path": "000/file"})
    for index in range(15):
        assert history.push(**{f"topic{index}": history.add_edits([0])}) == []
    assert history.push(topic14=history.add_edits([1] * 300)) == []

    with limit_checked_objects(cluster, 15 * 60):
        assert history.push(topic14=history.add_edits([0])) == []


def test_merge_of_main_reads_no_edit_branch(cluster, url):
    history = LinearHistory(url, directory_count=20)
    assert history.push(main=history.commits[0], topic=history.commits[0]) == []
    for index in range(20):
        send_lock_request(url, "anonymous", "", {"path": f"{index:03}/file"})
        main, directories = history.add_edits([index]), dict(history.directories)
        assert history.push(main=main, **{f"art{index}": history.add_edits([index])}) == []
        history.directories = directories
        history.commits.append(main)
    locks = send_request("GET", f"{url}/info/lfs/locks").parse_json()["locks"]
    for lock in locks:
        send_lock_request(url, "anonymous", f"/{lock['id']}/unlock", {})
        branch = f"art{int(lock['path'][:3])}"
        send_lock_request(url, "artist", "", {"path": lock["path"], "ref": {"name": branch}})

    with limit_checked_objects(cluster, 20 * 15):
        assert history.push(topic=main) == []


def test_lock_skips_the_missing_commits_if_the_file_is_current(cluster, url):
    history = LinearHistory(url, directory_count=2)
    assert history.push(main=history.add_edits([1] * 300), topic=history.commits[0]) == []

    with limit_checked_objects(cluster, 50):
        send_lock_request(url, "artist", "", {"path": "000/file", "ref": {"name": "topic"}})


def test_listing_of_a_directory_scans_only_its_locks_in_each_scope(git, cluster, tmp_path):
    name = cluster.create_repository()
    origin = Origin(git, tmp_path, cluster.get_url(name))
    origin.commit({"art/texture": "1"})
    run_weir("admin", "--url", cluster.nodes[0].url, "rule", "set", name, "lock-scope", "release*")
    workspace = origin.clone()
    other_paths = [f"other/{index}" for index in range(100)]
    for branch in ("main", "release", "release2"):
        workspace.run_weir("lock", "--new", "--branch", branch, "art/texture", *other_paths)
    initial_count = cluster.nodes[0].get_metric("weir_scanned_locks_total")

    assert len(workspace.get_json("locks", "art")["locks"]) == 3
    assert cluster.nodes[0].get_metric("weir_scanned_locks_total") - initial_count == 3


def test_status_and_unlock_read_no_unrelated_tracking_ref(origin):
    origin.commit({"texture": "1", "source": "1"})
    workspace = origin.clone()
    workspace.commit_files({"source": "2"})
    workspace.run_weir("lock", "texture")
    # A reader of this ref fails.
    unrelated_ref = workspace.path / ".git/refs/remotes/origin/unrelated"
    unrelated_ref.write_text(workspace.resolve_revision("HEAD:source") + "x\n")

    assert workspace.run_weir("status").stderr == ""
    assert workspace.run_weir("unlock", "texture").stderr == ""


@pytest.mark.parametrize("has_unpushed_commit", [False, True])
def test_push_with_unlock_does_not_expand_the_index(origin, tmp_path, has_unpushed_commit):
    origin.commit({"art/texture": "1", "art/model": "1", "other/file": "1"})
    workspace = origin.clone("--sparse-file", origin.write_sparse_file("art"))
    workspace.run_weir("lock", "art/texture", "art/model")
    workspace.commit_files({"art/texture": "2"})
    pushed_id = workspace.resolve_revision()
    if has_unpushed_commit:
        workspace.commit_files({"art/model": "2"})
    trace = tmp_path / "trace"

    workspace.run_weir(
        "push", "-o", "unlock", f"{pushed_id}:main", env={"GIT_TRACE2_PERF": str(trace)}
    )

    assert [lock["path"] for lock in workspace.get_json("locks")["locks"]] == ["art/model"]
    assert "ensure_full_index" not in trace.read_text()
    assert ("--remotes" in trace.read_text()) == has_unpushed_commit


def test_voter_has_built_its_indexes_when_it_is_ready(cluster, url):
    node = cluster.nodes[0]
    push_branches(url, push_change(url, MAIN, b"first")[0].id, 20_000)
    node.kill()
    for path in node.data_dir.glob("repositories/*/history-index"):
        path.unlink()

    node.start()

    # The branch index is built last, and counts the refs when it is complete.
    assert node.get_metric("weir_scanned_refs_total") >= 20_000
