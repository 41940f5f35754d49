"""Good bytes are dropped only for bytes that were checked, and a push repairs a loss."""

import os
import random

import pytest
from support import run_weir, wait_until
from support.damage import damage_entry, find_largest_file, flip_bit, make_repair_commit
from support.listings import list_file_sizes
from support.packs import ZERO_ID, HeldPush, encode_pack, encode_push, make_change
from support.packs import push_change, send_push
from support.users import User
from support.voters import start_new_voter

MEBIBYTE = 1 << 20
MAIN = "refs/heads/main"


class DamagedProject:
    """A repository with one file, of which every voter's copy has the same flipped bit."""

    def __init__(self, git, cluster, path, size):
        self.git = git
        self.cluster = cluster
        self.path = path
        self.name = cluster.create_repository()
        self.url = cluster.get_url(self.name, -1)
        self.content = random.Random(1).randbytes(size)
        source = git.init(path / "source")
        source.commit_files({"art.psd": self.content})
        source.run("push", "-q", self.url, "main")
        run_weir("clone", self.url, path / "workspace", env={"XDG_CACHE_HOME": str(path / "cache")})
        self.workspace = git.open(path / "workspace")
        cluster.nodes[0].wait_for_replication()
        for node in cluster.voters:
            self.segment = find_largest_file(node.list_segment_files())
            flip_bit(self.segment, size // 2)
        for node in cluster.edges:
            node.kill()
            for cached in node.data_dir.glob("*cache*/**/*"):
                if cached.is_file():
                    cached.unlink()
            node.start()

    def count_missing_bytes(self):
        return self.cluster.nodes[0].call_admin("GET", "status")["under_replicated_bytes"]

    def push(self, client, refspec):
        if client == "git":
            self.workspace.run("push", self.url, refspec)
        else:
            run_weir("push", "origin", refspec, cwd=self.workspace.path)

    def check_every_node_serves_all_objects(self):
        for node in self.cluster.nodes:
            url = node.get_repository_url(self.name)
            self.git.clone(url, self.path / node.name, "--mirror").run("fsck", "--full")


@pytest.mark.parametrize("client", ["git", "weir"])
def test_an_edit_does_not_depend_on_an_unnoticed_lost_chunk(git, start_cluster, tmp_path, client):
    project = DamagedProject(git, start_cluster(edges=1), tmp_path, 6 * MEBIBYTE)
    project.workspace.commit_files({"art.psd": project.content + b"edit"})
    project.push(client, "main")

    project.check_every_node_serves_all_objects()
    wait_until(lambda: not project.segment.exists(), "the damaged segment is rewritten")
    wait_until(lambda: project.count_missing_bytes() == 0, "the status shows no damage")


@pytest.mark.parametrize("client", ["git", "weir"])
@pytest.mark.parametrize("voters, size", [(1, 6 * MEBIBYTE), (3, 100_000)])
def test_pushing_a_lost_file_again_repairs_it(git, start_cluster, tmp_path, client, voters, size):
    """Follows "Repair a lost object" of docs/operators/backup.md."""
    project = DamagedProject(git, start_cluster(voters=voters), tmp_path, size)
    for node in project.cluster.voters:
        url = node.get_repository_url(project.name)
        assert git.run("clone", url, tmp_path / "failed", check=False).returncode != 0
    assert project.count_missing_bytes() > 0

    project.push(client, f"{make_repair_commit(project.workspace)}:refs/heads/repair")
    project.push(client, ":refs/heads/repair")

    project.check_every_node_serves_all_objects()
    wait_until(lambda: project.count_missing_bytes() == 0, "the status shows no damage")


@pytest.mark.parametrize("voters", [1, 3])
def test_repair_of_a_delta_base_makes_its_deltas_readable(git, start_cluster, tmp_path, voters):
    cluster = start_cluster(voters=voters)
    url, source = cluster.get_url(cluster.create_repository()), git.init(tmp_path / "source")
    for index in range(4):
        source.commit_files({"text": random.Random(1).randbytes(100_000 + 100 * index)})
    source.run("push", "-q", url, "main")
    User(git, url, tmp_path / "alice", "alice:unused").run_weir("lock", "text")

    def count_missing_bytes():
        return cluster.nodes[0].call_admin("GET", "status")["under_replicated_bytes"]

    def try_clone():
        return git.run("clone", url, tmp_path / "clone", check=False).returncode == 0

    cluster.nodes[0].wait_for_replication()
    cluster.stop()
    for node in cluster.voters:
        segment = find_largest_file(node.list_segment_files())
        assert segment.stat().st_size < 150_000, "the newest version is the only whole one"
        flip_bit(segment, 50_000)
    cluster.start()
    assert not try_clone()
    backup = ["admin", "--url", cluster.nodes[0].url, "backup", "create", tmp_path / "backup"]
    report = run_weir(*backup, check=False).stderr
    assert all(source.resolve_revision(f"main~{age}:text") in report for age in range(4))

    source.run("push", url, f"{make_repair_commit(source)}:refs/heads/repair")
    wait_until(try_clone, "every version is readable")
    git.open(tmp_path / "clone").run("fsck", "--full")
    wait_until(lambda: count_missing_bytes() == 0, "the status shows no damage")


def test_a_segment_is_rewritten_for_damage_in_a_deleted_entry(git, start_cluster, tmp_path):
    cluster = start_cluster(voters=1, retention="1s", settings=["storage.scrub_interval=1s"])
    node, name = cluster.nodes[0], cluster.create_repository()
    source, dead_content = git.init(tmp_path / "source"), random.Random(2).randbytes(2000)
    source.commit_files({"live": random.Random(1).randbytes(2 * MEBIBYTE)})
    source.commit_files({"dead": dead_content})
    source.run("push", cluster.get_url(name), f"HEAD~:{MAIN}", "HEAD:refs/heads/dead")
    source.run("push", cluster.get_url(name), ":dead")
    wait_until(lambda: node.call_admin("GET", f"repositories/{name}")["deleted_bytes"], "a sweep")
    segment = find_largest_file(node.list_segment_files())
    flip_bit(segment, segment.read_bytes().index(dead_content) + 100)

    wait_until(lambda: not segment.exists(), "the damaged segment is rewritten")
    run_weir("admin", "--url", node.url, "backup", "create", tmp_path / "backup")


def test_collection_keeps_the_duplicate_of_a_damaged_chunk(start_cluster):
    cluster = start_cluster(voters=1, retention="1s")
    node, name = cluster.nodes[0], cluster.create_repository()
    url, content = cluster.get_url(name), random.Random(1).randbytes(40 * MEBIBYTE)
    # Neither of two concurrent pushes sees the other's chunks.
    objects = make_change(content)
    held = HeldPush(url, encode_push([(ZERO_ID, objects[0].id, MAIN)], encode_pack(objects)))

    def count_staged_bytes():
        return sum(list_file_sizes(node.data_dir, "repositories/*/segments/staged-*"))

    wait_until(lambda: count_staged_bytes() > 2 * MEBIBYTE, "the first chunks are written")
    push_change(url, "refs/heads/other", content + b"edit")
    segment = find_largest_file(node.list_segment_files())
    intact_bytes = segment.read_bytes()[1000:1100]
    flip_bit(segment, 1050)
    assert f"ok {MAIN}" in held.finish()

    # Only the death of a large blob makes a cycle look at chunks.
    commit, _, blob = push_change(url, "refs/heads/dead", random.Random(2).randbytes(5 * MEBIBYTE))
    send_push(url, [(commit.id, ZERO_ID, "refs/heads/dead")], b"")

    def is_stored(part):
        try:
            return any(part in path.read_bytes() for path in node.list_segment_files())
        except FileNotFoundError:  # A rewrite has replaced a file.
            return is_stored(part)

    def is_dead_blob_erased():
        run_weir("admin", "--url", node.url, "gc", name, "--erase", check=False)
        return not is_stored(blob.content[:100])

    wait_until(is_dead_blob_erased, "a cycle has deleted the unreached chunks")
    assert is_stored(intact_bytes)


def test_a_lost_manifest_stops_only_the_collection_of_chunks(git, start_cluster, tmp_path):
    cluster = start_cluster(voters=1, retention="1s")
    node, name = cluster.nodes[0], cluster.create_repository()
    url, content = cluster.get_url(name), random.Random(1).randbytes(6 * MEBIBYTE)
    push_change(url, MAIN, content)
    manifest_segment, chunk_segment = sorted(node.list_segment_files(), key=os.path.getsize)
    flip_bit(manifest_segment, 20)
    node.restart()
    # Only the death of a large blob makes a cycle look at chunks.
    commit = push_change(url, "refs/heads/dead", random.Random(2).randbytes(5 * MEBIBYTE))[0]
    send_push(url, [(commit.id, ZERO_ID, "refs/heads/dead")], b"")

    wait_until(lambda: node.get_metric("weir_gc_deleted_objects_total") == 3, "a sweep")
    collection = ["admin", "--url", node.url, "gc", name, "--erase"]
    assert "no chunk of a large file was deleted" in run_weir(*collection, check=False).stderr
    assert chunk_segment.exists()

    push_change(url, "refs/heads/repair", content)
    run_weir(*collection)
    assert node.get_metric("weir_gc_deleted_objects_total") > 3
    git.clone(url, tmp_path / "clone").run("fsck", "--full")


def test_a_damaged_segment_does_not_stop_the_merges_of_others(git, start_cluster, tmp_path):
    project = DamagedProject(git, start_cluster(voters=1), tmp_path, 1000)
    for index in range(40):
        push_change(project.url, f"refs/heads/{index}", random.Random(index).randbytes(1500))
    node = project.cluster.nodes[0]
    wait_until(lambda: len(node.list_segment_files()) < 20, "the other segments are merged")


@pytest.mark.parametrize("offset", [-3000, -30, -1])
def test_a_lone_voter_repairs_a_damaged_table(git, start_cluster, tmp_path, offset):
    cluster = start_cluster(voters=1)
    node, url = cluster.nodes[0], cluster.get_url(cluster.create_repository())
    source = git.init(tmp_path / "source")
    source.commit_files({f"file{index}": str(index) for index in range(300)})
    source.run("push", "-q", url, "main")
    git.clone(url, tmp_path / "before")
    node.kill()
    [segment] = node.list_segment_files()
    intact = segment.read_bytes()
    flip_bit(segment, offset)
    node.start()

    git.clone(url, tmp_path / "after").run("fsck", "--full")
    assert segment.read_bytes() == intact


@pytest.mark.parametrize("client, size", [("git", 100_000), ("weir", 6 * MEBIBYTE)])
def test_a_push_repairs_a_loss_that_its_voter_has_not_noticed(
    git, start_cluster, tmp_path, client, size
):
    project = DamagedProject(git, start_cluster(voters=1), tmp_path, size)

    def push_file_again(branch):
        commit = project.workspace.get_output("commit-tree", "-m", branch, "main^{tree}")
        project.push(client, f"{commit}:refs/heads/{branch}")

    flip_bit(project.segment, size // 2)
    push_file_again("intact")
    flip_bit(project.segment, size // 2)
    push_file_again("repair")

    project.cluster.nodes[0].restart()
    project.check_every_node_serves_all_objects()


def test_an_object_is_deleted_only_for_a_checked_copy_when_the_store_is_turned_off(start_project):
    project = start_project(voters=1, cache_size="1GiB", retention="2s")
    project.run_admin("object-store", "enable", "--redundant")
    project.push_file("main")
    wait_until(lambda: project.get_status()["object_store"]["segment_count"], "the upload")
    flip_bit(find_largest_file(project.cluster.nodes[0].list_segment_files()), MEBIBYTE)

    project.run_admin("object-store", "disable")
    wait_until(lambda: not project.list_keys(), "the object is deleted")

    project.clone_and_check()


def test_adding_a_voter_ends_although_an_object_is_lost(git, start_cluster, tmp_path):
    cluster = start_cluster(voters=1)
    project = DamagedProject(git, cluster, tmp_path, 6 * MEBIBYTE)
    voter = start_new_voter(cluster)

    url = cluster.nodes[0].url
    result = run_weir("admin", "--url", url, "member", "add", voter.url, check=False)

    assert result.returncode != 0 and project.segment.stem in result.stderr


def test_live_voters_are_removed_although_an_object_is_lost(git, start_cluster, tmp_path):
    cluster = start_cluster()
    project = DamagedProject(git, cluster, tmp_path, 6 * MEBIBYTE)
    last, *others = cluster.voters
    for node in cluster.voters:
        url = node.get_repository_url(project.name)
        assert git.run("clone", url, tmp_path / "failed", check=False).returncode != 0

    for node in others:
        run_weir("admin", "--url", last.url, "member", "remove", node.name)
        node.kill()

    url = last.get_repository_url(project.name)
    project.workspace.run("push", url, f"{make_repair_commit(project.workspace)}:refs/heads/repair")
    git.clone(url, tmp_path / "clone").run("fsck", "--full")


def test_a_dead_voter_that_may_have_the_last_copy_is_not_removed(git, start_cluster, tmp_path):
    cluster = start_cluster()
    project = DamagedProject(git, cluster, tmp_path, 6 * MEBIBYTE)
    *others, dead = cluster.voters
    dead.kill()
    flip_bit(project.segment, 3 * MEBIBYTE)  # Its copy is intact again.
    for node in others:
        url = node.get_repository_url(project.name)
        assert git.run("clone", url, tmp_path / "failed", check=False).returncode != 0

    result = run_weir("admin", "--url", others[0].url, "member", "remove", dead.name, check=False)

    assert result.returncode != 0 and "may have the last intact copy" in result.stderr
    dead.start()
    wait_until(lambda: project.count_missing_bytes() == 0, "the others repair their copies")
    project.check_every_node_serves_all_objects()


def test_a_lost_commit_is_pushed_again_from_a_shallow_repository(git, start_cluster, tmp_path):
    cluster = start_cluster(voters=1)
    node, url = cluster.nodes[0], cluster.get_url(cluster.create_repository())
    root = push_change(url, MAIN, b"root")[0]
    old_files = set(node.list_segment_files())
    commit = push_change(url, MAIN, b"lost", root.id)[0]
    [segment] = set(node.list_segment_files()) - old_files
    push_change(url, MAIN, b"tip", commit.id)
    clone = git.clone(url, tmp_path / "clone")
    damage_entry(segment, commit)
    node.restart()
    assert git.run("clone", url, tmp_path / "failed", check=False).returncode != 0

    repair = git.init(tmp_path / "repair.git", bare=True)
    repair.run("fetch", "--depth", "1", clone.path.as_uri(), commit.id)
    repair.run("push", url, f"{commit.id}:refs/heads/repair")
    repair.run("push", url, ":refs/heads/repair")

    git.clone(url, tmp_path / "repaired").run("fsck", "--full")


def test_a_cached_object_does_not_hide_its_damaged_entry_from_a_push(git, start_cluster, tmp_path):
    cluster = start_cluster(voters=1)
    node, url = cluster.nodes[0], cluster.get_url(cluster.create_repository())
    commit, tree, blob = push_change(url, MAIN, b"content")
    [segment] = node.list_segment_files()
    push_change(url, "refs/heads/cached", blob.content)  # The comparison caches the tree.
    damage_entry(segment, tree)

    push_change(url, MAIN, blob.content, commit.id)

    node.restart()
    clone = git.clone(url, tmp_path / "clone", "--mirror")
    assert clone.get_output("ls-tree", "--name-only", tree.id) == "file"


def test_the_last_voter_checks_its_copies_before_the_other_leaves(git, start_cluster, tmp_path):
    cluster = start_cluster()
    (last, *others), url = cluster.voters, cluster.get_url(cluster.create_repository())
    push_change(url, MAIN, random.Random(1).randbytes(6 * MEBIBYTE))
    run_weir("admin", "--url", last.url, "member", "remove", others[0].name)
    flip_bit(find_largest_file(last.list_segment_files()), MEBIBYTE)

    run_weir("admin", "--url", others[1].url, "member", "remove", others[1].name)
    for node in others:
        node.kill()

    git.clone(url, tmp_path / "clone").run("fsck", "--full")


@pytest.mark.parametrize("client", ["git", "weir"])
@pytest.mark.parametrize("is_edit", [False, True])
def test_a_cached_block_does_not_hide_a_loss_in_the_store_from_a_push(
    start_project, tmp_path, client, is_edit
):
    project = start_project(voters=1, cache_size="16MiB")
    node, url = project.cluster.nodes[0], project.cluster.get_url(project.name)
    content = project.offload_file()[2].content
    run_weir("clone", url, tmp_path / "workspace", env={"XDG_CACHE_HOME": str(tmp_path / "cache")})
    workspace = project.git.open(tmp_path / "workspace")
    [key] = project.list_keys()
    project.proxy.store.send_request("DELETE", f"/{key}")

    if is_edit:
        workspace.commit_files({"file": content + b"edit"})
    commit = workspace.get_output("commit-tree", "-m", "again", "HEAD^{tree}")
    if client == "git":
        workspace.run("push", url, f"{commit}:refs/heads/again")
    else:
        run_weir("push", "origin", f"{commit}:refs/heads/again", cwd=workspace.path)

    node.stop()
    project.clear_store_caches()
    options = ["--single-branch", "--branch", "again"]
    project.git.clone(url, tmp_path / "clone", *options).run("fsck", "--full")


@pytest.mark.parametrize("target", ["main", "HEAD:refs/submit/main"], ids=["push", "submit"])
def test_a_push_adds_no_path_for_a_file_that_is_known_to_be_lost(
    git, start_cluster, tmp_path, target
):
    project = DamagedProject(git, start_cluster(voters=1), tmp_path, 100_000)
    assert git.run("clone", project.url, tmp_path / "failed", check=False).returncode != 0
    workspace = project.workspace
    workspace.commit_files({"other": "The lost file is only inherited."})
    workspace.run("push", project.url, "main")

    workspace.run("mv", "art.psd", "renamed.psd")
    workspace.run("commit", "-m", "Rename")
    refusal = workspace.run("push", project.url, target, check=False)
    assert refusal.returncode != 0 and "'renamed.psd', but the cluster has lost" in refusal.stderr

    workspace.run("push", project.url, f"{make_repair_commit(workspace)}:refs/heads/repair")
    workspace.run("push", project.url, target)
    project.check_every_node_serves_all_objects()


def test_a_new_voter_copies_the_intact_entries_of_a_damaged_segment(git, start_cluster, tmp_path):
    cluster = start_cluster(voters=1)
    project = DamagedProject(git, cluster, tmp_path, 6 * MEBIBYTE)
    old_voter, voter = cluster.nodes[0], start_new_voter(cluster)
    run_weir("admin", "--url", old_voter.url, "member", "add", voter.url, check=False)

    [copy] = [path for path in voter.list_segment_files() if path.name == project.segment.name]
    for offset in range(1000, 6 * MEBIBYTE, 2 * MEBIBYTE):
        assert project.content[offset:][:32] in copy.read_bytes()

    # The old voter's damage is now unknown to it. The new one must still know of its own.
    cluster.stop()
    for node in cluster.voters:
        node.start(wait=False)
    voter.wait_until_ready()
    assert voter.get_metric("weir_missing_segment_bytes") > 0

    project.push("git", f"{make_repair_commit(project.workspace)}:refs/heads/repair")
    project.check_every_node_serves_all_objects()
    wait_until(lambda: project.count_missing_bytes() == 0, "the status shows no damage")
    wait_until(lambda: not list(copy.parent.glob(f"{copy.stem}.*")), "its files are removed")


def lose_history_object(cluster, name, ref, kind):
    """Pushes two commits, and returns the second and a function that damages it or its tree."""
    node, url = cluster.nodes[0], cluster.get_url(name)
    first = push_change(url, ref, b"first")
    old_files = set(node.list_segment_files())
    second = push_change(url, ref, b"second", first[0].id)
    [segment] = set(node.list_segment_files()) - old_files
    return second[0], lambda: damage_entry(segment, second[["commit", "tree"].index(kind)])


@pytest.mark.parametrize("kind", ["commit", "tree"])
def test_lost_history_fails_only_its_own_collection_until_the_repair(
    git, start_cluster, tmp_path, kind
):
    cluster = start_cluster(voters=1)
    node = cluster.nodes[0]
    name, other_name = cluster.create_repository(), cluster.create_repository()
    url, admin = cluster.get_url(name), ["admin", "--url", node.url]
    commit, damage = lose_history_object(cluster, name, MAIN, kind)
    clone = git.clone(url, tmp_path / "clone")
    damage()
    node.restart()

    assert run_weir(*admin, "gc", name, check=False).returncode != 0
    run_weir(*admin, "gc", other_name)
    assert f"garbage collection of {name} failed" in run_weir(*admin, "status").stdout

    if kind == "commit":  # It is the value of a ref.
        run_weir(*admin, "ref", "restore", name, "main")
        clone.run("push", url, "main")
    else:
        clone.run("push", url, f"{make_repair_commit(clone)}:refs/heads/repair")
    run_weir(*admin, "gc", name)
    assert "garbage collection" not in run_weir(*admin, "status").stdout
    assert git.clone(url, tmp_path / "repaired").resolve_revision() == commit.id


@pytest.mark.parametrize("kind", ["commit", "tree"])
def test_lost_history_of_main_does_not_fail_a_push_of_unrelated_history(
    git, start_cluster, tmp_path, kind
):
    cluster = start_cluster(voters=1)
    name = cluster.create_repository()
    url, source = cluster.get_url(name), git.init(tmp_path / "source")
    lose_history_object(cluster, name, MAIN, kind)[1]()
    cluster.nodes[0].restart()
    assert git.run("clone", url, tmp_path / "failed", check=False).returncode != 0

    source.commit_files({"unrelated": "content"})
    source.run("push", url, "main:unrelated")
    source.run("push", url, ":unrelated")

    assert list(git.list_remote_refs(url)) == [MAIN]


@pytest.mark.parametrize("kind", ["commit", "tree"])
def test_lost_history_that_has_expired_is_collected(start_cluster, kind):
    cluster = start_cluster(voters=1, retention="1s")
    node, name = cluster.nodes[0], cluster.create_repository()
    push_change(cluster.get_url(name), MAIN, b"main")
    commit, damage = lose_history_object(cluster, name, "refs/heads/dead", kind)
    damage()
    node.restart()

    send_push(cluster.get_url(name), [(commit.id, ZERO_ID, "refs/heads/dead")], b"")

    wait_until(lambda: node.get_metric("weir_gc_deleted_objects_total") == 6, "a sweep")
    wait_until(lambda: not node.get_metric("weir_missing_segment_bytes"), "the damage is gone")
