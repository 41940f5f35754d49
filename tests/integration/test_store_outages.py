"""A store that throttles, hangs or refuses delays only what needs it, and is reported."""

import contextlib
import http.client
import json
import random
import re
import socket
import sys
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from urllib.parse import urlsplit

import pytest
from support import run_weir, wait_until
from support.http import send_request
from support.packs import ZERO_ID, push_change, send_push
from support.tiered_project import FILE_BYTES, MEBIBYTE
from support.upload_pack import encode_command, parse_reply, post_upload_pack
from support.voters import start_new_voter, wait_for_log_line
from test_security import append_checksum

WAITING_METRIC = "weir_outage_waiting_requests"
SCRUBBED_METRIC = "weir_object_store_scrubbed_bytes_total"
KEEPALIVE = b"0005\x01"
SLOT_COUNT = 8
FEW_SLOTS = [f"admission.{name}.max_admitted={SLOT_COUNT}" for name in ("small", "bulk")]


def encode_fetch(object_id):
    return encode_command("fetch", [f"want {object_id}", "done"])


def start_fetch(url, object_id):
    """Returns a socket with a fetch in progress."""
    parts, body = urlsplit(url), encode_fetch(object_id)
    client = socket.create_connection((parts.hostname, parts.port))
    header = f"POST {parts.path}/git-upload-pack HTTP/1.1\r\nHost: {parts.netloc}\r\n"
    header += f"Git-Protocol: version=2\r\nContent-Length: {len(body)}\r\n\r\n"
    client.sendall(header.encode() + body)
    return client


def offload_small_files(project):
    """Pushes text files that the voters evict, and returns the repository that pushed them."""
    project.run_admin("object-store", "enable", "--redundant")
    generator = random.Random(1)
    source = project.git.init(project.path / "source")
    source.commit_files({f"file{index}": generator.randbytes(80_000).hex() for index in range(60)})
    source.run("push", "-q", project.cluster.get_url(project.name), "main")
    wait_until(lambda: project.count_large_files() == 0, "every voter evicts the segment")
    return source


def wait_for_status(project, text):
    wait_until(lambda: text in project.run_admin("status").stdout, f"the status has {text!r}")


def wait_until_healthy(project):
    def has_no_problem():
        return not any(node["object_store_problem"] for node in project.get_status()["nodes"])

    wait_until(has_no_problem, "no voter reports a problem")


@pytest.mark.parametrize("node_index", [0, 3], ids=["voter", "edge"])
def test_a_pack_outlasts_an_outage_that_begins_in_its_middle(start_project, node_index):
    project = start_project(edges=1)
    project.offload_file()
    node = project.cluster.nodes[node_index]
    project.proxy.max_read_bytes = project.proxy.read_bytes + 3 * MEBIBYTE

    with ThreadPoolExecutor() as pool:
        clone = pool.submit(project.clone_and_check, node_index)
        wait_until(lambda: node.get_metric(WAITING_METRIC) or clone.done(), "the fetch waits")
        wait_for_status(project, "UNAVAILABLE")
        assert not clone.done()
        project.proxy.max_read_bytes = sys.maxsize
        clone.result()

    wait_until_healthy(project)


def test_weir_outlasts_an_outage(start_project):
    project = start_project(edges=1)
    blob = project.offload_file()[2]
    project.proxy.is_down = True

    with ThreadPoolExecutor() as pool:
        url = project.cluster.get_url(project.name, 3)
        clone = pool.submit(run_weir, "clone", url, project.path / "workspace")
        nodes = project.cluster.nodes
        wait_until(
            lambda: any(n.get_metric("weir_http_errors_total", code="unavailable") for n in nodes),
            "a request is refused",
        )
        project.proxy.is_down = False
        clone.result()

    assert (project.path / "workspace/file").read_bytes() == blob.content


