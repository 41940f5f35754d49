"""A write is reported as refused only if no copy of it has taken effect, or can."""

import contextlib
import gzip
import http.client
import json
import os
import re
import socket
import socketserver
import threading
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.http import send_request
from support.packs import ZERO_ID, encode_pack, encode_push, make_change, post_push, push_change
from support.programs import run_weir
from support.upload_pack import encode_command
from support.waiting import wait_until

MAIN = "refs/heads/main"
UNKNOWN_OUTCOME = "may or may not have taken effect"
BULK = {"class": "bulk"}
KEEPALIVE = b"0005\x01"
FORBIDDEN = b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n"


@contextlib.contextmanager
def run_lossy_relay(node, request_pattern, later_response=None):
    """Yields a relay to `node`, which also serves as an HTTP proxy.

    It closes the connection instead of the first response to a request that matches
    `request_pattern`. If `later_response` is set, it answers the later ones itself.
    """
    address = urllib.parse.urlsplit(node.url)

    class Handler(socketserver.BaseRequestHandler):
        def relay_responses(self, connection):
            with contextlib.suppress(OSError):
                while (data := connection.recv(1 << 16)) and not self.drops_response:
                    self.request.sendall(data)
                self.request.shutdown(socket.SHUT_RDWR)

        def handle(self):
            self.drops_response = False
            with socket.create_connection((address.hostname, address.port)) as connection:
                threading.Thread(
                    target=self.relay_responses, args=(connection,), daemon=True
                ).start()
                with contextlib.suppress(OSError):
                    while data := self.request.recv(1 << 16):
                        if re.match(request_pattern, data):
                            relay.request_count += 1
                            self.drops_response = relay.request_count == 1
                            if later_response and not self.drops_response:
                                self.request.sendall(later_response)
                                return
                        # A keepalive would start the response before the commit.
                        data = data.replace(b"Weir-Accept-Delay: 1\r\n", b"")
                        connection.sendall(data.replace(f" {node.url}/".encode(), b" /", 1))

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as relay:
        relay.daemon_threads, relay.request_count = True, 0
        relay.url = f"http://127.0.0.1:{relay.server_address[1]}"
        threading.Thread(target=relay.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield relay
        finally:
            relay.shutdown()


def make_push(ref, byte_count=10):
    objects = make_change(os.urandom(byte_count))
    updates = [(ZERO_ID, objects[0].id, ref)]
    return encode_push(updates, encode_pack(objects), "report-status side-band-64k")


def open_request(url, body, headers):
    """Sends a POST, and returns its socket. `body` has the framing that `headers` states."""
    address = urllib.parse.urlsplit(url)
    connection = socket.create_connection((address.hostname, address.port), 60)
    lines = [f"POST {address.path} HTTP/1.1", "Host: node", *map(": ".join, headers.items())]
    connection.sendall("\r\n".join([*lines, "", ""]).encode() + body)
    return connection


def test_admin_command_whose_response_is_lost_has_an_unknown_outcome(cluster, repository):
    with run_lossy_relay(cluster.nodes[0], b"DELETE ") as relay:
        result = run_weir(
            "admin", "--url", relay.url, "repo", "delete", repository, "--yes", check=False
        )
    assert relay.request_count == 1
    assert result.returncode == 6 and UNKNOWN_OUTCOME in result.stderr


def test_refused_admin_command_claims_no_unknown_outcome(cluster, repository):
    url = cluster.nodes[0].url
    result = run_weir("admin", "--url", url, "repo", "create", repository, check=False)
    assert result.returncode == 3 and UNKNOWN_OUTCOME not in result.stderr


@pytest.mark.parametrize("later_response", [None, FORBIDDEN], ids=["repeated", "refused"])
def test_ref_restore_whose_response_is_lost_takes_effect_once(cluster, repository, later_response):
    url = cluster.get_url(repository)
    first_id = push_change(url, MAIN, b"first")[0].id
    push_change(url, MAIN, b"second", first_id)
    with run_lossy_relay(cluster.nodes[0], b"POST ", later_response) as relay:
        command = ["admin", "--url", relay.url, "ref"]
        result = run_weir(*command, "restore", repository, "main", check=False)
        changes = json.loads(run_weir("--json", *command, "log", repository).stdout)["changes"]
    assert [change["new_value"] for change in changes[2:]] == [first_id]
    assert result.returncode == (6 if later_response else 0), result.stderr
    assert (UNKNOWN_OUTCOME in result.stderr) == bool(later_response)


def test_status_that_refuses_a_repeated_push_leaves_the_outcome_unknown(
    git, start_cluster, tmp_path
):
    cluster = start_cluster(voters=1)
    url = cluster.get_url(cluster.create_repository("game"))
    push_change(url, MAIN, b"first")
    run_weir("clone", url, tmp_path / "workspace")
    workspace = git.open(tmp_path / "workspace")
    workspace.commit_files({"file": "second"})
    with run_lossy_relay(cluster.nodes[0], rb"POST \S*/git-receive-pack ", FORBIDDEN) as relay:
        workspace.run("config", "http.proxy", relay.url)
        result = run_weir("push", cwd=workspace.path, check=False)
    assert relay.request_count == 2
    assert result.returncode == 6 and UNKNOWN_OUTCOME in result.stderr


def test_no_connection_outlives_a_response_that_precedes_a_push_by_git(cluster, repository):
    url = cluster.get_url(repository)
    advertisement = send_request("GET", f"{url}/info/refs?service=git-receive-pack")
    probe = post_push(url, b"0000")
    assert advertisement.headers["Connection"] == probe.headers["Connection"] == "close"
    assert not send_request("GET", f"{url}/info/refs?service=git-upload-pack").headers["Connection"]


def test_repeated_push_in_a_full_queue_is_neither_refused_nor_finalized(start_cluster):
    limits = [f"admission.push.max_{name}=1" for name in ("running", "admitted", "queued")]
    cluster = start_cluster(settings=limits)
    node, url = cluster.nodes[0], cluster.get_url(cluster.create_repository())
    headers = {"Weir-Push-Nonce": "7", "Weir-Refs-Version": "1", "Weir-Repeated": "1"}
    body = make_push(MAIN)
    with ThreadPoolExecutor() as executor:
        # Without its peers, the voter keeps the first push in its slot.
        for voter in cluster.voters[1:]:
            voter.pause()
        try:
            for metric in ("weir_admitted_requests", "weir_queued_requests"):
                executor.submit(post_push, url, make_push(f"refs/heads/{metric}"))
                wait_until(lambda: node.get_metric(metric), f"{metric} is 1")
            response = post_push(url, body, headers)
        finally:
            for voter in cluster.voters[1:]:
                voter.resume()
    assert response.status == 200 and UNKNOWN_OUTCOME in response.text
    assert "overloaded" in response.text and "unpack" not in response.text
    wait_until(lambda: f"ok {MAIN}" in post_push(url, body, headers).text, "the push is accepted")


@pytest.mark.parametrize(
    ("ref", "pauses_before_barrier"), [(MAIN, False), (MAIN, True), ("refs/submit/main", True)]
)
def test_chunked_push_of_a_large_file_gets_keepalives(start_cluster, ref, pauses_before_barrier):
    cluster = start_cluster()
    url = cluster.get_url(cluster.create_repository())
    body = make_push(ref, 30_000_000)
    chunks = b"%x\r\n%s\r\n0\r\n\r\n" % (len(body), body)
    headers = {"Transfer-Encoding": "chunked"}
    # A node starts a request after 64 KiB of its body. The longer first part exceeds the socket
    # buffers, so the voter has passed its read barrier.
    split_offset = 1000 if pauses_before_barrier else -1000
    with open_request(f"{url}/git-receive-pack", chunks[:split_offset], headers) as connection:
        for voter in cluster.voters[1:]:
            voter.pause()
        try:
            connection.sendall(chunks[split_offset:])
            response = http.client.HTTPResponse(connection)
            response.begin()
            assert response.read(len(KEEPALIVE)) == KEEPALIVE
        finally:
            for voter in cluster.voters[1:]:
                voter.resume()
        report = response.read().decode()
        assert "unpack ok" in report
        assert (f"ok {MAIN}" if ref == MAIN else "does not exist; a push creates it") in report


@pytest.mark.parametrize("encoding", ["identity", "gzip"])
def test_queued_chunked_fetch_gets_keepalives(start_cluster, encoding):
    limits = [f"admission.bulk.max_{name}=1" for name in ("running", "admitted")]
    cluster = start_cluster(voters=1, settings=limits)
    node, url = cluster.nodes[0], cluster.get_url(cluster.create_repository())
    tip = push_change(url, MAIN, os.urandom(30_000_000))[0].id
    haves = [f"have {os.urandom(20).hex()}" for _ in range(5000)]
    body = encode_command("fetch", [f"want {tip}", *haves, "done"])
    body = gzip.compress(body) if encoding == "gzip" else body
    chunks = b"%x\r\n%s\r\n0\r\n\r\n" % (len(body), body)
    headers = {
        "Git-Protocol": "version=2",
        "Transfer-Encoding": "chunked",
        "Content-Encoding": encoding,
    }
    with open_request(f"{url}/git-upload-pack", chunks, headers):
        wait_until(lambda: node.get_metric("weir_admitted_requests", **BULK), "a fetch is admitted")
        with open_request(f"{url}/git-upload-pack", chunks, headers) as connection:
            response = http.client.HTTPResponse(connection)
            response.begin()
            assert response.read(18) == b"000dpackfile\n" + KEEPALIVE
            assert node.get_metric("weir_queued_requests", **BULK) == 1
