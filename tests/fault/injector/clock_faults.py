"""Wall clocks that are wrong by a year."""

import json

from fault.injector.injector import FaultInjector
from fault.injector.machine import Machine
from fault.record import Event, Kind
from fault.workload.context import MAIN_REF
from fault.workload.light_client import LightClient

_OFFSET_DAYS = 365
# libfaketime caches the offset for 1 s, which it measures in whole seconds.
_CLOCK_CHANGE_SECONDS = 2.0


def jump_clocks(injector: FaultInjector) -> None:
    """Moves the leader's clock, then all clocks. Tokens may expire only while all are ahead."""
    cluster, context = injector.cluster, injector.context
    output = cluster.run_admin("token", "create", "clock", "--read", "*", "--json")
    probe = LightClient(context, "clock", json.loads(output)["token"])
    for days in (_OFFSET_DAYS, -_OFFSET_DAYS):
        _hold_clock_offset(injector, [cluster.find_leader()], days)
    _hold_clock_offset(injector, cluster.machines, -_OFFSET_DAYS)
    with context.recorder.record(Event(Kind.CLOCKS_AHEAD)):
        _hold_clock_offset(injector, cluster.machines, _OFFSET_DAYS)
        for node in context.options.node_urls:
            cluster.wait_until(lambda: probe.read_refs([MAIN_REF], node), f"{node} accepts a token")


def _hold_clock_offset(injector: FaultInjector, machines: list[Machine], days: int) -> None:
    for machine in machines:
        machine.set_clock_offset(days)
    injector.cluster.supervise(_CLOCK_CHANGE_SECONDS)
    injector.hold()
    for machine in machines:
        machine.set_clock_offset(0)
    injector.cluster.supervise(_CLOCK_CHANGE_SECONDS)
