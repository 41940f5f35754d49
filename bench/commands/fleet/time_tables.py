"""Formats where the time of each run went, as tables in Markdown."""

import itertools
import statistics
from typing import Callable, Iterable

from commands.fleet.machine import Record
from commands.fleet.report import Runs, summarize_run
from commands.fleet.usage import CORE_TIME_NAMES, Usage, interpolate_usage
from harness.results import compute_percentile

# In the order in which a sync runs them. A phase that is not listed here comes last.
PHASES = ["history", "plan", "blobs", "inspect", "files", "flush", "index", "clean"]

Row = dict[str, str]


def format_number(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def sum_usages(usages: Iterable[Usage]) -> Usage:
    first, *others = usages
    return {name: value + sum(usage[name] for usage in others) for name, value in first.items()}


def list_verified_agents(machines: list[Record]) -> list[Record]:
    agents = (agent for machine in machines for agent in machine["agents"])
    return [agent for agent in agents if "failure" not in agent and not agent["is_interrupted"]]


def get_end_seconds(machine: Record) -> float:
    return float(max(agent["tree_seconds"] for agent in list_verified_agents([machine])))


def list_phase_seconds(agents: list[Record]) -> dict[str, list[float]]:
    """Returns the duration of each phase for each agent. Stock Git reports none."""
    reports = [agent["report"]["seconds"] for agent in agents if agent["report"]]
    names = {name for report in reports for name in report} - {"total"}
    names_in_order = [name for name in PHASES if name in names] + sorted(names - set(PHASES))
    return {name: [report.get(name, 0) for report in reports] for name in names_in_order}


def describe_machine_time(usage: Usage) -> Row:
    core_seconds = sum(usage[name] for name in CORE_TIME_NAMES) or 1
    seconds = usage["elapsed_seconds"] or 1
    titles = ("User", "Kernel", "Stolen", "Disk wait", "Idle")
    row = dict(zip(titles, (f"{usage[name] / core_seconds:.0%}" for name in CORE_TIME_NAMES)))
    row["Disk busy"] = f"{usage['disk_busy_seconds'] / seconds:.0%}"
    for name in ("received", "sent", "read", "written"):
        row[f"MB/s {name}"] = format_number(usage[f"{name}_bytes"] / 1e6 / seconds)
    return row


class RunDescription:
    """Each describe_* method returns this run's rows of one table."""

    def __init__(self, records: list[Record]) -> None:
        machines = (record for record in records if "agents" in record)
        self.machines = [machine for machine in machines if list_verified_agents([machine])]
        self.servers = [record for record in records if "server_usage" in record]
        self.agents = list_verified_agents(self.machines)
        self.metrics = summarize_run(records)
        self.is_floor = records[0]["is_floor"]
        # Runs with equal workloads have the same floor.
        self.workload = (records[0]["target"], records[0]["step"], self.metrics["agents"])
        self.floor_seconds: list[float] = []

    def compute_tree_seconds(self, percent: int) -> float:
        return compute_percentile([agent["tree_seconds"] for agent in self.agents], percent)

    def describe_time(self) -> list[Row]:
        row = {"Agents": f"{self.metrics['agents']:,}", "Failed": str(self.metrics["failures"])}
        for title, percent in (("p50", 50), ("p90", 90), ("p99", 99), ("Last", 100)):
            row[title] = format_number(self.compute_tree_seconds(percent))
        usage = sum_usages(machine["agent_usage"] for machine in self.machines)
        busy_share = usage["cpu_seconds"] / (sum(usage[name] for name in CORE_TIME_NAMES) or 1)
        mean_seconds = usage["elapsed_seconds"] / len(self.machines)
        row["CPU time / cores"] = format_number(busy_share * mean_seconds)
        if self.floor_seconds and not self.is_floor:
            limit_seconds = statistics.median(self.floor_seconds)
            row["Limit"] = format_number(limit_seconds)
            row["p99 / limit"] = format_number(self.compute_tree_seconds(99) / limit_seconds)
        return [row]

    def describe_phases(self) -> list[Row]:
        phases = list_phase_seconds(self.agents)
        ends = zip(*(itertools.accumulate(durations) for durations in zip(*phases.values())))
        row = {
            f"`{name}`": " / ".join(f"{compute_percentile(times, p):.1f}" for p in (50, 90, 100))
            for name, times in zip(phases, ends)
        }
        return [row] if row else []

    def describe_machines(self) -> list[Row]:
        p90_seconds = self.compute_tree_seconds(90)
        usage = sum_usages(
            interpolate_usage(machine["timeline"], min(p90_seconds, get_end_seconds(machine)))
            for machine in self.machines
        )
        rows = [{"Machines": "Agents"} | describe_machine_time(usage)]
        for server in self.servers:
            usage = interpolate_usage(server["timeline"], p90_seconds)
            rows.append({"Machines": f"Server {server['machine']}"} | describe_machine_time(usage))
        return rows

    def describe_tail(self) -> list[Row]:
        machines = sorted(self.machines, key=get_end_seconds)
        count, rows = max(1, len(machines) // 10), []
        for title, group in (("First", machines[:count]), ("Last", machines[-count:])):
            agents = list_verified_agents(group)
            usage = sum_usages(interpolate_usage(m["timeline"], get_end_seconds(m)) for m in group)
            shares = describe_machine_time(usage)
            calibration_seconds = statistics.mean(m["calibration_seconds"] for m in group)
            row = {"Tenth": title, "End, s": format_number(usage["elapsed_seconds"] / count)}
            row["Calibration, ms"] = format_number(1000 * calibration_seconds)
            row["CPU-s"] = format_number(usage["cpu_seconds"] / len(agents))
            for name in ("received", "sent"):
                row[f"MB {name}"] = format_number(usage[f"{name}_bytes"] / 1e6 / len(agents))
            row |= {name: shares[name] for name in ("Stolen", "Disk wait", "Idle")}
            phases = list_phase_seconds(agents).items()
            rows.append(row | {f"`{name}`": f"{statistics.mean(s):.1f}" for name, s in phases})
        return rows

    def describe_requests(self) -> list[Row]:
        row = {
            title: " / ".join(format_number(self.metrics[f"{name}_p{p}_seconds"]) for p in (50, 99))
            for title in ("Small push", "Ref read", "Blob read")
            if f"{(name := title.lower().replace(' ', '_'))}_p50_seconds" in self.metrics
        }
        return [row] if row else []

    def describe_costs(self) -> list[Row]:
        columns = {
            "CPU-s": ("agent_cpu_seconds", 1),
            "Memory, MB": ("agent_peak_anonymous_bytes", 1e6),
            "MB read": ("agent_read_bytes", 1e6),
            "MB written": ("agent_written_bytes", 1e6),
            "Write requests": ("agent_write_requests", 1),
            "MB received": ("agent_received_bytes", 1e6),
            "MB sent": ("agent_sent_bytes", 1e6),
            "Connections opened": ("agent_opened_connections", 1),
            "Servers' MB sent": ("server_sent_bytes_per_agent", 1e6),
            "Servers' CPU-ms": ("server_cpu_seconds_per_agent", 1e-3),
            "Servers' connections": ("server_accepted_connections_per_agent", 1),
        }
        row = {
            title: format_number(self.metrics[name] / unit)
            for title, (name, unit) in columns.items()
            if name in self.metrics
        }
        return [row]


TABLES: dict[str, Callable[[RunDescription], list[Row]]] = {
    "Seconds until an agent has its tree. The limit is the floor's p99 for the same merge": (
        RunDescription.describe_time
    ),
    "Seconds until a phase had ended for 50% / 90% / all agents": RunDescription.describe_phases,
    "The machines' time until p90, or until their own end": RunDescription.describe_machines,
    "The machines that ended first and last, for each agent": RunDescription.describe_tail,
    "Seconds for a request beside the storm, p50 / p99": RunDescription.describe_requests,
    "The whole machines' counters, for each agent": RunDescription.describe_costs,
}


def format_rows(rows: list[Row]) -> str:
    titles = list(dict.fromkeys(t for row in sorted(rows, key=len, reverse=True) for t in row))
    lines = [titles, ["---"] * len(titles), *([row.get(t, "") for t in titles] for row in rows)]
    return "\n".join(f"| {' | '.join(cells)} |" for cells in lines)


def format_time_tables(runs: Runs) -> str:
    descriptions = {
        f"{side} {step} {label}": RunDescription(records)
        for (label, step, side), records in runs.items()
        if step != "traffic"  # Its jobs have no common start.
    }
    descriptions = {name: run for name, run in descriptions.items() if run.agents}
    for run, floor in itertools.product(descriptions.values(), repeat=2):
        if floor.is_floor and floor.workload == run.workload:
            run.floor_seconds.append(floor.compute_tree_seconds(99))
    sections = []
    for title, describe in TABLES.items():
        rows = [{"Run": name} | row for name, run in descriptions.items() for row in describe(run)]
        sections += [f"{title}:\n\n{format_rows(rows)}\n"] if rows else []
    return "\n".join(sections)
