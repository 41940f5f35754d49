"""A real S3-compatible store, behind a proxy that makes it slow, down or wrong."""

import contextlib
import http.client
import http.server
import json
import threading
import time
from pathlib import Path
from typing import Container, Iterator
from urllib.parse import urlsplit

from support.cluster import Cluster
from support.installers import run_installer
from support.programs import run_command

_ERROR_BODY = "<Error><Code>{}</Code></Error>"


def install_object_store() -> str:
    """Returns the path of the program."""
    return str(run_installer("install-object-store"))


@contextlib.contextmanager
def run_object_store(directory: Path) -> Iterator["ObjectStore"]:
    """`dev-cluster` starts the store. Its one voter is not needed, and is stopped."""
    with Cluster(directory, voters=1, has_object_store=True) as cluster:
        cluster.nodes[0].kill()
        yield ObjectStore(directory)


class ObjectStore:
    """The store of the `dev-cluster` in `directory`."""

    def __init__(self, directory: Path) -> None:
        self.url: str = json.loads((directory / "cluster.json").read_text())["object_store"]["url"]
        self.secret_key_file = directory / "object-store" / "secret-key"

    def send_request(self, method: str, target: str) -> str:
        """`target` follows the bucket's URL, and may have curl's ranges. Returns the bodies."""
        command = ["curl", "--silent", "--fail", "--noproxy", "*", "--request", method]
        command += ["--aws-sigv4", "aws:amz:us-east-1:s3"]
        command += ["--user", f"weir:{self.secret_key_file.read_text()}"]
        command += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
        command += ["--data", "content"] if method == "PUT" else []
        return str(run_command([*command, self.url + target]).stdout)

    def list_keys(self, prefix: str) -> list[str]:
        """Returns at most 1,000 keys. `prefix` has only letters and digits."""
        listing = self.send_request("GET", f"/?list-type=2&prefix={prefix}")
        return [part.partition("</Key>")[0] for part in listing.split("<Key>")[1:]]


class StoreProxy:
    """Passes requests on unchanged, except as its attributes say. Use it as a context manager."""

    def __init__(self, store: ObjectStore, host: str = "127.0.0.1") -> None:
        self.store = store
        self.is_down = False  # Every request is answered with 503 SlowDown.
        self.failing_write_numbers: Container[int] = ()  # Values of `write_count`.
        self.refuses_deletions = False
        self.delay_seconds = 0.0
        self.damages_reads = False
        self.damages_writes = False
        self.read_bytes = 0
        self.write_count = 0
        self._server = http.server.ThreadingHTTPServer((host, 0), self._make_handler())
        self.url = f"http://{host}:{self._server.server_port}{urlsplit(store.url).path}"

    def __enter__(self) -> "StoreProxy":
        threading.Thread(target=self._server.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._server.shutdown()
        self._server.server_close()

    def make_settings(self, cache_size: str = "2MiB") -> dict[str, str]:
        """Returns the configuration of a voter that uploads each blob segment of 4 MiB or more."""
        return {
            "object_store.url": self.url,
            "object_store.access_key": "weir",
            "object_store.secret_key_file": str(self.store.secret_key_file),
            "object_store.cache_size": cache_size,
            "object_store.min_segment_size": "4MiB",
        }

    def _forward(self, request: http.server.BaseHTTPRequestHandler) -> tuple[int, str, bytes]:
        """Returns the status, the ETag and the body."""
        body = request.rfile.read(int(request.headers.get("Content-Length", 0)))
        time.sleep(self.delay_seconds)
        is_write = request.command == "PUT" and not self.is_down and "/writers/" not in request.path
        self.write_count += is_write
        is_refused = request.command == "DELETE" and self.refuses_deletions
        is_refused |= is_write and self.write_count in self.failing_write_numbers
        if self.is_down or is_refused:
            return http.client.SERVICE_UNAVAILABLE, "", _ERROR_BODY.format("SlowDown").encode()
        if is_write:
            body = _damage(body) if self.damages_writes else body
        headers = {name: value for name, value in request.headers.items() if name != "Expect"}
        connection = http.client.HTTPConnection(urlsplit(self.store.url).netloc)
        with contextlib.closing(connection):
            connection.request(request.command, request.path, body, headers)
            response = connection.getresponse()
            content = response.read()
        if response.status == http.client.PARTIAL_CONTENT:
            self.read_bytes += len(content)
            content = _damage(content) if self.damages_reads else content
        return response.status, response.getheader("ETag", ""), content

    def _make_handler(self) -> type[http.server.BaseHTTPRequestHandler]:
        forward = self._forward

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def handle(self) -> None:
                with contextlib.suppress(ConnectionError):  # The voter has been killed.
                    super().handle()

            def do_GET(self) -> None:
                status, etag, content = forward(self)
                self.send_response_only(status)
                self.send_header("ETag", etag)
                self.send_header("Date", self.date_time_string())
                self.send_header("Content-Length", str(len(content)))
                self.end_headers()
                self.wfile.write(content)

            do_PUT = do_POST = do_DELETE = do_GET

        return Handler


def _damage(content: bytes) -> bytes:
    damaged = bytearray(content)
    if damaged:
        damaged[len(damaged) // 2] ^= 1
    return bytes(damaged)
