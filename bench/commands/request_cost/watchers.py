"""Simulated watchers. Every fourth follows main, and the others follow a branch of their own."""

import contextlib
import multiprocessing
import os
import resource
import select
import socket
import time
from multiprocessing.synchronize import Event
from typing import Iterator
from urllib.parse import urlsplit

from harness.programs import BenchmarkError
from support.http import send_request
from support.packs import encode_varint

START_TIMEOUT_SECONDS = 120
RECONNECT_INTERVAL_SECONDS = 0.5
LAST_CHUNK = b"0\r\n\r\n"
POSITION_OFFSET = 5  # After a frame's length and the tag of WatchFrame.position.


def read_position(url: str) -> bytes:
    """Returns the current position as a varint."""
    return send_request("POST", f"{url}/weir/v1/watch", b"").body[POSITION_OFFSET:]


class WatcherGroup:
    """Watchers of one node. Each asks again, from a recent position, when its response ends."""

    def __init__(self, url: str, indexes: range) -> None:
        self.url, self.parts = url, urlsplit(url)
        self.position = b""
        self.disconnected = list(indexes)
        self.connections: dict[int, tuple[socket.socket, int]] = {}

    def send_watch_request(self, connection: socket.socket, index: int) -> None:
        ref = b"refs/heads/main" if index % 4 == 0 else b"refs/heads/topic/%d" % index
        body = b"\x08" + self.position + b"\x12" + encode_varint(len(ref)) + ref
        head = f"POST {self.parts.path}/weir/v1/watch HTTP/1.1\r\nHost: {self.parts.netloc}\r\n"
        connection.sendall(f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body)

    def connect_watchers(self, poller: select.epoll) -> None:
        self.position = read_position(self.url)
        while self.disconnected:
            connection = socket.create_connection((self.parts.hostname, self.parts.port or 80))
            self.send_watch_request(connection, self.disconnected[-1])
            self.connections[connection.fileno()] = connection, self.disconnected.pop()
            poller.register(connection, select.EPOLLIN)

    def read_response(self, descriptor: int) -> None:
        connection, index = self.connections[descriptor]
        with contextlib.suppress(OSError):
            data = connection.recv(1 << 16)
            if data and (not data.startswith(b"HTTP/") or data.startswith(b"HTTP/1.1 200")):
                if data.endswith(LAST_CHUNK):
                    self.send_watch_request(connection, index)
                return
        self.connections.pop(descriptor)[0].close()
        self.disconnected.append(index)


def serve_group(url: str, indexes: range, is_connected: Event) -> None:
    os.nice(19)  # Real watchers are on other machines.
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    group, poller = WatcherGroup(url, indexes), select.epoll()
    while True:
        with contextlib.suppress(OSError):  # The node is restarting.
            group.connect_watchers(poller)
            is_connected.set()
        deadline = time.monotonic() + RECONNECT_INTERVAL_SECONDS
        while time.monotonic() < deadline:
            for descriptor, _ in poller.poll(RECONNECT_INTERVAL_SECONDS):
                group.read_response(descriptor)


@contextlib.contextmanager
def run_watchers(urls: list[str], count: int) -> Iterator[None]:
    """Spreads `count` watchers evenly over `urls`."""
    context = multiprocessing.get_context("fork")
    with contextlib.ExitStack() as stack:
        for number, url in enumerate(urls if count > 0 else []):
            is_connected = context.Event()
            arguments = (url, range(number, count, len(urls)), is_connected)
            process = context.Process(target=serve_group, args=arguments)
            process.start()
            stack.callback(process.join)
            stack.callback(process.kill)
            if not is_connected.wait(START_TIMEOUT_SECONDS):
                raise BenchmarkError(f"the watchers of {url} have not connected")
        yield
