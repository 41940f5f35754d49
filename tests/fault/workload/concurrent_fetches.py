"""Many recorded fetches that start together, in a process of their own.

One thread writes all requests to open connections. Hundreds of threads, which take the
interpreter's lock in turn, need minutes for that on a loaded machine.
"""

import multiprocessing
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection
from typing import Iterator, NamedTuple

from fault.record import Kind, Recorder
from fault.workload.context import Context, WorkloadOptions
from fault.workload.light_client import LightClient, verify_pack

_CONNECTING_THREAD_COUNT = 8


class Fetch(NamedTuple):
    node_url: str
    commit_id: str
    blob_id: str


def _fetch_in_two_steps(client: LightClient, fetch: Fetch) -> Iterator[None]:
    """Yields between the request and the response."""
    with client.record(Kind.FETCH, node=fetch.node_url, root_id=fetch.commit_id):
        connection = client.get_connection(fetch.node_url)
        connection.request_pack(fetch.blob_id, is_shallow=False)
        yield
        verify_pack(connection.receive_pack(), fetch.blob_id, is_shallow=False)


def _run_fetches(
    options: WorkloadOptions, recorder: Recorder, names: list[str], fetch: Fetch, pipe: Connection
) -> None:
    context = Context(options, recorder)
    clients = [LightClient(context, name) for name in names]
    with ThreadPoolExecutor(_CONNECTING_THREAD_COUNT) as pool:
        connections = [client.get_connection(fetch.node_url) for client in clients]
        list(pool.map(lambda connection: connection.read_refs(["HEAD"]), connections))
    pipe.send(None)
    pipe.poll(None)  # Until the parent closes its end.
    steps = [_fetch_in_two_steps(client, fetch) for client in clients]
    for step in steps:
        next(step, None)
    with ThreadPoolExecutor(len(steps)) as pool:
        list(pool.map(list, steps))


class ConcurrentFetches:
    """Repeats `fetch` in `count` copies of `client`. The end of the block waits for all of them."""

    def __init__(self, client: LightClient, fetch: Fetch, count: int) -> None:
        spawner = multiprocessing.get_context("spawn")
        self._pipe, self._child_pipe = spawner.Pipe()
        names = [f"{client.name}-{index}" for index in range(count)]
        self._process = spawner.Process(
            target=_run_fetches,
            args=(client.context.options, client.context.recorder, names, fetch, self._child_pipe),
        )

    def __enter__(self) -> "ConcurrentFetches":
        self._process.start()
        self._child_pipe.close()
        return self

    def __exit__(self, *exception: object) -> None:
        self.start()
        self._process.join()
        if self._process.exitcode != 0:
            raise AssertionError(f"the fetches' process exited with {self._process.exitcode}")

    def is_ready(self) -> bool:
        """Returns whether every fetch has a connection. Requires that they have not started."""
        return self._pipe.poll()

    def start(self) -> None:
        self._pipe.close()

    def is_done(self) -> bool:
        return not self._process.is_alive()
