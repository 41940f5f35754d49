"""A proxy that speaks HTTP, CONNECT and SOCKS5, and requires the password of `CREDENTIALS`."""

import base64
import contextlib
import re
import select
import socket
import socketserver
import ssl
import threading
import time
import urllib.parse
from typing import Any, Optional

from .cluster import Cluster

CREDENTIALS = "ada:p%40ss"
DECODED_CREDENTIALS = urllib.parse.unquote(CREDENTIALS).encode()


def receive_exactly(connection: socket.socket, size: int) -> bytes:
    data = b""
    while len(data) < size:
        piece = connection.recv(size - len(data))
        if not piece:
            raise ConnectionError("the client has closed the connection")
        data += piece
    return data


def receive_string(connection: socket.socket) -> bytes:
    return receive_exactly(connection, receive_exactly(connection, 1)[0])


def accept_socks_request(client: socket.socket) -> Optional[int]:
    """Returns the requested port, or None if the credentials are wrong."""
    receive_string(client)
    client.sendall(b"\5\2")
    receive_exactly(client, 1)
    is_accepted = receive_string(client) + b":" + receive_string(client) == DECODED_CREDENTIALS
    client.sendall(b"\1\0" if is_accepted else b"\1\1")
    if not is_accepted:
        return None
    is_name = receive_exactly(client, 4)[3] == 3
    receive_exactly(client, receive_exactly(client, 1)[0] if is_name else 4)
    port = int.from_bytes(receive_exactly(client, 2), "big")
    client.sendall(b"\5\0\0\1" + bytes(6))
    return port


def is_large_body_in_flight(header: bytes) -> bool:
    length = re.search(rb"Content-Length: (\d+)", header)
    is_large = int(length[1]) > 8192 if length else b"Transfer-Encoding: chunked" in header
    return is_large and b"Expect: 100-continue" not in header


def accept_http_request(client: socket.socket, header: bytes) -> tuple[Optional[int], bytes]:
    """Returns the requested port or None, and the bytes to pass on."""
    if b"Proxy-Authorization: Basic " + base64.b64encode(DECODED_CREDENTIALS) not in header:
        client.sendall(
            b'HTTP/1.1 407 Refused\r\nProxy-Authenticate: Basic realm="relay"\r\n'
            b"Connection: close\r\nContent-Length: 0\r\n\r\n"
        )
        return None, b""
    method, target = header.decode().split()[:2]
    if method == "CONNECT":
        client.sendall(b"HTTP/1.1 200 Connected\r\n\r\n")
        return int(target.rpartition(":")[2]), b""
    url = urllib.parse.urlsplit(target)
    header = header.replace(f"http://{url.netloc}".encode(), b"", 1)
    return url.port, header[:-2] + b"Connection: close\r\n\r\n"


def relay_bytes(client: socket.socket, node: socket.socket) -> None:
    while True:
        has_decrypted_data = isinstance(client, ssl.SSLSocket) and client.pending() > 0
        for source in [client] if has_decrypted_data else select.select([client, node], [], [])[0]:
            data = source.recv(1 << 16)
            if not data:
                return
            (node if source is client else client).sendall(data)


class RelayProxy(socketserver.ThreadingTCPServer):
    """Connects to the nodes of `cluster` only. With `tls_context` it is an HTTPS proxy.

    Each connection to a node starts after `delay_seconds`. Without TLS, each request has its own.
    Like tinyproxy, it closes after a 407 without reading the body. Whether the client then sees the
    response or a reset is a race, so `interrupted_upload_count` counts those requests.
    """

    daemon_threads = True
    request_queue_size = 64

    def __init__(
        self,
        cluster: Cluster,
        tls_context: Optional[ssl.SSLContext] = None,
        delay_seconds: float = 0,
    ) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self._ports = {urllib.parse.urlsplit(node.url).port for node in cluster.nodes}
        self._tls_context = tls_context
        self._delay_seconds = delay_seconds
        self.address = f"127.0.0.1:{self.server_address[1]}"
        self.relayed_count = 0
        self.interrupted_upload_count = 0
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()

    def server_close(self) -> None:
        self.shutdown()
        super().server_close()

    def finish_request(self, request: Any, client_address: Any) -> None:
        with contextlib.suppress(OSError):
            context = self._tls_context
            with context.wrap_socket(request, server_side=True) if context else request as client:
                self._serve_client(client)

    def _serve_client(self, client: socket.socket) -> None:
        first_byte = receive_exactly(client, 1)
        if first_byte == b"\5":
            port, data = accept_socks_request(client), b""
        else:
            header = first_byte
            while not header.endswith(b"\r\n\r\n"):
                header += receive_exactly(client, 1)
            port, data = accept_http_request(client, header)
            if port is None and is_large_body_in_flight(header):
                self.interrupted_upload_count += 1
        if port is not None and port in self._ports:
            self.relayed_count += 1
            time.sleep(self._delay_seconds)
            with socket.create_connection(("127.0.0.1", port)) as node:
                node.sendall(data)
                relay_bytes(client, node)
