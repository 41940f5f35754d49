"""The native protocol on real processes: slices, deltas, their caches, failover and bad input."""

import json
import random

import pytest
from support import run_weir, wait_until

FILE_COUNT = 1500
BUILT_RECORDS = "weir_native_records_built_total"
EXAMINED_MOVES = "weir_native_tip_moves_total"
LOADED_BYTES = "weir_bundle_loaded_bytes_total"


def make_text(index, version):
    generator = random.Random(index)
    lines = [f"value_{generator.getrandbits(64):x} = {line}\n" for line in range(150)]
    lines[index % 150] = f"version {version}\n"
    return "".join(lines)


def make_files(version, indexes=range(FILE_COUNT)):
    return {
        f"area{index % 3}/module{index % 40}/file{index}.txt": make_text(index, version)
        for index in indexes
    }


@pytest.fixture(scope="module")
def source(git, tmp_path_factory):
    """Tags `old` and `near` differ in five files; `merge` changes every file."""
    repository = git.init(tmp_path_factory.mktemp("source"))
    for tag, files in [
        ("old", make_files(0)),
        ("near", make_files(1, range(5))),
        ("merge", make_files(2)),
    ]:
        repository.commit_files(files)
        repository.run("tag", tag)
    return repository


def publish(source, cluster, branch_tag="merge"):
    url = cluster.get_url(cluster.create_repository())
    source.run("push", "-q", url, f"{branch_tag}:refs/heads/main", "refs/tags/*")
    return url


def clone_at(git, source, url, path, tag, *options):
    run_weir("clone", url, path, "--revision", source.resolve_revision(tag), *options)
    return git.open(path)


def sync_to_merge(source, workspace, directories=("area0", "area1", "area2")):
    """Syncs, checks the files and the packs, and returns the transfer statistics."""
    result = run_weir("sync", source.resolve_revision("merge"), "--json", cwd=workspace.path)
    for name, content in make_files(2).items():
        if name.startswith(directories):
            assert (workspace.path / name).read_text() == content
    for index in workspace.path.glob(".git/objects/pack/*.idx"):
        workspace.run("verify-pack", index)
    return json.loads(result.stdout)["transfer"]


def sum_metric(cluster, name):
    return sum(node.get_metric(name) for node in cluster.nodes)


def test_edited_text_travels_as_deltas_in_few_requests(git, cluster, source, tmp_path):
    workspace = clone_at(git, source, publish(source, cluster), tmp_path / "workspace", "old")
    transfer = sync_to_merge(source, workspace)
    content_bytes = sum(map(len, make_files(2).values()))
    assert transfer["received_bytes"] < content_bytes / 15
    assert transfer["requests"] < 40
    # An id in a tree and one in a record take 40 bytes. A separate record would add 35.
    assert transfer["received_bytes"] < FILE_COUNT * 70


def test_other_bases_and_profiles_reuse_the_records(git, start_cluster, source, tmp_path):
    cluster = start_cluster(voters=1)
    url = publish(source, cluster)
    sparse_file = tmp_path / "sparse"
    sparse_file.write_text("area1\n")
    first = clone_at(git, source, url, tmp_path / "first", "old")
    other_base = clone_at(git, source, url, tmp_path / "other_base", "near")
    sparse = clone_at(git, source, url, tmp_path / "area1", "old", "--sparse-file", sparse_file)
    built_count = sum_metric(cluster, BUILT_RECORDS)

    sync_to_merge(source, first)
    assert sum_metric(cluster, BUILT_RECORDS) == built_count + FILE_COUNT
    sync_to_merge(source, other_base)
    sync_to_merge(source, sparse, ("area1",))
    assert sum_metric(cluster, BUILT_RECORDS) == built_count + FILE_COUNT


def test_edges_get_deltas_from_upstream(git, start_cluster, source, tmp_path):
    cluster = start_cluster(voters=1, edges=2)
    url = publish(source, cluster).replace(cluster.voters[0].url, cluster.edges[0].url)
    workspace = clone_at(git, source, url, tmp_path / "workspace", "old")
    # Without remembered distances, a small sync stays with the edge in its URL.
    (workspace.path / ".git" / "weir" / "nodes").unlink()
    built_count = sum(edge.get_metric(BUILT_RECORDS) for edge in cluster.edges)
    sync_to_merge(source, workspace)
    # An edge builds a record itself only after its sources have timed out.
    assert sum(edge.get_metric(BUILT_RECORDS) for edge in cluster.edges) - built_count < 100
    assert sum(edge.get_metric(LOADED_BYTES, source="voter") for edge in cluster.edges) > 0


