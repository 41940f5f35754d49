"""After SIGTERM a node finishes the responses that advance, and cuts those that stall."""

import http.client
import os
import signal
import socket
import time
from urllib.parse import urlsplit

from support.packs import push_change
from support.upload_pack import encode_command, parse_reply

FILE_BYTES = 12 * 2**20  # More than the socket buffers hold.
READ_BYTES = 64 * 2**10
DRAIN_TIMEOUT_SECONDS = 3


def start_fetch(url, object_id):
    parts = urlsplit(url)
    connection = http.client.HTTPConnection(parts.netloc, timeout=60)
    connection.connect()
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2 * READ_BYTES)
    body = encode_command("fetch", [f"want {object_id}", "done"])
    headers = {"Git-Protocol": "version=2"}
    connection.request("POST", f"{parts.path}/git-upload-pack", body, headers)
    response = connection.getresponse()
    return response, response.read(READ_BYTES)


def test_advancing_response_finishes_and_stalled_one_is_cut(start_cluster):
    cluster = start_cluster(voters=1, settings=[f"drain_timeout={DRAIN_TIMEOUT_SECONDS}s"])
    node, url = cluster.nodes[0], cluster.get_url(cluster.create_repository())
    commit = push_change(url, "refs/heads/main", os.urandom(FILE_BYTES))[0]
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as service_manager:
        name = f"weir-test-{os.urandom(8).hex()}"
        service_manager.bind(f"\0{name}")
        service_manager.settimeout(60)
        node.stop()
        node.start(env={"NOTIFY_SOCKET": f"@{name}"})
        advancing, body = start_fetch(url, commit.id)
        stalled, _ = start_fetch(url, commit.id)

        os.kill(node.pid, signal.SIGTERM)

        while not service_manager.recv(4096).startswith(b"EXTEND_TIMEOUT_USEC="):
            pass  # etcd sends notifications too.
    for _ in range(10 * (DRAIN_TIMEOUT_SECONDS + 2)):
        body += advancing.read(READ_BYTES)
        time.sleep(0.1)  # The rate of a slow link.
    reply = parse_reply(body + advancing.read())
    assert len(reply.pack) > FILE_BYTES and not reply.error
    node.wait_for_exit()
    stalled.close()
