"""Checks each operation's outcome against the retention period and the faults in force."""

import math
from typing import Iterator

from fault.checker.ref_history import RefHistory
from fault.checker.violation import Guarantee, Violation
from fault.record import Event, Kind, Outcome, Record


def is_affected_by_fault(event: Event, faults: list[Event]) -> bool:
    """Returns whether, during `event`, its node had a fault or the cluster had no quorum."""
    overlapping = filter(event.overlaps, faults)
    return any(fault.is_outage or event.node in fault.nodes for fault in overlapping)


def check_retention(record: Record, history: RefHistory) -> Iterator[Violation]:
    """Every requested object is reachable from a served value, so it exists or has expired."""
    for event in record.events:
        if event.outcome == Outcome.NOT_FOUND and event.kind != Kind.REVOKE:
            yield Violation(Guarantee.FETCHABLE, "a served object is reported as unknown", [event])
        elif event.outcome == Outcome.EXPIRED and event.kind != Kind.WATCH:
            # An operation with no root reads a ref itself, after its start.
            served = history.get_last_current_time(event.root_id) if event.root_id else event.start
            if served == -math.inf:  # The ref of a fault's own repository, which never changes.
                yield Violation(Guarantee.FETCHABLE, "an object of a fixed ref expired", [event])
            elif event.end - served < record.retention_seconds:
                message = f"an object expired {event.end - served:.1f} s after its ref was served"
                yield Violation(Guarantee.FETCHABLE, message, [event])


def check_outcomes(record: Record) -> Iterator[Violation]:
    faults = record.select(Kind.FAULT)
    abrupt_faults = [fault for fault in faults if not fault.is_graceful]
    for event in record.events:
        if event.outcome == Outcome.OK:
            continue
        if event.outcome == Outcome.LOST:
            yield Violation(Guarantee.SAVED, "objects of current refs cannot be fetched", [event])
        elif event.kind in (Kind.ASSERTION, Kind.FAULT):
            yield Violation(Guarantee.RECOVERY, f"{event.action} did not complete", [event])
        elif event.outcome == Outcome.CORRUPT or event.kind == Kind.VERIFY:
            yield Violation(Guarantee.VERIFIED, "content is wrong or missing", [event])
        elif event.outcome == Outcome.TRUNCATED and not is_affected_by_fault(event, abrupt_faults):
            yield Violation(Guarantee.NEVER_TRUNCATED, "a healthy node cut a response", [event])
        elif event.outcome == Outcome.FAILED and event.tool in ("weir", "virtual"):
            if not is_affected_by_fault(event, faults):
                yield Violation(Guarantee.FAILOVER, f"{event.tool} {event.action} failed", [event])


def list_healthy_node_errors(record: Record) -> list[Event]:
    """They are no violations: on a slow enough machine, a node must refuse."""
    faults = record.select(Kind.FAULT)
    errors = (event for event in record.events if event.outcome == Outcome.SERVER_ERROR)
    return [error for error in errors if error.node and not is_affected_by_fault(error, faults)]