def test_an_edge_fetches_a_large_move_before_its_clients_ask(git, start_cluster, source, tmp_path):
    cluster = start_cluster(voters=1, edges=1)
    name, edge = cluster.create_repository(), cluster.edges[0]
    source.run("push", "-q", cluster.get_url(name), "old:refs/heads/main")
    # An edge prepares a move only from a tip that it has seen.
    wait_until(lambda: edge.get_metric(EXAMINED_MOVES) == 1, "the edge has seen the old tip")
    workspace = clone_at(git, source, edge.get_repository_url(name), tmp_path / "workspace", "old")
    old_bytes = edge.get_metric(LOADED_BYTES)
    source.run("push", "-q", cluster.get_url(name), "merge:refs/heads/main")
    wait_until(lambda: edge.get_metric(EXAMINED_MOVES) == 2, "the edge has prepared the move")
    loaded_bytes = edge.get_metric(LOADED_BYTES)
    sync_to_merge(source, workspace)
    assert old_bytes < loaded_bytes == edge.get_metric(LOADED_BYTES)
    assert "prepare" not in cluster.read_logs()


def test_the_merge_of_a_large_branch_is_prepared_on_every_voter(
    git, start_cluster, source, tmp_path
):
    cluster = start_cluster()
    url = cluster.get_url(cluster.create_repository())
    source.run("push", "-q", url, "near:refs/heads/main")
    workspace = clone_at(git, source, url, tmp_path / "workspace", "near")
    expected_count = sum_metric(cluster, BUILT_RECORDS) + 3 * FILE_COUNT
    source.run("push", "-q", url, "merge:refs/heads/topic")
    wait_until(lambda: sum_metric(cluster, BUILT_RECORDS) >= expected_count, "records are built")
    source.run("push", "-q", url, "merge:refs/heads/main")
    sync_to_merge(source, workspace)
    assert sum_metric(cluster, BUILT_RECORDS) == expected_count


def test_a_voter_prepares_no_move_of_the_default_branch(start_cluster, source):
    cluster = start_cluster(voters=1)
    url = cluster.get_url(cluster.create_repository())
    for refspec in ("old:refs/heads/main", "merge:refs/heads/main", "merge:refs/heads/topic"):
        source.run("push", "-q", url, refspec)
    wait_until(lambda: sum_metric(cluster, EXAMINED_MOVES) == 1, "the last push is examined")
    assert sum_metric(cluster, BUILT_RECORDS) == 0


@pytest.mark.parametrize("object_format", ["sha1", "sha256"])
def test_the_trees_of_a_large_commit_travel_as_deltas(git, cluster, tmp_path, object_format):
    def make_tree(version, directories, names):
        paths = [f"d{directory}/{name}" for directory in directories for name in names]
        return {path: f"{path} {version}" for path in paths}

    source = git.init(tmp_path / "source", object_format)
    url = cluster.get_url(cluster.create_repository(object_format=object_format))
    source.commit_files(make_tree(0, range(300), range(20)))
    source.run("push", "-q", url, "main")
    (tmp_path / "sparse").write_text("d0\n")
    run_weir("clone", url, tmp_path / "workspace", "--sparse-file", tmp_path / "sparse")
    # Some bases arrive in the same fetch, and one tree is both a base and a result.
    source.commit_files(make_tree(1, range(10), [0]))
    source.run("mv", "d1", "moved")
    source.commit_files(make_tree(2, range(300), [1]))
    source.run("push", "-q", url, "main")

    workspace = git.open(tmp_path / "workspace")
    result = json.loads(run_weir("fetch", "--json", cwd=workspace.path).stdout)
    id_bytes = 300 * 20 * len(source.resolve_revision()) // 2
    assert result["transfer"]["received_bytes"] < id_bytes / 3
    listing = ["rev-list", "--objects", "--no-object-names", "--filter=blob:none", "main"]
    assert set(source.get_output(*listing).split()) <= workspace.list_objects()
    workspace.run("fsck")


