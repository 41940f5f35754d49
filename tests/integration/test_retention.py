"""Garbage collection and compaction on a live cluster."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support import Cluster, run_command, run_weir, wait_until
from support.metering_proxy import DelayingProxy, StalePlanProxy
from support.packs import ZERO_ID, HeldPush, encode_pack, encode_push, make_change, send_push
from support.upload_pack import encode_command, request_from_weir

SHORT_RETENTION = "2s"
MEBIBYTE = 1 << 20


@pytest.fixture(scope="module")
def expiring_cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), retention=SHORT_RETENTION) as running:
        yield running


class Project:
    """A repository of a cluster, and a local one with a pushed `main` and a checked-out `topic`."""

    def __init__(self, git, cluster, path):
        self.git = git
        self.cluster = cluster
        self.path = path
        self.name = cluster.create_repository()
        self.url = cluster.get_url(self.name)
        self.local = git.init(path / "local")
        self.local.commit_files({"README": "kept"})
        self.push("main")
        self.local.run("checkout", "-q", "-b", "topic")

    def push(self, *refspecs):
        self.local.run("push", "-q", self.url, *refspecs)

    def push_file(self, content, branch="topic"):
        """Commits `content` as the file `data`, pushes it and returns the id of its blob."""
        self.local.commit_files({"data": content})
        self.push(f"+HEAD:refs/heads/{branch}")
        return self.local.resolve_revision("HEAD:data")

    def get_fetch_error(self, object_id, node_index=0):
        body = encode_command("fetch", [f"want {object_id}", "done"])
        return request_from_weir(self.cluster.get_url(self.name, node_index), body).error

    def wait_until_expired(self, object_id, node_index=0):
        wait_until(
            lambda: "expired" in self.get_fetch_error(object_id, node_index), f"{object_id} expires"
        )

    def describe(self, node_index=0):
        return self.cluster.nodes[node_index].call_admin("GET", f"repositories/{self.name}")

    def collect_garbage(self, node_index=0):
        return self.cluster.nodes[node_index].call_admin("POST", f"repositories/{self.name}/gc")

    def list_segment_directories(self):
        directory = f"repositories/{self.describe()['id']}/segments"
        return [node.data_dir / directory for node in self.cluster.nodes]

    def get_largest_disk_use(self):
        """Returns the most bytes of segment files that one node has for this repository."""
        directories = self.list_segment_directories()
        while True:
            try:
                return max(
                    sum(path.stat().st_size for path in directory.glob("*"))
                    for directory in directories
                )
            except FileNotFoundError:  # A node removed a file during the listing.
                continue

    def clone_and_check(self, node_index=0):
        url = self.cluster.get_url(self.name, node_index)
        clone = self.git.clone(url, self.path / f"clone-{node_index}", "--mirror")
        clone.run("fsck", "--full")
        return clone


@pytest.fixture
def project(git, expiring_cluster, tmp_path):
    return Project(git, expiring_cluster, tmp_path)


def hold_push(project, old_value, new_value, ref, known_commit):
    revisions = f"{new_value}\n^{known_commit}\n"
    pack = project.local.run("pack-objects", "--revs", "--stdout", stdin=revisions, binary=True)
    return HeldPush(project.url, encode_push([(old_value, new_value, ref)], pack.stdout))


def make_content(size, seed=0):
    return random.Random(seed).randbytes(size)


def test_unreachable_objects_expire_and_their_space_is_returned(project):
    blob = project.push_file(make_content(MEBIBYTE))
    commit = project.local.resolve_revision()
    partial = project.git.clone(project.url, project.path / "partial", "--filter=blob:none")
    assert project.get_largest_disk_use() > MEBIBYTE

    project.push("+main:topic")

    for node_index in range(3):
        project.wait_until_expired(blob, node_index)
        assert f"object {commit} has expired" in project.get_fetch_error(commit, node_index)
        assert "not our ref" in project.get_fetch_error("12" * 20, node_index)
    assert f"object {blob} has expired" in partial.run("show", blob, check=False).stderr
    wait_until(lambda: project.get_largest_disk_use() < MEBIBYTE / 10, "the files are removed")
    assert len(project.clone_and_check().list_objects()) == 3


@pytest.mark.parametrize("command", ["clone", "fetch"])
def test_weir_lists_the_refs_again_when_a_listed_value_expires(project, command):
    path = project.path / "workspace"
    if command == "fetch":
        run_weir("clone", project.url, path)
    blob = project.push_file("discarded")

    def discard_topic():
        project.push("+main:topic")
        for node_index in range(len(project.cluster.nodes)):  # The request may go to any of them.
            project.wait_until_expired(blob, node_index)

    with DelayingProxy(project.cluster, "history-plan", discard_topic) as proxy:
        if command == "clone":
            run_weir("clone", project.url, path, env={"http_proxy": proxy.url})
        else:
            run_weir("fetch", cwd=path, env={"http_proxy": proxy.url})
    topic = run_command(["git", "rev-parse", "origin/topic"], cwd=path).stdout.strip()
    assert topic == project.local.resolve_revision("main")


def test_weir_asks_for_current_plans_while_their_segments_are_replaced(project):
    path = project.path / "workspace"
    with StalePlanProxy(project.cluster, plan_count=6) as proxy:
        run_weir("clone", project.url, path, env={"http_proxy": proxy.url})
    assert (path / "README").read_text() == "kept"


def test_a_planned_slice_is_served_after_compaction_has_replaced_its_segment(
    git, start_cluster, tmp_path
):
    project = Project(git, start_cluster(edges=1), tmp_path)
    nodes = project.cluster.nodes
    is_replaced = threading.Event()

    def replace_segments():
        for number in range(16):
            project.push_file(f"version {number}")
        metric = "weir_compaction_merged_segments_total"
        wait_until(lambda: any(node.get_metric(metric) for node in nodes), "segments are merged")
        for node in nodes:
            wait_until(lambda: node.get_metric("weir_removed_segments_total"), "files are removed")
        is_replaced.set()

    with DelayingProxy(project.cluster, "history-slice", replace_segments) as proxy:
        run_weir("clone", project.url, tmp_path / "workspace", env={"http_proxy": proxy.url})

    assert is_replaced.is_set()
    assert (tmp_path / "workspace/README").read_text() == "kept"
    assert 200 in proxy.received_statuses and 404 not in proxy.received_statuses


def test_an_expired_object_can_be_pushed_again(project):
    blob = project.push_file("revived")
    project.push(":topic")
    project.wait_until_expired(blob)

    project.push("topic")
    assert project.collect_garbage()["deleted_object_count"] == 0

    assert blob in project.clone_and_check(1).list_objects()


def test_a_deleted_delta_base_does_not_take_a_live_blob_with_it(project):
    content = make_content(100_000)
    project.local.commit_files({"data": content + b"Git makes the larger blob the base."})
    project.local.run("checkout", "-q", "-b", "live", "main")
    project.local.commit_files({"data": content})
    project.push("topic", "live")
    assert project.describe()["size_bytes"] < 1.1 * len(content), "one blob is a delta"

    project.push(":topic")
    project.wait_until_expired(project.local.resolve_revision("topic:data"))

    assert project.clone_and_check().run("show", "live:data", binary=True).stdout == content


def test_chunks_live_as_long_as_any_blob_needs_them(project):
    shared = make_content(6 * MEBIBYTE)
    deleted_blob = project.push_file(shared + make_content(6 * MEBIBYTE, seed=1))
    project.local.run("checkout", "-q", "-b", "live", "main")
    project.push_file(shared + b"another ending", "live")

    project.push(":topic")
    project.wait_until_expired(deleted_blob)

    wait_until(lambda: project.get_largest_disk_use() < 7 * MEBIBYTE, "dead chunks are removed")
    content = project.clone_and_check(2).run("show", "live:data", binary=True).stdout
    assert content == shared + b"another ending"


def test_a_push_that_needs_an_object_deleted_meanwhile_fails_cleanly(project):
    blob = project.push_file("needed later")
    parent = project.local.resolve_revision()
    child = project.local.commit_files({"other": "new"})
    push = hold_push(project, ZERO_ID, child, "refs/heads/late", known_commit=parent)

    project.push(":topic")
    project.wait_until_expired(blob)

    assert "ng refs/heads/late" in push.finish()
    assert set(project.git.list_remote_refs(project.url)) == {"refs/heads/main"}
    project.push("topic:late")
    assert blob in project.clone_and_check().list_objects()


def test_pushes_that_race_with_the_sweep_keep_their_objects_or_fail(project):
    """Each commit loses its branch, and is pushed again with no objects at about its expiry."""
    changes = [make_change(b"condemned %d" % index) for index in range(200)]
    commits = {f"refs/heads/late/{index}": change[0].id for index, change in enumerate(changes)}
    creations = [(ZERO_ID, commit, ref) for ref, commit in commits.items()]
    send_push(project.url, creations, encode_pack([item for change in changes for item in change]))

    def delete_and_push(ref):
        generator = random.Random(ref)
        time.sleep(generator.uniform(0, 2))
        send_push(project.url, [(commits[ref], ZERO_ID, ref)], b"")
        time.sleep(generator.uniform(2, 4))
        report = send_push(project.url, [(ZERO_ID, commits[ref], ref)], encode_pack([]))
        return f"ok {ref}" in report

    with ThreadPoolExecutor(len(commits)) as executor:
        pushes = {ref: executor.submit(delete_and_push, ref) for ref in commits}
        while not all(push.done() for push in pushes.values()):
            project.collect_garbage()
    project.collect_garbage()

    accepted = {ref: commits[ref] for ref, push in pushes.items() if push.result()}
    refs = project.git.list_remote_refs(project.url)
    assert {ref: refs[ref] for ref in refs.keys() & commits.keys()} == accepted
    assert set(accepted.values()) <= set(project.clone_and_check().list_objects())


def test_an_independent_push_survives_a_sweep(project):
    commit = project.local.commit_files({"data": "new"})
    push = hold_push(project, ZERO_ID, commit, "refs/heads/topic", known_commit="main")
    project.collect_garbage()
    assert "ok refs/heads/topic" in push.finish()
    assert project.clone_and_check(1).resolve_revision("topic") == commit


def test_the_segment_of_a_rejected_push_is_removed(project):
    commit = project.local.commit_files({"data": make_content(MEBIBYTE)})
    push = hold_push(project, ZERO_ID, commit, "refs/heads/topic", known_commit="main")
    project.push("main:refs/heads/topic")
    assert "ng refs/heads/topic" in push.finish()
    project.collect_garbage()
    wait_until(lambda: project.get_largest_disk_use() < MEBIBYTE / 10, "the segment is removed")


def test_a_lagging_node_serves_a_force_pushed_blob_after_gc(git, start_cluster, tmp_path):
    project = Project(git, start_cluster(), tmp_path)
    lagging = project.cluster.nodes[1]
    lagging.pause()
    wait_until(project.cluster.nodes[0].is_ready, "the other voters have a leader")
    blob = project.push_file("promised")
    commit = git.list_remote_refs(project.url)["refs/heads/topic"]
    project.push("+main:topic")

    result = run_weir("admin", "--url", project.cluster.nodes[0].url, "gc")
    lagging.resume()

    assert "deleted 0 objects" in result.stdout
    lagging.wait_until_ready()
    assert project.get_fetch_error(blob, 1) == ""
    assert project.get_fetch_error(commit, 1) == ""


def test_gc_with_reviving_pushes_and_dying_collectors_keeps_every_closure(
    git, start_cluster, tmp_path
):
    """Pushes keep building on commits that are about to expire, while each leader is killed."""
    project = Project(git, start_cluster(retention="500ms"), tmp_path)
    cluster = project.cluster
    is_finished = threading.Event()

    def push_repeatedly(number):
        generator = random.Random(number)
        local = git.clone(project.path / "local", tmp_path / f"pusher-{number}")
        commits = [local.resolve_revision()]
        while not is_finished.is_set():
            local.run("checkout", "-q", generator.choice(commits[-30:]))
            known_commit = commits[-1] if generator.random() < 0.5 else commits[0]
            commits.append(local.commit_files({f"{generator.randrange(4)}/f": str(len(commits))}))
            url = cluster.get_url(project.name, generator.randrange(3))
            # Setting a ref to an old commit sends no object if the server still has a ref above it.
            refspecs = [f"+HEAD:refs/heads/a{number}", f"+{known_commit}:refs/heads/b{number}"]
            local.run("push", "-q", url, *refspecs, check=False)

    def find_node_that_deleted_objects():
        nodes = [node for node in cluster.nodes if node.get_metric("weir_gc_deleted_objects_total")]
        return nodes[0] if nodes else None

    with ThreadPoolExecutor() as executor:
        pushers = [executor.submit(push_repeatedly, number) for number in range(3)]
        try:
            for _ in range(3):
                wait_until(find_node_that_deleted_objects, "a node deletes objects").restart()
        finally:
            is_finished.set()
        for pusher in pushers:
            pusher.result()

    project.collect_garbage()
    clones = [project.clone_and_check(node_index) for node_index in range(3)]
    [refs] = {clone.get_output("show-ref") for clone in clones}
    assert "refs/heads/a" in refs


def test_tombstones_survive_a_restart(git, start_cluster, tmp_path):
    project = Project(git, start_cluster(voters=1, retention="500ms"), tmp_path)
    blob = project.push_file("deleted")
    project.push(":topic")
    project.wait_until_expired(blob)
    project.cluster.nodes[0].restart()
    # The miss makes the node catch up. Until then it may serve the blob from an older catalog.
    assert "not our ref" in project.get_fetch_error("12" * 20)
    assert "expired" in project.get_fetch_error(blob)


def test_compaction_merges_small_pushes_into_deltas(git, cluster, tmp_path):
    project = Project(git, cluster, tmp_path)
    content = make_content(20_000)
    push_count = 40
    for number in range(push_count):
        project.push_file(content + str(number).encode())

    def is_compacted():
        description = project.describe()
        is_small = description["size_bytes"] < push_count * len(content) / 2
        return is_small and description["segment_count"] < push_count / 2

    wait_until(is_compacted, "the segments are merged")
    assert project.clone_and_check(2).list_objects() == project.local.list_objects()
    wait_until(
        lambda: project.get_largest_disk_use() <= project.describe()["size_bytes"],
        "the replaced files are removed",
    )
