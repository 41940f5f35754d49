"""A real S3-compatible store, behind a proxy that makes it slow, down or wrong."""

import contextlib
import http.client
import http.server
import json
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Callable, Container, Iterator
from urllib.parse import urlsplit

from support.cluster import Cluster
from support.damage import flip_bit
from support.installers import run_installer
from support.programs import make_environment, run_command
from support.waiting import wait_until

_ERROR_BODY = "<Error><Code>{}</Code></Error>"


def install_object_store() -> str:
    """Returns the path of the program."""
    return str(run_installer("install-object-store"))


@contextlib.contextmanager
def run_object_store(directory: Path) -> Iterator["ObjectStore"]:
    """`dev-cluster` starts the store. Its one voter is not needed, and is stopped."""
    with Cluster(directory, voters=1, has_object_store=True) as cluster:
        cluster.nodes[0].kill()
        url = json.loads((directory / "cluster.json").read_text())["object_store"]["url"]
        yield ObjectStore(url, directory / "object-store" / "secret-key")


@contextlib.contextmanager
def run_minio(program: Path, directory: Path, port: int) -> Iterator["ObjectStore"]:
    address = f"127.0.0.1:{port}"
    store = ObjectStore(f"http://{address}/weir", directory / "secret-key")
    store.secret_key_file.write_text("secret-of-the-tests")
    settings = {"MINIO_ROOT_USER": "weir", "MINIO_ROOT_PASSWORD": store.secret_key_file.read_text()}
    settings |= {"MINIO_BROWSER": "off", "MINIO_UPDATE": "off", "HOME": str(directory)}

    def try_create_bucket() -> bool:
        return not run_command([*store.make_command("PUT"), store.url], check=False).returncode

    with (directory / "minio.log").open("wb") as log:
        command = [str(program), "server", "--address", address, str(directory / "data")]
        process = subprocess.Popen(command, stdout=log, stderr=log, env=make_environment(settings))
    try:
        wait_until(try_create_bucket, f"MinIO creates a bucket (log: {log.name})")
        yield store
    finally:
        process.kill()
        process.wait()


class ObjectStore:
    """A bucket, for the access key "weir"."""

    def __init__(self, url: str, secret_key_file: Path) -> None:
        self.url = url
        self.secret_key_file = secret_key_file

    def make_command(self, method: str, service: str = "s3") -> list[str]:
        """Returns a curl command that signs its request, without the URL."""
        command = ["curl", "--silent", "--fail", "--noproxy", "*", "--request", method]
        command += ["--aws-sigv4", f"aws:amz:us-east-1:{service}"]
        command += ["--user", f"weir:{self.secret_key_file.read_text()}"]
        return command + ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"] * (service == "s3")

    def send_request(self, method: str, target: str, has_body: bool = True) -> str:
        """`target` follows the bucket's URL, and may have curl's ranges. Returns the bodies."""
        command = self.make_command(method) + ["--data", "content"] * (method == "PUT" and has_body)
        return str(run_command([*command, self.url + target]).stdout)

    def flip_bit(self, key: str, offset: int, scratch_file: Path) -> None:
        """Damages the object in place, by way of `scratch_file`."""
        url = f"{self.url}/{key}"
        run_command([*self.make_command("GET"), "--output", scratch_file, url])
        flip_bit(scratch_file, offset)
        run_command([*self.make_command("PUT"), "--upload-file", scratch_file, url])

    def create_temporary_credentials(self) -> dict[str, str]:
        """Asks the store's STS, which only MinIO has. The result suits `credentials_file`."""
        command = [*self.make_command("POST", "sts"), "--data"]
        command += ["Action=AssumeRole&Version=2011-06-15", self.url.rpartition("/")[0] + "/"]
        text = run_command(command).stdout
        names = ["AccessKeyId", "SecretAccessKey", "SessionToken"]
        return {name: text.partition(f"<{name}>")[2].partition("<")[0] for name in names}

    def list_keys(self, prefix: str) -> list[str]:
        """Returns at most 1,000 keys. `prefix` has only letters and digits."""
        listing = self.send_request("GET", f"/?list-type=2&prefix={prefix}")
        return [part.partition("</Key>")[0] for part in listing.split("<Key>")[1:]]


