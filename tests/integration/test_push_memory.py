"""The memory for the objects of a push, and for the parents of its commits."""

import os
import resource
import struct
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.packs import (
    ZERO_ID,
    GitObject,
    encode_entry,
    encode_pack,
    encode_push,
    make_commit,
    make_tree,
    post_push,
    push_change,
    send_push,
)
from support.programs import find_program, is_sanitized
from support.releases import use_release

MIB = 1 << 20
MAIN = "refs/heads/main"
EMPTY_TREE = make_tree({})


def start_node(start_cluster, **options):
    cluster = start_cluster(voters=1, **options)
    return cluster.nodes[0], cluster.get_url(cluster.create_repository("game"))


def make_roots(count):
    return [make_commit(EMPTY_TREE, subject=str(number)) for number in range(count)]


def make_merge(parents):
    return make_commit(EMPTY_TREE, "\nparent ".join(parent.id for parent in parents))


def push_objects(url, ref, objects):
    return send_push(url, [(ZERO_ID, objects[0].id, ref)], encode_pack(objects))[0]


def test_parents_of_a_push_are_limited_by_its_object_count(start_cluster):
    _, url = start_node(start_cluster)
    roots = make_roots(12_000)
    assert push_objects(url, MAIN, [make_merge(roots), EMPTY_TREE, *roots]) == "unpack ok"
    assert push_objects(url, "refs/heads/a", [make_merge(roots[:10_008])]) == "unpack ok"
    report = push_objects(url, "refs/heads/b", [make_merge(roots[:10_009])])
    assert "more than 10008 parents" in report


@pytest.mark.skipif(is_sanitized(), reason="a sanitizer's shadow memory counts as data")
def test_push_whose_objects_exceed_half_of_the_memory_is_refused(start_cluster):
    node, url = start_node(start_cluster)
    resource.prlimit(node.pid, resource.RLIMIT_DATA, (2048 * MIB, resource.RLIM_INFINITY))
    blob = GitObject("blob", b"")
    pack = b"PACK" + struct.pack(">II", 2, 7_000_000) + encode_entry("blob", b"")
    report = send_push(url, [(ZERO_ID, blob.id, "refs/tags/blob")], pack)
    assert "the 7000000 objects of the push need" in report[0]
    push_change(url, MAIN, b"content")


@pytest.mark.skipif(is_sanitized(), reason="a sanitizer's shadow memory counts as data")
def test_concurrent_pushes_queue_within_a_data_limit(start_cluster, tmp_path):
    cluster = start_cluster(voters=1)
    node = cluster.nodes[0]
    urls = [cluster.get_url(cluster.create_repository()) for _ in range(40)]
    wrapper = tmp_path / "weir-server"
    wrapper.write_text(
        f'#!/bin/sh\nexec prlimit --data={800 * MIB} {find_program("weir-server")} "$@"\n'
    )
    wrapper.chmod(0o755)
    node.stop()
    with use_release(str(tmp_path)):
        node.start()
    blobs = {f"{number:02}": GitObject("blob", os.urandom(MIB)) for number in range(24)}
    tree = make_tree(blobs)
    commit = make_commit(tree)
    body = encode_push([(ZERO_ID, commit.id, MAIN)], encode_pack([commit, tree, *blobs.values()]))
    with ThreadPoolExecutor(len(urls)) as executor:
        for response in executor.map(lambda url: post_push(url, body), urls):
            assert f"ok {MAIN}" in response.text
    assert node.get_metric("weir_allocation_failures_total") == 0
