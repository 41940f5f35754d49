"""The loop that every client runs."""

import contextlib
import random
import traceback
from typing import Any, Callable, Iterator

from fault.record import Event, Kind, Outcome
from fault.workload.connection import RequestError
from fault.workload.context import Context

_NODE_CHANGE_PROBABILITY = 0.1


class Client:
    """Runs one operation at a time, on one thread."""

    tool = ""
    interval_factor = 1.0  # Multiplies WorkloadOptions.interval_seconds.

    def __init__(self, context: Context, name: str, token: str = "") -> None:
        """The default `token` is the administrator's."""
        self.context = context
        self.name = name
        self.token = token or context.options.token
        self.random = random.Random(f"{context.options.seed}/{name}")
        self._nodes = set(self.random.choices(context.options.node_urls, k=2))

    def get_operation_weights(self) -> dict[Callable[[], object], float]:
        raise NotImplementedError

    def choose_pause_seconds(self) -> float:
        mean_seconds = self.context.options.interval_seconds * self.interval_factor
        return self.random.uniform(0, 2 * mean_seconds)

    def choose_node(self) -> str:
        """Keeps to two nodes for a while, so that one silent node cannot block every client."""
        nodes = self.context.options.node_urls
        if self.random.random() < _NODE_CHANGE_PROBABILITY or not self._nodes <= set(nodes):
            self._nodes = set(self.random.choices(nodes, k=2))
        return self.random.choice(sorted(self._nodes))

    def run(self) -> None:
        """Returns once the stop event is set. A defect in the client is a failed assertion."""
        operations, weights = zip(*self.get_operation_weights().items())
        while not self.context.stop_event.wait(self.choose_pause_seconds()):
            try:
                self.random.choices(operations, weights)[0]()
            except Exception:
                with self.record(Kind.ASSERTION, action="client") as event:
                    event.outcome, event.detail = Outcome.FAILED, traceback.format_exc()

    @contextlib.contextmanager
    def record(self, kind: Kind, **fields: Any) -> Iterator[Event]:
        """Records the block as one event. A RequestError ends the block and sets the outcome."""
        event = Event(kind, client=self.name, tool=self.tool, **fields)
        self.context.pushed_refs.update(update.ref for update in event.updates)
        with self.context.recorder.record(event):
            try:
                yield event
            except RequestError as error:
                event.outcome, event.detail = error.outcome, str(error)
        self.context.add_served_values(event.refs)
