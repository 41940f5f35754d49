"""A node under more requests, stalled uploads and large bodies than it can hold."""

import base64
import contextlib
import http.client
import os
import resource
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from support.http import send_request
from support.packs import ZERO_ID, encode_pack, encode_push, make_change, push_change
from support.programs import is_sanitized, run_weir
from support.upload_pack import encode_command, post_upload_pack
from support.waiting import wait_until

KIB = 1024
MIB = 1024 * KIB
MAIN = "refs/heads/main"


def read_status_field(pid, name):
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(f"{name}:"))


def make_user_headers(user):
    return {"Authorization": "Basic " + base64.b64encode(f"{user}:".encode()).decode()}


def encode_request(url, body, headers=None):
    fields = {"Host": "node", "Content-Length": len(body), **(headers or {})}
    lines = [f"POST {urlsplit(url).path} HTTP/1.1", *(f"{k}: {v}" for k, v in fields.items())]
    return "\r\n".join([*lines, "", ""]).encode() + body


def encode_push_request(url):
    objects = make_change(os.urandom(MIB))
    body = encode_push([(ZERO_ID, objects[0].id, "refs/heads/stalled")], encode_pack(objects))
    return encode_request(f"{url}/git-receive-pack", body)


@pytest.fixture
def open_connections():
    """A function that opens `count` connections to a node, and sends `data` on each."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with contextlib.ExitStack() as stack:

        def connect(node, count, data=b""):
            address = urlsplit(node.url)
            connections = []
            for _ in range(count):
                connection = socket.create_connection((address.hostname, address.port), 60)
                connections.append(stack.enter_context(connection))
                with contextlib.suppress(ConnectionError):
                    connection.sendall(data)
            return connections

        yield connect


def read_response(connection):
    response = http.client.HTTPResponse(connection)
    response.begin()
    return response


def check_service(node, git, source, workspace, file_bytes):
    """Checks that probes answer, and that a push by Git reaches a workspace."""
    assert node.send_request("GET", "/healthz").status == 200
    assert node.is_ready()
    content = os.urandom(file_bytes)
    source.commit_files({"file": content})
    source.run("push", "-q", "origin", "main")
    run_weir("sync", cwd=workspace)
    assert (workspace / "file").read_bytes() == content


def start_node(start_cluster, git, tmp_path, *settings):
    cluster = start_cluster(voters=1, settings=settings)
    url = cluster.get_url(cluster.create_repository())
    source = git.init(tmp_path / "source")
    source.run("remote", "add", "origin", url)
    source.commit_files({"file": "first"})
    source.run("push", "-q", "origin", "main")
    run_weir("clone", url, tmp_path / "workspace")
    return cluster.nodes[0], url, source, tmp_path / "workspace"


@pytest.mark.skipif(is_sanitized(), reason="a sanitizer's shadow memory counts as data")
def test_node_serves_under_a_memory_cap_with_stalled_uploads_and_the_largest_bodies(
    start_cluster, git, tmp_path, open_connections
):
    node, url, source, workspace = start_node(start_cluster, git, tmp_path)
    cap_bytes = read_status_field(node.pid, "VmData") * KIB + 1200 * MIB
    resource.prlimit(node.pid, resource.RLIMIT_DATA, (cap_bytes, cap_bytes))
    request = encode_push_request(url)
    for count, size in [(3000, 30), (5000, 5000), (2000, 100 * KIB)]:
        open_connections(node, count, request[:size])

    body = bytes(64 * MIB)
    with ThreadPoolExecutor(100) as executor:
        results = [
            executor.submit(send_request, "POST", f"{url}/weir/v1/missing", body, None, 180)
            for _ in range(100)
        ]
        check_service(node, git, source, workspace, 100)
        check_service(node, git, source, workspace, 10 * KIB)
        responses = [result.result() for result in results]
    for response in responses:
        assert response.status == 400 or "Retry-After" in response.headers, response.text
        assert "out of memory" not in response.text
    check_service(node, git, source, workspace, 4 * MIB)
    assert "bad_alloc" not in node.log.read_text()


def test_requests_that_stall_early_hold_no_thread(start_cluster, git, tmp_path, open_connections):
    node, url, source, workspace = start_node(start_cluster, git, tmp_path)
    request = encode_push_request(url)
    open_connections(node, 1000, request[:30])
    resumed, *_ = open_connections(node, 1000, request[:5000])
    check_service(node, git, source, workspace, MIB)
    assert node.get_metric("weir_http_active_requests") < 10
    resumed.sendall(request[5000:])
    assert b"ok refs/heads/stalled" in read_response(resumed).read()


@pytest.mark.parametrize(
    "setting", ["admission.push.max_admitted=2", "admission.request_memory=2MiB"]
)
def test_stalled_upload_is_evicted_for_an_active_one(
    start_cluster, git, tmp_path, open_connections, setting
):
    node, url, source, workspace = start_node(start_cluster, git, tmp_path, setting)
    request = encode_push_request(url)[: 100 * KIB]
    (oldest,) = open_connections(node, 1, request)
    wait_until(lambda: node.get_metric("weir_request_memory_bytes"), "the upload has begun")
    open_connections(node, 2, request)
    check_service(node, git, source, workspace, MIB)
    refusal = read_response(oldest)
    assert refusal.status == 429 and refusal.headers["Retry-After"] == "1"


def test_idle_connections_are_evicted_at_a_low_descriptor_limit(
    start_cluster, git, tmp_path, open_connections
):
    node, _, source, workspace = start_node(start_cluster, git, tmp_path)
    resource.prlimit(node.pid, resource.RLIMIT_NOFILE, (400, 400))
    open_connections(node, 2000)
    check_service(node, git, source, workspace, KIB)
    assert "Too many open files" not in node.log.read_text()


def start_slow_clones(node, url, open_connections, count, user):
    tip = send_request("GET", f"{url}/info/refs?service=git-upload-pack").body[38:78].decode()
    body = encode_command("fetch", [f"want {tip}", "done"])
    headers = {"Git-Protocol": "version=2", **make_user_headers(user)}
    request = encode_request(f"{url}/git-upload-pack", body, headers)
    return body, open_connections(node, count, request)


def test_full_queue_refuses_with_a_hint_and_admitted_responses_are_not_cut(
    start_cluster, open_connections
):
    limits = [f"admission.bulk.max_{name}=1" for name in ("running", "admitted", "queued")]
    cluster = start_cluster(voters=1, settings=[*limits, "max_connections=20"])
    node, url = cluster.nodes[0], cluster.get_url(cluster.create_repository())
    push_change(url, MAIN, os.urandom(30 * MIB))
    body, (admitted,) = start_slow_clones(node, url, open_connections, 1, "anonymous")
    wait_until(lambda: node.get_metric("weir_admitted_requests"), "a clone is admitted")
    _, (queued,) = start_slow_clones(node, url, open_connections, 1, "anonymous")
    wait_until(lambda: node.get_metric("weir_queued_requests"), "a clone is queued")

    refusal = post_upload_pack(url, body)
    assert refusal.status == 429 and refusal.headers["Retry-After"] == "1"
    open_connections(node, 100)
    wait_until(lambda: node.get_metric("weir_http_evicted_connections_total") > 80, "eviction")
    queued_response = read_response(queued)
    assert queued_response.read(18) == b"000dpackfile\n0005\x01"
    for response in (read_response(admitted), queued_response):
        pack = response.read()
        assert len(pack) > 30 * MIB and pack.endswith(b"0000")


def test_refusal_says_whether_the_queue_advances(start_cluster, open_connections):
    limits = [f"admission.bulk.max_{name}=1" for name in ("running", "admitted", "queued")]
    cluster = start_cluster(voters=1, settings=limits)
    node, url = cluster.nodes[0], cluster.get_url(cluster.create_repository())
    push_change(url, MAIN, os.urandom(30 * MIB))
    body, clones = start_slow_clones(node, url, open_connections, 1, "anonymous")
    wait_until(lambda: node.get_metric("weir_admitted_requests"), "a clone is admitted")

    def is_refusal_advancing():
        clones.extend(start_slow_clones(node, url, open_connections, 1, "anonymous")[1])
        wait_until(lambda: node.get_metric("weir_queued_requests"), "a clone is queued")
        refusal = post_upload_pack(url, body)
        assert refusal.status == 429
        clones.pop(0).close()
        wait_until(lambda: not node.get_metric("weir_queued_requests"), "the queue is empty")
        return "Weir-Queue-Advancing" in refusal.headers

    assert not is_refusal_advancing()
    wait_until(is_refusal_advancing, "a refusal follows the release of a slot")


def test_plan_of_a_shallow_fetch_waits_for_a_bulk_slot(
    start_cluster, git, tmp_path, open_connections
):
    limits = [f"admission.bulk.max_{name}=1" for name in ("running", "admitted")]
    node, url, source, _ = start_node(start_cluster, git, tmp_path, *limits)
    source.commit_files({"file": os.urandom(30 * MIB)})
    parent = source.resolve_revision()
    source.commit_files({"file": "third"})
    source.run("push", "-q", "origin", "main")
    run_weir("clone", "--depth=1", url, tmp_path / "shallow")
    wait_until(lambda: not node.get_metric("weir_admitted_requests"), "the slot is free")
    _, (clone,) = start_slow_clones(node, url, open_connections, 1, "anonymous")
    wait_until(lambda: node.get_metric("weir_admitted_requests"), "a clone is admitted")
    shallow_file = tmp_path / "shallow" / ".git" / "shallow"
    with ThreadPoolExecutor() as executor:
        fetch = executor.submit(run_weir, "fetch", "--deepen=1", cwd=tmp_path / "shallow")
        wait_until(lambda: node.get_metric("weir_queued_requests"), "the fetch is queued")
        # The client lists a commit as shallow as soon as it has the plan.
        queued_boundary = shallow_file.read_text()
        clone.close()
        fetch.result()
    assert parent not in queued_boundary and parent in shallow_file.read_text()


def test_queued_syncs_hold_no_thread_and_learn_their_positions(start_cluster, open_connections):
    limits = [f"admission.bulk.max_{name}=1" for name in ("running", "admitted", "queued")]
    cluster = start_cluster(voters=1, settings=limits)
    node, url = cluster.nodes[0], cluster.get_url(cluster.create_repository())
    objects = push_change(url, MAIN, os.urandom(30 * MIB))
    tree_id = next(item.id for item in objects if item.type == "tree")
    # Field 1 is a checkout request: its header, the target tree, no base, no profile, no deltas.
    body = b"\x0a\x19\x01\x01" + bytes.fromhex(tree_id) + bytes(3)
    assert send_request("POST", f"{url}/weir/v1/bundle-plan", body).status == 200
    wait_until(lambda: not node.get_metric("weir_admitted_requests"), "the queue has advanced")
    _, (clone,) = start_slow_clones(node, url, open_connections, 1, "anonymous")
    wait_until(lambda: node.get_metric("weir_admitted_requests"), "a clone is admitted")
    start_microseconds = time.time_ns() // 1000
    connections = []
    # From the last position to the first.
    for start_seconds, size in [(4, "large"), (3, ""), (2, ""), (1, ""), (5, "small")]:
        headers = {
            "Weir-Accept-Delay": 2,
            "Weir-Refusal-Age-Ms": 0,
            "Weir-Sync-Start": start_microseconds + 1_000_000 * start_seconds,
            **({"Weir-Transfer-Size": size} if size else {}),
        }
        request = encode_request(f"{url}/weir/v1/bundle-plan", body, headers)
        connections[:0] = open_connections(node, 1, request)
    responses = list(map(read_response, connections))
    for position, response in enumerate(responses, 1):
        while (line := response.readline()) != b"queued %d\n" % position:
            assert line == b"\n" or line.startswith(b"queued "), line
    assert node.get_metric("weir_http_suspended_requests") == 5

    clone.close()
    for response in responses:
        lines = response.read().split(b"\n")
        assert next(line for line in lines if line.isdigit()) == b"200"
    assert node.get_metric("weir_refused_requests_total") == 0


def test_one_identity_cannot_take_every_slot(start_cluster, git, tmp_path, open_connections):
    cluster = start_cluster(voters=1, settings=["admission.bulk.max_admitted=4"])
    node, url = cluster.nodes[0], cluster.get_url(cluster.create_repository())
    tip = push_change(url, MAIN, os.urandom(30 * MIB))[0].id
    start_slow_clones(node, url, open_connections, 10, "greedy")
    wait_until(lambda: node.get_metric("weir_queued_requests") == 7, "seven clones are queued")
    assert git.clone(url, tmp_path / "clone").resolve_revision() == tip


def test_slow_handler_sends_keepalives_and_then_its_real_status(start_cluster):
    cluster = start_cluster()
    node = cluster.nodes[0]
    for other in cluster.nodes[1:]:
        other.kill()
    wait_until(lambda: not node.is_ready(), "the quorum is lost")
    response = node.send_request("GET", "/readyz", headers={"Weir-Accept-Delay": "1"})
    assert response.headers["Content-Type"] == "application/x-weir-delayed"
    assert response.body.startswith(b"\n") and response.text.lstrip().startswith("503\n")
    assert "Retry-After: 0\n" in response.text


def test_thousands_of_watchers_of_one_identity_leave_room_for_others(
    start_cluster, git, tmp_path, open_connections
):
    node, url, source, workspace = start_node(start_cluster, git, tmp_path)
    from_the_start = b"\x08\x00"  # A WatchRequest with position 0.
    open_connections(node, 3000, encode_request(f"{url}/weir/v1/watch", from_the_start))
    wait_until(
        lambda: node.get_metric("weir_admitted_requests", **{"class": "watch"}) == 3000,
        "all watchers are admitted at once",
    )
    check_service(node, git, source, workspace, MIB)
    wait_until(
        lambda: node.get_metric("weir_http_suspended_requests") == 3000, "no watcher has a thread"
    )
    assert node.get_metric("weir_refused_requests_total") == 0
