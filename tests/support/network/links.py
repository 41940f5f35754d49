"""Decides when each packet between two sites arrives, if at all. No I/O and no clock."""

import collections
import dataclasses
import random
from typing import Optional


@dataclasses.dataclass(frozen=True)
class Route:
    """The conditions from one site to another."""

    delay_seconds: float = 0
    loss_fraction: float = 0


@dataclasses.dataclass
class Queue:
    """One direction of a site's uplink. It drops a packet that would wait for too long."""

    bytes_per_second: float
    max_wait_seconds: float
    idle_time: float = 0

    def try_send(self, size_bytes: int, now: float) -> Optional[float]:
        """Returns when the packet has left, or None if it is dropped."""
        if self.idle_time - now > self.max_wait_seconds:
            return None
        self.idle_time = max(self.idle_time, now) + size_bytes / self.bytes_per_second
        return self.idle_time


class Links:
    """A packet passes its source's uplink, the route, and its target's uplink.

    Sites are indexes. All routes of a site share its uplink, which is unlimited by default.
    """

    def __init__(self) -> None:
        self._routes: dict[tuple[int, int], Route] = collections.defaultdict(Route)
        self._outgoing_queues: dict[int, Queue] = {}
        self._incoming_queues: dict[int, Queue] = {}
        self._byte_counts: collections.Counter[tuple[int, int]] = collections.Counter()
        self._random = random.Random(0)

    def change_route(self, source: int, target: int, changes: dict[str, float]) -> None:
        self._routes[source, target] = dataclasses.replace(self._routes[source, target], **changes)

    def set_rate(
        self, site: int, bytes_per_second: Optional[float], max_wait_seconds: float
    ) -> None:
        for queues in (self._outgoing_queues, self._incoming_queues):
            queues.pop(site, None)
            if bytes_per_second is not None:
                queues[site] = Queue(bytes_per_second, max_wait_seconds)

    def get_byte_counts(self) -> dict[tuple[int, int], int]:
        """Returns the sizes of the packets that were not dropped, by source and target."""
        return dict(self._byte_counts)

    def schedule_packet(
        self, source: int, target: int, size_bytes: int, now: float
    ) -> Optional[float]:
        """Returns the packet's arrival time, or None if it is dropped."""
        route = self._routes[source, target]
        if route.loss_fraction and self._random.random() < route.loss_fraction:
            return None
        # Both queues see the time of sending, so that each sees its packets in order.
        departure_time = now
        for queue in (self._outgoing_queues.get(source), self._incoming_queues.get(target)):
            if queue is not None:
                end_time = queue.try_send(size_bytes, now)
                if end_time is None:
                    return None
                departure_time = max(departure_time, end_time)
        self._byte_counts[source, target] += size_bytes
        return departure_time + route.delay_seconds
