"""The limits of docs/operators/limits.md, against a server and a client with capped memory."""

import contextlib
import gzip
import re
import resource
from pathlib import Path

import pytest
from support import find_program, run_command, send_request, wait_until
from support.packs import (
    ZERO_ID,
    GitObject,
    encode_entry,
    encode_pack,
    encode_push,
    encode_varint,
    frame_pack,
    make_commit,
    make_tree,
    post_push,
    push_change,
    send_push,
)
from support.programs import is_sanitized
from support.upload_pack import encode_command, parse_reply, post_upload_pack

KIB, MIB, GIB = 1 << 10, 1 << 20, 1 << 30
MEMORY_CAP_BYTES = GIB
# A failed allocation in a background task would go unnoticed, so the peak is checked too.
MAX_PEAK_GROWTH_BYTES = 512 * MIB
BLOB = GitObject("blob", bytes(64 * KIB))
EMPTY_TREE = make_tree({})
GZIP = {"Content-Encoding": "gzip"}


def read_memory_bytes(pid, field):
    return int(re.search(rf"{field}:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) * KIB


@contextlib.contextmanager
def cap_memory(pid, cap_bytes=MEMORY_CAP_BYTES, max_growth_bytes=MAX_PEAK_GROWTH_BYTES):
    if is_sanitized():
        yield
        return
    limit = read_memory_bytes(pid, "VmData") + cap_bytes
    resource.prlimit(pid, resource.RLIMIT_DATA, (limit, resource.RLIM_INFINITY))
    initial_peak = read_memory_bytes(pid, "VmHWM")
    yield
    assert read_memory_bytes(pid, "VmHWM") - initial_peak < max_growth_bytes


@pytest.fixture
def node(start_cluster):
    """One voter with the repository `game`, which must still accept a push after the test."""
    cluster = start_cluster(voters=1, settings=["push.max_pack_size=2MiB"])
    url = cluster.get_url(cluster.create_repository("game"))
    with cap_memory(cluster.nodes[0].pid):
        yield cluster.nodes[0]
        push_change(url, "refs/heads/afterwards", b"content")


@pytest.fixture
def url(node):
    return node.get_repository_url("game")


def run_capped_weir(*arguments):
    limits = [f"--data={2 * MEMORY_CAP_BYTES}", f"--stack={2 << 20}"]
    cap = [] if is_sanitized() else ["prlimit", *limits]
    return run_command([*cap, find_program("weir"), *arguments], check=False)


def encode_repeating_delta(copy_count, stated_size=None):
    """Returns an entry that repeats BLOB, with one byte of instruction for each copy."""
    sizes = [len(BLOB.content), stated_size or copy_count * len(BLOB.content)]
    delta = b"".join(map(encode_varint, sizes)) + b"\x80" * copy_count
    return encode_entry("ref_delta", delta, base_id=BLOB.id)


def encode_delta_chain(length):
    base = GitObject("blob", b"00000")
    entries = [encode_entry("blob", base.content)]
    for number in range(1, length + 1):
        content = b"%05d" % number
        entries.append(encode_entry("ref_delta", b"\5\5\5" + content, base_id=base.id))
        base = GitObject("blob", content)
    return entries


def send_pack(url, pack):
    """Returns the `unpack` line of the report."""
    return send_push(url, [(ZERO_ID, BLOB.id, "refs/tags/blob")], pack)[0]


def send_fetch(url, lines):
    body = gzip.compress(encode_command("fetch", lines), 1)
    return parse_reply(post_upload_pack(url, body, GZIP).body)


def test_packs_past_a_limit_are_refused(url):
    blob = encode_entry("blob", BLOB.content)
    packs = {
        "object count is 100000001": b"PACK\0\0\0\2" + (100_000_001).to_bytes(4, "big"),
        "pack's size in bytes": frame_pack([blob] * 10_000),
        "blob's size in bytes": frame_pack([encode_entry("blob", b"", stated_size=64 * GIB + 1)]),
        "commit, tree or tag": encode_pack([GitObject("tree", bytes(64 * MIB + 1))]),
        "delta's base or result": frame_pack([blob, encode_repeating_delta(GIB // (64 * KIB) + 1)]),
        "inflated size": frame_pack([blob] + [encode_repeating_delta(GIB // (64 * KIB))] * 17),
        "delta chain is longer than 10000": frame_pack(encode_delta_chain(10_001)),
        "declared 1 bytes": frame_pack([encode_entry("blob", bytes(GIB // 8), stated_size=1)]),
    }
    for cause, pack in packs.items():
        assert cause in send_pack(url, pack)
    assert send_pack(url, frame_pack([blob, *encode_delta_chain(10_000)])) == "unpack ok"


def test_blob_limit_applies_to_the_result_of_a_delta(start_cluster):
    cluster = start_cluster(voters=1, settings=["push.max_blob_size=1MiB"])
    url = cluster.get_url(cluster.create_repository())
    blob = encode_entry("blob", BLOB.content)
    assert "above the limit" in send_pack(url, frame_pack([blob, encode_repeating_delta(17)]))
    assert send_pack(url, frame_pack([blob, encode_repeating_delta(16)])) == "unpack ok"


def test_delta_that_needs_more_memory_than_the_node_has_is_refused(url):
    blob = encode_entry("blob", BLOB.content)
    if not is_sanitized():
        huge_delta = encode_repeating_delta(GIB // (64 * KIB))
        assert "need 3.0 GiB of memory" in send_pack(url, frame_pack([blob, huge_delta]))
    large_delta = encode_repeating_delta(32 * MIB // (64 * KIB))
    assert send_pack(url, frame_pack([blob, large_delta])) == "unpack ok"


def test_requests_past_a_limit_are_refused(url):
    def push(updates):
        return post_push(url, gzip.compress(encode_push(updates, b""), 1), GZIP).text

    def post(path, size):
        return send_request("POST", url + path, gzip.compress(bytes(size), 1), GZIP).text

    assert "4000000 object ids" in send_fetch(url, [f"want {BLOB.id}"] * 4_000_001).error
    assert "more than 1000000 refs" in push([(BLOB.id, ZERO_ID, "refs/a")] * 1_000_001)
    assert "exceed 128.0 MiB" in push([(BLOB.id, ZERO_ID, "a" * 60_000)] * 2300)
    assert f"{64 * MIB} bytes" in post("/weir/v1/history-plan", 64 * MIB + 1)
    assert f"{MIB} bytes" in post("/info/lfs/locks", MIB + 1)
    response = send_request("GET", url + "/info/refs", headers={"Padding": "a" * 32 * KIB})
    assert response.status in (400, 413) and "header" in response.text


def make_repeating_trees(leaf, level_count, names=("a", "b")):
    """Returns `leaf`, then trees that each hold the previous one under every name."""
    trees = [leaf]
    for _ in range(level_count):
        trees.append(make_tree(dict.fromkeys(names, trees[-1])))
    return trees


def push_trees(node, roots, objects):
    """Moves main through a commit for each of `roots`.

    The commits go to another branch first, which the node examines to prepare its merge.
    """
    url = node.get_repository_url("game")
    commits = [push_change(url, "refs/heads/main", b"first")[0]]
    for root in roots:
        commits.append(make_commit(root, commits[-1].id))
    update = (ZERO_ID, commits[-1].id, "refs/heads/topic")
    assert send_push(url, [update], encode_pack([*commits[1:], *objects]))[-1].startswith("ok ")
    wait_until(lambda: node.get_metric("weir_native_tip_moves_total") == 1, "the topic is examined")
    update = (commits[0].id, commits[-1].id, "refs/heads/main")
    assert send_push(url, [update], encode_pack([]))[-1].startswith("ok ")
    return commits


FILE = GitObject("blob", b"content")
LARGE_FILE = GitObject("blob", bytes(8 * MIB))
WIDE_TREE = make_tree({f"{number}": FILE for number in range(2000)})


@pytest.mark.parametrize(
    "trees, cause",
    [
        (make_repeating_trees(make_tree({"file": FILE}), 60), "repeated directories"),
        (make_repeating_trees(EMPTY_TREE, 60), "repeated directories"),
        (make_repeating_trees(make_tree({"file": LARGE_FILE}), 23), "repeated directories"),
        (make_repeating_trees(WIDE_TREE, 14), "repeated directories"),
        (make_repeating_trees(WIDE_TREE, 2048, ["a"]), "2048"),
        (make_repeating_trees(WIDE_TREE, 50_000, ["a"]), "2048"),
        (make_repeating_trees(WIDE_TREE, 2000, ["a" * 255]), "8192 bytes"),
    ],
    ids=["files", "empty", "large-files", "wide", "deep", "very-deep", "long-paths"],
)
def test_tree_past_a_limit_is_fetched_but_not_checked_out(node, url, git, tmp_path, trees, cause):
    root = make_tree({"huge": trees[-1], "small": WIDE_TREE})
    push_trees(node, [root], [FILE, LARGE_FILE, WIDE_TREE, root, *trees])
    refusal = run_capped_weir("clone", url, tmp_path / "full")
    assert refusal.returncode == 2 and cause in refusal.stderr, refusal.stderr
    assert not (tmp_path / "full").exists()

    profile, workspace = tmp_path / "profile", tmp_path / "sparse"
    profile.write_text("small\n")
    assert run_capped_weir("clone", url, workspace, "--sparse-file", profile).returncode == 0
    for command in ("status", "verify", "fetch", "evict", "hydrate"):
        assert run_capped_weir("-C", workspace, command).returncode == 0, command
    refusal = run_capped_weir("-C", workspace, "hydrate", "huge")
    assert refusal.returncode == 2 and cause in refusal.stderr, refusal.stderr

    lines = [f"want {git.list_remote_refs(url)['refs/heads/main']}", "done"]
    assert send_fetch(url, lines).pack
    sparse_reply = send_fetch(url, [f"filter sparse:oid={FILE.id}", *lines])
    assert sparse_reply.pack or re.search("at most .* paths|8192 bytes", sparse_reply.error)


@pytest.mark.parametrize("options", [[], ["--virtual"]], ids=["real", "virtual"])
@pytest.mark.usefixtures("daemon")
def test_a_sync_enables_the_sparse_index_for_a_tree_past_a_limit(node, url, git, tmp_path, options):
    trees = make_repeating_trees(WIDE_TREE, 40)
    roots = [make_tree({"small": WIDE_TREE}), make_tree({"huge": trees[-1], "small": WIDE_TREE})]
    commits = push_trees(node, roots, [FILE, *trees, *roots])
    profile, workspace = tmp_path / "profile", tmp_path / "sparse"
    profile.write_text("small\n")
    result = run_capped_weir("clone", url, workspace, "--sparse-file", profile, *options)
    assert result.returncode == 0, result.stderr
    assert run_capped_weir("-C", workspace, "sync", commits[-2].id).returncode == 0
    git.run("-C", workspace, "config", "--unset", "index.sparse")

    result = run_capped_weir("-C", workspace, "sync", commits[-1].id)
    assert result.returncode == 0 and "setting index.sparse=true" in result.stderr, result.stderr
    assert "huge/" in git.run("-C", workspace, "ls-files", "--sparse").stdout.split()

    # A workspace of release 0.3.0 keeps the key too.
    git.run("-C", workspace, "config", "advice.sparseIndexExpanded", "false")
    assert run_capped_weir("-C", workspace, "fetch").returncode == 0
    assert git.run("-C", workspace, "config", "index.sparse").stdout == "true\n"
    assert "advice." not in git.run("-C", workspace, "config", "--local", "--list").stdout


def test_deepest_tree_is_checked_out(node, url, tmp_path):
    trees = make_repeating_trees(make_tree({"file": FILE}), 2047, ["a"])
    root = make_tree(dict.fromkeys("abcd", trees[-1]))
    push_trees(node, [root], [FILE, root, *trees])
    try:
        result = run_capped_weir("clone", url, tmp_path / "deep")
        assert result.returncode == 0, result.stderr
        found = run_command(["find", tmp_path / "deep", "-name", "file", "-printf", "%d,"])
        assert found.stdout == "2049," * 4
    finally:
        # Python's own removal is recursive.
        run_command(["rm", "-rf", tmp_path / "deep"])


def test_many_small_commits_that_each_add_a_million_paths_cost_little(node, url):
    trees = make_repeating_trees(WIDE_TREE, 9)
    roots = [make_tree({f"copy-{number}": trees[-1]}) for number in range(2000)]
    commits = push_trees(node, roots, [FILE, *trees, *roots])
    lines = [f"want {commits[-1].id}", f"have {commits[0].id}", "done"]
    pack = send_fetch(url, lines).pack
    assert int.from_bytes(pack[8:12], "big") == 2 * len(roots) + len(trees) + 1


def make_nested_wide_trees(level_count):
    """Returns the root and the pack entries of nested directories of 1 MB each."""
    files = make_tree({f"f{number:06}": FILE for number in range(30_000)}).content
    tree = make_tree({"file": FILE})
    entries = [encode_entry("blob", FILE.content), encode_entry("tree", tree.content)]
    base = None
    for _ in range(level_count):
        subtree_entry = make_tree({"a": tree}).content
        tree = GitObject("tree", subtree_entry + files)
        if base is None:
            base = tree
            entries.append(encode_entry("tree", tree.content))
            continue
        size = bytes([len(subtree_entry)])
        copy = b"\xf1" + size + len(files).to_bytes(3, "little")
        delta = encode_varint(len(tree.content)) * 2 + size + subtree_entry + copy
        entries.append(encode_entry("ref_delta", delta, base_id=base.id))
    return tree, entries


def test_nested_wide_directories_are_stored_and_walks_over_them_stop(start_cluster):
    cluster = start_cluster(voters=1)
    node, url = cluster.nodes[0], cluster.get_url(cluster.create_repository())
    root, entries = make_nested_wide_trees(400)
    commit = make_commit(root)
    pack = frame_pack([encode_entry("commit", commit.content), *entries])

    with cap_memory(node.pid, 2 * GIB, GIB):
        assert send_push(url, [(ZERO_ID, commit.id, "refs/heads/main")], pack)[-1].startswith("ok ")
        assert send_fetch(url, [f"want {commit.id}", "filter blob:none", "done"]).pack
        request = b"\x0a\x19\1\1" + bytes.fromhex(root.id) + b"\0\0\1"
        response = send_request("POST", url + "/weir/v1/bundle-plan", request)
        assert "nested directories" in response.text
    assert node.get_metric("weir_allocation_failures_total") == 0


@pytest.mark.skipif(is_sanitized(), reason="a sanitizer's shadow memory counts as data")
def test_refs_that_exceed_a_share_of_the_memory_are_refused(url):
    commit = push_change(url, "refs/heads/main", b"first")[0]

    def create_refs(count):
        updates = [(ZERO_ID, commit.id, f"refs/tags/{count}/{index}") for index in range(count)]
        return post_push(url, encode_push(updates, encode_pack([]))).text

    assert "a quarter of this node's memory limit" in create_refs(900_000)
    assert "ok refs/tags/1000/999" in create_refs(1000)
