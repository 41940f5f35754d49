"""Signals and power loss."""

import contextlib
import os
import signal
from typing import Callable, Optional

from fault.injector.injector import Fault, FaultInjector
from fault.injector.machine import Machine
from support.programs import find_program, run_command

_LEADER_PAUSE_COUNT = 6
_LEADER_PAUSE_SECONDS = (0.3, 1.8)  # An election takes 0.5 to 1 s.


def apply_to_minority(apply: Callable[[Machine], None], undo: Callable[[Machine], None]) -> Fault:
    def run_fault(injector: FaultInjector) -> None:
        machines = injector.choose_minority()
        for machine in machines:
            apply(machine)
        injector.hold()
        for machine in machines:
            undo(machine)

    return run_fault


def boot_machine(machine: Machine) -> None:
    machine.restore_power()
    machine.start()


def _signal_etcd(machine: Machine, number: int) -> None:
    with contextlib.suppress(ProcessLookupError, FileNotFoundError):
        for pid in machine.find_etcd_pids():
            os.kill(pid, number)


def kill_etcd(injector: FaultInjector) -> None:
    _signal_etcd(injector.choose_voter(), signal.SIGKILL)
    injector.hold()


def pause_etcd(injector: FaultInjector) -> None:
    voter = injector.choose_voter()
    _signal_etcd(voter, signal.SIGSTOP)
    injector.hold()
    _signal_etcd(voter, signal.SIGCONT)


def pause_leaders(injector: FaultInjector) -> None:
    """Each leader in turn resumes around the time at which it is deposed, with reads pending."""
    for _ in range(_LEADER_PAUSE_COUNT):
        leader = injector.mark_faulty(injector.cluster.find_leader())
        if injector.random.random() < 0.5:
            leader.pause()
        else:
            _signal_etcd(leader, signal.SIGSTOP)
        injector.cluster.supervise(injector.random.uniform(*_LEADER_PAUSE_SECONDS))
        leader.resume()
        injector.cluster.supervise(injector.random.uniform(*_LEADER_PAUSE_SECONDS))


def cut_leader_power(injector: FaultInjector) -> None:
    leader = injector.mark_faulty(injector.cluster.find_leader())
    leader.cut_power()
    injector.hold()
    boot_machine(leader)


def cut_cluster_power(injector: FaultInjector, erased: Optional[Machine] = None) -> None:
    injector.mark_outage()
    machines = list(injector.cluster.machines)
    for machine in machines:
        machine.pause()
    for machine in machines:
        machine.cut_power()
    if erased:
        erased.disk.format()
    injector.random.shuffle(machines)
    for machine in machines:
        boot_machine(machine)
        injector.cluster.supervise(injector.random.uniform(0, 0.5))


def cut_cluster_power_and_lose_disk(injector: FaultInjector) -> None:
    """Only what a majority had synced survives both."""
    cut_cluster_power(injector, erased=injector.choose_voter())


def cut_cluster_power_and_resume(injector: FaultInjector) -> None:
    """A bare majority returns, and must serve after `weir-server resume` on each of its voters."""
    cluster = injector.cluster
    injector.mark_outage()
    machines = list(cluster.machines)
    survivors = injector.random.sample(cluster.voters, len(cluster.voters) // 2 + 1)
    dead_voters = [voter for voter in cluster.voters if voter not in survivors]
    for machine in machines:
        machine.pause()
    for machine in machines:
        machine.cut_power()
    for machine in machines:
        if machine not in dead_voters:
            boot_machine(machine)
    injector.hold_without_quorum()
    for voter in survivors:
        command = ["nsenter", f"--net={voter.host.namespace_file}", find_program("weir-server")]
        run_command([*map(str, command), "resume", "--config", voter.config])
    cluster.wait_until(lambda: all(map(Machine.is_ready, survivors)), "the majority is ready")
    injector.hold()
    for voter in dead_voters:
        boot_machine(voter)


def kill_majority(injector: FaultInjector) -> None:
    """Service must resume as soon as one of the killed voters is back."""
    injector.mark_outage()
    voters = injector.cluster.voters
    first, *others = injector.random.sample(voters, len(voters) // 2 + 1)
    for voter in (first, *others):
        voter.kill()
    injector.hold_without_quorum()
    first.start()
    injector.cluster.wait_until(first.is_ready, f"{first.name} is ready with a bare majority")
    for voter in others:
        voter.start()
