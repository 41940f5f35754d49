"""Pushes to a healthy cluster: what is accepted, what is refused, and what a refusal leaves."""

import gzip
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.packs import (
    ZERO_ID,
    GitObject,
    decode_packets,
    encode_pack,
    encode_push,
    make_change,
    make_commit,
    post_push,
    push_change,
    send_push,
)

MAIN = "refs/heads/main"
TOPIC = "refs/heads/topic"


@pytest.fixture
def url(cluster, repository):
    return cluster.get_url(repository)


@pytest.mark.parametrize("object_format", ["sha1", "sha256"])
def test_push_is_visible_on_every_node(cluster, git, tmp_path, object_format):
    name = cluster.create_repository(object_format=object_format)
    source = git.init(tmp_path / "source", object_format)
    for index, node in enumerate(cluster.nodes):
        commit = source.commit_files({f"directory/file-{index}": f"content {index}"})
        source.run("push", node.get_repository_url(name), "main")
        for other in cluster.nodes:
            assert git.list_remote_refs(other.get_repository_url(name)) == {MAIN: commit}
    clone = git.clone(cluster.get_url(name, 1), tmp_path / "clone")
    clone.run("fsck", "--full")
    assert clone.list_objects() == source.list_objects()


def test_force_push_delete_and_nested_tags(git, tmp_path, url):
    source = git.init(tmp_path / "source")
    first = source.commit_files({"file": "1"})
    source.commit_files({"file": "2"})
    source.run("tag", "-a", "-m", "Inner", "inner", first)
    source.run("tag", "-a", "-m", "Outer", "outer", "inner")
    source.run("push", "--push-option=note", url, "main", "main:topic", "main:old", "outer")
    source.run("push", url, f"+{first}:{TOPIC}", ":old")
    assert set(git.list_remote_refs(url)) == {MAIN, TOPIC, "refs/tags/outer"}
    assert git.list_remote_refs(url)[TOPIC] == first
    assert f"{first}\trefs/tags/outer^{{}}" in git.run("ls-remote", url).stdout
    source.run("push", url, ":topic")
    assert TOPIC not in git.list_remote_refs(url)


def test_push_larger_than_the_post_buffer(git, tmp_path, url):
    """Git first sends a probe request, and then the push with chunked encoding."""
    source = git.init(tmp_path / "source")
    content = random.Random(1).randbytes(3 << 20)
    source.commit_files({"art.bin": content})
    source.run("push", url, "main")
    assert (git.clone(url, tmp_path / "clone").path / "art.bin").read_bytes() == content


def test_push_from_a_blobless_clone_fetches_nothing(git, tmp_path, url):
    old_blob = push_change(url, MAIN, b"old version\n" * 100)[2]
    clone = git.clone(url, tmp_path / "clone", "--filter=blob:none", "--no-checkout")
    commit = clone.commit_files({"file": "new version\n" * 100})
    clone.run("push", "origin", "main")
    assert git.list_remote_refs(url) == {MAIN: commit}
    assert old_blob.id not in clone.list_objects()


def test_push_from_a_shallow_clone(git, tmp_path, url):
    push_change(url, MAIN, b"2", push_change(url, MAIN, b"1")[0].id)
    clone = git.clone(url, tmp_path / "clone", "--depth=1")
    commit = clone.commit_files({"file": "3"})
    clone.run("push", "origin", "main")
    assert git.list_remote_refs(url) == {MAIN: commit}


def test_gzip_request(git, url):
    objects = make_change(b"compressed")
    body = gzip.compress(encode_push([(ZERO_ID, objects[0].id, MAIN)], encode_pack(objects)))
    response = post_push(url, body, {"Content-Encoding": "gzip"})
    assert decode_packets(response.body) == [b"unpack ok\n", f"ok {MAIN}\n".encode()]
    assert git.list_remote_refs(url) == {MAIN: objects[0].id}


def test_resent_push_succeeds_and_takes_effect_once(cluster, git, repository, url):
    base = push_change(url, MAIN, b"base")[0].id
    second = push_change(url, MAIN, b"second", base)
    push_change(cluster.get_url(repository, 1), MAIN, b"second", base)
    third = push_change(url, MAIN, b"third", second[0].id)
    body = encode_push(
        [(base, second[0].id, MAIN)], encode_pack(second), "report-status side-band-64k"
    )
    report = post_push(url, body).text
    assert "may or may not have taken effect" in report and f"ng {MAIN}" not in report
    assert f"ok {MAIN}" not in report
    assert git.list_remote_refs(url) == {MAIN: third[0].id}
    other = make_change(b"other", base)
    report = send_push(url, [(base, other[0].id, MAIN)], encode_pack(other))
    assert report[1].startswith(f"ng {MAIN} stale info")
    assert git.list_remote_refs(url) == {MAIN: third[0].id}


def flip_bit(data, offset):
    return data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1:]


