"""Bundles on real nodes: their content against Git's, their sharing, and their loss."""

import dataclasses
import functools
import json
import random
import shutil

import pytest
from support import run_weir, wait_until
from support.bundles import BundleClient, apply_delta, make_single_blob_key, parse_piece
from support.damage import damage_entry, flip_bit
from support.listings import list_file_sizes
from support.metering_proxy import ScriptedProxy
from support.packs import ZERO_ID, GitObject, encode_pack, make_commit, make_tree, send_push
from support.random_history import generate_history
from support.relay_proxy import CREDENTIALS, RelayProxy
from support.releases import needs_release, run_release_weir, use_release

FILE_COUNT = 1200
LOADED_BYTES = "weir_bundle_loaded_bytes_total"
BUILT_PIECES = "weir_bundle_build_seconds_count"
BUILT_RECORDS = "weir_native_records_built_total"


def make_files(version, indexes=range(FILE_COUNT)):
    def make_content(index):
        return random.Random(index).randbytes(20_000) + f"version {version}".encode()

    return {f"area{index % 3}/module{index % 40}/{index}": make_content(index) for index in indexes}


def make_art(version):
    return {"art": random.Random(0).randbytes(300_000) + str(version).encode()}


@pytest.fixture(scope="module")
def source(git, tmp_path_factory):
    """Nine small commits follow the root. `merge` changes every file, and `moved` a few."""
    repository = git.init(tmp_path_factory.mktemp("source"))
    repository.commit_files(make_files(0) | make_art(0))
    for version in range(1, 10):
        repository.commit_files(make_files(version, range(version, 12)) | make_art(version))
    repository.run("tag", "old")
    repository.commit_files(make_files(10) | make_art(10))
    repository.run("tag", "merge")
    repository.run("checkout", "-q", "--detach", "old")
    repository.commit_files({f"area{index}/module{index}/new": "new" for index in range(3)})
    repository.run("tag", "moved")
    return repository


def publish(source, cluster, *refspecs):
    """Returns a client for each node."""
    name = cluster.create_repository()
    source.run("push", "-q", cluster.get_url(name), *(refspecs or ["merge:refs/heads/main"]))
    return [BundleClient(source, node, name) for node in cluster.nodes]


def sum_metric(cluster, name, **labels):
    return sum(node.get_metric(name, **labels) for node in cluster.nodes)


def list_piece_files(node):
    return sorted(node.data_dir.glob("bundles/*"))


@pytest.mark.parametrize("object_format", ["sha1", "sha256"])
def test_random_moves_give_the_blobs_of_git(git, cluster, tmp_path, object_format):
    source = git.init(tmp_path / "source", object_format, bare=True)
    commits = generate_history(source, seed=7, commit_count=300).commits
    name = cluster.create_repository(object_format=object_format)
    source.run("push", "-q", cluster.get_url(name), "refs/heads/*")
    directories = source.get_output("ls-tree", "-rdz", "--name-only", "main").split("\0")[:-1]
    generator = random.Random(1)
    for index in range(30):
        client = BundleClient(source, cluster.nodes[index % 3], name)
        base, target = generator.sample(commits, 2)
        cone = generator.sample(directories, 2) if index % 2 else None
        client.check_move(None if index % 5 == 0 else base, target, cone)


def test_every_piece_is_built_once_whatever_the_base_and_the_node(start_cluster, source):
    cluster = start_cluster(edges=2)
    clients = publish(source, cluster)
    plans = [client.check_move(f"old~{age}", "merge") for age, client in enumerate(clients)]
    merge_keys = set(plans[0].keys)
    assert len(merge_keys) > 1 and all(merge_keys <= set(plan.keys) for plan in plans)
    keys = {key for plan in plans for key in plan.keys}
    assert sum_metric(cluster, BUILT_PIECES) == len(keys)
    assert all(edge.get_metric(LOADED_BYTES, source="build") == 0 for edge in cluster.edges)


def test_a_plan_builds_no_piece_that_it_does_not_inline(start_cluster, source):
    client = publish(source, start_cluster(voters=1))[0]
    assert client.request_plan("old", "merge").keys
    assert client.node.get_metric(BUILT_PIECES) == 0


