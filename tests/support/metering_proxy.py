"""HTTP proxies that interrupt or delay a transfer, or simulate overload."""

import contextlib
import http.client
import http.server
import io
import sys
import threading
import urllib.parse
from typing import Any, Callable, Optional

from .cluster import Cluster

_FORWARDED_HEADERS = ("Authorization", "Content-Type", "Git-Protocol", "Weir-")


class MeteringProxy:
    """Forwards requests to the nodes of `cluster` until their bodies total `max_bytes`.

    It then refuses every request with a status that clients do not retry. With a `cut_count`, it
    instead closes that many connections in the middle of a response, and then forwards again.
    The response to a repeated request counts once, since a client hedges a slow request.
    """

    def __init__(self, cluster: Cluster, max_bytes: int, cut_count: Optional[int] = None) -> None:
        self._addresses = {urllib.parse.urlsplit(node.url).netloc for node in cluster.nodes}
        self._remaining_bytes = max_bytes
        self.cut_count = self._remaining_cuts = cut_count
        self._answered_requests: set[tuple[str, bytes]] = set()
        self.received_statuses: set[int] = set()
        self._lock = threading.Lock()
        self._server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), self._make_handler())
        self.url = f"http://127.0.0.1:{self._server.server_port}"

    def __enter__(self) -> "MeteringProxy":
        threading.Thread(target=self._server.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *exception: object) -> None:
        self._server.shutdown()
        self._server.server_close()

    def _try_spend(self, byte_count: int) -> bool:
        with self._lock:
            self._remaining_bytes -= byte_count
            return self._remaining_bytes >= 0 or self._remaining_cuts is not None

    def _is_first_answer(self, path: str, body: bytes) -> bool:
        with self._lock:
            is_first = (path, body) not in self._answered_requests
            self._answered_requests.add((path, body))
            return is_first

    def _try_cut(self) -> bool:
        with self._lock:
            if self._remaining_bytes >= 0 or not self._remaining_cuts:
                return False
            self._remaining_cuts -= 1
            return True

    def _forward(self, request: http.server.BaseHTTPRequestHandler) -> tuple[int, bytes]:
        target = urllib.parse.urlsplit(request.path)
        body = request.rfile.read(int(request.headers.get("Content-Length", 0)))
        if target.netloc in self._addresses and self._try_spend(len(body)):
            connection = http.client.HTTPConnection(target.netloc)
            names = [name for name in request.headers if name.startswith(_FORWARDED_HEADERS)]
            headers = {name: request.headers[name] for name in names}
            # A delayed response is marked by its Content-Type, which this proxy does not pass on.
            headers.pop("Weir-Accept-Delay", None)
            connection.request(request.command, target.path, body, headers)
            response = connection.getresponse()
            content = response.read()
            connection.close()
            self.received_statuses.add(response.status)
            if self._try_spend(len(content) if self._is_first_answer(target.path, body) else 0):
                return response.status, content
        return 403, b"the proxy refuses the request"

    def _make_handler(self) -> type[http.server.BaseHTTPRequestHandler]:
        forward, try_cut = self._forward, self._try_cut

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_GET(self) -> None:
                status, content = forward(self)
                self.send_response_only(status)
                self.send_header("Content-Length", str(len(content)))
                if status == http.HTTPStatus.TEMPORARY_REDIRECT:
                    self.send_header("Location", content.decode())
                if status == http.HTTPStatus.PROXY_AUTHENTICATION_REQUIRED:
                    self.send_header("Proxy-Authenticate", content.decode())
                self.close_connection = try_cut()
                sent_size = len(content) // 2 if self.close_connection else len(content)
                # A client cancels the slower of two hedged requests.
                with contextlib.suppress(ConnectionError):
                    self.end_headers()
                    self.wfile.write(content[:sent_size])

            do_POST = do_GET

        return Handler


class OverloadedProxy(MeteringProxy):
    """Answers `refusal_count` requests with 503, forwards one, and repeats."""

    def __init__(self, cluster: Cluster, refusal_count: int) -> None:
        super().__init__(cluster, sys.maxsize)
        self._period = refusal_count + 1
        self.request_count = 0

    def _forward(self, request: http.server.BaseHTTPRequestHandler) -> tuple[int, bytes]:
        with self._lock:
            self.request_count += 1
            is_refused = self.request_count % self._period != 0
        if not is_refused:
            return super()._forward(request)
        request.rfile.read(int(request.headers.get("Content-Length", 0)))
        return 503, b"the node is overloaded"


class DelayingProxy(MeteringProxy):
    """Runs `action` before it forwards the first request whose path contains `endpoint`."""

    def __init__(self, cluster: Cluster, endpoint: str, action: Callable[[], None]) -> None:
        super().__init__(cluster, sys.maxsize)
        self._endpoint = endpoint
        self._actions = [action]

    def _forward(self, request: http.server.BaseHTTPRequestHandler) -> tuple[int, bytes]:
        with self._lock:
            if self._endpoint in request.path and self._actions:
                self._actions.pop()()
        return super()._forward(request)


class ResponseDroppingProxy(DelayingProxy):
    """Forwards that request, runs `action`, and then answers 503 in place of the response."""

    def _forward(self, request: http.server.BaseHTTPRequestHandler) -> tuple[int, bytes]:
        response = MeteringProxy._forward(self, request)
        if self._endpoint in request.path and self._actions:
            self._actions.pop()()
            return 503, b"the response was lost"
        return response


class StalePlanProxy(MeteringProxy):
    """Answers 404 to history slices until a node has been asked for `plan_count` current plans."""

    def __init__(self, cluster: Cluster, plan_count: int) -> None:
        super().__init__(cluster, sys.maxsize)
        self._remaining_plan_count = plan_count

    def _forward(self, request: http.server.BaseHTTPRequestHandler) -> tuple[int, bytes]:
        if request.path.endswith("/history-plan") and "Weir-Repeated" in request.headers:
            self._remaining_plan_count -= 1
        if "/history-slice/" in request.path and self._remaining_plan_count > 0:
            return 404, b"the segment is not in the repository"
        return super()._forward(request)


class ScriptedProxy(MeteringProxy):
    """Responds with `answer(request, forward)`, where `forward()` returns the node's response.

    A response is a status and a body. The body of status 307 is also its Location, and that of 407
    its challenge.
    """

    def __init__(self, cluster: Cluster, answer: Callable[..., tuple[int, bytes]]) -> None:
        super().__init__(cluster, sys.maxsize)
        self._answer = answer
        self._node_url = cluster.nodes[0].url

    def _forward(self, request: Any) -> tuple[int, bytes]:
        connection_input = request.rfile
        body = connection_input.read(int(request.headers.get("Content-Length", 0)))

        def forward() -> tuple[int, bytes]:
            # A request with no host has come to this proxy as to a reverse proxy.
            request.path = urllib.parse.urljoin(self._node_url, request.path)
            request.rfile = io.BytesIO(body)
            return MeteringProxy._forward(self, request)

        try:
            return self._answer(request, forward)
        finally:
            request.rfile = connection_input