def make_bad_pushes():
    commit, tree, blob = objects = make_change(b"content of a bad push")
    pack = encode_pack(objects)
    bad_tree = GitObject("tree", b"100644 no terminator")
    bad_commit = GitObject("commit", b"this is not a commit\n")
    orphan = make_commit(tree, "1" * 40)
    tree_as_blob = make_commit(blob)
    return {
        "wrong trailer": (commit, TOPIC, flip_bit(pack, len(pack) - 1), "checksum"),
        "damaged entry": (commit, TOPIC, flip_bit(pack, 40), "unpack "),
        "truncated pack": (commit, TOPIC, pack[:-30], "unpack "),
        "no pack": (commit, TOPIC, b"", "unpack "),
        "malformed commit": (bad_commit, TOPIC, encode_pack([bad_commit]), bad_commit.id),
        "malformed tree": (
            make_commit(bad_tree),
            TOPIC,
            encode_pack([make_commit(bad_tree), bad_tree]),
            bad_tree.id,
        ),
        "missing blob": (commit, TOPIC, encode_pack([commit, tree]), blob.id),
        "missing tree": (commit, TOPIC, encode_pack([commit]), tree.id),
        "missing parent": (orphan, TOPIC, encode_pack([orphan, tree, blob]), "1" * 40),
        "missing tip": (commit, TOPIC, encode_pack([tree, blob]), commit.id),
        "wrong type": (tree_as_blob, TOPIC, encode_pack([tree_as_blob, blob]), blob.id),
        "branch names a tree": (tree, TOPIC, pack, "must name a commit"),
        "invalid ref name": (commit, "refs/heads/a..b", pack, "'refs/heads/a..b'"),
        "ref outside refs/": (commit, "HEAD", pack, "'HEAD'"),
    }


BAD_PUSHES = make_bad_pushes()


@pytest.mark.parametrize("case", BAD_PUSHES)
def test_bad_push_names_the_cause_and_changes_nothing(cluster, git, repository, url, case):
    tip, ref, pack, expected_text = BAD_PUSHES[case]
    base = push_change(url, MAIN, b"base")[0].id
    node = cluster.nodes[0]
    before = node.call_admin("GET", f"repositories/{repository}")

    report = send_push(url, [(ZERO_ID, tip.id, ref)], pack)

    assert report[1].startswith(f"ng {ref} ")
    assert expected_text in "\n".join(line for line in report if line != "unpack ok")
    assert git.list_remote_refs(url) == {MAIN: base}
    assert node.call_admin("GET", f"repositories/{repository}") == before
    assert len(list(node.data_dir.glob(f"repositories/{before['id']}/segments/*"))) == 1


def test_error_early_in_a_large_pack_reaches_the_client(url):
    objects = make_change(random.Random(2).randbytes(20 << 20))
    report = send_push(url, [(ZERO_ID, objects[0].id, MAIN)], flip_bit(encode_pack(objects), 0))
    assert report[0] != "unpack ok"
    assert report[1] == f"ng {MAIN} unpacker error"


@pytest.mark.parametrize(
    "body, expected_text",
    [
        (b"", "flush packet"),
        (b"zzzz", "zzzz"),
        (b"000fnot a command0000", "not"),
        (encode_push([(ZERO_ID, "1" * 40, MAIN)], b"", "object-format=sha256"), "sha256"),
    ],
)
def test_malformed_request_is_refused(url, body, expected_text):
    response = post_push(url, body)
    assert response.status == 400
    assert expected_text in response.text


def test_push_to_an_unknown_repository(cluster, git, tmp_path):
    source = git.init(tmp_path / "source")
    source.commit_files({"file": "1"})
    result = source.run("push", cluster.get_url("absent"), "main", check=False)
    assert result.returncode != 0
    assert "repository 'absent' does not exist" in result.stderr


@pytest.mark.parametrize("bad_update", [("2" * 40, TOPIC), (ZERO_ID, "refs/heads/a b")])
@pytest.mark.parametrize("is_atomic", [False, True])
def test_one_bad_update_rejects_the_others_only_if_atomic(git, url, is_atomic, bad_update):
    objects = make_change(b"content")
    tip = objects[0].id
    updates = [(bad_update[0], tip, bad_update[1]), (ZERO_ID, tip, MAIN)]
    capabilities = "report-status atomic" if is_atomic else "report-status"
    report = send_push(url, updates, encode_pack(objects), capabilities)
    assert report[1].startswith(f"ng {bad_update[1]} ")
    assert report[2] == (f"ng {MAIN} atomic push failed" if is_atomic else f"ok {MAIN}")
    assert git.list_remote_refs(url) == ({} if is_atomic else {MAIN: tip})


def test_exactly_one_of_50_racing_pushes_wins(cluster, git, repository, url):
    base = push_change(url, MAIN, b"base")[0].id
    changes = [make_change(b"racer %d" % index, base) for index in range(50)]

    def push(index):
        updates = [(base, changes[index][0].id, MAIN)]
        node_url = cluster.get_url(repository, index % len(cluster.nodes))
        return send_push(node_url, updates, encode_pack(changes[index]))

    with ThreadPoolExecutor(len(changes)) as pool:
        results = [report[1] for report in pool.map(push, range(len(changes)))]

    assert results.count(f"ok {MAIN}") == 1
    assert sum(result.startswith(f"ng {MAIN} stale info") for result in results) == 49
    winner = changes[results.index(f"ok {MAIN}")][0].id
    for node in cluster.nodes:
        assert git.list_remote_refs(node.get_repository_url(repository)) == {MAIN: winner}
