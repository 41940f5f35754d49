"""Clients of the previous release. Some keep it, and the others upgrade with their workspaces."""

import json
import threading
from pathlib import Path

from fault.workload.context import Context
from fault.workload.project_clients import ProjectSyncingClient
from fault.workload.submit_clients import WeirSubmitClient
from fault.workload.watch_client import WatchClient
from fault.workload.weir_client import WeirClient
from fault.workload.weir_lock_client import WeirLockClient
from support.programs import get_binary_directory

RELEASE_CLIENT_PREFIX = "release-"


class _UpgradingClient(WeirClient):
    """Changes its programs between two operations, once `upgrade_event` is set."""

    upgrade_event: threading.Event

    def choose_pause_seconds(self) -> float:
        directory = get_binary_directory()
        if self.upgrade_event.is_set() and Path(self.weir_program).parent != directory:
            self.use_programs(directory).run_weir("daemon", "stop")
            has_workspace = (self.directory / ".git").exists()
            self.context.record_counters({"upgraded_workspaces": int(has_workspace)})
        return super().choose_pause_seconds()

    def remove_clone(self) -> None:
        """Keeps the workspace that the previous release has made."""


class _UpgradingProjectClient(_UpgradingClient, ProjectSyncingClient):
    pass


def make_release_clients(
    context: Context, release_directory: Path, upgrade_event: threading.Event
) -> list[WeirClient]:
    url, repository = context.options.node_urls[0], context.options.repository
    arguments = ["token", "create", f"{RELEASE_CLIENT_PREFIX}locker", "--write", repository]
    output = WeirClient(context, "admin").run_weir("admin", "--url", url, *arguments, "--json")
    clients: list[WeirClient] = [
        WeirClient(context, f"{RELEASE_CLIENT_PREFIX}user"),
        ProjectSyncingClient(context, f"{RELEASE_CLIENT_PREFIX}agent"),
        WeirSubmitClient(context, f"{RELEASE_CLIENT_PREFIX}submitter"),
        WatchClient(context, f"{RELEASE_CLIENT_PREFIX}watcher"),
        WeirLockClient(context, f"{RELEASE_CLIENT_PREFIX}locker", json.loads(output)["token"]),
    ]
    for index, client_type in enumerate([_UpgradingClient, _UpgradingProjectClient]):
        client = client_type(context, f"upgrading-{index}")
        client.upgrade_event = upgrade_event
        clients.append(client)
    return [client.use_programs(release_directory) for client in clients]
