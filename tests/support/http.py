"""A small HTTP client that returns error statuses instead of raising."""

import http.client
import json
import ssl
from dataclasses import dataclass
from typing import Any, Mapping, Optional
from urllib.parse import urlsplit

REQUEST_TIMEOUT_SECONDS = 90.0


@dataclass
class Response:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    @property
    def text(self) -> str:
        return self.body.decode(errors="replace")

    def parse_json(self) -> Any:
        return json.loads(self.body)


def send_request(
    method: str,
    url: str,
    body: Optional[bytes] = None,
    headers: Optional[Mapping[str, str]] = None,
    timeout_seconds: float = REQUEST_TIMEOUT_SECONDS,
    tls_context: Optional[ssl.SSLContext] = None,
) -> Response:
    """Sends one request on a new connection. Raises OSError if the server is unreachable."""
    parts = urlsplit(url)
    target = f"{parts.path}?{parts.query}" if parts.query else parts.path
    connection = (
        http.client.HTTPSConnection(parts.netloc, timeout=timeout_seconds, context=tls_context)
        if parts.scheme == "https"
        else http.client.HTTPConnection(parts.netloc, timeout=timeout_seconds)
    )
    try:
        connection.request(method, target, body, dict(headers or {}))
        response = connection.getresponse()
        return Response(response.status, response.headers, response.read())
    finally:
        connection.close()
