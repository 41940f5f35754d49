"""Loopback ports for servers that bind them some time after a test has chosen them.

Each kind of test has its own range, and the kernel assigns ports from 32,768 upwards:

    2,000 to  6,999  this module
    7,000 to  8,999  tests/unit/replication/test_cluster.cpp
    9,100 to  9,899  support/release_data.py
   10,000 to 32,767  `weir-server dev-cluster`
"""

import contextlib
import random
import socket
from typing import Iterator

BLOCK_PORT_COUNT = 25
_FIRST_PORTS = range(2000, 7000, BLOCK_PORT_COUNT)


@contextlib.contextmanager
def reserve_ports() -> Iterator[int]:
    """Yields the first of BLOCK_PORT_COUNT free ports, which no other test gets meanwhile."""
    for first_port in random.SystemRandom().sample(_FIRST_PORTS, len(_FIRST_PORTS)):
        with socket.socket(socket.AF_UNIX) as reservation:
            try:
                reservation.bind(f"\0weir-test-ports-{first_port}")
                for port in range(first_port, first_port + BLOCK_PORT_COUNT):
                    with socket.socket() as probe:
                        probe.bind(("127.0.0.1", port))
            except OSError:
                continue
            yield first_port
            return
    raise AssertionError(f"no block of {BLOCK_PORT_COUNT} ports is free in {_FIRST_PORTS}")
