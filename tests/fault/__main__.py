"""The command line of scripts/fault-test. The exit code is 1 if there is a violation."""

import argparse
import ctypes
import json
import os
import sys
import tempfile
import time
from pathlib import Path

from fault.checker.report import format_report, make_report
from fault.injector.faults import DEFAULT_FAULTS, FAULTS, STORE_FAULTS
from fault.injector.run import RunOptions, run_with_faults
from fault.injector.sandbox import SCRATCH_DIRECTORY, enter_sandbox
from fault.record import Event, Kind, Recorder, load_record
from fault.studio.counts import count_operations, format_counts
from fault.studio.run import STUDIO_FAULTS, run_studio
from fault.workload.context import WorkloadOptions
from fault.workload.runner import Workload
from support.identity_provider import install_identity_provider
from support.object_store import install_object_store

_M_MMAP_THRESHOLD = -3  # From glibc's malloc.h.
_MMAP_THRESHOLD_BYTES = 256 << 10


def check_record(path: Path) -> int:
    """Prints the report, saves it beside the record, and returns the exit code."""
    report = make_report(load_record(path))
    path.with_suffix(".report.json").write_text(json.dumps(report, indent=1))
    print(format_report(report))
    return 1 if report["violations"] else 0


def make_workload_options(
    arguments: argparse.Namespace, scratch_directory: Path
) -> WorkloadOptions:
    return WorkloadOptions(
        node_urls=[],
        repository=f"fault-{time.time_ns()}",
        retention_seconds=arguments.retention,
        scratch_directory=scratch_directory,
        client_count=arguments.clients,
        interval_seconds=arguments.interval,
        seed=arguments.seed,
    )


def run_local_cluster(arguments: argparse.Namespace) -> int:
    if STORE_FAULTS.keys() & {*arguments.faults, *arguments.extra_faults}:
        install_object_store()  # The sandbox has no network.
    enter_sandbox()
    directory = arguments.output_directory.resolve()
    directory.mkdir(parents=True)
    options = RunOptions(
        output_directory=directory,
        fault_names=[*arguments.faults, *arguments.extra_faults],
        duration_seconds=arguments.duration,
        max_hold_seconds=arguments.hold,
        voter_count=arguments.voters,
        edge_count=arguments.edges,
    )
    load = make_workload_options(arguments, SCRATCH_DIRECTORY / "clients")
    run_with_faults(options, load, Recorder(directory / "record.jsonl", arguments.retention))
    return check_record(directory / "record.jsonl")


def run_local_studio(arguments: argparse.Namespace) -> int:
    """The exit code is also 1 if a kind of operation has never happened."""
    if not (arguments.release / "weir-server").is_file():
        sys.exit(f"{arguments.release} has no weir-server; run scripts/build-previous-release")
    install_identity_provider()  # The sandbox has no network.
    enter_sandbox()
    directory = arguments.output_directory.resolve()
    directory.mkdir(parents=True)
    path = directory / "record.jsonl"
    load = make_workload_options(arguments, SCRATCH_DIRECTORY / "clients")
    recorder = Recorder(path, arguments.retention)
    run_studio(directory, arguments.release.resolve(), arguments.faults, load, recorder)
    exit_code = check_record(path)
    counts = count_operations(load_record(path))
    print(format_counts(counts))
    return exit_code or int(not all(counts.values()))


def run_workload(arguments: argparse.Namespace) -> int:
    recorder = Recorder(arguments.record, arguments.retention)
    with tempfile.TemporaryDirectory(prefix="weir-fault-") as scratch_directory:
        options = make_workload_options(arguments, Path(scratch_directory))
        options.node_urls = [url.rstrip("/") for url in arguments.urls]
        options.token = os.environ.get("WEIR_TOKEN", "")
        options.ca_file = arguments.ca_file.resolve() if arguments.ca_file else None
        with Workload(options, recorder):
            print(f"Loading {options.repository} for {arguments.duration:g} s", flush=True)
            time.sleep(arguments.duration)
    if arguments.external_faults != "none":
        fault = Event(Kind.FAULT, end=recorder.get_time(), action="external")
        fault.nodes = arguments.faulty_urls or options.node_urls
        fault.is_outage = arguments.external_faults == "outages"
        recorder.append(fault)
    return check_record(arguments.record)


def add_load_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--duration", type=float, default=60, help="seconds")
    parser.add_argument("--clients", type=int, default=20)
    parser.add_argument("--interval", type=float, default=1, help="seconds between operations")
    parser.add_argument("--retention", type=int, default=30, help="the cluster's, in seconds")
    parser.add_argument("--seed", type=int, default=0)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/fault-test", description=__doc__)
    commands = parser.add_subparsers(required=True)

    check = commands.add_parser("check", help="check a record")
    check.add_argument("record", type=Path)
    check.set_defaults(run=lambda arguments: check_record(arguments.record))

    run = commands.add_parser("run", help="start a cluster, load it and inject faults; needs root")
    run.add_argument("output_directory", type=Path, help="a new one, outside /dev/shm and /run")
    run.add_argument("--voters", type=int, choices=[3, 5], default=3)
    run.add_argument("--edges", type=int, default=2)
    names = ", ".join(FAULTS)
    run.add_argument(
        "--faults", nargs="+", choices=FAULTS, default=DEFAULT_FAULTS, metavar="F", help=names
    )
    run.add_argument("--extra-faults", nargs="+", choices=FAULTS, default=[], metavar="F")
    run.add_argument("--hold", type=float, default=10, help="the longest fault, in seconds")
    add_load_arguments(run)
    run.set_defaults(run=run_local_cluster)

    studio = commands.add_parser(
        "studio", help="like run, with an upgrade, sites, a build farm and sign-in; needs root"
    )
    studio.add_argument("output_directory", type=Path, help="a new one, outside /dev/shm and /run")
    studio.add_argument("--release", type=Path, required=True, help="the previous one's programs")
    studio.add_argument("--faults", nargs="+", default=STUDIO_FAULTS, metavar="F")
    studio.add_argument("--seed", type=int, default=0)
    studio.set_defaults(run=run_local_studio, clients=10, interval=1.0, retention=60)

    workload = commands.add_parser(
        "workload", help="load a running cluster; WEIR_TOKEN holds an administrator's token"
    )
    workload.add_argument("urls", nargs="+", metavar="URL", help="of each node")
    workload.add_argument("--record", type=Path, required=True, help="the file to write")
    workload.add_argument("--ca-file", type=Path)
    workload.add_argument(
        "--external-faults",
        choices=["none", "minority", "outages"],
        default="none",
        help="minority: a faulty node may cut responses; outages: `weir` commands may fail too",
    )
    workload.add_argument("--faulty-urls", nargs="+", metavar="URL", help="default: every node")
    add_load_arguments(workload)
    workload.set_defaults(run=run_workload)
    return parser.parse_args()


if __name__ == "__main__":
    # Otherwise each client thread's arena keeps its freed large files: 5 GB with 200 clients.
    ctypes.CDLL(None).mallopt(_M_MMAP_THRESHOLD, _MMAP_THRESHOLD_BYTES)
    parsed = parse_arguments()
    sys.exit(parsed.run(parsed))
