"""Samples counters of the nodes, so that a report shows which features its run has used."""

import contextlib
import http.client
from typing import Callable

from fault.workload.client import Client
from fault.workload.context import Context
from support.http import send_request

_COUNTER_NAMES = {
    "weir_bundle_sent_bytes_total",
    "weir_gc_freed_bytes_total",
    "weir_object_store_evicted_bytes_total",
    "weir_object_store_read_bytes_total",
    "weir_sign_ins_total",
    "weir_swarm_claimed_pieces_total",
    "weir_swarm_seeded_pieces_total",
}
_INTERVAL_SECONDS = 2.0


class MetricsClient(Client):
    def __init__(self, context: Context, name: str) -> None:
        super().__init__(context, name)
        self._last_values: dict[tuple[str, str], int] = {}

    def get_operation_weights(self) -> dict[Callable[[], object], float]:
        return {self.sample_nodes: 1}

    def choose_pause_seconds(self) -> float:
        return _INTERVAL_SECONDS

    def sample_nodes(self) -> None:
        for node in self.context.options.node_urls:
            with contextlib.suppress(OSError, http.client.HTTPException):
                self._sample_node(node)

    def _sample_node(self, node: str) -> None:
        response = send_request(
            "GET",
            f"{node}/metrics",
            headers={"Authorization": f"Bearer {self.token}"} if self.token else {},
            timeout_seconds=_INTERVAL_SECONDS,
            tls_context=self.context.tls_context,
        )
        increments = {}
        for name, _, text in (line.partition(" ") for line in response.text.splitlines()):
            if name in _COUNTER_NAMES:
                value, last_value = round(float(text)), self._last_values.get((node, name), 0)
                # A restart resets the counter.
                increments[name] = value - last_value if value >= last_value else value
                self._last_values[node, name] = value
        self.context.record_counters(increments)
