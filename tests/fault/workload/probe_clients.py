"""Clients that keep to one node, so that the record shows when that node works."""

from typing import Callable

from fault.workload.context import SHARED_REFS, Context
from fault.workload.light_client import LightClient

_MAX_PAUSE_SECONDS = 0.25
# Short, so that a connection which a power loss left open does not count as a slow node.
_TIMEOUT_SECONDS = 2.0


class PollingClient(LightClient):
    """Reads the shared refs, which shows when each push becomes visible on the node."""

    def __init__(self, context: Context, name: str, node: str) -> None:
        super().__init__(context, name)
        self.timeout_seconds = _TIMEOUT_SECONDS
        self._node = node

    def get_operation_weights(self) -> dict[Callable[[], object], float]:
        return {lambda: self._node in self.context.options.node_urls and self.probe_node(): 1}

    def choose_pause_seconds(self) -> float:
        return min(self.context.options.interval_seconds, _MAX_PAUSE_SECONDS)

    def choose_node(self) -> str:
        return self._node

    def probe_node(self) -> object:
        return self.read_refs(SHARED_REFS)


class PushingClient(PollingClient):
    """Force-pushes a ref that no other client writes."""

    def probe_node(self) -> object:
        refs = self.read_refs([f"refs/heads/{self.name}"])
        return refs and self.replace_values(refs, self.make_objects(None))
