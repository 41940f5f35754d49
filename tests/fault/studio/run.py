"""Upgrades a cluster of the previous release under load, adds sites and sign-in, injects faults."""

import contextlib
import os
import signal
import threading
import traceback
from pathlib import Path
from typing import Sequence
from unittest import mock

from fault.injector.cluster import Cluster
from fault.injector.faults import FAULTS
from fault.injector.injector import Fault, FaultInjector
from fault.injector.machine import Machine
from fault.injector.network import CLIENT_ADDRESS
from fault.injector.operations import check_restored_copy, restart_all_nodes
from fault.injector.run import NODE_SETTINGS
from fault.injector.sandbox import SCRATCH_DIRECTORY
from fault.record import Event, Kind, Recorder
from fault.studio.farm import Farm
from fault.studio.release_clients import make_release_clients
from fault.studio.sign_in_clients import TOKEN_LIFETIME_SECONDS
from fault.workload.context import WorkloadOptions
from fault.workload.runner import Workload
from fault.workload.weir_client import WeirClient
from support.cluster import is_process_group_running
from support.identity_provider import IdentityProvider, format_sign_in_config, run_identity_provider
from support.programs import find_program, run_command
from support.waiting import wait_until

STUDIO_FAULTS = """
    kill pause pause-etcd kill-majority leader-power-loss cluster-power-loss-and-resume
    partition partition-incoming empty-disk flipped-bits full-host-store
    lost-site cut-off-office slow-syncs starved-voter lossy-link revocation-in-partition
    host-partition slow-host cut-off-farm provider-outage provider-key-rotation
""".split()

# One of these follows the upgrade of each voter, while the cluster has nodes of both releases.
_UPGRADE_FAULTS = ["kill", "pause", "partition", "power-loss", "leader-power-loss", "lost-site"]
_FORMAT_LEVEL = 6
_VOTER_COUNT = 3
_MAX_HOLD_SECONDS = 5.0
# The previous release then gets SIGKILL, as from systemd. An edge of 0.5.0 can drain for minutes.
_STOP_TIMEOUT_SECONDS = 20.0
_BACKUP_DIRECTORY = str(SCRATCH_DIRECTORY / "release-backup")


def run_studio(
    output_directory: Path,
    release_directory: Path,
    fault_names: Sequence[str],
    load: WorkloadOptions,
    recorder: Recorder,
) -> None:
    """Needs the sandbox. Injects each of `fault_names` once, after the upgrade."""
    settings = [f"retention = '{load.retention_seconds}s'", *NODE_SETTINGS]
    cluster = Cluster(output_directory, recorder, settings, has_fake_clock=False)
    cluster.has_sites = True
    with mock.patch.dict(os.environ, WEIR_BIN_DIR=str(release_directory)):
        cluster.start(_VOTER_COUNT, edge_count=1)
    load.node_urls = [machine.url for machine in cluster.machines]
    load.token, load.ca_file = cluster.token, cluster.ca_file
    # An edge that never starts gives the provider a certificate of the cluster's authority.
    options = ["--dir", output_directory, f"--edge=provider={CLIENT_ADDRESS}"]
    run_command([find_program("weir-server"), "init", *map(str, options)])
    tls_directory = output_directory / "provider"
    with run_identity_provider(tls_directory, load.node_urls, CLIENT_ADDRESS) as provider:
        with Workload(load, recorder) as workload:
            injector = FaultInjector(cluster, workload, _MAX_HOLD_SECONDS)
            try:
                with recorder.record(Event(Kind.ASSERTION, action="studio")):
                    _upgrade_cluster(injector, workload, release_directory)
                    _inject_farm_faults(injector, workload, provider, fault_names)
            except (TimeoutError, AssertionError):
                # The record has the failure. More faults would exceed what the cluster tolerates.
                traceback.print_exc()
    for machine in cluster.machines:
        machine.save_etcd_log()


def _inject_fault(injector: FaultInjector, name: str, fault: Fault) -> None:
    injector.hold()
    event = injector.inject(name, fault)
    print(event.describe(), *event.nodes, flush=True)


def _upgrade_cluster(injector: FaultInjector, workload: Workload, release_directory: Path) -> None:
    """Follows the changelog's steps, and then restores a backup of the previous release."""
    cluster, context = injector.cluster, injector.context
    upgrade_event = threading.Event()
    for client in make_release_clients(context, release_directory, upgrade_event):
        workload.start_client(client)
    injector.hold()
    operator = WeirClient(context, "backup").use_programs(release_directory)
    read = Event(Kind.READ, context.recorder.get_time(), client="backup", tool="admin")
    url = cluster.voters[0].url
    operator.run_weir("admin", "--url", url, "backup", "create", _BACKUP_DIRECTORY)
    read.end = context.recorder.get_time()
    voters = injector.random.sample(cluster.voters, _VOTER_COUNT)
    for voter, name in zip(voters, injector.random.sample(_UPGRADE_FAULTS, _VOTER_COUNT)):
        _inject_fault(injector, "upgrade", _make_upgrade(voter))
        _inject_fault(injector, name, FAULTS[name])
    assert _read_format_level(cluster) == _FORMAT_LEVEL - 1, "the edge does not hold the level back"
    for edge in cluster.edges:
        _inject_fault(injector, "upgrade", _make_upgrade(edge))
    cluster.wait_until(lambda: _read_format_level(cluster) == _FORMAT_LEVEL, "the new format level")
    upgrade_event.set()
    names = ["--repo", context.options.repository, "--as", "restored"]
    cluster.run_admin("backup", "restore", _BACKUP_DIRECTORY, *names)
    check_restored_copy(injector, "restored", read)


def _inject_farm_faults(
    injector: FaultInjector, workload: Workload, provider: IdentityProvider, names: Sequence[str]
) -> None:
    cluster = injector.cluster
    tables = format_sign_in_config(provider.issuer, cluster.ca_file, f"{TOKEN_LIFETIME_SECONDS}s")
    for voter in cluster.voters:
        voter.config.write_text(voter.config.read_text() + tables)
    _inject_fault(injector, "rolling-restart", restart_all_nodes)
    cluster.declare_sites()
    faults = FAULTS | Farm(injector, workload, provider).list_faults()
    # The device flow polls the endpoint that later serves only refresh tokens.
    poll_count = provider.run_action("get_request_counts")["/token"]
    for name in injector.random.sample(names, len(names)):
        _inject_fault(injector, name, faults[name])
    injector.hold()
    refresh_count = provider.run_action("get_request_counts")["/token"] - poll_count
    injector.context.record_counters({"refresh_requests": refresh_count})


def _make_upgrade(machine: Machine) -> Fault:
    def upgrade_node(injector: FaultInjector) -> None:
        injector.mark_faulty(machine)
        assert machine.pid is not None
        pid = machine.pid
        os.kill(pid, signal.SIGTERM)
        with contextlib.suppress(TimeoutError):
            wait_until(lambda: not is_process_group_running(pid), "its exit", _STOP_TIMEOUT_SECONDS)
            injector.mark_graceful()
        machine.kill()
        machine.program = find_program("weir-server")
        machine.start()

    return upgrade_node


def _read_format_level(cluster: Cluster) -> int:
    return int(cluster.voters[0].call_admin("GET", "status")["format_level"])
