"""Counts what a run has exercised. A count of 0 means that the run proves nothing about it."""

import collections
import math
from typing import Callable

from fault.record import SIGN_IN_ACTION, Event, Kind, Outcome, Record
from fault.studio.release_clients import RELEASE_CLIENT_PREFIX


def count_operations(record: Record) -> dict[str, int]:
    counters: collections.Counter[str] = collections.Counter()
    for event in record.events:
        counters.update(event.counters)
    successes = [event for event in record.events if event.outcome == Outcome.OK]

    def count_successes(is_counted: Callable[[Event], object]) -> int:
        return sum(bool(is_counted(event)) for event in successes)

    def count_kind(kind: Kind, action: str = "") -> int:
        return count_successes(lambda event: event.kind == kind and action in ("", event.action))

    upgrade_ends = [event.end for event in record.select(Kind.FAULT) if event.action == "upgrade"]
    first_upgrade, last_upgrade = min(upgrade_ends, default=0), max(upgrade_ends, default=0)
    signed_in = {e.identity for e in record.select(Kind.GRANT) if e.action == SIGN_IN_ACTION}
    return {
        "Faults of nodes, sites and the provider": count_kind(Kind.FAULT),
        "Faults of client hosts": count_kind(Kind.HOST_FAULT),
        "Killed commands": sum(event.outcome == Outcome.KILLED for event in record.events),
        "Acknowledged pushes": count_kind(Kind.PUSH),
        "Acknowledged pushes between the first and the last upgrade": count_successes(
            lambda event: event.kind == Kind.PUSH and first_upgrade < event.end < last_upgrade
        ),
        "Acknowledged submits": count_kind(Kind.SUBMIT),
        "Locks granted": count_kind(Kind.LOCK),
        "Answered ref reads": count_kind(Kind.READ),
        "Operations of stock Git": count_successes(lambda event: event.tool == "git"),
        "Operations of the previous release's clients": count_successes(
            lambda event: event.client.startswith(RELEASE_CLIENT_PREFIX)
        ),
        "Upgraded workspaces": counters["upgraded_workspaces"],
        "Operations in mounts": count_successes(lambda event: event.tool == "virtual"),
        "Working trees compared": count_kind(Kind.VERIFY, "files"),
        "Syncs of the farm with --agent": count_successes(lambda e: e.action == "agent sync"),
        "Syncs of the farm without it": count_successes(lambda e: e.action == "default sync"),
        "MB to those from hosts": math.ceil(counters["agent_host_bytes"] / 1e6),
        "MB to those from nodes": math.ceil(counters["agent_node_bytes"] / 1e6),
        "MB to followers": math.ceil(counters["followed_bytes"] / 1e6),
        "MB of bundles that nodes sent": math.ceil(counters["weir_bundle_sent_bytes_total"] / 1e6),
        "Sign-ins and renewals": counters["weir_sign_ins_total"],
        "Uses of a refresh token": counters["refresh_requests"],
        "Revoked tokens": count_successes(lambda e: e.kind == Kind.REVOKE and not e.action),
        "Disabled users": count_kind(Kind.REVOKE, "disable"),
        "Refused requests of disabled users and expired tokens": sum(
            event.outcome == Outcome.DENIED and event.client in signed_in for event in record.events
        ),
    }


def format_counts(counts: dict[str, int]) -> str:
    return "\n".join(f"{count:>8,}  {name}" for name, count in counts.items())
