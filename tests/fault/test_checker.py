"""The checker against hand-made records: it must report each violation, and nothing else."""

import dataclasses

import pytest

from fault.checker.ref_history import RefHistory
from fault.checker.report import find_violations
from fault.checker.responses import list_healthy_node_errors
from fault.checker.timing import measure_max_gap_seconds, measure_max_visibility_seconds
from fault.checker.violation import Guarantee
from fault.record import (
    RECOVERY_FAULT,
    SIGN_IN_ACTION,
    Event,
    Kind,
    Outcome,
    Record,
    Recorder,
    Update,
    load_record,
)
from support.packs import ZERO_ID

RETENTION_SECONDS = 30
FAILED, REJECTED, EXPIRED = Outcome.FAILED, Outcome.REJECTED, Outcome.EXPIRED


def make_push(
    start: float, end: float, old: str, new: str, outcome: Outcome = Outcome.OK, refs: str = "x"
) -> Event:
    return Event(Kind.PUSH, start, end, outcome, updates=[Update(ref, old, new) for ref in refs])


def make_read(start: float, end: float, **refs: str) -> Event:
    return Event(Kind.READ, start, end, refs=refs)


def make_fetch(end: float, outcome: Outcome, tool: str = "light", node: str = "n1") -> Event:
    return Event(Kind.FETCH, end - 1, end, outcome, tool=tool, node=node, root_id="a")


def make_lock_event(kind: Kind, start: float, client: str, outcome: Outcome = Outcome.OK) -> Event:
    return Event(kind, start, start + 1, outcome, client, path="art")


def make_child_push(start: float, parent: str, child: str) -> Event:
    push = make_push(start, start + 1, parent, child, refs="xy")
    return dataclasses.replace(push, parent_id=parent)


def make_submit(start: float, subjects: str, outcome: Outcome = Outcome.OK) -> Event:
    return Event(Kind.SUBMIT, start, start + 1, outcome, subjects=list(subjects))


def make_history(subjects: str) -> Event:
    return Event(Kind.HISTORY, 20, 21, subjects=list(subjects))


def make_watch(
    start: float, values: str, first_position: int = 1, outcome: Outcome = Outcome.OK
) -> Event:
    """Prints the updates of x between each two of `values`."""
    updates = [Update("x", old, new) for old, new in zip(values, values[1:])]
    positions = list(range(first_position, first_position + len(updates)))
    return Event(Kind.WATCH, start, start + 1, outcome, updates=updates, positions=positions)


def make_record(events: list[Event]) -> Record:
    """Refs x and y have the value "a" from time 1 on."""
    return Record(RETENTION_SECONDS, [make_push(0, 1, ZERO_ID, "a", refs="xy"), *events])


NODE_FAULT = Event(Kind.FAULT, 5, 20, nodes=["n1"])
OUTAGE = Event(Kind.FAULT, 5, 20, is_outage=True)
RESTART = Event(Kind.FAULT, 5, 20, nodes=["n1"], is_graceful=True)
REVOCATION = Event(Kind.REVOKE, 2, 3, identity="ada")
SIGN_IN = Event(Kind.GRANT, 0, 1, action=SIGN_IN_ACTION, identity="ada")
PUSHES = [make_push(2, 3, "a", "b"), make_push(4, 5, "b", "c"), make_push(8, 9, "c", "d")]

