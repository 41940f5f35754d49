"""Writes of `git` and `weir` whose connection closes after the request and before the response."""

import collections
import json
import random
import re
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Callable

from fault.injector.injector import FaultInjector
from fault.injector.lossy_proxy import LossyProxy
from fault.record import Kind, Outcome
from fault.workload.connection import RequestError
from fault.workload.git_client import GitClient
from fault.workload.submit_clients import WeirSubmitClient
from fault.workload.weir_client import WeirClient
from fault.workload.weir_lock_client import WeirLockClient

_MIN_DROP_COUNT = 4  # For each request type.
_DROP_PROBABILITY = 0.5
_PAUSE_SECONDS = 0.05
_UNKNOWN_OUTCOME = "may or may not have taken effect"
# The first pattern that matches a request gives its type.
_REQUEST_PATTERNS = {
    "submit": rb"POST \S*/git-receive-pack .*refs/submit/",
    "weir_push": rb"POST \S*/git-receive-pack .*Weir-Push-Nonce",
    "git_push": rb"POST \S*/git-receive-pack .*refs/heads/",
    "lock": rb"POST \S*/change-locks ",
    "admin": rb"(POST|PUT|DELETE) /admin/",
}


def drop_responses(injector: FaultInjector) -> None:
    """No node is excused from any guarantee, and `weir` must find out the outcome of its writes."""
    cluster, context = injector.cluster, injector.context
    name = f"lossy-{injector.random.getrandbits(32):x}"
    grant = ["--write", context.options.repository]
    token = json.loads(cluster.run_admin("token", "create", name, *grant, "--json"))["token"]
    git_pusher = GitClient(context, f"{name}-git")
    pusher, helper = WeirClient(context, f"{name}-weir"), WeirClient(context, f"{name}-helper")
    submitter = WeirSubmitClient(context, f"{name}-submitter")
    locker = WeirLockClient(context, name, token)
    operator = WeirClient(context, f"{name}-admin")
    # On a loaded machine, nearly every push to a shared ref is rejected before it is sent.
    git_ref, weir_ref = (f"refs/heads/{client.name}" for client in (git_pusher, pusher))
    for ref in (git_ref, weir_ref):
        injector.push_commit(injector.make_client(), ref, is_forced=True)
    operations: list[Callable[[], object]] = [
        lambda: git_pusher.push_change(git_ref),
        pusher.require_clone(lambda: pusher.push_change(weir_ref)),
        helper.require_clone(helper.push_through_helper),
        submitter.require_clone(submitter.submit_commit),
        locker.require_clone(locker.lock_and_edit),
        lambda: _create_and_erase_repository(injector, operator),
    ]
    policy = _DropPolicy(injector)
    stop_event = threading.Event()

    def repeat_operation(operation: Callable[[], object]) -> None:
        while not stop_event.wait(_PAUSE_SECONDS):
            operation()

    with LossyProxy(cluster, policy.should_drop) as proxy:
        for client in (git_pusher, pusher, helper, submitter, locker, operator):
            client.set_proxy(proxy.url)
        with ThreadPoolExecutor(len(operations)) as executor:
            futures = [executor.submit(repeat_operation, operation) for operation in operations]
            try:
                cluster.wait_until(
                    lambda: policy.has_dropped_each_type() or any(f.done() for f in futures),
                    f"{_MIN_DROP_COUNT} responses of each type are dropped",
                )
            finally:
                stop_event.set()
    for future in futures:
        future.result()
    for weir_client in (pusher, helper, submitter, locker):
        weir_client.run_weir("daemon", "stop")
        weir_client.remove_clone()
    git_pusher.remove_clone()


class _DropPolicy:
    """Thread-safe."""

    def __init__(self, injector: FaultInjector) -> None:
        self._injector = injector
        self._random = random.Random(injector.random.getrandbits(64))
        self._drop_counts: collections.Counter[str] = collections.Counter()
        self._dropped_requests: set[bytes] = set()
        self._mutex = threading.Lock()

    def has_dropped_each_type(self) -> bool:
        with self._mutex:
            return all(self._drop_counts[name] >= _MIN_DROP_COUNT for name in _REQUEST_PATTERNS)

    def should_drop(self, request: bytes) -> bool:
        """Before a drop, it replaces the pushed ref, so that a repetition meets a conflict."""
        matches = (n for n, p in _REQUEST_PATTERNS.items() if re.match(p, request, re.DOTALL))
        request_type = next(matches, "")
        # libcurl resends a request only once, and the answer to that copy is what may be wrong.
        if not request_type or request in self._dropped_requests:
            return False
        is_drop_required = self._drop_counts[request_type] < _MIN_DROP_COUNT
        if not is_drop_required and self._random.random() >= _DROP_PROBABILITY:
            return False
        if match := re.search(rb"refs/heads/(shared/\d+|lossy-[\w-]+)", request):
            with self._mutex:  # Clients that are made at the same time have the same seed.
                client = self._injector.make_client()
                if refs := client.read_refs([match[0].decode()]):
                    client.replace_values(refs, client.make_objects(None))
        with self._mutex:
            self._drop_counts[request_type] += 1
            self._dropped_requests.add(request)
        self._injector.context.record_counters({f"dropped_{request_type}_responses": 1})
        return True


def _create_and_erase_repository(injector: FaultInjector, client: WeirClient) -> None:
    """Each command is valid, so it must succeed or report an unknown outcome."""
    name = f"lossy-{client.random.getrandbits(64):x}"

    def is_listed() -> bool:
        listing = json.loads(injector.cluster.run_admin("repo", "list", "--json"))
        return any(repository["name"] == name for repository in listing["repositories"])

    for verb, *options in (["create"], ["delete", "--yes"], ["erase", "--yes"]):
        node, should_be_listed = client.choose_node(), verb == "create"
        with client.record(Kind.ASSERTION, action=f"admin repo {verb}") as event:
            try:
                client.run_weir("admin", "--url", node, "repo", verb, name, *options)
            except RequestError as error:
                if _UNKNOWN_OUTCOME not in str(error):
                    raise
                if is_listed() != should_be_listed:
                    return
            if is_listed() != should_be_listed:
                raise RequestError(Outcome.CORRUPT, f"the command has no effect on {name}")
        if event.outcome != Outcome.OK:
            return
