"""Transfers of the leadership, by the etcd request with which a node hands it over."""

import json
import os
import signal
import tomllib
from typing import Any, Callable, Optional

from fault.injector.injector import Fault, FaultInjector
from fault.injector.machine import Machine
from support.programs import Argument, run_command

_HANDOVER_COUNT = 4
_REQUEST_TIMEOUT_SECONDS = 2
_CONGESTED_KILOBITS_PER_SECOND = 500

# Applies a fault to the leader, calls the transfer function at some point, and undoes the fault.
HandoverStep = Callable[[FaultInjector, Machine, Callable[[], object]], None]


def make_handover_fault(run_step: HandoverStep) -> Fault:
    """Repeats `run_step` until the requested voter has become the leader _HANDOVER_COUNT times."""

    def run_fault(injector: FaultInjector) -> None:
        for _ in range(_HANDOVER_COUNT):
            injector.cluster.wait_until(lambda: _try_handover(injector, run_step), "a handover")
            injector.context.record_counters({"handovers": 1})
            injector.cluster.wait_until_recovered()

    return run_fault


def hand_over(injector: FaultInjector, leader: Machine, transfer: Callable[[], object]) -> None:
    """No node is excused from any guarantee."""
    transfer()
    injector.hold()


def hand_over_while_paused(
    injector: FaultInjector, leader: Machine, transfer: Callable[[], object]
) -> None:
    """The server is paused as the leader, and its etcd member is paused after the transfer."""
    injector.mark_faulty(leader)
    assert leader.pid is not None
    os.kill(leader.pid, signal.SIGSTOP)
    transfer()
    leader.pause()
    injector.hold()
    leader.resume()


def hand_over_while_cut_off(
    injector: FaultInjector, leader: Machine, transfer: Callable[[], object]
) -> None:
    """The leader receives no packet from a voter, so it does not learn of its successor."""
    injector.mark_faulty(leader)
    others = [voter for voter in injector.cluster.voters if voter is not leader]
    for voter in others:
        voter.host.drop_packets_to(leader.host)
    transfer()
    injector.hold()
    for voter in others:
        voter.host.heal()


def congest_leaders(injector: FaultInjector) -> None:
    """Each leader's incoming link is congested until it has given up the leadership by itself.

    It then receives acknowledgements from its own term after its successor is elected.
    """
    cluster = injector.cluster
    for _ in range(_HANDOVER_COUNT):
        leader = injector.mark_faulty(cluster.find_leader())
        others = [voter for voter in cluster.voters if voter is not leader]
        leader.host.limit_rate(_CONGESTED_KILOBITS_PER_SECOND, is_outgoing=False)
        try:
            cluster.wait_until(
                lambda: any(voter.get_metric("weir_log_leader") for voter in others),
                f"{leader.name} hands the leadership over",
            )
            injector.context.record_counters({"handovers": 1})
            injector.hold()
        finally:
            leader.host.heal()
        cluster.wait_until_recovered()


def _try_handover(injector: FaultInjector, run_step: HandoverStep) -> bool:
    """Returns whether the requested voter leads after `run_step`."""
    leader = injector.cluster.find_leader()
    target = injector.random.choice([v for v in injector.cluster.voters if v is not leader])
    if not (status := _call_etcd(target, "status", {})):
        return False
    target_id = status["header"]["member_id"]
    if status.get("leader") == target_id:
        return False
    request = {"targetID": target_id}
    run_step(injector, leader, lambda: _call_etcd(leader, "transfer-leadership", request))
    return bool((_call_etcd(target, "status", {}) or {}).get("leader") == target_id)


def _call_etcd(voter: Machine, method: str, request: dict[str, str]) -> Optional[dict[str, Any]]:
    """Calls a maintenance `method` of the voter's etcd member. Returns None if that fails."""
    directory = voter.config.parent
    port = tomllib.loads(voter.config.read_text())["etcd"]["client_port"]
    command: list[Argument] = ["nsenter", f"--net={voter.host.namespace_file}", "curl", "--fail"]
    command += ["--max-time", str(_REQUEST_TIMEOUT_SECONDS), "--cacert", directory / "ca.pem"]
    command += ["--cert", directory / "node.pem", "--key", directory / "node-key.pem"]
    command += ["--data", json.dumps(request), f"https://127.0.0.1:{port}/v3/maintenance/{method}"]
    result = run_command(command, check=False)
    return json.loads(result.stdout) if result.returncode == 0 else None
