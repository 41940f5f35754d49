"""A second fault that strikes while the cluster recovers from the first."""

from fault.injector.disk_faults import replace_disk, save_snapshot
from fault.injector.injector import FaultInjector
from fault.injector.process_faults import boot_machine, cut_cluster_power

# A rejoin takes about this long on an idle machine.
_MAX_DELAY_SECONDS = 2.0
_REPETITION_COUNT = 4


def _wait_for_random_step(injector: FaultInjector) -> None:
    injector.cluster.supervise(injector.random.uniform(0, _MAX_DELAY_SECONDS))


def interrupt_rejoin(injector: FaultInjector) -> None:
    """A voter with an empty disk crashes or loses power several times while it rejoins."""
    voter = injector.choose_voter()
    voter.kill()
    replace_disk(injector, voter, is_empty=True)
    voter.start()
    for _ in range(_REPETITION_COUNT):
        _wait_for_random_step(injector)
        if injector.random.random() < 0.5:
            voter.kill()
            voter.start()
        else:
            voter.cut_power()
            boot_machine(voter)


def cut_power_during_rejoin(injector: FaultInjector) -> None:
    """A voter returns with an old or empty disk, and then all machines lose power, repeatedly."""
    injector.mark_outage()
    voter = injector.choose_voter()
    is_empty = injector.random.random() < 0.5
    if not is_empty:
        save_snapshot(injector, voter)
        injector.hold()
    voter.kill()
    replace_disk(injector, voter, is_empty)
    voter.start()
    for _ in range(injector.random.randint(1, _REPETITION_COUNT)):
        _wait_for_random_step(injector)
        cut_cluster_power(injector)


def kill_leader_during_rejoin(injector: FaultInjector) -> None:
    injector.mark_outage()
    leader = injector.cluster.find_leader()
    voter = injector.random.choice([v for v in injector.cluster.voters if v is not leader])
    voter.kill()
    replace_disk(injector, voter, is_empty=True)
    voter.start()
    _wait_for_random_step(injector)
    leader.kill()
    injector.hold()
    leader.start()