def test_a_snapshot_serves_until_its_intervals_are_a_tenth_of_it(git, cluster, tmp_path):
    source = git.init(tmp_path / "source")
    source.commit_files({f"file{index}": "0" for index in range(FILE_COUNT)})
    versions = [source.commit_files({f"file{index}": "1"}) for index in range(3)]
    versions.append(source.commit_files({f"file{index}": "2" for index in range(200)}))
    versions += [source.commit_files({f"file{index}": "3"}) for index in range(3)]
    client = publish(source, cluster, "main")[0]
    limit = FILE_COUNT * 5 // 4
    keys = [client.check_move(None, commit, max_blob_count=limit).keys[0] for commit in versions]
    assert set(keys[:3]) == {keys[0]} and set(keys[3:]) == {keys[3]} != {keys[0]}


def test_the_smallest_pieces_come_with_the_plan(cluster, source):
    client = publish(source, cluster)[0]
    for _ in ("built", "stored"):
        plan = client.check_move("old~4", "merge", max_inlined_bytes=200_000)
        assert list(plan.inlined_by_key) == plan.keys[:3]


def test_a_voter_builds_the_small_pieces_that_it_inlines(start_cluster, source):
    cluster = start_cluster(edges=1)
    for client in publish(source, cluster):
        plan = client.request_plan("old~4", "merge", max_inlined_bytes=200_000)
        assert len(plan.inlined_by_key) == 3
    assert [voter.get_metric(BUILT_PIECES) for voter in cluster.voters] == [3, 3, 3]
    assert cluster.edges[0].get_metric(BUILT_PIECES) == 0


def test_a_move_whose_shared_bundles_are_too_large_gets_one_of_its_own(cluster, source):
    client = publish(source, cluster)[0]
    assert len(client.check_move("old~8", "old~2").keys) == 4
    assert len(client.check_move("old~8", "old~2", max_blob_count=11).keys) == 1


def test_an_excluded_blob_is_a_piece_of_its_own(cluster, source):
    client = publish(source, cluster)[0]
    base_id, blob_id = source.resolve_revision("old~9:art"), source.resolve_revision("merge:art")
    assert blob_id in client.check_move("old~9", "merge").excluded_ids
    piece = client.send_piece_request(make_single_blob_key(blob_id, base_id)).body
    [(_, used_base_id, delta)] = parse_piece(piece)
    assert used_base_id == base_id and apply_delta(make_art(0)["art"], delta) == make_art(10)["art"]


def test_a_list_of_blobs_joins_their_pieces(cluster, source):
    client = publish(source, cluster)[0]
    ids = [source.resolve_revision(f"old~{age}:art") for age in range(3)]
    keys = [make_single_blob_key(ids[0], ids[1]), make_single_blob_key(ids[2])]

    def send_list(members):
        blobs = b"".join(key[1:] for key in members)
        return client.send_piece_request(bytes([4, len(members)]) + blobs)

    joined = send_list(keys).body
    first, second = (client.send_piece_request(key).body for key in keys)
    assert joined == first + second[2:] == send_list(keys).body
    assert "the limit is" in send_list(keys * 15).text
    assert send_list([keys[0], make_single_blob_key("12" * 20)]).status == 404


def test_a_distant_client_asks_for_several_excluded_blobs_at_once(git, cluster, tmp_path):
    source = git.init(tmp_path / "source")
    art = {f"art{index}": random.Random(index).randbytes(300_000) for index in range(64)}
    source.commit_files(make_files(0, range(100)) | art)
    client = publish(source, cluster, "main")[0]
    url, path = client.node.get_repository_url(client.name), tmp_path / "workspace"
    with RelayProxy(cluster, delay_seconds=0.03) as proxy:
        environment = {"http_proxy": f"http://{CREDENTIALS}@{proxy.address}"}
        result = run_weir("clone", "--json", url, path, env=environment)
    assert all((path / name).read_bytes() == content for name, content in art.items())
    assert json.loads(result.stdout)["transfer"]["requests"] < len(art) / 2


