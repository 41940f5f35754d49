"""The command line of scripts/fault-test. The exit code is 1 if there is a violation."""

import argparse
import json
import os
import sys
import tempfile
import time
from pathlib import Path

from fault.checker.report import format_report, make_report
from fault.record import Event, Kind, Recorder, load_record
from fault.workload.context import WorkloadOptions
from fault.workload.runner import Workload


def check_record(path: Path) -> int:
    """Prints the report, saves it beside the record, and returns the exit code."""
    report = make_report(load_record(path))
    path.with_suffix(".report.json").write_text(json.dumps(report, indent=1))
    print(format_report(report))
    return 1 if report["violations"] else 0


def run_workload(arguments: argparse.Namespace) -> int:
    recorder = Recorder(arguments.record, arguments.retention)
    with tempfile.TemporaryDirectory(prefix="weir-fault-") as scratch_directory:
        options = WorkloadOptions(
            node_urls=[url.rstrip("/") for url in arguments.urls],
            repository=f"fault-{time.time_ns()}",
            retention_seconds=arguments.retention,
            scratch_directory=Path(scratch_directory),
            token=os.environ.get("WEIR_TOKEN", ""),
            ca_file=arguments.ca_file.resolve() if arguments.ca_file else None,
            client_count=arguments.clients,
            interval_seconds=arguments.interval,
            seed=arguments.seed,
        )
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
    parsed = parse_arguments()
    sys.exit(parsed.run(parsed))
