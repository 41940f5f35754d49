"""Checks that every watcher gets the same updates in the same order, and skips none.

A stream is the output of one watcher's commands, each of which continues from the position that
the last one saved. RefHistory checks that the updates are those that took effect.
"""

import collections
import itertools
from typing import Iterator

from fault.checker.violation import Guarantee, Violation
from fault.record import RECOVERY_FAULT, Event, Kind, Outcome, Record, Update


def check_watches(record: Record) -> Iterator[Violation]:
    pushes = {update: push for push in record.select(Kind.PUSH) for update in push.updates}
    updates: dict[int, Update] = {}
    streams: dict[str, list[Event]] = collections.defaultdict(list)
    for watch in record.select(Kind.WATCH):
        streams[watch.identity].append(watch)
        positions = [watch.start_position, *watch.positions]
        if any(first >= second for first, second in itertools.pairwise(positions)):
            yield Violation(Guarantee.WATCHES, "the positions do not increase", [watch])
        if watch.outcome not in (Outcome.OK, Outcome.EXPIRED, Outcome.DENIED):
            yield Violation(Guarantee.WATCHES, "a watch did not wait for the cluster", [watch])
        for position, update in zip(watch.positions, watch.updates):
            if updates.setdefault(position, update) != update:
                yield Violation(Guarantee.WATCHES, f"two updates are at {position}", [watch])
    for update, count in collections.Counter(updates.values()).items():
        if count > 1:
            yield Violation(Guarantee.WATCHES, f"{update} has {count} positions", [])
    for watches in streams.values():
        positions = sorted({position for watch in watches for position in watch.positions})
        stream = {position: updates[position] for position in positions}
        yield from _check_continuity(stream, watches[0].identity)
        yield from _check_against_pushes(list(stream.values()), pushes)
        may_be_abandoned = False
        for recovery in _list_recoveries(record):
            if not _has_position_after(recovery, watches, pushes):
                may_be_abandoned |= watches[-1].end >= recovery.start
            elif any(watch.positions and watch.end < recovery.start for watch in watches):
                message = "a watch continued after a recovery"
                yield Violation(Guarantee.WATCHES, message, watches[-1:])
        if not may_be_abandoned:
            yield from _check_expiry(watches[-1], stream, pushes, record.retention_seconds)


def _list_recoveries(record: Record) -> list[Event]:
    return [fault for fault in record.select(Kind.FAULT) if fault.action == RECOVERY_FAULT]


def _has_position_after(recovery: Event, watches: list[Event], pushes: dict[Update, Event]) -> bool:
    """Returns whether the stream has a position that can only be from after `recovery`."""
    return any(
        watch.start > recovery.end or (update in pushes and pushes[update].start > recovery.end)
        for watch in watches
        for update in watch.updates
    )


def _check_continuity(stream: dict[int, Update], name: str) -> Iterator[Violation]:
    values: dict[str, str] = {}
    for position, update in stream.items():
        if values.get(update.ref, update.old_id) != update.old_id:
            message = f"{name} skipped an update of {update.ref} before {position}"
            yield Violation(Guarantee.WATCHES, message, [])
        values[update.ref] = update.new_id


def _check_against_pushes(stream: list[Update], pushes: dict[Update, Event]) -> Iterator[Violation]:
    """The stream is in real-time order, and has every push between its first and its last."""
    seen = [pushes[update] for update in stream if update in pushes]
    acknowledged = [push for push in seen if push.outcome == Outcome.OK]
    if not acknowledged:
        return
    latest_started = seen[0]
    for push in seen:
        if push.outcome == Outcome.OK and push.end < latest_started.start:
            message = "an update comes after one that was pushed later"
            yield Violation(Guarantee.WATCHES, message, [latest_started, push])
        latest_started = max(latest_started, push, key=lambda push: push.start)
    first_end = min(push.end for push in acknowledged)
    for update in pushes.keys() - stream:
        push = pushes[update]
        if push.outcome == Outcome.OK and first_end < push.start < push.end < latest_started.start:
            yield Violation(Guarantee.WATCHES, f"an update of {update.ref} is skipped", [push])


def _check_expiry(
    watch: Event, stream: dict[int, Update], pushes: dict[Update, Event], retention_seconds: float
) -> Iterator[Violation]:
    """The watcher's position is no older than the start of any push up to it."""
    last_position = max([watch.start_position, *watch.positions])
    passed = (update for position, update in stream.items() if position <= last_position)
    starts = [pushes[update].start for update in passed if update in pushes]
    if watch.outcome == Outcome.EXPIRED and starts and watch.end - max(starts) < retention_seconds:
        yield Violation(Guarantee.WATCHES, "a position expired early", [watch])
