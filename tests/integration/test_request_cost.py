"""The work of a request does not grow with a count that it does not depend on."""

import base64
import contextlib
import functools
import json
import random
import time
import urllib.request

import pytest

from support import run_weir, wait_until
from support.http import send_request
from support.packs import (
    ZERO_ID,
    GitObject,
    encode_pack,
    make_change,
    make_commit,
    make_tree,
    push_change,
    send_push,
)

MAIN = "refs/heads/main"


@pytest.fixture
def cluster(start_cluster):
    """The counters are of a process, so no other test may use it."""
    return start_cluster(voters=1)


@pytest.fixture
def url(cluster):
    return cluster.get_url(cluster.create_repository())


def push_objects(url, updates, objects):
    report = send_push(url, updates, encode_pack(objects))
    assert report == ["unpack ok", *(f"ok {name}" for _, _, name in updates)]


def test_push_wakes_only_the_watchers_of_its_ref(cluster, url):
    watcher_count = 200
    push_change(url, MAIN, b"first")
    # A WatchRequest with position 0 and one pattern.
    body = b"\x08\x00\x12" + bytes([len(MAIN)]) + MAIN.encode()
    start_time = time.monotonic()
    with contextlib.ExitStack() as responses:
        for _ in range(watcher_count):
            responses.enter_context(urllib.request.urlopen(f"{url}/weir/v1/watch", body))
        for index in range(20):
            push_change(url, f"refs/heads/topic/{index}", b"%d" % index)
            time.sleep(0.06)
        wakeup_count = cluster.nodes[0].get_metric("weir_watcher_wakeups_total")
    heartbeat_count = int(time.monotonic() - start_time)
    assert 0 < wakeup_count <= watcher_count * (heartbeat_count + 1)
