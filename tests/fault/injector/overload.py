"""Ten times more bulk transfers than the nodes admit, beside readers that have stalled."""

import concurrent.futures
import contextlib
import functools
import threading
from typing import Callable, Iterator

from fault.injector.injector import FaultInjector
from fault.injector.machine import Machine
from fault.injector.process_faults import apply_to_minority
from fault.record import Update
from fault.workload.context import Context
from fault.workload.git_client import GitClient
from fault.workload.light_client import LightClient
from fault.workload.weir_client import WeirClient
from support.packs import ZERO_ID, GitObject

_MAX_ADMITTED = 4
_LOAD_FACTOR = 10
_DURATION_SECONDS = 30
_FILE_COUNT = 3
_FILE_BYTES = 4_000_000  # Together, more than the socket buffers hold.
_RETRY_PAUSE_SECONDS = 0.2
_STORE_DELAY_SECONDS = 0.1
_REFUSAL_COUNTER = "weir_refused_requests_total"

ADMISSION_SETTINGS = [
    f"admission.{name}.{key} = {value}"
    for name in ("small", "push", "bulk")
    for key, value in (("max_running", 2), ("max_admitted", _MAX_ADMITTED), ("max_queued", 8))
]


def overload_cluster(injector: FaultInjector) -> None:
    """Needs ADMISSION_SETTINGS. No node is excused from any guarantee."""
    with _run_overload(injector, *_create_large_branch(injector.context)):
        injector.cluster.supervise(_DURATION_SECONDS)


def overload_and_pause(injector: FaultInjector) -> None:
    """Needs ADMISSION_SETTINGS. A minority is paused with full queues, and then resumes."""
    with _run_overload(injector, *_create_large_branch(injector.context)):
        _wait_for_increase(injector, _REFUSAL_COUNTER)
        apply_to_minority(Machine.pause, Machine.resume)(injector)
        _wait_for_increase(injector, _REFUSAL_COUNTER)
        injector.hold()


def overload_with_store(injector: FaultInjector) -> None:
    """Needs ADMISSION_SETTINGS. Admitted transfers read evicted blobs from a slow object store."""
    cluster, proxy = injector.cluster, injector.cluster.store_proxy
    assert proxy is not None
    branch, commit_id = _create_large_branch(injector.context)
    cluster.wait_until_recovered()
    cluster.wait_until(
        lambda: not any(
            path.stat().st_size >= _FILE_COUNT * _FILE_BYTES
            for voter in cluster.voters
            for path in voter.list_segment_files()
        ),
        "every voter evicts the segment",
    )
    previous_delay_seconds, proxy.delay_seconds = proxy.delay_seconds, _STORE_DELAY_SECONDS
    try:
        with _run_overload(injector, branch, commit_id):
            _wait_for_increase(injector, "weir_object_store_read_bytes_total")
            _wait_for_increase(injector, _REFUSAL_COUNTER)
            cluster.supervise(_DURATION_SECONDS)
    finally:
        proxy.delay_seconds = previous_delay_seconds


def _wait_for_increase(injector: FaultInjector, counter_name: str) -> None:
    def read_total() -> int:
        return round(sum(m.get_metric(counter_name) for m in injector.cluster.machines))

    initial_total = read_total()
    increment = injector.cluster.wait_until(
        lambda: read_total() - initial_total, f"{counter_name} increases"
    )
    injector.context.record_counters({f"{counter_name}_in_overload": increment})


def _create_large_branch(context: Context) -> tuple[str, str]:
    """Returns the branch's name and its commit's id."""
    name = f"overload-{context.recorder.get_time():.0f}"
    return name, _push_large_commit(LightClient(context, name), name)


@contextlib.contextmanager
def _run_overload(injector: FaultInjector, name: str, commit_id: str) -> Iterator[None]:
    """Transfers `commit_id`, the tip of the branch `name`, for the duration of the block."""
    context = injector.context
    stop_event = threading.Event()
    nodes = context.options.node_urls
    tasks = [
        functools.partial(_stall_fetch, LightClient(context, name), commit_id, node, stop_event)
        for node in nodes * (_MAX_ADMITTED // 2)
    ]
    for index in range(len(nodes) * _MAX_ADMITTED * _LOAD_FACTOR):
        transfer = _make_transfer(context, index, name, commit_id)
        tasks.append(functools.partial(_repeat_transfer, transfer, stop_event))
    with concurrent.futures.ThreadPoolExecutor(len(tasks)) as executor:
        futures = [executor.submit(task) for task in tasks]
        try:
            yield
        finally:
            stop_event.set()
    for future in futures:
        future.result()


def _push_large_commit(client: LightClient, branch: str) -> str:
    blobs = [GitObject("blob", client.random.randbytes(_FILE_BYTES)) for _ in range(_FILE_COUNT)]
    objects = client.make_objects(None, other_blob_ids={blob.id: blob.id for blob in blobs})
    update = Update(f"refs/heads/{branch}", ZERO_ID, objects[0].id)
    client.push_objects([update], objects + blobs)
    if client.read_refs([update.ref]) != {update.ref: update.new_id}:
        raise AssertionError(f"{update.ref} was not created")
    return update.new_id


def _make_transfer(
    context: Context, index: int, branch: str, commit_id: str
) -> Callable[[], object]:
    name = f"{branch}-{index}"
    if index % 3 == 0:
        return functools.partial(
            WeirClient(context, name).clone_temporarily, f"refs/heads/{branch}"
        )
    if index % 3 == 1:
        return functools.partial(GitClient(context, name).fetch_temporarily, commit_id)
    return functools.partial(LightClient(context, name).fetch_objects, commit_id, commit_id)


def _repeat_transfer(transfer: Callable[[], object], stop_event: threading.Event) -> None:
    while not stop_event.wait(_RETRY_PAUSE_SECONDS):
        transfer()


def _stall_fetch(
    client: LightClient, commit_id: str, node: str, stop_event: threading.Event
) -> None:
    client.get_connection(node).wait_before_body = stop_event.wait
    client.fetch_objects(commit_id, commit_id, node=node)
