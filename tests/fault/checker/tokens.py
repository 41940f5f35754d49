"""Checks that a revoked token stops working on every node, and that no other token does."""

import math
from typing import Iterator

from fault.checker.violation import Guarantee, Violation
from fault.record import SIGN_IN_ACTION, Kind, Outcome, Record

# From docs/operators/security.md.
MAX_REVOCATION_SECONDS = 4.0


def check_revocations(record: Record) -> Iterator[Violation]:
    """Any answer about an object or a ref shows that the node accepted the token."""
    latest_first = sorted(record.select(Kind.REVOKE), key=lambda event: -event.end)
    revocations = {e.identity: e for e in latest_first if e.outcome == Outcome.OK}
    for event in record.select(Kind.FETCH, Kind.READ, Kind.PUSH):
        revocation = revocations.get(event.client)
        if revocation and event.outcome in (Outcome.OK, Outcome.EXPIRED):
            if (delay_seconds := event.start - revocation.end) > MAX_REVOCATION_SECONDS:
                message = f"a token was accepted {delay_seconds:.1f} s after its revocation"
                yield Violation(Guarantee.TOKENS, message, [revocation, event])


def check_denials(record: Record) -> Iterator[Violation]:
    """A token that was granted during the run may be revoked, or dated by a wrong clock.

    One from a sign-in is valid until its first revocation starts.
    """
    valid_until = {
        grant.identity: math.inf if grant.action == SIGN_IN_ACTION else -math.inf
        for grant in record.select(Kind.GRANT)
    }
    for revocation in record.select(Kind.REVOKE):
        if (identity := revocation.identity) in valid_until:
            valid_until[identity] = min(valid_until[identity], revocation.start)
    clock_errors = record.select(Kind.CLOCKS_AHEAD)
    for event in record.events:
        if event.outcome == Outcome.DENIED and event.end < valid_until.get(event.client, math.inf):
            if not any(map(event.overlaps, clock_errors)):
                yield Violation(Guarantee.TOKENS, "a valid token was refused", [event])
