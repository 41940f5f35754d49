"""An id has one content, and damage in different places of different copies loses nothing."""

import random
import time

from support import wait_until
from support.packs import ZERO_ID, GitObject, HeldPush, encode_pack, encode_push, push_change
from support.programs import inject_faults


def test_simultaneous_pushes_cannot_store_two_contents_under_one_id(start_cluster, git, tmp_path):
    cluster = start_cluster()
    name = cluster.create_repository()
    good, evil = GitObject("blob", b"good"), GitObject("blob", b"evil")
    cluster.nodes[0].kill()
    cluster.nodes[0].start(env=inject_faults(WEIR_SHA1_ALIAS=f"{evil.id}:{good.id}"))

    body = encode_push([(ZERO_ID, good.id, "refs/tags/evil")], encode_pack([evil]))
    held = HeldPush(cluster.get_url(name, 0), body)
    time.sleep(0.5)  # The held push reads the catalog; nothing shows that from outside.
    push_change(cluster.get_url(name, 1), "refs/heads/main", good.content)
    assert "hash collision" in held.finish()
    for index in range(3):
        assert list(git.list_remote_refs(cluster.get_url(name, index))) == ["refs/heads/main"]
        clone = git.clone(cluster.get_url(name, index), tmp_path / f"clone-{index}")
        assert (clone.path / "file").read_bytes() == good.content


def test_distant_entries_of_a_pack_cannot_store_two_contents_under_one_id(start_cluster, git):
    cluster = start_cluster(voters=1)
    url = cluster.get_url(cluster.create_repository())
    good, evil = GitObject("blob", b"good"), GitObject("blob", b"evil")
    cluster.nodes[0].kill()
    cluster.nodes[0].start(env=inject_faults(WEIR_SHA1_ALIAS=f"{evil.id}:{good.id}"))
    first, second = (GitObject("blob", random.Random(seed).randbytes(3 << 20)) for seed in (1, 2))

    for objects in ([good, first, evil], [first, good, second, first, evil]):
        body = encode_push([(ZERO_ID, good.id, "refs/tags/evil")], encode_pack(objects))
        assert "hash collision" in HeldPush(url, body).finish()
    assert not git.list_remote_refs(url)


def flip_bit(path, offset):
    content = bytearray(path.read_bytes())
    content[offset] ^= 16
    path.write_bytes(content)


def test_a_damaged_table_does_not_discard_the_last_good_copy(start_cluster, git, tmp_path):
    cluster = start_cluster()
    name = cluster.create_repository()
    first, second, third = cluster.voters
    third.kill()
    wait_until(first.is_ready, "two voters have a leader")
    content = random.Random(1).randbytes(12 << 20)
    push_change(cluster.get_url(name), "refs/heads/main", content)
    first.kill()
    path = max(first.list_segment_files(), key=lambda file: file.stat().st_size)
    intact = path.read_bytes()
    flip_bit(path, -100)
    flip_bit(second.data_dir / path.relative_to(first.data_dir), 5_600_000)

    first.start()
    third.start()
    clone = git.clone(cluster.get_url(name), tmp_path / "clone")
    assert (clone.path / "file").read_bytes() == content
    assert path.read_bytes() == intact