VALID_RECORDS = {
    "a watcher lags, repeats after a kill, and expires": [
        *PUSHES,
        make_watch(10, "abc"),
        make_watch(12, "bcd", 2),
        dataclasses.replace(make_watch(40, "", outcome=EXPIRED), start_position=3),
    ],
    "a position expires at a recovery": [
        *PUSHES,
        make_watch(10, "ab"),
        Event(Kind.FAULT, 12, 13, action=RECOVERY_FAULT),
        make_watch(14, "", outcome=EXPIRED),
    ],
    "a submit with no answer lands late or never": [
        make_submit(2, "a", FAILED),
        make_submit(2, "b", FAILED),
        make_submit(4, "cd"),
        make_history("cda"),
    ],
    "reads during a push see either value": [
        make_push(2, 9, "a", "b"),
        make_read(3, 7, x="b"),
        make_read(4, 8, x="a"),
    ],
    "a push with no answer takes effect late": [
        make_push(2, 3, "a", "b", FAILED),
        make_read(4, 5, x="a"),
        make_read(6, 7, x="b"),
    ],
    "a push with no answer loses": [make_push(2, 3, "a", "b", FAILED), make_push(4, 5, "a", "c")],
    "a ref is absent before and after its life": [
        make_read(2, 3, z=ZERO_ID),
        make_push(4, 5, ZERO_ID, "b", refs="z"),
        make_push(6, 7, "b", ZERO_ID, FAILED, refs="z"),
        make_read(8, 9, z=ZERO_ID),
    ],
    "an object expires after the retention period": [
        make_push(10, 11, "a", "b", refs="xy"),
        make_fetch(41, EXPIRED),
    ],
    "a faulty node cuts a response": [NODE_FAULT, make_fetch(10, Outcome.TRUNCATED)],
    "weir fails in an outage": [OUTAGE, make_fetch(10, FAILED, "weir", node="")],
    "weir is denied while all clocks are ahead": [
        Event(Kind.CLOCKS_AHEAD, 5, 20),
        make_fetch(10, Outcome.DENIED, "weir", node=""),
    ],
    "an ancestor expires with its child": [
        make_child_push(2, "a", "b"),
        make_push(10, 11, "b", "c", refs="xy"),
        make_fetch(41, EXPIRED),
    ],
    "a token works just after its revocation": [REVOCATION, Event(Kind.FETCH, 6, 9, client="ada")],
    "a sign-in's token is refused during its revocation": [
        SIGN_IN,
        REVOCATION,
        Event(Kind.FETCH, 1.5, 2.5, Outcome.DENIED, "ada"),
    ],
    "stock Git is refused": [make_fetch(10, FAILED, "git")],
    "a lock is handed over during its release": [
        make_lock_event(Kind.LOCK, 2, "ada"),
        make_lock_event(Kind.LOCK, 4, "bob", REJECTED),
        make_lock_event(Kind.PUSH, 4, "ada"),
        make_lock_event(Kind.UNLOCK, 6, "ada", FAILED),
        make_lock_event(Kind.LOCK, 5.5, "bob"),
    ],
}