def test_tree_edits_cost_one_id_for_each_file_and_older_clients_get_slices(git, cluster, tmp_path):
    file_count, id_size, history_kind = 9000, 20, 0
    source = git.init(tmp_path / "source")
    name = cluster.create_repository()
    commits = []
    for version in range(2):
        paths = (f"a{index // 100}/b{index % 100}/file" for index in range(file_count))
        source.commit_files({path: f"{path} {version}" for path in paths})
        source.run("push", "-q", cluster.get_url(name), "main")
        commits.append(bytes.fromhex(source.resolve_revision()))
        if version == 0:
            (tmp_path / "sparse").write_text("a0\n")
            options = ["--sparse-file", tmp_path / "sparse"]
            run_weir("clone", cluster.get_url(name), tmp_path / "workspace", *options)

    workspace = git.open(tmp_path / "workspace")
    result = json.loads(run_weir("fetch", "--json", cwd=workspace.path).stdout)
    assert result["transfer"]["received_bytes"] < file_count * (id_size + 4)
    listing = ["rev-list", "--objects", "--no-object-names", "--filter=blob:none", "main"]
    assert set(source.get_output(*listing).split()) <= workspace.list_objects()
    workspace.run("fsck")

    body = b"\1\1\1" + commits[1] + b"\1" + commits[0] + b"\x09blob:none\1"
    plan = cluster.nodes[0].send_request("POST", f"/{name}.git/weir/v1/history-plan", body=body)
    # An empty list of large blobs and the checksum follow the kind of the last slice.
    assert plan.body[-10] == history_kind


def test_a_cache_smaller_than_a_checkout_gives_the_same_files(git, start_cluster, source, tmp_path):
    cluster = start_cluster(voters=1, settings=["cache.slices=64k"])
    sync_to_merge(source, clone_at(git, source, publish(source, cluster), tmp_path / "w", "old"))


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_sync_survives_the_loss_of_the_node_in_the_url(git, start_cluster, source, tmp_path, fault):
    cluster = start_cluster(edges=1)
    workspace = clone_at(git, source, publish(source, cluster), tmp_path / "workspace", "old")
    getattr(cluster.nodes[0], fault)()
    sync_to_merge(source, workspace)


def test_sync_from_a_commit_that_the_cluster_does_not_know(git, cluster, source, tmp_path):
    workspace = clone_at(git, source, publish(source, cluster), tmp_path / "workspace", "old")
    workspace.commit_files(make_files("local", range(20)))
    transfer = sync_to_merge(source, workspace)
    assert transfer["received_bytes"] < sum(map(len, make_files(2).values())) / 10


@pytest.mark.parametrize(
    ("method", "endpoint", "body", "status", "text"),
    [
        ("POST", "refs", b"\x09", 400, "version"),
        ("POST", "history-plan", b"\x01\x01\x00\x00\x04junk\x00", 400, "junk"),
        ("POST", "history-plan", b"\x01\x02\x00\x00\x00\x00", 400, "sha256"),
        ("POST", "history-plan", b"\x01\x01\x01" + b"a" * 20 + b"\x00" * 3, 404, "61" * 20),
        ("POST", "bundle-plan", b"\x0a\x19\1\1" + b"a" * 20 + b"\0\0\1", 404, "61" * 20),
        ("POST", "objects", b"\x01\x01\x05", 400, "objects request"),
        ("GET", "history-slice/zz", None, 400, "zz"),
        ("GET", "history-slice/" + "ab" * 16 + "010001", None, 404, "ab" * 16),
        ("GET", "bundle-piece/0107", None, 400, "key of a bundle"),
        ("GET", "blob/" + "a" * 40, None, 404, "a" * 40),
    ],
)
def test_bad_requests_get_clear_errors(cluster, repository, method, endpoint, body, status, text):
    path = f"/{repository}.git/weir/v1/{endpoint}"
    response = cluster.nodes[0].send_request(method, path, body=body)
    assert (response.status, text in response.text) == (status, True), response.text
