"""What an operator does to a running cluster."""

from typing import Optional

from fault.injector.injector import FaultInjector
from fault.injector.machine import Machine


def restart_all_nodes(injector: FaultInjector) -> None:
    for machine in injector.cluster.machines:
        injector.mark_faulty(machine).stop()
        machine.start()
        injector.cluster.wait_until_recovered()


def _change_voters(injector: FaultInjector, is_adding: bool, removed: Optional[Machine]) -> None:
    added = injector.cluster.start_machines(["voter"] * is_adding)
    for machine in added:
        injector.cluster.wait_until(machine.is_listening, f"{machine.name} listens")
    arguments = [removed.name] if removed else []
    arguments += [machine.url for machine in added]
    verb = "add" if not removed else "replace" if added else "remove"
    injector.cluster.run_admin("member", verb, *arguments)
    injector.set_members([m for m in injector.cluster.machines if m is not removed] + added)
    if removed:
        removed.kill()
        removed.disk.format()


def resize_cluster(injector: FaultInjector) -> None:
    """Grows from 3 voters to 5, or shrinks from 5 to 3."""
    is_growing = len(injector.cluster.voters) == 3
    for _ in range(2):
        _change_voters(injector, is_growing, None if is_growing else injector.choose_voter())


def replace_voter(injector: FaultInjector) -> None:
    _change_voters(injector, is_adding=True, removed=injector.choose_voter())