class _Server(http.server.ThreadingHTTPServer):
    request_queue_size = 1024


class StoreProxy:
    """Passes requests on unchanged, except as its attributes say. Use it as a context manager."""

    def __init__(self, store: ObjectStore, host: str = "127.0.0.1") -> None:
        self.store = store
        self.is_down = False  # Every request is answered with 503 SlowDown.
        self.is_hung = False  # No request is answered until this is reset.
        self.is_archived = False  # Reads of existing objects get 403 InvalidObjectState.
        self.cuts_reads = False  # The connection closes in the middle of each body above 1 KiB.
        self.max_read_bytes = sys.maxsize  # From this value of `read_bytes` on, it is down.
        self.revoked_access_keys: set[str] = set()
        self.failing_write_numbers: Container[int] = ()  # Values of `write_count`.
        self.times_out_writes = False  # Those then get 400 RequestTimeout.
        self.refuses_deletions = False
        self.delay_seconds = 0.0
        self.damages_reads = False
        self.damages_writes = False
        # Called with the path and the status of each response, before the response is sent.
        self.on_response: Callable[[str, int], None] = lambda path, status: None
        self.read_bytes = 0
        self.write_count = 0
        self._server = _Server((host, 0), self._make_handler())
        self.url = f"http://{host}:{self._server.server_port}{urlsplit(store.url).path}"

    def __enter__(self) -> "StoreProxy":
        threading.Thread(target=self._server.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *exception: object) -> None:
        self.is_hung = False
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
        while self.is_hung:
            time.sleep(0.05)
        if any(f"={key}/" in request.headers["Authorization"] for key in self.revoked_access_keys):
            return http.client.FORBIDDEN, "", _ERROR_BODY.format("ExpiredToken").encode()
        is_write = request.command == "PUT" and not self.is_down and "/writers/" not in request.path
        self.write_count += is_write
        is_refused = request.command == "DELETE" and self.refuses_deletions
        is_refused |= is_write and self.write_count in self.failing_write_numbers
        if is_write and is_refused and self.times_out_writes:
            return http.client.BAD_REQUEST, "", _ERROR_BODY.format("RequestTimeout").encode()
        if self.is_down or is_refused or self.read_bytes >= self.max_read_bytes:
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
            if self.is_archived:
                return http.client.FORBIDDEN, "", _ERROR_BODY.format("InvalidObjectState").encode()
            self.read_bytes += len(content)
            content = _damage(content) if self.damages_reads else content
        return response.status, response.getheader("ETag", ""), content

    def _make_handler(self) -> type[http.server.BaseHTTPRequestHandler]:
        forward = self._forward
        proxy = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def handle(self) -> None:
                with contextlib.suppress(ConnectionError):  # The voter has been killed.
                    super().handle()

            def do_GET(self) -> None:
                status, etag, content = forward(self)
                proxy.on_response(self.path, status)
                self.send_response_only(status)
                self.send_header("ETag", etag)
                self.send_header("Date", self.date_time_string())
                self.send_header("Content-Length", str(len(content)))
                self.end_headers()
                is_read = status == http.client.PARTIAL_CONTENT
                self.close_connection = is_read and proxy.cuts_reads and len(content) > 1024
                self.wfile.write(content[: len(content) // 2] if self.close_connection else content)

            do_PUT = do_POST = do_DELETE = do_GET

        return Handler


def _damage(content: bytes) -> bytes:
    damaged = bytearray(content)
    if damaged:
        damaged[len(damaged) // 2] ^= 1
    return bytes(damaged)