def encode_chunk_request(url, blob_id):
    """Returns the id list of all chunks of a large blob."""
    blob_list = send_request("GET", f"{url}/weir/v1/manifest/{blob_id}").body
    varint = rb"[\x80-\xff]*[\x00-\x7f]"
    chunks = re.fullmatch(rb"(?s).{23}" + varint + rb".{6}(.*).{8}", blob_list)[1]
    ids = re.findall(rb"(?s)(.{20})" + varint, chunks)
    return append_checksum(bytes([1, 1, len(ids)]) + b"".join(ids))


def test_a_native_stream_has_keepalives_during_an_outage_that_begins_in_its_middle(start_project):
    project = start_project(voters=1)
    node, url = project.cluster.nodes[0], project.cluster.get_url(project.name)
    request = encode_chunk_request(url, project.offload_file()[2].id)
    project.clear_store_caches()
    project.proxy.max_read_bytes = project.proxy.read_bytes + 3 * MEBIBYTE

    # The timeout is the silence after which weir abandons a response.
    parts = urlsplit(f"{url}/weir/v1/chunks")
    with contextlib.closing(http.client.HTTPConnection(parts.netloc, timeout=10)) as connection:
        connection.request("POST", parts.path, request, {"Weir-Accept-Delay": "1"})
        response, body = connection.getresponse(), b""
        while node.get_metric("weir_object_store_outage_seconds") < 15:
            body += response.read1(MEBIBYTE)
        assert len(body) < FILE_BYTES
        project.proxy.max_read_bytes = sys.maxsize
        body += response.read()

    expected = send_request("POST", parts.geturl(), request).body
    assert len(expected) > FILE_BYTES and body.endswith(expected)


def test_responses_that_the_store_cuts_are_resumed(start_project):
    project = start_project(voters=1)
    project.proxy.cuts_reads = True

    project.offload_file()

    project.clone_and_check()
    assert project.cluster.nodes[0].get_metric("weir_object_store_failures_total") > 0


def test_only_a_long_outage_ends_a_response_and_the_error_says_so(start_project):
    project = start_project(voters=1, settings=["admission.outage_timeout=2s"])
    blob = project.offload_file()[2]
    project.proxy.max_read_bytes = project.proxy.read_bytes + 3 * MEBIBYTE

    response = post_upload_pack(project.cluster.get_url(project.name), encode_fetch(blob.id))

    reply = parse_reply(response.body)
    assert 0 < len(reply.pack) < FILE_BYTES
    for text in ("admission.outage_timeout", "SlowDown", "retry after"):
        assert text in reply.error


@pytest.mark.parametrize("node_index", [0, 1], ids=["voter", "edge"])
def test_a_begun_pack_outlasts_the_timeout_of_other_requests(start_project, node_index):
    settings = ["admission.outage_timeout=1s", "admission.pack_outage_timeout=1h"]
    project = start_project(voters=1, edges=1, settings=settings)
    blob = project.offload_file()[2]
    node = project.cluster.nodes[node_index]
    project.proxy.max_read_bytes = project.proxy.read_bytes + 3 * MEBIBYTE

    with ThreadPoolExecutor() as pool:
        url = node.get_repository_url(project.name)
        fetch = pool.submit(post_upload_pack, url, encode_fetch(blob.id))
        wait_until(lambda: node.get_metric(WAITING_METRIC) or fetch.done(), "the fetch waits")
        assert not wait([fetch], timeout=4).done, "the pack ended during the outage"
        project.proxy.max_read_bytes = sys.maxsize
        reply = parse_reply(fetch.result().body)

    assert not reply.error and len(reply.pack) > FILE_BYTES