INVALID_RECORDS = {
    Guarantee.WATCHES: {
        "a watcher skips a value": [*PUSHES, make_watch(10, "ab"), make_watch(12, "cd", 3)],
        "a watcher skips a ref": [
            *PUSHES,
            make_push(6, 7, "a", "e", refs="y"),
            make_watch(10, "abcd"),
        ],
        "a position has two updates": [*PUSHES, make_watch(10, "ab"), make_watch(12, "bc")],
        "an update has two positions": [*PUSHES, make_watch(10, "ab"), make_watch(12, "ab", 2)],
        "a watcher continues after a recovery": [
            *PUSHES,
            make_watch(10, "ab"),
            Event(Kind.FAULT, 12, 13, action=RECOVERY_FAULT),
            make_watch(14, "bcd", 2),
        ],
        "a watcher that began during a recovery expires early in the new history": [
            *PUSHES,
            Event(Kind.FAULT, 9.5, 11.5, action=RECOVERY_FAULT),
            make_watch(10, "ab"),
            make_watch(12, "bcd", 2),
            dataclasses.replace(make_watch(14, "", outcome=EXPIRED), start_position=3),
        ],
        "one command continues through a recovery": [
            *PUSHES,
            make_watch(3, "ab"),
            Event(Kind.FAULT, 6, 7, action=RECOVERY_FAULT),
            dataclasses.replace(make_watch(5, "bcd", 2), end=10),
        ],
        "a watch fails": [make_watch(10, "", outcome=FAILED)],
        "a position expires early": [*PUSHES, make_watch(10, "ab", outcome=EXPIRED)],
    },
    Guarantee.RULES: {
        "a push passes a rule": [dataclasses.replace(make_push(2, 3, "a", "b"), breaks_rule=True)],
    },
    Guarantee.SUBMITS: {
        "a submit lands twice": [make_submit(2, "a", FAILED), make_history("aa")],
        "half of a submit lands": [make_submit(2, "ab", FAILED), make_history("b")],
        "a refused submit lands": [make_submit(2, "a", REJECTED), make_history("a")],
        "a submit passes a rule": [
            dataclasses.replace(make_submit(2, "a"), breaks_rule=True),
            make_history("a"),
        ],
        "submits land out of order": [make_submit(2, "a"), make_submit(4, "b"), make_history("ba")],
        "a commit that nobody submitted": [make_history("a")],
    },
    Guarantee.SAVED: {
        "an acknowledged submit is lost": [make_submit(2, "a"), make_history("")],
        "two swaps of one value": [make_push(2, 3, "a", "b"), make_push(4, 5, "a", "c")],
        "a fork that only a later push reveals": [
            make_push(2, 3, "a", "b"),
            make_push(2, 3, "a", "c", FAILED),
            make_push(4, 5, "c", "d"),
        ],
        "a rejected push is visible": [make_push(2, 3, "a", "b", REJECTED), make_read(4, 5, x="b")],
        "a watcher prints a rejected push": [
            make_push(2, 3, "a", "b", REJECTED),
            make_watch(4, "ab"),
        ],
        "a value that nobody pushed": [make_read(2, 3, x="b")],
        "half of an atomic push takes effect": [
            make_push(2, 3, "a", "b", FAILED, refs="xy"),
            make_read(4, 5, x="b"),
        ],
        "a read sees half of an atomic push": [
            make_push(2, 9, "a", "b", refs="xy"),
            make_read(4, 5, x="b", y="a"),
        ],
        "the audit lacks an acknowledged push": [
            make_push(2, 3, "a", "b"),
            Event(Kind.READ, 8, 9, client="audit", refs={"x": "a"}),
        ],
        "the audit cannot clone": [Event(Kind.ASSERTION, 8, 9, Outcome.LOST)],
        "a push is acknowledged without a quorum": [
            Event(Kind.NO_QUORUM, 2, 9),
            make_push(3, 4, "a", "b"),
        ],
    },
    Guarantee.NEVER_BACKWARDS: {
        "a read misses an acknowledged push": [make_push(2, 3, "a", "b"), make_read(4, 5, x="a")],
        "a read is behind an earlier read": [
            make_push(2, 3, "a", "b", FAILED),
            make_read(4, 5, x="b"),
            make_read(6, 7, x="a"),
        ],
        "a ref vanishes": [make_read(2, 3, x=ZERO_ID)],
        "a deleted ref returns": [
            make_push(2, 3, "a", ZERO_ID, FAILED),
            make_read(4, 5, x=ZERO_ID),
            make_read(6, 7, x="a"),
        ],
        "a ref is read without a quorum": [Event(Kind.NO_QUORUM, 2, 9), make_read(3, 4, x="a")],
    },
    Guarantee.FETCHABLE: {
        "early expiry": [make_push(10, 11, "a", "b", refs="xy"), make_fetch(39, EXPIRED)],
        "expiry of a current value": [make_fetch(50, EXPIRED), make_read(60, 61, x="a")],
        "expiry of an ancestor of a retained value": [
            make_child_push(2, "a", "b"),
            make_child_push(4, "b", "c"),
            make_read(20, 21, x="c"),
            make_fetch(49, EXPIRED),
        ],
        "expiry of a pinned value": [Event(Kind.PIN, 20, 21, root_id="a"), make_fetch(49, EXPIRED)],
        "expiry of a value that is pushed outside the record": [
            dataclasses.replace(make_fetch(50, EXPIRED), root_id="unrecorded")
        ],
        "an unknown object, even in an outage": [OUTAGE, make_fetch(10, Outcome.NOT_FOUND)],
    },
    Guarantee.VERIFIED: {
        "wrong bytes, even in an outage": [OUTAGE, make_fetch(10, Outcome.CORRUPT)]
    },
    Guarantee.NEVER_TRUNCATED: {
        "by a healthy node": [NODE_FAULT, make_fetch(10, Outcome.TRUNCATED, node="n2")],
        "by a node that was asked to stop": [RESTART, make_fetch(10, Outcome.TRUNCATED)],
        "after the fault": [NODE_FAULT, make_fetch(30, Outcome.TRUNCATED)],
    },
    Guarantee.FAILOVER: {"with one node down": [NODE_FAULT, make_fetch(10, FAILED, "weir", "")]},
    Guarantee.TOKENS: {
        "a valid one is refused, even in an outage": [OUTAGE, make_fetch(10, Outcome.DENIED)],
        "a revoked one is accepted": [OUTAGE, REVOCATION, Event(Kind.FETCH, 8, 9, client="ada")],
        "a revoked one pushes": [
            REVOCATION,
            dataclasses.replace(make_push(8, 9, "a", "b"), client="ada"),
        ],
        "a revoked one is accepted before its expiry": [
            REVOCATION,
            Event(Kind.REVOKE, 20, 21, identity="ada"),
            Event(Kind.FETCH, 8, 9, client="ada"),
        ],
        "that of a sign-in is refused before its revocation": [
            SIGN_IN,
            REVOCATION,
            Event(Kind.FETCH, 1.2, 1.8, Outcome.DENIED, "ada"),
        ],
    },
    Guarantee.RECOVERY: {"a fault never ends": [Event(Kind.FAULT, 2, 9, FAILED)]},
    Guarantee.EXCLUSIVE_LOCKS: {
        "two owners": [
            make_lock_event(Kind.LOCK, 2, "ada"),
            make_lock_event(Kind.LOCK, 2.5, "bob"),
        ],
        "an edit by another client": [
            make_lock_event(Kind.LOCK, 2, "ada"),
            make_lock_event(Kind.PUSH, 4, "bob"),
            make_lock_event(Kind.UNLOCK, 6, "ada"),
        ],
    },
}


