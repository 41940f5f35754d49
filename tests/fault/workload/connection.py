"""A minimal client of Git's smart HTTP protocol. It never retries, and hides no failure."""

import contextlib
import http.client
import io
import ssl
from typing import Callable, Iterable, Iterator, Mapping, Optional, Sequence
from urllib.parse import urlsplit

from fault.record import Outcome, Update
from support.packs import ZERO_ID, GitObject, encode_pack, encode_packet, encode_push

_PACK_BAND = b"\x01"
_ERROR_BAND = b"\x03"
_DELIMITER = b"0001"
_FLUSH = b"0000"


class RequestError(Exception):
    def __init__(self, outcome: Outcome, detail: str) -> None:
        super().__init__(detail)
        self.outcome = outcome


def classify_fetch_error(message: str, default: Outcome) -> Outcome:
    """Maps the error messages of docs/users/git-compatibility.md to outcomes."""
    if "has expired" in message:
        return Outcome.EXPIRED
    return Outcome.NOT_FOUND if "not our ref" in message else default


def split_packets(data: bytes) -> Iterator[bytes]:
    """Yields the payloads of the data packets. The last one may be incomplete."""
    stream = io.BytesIO(data)
    while len(header := stream.read(4)) == 4:
        if (length := int(header, 16)) > 4:
            yield stream.read(length - 4)


def _encode_command(command: str, arguments: Sequence[str]) -> bytes:
    lines = b"".join(encode_packet(f"{argument}\n".encode()) for argument in arguments)
    return encode_packet(f"command={command}\n".encode()) + _DELIMITER + lines + _FLUSH


