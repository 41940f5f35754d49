"""Checks that a revoked token stops working on every node, and that no other token does."""

from typing import Iterator

from fault.checker.violation import Guarantee, Violation
from fault.record import Kind, Outcome, Record

# From docs/operators/security.md.
MAX_REVOCATION_SECONDS = 4.0


def check_revocations(record: Record) -> Iterator[Violation]:
    """Any answer about an object shows that the node accepted the token."""
    revocations = {e.identity: e for e in record.select(Kind.REVOKE) if e.outcome == Outcome.OK}
    for event in record.select(Kind.FETCH):
        revocation = revocations.get(event.client)
        if revocation and event.outcome in (Outcome.OK, Outcome.EXPIRED):
            if (delay_seconds := event.start - revocation.end) > MAX_REVOCATION_SECONDS:
                message = f"a token was accepted {delay_seconds:.1f} s after its revocation"
                yield Violation(Guarantee.TOKENS, message, [revocation, event])


def check_denials(record: Record) -> Iterator[Violation]:
    """A token that was granted during the run may be revoked, or dated by a wrong clock."""
    temporary_identities = {grant.identity for grant in record.select(Kind.GRANT)}
    clock_errors = record.select(Kind.CLOCKS_AHEAD)
    for event in record.events:
        if event.outcome == Outcome.DENIED and event.client not in temporary_identities:
            if not any(map(event.overlaps, clock_errors)):
                yield Violation(Guarantee.TOKENS, "a valid token was refused", [event])
