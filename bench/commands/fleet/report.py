"""Turns the records of a fleet's machines into one sample for each run."""

import json
import math
import sys
from collections import defaultdict
from pathlib import Path
from typing import Iterable

from commands.fleet.direct_bytes import compare_with_direct_bytes
from commands.fleet.machine import Record
from harness.context import Context
from harness.results import compute_percentile

# The records of all machines, by label, step and side.
Runs = dict[tuple[str, str, str], list[Record]]
AGENT_USAGE_NAMES = ["cpu_seconds", "peak_anonymous_bytes", "read_bytes", "written_bytes"]
AGENT_USAGE_NAMES += ["write_requests", "received_bytes", "sent_bytes"]
AGENT_USAGE_NAMES += ["opened_connections", "accepted_connections"]


def select_durations(samples: list[list[float]], start_time: float, end_time: float) -> list[float]:
    """Returns those of the operations that overlap the period. A failure's duration is infinite."""
    return [
        duration
        for time, duration in samples
        if start_time <= time < end_time or time < start_time < time + duration < math.inf
    ]


def summarize_agent_means(
    machines: list[Record], servers: list[Record], agents: list[Record]
) -> dict[str, float]:
    """Returns, for each agent, what was spent before the merge and what its sync itself spent."""
    metrics = {}

    def add_means(prefix: str, usages: list[Record], names: Iterable[str]) -> None:
        for name in names if usages else ():
            metrics[f"{prefix}_{name}"] = sum(item.get(name, 0) for item in usages) / len(agents)

    byte_names = ("received_bytes", "peer_received_bytes")
    transfers = [agent["report"]["transfer"] for agent in agents if agent["report"]]
    add_means("sync", transfers, ("requests", *byte_names))
    usages = [agent["process_usage"] for agent in agents if "process_usage" in agent]
    add_means("process", usages, usages[0] if usages else ())
    usages = [usage for machine in machines for usage in machine.get("follower_usages", [])]
    add_means("follower", usages, ("cpu_seconds", *byte_names))
    usages = [machine["ahead_usage"] for machine in machines if "ahead_usage" in machine]
    add_means("ahead_agent", usages, ("cpu_seconds", "received_bytes", "written_bytes"))
    usages = [server["ahead_usage"] for server in servers if "ahead_usage" in server]
    add_means("ahead_server", usages, ("cpu_seconds", "sent_bytes"))
    return metrics


def summarize_run(records: list[Record]) -> dict[str, float]:
    machines = [record for record in records if "agents" in record]
    servers = [record for record in records if "server_usage" in record]
    agents = [{"start": host["start_time"]} | item for host in machines for item in host["agents"]]
    verified = [agent for agent in agents if "failure" not in agent]
    for failure in [agent["failure"] for agent in agents if "failure" in agent][:3]:
        print(failure, file=sys.stderr)
    metrics: dict[str, float] = {"agents": len(agents), "failures": len(agents) - len(verified)}
    metrics["timeouts"] = sum(agent.get("is_timeout", False) for agent in agents)
    verified = [agent for agent in verified if not agent.get("is_interrupted")]
    if not verified:
        return metrics
    for name in ("tree", "job"):
        for percent in (50, 99):
            values = [agent[f"{name}_seconds"] for agent in verified]
            metrics[f"{name}_p{percent}_seconds"] = compute_percentile(values, percent)
    for kind in sorted({agent["kind"] for agent in verified if "kind" in agent}):
        values = [agent["tree_seconds"] for agent in verified if agent["kind"] == kind]
        metrics[f"{kind}_p99_seconds"] = compute_percentile(values, 99)
    for pusher in (server for server in servers if server["is_pusher"]):
        end_times = [agent["start"] + agent["tree_seconds"] for agent in verified]
        end_time = compute_percentile(end_times, 99)
        metrics["push_to_tree_p99_seconds"] = end_time - pusher["push_start_time"]
        metrics["merge_push_seconds"] = pusher["merge_push_seconds"]
        metrics["topic_push_seconds"] = pusher["topic_push_seconds"]
    start_time = min(host["start_time"] for host in machines)
    end_time = max(agent["start"] + agent["tree_seconds"] for agent in verified)
    for observer in (record for record in records if "samples" in record):
        for name, samples in observer["samples"].items():
            if values := select_durations(samples, start_time, end_time):
                metrics[f"{name}_p50_seconds"] = compute_percentile(values, 50)
                metrics[f"{name}_p99_seconds"] = compute_percentile(values, 99)
    for record in (record for record in records if "disconnection_times" in record):
        times = record["disconnection_times"]
        metrics["watcher_disconnections"] = sum(start_time <= time < end_time for time in times)
    for name in AGENT_USAGE_NAMES:
        metrics[f"agent_{name}"] = sum(host["agent_usage"][name] for host in machines) / len(agents)
    for name in ("cpu_seconds", "sent_bytes", "accepted_connections") if servers else ():
        total = sum(server["server_usage"][name] for server in servers)
        metrics[f"server_{name}_per_agent"] = total / len(agents)
    if servers:
        sent_bytes = [server["server_usage"]["sent_bytes"] for server in servers]
        metrics["busiest_server_share"] = max(sent_bytes) / max(1, sum(sent_bytes))
    return metrics | summarize_agent_means(machines, servers, verified)


def read_runs(directory: Path) -> Runs:
    runs, developer_records = defaultdict(list), []
    for path in sorted(directory.rglob("*-*-*.json")):
        record = json.loads(path.read_text())
        if record["step"] == "watch":  # It spans several runs.
            developer_records.append(record)
        else:
            runs[record["label"], record["step"], record["side"]].append(record)
    return {key: records + developer_records for key, records in sorted(runs.items())}


def add_run_results(runs: Runs, context: Context) -> None:
    for (label, step, side), records in runs.items():
        # Runs whose labels differ only in their last digits are of one case.
        case = f"{step} {label.rstrip('0123456789')}".rstrip(" -")
        metrics = summarize_run(records)
        if source := context.options.direct_source:
            metrics |= compare_with_direct_bytes(context.programs, source, records)
        context.results.add_sample(case, side, metrics)