@pytest.mark.parametrize("node_index", [0, 1], ids=["voter", "edge"])
def test_a_pack_keeps_the_object_of_a_replaced_segment(start_project, node_index):
    project = start_project(voters=1, edges=1, retention="2s")
    project.run_admin("object-store", "enable", "--redundant")
    url = project.cluster.get_url(project.name, node_index)
    size_bytes = 64 * MEBIBYTE  # More than the buffers between the store and the client hold.
    commit, _, blob = project.push_file("read", size_bytes)
    wait_until(lambda: project.count_large_files() == 0, "the voter evicts the segment")
    keys = list_segment_keys(project)

    parts = urlsplit(f"{url}/git-upload-pack")
    with contextlib.closing(http.client.HTTPConnection(parts.netloc)) as connection:
        connection.request("POST", parts.path, encode_fetch(blob.id), {"Git-Protocol": "version=2"})
        response = connection.getresponse()
        body = response.read(MEBIBYTE)
        send_push(url, [(commit.id, ZERO_ID, "refs/heads/read")], b"")
        wait_until(
            lambda: project.get_status()["object_store"]["segment_count"] == 0,
            "a rewrite replaces the segment",
        )
        # The store deletes in the order of the replacements, so this shows that `keys` were due.
        wait_for_next_deletion(project)
        body += response.read()

    reply = parse_reply(body)
    assert not reply.error and len(reply.pack) > size_bytes
    wait_until(lambda: not keys & set(project.list_keys()), "the objects are deleted afterwards")


def list_segment_keys(project):
    return {key for key in project.list_keys() if "/writers/" not in key}


def wait_for_next_deletion(project):
    """Offloads a file of a new repository, and waits until its object is deleted."""
    url = project.cluster.get_url(project.cluster.create_repository(default_branch="main"))
    earlier_keys = set(project.list_keys())
    commit = push_change(url, "refs/heads/topic", random.Random(0).randbytes(FILE_BYTES))[0]
    wait_until(lambda: project.get_status()["object_store"]["segment_count"], "it is uploaded")
    keys = list_segment_keys(project) - earlier_keys
    assert keys
    send_push(url, [(commit.id, ZERO_ID, "refs/heads/topic")], b"")
    wait_until(lambda: not keys & set(project.list_keys()), "its object is deleted")


def test_a_fetch_that_cannot_wait_is_refused_with_a_retry_hint(start_project):
    project = start_project(voters=1, settings=FEW_SLOTS)
    blob_id = offload_small_files(project).resolve_revision("main:file7")
    node, url = project.cluster.nodes[0], project.cluster.get_url(project.name)
    project.proxy.is_down = True

    with contextlib.ExitStack() as stack:
        clients = [stack.enter_context(start_fetch(url, blob_id)) for _ in range(SLOT_COUNT)]
        wait_until(lambda: KEEPALIVE in clients[0].recv(4096), "a waiting fetch gets a keepalive")
        wait_until(lambda: node.get_metric(WAITING_METRIC) == SLOT_COUNT, "the fetches wait")
        response = post_upload_pack(url, encode_fetch(blob_id))

    # A slow machine may send a keepalive first, and then the hint is only in the text.
    is_refused = response.status == 503 and int(response.headers["Retry-After"]) > 0
    assert is_refused or not parse_reply(response.body).pack
    assert "object store" in response.text and "retry after" in response.text


@pytest.mark.parametrize("node_index", [0, 3], ids=["voter", "edge"])
def test_a_store_that_hangs_stops_no_other_request(start_project, node_index):
    project = start_project(edges=1, settings=FEW_SLOTS)
    source = offload_small_files(project)
    node = project.cluster.nodes[node_index]
    url = node.get_repository_url(project.name)
    project.proxy.is_hung = True

    with contextlib.ExitStack() as stack:
        for _ in range(SLOT_COUNT):
            stack.enter_context(start_fetch(url, source.resolve_revision("main:file7")))
        # More than their identity's share of the slots.
        wait_until(lambda: node.get_metric("weir_admitted_requests") == SLOT_COUNT, "admission")
        assert project.git.list_remote_refs(url) == {"refs/heads/main": source.resolve_revision()}
        project.git.clone(url, project.path / "partial", "--bare", "--filter=blob:none")
        source.commit_files({"new": "content"})
        source.run("push", "-q", url, "main")
        project.run_admin("member", "add", start_new_voter(project.cluster).url)
        wait_until(lambda: node.get_metric(WAITING_METRIC) == SLOT_COUNT, "the fetches wait")
        wait_for_status(project, "UNAVAILABLE")

    wait_until(lambda: node.get_metric("weir_admitted_requests") == 0, "their work ends")