def test_malformed_and_foreign_keys_are_refused(cluster, source):
    client = publish(source, cluster)[0]
    key = client.check_move("old", "merge").keys[0]
    commit_key = make_single_blob_key(source.resolve_revision("old"))
    for malformed in [b"\x09", key[:-1], key + b"\0", key[:-1] + b"\x7f", commit_key]:
        assert client.send_piece_request(malformed).status == 400
    other = dataclasses.replace(client, name=cluster.create_repository())
    assert other.send_piece_request(key).status == 404
    assert other.send_plan_request("old", "merge").status == 404


def test_lost_and_damaged_pieces_return_with_the_same_bytes(start_cluster, source):
    client = publish(source, start_cluster(voters=1))[0]
    node = client.node
    plan = client.request_plan("old", "merge")
    pieces = client.download_pieces(plan)
    node.restart()
    assert client.check_move("old", "merge") == plan and node.get_metric(BUILT_PIECES) == 0
    damaged, removed, *_ = list_piece_files(node)
    flip_bit(damaged, 100)
    removed.unlink()
    assert client.download_pieces(plan) == pieces
    assert node.get_metric(BUILT_PIECES) == node.get_metric("weir_bundle_damaged_pieces_total") == 2
    shutil.rmtree(node.data_dir / "bundles")
    assert client.download_pieces(plan) == pieces
    assert len(list_piece_files(node)) == len(plan.keys)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_the_loss_of_a_builder_costs_only_time(start_cluster, source, fault):
    cluster = start_cluster(edges=1)
    _, *clients = publish(source, cluster)
    cluster.nodes[1].wait_for_replication()
    getattr(cluster.nodes[0], fault)()
    for client in clients:
        client.check_move(None, "merge")


def test_a_small_store_stays_within_its_bound(start_cluster, source):
    client = publish(source, start_cluster(voters=1, settings=["cache.bundle_disk=12MiB"]))[0]
    client.check_move(None, "old")
    assert 0 < sum(list_file_sizes(client.node.data_dir, "bundles/*")) <= 12 << 20


def test_stored_pieces_need_no_memory_cache(start_cluster, source):
    cluster = start_cluster(voters=1, settings=["cache.slices=64k"])
    client = publish(source, cluster)[0]
    for _ in range(2):
        client.check_move("old", "merge")
    assert sum_metric(cluster, BUILT_RECORDS) == FILE_COUNT


def test_a_large_branch_is_built_at_its_push_and_reused_by_its_merge(start_cluster, source):
    cluster = start_cluster()
    client = publish(source, cluster, "moved:refs/heads/main")[0]
    url = cluster.get_url(client.name)
    source.run("push", "-q", url, "merge:refs/heads/topic")
    wait_until(lambda: sum_metric(cluster, "weir_native_tip_moves_total") == 3, "it is prepared")
    piece_count = sum_metric(cluster, BUILT_PIECES)
    record_count = sum_metric(cluster, BUILT_RECORDS)
    # The file `art` is one more piece.
    assert len(client.check_move("old", "merge").keys) + 1 == piece_count
    assert sum_metric(cluster, BUILT_PIECES) == piece_count

    tree = source.get_output("merge-tree", "--write-tree", "moved", "merge")
    commit = source.get_output("commit-tree", tree, "-p", "moved", "-p", "merge", "-m", "Merge")
    source.run("push", "-q", url, f"{commit}:refs/heads/main")
    client.check_move("moved", commit)
    assert sum_metric(cluster, BUILT_RECORDS) == record_count


