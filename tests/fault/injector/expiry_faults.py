"""Scenarios that the workload reaches only by chance, and rarely on a loaded machine."""

import json

from fault.checker.tokens import MAX_REVOCATION_SECONDS
from fault.injector.injector import FaultInjector
from fault.injector.machine import Machine
from fault.record import Kind, Outcome, Update
from fault.workload.context import MAIN_REF
from fault.workload.light_client import LightClient
from fault.workload.pin_client import RETENTION_PERIODS_PER_COMMIT, PinClient
from support.packs import ZERO_ID


def revoke_token_in_partition(injector: FaultInjector) -> None:
    """A voter and an edge are cut off before a token is revoked, and are then sent that token."""
    cluster, context = injector.cluster, injector.context
    operator = injector.make_client()
    name = operator.name
    with operator.record(Kind.GRANT, identity=name):
        grant = ["--read", context.options.repository]
        token = json.loads(cluster.run_admin("token", "create", name, *grant, "--json"))["token"]
    edges = [machine for machine in cluster.machines if machine.role == "edge"]
    isolated = [injector.choose_voter(), *map(injector.mark_faulty, edges[:1])]

    def use_token(machine: Machine) -> Outcome:
        holder = LightClient(context, name, token)
        return fetch_commit(holder, context.first_commit_id, machine.url)

    for machine in isolated:
        cluster.wait_until(lambda: use_token(machine) == Outcome.OK, "the token is accepted")
    for inside in isolated:
        for outside in (m for m in cluster.machines if m not in isolated):
            inside.host.drop_packets_to(outside.host)
            outside.host.drop_packets_to(inside.host)
    connected = next(voter for voter in cluster.voters if voter not in isolated)
    cluster.wait_until(lambda: operator.read_refs([MAIN_REF], connected.url), "a new quorum")
    with operator.record(Kind.REVOKE, node=connected.url, identity=name):
        cluster.run_admin("token", "revoke", token, node=connected)
    cluster.supervise(MAX_REVOCATION_SECONDS + 0.1)
    for machine in isolated:
        # A timeout or a failed connection would show nothing about the token.
        cluster.wait_until(lambda: use_token(machine) != Outcome.FAILED, f"{machine.name} responds")
    for machine in cluster.machines:
        machine.host.heal()


def pin_deleted_branch(injector: FaultInjector) -> None:
    """Only a pin retains a commit, until an unpinned one that was deleted later has expired."""
    cluster, context = injector.cluster, injector.context
    pusher = injector.make_client()
    pinner = PinClient(context, pusher.name)
    pinned_ref, unpinned_ref = (f"refs/heads/{pusher.name}-{end}" for end in ("pinned", "unpinned"))
    pinned_id = _create_branch(pusher, pinned_ref)
    if not pinner.clone_workspace(pinned_ref):
        raise AssertionError(f"cannot clone {pinned_ref}")
    unpinned_id = _create_branch(pusher, unpinned_ref)
    _delete_branch(pusher, pinned_ref, pinned_id)
    _delete_branch(pusher, unpinned_ref, unpinned_id)
    duration_seconds = RETENTION_PERIODS_PER_COMMIT * context.options.retention_seconds
    end_time = context.recorder.get_time() + duration_seconds
    while context.recorder.get_time() < end_time:
        pinner.renew_pin_and_fetch(pinned_id)
        cluster.supervise(context.options.interval_seconds)

    def is_collection_observed() -> bool:
        """The checker judges the pinned commit's outcome."""
        pinner.renew_pin_and_fetch(pinned_id)
        node = pusher.choose_node()
        if fetch_commit(pusher, unpinned_id, node) != Outcome.EXPIRED:
            return False
        return fetch_commit(pusher, pinned_id, node) in (Outcome.OK, Outcome.EXPIRED)

    cluster.wait_until(is_collection_observed, "the unpinned commit has expired")
    pinner.remove_clone()


def fetch_commit(client: LightClient, commit_id: str, node: str) -> Outcome:
    with client.record(Kind.FETCH, node=node, root_id=commit_id) as event:
        client.get_connection(node).fetch_pack(commit_id, False)
    return event.outcome


def _create_branch(client: LightClient, ref: str) -> str:
    """Returns the id of its commit, which has no parent."""
    objects = client.make_objects(None)
    if client.replace_values({ref: ZERO_ID}, objects).outcome != Outcome.OK:
        raise AssertionError(f"cannot create {ref}")
    return objects[0].id


def _delete_branch(client: LightClient, ref: str, commit_id: str) -> None:
    if client.push_objects([Update(ref, commit_id, ZERO_ID)], []).outcome != Outcome.OK:
        raise AssertionError(f"cannot delete {ref}")
