"""Scenarios that the workload reaches only by chance, and rarely on a loaded machine."""

import json

from fault.checker.tokens import MAX_REVOCATION_SECONDS
from fault.injector.injector import FaultInjector
from fault.record import Kind, Outcome, Update
from fault.workload.context import MAIN_REF
from fault.workload.light_client import LightClient
from fault.workload.pin_client import RETENTION_PERIODS_PER_COMMIT, PinClient
from support.packs import ZERO_ID


def revoke_token_in_partition(injector: FaultInjector) -> None:
    """A voter is cut off before a token is revoked, and is then sent that token."""
    cluster, context = injector.cluster, injector.context
    operator = injector.make_client()
    name, commit_id = operator.name, context.first_commit_id
    with operator.record(Kind.GRANT, identity=name):
        grant = ["--read", context.options.repository]
        output = cluster.run_admin("token", "create", name, *grant, "--json")
    holder = LightClient(context, name, json.loads(output)["token"])
    isolated = injector.choose_voter()

    def fetch_commit() -> bool:
        return bool(holder.fetch_objects(commit_id, commit_id, node=isolated.url))

    cluster.wait_until(fetch_commit, f"{isolated.name} accepts the token")
    for machine in (m for m in cluster.machines if m is not isolated):
        isolated.host.drop_packets_to(machine.host)
        machine.host.drop_packets_to(isolated.host)
    connected = next(voter for voter in cluster.voters if voter is not isolated)
    cluster.wait_until(lambda: operator.read_refs([MAIN_REF], connected.url), "a new quorum")
    with operator.record(Kind.REVOKE, node=connected.url, identity=name):
        cluster.run_admin("token", "revoke", holder.token, node=connected)
    cluster.supervise(MAX_REVOCATION_SECONDS + 0.1)
    fetch_commit()
    for machine in cluster.machines:
        machine.host.heal()


def pin_deleted_branch(injector: FaultInjector) -> None:
    """Only a pin retains a commit, for longer than garbage collection needs to delete it."""
    context = injector.context
    pusher = injector.make_client()
    pinner = PinClient(context, pusher.name)
    ref, objects = f"refs/heads/{pusher.name}", pusher.make_objects(None)
    commit_id = objects[0].id
    if pusher.replace_values({ref: ZERO_ID}, objects).outcome != Outcome.OK:
        raise AssertionError(f"cannot create {ref}")
    if not pinner.clone_workspace(ref):
        raise AssertionError(f"cannot clone {ref}")
    if pusher.push_objects([Update(ref, commit_id, ZERO_ID)], []).outcome != Outcome.OK:
        raise AssertionError(f"cannot delete {ref}")
    duration_seconds = RETENTION_PERIODS_PER_COMMIT * context.options.retention_seconds
    end_time = context.recorder.get_time() + duration_seconds
    while context.recorder.get_time() < end_time:
        pinner.renew_pin_and_fetch(commit_id)
        injector.cluster.supervise(context.options.interval_seconds)
    pinner.remove_clone()
