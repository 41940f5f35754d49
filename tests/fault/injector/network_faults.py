"""Partitions and slow links."""

from fault.injector.injector import Fault, FaultInjector


def make_partition(blocks_incoming: bool, blocks_outgoing: bool) -> Fault:
    """Cuts a minority off from the other nodes. Clients reach both sides."""

    def run_fault(injector: FaultInjector) -> None:
        minority = injector.choose_minority()
        for inside in minority:
            for outside in (m for m in injector.cluster.machines if m not in minority):
                if blocks_outgoing:
                    inside.host.drop_packets_to(outside.host)
                if blocks_incoming:
                    outside.host.drop_packets_to(inside.host)
        _hold_and_heal(injector)

    return run_fault


def cut_one_link(injector: FaultInjector) -> None:
    """Separates a voter from one other node, while both reach the rest."""
    first = injector.choose_voter()
    second = injector.random.choice([m for m in injector.cluster.machines if m is not first])
    first.host.drop_packets_to(injector.mark_faulty(second).host)
    second.host.drop_packets_to(first.host)
    _hold_and_heal(injector)


def throttle_minority(injector: FaultInjector) -> None:
    for machine in injector.choose_minority():
        rate = injector.random.choice([500, 2000, 8000])
        machine.host.limit_rate(rate, is_outgoing=injector.random.random() < 0.3)
    _hold_and_heal(injector)


def throttle_leader(injector: FaultInjector) -> None:
    """The leader's responses congest the link that the log needs too."""
    leader = injector.mark_faulty(injector.cluster.find_leader())
    leader.host.limit_rate(injector.random.choice([2000, 8000]), is_outgoing=True)
    _hold_and_heal(injector)


def _hold_and_heal(injector: FaultInjector) -> None:
    injector.hold()
    for machine in injector.cluster.machines:
        machine.host.heal()
