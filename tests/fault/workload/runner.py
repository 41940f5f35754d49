"""Prepares a repository, runs the clients on threads, and audits every node afterwards."""

import concurrent.futures
import contextlib
import json
import os
import threading
from urllib.parse import urlsplit

from fault.record import Event, Kind, Outcome, Recorder, Update
from fault.workload.client import Client
from fault.workload.context import (
    ART_REF,
    MAIN_REF,
    PROJECT_REF,
    SHARED_REFS,
    TRUNK_REF,
    Context,
    WorkloadOptions,
)
from fault.workload.git_client import GitClient
from fault.workload.host import ClientHost
from fault.workload.host_fault_client import HostFaultClient
from fault.workload.light_client import LightClient
from fault.workload.lock_client import LockClient
from fault.workload.metrics_client import MetricsClient
from fault.workload.partial_read_client import PartialReadClient
from fault.workload.pin_client import PinClient
from fault.workload.poller_process import PollerProcess
from fault.workload.probe_clients import PushingClient
from fault.workload.process_client import get_branch_name
from fault.workload.project_clients import ProjectPushingClient, ProjectSyncingClient
from fault.workload.rule_client import RuleClient
from fault.workload.submit_clients import (
    TRUNK_OBJECTS,
    FileSubmitClient,
    SubmitClient,
    WeirSubmitClient,
)
from fault.workload.token_client import TokenClient
from fault.workload.virtual_client import VirtualClient
from fault.workload.watch_client import WatchClient
from fault.workload.weir_client import WeirClient
from fault.workload.weir_lock_client import WeirLockClient
from support.packs import ZERO_ID
from support.waiting import wait_until

RECOVERY_TIMEOUT_SECONDS = 180.0
# Each needs an identity, so there are none without authentication.
_LOCK_CLIENT_TYPES = [LockClient, LockClient, LockClient, WeirLockClient, WeirLockClient]
_SUBMIT_CLIENT_TYPES = [*[SubmitClient] * 4, WeirSubmitClient, WeirSubmitClient]
_SUBMIT_CLIENT_TYPES += [FileSubmitClient] * 2
_HOST_CLIENT_TYPES = [ProjectSyncingClient, ProjectSyncingClient, WeirClient]
_MIN_HOST_COUNT = 2
_CLIENTS_PER_HOST = 10
_WATCHER_COUNT = 2
# The types of each ten clients.
_CLIENT_TYPES = [LightClient, WeirClient, GitClient, ProjectSyncingClient, WeirClient]
_CLIENT_TYPES += [LightClient] * 5
_HAS_FUSE = os.access("/dev/fuse", os.R_OK | os.W_OK)