@pytest.mark.parametrize("name", VALID_RECORDS)
def test_valid_record_has_no_violation(name: str) -> None:
    assert find_violations(make_record(VALID_RECORDS[name])) == []


@pytest.mark.parametrize(
    "guarantee, name", [(key, name) for key, cases in INVALID_RECORDS.items() for name in cases]
)
def test_violation_is_reported(guarantee: Guarantee, name: str) -> None:
    violations = find_violations(make_record(INVALID_RECORDS[guarantee][name]))
    assert {violation.guarantee for violation in violations} == {guarantee}


def test_visibility_ignores_a_node_with_a_fault() -> None:
    def make_poll(end: float, node: str, value: str) -> Event:
        return Event(Kind.READ, end - 1, end, client="poller", node=node, refs={"x": value})

    polls = [make_poll(3, "n1", "a"), make_poll(19, "n1", "b")]
    polls += [make_poll(3, "n2", "a"), make_poll(9, "n2", "b")]
    record = make_record([NODE_FAULT, make_push(6, 7, "a", "b"), *polls])
    assert measure_max_visibility_seconds(record, RefHistory(record)) == 2


def test_visibility_ignores_a_push_after_the_last_poll() -> None:
    poll = Event(Kind.READ, 2, 3, client="poller", node="n1", refs={"x": "a"})
    late_read = Event(Kind.READ, 18, 19, node="n1", refs={"x": "b"})
    record = make_record([poll, make_push(6, 7, "a", "b"), late_read])
    assert measure_max_visibility_seconds(record, RefHistory(record)) is None


def test_gap_is_the_longest_on_any_healthy_node() -> None:
    reads = [Event(Kind.READ, end - 1, end, node="n2") for end in (6, 13, 18)]
    record = make_record([*reads, Event(Kind.READ, 1, 2, node="n1")])
    assert measure_max_gap_seconds(record, Kind.READ, NODE_FAULT) == 7


def test_errors_are_listed_only_for_healthy_nodes() -> None:
    errors = [make_fetch(10, Outcome.SERVER_ERROR, node=node) for node in ("n1", "n2")]
    assert list_healthy_node_errors(make_record([NODE_FAULT, *errors])) == errors[1:]


def test_record_survives_a_round_trip(tmp_path_factory: pytest.TempPathFactory) -> None:
    path = tmp_path_factory.mktemp("record") / "record.jsonl"
    record = make_record([OUTAGE, make_read(2, 3, x="a"), make_fetch(4, EXPIRED)])
    recorder = Recorder(path, RETENTION_SECONDS)
    for event in record.events:
        recorder.append(event)
    assert load_record(path) == record
