"""An entry that is deleted or lost fails no request that does not need it."""

import random

import pytest
from support import run_weir, wait_until
from support.damage import damage_entry, flip_bit
from support.packs import ZERO_ID, GitObject, encode_entry, encode_pack, encode_varint, frame_pack
from support.packs import make_change, make_commit, make_tree, push_change, send_push

MAIN = "refs/heads/main"
OTHER = "refs/heads/other"


def run_client(directory, *arguments, **options):
    """Runs `weir` with a host store below `directory`, and a short timeout for retries."""
    directory.mkdir(exist_ok=True)
    config = directory / "gitconfig"
    config.write_text("[weir]\nretryTimeout = 5s\n")
    environment = {"GIT_CONFIG_GLOBAL": str(config), "XDG_CACHE_HOME": str(directory / "cache")}
    run_weir(*arguments, env=environment, **options)


def push_long_history(url, other_objects):
    """Pushes main, whose plan is large enough for cached runs, and OTHER in the same segment."""
    objects, parent_id = [GitObject("blob", b"content")], None
    for index in range(26_000):
        tree = make_tree({f"file-{index}": objects[0]})
        objects += [tree, make_commit(tree, parent_id)]
        parent_id = objects[-1].id
    updates = [(ZERO_ID, parent_id, MAIN), (ZERO_ID, other_objects[0].id, OTHER)]
    send_push(url, updates, encode_pack(objects + other_objects))
    return objects


def test_a_large_clone_skips_collected_commits(start_cluster, tmp_path):
    cluster = start_cluster(voters=1, retention="1s")
    node, url = cluster.nodes[0], cluster.get_url(cluster.create_repository())
    dead_objects = make_change(b"dead")
    push_long_history(url, dead_objects)
    send_push(url, [(dead_objects[0].id, ZERO_ID, OTHER)], b"")
    wait_until(lambda: node.get_metric("weir_gc_deleted_objects_total") == 3, "a sweep")

    run_client(tmp_path, "clone", url, tmp_path / "workspace")


def test_a_large_clone_gets_the_repaired_copy_of_a_tree(start_cluster, tmp_path):
    cluster = start_cluster(voters=1)
    node, url = cluster.nodes[0], cluster.get_url(cluster.create_repository())
    other_objects = make_change(random.Random(1).randbytes(1000))
    tree = push_long_history(url, other_objects)[101]
    run_client(tmp_path / "other-host", "clone", url, tmp_path / "before")
    [segment] = node.list_segment_files()
    damage_entry(segment, tree)
    damage_entry(segment, other_objects[2])  # This loss prevents a rewrite of the segment.

    repair = make_commit(tree, subject="Repair")
    send_push(url, [(ZERO_ID, repair.id, "refs/heads/repair")], encode_pack([repair, tree]))

    run_client(tmp_path, "clone", url, tmp_path / "after")


@pytest.mark.parametrize("is_delta", [False, True])
def test_a_fetch_does_not_need_the_entries_between_its_own(git, start_cluster, tmp_path, is_delta):
    cluster = start_cluster(voters=1)
    node, url = cluster.nodes[0], cluster.get_url(cluster.create_repository())
    base = GitObject("blob", random.Random(1).randbytes(200))
    suffixes = [random.Random(seed).randbytes(100) for seed in (2, 3)]
    lost, last = (GitObject("blob", base.content + suffix) for suffix in suffixes)
    # As a delta, `last` is fetched without its base, so the server resolves its chain.
    trees = [
        make_tree({"last": last} if is_delta else {"first": base, "last": last}),
        make_tree({"first": base, "lost": lost}),
    ]
    commits = [make_commit(tree) for tree in trees]
    entries = [encode_entry(item.type, item.content) for item in [*commits, *trees, base]]
    for suffix in suffixes:
        delta = encode_varint(200) + encode_varint(300) + bytes([0x90, 200, 100]) + suffix
        whole_entry = encode_entry("blob", base.content + suffix)
        entries.append(encode_entry("ref_delta", delta, base.id) if is_delta else whole_entry)
    updates = [(ZERO_ID, commits[0].id, MAIN), (ZERO_ID, commits[1].id, OTHER)]
    send_push(url, updates, frame_pack(entries))
    [segment] = node.list_segment_files()
    flip_bit(segment, segment.read_bytes().index(suffixes[0]))
    node.restart()

    git.clone(url, tmp_path / "clone", "--single-branch").run("fsck", "--full")
    assert git.run("clone", url, tmp_path / "failed", check=False).returncode != 0


@pytest.mark.parametrize("client", ["git", "weir"])
def test_an_update_does_not_need_the_version_that_the_client_has(
    git, start_cluster, tmp_path, client
):
    cluster = start_cluster(voters=1)
    voter, url = cluster.nodes[0], cluster.get_url(cluster.create_repository())
    content = random.Random(1).randbytes(50_000)
    commit, _, blob = push_change(url, MAIN, content)
    [segment] = voter.list_segment_files()
    path = tmp_path / "workspace"
    if client == "git":
        git.clone(url, path)
    else:
        run_client(tmp_path, "clone", url, path)
    push_change(url, MAIN, content + b"edit", commit.id)
    damage_entry(segment, blob)
    voter.restart()

    if client == "git":
        git.open(path).run("pull")
    else:
        run_client(tmp_path, "sync", cwd=path)
    assert (path / "file").read_bytes() == content + b"edit"