def test_an_edit_is_pushed_and_fetched_while_its_base_is_unavailable(start_project):
    project = start_project(voters=1)
    source = offload_small_files(project)
    url = project.cluster.get_url(project.name)
    workspaces = [project.git.open(project.path / name) for name in ("author", "agent")]
    for workspace in workspaces:
        run_weir("clone", url, workspace.path)
    project.proxy.is_down = True
    project.clear_store_caches()

    content = (source.path / "file7").read_text() + "edit"
    workspaces[0].commit_files({"file7": content})
    run_weir("push", "origin", "HEAD:main", cwd=workspaces[0].path)

    source.run("pull", "-q", "--ff-only", url, "main")
    run_weir("sync", cwd=workspaces[1].path)
    assert (source.path / "file7").read_text() == content
    assert (workspaces[1].path / "file7").read_text() == content


def test_full_disk_error_names_the_pending_uploads_to_the_store(start_project):
    project = start_project(voters=1, settings=["storage.reserved_space=512MiB"])
    node = project.cluster.nodes[0]
    project.run_admin("object-store", "enable", "--redundant")
    project.proxy.is_down = True
    project.push_file("main")
    node.config.write_text(node.config.read_text().replace("'512MiB'", "'100000GiB'"))
    node.restart()

    def get_push_error():
        with pytest.raises(AssertionError) as failure:
            project.push_file("topic", size=1000)
        return str(failure.value)

    wait_until(lambda: "uploads to the object store lag by 9.0 MiB" in get_push_error(), "a cause")
    assert "the disk is full" not in get_push_error()


def test_archived_objects_are_reported_until_they_are_restored(start_project):
    project = start_project(voters=1)
    blob = project.offload_file()[2]
    node, url = project.cluster.nodes[0], project.cluster.get_url(project.name)
    project.proxy.is_archived = True

    assert "archive storage class" in post_upload_pack(url, encode_fetch(blob.id)).text

    wait_for_status(project, "InvalidObjectState")
    assert node.get_metric("weir_object_store_unreadable_objects") == 1
    assert node.get_metric("weir_object_store_problem") == 1
    project.proxy.is_archived = False
    wait_until_healthy(project)
    project.clone_and_check()


@contextlib.contextmanager
def delay_responses(proxy, is_delayed):
    """Delays responses that match `is_delayed(path, status)`. Yields a list of their paths."""
    paths, is_released = [], threading.Event()

    def delay_response(path, status):
        if is_delayed(path, status):
            paths.append(path)
            is_released.wait()

    proxy.on_response = delay_response
    try:
        yield paths
    finally:
        is_released.set()


def test_a_read_that_precedes_a_failure_does_not_clear_its_report(start_project):
    project = start_project(voters=1)
    blob = project.offload_file()[2]
    node, url = project.cluster.nodes[0], project.cluster.get_url(project.name)
    # After this, the proxy has no read left that could be mistaken for one of the next process.
    wait_until(lambda: node.get_metric(SCRUBBED_METRIC), "the first scrub has its response")
    node.kill()
    offset = node.log.stat().st_size

    with delay_responses(project.proxy, lambda _, status: status == 206) as paths:
        node.start()
        wait_until(lambda: paths, "the store has answered the scrubber")
        project.proxy.is_archived = True
        assert "archive storage class" in post_upload_pack(url, encode_fetch(blob.id)).text
        wait_for_log_line(node, "was not scrubbed", offset)  # The last read that the fetch causes.
    wait_until(lambda: node.get_metric(SCRUBBED_METRIC), "the scrubber has the delayed response")

    assert node.get_metric("weir_object_store_unreadable_objects") == 1
    assert node.get_metric("weir_object_store_problem") == 1


