"""A request that was refused as overloaded keeps its age."""

import http.client
import os
from urllib.parse import urlsplit

from support import wait_until
from support.packs import push_change
from support.upload_pack import encode_command

FILE_BYTES = 30 * 2**20  # More than the socket buffers hold.


def test_repeated_request_is_admitted_before_one_that_was_queued_earlier(start_cluster):
    limits = [f"admission.bulk.max_{name}=1" for name in ("running", "admitted")]
    cluster = start_cluster(voters=1, settings=limits)
    node, url = cluster.nodes[0], urlsplit(cluster.get_url(cluster.create_repository()))
    commit = push_change(url.geturl(), "refs/heads/main", os.urandom(FILE_BYTES))[0]
    body = encode_command("fetch", [f"want {commit.id}", "done"])

    def start_fetch(metric, expected_count, headers):
        connection = http.client.HTTPConnection(url.netloc, timeout=60)
        headers = {"Git-Protocol": "version=2", **headers}
        connection.request("POST", f"{url.path}/git-upload-pack", body, headers)
        labels = {"class": "bulk"}
        wait_until(lambda: node.get_metric(metric, **labels) == expected_count, f"{metric} rises")
        return connection

    admitted = start_fetch("weir_admitted_requests", 1, {})
    queued = start_fetch("weir_queued_requests", 1, {})
    repeated = start_fetch("weir_queued_requests", 2, {"Weir-Refusal-Age-Ms": "600000"})
    admitted.close()

    # An admitted fetch holds the only slot until its response has been read.
    response = repeated.getresponse()
    assert len(response.read(2**20)) == 2**20 and node.get_metric("weir_queued_requests") == 1
    assert len(response.read()) > FILE_BYTES - 2**20
    assert len(queued.getresponse().read()) > FILE_BYTES
