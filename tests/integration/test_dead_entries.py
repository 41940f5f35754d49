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


@pytest.mark.parametrize("lost_type", ["commit", "tree", "tag"])
def test_a_loss_on_another_branch_stops_no_work_on_main(git, start_cluster, tmp_path, lost_type):
    cluster = start_cluster(voters=1)
    voter, url = cluster.nodes[0], cluster.get_url(cluster.create_repository())
    commit, tree, blob = make_change(b"other")
    header = f"object {commit.id}\ntype commit\ntag v1\ntagger T <t@example.com> 1 +0000\n"
    tag = GitObject("tag", f"{header}\nRelease\n".encode())
    updates = [(ZERO_ID, commit.id, OTHER), (ZERO_ID, tag.id, "refs/tags/v1")]
    send_push(url, updates, encode_pack([commit, tree, blob, tag]))
    [segment] = voter.list_segment_files()
    tip = push_change(url, MAIN, b"main")[0].id
    voter.stop()
    damage_entry(segment, {"commit": commit, "tree": tree, "tag": tag}[lost_type])
    voter.start()

    clone = git.clone(url, tmp_path / "clone", "--single-branch")
    for index in range(80):
        tip = push_change(url, MAIN, b"%d" % index, tip)[0].id
    clone.commit_files({"submitted": "content"})
    clone.run("push", "origin", "HEAD:refs/submit/main")
    wait_until(lambda: voter.get_metric("weir_compaction_merged_segments_total") > 0, "a merge")


def push_wide_version(url, version, parent_id, commit_count):
    """Pushes enough directories for bundles of trees. Returns the new tip and one directory."""
    blobs = [GitObject("blob", f"{version} {index}".encode()) for index in range(300)]
    trees = [make_tree({"file": blob}) for blob in blobs]
    root = make_tree({f"{index:03}": tree for index, tree in enumerate(trees)})
    commits = [make_commit(root, None if parent_id == ZERO_ID else parent_id)]
    while len(commits) < commit_count:
        commits.append(make_commit(root, commits[-1].id))
    pack = encode_pack([*commits, root, *trees, *blobs])
    send_push(url, [(parent_id, commits[-1].id, MAIN)], pack)
    return commits[-1].id, trees[7]


@pytest.mark.parametrize("client", ["git", "weir", "shallow weir"])
def test_an_update_does_not_need_the_tree_that_the_client_has(git, start_cluster, tmp_path, client):
    cluster = start_cluster(voters=1)
    voter, url = cluster.nodes[0], cluster.get_url(cluster.create_repository())
    tip, lost_tree = push_wide_version(url, "old", ZERO_ID, 1)
    [segment] = voter.list_segment_files()
    path, is_shallow = tmp_path / "workspace", client == "shallow weir"
    if client == "git":
        git.clone(url, path)
    else:
        run_client(tmp_path, "clone", *(["--depth=1"] if is_shallow else []), url, path)
    # A shallow workspace connects up to 256 commits, and gets a new boundary after more.
    push_wide_version(url, "new", tip, 300 if is_shallow else 1)
    voter.stop()
    damage_entry(segment, lost_tree)
    voter.start()

    if client == "git":
        git.open(path).run("pull")
    else:
        run_client(tmp_path, "sync", cwd=path)
    assert (path / "007" / "file").read_text() == "new 7"