class Workload:
    """As a context manager, runs the clients for the duration of the block.

    The repository must not exist yet. When the block ends, every fault must have been undone.
    """

    def __init__(self, options: WorkloadOptions, recorder: Recorder) -> None:
        self.context = Context(options, recorder)
        self._threads: list[threading.Thread] = []
        self._hosts: list[HostFaultClient] = []
        self._project_pusher = ProjectPushingClient(self.context, "project-pusher")

    def __enter__(self) -> "Workload":
        self.create_repository()
        options = self.context.options
        for index in range(options.client_count):
            client_type = _CLIENT_TYPES[index % len(_CLIENT_TYPES)]
            self.start_client(client_type(self.context, f"client-{index}"))
        for index, lock_type in enumerate(_LOCK_CLIENT_TYPES if options.token else []):
            name = f"locker-{index}"
            grant = ["--write", options.repository]
            output = self._run_admin("token", "create", name, *grant, "--json")
            self.start_client(lock_type(self.context, name, json.loads(output)["token"]))
        for index, submit_type in enumerate(_SUBMIT_CLIENT_TYPES):
            self.start_client(submit_type(self.context, f"submitter-{index}"))
        if options.token:
            self.start_client(TokenClient(self.context, "reader"))
        for index in range(options.client_count // len(_CLIENT_TYPES) if _HAS_FUSE else 0):
            self.start_client(VirtualClient(self.context, f"virtual-{index}"))
        if _HAS_FUSE:
            self.start_client(PartialReadClient(self.context, "partial-reader"))
        for index in range(max(_MIN_HOST_COUNT, options.client_count // _CLIENTS_PER_HOST)):
            self._start_host(ClientHost(options.scratch_directory, index))
        for index in range(_WATCHER_COUNT):
            self.start_client(WatchClient(self.context, f"watcher-{index}"))
        self.start_client(RuleClient(self.context, "rule-violator"))
        self.start_client(MetricsClient(self.context, "metrics"))
        self.start_client(PinClient(self.context, "pinner"))
        self.start_client(self._project_pusher)
        for node in options.node_urls:
            self.start_probes(node)
        return self

    def __exit__(self, *exception: object) -> None:
        self.context.stop_event.set()
        for thread in self._threads:
            thread.join()
        for host in self._hosts:
            host.sample_daemon()
            host.run_weir("daemon", "stop")
        with concurrent.futures.ThreadPoolExecutor() as executor:
            list(executor.map(self._audit_node, self.context.options.node_urls))

    def create_repository(self) -> None:
        options = self.context.options
        options.scratch_directory.mkdir(parents=True, exist_ok=True)
        branch = get_branch_name(PROJECT_REF)
        self._run_admin("repo", "create", options.repository, "--default-branch", branch)
        self._run_admin("ref", "unprotect", options.repository, "HEAD")
        self._run_admin("ref", "protect", options.repository, MAIN_REF)
        client = LightClient(self.context, "setup")
        objects = client.make_objects(None)
        self.context.first_commit_id = objects[0].id
        refs = [MAIN_REF, ART_REF, *SHARED_REFS]
        event = client.push_objects([Update(ref, ZERO_ID, objects[0].id) for ref in refs], objects)
        if event.outcome != Outcome.OK:
            raise RuntimeError(f"the first push failed: {event.describe()}")
        # Not recorded: the checker of refs knows every value of a ref from its push.
        creation = Update(TRUNK_REF, ZERO_ID, TRUNK_OBJECTS[0].id)
        client.get_connection(event.node).push_objects([creation], TRUNK_OBJECTS)
        wait_until(lambda: client.read_refs(refs), "the first ref read")
        wait_until(self._project_pusher.push_edits, f"the first push to {PROJECT_REF}")

    def start_client(self, client: Client) -> None:
        self._threads.append(threading.Thread(target=client.run, name=client.name, daemon=True))
        self._threads[-1].start()

    def start_probes(self, node: str) -> None:
        self.start_client(PollerProcess(self.context, f"poller-{len(self._threads)}", node))
        self.start_client(PushingClient(self.context, f"pusher-{len(self._threads)}", node))

    def start_host_faults(self, host: ClientHost, has_mount: bool) -> None:
        """The host's daemon is stopped at the end."""
        self._hosts.append(HostFaultClient(self.context, host, has_mount))
        self.start_client(self._hosts[-1])

    def _start_host(self, host: ClientHost) -> None:
        has_mount = _HAS_FUSE and host.index % 2 == 0
        for index, client_type in enumerate(_HOST_CLIENT_TYPES + [VirtualClient] * has_mount):
            self.start_client(client_type(self.context, f"{host.name}-{index}").join_host(host))
        self.start_host_faults(host, has_mount)

    def _run_admin(self, *arguments: str) -> bytes:
        url = self.context.options.node_urls[0]
        return WeirClient(self.context, "admin").run_weir("admin", "--url", url, *arguments)

    def _audit_node(self, node: str) -> None:
        """Requires that `node` serves every ref that was ever pushed, and all that they reach."""
        reader = LightClient(self.context, "audit")
        cloner = GitClient(self.context, f"audit-{urlsplit(node).netloc.replace(':', '-')}")
        names = sorted(self.context.pushed_refs)
        event = Event(Kind.ASSERTION, action="audit", node=node)

        def read_everything() -> bool:
            if not reader.read_refs(names, node, ["refs/"]):
                event.outcome = Outcome.FAILED
            else:
                is_cloned = cloner.clone_mirror(node, records_submits=True)
                event.outcome = Outcome.OK if is_cloned else Outcome.LOST
            return event.outcome == Outcome.OK

        with self.context.recorder.record(event), contextlib.suppress(TimeoutError):
            wait_until(read_everything, "a mirror clone", RECOVERY_TIMEOUT_SECONDS)
