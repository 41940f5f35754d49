"""Simulated watchers. Every fourth follows main, and the others follow a branch of their own."""

import contextlib
import multiprocessing
import os
import resource
import select
import socket
import ssl
import time
from dataclasses import dataclass, field
from multiprocessing.synchronize import Event
from typing import Iterator, Optional
from urllib.parse import urlsplit

from harness.programs import BenchmarkError
from support.http import send_request
from support.packs import encode_varint

START_TIMEOUT_SECONDS = 120
RECONNECT_INTERVAL_SECONDS = 0.5
LAST_CHUNK = b"0\r\n\r\n"
POSITION_OFFSET = 5  # After a frame's length and the tag of WatchFrame.position.


@dataclass(frozen=True)
class Credentials:
    tls: Optional[ssl.SSLContext] = None
    headers: dict[str, str] = field(default_factory=dict)


def get_watched_ref(index: int) -> str:
    return "refs/heads/main" if index % 4 == 0 else f"refs/heads/topic/{index}"


class WatcherGroup:
    """Watchers of one node. Each asks again, from a recent position, when its response ends."""

    def __init__(self, url: str, indexes: range, credentials: Credentials) -> None:
        self.url, self.parts, self.credentials = url, urlsplit(url), credentials
        self.disconnection_count = multiprocessing.RawValue("q")  # The parent process reads it.
        self.position = b""
        self.disconnected = list(indexes)
        self.connections: dict[int, tuple[socket.socket, int]] = {}

    def read_position(self) -> bytes:
        """Returns the current position as a varint."""
        url = f"{self.url}/weir/v1/watch"
        headers, tls = self.credentials.headers, self.credentials.tls
        return send_request("POST", url, b"", headers, tls_context=tls).body[POSITION_OFFSET:]

    def send_watch_request(self, connection: socket.socket, index: int) -> None:
        ref = get_watched_ref(index).encode()
        body = b"\x08" + self.position + b"\x12" + encode_varint(len(ref)) + ref
        head = f"POST {self.parts.path}/weir/v1/watch HTTP/1.1\r\nHost: {self.parts.netloc}\r\n"
        head += "".join(f"{name}: {value}\r\n" for name, value in self.credentials.headers.items())
        connection.sendall(f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body)

    def connect_watchers(self, poller: select.epoll) -> None:
        self.position = self.read_position()
        while self.disconnected:
            connection = socket.create_connection((self.parts.hostname, self.parts.port or 80))
            if tls := self.credentials.tls:
                connection = tls.wrap_socket(connection, server_hostname=self.parts.hostname)
            connection.setblocking(False)
            self.send_watch_request(connection, self.disconnected[-1])
            self.connections[connection.fileno()] = connection, self.disconnected.pop()
            poller.register(connection, select.EPOLLIN)

    def read_response(self, descriptor: int) -> None:
        connection, index = self.connections[descriptor]
        try:
            data = connection.recv(1 << 16)
            if data and (not data.startswith(b"HTTP/") or data.startswith(b"HTTP/1.1 200")):
                if data.endswith(LAST_CHUNK):
                    self.send_watch_request(connection, index)
                return
        except ssl.SSLWantReadError:  # A session ticket, or a part of a record.
            return
        except OSError:
            pass
        self.disconnection_count.value += 1
        self.connections.pop(descriptor)[0].close()
        self.disconnected.append(index)


def serve_group(group: WatcherGroup, is_connected: Event) -> None:
    os.nice(19)  # Real watchers are on other machines.
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    poller = select.epoll()
    while True:
        with contextlib.suppress(OSError):  # The node is restarting.
            group.connect_watchers(poller)
            is_connected.set()
        deadline = time.monotonic() + RECONNECT_INTERVAL_SECONDS
        while time.monotonic() < deadline:
            for descriptor, _ in poller.poll(RECONNECT_INTERVAL_SECONDS):
                group.read_response(descriptor)


@contextlib.contextmanager
def run_watchers(
    urls: list[str], count: int, credentials: Credentials = Credentials()
) -> Iterator[list[WatcherGroup]]:
    """Spreads `count` watchers evenly over `urls`."""
    context, groups = multiprocessing.get_context("fork"), []
    with contextlib.ExitStack() as stack:
        for number, url in enumerate(urls if count > 0 else []):
            is_connected = context.Event()
            groups.append(WatcherGroup(url, range(number, count, len(urls)), credentials))
            process = context.Process(target=serve_group, args=(groups[-1], is_connected))
            process.start()
            stack.callback(process.join)
            stack.callback(process.kill)
            if not is_connected.wait(START_TIMEOUT_SECONDS):
                raise BenchmarkError(f"the watchers of {url} have not connected")
        yield groups
