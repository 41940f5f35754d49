"""The context in which a fault runs."""

import random
from typing import Callable

from fault.injector.cluster import Cluster
from fault.injector.machine import Machine
from fault.record import Event, Kind, Outcome
from fault.workload.light_client import LightClient
from fault.workload.runner import Workload
from support.packs import ZERO_ID


class FaultInjector:
    """A fault lasts for a random time of up to `max_hold_seconds`."""

    def __init__(self, cluster: Cluster, workload: Workload, max_hold_seconds: float) -> None:
        self.cluster = cluster
        self.context = workload.context
        self.random = random.Random(workload.context.options.seed)
        self._workload = workload
        self._recorder = workload.context.recorder
        self._max_hold_seconds = max_hold_seconds
        self._event = Event(Kind.FAULT)

    def inject(self, name: str, run_fault: Callable[["FaultInjector"], None]) -> Event:
        """Applies the fault, undoes it, and waits for the recovery or raises TimeoutError."""
        with self._recorder.record(Event(Kind.FAULT, action=name)) as self._event:
            run_fault(self)
            self.cluster.wait_until_recovered()
        for machine in self.cluster.machines:
            machine.may_exit = machine.may_crash = False
        return self._event

    def draw_hold_seconds(self) -> float:
        return self._max_hold_seconds * self.random.uniform(0.3, 1)

    def hold(self) -> None:
        self.cluster.supervise(self.draw_hold_seconds())

    def hold_without_quorum(self) -> None:
        with self._recorder.record(Event(Kind.NO_QUORUM)):
            self.hold()

    def make_client(self) -> LightClient:
        """Returns a client with a new name."""
        return LightClient(self.context, f"injector-{self._recorder.get_time():.3f}")

    def wait_for_push(self) -> None:
        """Waits until a push that starts after this call has been acknowledged."""
        self.cluster.wait_until(self.make_client().create_branch, "a push is acknowledged")

    def push_commit(self, client: LightClient, ref: str, is_forced: bool) -> str:
        """Pushes to `ref` on voters until a push is acknowledged, and returns its commit's id."""

        def try_push() -> str:
            node = self.random.choice(self.cluster.voters).url
            if not (refs := client.read_refs([ref], node)):
                return ""
            objects = client.make_objects(None if is_forced or refs[ref] == ZERO_ID else refs[ref])
            is_saved = client.replace_values(refs, objects, node).outcome == Outcome.OK
            return objects[0].id if is_saved else ""

        return str(self.cluster.wait_until(try_push, f"a push to {ref}"))

    def mark_faulty(self, machine: Machine) -> Machine:
        self._event.nodes.append(machine.url)
        return machine

    def mark_outage(self) -> None:
        self._event.is_outage = True

    def mark_graceful(self) -> None:
        self._event.is_graceful = True

    def choose_voter(self) -> Machine:
        is_leader = self.random.random() < 0.5
        voter = self.random.choice(self.cluster.voters)
        return self.mark_faulty(self.cluster.find_leader() if is_leader else voter)

    def choose_minority(self) -> list[Machine]:
        """Returns as many voters as may fail at once, and some of the edges."""
        first = self.choose_voter()
        other_voters = [voter for voter in self.cluster.voters if voter is not first]
        chosen = self.random.sample(other_voters, len(other_voters) // 2 - 1)
        edges = [machine for machine in self.cluster.machines if machine.role == "edge"]
        chosen += [edge for edge in edges if self.random.random() < 0.3]
        return [first, *map(self.mark_faulty, chosen)]

    def set_members(self, machines: list[Machine]) -> None:
        added = [machine for machine in machines if machine not in self.cluster.machines]
        self.cluster.machines = machines
        self.context.options.node_urls = [machine.url for machine in machines]
        for machine in added:
            self._workload.start_probes(machine.url)


Fault = Callable[[FaultInjector], None]