class Connection:
    """A persistent connection to one repository on one node. Methods raise RequestError."""

    def __init__(
        self, url: str, tls_context: Optional[ssl.SSLContext], token: str, timeout_seconds: float
    ) -> None:
        parts = urlsplit(url)
        # Called between a response's headers and its body, to stall the reader.
        self.wait_before_body: Callable[[], object] = lambda: None
        # Returns the pieces of a request's body, to slow the sender.
        self.split_body: Callable[[bytes], Iterable[bytes]] = lambda body: [body]
        self._path = parts.path
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._connection = (
            http.client.HTTPSConnection(parts.netloc, timeout=timeout_seconds, context=tls_context)
            if parts.scheme == "https"
            else http.client.HTTPConnection(parts.netloc, timeout=timeout_seconds)
        )

    def close(self) -> None:
        self._connection.close()

    def send_request(
        self, endpoint: str, body: bytes, content_type: str, added_headers: Mapping[str, str] = {}
    ) -> tuple[int, bytes]:
        """Returns the status and the body. A body that is cut inside a pack is TRUNCATED."""
        self._write_request(endpoint, body, content_type, added_headers)
        return self._read_response()

    def _write_request(
        self, endpoint: str, body: bytes, content_type: str, added_headers: Mapping[str, str]
    ) -> None:
        headers = {**self._headers, "Content-Type": content_type, "Git-Protocol": "version=2"}
        headers["Content-Length"] = str(len(body))
        headers |= added_headers
        with self._close_on_failure():
            target = f"{self._path}/{endpoint}"
            self._connection.request("POST", target, self.split_body(body), headers)

    @contextlib.contextmanager
    def _close_on_failure(self) -> Iterator[None]:
        try:
            yield
        except (OSError, http.client.HTTPException) as error:
            self.close()
            raise RequestError(Outcome.FAILED, repr(error)) from error

    def _read_response(self) -> tuple[int, bytes]:
        with self._close_on_failure():
            response = self._connection.getresponse()
        self.wait_before_body()
        received = bytearray()
        try:
            while block := response.read1(1 << 20):
                received += block
            response.read()
        except (OSError, http.client.HTTPException) as error:
            self.close()
            is_cut = _PACK_BAND + b"PACK" in received and not isinstance(error, TimeoutError)
            outcome = Outcome.TRUNCATED if is_cut else Outcome.FAILED
            raise RequestError(outcome, f"{error!r} after {len(received)} bytes") from error
        if response.status == http.client.TOO_MANY_REQUESTS and "Retry-After" not in response.msg:
            raise RequestError(Outcome.TRUNCATED, "status 429 has no Retry-After header")
        if response.status == http.client.UNAUTHORIZED:
            raise RequestError(Outcome.DENIED, received.decode(errors="replace"))
        return response.status, bytes(received)

    def read_refs(self, names: Sequence[str], prefixes: Sequence[str] = ()) -> dict[str, str]:
        """Returns the value of each of `names`, in one listing of `prefixes` or of `names`."""
        arguments = [f"ref-prefix {prefix}" for prefix in prefixes or names]
        response = self._call_service("git-upload-pack", _encode_command("ls-refs", arguments))
        lines = [line.decode().rstrip("\n") for line in split_packets(response)]
        if any(line.startswith("ERR ") for line in lines):
            raise RequestError(Outcome.SERVER_ERROR, lines[-1])
        if not response.endswith(_FLUSH):
            raise RequestError(Outcome.CORRUPT, "the ref listing has no flush packet")
        listed = {line.split()[1]: line.split()[0] for line in lines}
        return {name: listed.get(name, ZERO_ID) for name in names}

    def fetch_pack(self, object_id: str, is_shallow: bool) -> bytes:
        self.request_pack(object_id, is_shallow)
        return self.receive_pack()

    def request_pack(self, object_id: str, is_shallow: bool) -> None:
        arguments = [f"want {object_id}", "ofs-delta", *["deepen 1"] * is_shallow, "done"]
        self._write_service_request("git-upload-pack", _encode_command("fetch", arguments))

    def receive_pack(self) -> bytes:
        pack = bytearray()
        for payload in split_packets(self._read_service_response()):
            if payload.startswith(_PACK_BAND):
                pack += payload[1:]
            elif payload.startswith((b"ERR ", _ERROR_BAND)):
                message = payload.decode(errors="replace")
                outcome = classify_fetch_error(message, Outcome.SERVER_ERROR)
                raise RequestError(Outcome.TRUNCATED if pack else outcome, message)
        return bytes(pack)

    def push_objects(
        self,
        updates: Sequence[Update],
        objects: Sequence[GitObject],
        headers: Mapping[str, str] = {},
    ) -> None:
        """Pushes atomically. Returns only if the node acknowledges every update."""
        commands = [(update.old_id, update.new_id, update.ref) for update in updates]
        body = encode_push(
            commands, encode_pack(objects) if objects else b"", "report-status atomic"
        )
        response = self._call_service("git-receive-pack", body, headers)
        lines = [line.decode().rstrip("\n") for line in split_packets(response)]
        report = "; ".join(lines)
        accepted_count = sum(f"ok {update.ref}" in lines for update in updates)
        if 0 < accepted_count < len(updates):
            raise RequestError(Outcome.CORRUPT, f"an atomic push is partly accepted: {report}")
        if accepted_count == 0:
            is_definite = any(line.startswith("ng ") for line in lines) and "may or" not in report
            raise RequestError(Outcome.REJECTED if is_definite else Outcome.SERVER_ERROR, report)

    def _call_service(self, service: str, body: bytes, headers: Mapping[str, str] = {}) -> bytes:
        self._write_service_request(service, body, headers)
        return self._read_service_response()

    def _write_service_request(
        self, service: str, body: bytes, headers: Mapping[str, str] = {}
    ) -> None:
        self._write_request(service, body, f"application/x-{service}-request", headers)

    def _read_service_response(self) -> bytes:
        status, response = self._read_response()
        if status != http.client.OK:
            message = f"{status} {response.decode(errors='replace')}"
            raise RequestError(Outcome.SERVER_ERROR, message)
        return response
