"""A barrier for the machines of the side `floor`, which have no repository to talk through."""

import contextlib
import json
import socket
import time
from typing import Any, Callable, Iterator

from commands.fleet.machine import RETRY_INTERVAL_SECONDS, TIMEOUT_SECONDS
from harness.programs import BenchmarkError

Address = tuple[str, int]
# Sends one message, waits until every machine has sent one, and returns them all.
Exchange = Callable[[Any], list[Any]]


def serve_exchanges(address: Address, machine_count: int) -> None:
    """Returns when all machines have disconnected. A message is one line of JSON."""
    with contextlib.ExitStack() as stack:
        # The listener closes early, so that no machine joins this barrier for the next storm.
        with socket.create_server(("", address[1]), backlog=4096) as listener:
            listener.settimeout(TIMEOUT_SECONDS)
            connections = [stack.enter_context(listener.accept()[0]) for _ in range(machine_count)]
        readers = [stack.enter_context(connection.makefile("rb")) for connection in connections]
        while messages := [line for reader in readers if (line := reader.readline().strip())]:
            for connection in connections:
                with contextlib.suppress(OSError):  # That machine's step has failed.
                    connection.sendall(b"[%s]\n" % b",".join(messages))


def connect_when_listening(address: Address) -> socket.socket:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with contextlib.suppress(ConnectionRefusedError):
            return socket.create_connection(address, TIMEOUT_SECONDS)
        time.sleep(RETRY_INTERVAL_SECONDS)
    raise BenchmarkError(f"nothing has listened on {address} for {TIMEOUT_SECONDS} s")


@contextlib.contextmanager
def join_exchanges(address: Address) -> Iterator[tuple[str, Exchange]]:
    """Also yields the IP address at which the other machines reach this one."""
    with connect_when_listening(address) as connection, connection.makefile("rb") as reader:

        def exchange_messages(message: Any) -> list[Any]:
            connection.sendall(json.dumps(message).encode() + b"\n")
            return list(json.loads(reader.readline()))

        yield connection.getsockname()[0], exchange_messages
