"""One run: a cluster in the sandbox, the workload, and a seeded sequence of faults."""

import contextlib
import itertools
import random
import traceback
from dataclasses import dataclass
from pathlib import Path
from typing import Iterator, Sequence

from fault.injector.cluster import Cluster
from fault.injector.faults import FAULTS, OVERLOAD_FAULTS, SITE_FAULTS, STORE_FAULTS
from fault.injector.injector import FaultInjector
from fault.injector.network import CLIENT_ADDRESS
from fault.injector.overload import ADMISSION_SETTINGS
from fault.injector.sandbox import SCRATCH_DIRECTORY
from fault.record import Recorder
from fault.workload.context import WorkloadOptions
from fault.workload.runner import Workload
from support.object_store import StoreProxy, run_object_store

# Small bounds make log trimming, snapshots, scrubbing and cache eviction frequent.
NODE_SETTINGS = [
    "retained_log_entries = 500",
    "storage.scrub_interval = '2s'",
    "push.segment_size = '16MiB'",
    "cache.edge_disk = '64MiB'",
]


@dataclass
class RunOptions:
    output_directory: Path
    fault_names: Sequence[str]
    duration_seconds: float  # The run goes on until each fault has been injected once.
    max_hold_seconds: float
    voter_count: int
    edge_count: int


def run_with_faults(options: RunOptions, load: WorkloadOptions, recorder: Recorder) -> None:
    """Needs the sandbox. Fills in the fields of `load` that describe the cluster."""
    settings = [f"retention = '{load.retention_seconds}s'", *NODE_SETTINGS]
    settings += ADMISSION_SETTINGS if OVERLOAD_FAULTS & {*options.fault_names} else []
    has_fake_clock = "clock-jump" in options.fault_names
    cluster = Cluster(options.output_directory, recorder, settings, has_fake_clock)
    cluster.has_sites = bool(SITE_FAULTS.keys() & options.fault_names)
    with contextlib.ExitStack() as stack:
        if STORE_FAULTS.keys() & options.fault_names:
            store = stack.enter_context(run_object_store(SCRATCH_DIRECTORY / "store"))
            cluster.attach_store(stack.enter_context(StoreProxy(store, CLIENT_ADDRESS)))
        _run_cluster(cluster, options, load, recorder)


def _run_cluster(
    cluster: Cluster, options: RunOptions, load: WorkloadOptions, recorder: Recorder
) -> None:
    cluster.start(options.voter_count, options.edge_count)
    if cluster.has_sites:
        cluster.declare_sites()
    load.node_urls = [machine.url for machine in cluster.machines]
    load.token, load.ca_file = cluster.token, cluster.ca_file
    with Workload(load, recorder) as workload:
        injector = FaultInjector(cluster, workload, options.max_hold_seconds)
        try:
            for name in _schedule_faults(options, load.seed, recorder):
                injector.hold()
                event = injector.inject(name, FAULTS[name])
                print(event.describe(), *event.nodes, flush=True)
            injector.hold()
        except (TimeoutError, AssertionError):
            # The record has the failed fault. More faults would exceed what the cluster tolerates.
            traceback.print_exc()
    for machine in cluster.machines:
        machine.save_etcd_log()
        peak_mib = machine.read_peak_resident_kib() >> 10
        print(f"{machine.name}: {peak_mib} MiB of peak resident memory since its last start")


def _schedule_faults(options: RunOptions, seed: int, recorder: Recorder) -> Iterator[str]:
    generator = random.Random(seed)
    for round_index in itertools.count():
        for name in generator.sample(options.fault_names, len(options.fault_names)):
            if round_index > 0 and recorder.get_time() > options.duration_seconds:
                return
            yield name