def test_the_pieces_of_expired_and_deleted_content_are_removed(start_cluster, source):
    cluster = start_cluster(voters=1, edges=1, retention="2s")
    clients = publish(source, cluster, "old:refs/heads/main", "merge:refs/tags/secret")
    name, admin = clients[0].name, ["admin", "--url", cluster.nodes[0].url]
    for client in clients:
        kept = client.check_move("old~1", "old")
        expiring = client.check_move("old", "merge")

    def count_pieces():
        return {len(list_piece_files(node)) for node in cluster.nodes}

    def try_erase():
        run_weir(*admin, "gc", name, "--erase", check=False)
        return count_pieces() == {len(kept.keys)}

    source.run("push", "-q", cluster.get_url(name), ":refs/tags/secret")
    wait_until(try_erase, "only the pieces of main remain")
    for client in clients:
        assert {client.send_piece_request(key).status for key in expiring.keys} == {410}
        client.check_move("old~1", "old")
    cluster.nodes[0].call_admin("DELETE", f"repositories/{name}")
    wait_until(lambda: count_pieces() == {0}, "no piece remains")


def sync_to_merge(source, workspace, run=run_weir):
    """Returns the statistics of the transfer."""
    result = run("sync", source.resolve_revision("merge"), "--json", cwd=workspace.path)
    assert workspace.resolve_revision() == source.resolve_revision("merge")
    for path, content in (make_files(10) | make_art(10)).items():
        assert (workspace.path / path).read_bytes() == content
    workspace.run("fsck")
    return json.loads(result.stdout)["transfer"]


def clone_at(git, source, client, path, revision, *options, run=run_weir):
    url = client.node.get_repository_url(client.name)
    run("clone", url, path, "--revision", source.resolve_revision(revision), *options)
    return git.open(path)


@pytest.mark.parametrize("keeps_blobs", ["true", "false"])
def test_a_sync_applies_chains_and_asks_for_nothing_by_id(
    git, cluster, source, tmp_path, keeps_blobs
):
    client = publish(source, cluster)[0]
    workspace = clone_at(git, source, client, tmp_path / "workspace", "old~8")
    workspace.run("config", "weir.keepBlobs", keeps_blobs)
    endpoints = []

    def record_endpoint(request, forward):
        endpoints.append(request.path.split("/v1/")[-1].split("/")[0])
        return forward()

    with ScriptedProxy(cluster, record_endpoint) as proxy:
        run = functools.partial(run_weir, env={"http_proxy": proxy.url})
        assert sync_to_merge(source, workspace, run)["received_bytes"] < 150 * FILE_COUNT
    assert "bundle-piece" in endpoints and "objects" not in endpoints


def test_a_lost_intermediate_version_fails_no_sync(git, start_cluster, tmp_path):
    cluster = start_cluster(voters=1)
    node, url = cluster.nodes[0], cluster.get_url(cluster.create_repository())
    parent_id = None
    for version in range(4):
        blobs = {f"f{i}": GitObject("blob", b"version %d of %d" % (version, i)) for i in range(200)}
        if version == 1:
            run_weir("clone", url, tmp_path / "workspace")
        root = make_tree(blobs)
        commit = make_commit(root, parent_id)
        old_segments = set(node.list_segment_files())
        pack = encode_pack([commit, root, *blobs.values()])
        send_push(url, [(parent_id or ZERO_ID, commit.id, "refs/heads/main")], pack)
        parent_id = commit.id
        if version == 2:
            [segment] = set(node.list_segment_files()) - old_segments
            damage_entry(segment, blobs["f7"])
    run_weir("sync", cwd=tmp_path / "workspace")
    assert (tmp_path / "workspace/f7").read_text() == "version 3 of 7"
    assert node.get_metric("weir_http_errors_total", code="not_found") > 0


@needs_release
def test_a_client_of_the_previous_release_syncs_from_these_nodes(git, cluster, source, tmp_path):
    client = publish(source, cluster)[0]
    workspace = clone_at(git, source, client, tmp_path / "workspace", "old~3", run=run_release_weir)
    assert sync_to_merge(source, workspace, run_release_weir)["received_bytes"] < 150 * FILE_COUNT


@needs_release
def test_a_sync_from_nodes_of_the_previous_release_asks_by_id(git, start_cluster, source, tmp_path):
    with use_release():
        cluster = start_cluster(voters=1)
    workspace = clone_at(git, source, publish(source, cluster)[0], tmp_path / "workspace", "old~3")
    assert sync_to_merge(source, workspace)["received_bytes"] < 150 * FILE_COUNT
