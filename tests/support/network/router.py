"""The process that forwards IPv4 packets between the sites' TUN devices.

Its arguments are the descriptors of the devices, and its standard input is a control connection.
Each message there is a call of a method of `Links`, and is answered with its result. The process
ends when the connection closes.
"""

import contextlib
import heapq
import itertools
import os
import select
import sys
import time
from multiprocessing.connection import Connection

from support.network.links import Links

# Site N owns the network 10.9.N.0/24.
ADDRESS_PREFIX = bytes([10, 9])
_DESTINATION_OFFSET = 16
_IP_VERSION = 4
_MAX_PACKET_BYTES = 65535
_MAX_BATCH_SIZE = 64


class Router:
    def __init__(self, control: Connection, devices: list[int]) -> None:
        self._control = control
        self._devices = devices
        self._links = Links()
        self._serials = itertools.count()
        # A heap of the arrival time, a serial, the target's device and the packet.
        self._packets: list[tuple[float, int, int, bytes]] = []

    def run(self) -> None:
        inputs = [self._control.fileno(), *self._devices]
        while True:
            timeout = max(0.0, self._packets[0][0] - time.monotonic()) if self._packets else None
            for descriptor in select.select(inputs, [], [], timeout)[0]:
                if descriptor in self._devices:
                    self._receive_packets(self._devices.index(descriptor))
                else:
                    name, arguments = self._control.recv()
                    self._control.send(getattr(self._links, name)(*arguments))
            while self._packets and self._packets[0][0] <= time.monotonic():
                _, _, device, packet = heapq.heappop(self._packets)
                os.write(device, packet)

    def _receive_packets(self, source: int) -> None:
        for _ in range(_MAX_BATCH_SIZE):
            try:
                packet = os.read(self._devices[source], _MAX_PACKET_BYTES)
            except BlockingIOError:
                return
            target = packet[_DESTINATION_OFFSET + len(ADDRESS_PREFIX)]
            is_routed = packet.startswith(ADDRESS_PREFIX, _DESTINATION_OFFSET)
            if packet[0] >> 4 != _IP_VERSION or not is_routed or target >= len(self._devices):
                continue
            arrival = self._links.schedule_packet(source, target, len(packet), time.monotonic())
            if arrival is not None:
                entry = (arrival, next(self._serials), self._devices[target], packet)
                heapq.heappush(self._packets, entry)


def main() -> None:
    with contextlib.suppress(EOFError):
        Router(Connection(sys.stdin.fileno()), [int(argument) for argument in sys.argv[1:]]).run()


if __name__ == "__main__":
    main()
