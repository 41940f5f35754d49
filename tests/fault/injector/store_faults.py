"""An object store that is down, slow or wrong, and a tier that is turned off and on."""

import json

from fault.injector.injector import Fault, FaultInjector
from fault.injector.process_faults import boot_machine
from fault.record import Outcome, Update
from fault.workload.concurrent_fetches import ConcurrentFetches, Fetch
from fault.workload.connection import RequestError
from fault.workload.git_client import GitClient
from fault.workload.light_client import LightClient
from support.packs import GitObject

_IDENTITY_SLOT_COUNT = 768  # Of the admission class `small`, by default.
_WAITING_FETCH_COUNT = 800


def make_store_fault(attribute: str, value: object, is_outage: bool) -> Fault:
    """Sets an attribute of the StoreProxy for a while, during which a voter loses power."""

    def run_fault(injector: FaultInjector) -> None:
        proxy = injector.cluster.store_proxy
        if is_outage:  # Reads of evicted blobs fail on every node.
            injector.mark_outage()
        previous_value = getattr(proxy, attribute)
        setattr(proxy, attribute, value)
        injector.hold()
        injector.make_client().push_large_file()
        voter = injector.choose_voter()
        voter.cut_power()
        boot_machine(voter)
        injector.hold()
        injector.hold()
        setattr(proxy, attribute, previous_value)

    return run_fault


def turn_tier_off_and_on(injector: FaultInjector) -> None:
    cluster = injector.cluster

    def is_off() -> bool:
        status = json.loads(cluster.run_admin("status", "--json"))
        return not status["object_store"]["segment_count"]

    injector.make_client().push_large_file()
    injector.hold()
    cluster.run_admin("object-store", "disable")
    voter = injector.choose_voter()
    voter.kill()
    voter.start()
    cluster.wait_until(voter.is_ready, f"{voter.name} is ready")
    cluster.wait_until(is_off, "the voters have taken every segment back")
    cluster.run_admin("object-store", "enable", "--redundant")


def hang_store(injector: FaultInjector) -> None:
    """More fetches wait for the store than one identity has slots, and all else must go on."""
    cluster, proxy = injector.cluster, injector.cluster.store_proxy
    assert proxy is not None
    client = injector.make_client()
    # In the workload's repository, compaction and other clients' reads put the blob in caches.
    cluster.run_admin("repo", "create", client.name)
    private_client = LightClient(injector.context.copy_for_repository(client.name), client.name)
    commit_id, blob_id = _offload_small_files(injector, private_client)
    node = injector.random.choice(cluster.machines)

    def are_fetches_waiting() -> bool:
        return node.get_metric("weir_outage_waiting_requests") >= _IDENTITY_SLOT_COUNT

    fetch = Fetch(node.url, commit_id, blob_id)
    with ConcurrentFetches(private_client, fetch, _WAITING_FETCH_COUNT) as fetches:
        try:
            # A node refuses new fetches once the outage is old, so the connections open first.
            cluster.wait_until(fetches.is_ready, "the connections are open")
            proxy.is_hung = True
            fetches.start()
            cluster.wait_until(
                lambda: are_fetches_waiting() or fetches.is_done(),
                "the fetches wait for the store",
            )
            if fetches.is_done():
                raise AssertionError(f"the fetches from {node.name} did not wait for the store")
            refs = client.read_refs([f"refs/heads/{client.name}-later"], node=node.url)
            if not refs:
                raise AssertionError(f"a store that hangs stops the ref reads of {node.name}")
            if client.replace_values(refs, client.make_objects(None)).outcome != Outcome.OK:
                raise AssertionError("a store that hangs stops pushes")
            _create_unrecorded_ref(
                private_client, node.url, "refs/heads/later", private_client.make_objects(None)
            )
        finally:
            proxy.is_hung = False
    # The final audit covers only the workload's repository.
    if not GitClient(private_client.context, client.name).clone_mirror(node.url):
        raise AssertionError(f"{node.name} cannot serve the files after the store has hung")
    # Other faults expect that the store holds only the workload's objects.
    for verb in ("delete", "erase"):
        cluster.run_admin("repo", verb, client.name, "--yes")


def _create_unrecorded_ref(
    client: LightClient, node: str, ref: str, objects: list[GitObject]
) -> None:
    """Reads and pushes `ref`. The checker expects every recorded ref in one repository."""
    connection = client.get_connection(node)
    try:
        old_id = connection.read_refs([ref])[ref]
        connection.push_objects([Update(ref, old_id, objects[0].id)], objects)
    except RequestError as error:
        raise AssertionError(f"cannot read or push {ref} on {node}: {error}") from error


def _offload_small_files(injector: FaultInjector, client: LightClient) -> tuple[str, str]:
    """Returns the ids of a commit and of one of its blobs, which the voters have evicted."""
    cluster = injector.cluster
    blobs = [GitObject("blob", client.random.randbytes(20_000)) for _ in range(300)]
    objects = client.make_objects(None, other_blob_ids={blob.id: blob.id for blob in blobs})
    _create_unrecorded_ref(client, client.choose_node(), "refs/heads/files", objects + blobs)

    def is_evicted() -> bool:
        """Random content does not compress, so a whole segment has it as it is."""
        paths = [path for voter in cluster.voters for path in voter.list_segment_files()]
        large_paths = [path for path in paths if path.stat().st_size > 4 << 20]
        return not any(blobs[0].content[:64] in path.read_bytes() for path in large_paths)

    cluster.wait_until_recovered()  # No voter has yet to copy the segment.
    cluster.wait_until(is_evicted, "every voter evicts the segment")
    return objects[0].id, blobs[0].id
