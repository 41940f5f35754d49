"""An edge that is absent across pushes, compaction and garbage collection, and then serves."""

from typing import Callable

from fault.injector.injector import Fault, FaultInjector
from fault.injector.machine import Machine
from fault.record import Kind, Outcome
from fault.workload.git_client import GitClient
from fault.workload.light_client import LightClient
from support.packs import GitObject

_COUNTER_NAMES = ["weir_compaction_merged_segments_total", "weir_gc_deleted_objects_total"]


def make_returning_edge(apply: Callable[[Machine], None], undo: Callable[[Machine], None]) -> Fault:
    """The edge has cached a commit that stays reachable, and one that expires while it is away."""

    def run_fault(injector: FaultInjector) -> None:
        cluster, client = injector.cluster, injector.make_client()
        edges = [machine for machine in cluster.machines if machine.role == "edge"]
        assert edges, "this fault needs --edges 1 or more"
        edge = injector.mark_faulty(injector.random.choice(edges))
        kept_ref, replaced_ref = (f"refs/heads/{client.name}-{end}" for end in ("kept", "replaced"))
        kept_id = injector.push_commit(client, kept_ref, is_forced=False)
        replaced_id = injector.push_commit(client, replaced_ref, is_forced=True)

        def fetch_from_edge(commit_id: str) -> dict[str, GitObject]:
            return client.fetch_objects(commit_id, commit_id, node=edge.url)

        for commit_id in (kept_id, replaced_id):
            cluster.wait_until(lambda: fetch_from_edge(commit_id), f"{edge.name} serves a commit")
        apply(edge)
        try:
            injector.push_commit(client, replaced_ref, is_forced=True)
            tip_id = _push_until_collected(injector, client, kept_ref, replaced_id)
        finally:
            undo(edge)
        # The checker judges each outcome, from the first request that the edge answers.
        cluster.wait_until(lambda: fetch_from_edge(tip_id), f"{edge.name} serves the new tip")
        refs = cluster.wait_until(
            lambda: client.read_refs([kept_ref, replaced_ref], edge.url), f"{edge.name} lists refs"
        )
        fetch_from_edge(replaced_id)
        # Only the edge may still have this blob. If the push is accepted, the audit needs it.
        old_blob_ids = {"old": injector.context.blob_ids[replaced_id]}
        objects = client.make_objects(None, other_blob_ids=old_blob_ids)
        client.replace_values({replaced_ref: refs[replaced_ref]}, objects, edge.url)
        cloner = GitClient(injector.context, client.name)
        cluster.wait_until(lambda: cloner.clone_mirror(edge.url), f"{edge.name} serves a mirror")

    return run_fault


def _push_until_collected(
    injector: FaultInjector, client: LightClient, ref: str, replaced_id: str
) -> str:
    """Returns the tip of `ref` once `replaced_id` has expired and _COUNTER_NAMES have increased."""
    voters = injector.cluster.voters

    def read_counters() -> dict[str, int]:
        return {name: round(sum(v.get_metric(name) for v in voters)) for name in _COUNTER_NAMES}

    def is_expired(voter: Machine) -> bool:
        with client.record(Kind.FETCH, node=voter.url, root_id=replaced_id) as event:
            client.get_connection(voter.url).fetch_pack(replaced_id, False)
        return event.outcome == Outcome.EXPIRED

    initial_values = read_counters()

    def push_and_check() -> str:
        tip_id = injector.push_commit(client, ref, is_forced=False)
        increments = {name: value - initial_values[name] for name, value in read_counters().items()}
        if min(increments.values()) <= 0 or not all(map(is_expired, voters)):
            return ""
        injector.context.record_counters({f"{n}_without_edge": v for n, v in increments.items()})
        return tip_id

    return str(injector.cluster.wait_until(push_and_check, "compaction and garbage collection"))
