"""A CONNECT proxy that terminates TLS, and closes connections between request and response."""

import contextlib
import re
import select
import socket
import socketserver
import ssl
import threading
from typing import Any, Callable
from urllib.parse import urlsplit

from fault.injector.cluster import Cluster

_BLOCK_BYTES = 1 << 16  # More than a TLS record, so no decrypted data stays buffered.
_REQUEST_LINE = re.compile(rb"[A-Z]+ /\S* HTTP/1\.1\r\n")
# With this header, a keepalive would start the response before the write is committed.
_DELAY_HEADER = b"Weir-Accept-Delay: 1\r\n"


class LossyProxy(socketserver.ThreadingTCPServer):
    """Connects only to the nodes of `cluster`, and presents their certificates to its clients.

    When a response starts, `should_drop` gets the first _BLOCK_BYTES of its request. It may block.
    """

    daemon_threads = True
    request_queue_size = 64

    def __init__(self, cluster: Cluster, should_drop: Callable[[bytes], bool]) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self.url = f"http://127.0.0.1:{self.server_address[1]}"
        self._should_drop = should_drop
        self._upstream_context = ssl.create_default_context(cafile=cluster.ca_file)
        self._server_contexts: dict[str, ssl.SSLContext] = {}
        for machine in cluster.machines:
            context, directory = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), machine.config.parent
            context.load_cert_chain(directory / "node.pem", directory / "node-key.pem")
            self._server_contexts[urlsplit(machine.url).netloc] = context
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def server_close(self) -> None:
        self.shutdown()
        super().server_close()

    def finish_request(self, request: Any, client_address: Any) -> None:
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            match = re.match(rb"CONNECT (\S+):(\d+) ", request.recv(_BLOCK_BYTES))
            host, port = (match[1].decode(), int(match[2])) if match else ("", 0)
            if not (context := self._server_contexts.get(f"{host}:{port}")):
                return
            upstream = stack.enter_context(socket.create_connection((host, port)))
            node = self._upstream_context.wrap_socket(upstream, server_hostname=host)
            stack.enter_context(node)
            request.sendall(b"HTTP/1.1 200 Connected\r\n\r\n")
            self._relay(stack.enter_context(context.wrap_socket(request, server_side=True)), node)

    def _relay(self, client: ssl.SSLSocket, node: ssl.SSLSocket) -> None:
        pending_request = b""
        while True:
            for source in select.select([client, node], [], [])[0]:
                source.setblocking(False)
                try:
                    data = source.recv(_BLOCK_BYTES)
                except ssl.SSLWantReadError:  # An incomplete record, or a session ticket.
                    continue
                finally:
                    source.setblocking(True)
                if not data:
                    return
                if source is client:
                    if _REQUEST_LINE.match(data):
                        pending_request = data = data.replace(_DELAY_HEADER, b"", 1)
                    elif pending_request:
                        pending_request = (pending_request + data)[:_BLOCK_BYTES]
                    node.sendall(data)
                    continue
                if pending_request and not data.startswith(b"HTTP/1.1 100 "):
                    if self._should_drop(pending_request):
                        return
                    pending_request = b""
                client.sendall(data)