def test_a_probe_that_precedes_an_outage_does_not_end_it(start_project):
    project = start_project(voters=1)
    blob = project.offload_file()[2]
    node, url = project.cluster.nodes[0], project.cluster.get_url(project.name)

    with ThreadPoolExecutor() as pool:
        with delay_responses(project.proxy, lambda path, _: "health-probe" in path) as paths:
            # This command probes the store.
            pool.submit(project.run_admin, "object-store", "enable", "--redundant", check=False)
            wait_until(lambda: paths, "the store has answered a probe")
            project.proxy.is_down = True
            client = start_fetch(url, blob.id)
            wait_for_status(project, "UNAVAILABLE")
        wait_until(lambda: len(paths) > 1, "the voter sends its next probe")
    client.close()

    assert "available again" not in node.log.read_text()
    project.proxy.is_down = False
    wait_until_healthy(project)


def test_a_slow_or_absent_store_is_reported_without_any_client(start_project):
    project = start_project(voters=1)
    node = project.cluster.nodes[0]
    project.proxy.is_down = True
    node.restart()
    wait_for_status(project, "UNAVAILABLE")
    assert node.get_metric("weir_object_store_outage_seconds") > 0

    project.proxy.delay_seconds = 2
    project.proxy.is_down = False

    wait_for_status(project, "SLOW")
    assert node.get_metric("weir_object_store_latency_seconds") >= 2
    assert node.get_metric("weir_object_store_outage_seconds") == 0


def test_the_tier_is_enabled_right_after_an_outage(start_project):
    project = start_project(voters=1)
    project.proxy.is_down = True
    project.cluster.nodes[0].restart()
    wait_for_status(project, "UNAVAILABLE")

    project.proxy.is_down = False

    project.cluster.nodes[0].call_admin("PUT", "object-store", {"is_enabled": True})


def test_a_rewritten_secret_key_file_is_used_at_once_and_may_have_a_bom(start_project, tmp_path):
    key_file = tmp_path / "secret-key"
    key_file.write_text("wrong")
    project = start_project(voters=1)
    node, store = project.cluster.nodes[0], project.proxy.store
    config = node.config.read_text()
    node.config.write_text(config.replace(str(store.secret_key_file), str(key_file)))
    node.restart()
    wait_for_status(project, "SignatureDoesNotMatch")

    key_file.write_text(f"\ufeff{store.secret_key_file.read_text()}\r\n")

    wait_until_healthy(project)
    project.offload_file()
    project.clone_and_check()


def test_a_malformed_credentials_file_is_named_without_its_secret(start_project, tmp_path):
    project = start_project(voters=1)
    path = tmp_path / "credentials.json"
    path.write_text(json.dumps(project.proxy.store.create_temporary_credentials()))
    project.use_credentials_file(path)

    path.write_text(json.dumps({"AccessKeyId": "weir", "SecretKey": "private"}))

    result = project.run_admin("object-store", "enable", check=False)
    assert f"SecretAccessKey in {path}" in result.stderr and "private" not in result.stderr


def test_the_scrub_keeps_to_its_daily_size(start_project):
    settings = ["storage.scrub_interval=1s", "object_store.daily_scrub_size=1MiB"]
    project = start_project(voters=1, settings=settings)
    node = project.cluster.nodes[0]
    project.offload_file()
    wait_until(lambda: node.get_metric("weir_object_store_scrubbed_bytes_total"), "the first read")

    pass_count = node.get_metric("weir_scrub_passes_total")
    wait_until(lambda: node.get_metric("weir_scrub_passes_total") >= pass_count + 4, "local passes")

    assert node.get_metric("weir_object_store_scrubbed_bytes_total") < 2 * FILE_BYTES
