"""Runs a PollingClient in its own process, which shares no interpreter lock with other clients."""

import contextlib
import multiprocessing
import multiprocessing.connection
import queue
import threading

from fault.record import Kind, Outcome, Recorder
from fault.workload.client import Client
from fault.workload.context import Context, WorkloadOptions
from fault.workload.probe_clients import PollingClient

_STOP_CHECK_SECONDS = 0.1


class PollerProcess(Client):
    """The child appends to the record itself, and sends this client the ref values that it read."""

    def __init__(self, context: Context, name: str, node: str) -> None:
        super().__init__(context, name)
        self._node = node

    def run(self) -> None:
        """Returns once the stop event is set or the node has left the cluster."""
        context, spawner = self.context, multiprocessing.get_context("spawn")
        pipe, child_pipe = spawner.Pipe()
        arguments = (context.options, context.recorder, self.name, self._node, child_pipe)
        process = spawner.Process(target=_run_poller, args=arguments, daemon=True)
        process.start()
        child_pipe.close()
        with pipe, contextlib.suppress(EOFError):
            while not context.stop_event.is_set() and self._node in context.options.node_urls:
                if pipe.poll(_STOP_CHECK_SECONDS):
                    context.add_served_values(pipe.recv())
        process.join()
        if process.exitcode != 0:
            with self.record(Kind.ASSERTION, action="poller") as event:
                event.outcome, event.detail = Outcome.FAILED, f"exit code {process.exitcode}"


class _ChildContext(Context):
    def __init__(
        self,
        options: WorkloadOptions,
        recorder: Recorder,
        pipe: multiprocessing.connection.Connection,
    ) -> None:
        super().__init__(options, recorder)
        self._pipe = pipe
        self._unsent_refs: queue.SimpleQueue[dict[str, str]] = queue.SimpleQueue()
        threading.Thread(target=self._send_refs, daemon=True).start()

    def add_served_values(self, refs: dict[str, str]) -> None:
        """Never blocks, although the pipe is full when the parent is overloaded."""
        self._unsent_refs.put(refs)

    def _send_refs(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                self._pipe.send(self._unsent_refs.get())


def _run_poller(
    options: WorkloadOptions,
    recorder: Recorder,
    name: str,
    node: str,
    pipe: multiprocessing.connection.Connection,
) -> None:
    """Returns once the parent has closed `pipe` or has exited."""
    context = _ChildContext(options, recorder, pipe)

    def wait_for_parent() -> None:
        pipe.poll(None)
        context.stop_event.set()

    threading.Thread(target=wait_for_parent, daemon=True).start()
    PollingClient(context, name, node).run()
