"""A recovery of the cluster, and a clone of it that has access to the same bucket."""

import json
import re
import shutil
import subprocess

from fault.injector.injector import FaultInjector
from fault.injector.machine import Machine
from support.programs import find_program, run_command
from support.voters import copy_data_directory


def _run_recover(
    voter: Machine, is_confirmed: bool, kind: str = "--replace"
) -> subprocess.CompletedProcess:
    command = ["nsenter", f"--net={voter.host.namespace_file}", str(find_program("weir-server"))]
    command += ["recover", "--config", str(voter.config), kind]
    command += ["--accept-data-loss"] * is_confirmed
    return run_command(command, check=is_confirmed)


def _read_last_sequence(voter: Machine) -> int:
    preview = _run_recover(voter, is_confirmed=False)
    match = re.search(r"up to entry (\d+)", preview.stdout)
    assert match, preview.stderr
    return int(match[1])


def recover_cluster(injector: FaultInjector) -> None:
    """The procedure for a lost quorum, from the furthest voter, so that no push may be lost.

    The edges keep running, and must leave the abandoned history by themselves.
    """
    cluster = injector.cluster
    injector.mark_outage()
    for voter in cluster.voters:
        voter.kill()
    *other_voters, survivor = sorted(cluster.voters, key=_read_last_sequence)
    _run_recover(survivor, is_confirmed=True)
    survivor.start()
    cluster.wait_until(survivor.is_listening, f"{survivor.name} listens")
    for voter in other_voters:
        shutil.rmtree(voter.data_dir / "etcd")
        voter.start()
        cluster.wait_until(voter.is_listening, f"{voter.name} listens")
    for voter in other_voters:
        cluster.run_admin("member", "add", voter.url, node=survivor)
    if cluster.store_proxy:
        cluster.run_admin("object-store", "adopt")


def clone_cluster(injector: FaultInjector) -> None:
    """A copy of a voter's disk is recovered on an isolated machine, and erases the repository."""
    cluster = injector.cluster

    def get_tier(node: Machine) -> dict[str, int]:
        return dict(json.loads(cluster.run_admin("status", "--json", node=node))["object_store"])

    injector.make_client().push_large_file()
    source = injector.choose_voter()
    cluster.wait_until(lambda: get_tier(source)["segment_count"], "a segment is uploaded")
    [clone] = cluster.start_machines(["voter"])
    clone.kill()
    for machine in cluster.machines:
        clone.host.drop_packets_to(machine.host)
    clone.disk.format()
    copy_data_directory(source, clone.data_dir)
    _run_recover(clone, is_confirmed=True, kind="--clone")
    clone.start()
    cluster.wait_until(clone.is_listening, "the clone listens")
    for verb in ("delete", "erase"):
        cluster.run_admin("repo", verb, injector.context.options.repository, "--yes", node=clone)
    cluster.wait_until(lambda: not get_tier(clone)["segment_count"], "the clone frees the objects")
    cluster.wait_until(lambda: get_tier(source)["has_second_writer"], "the original detects it")
    cluster.supervise(2 * injector.context.options.retention_seconds)  # The grace period.
    clone.kill()
    clone.disk.format()
    cluster.run_admin("object-store", "adopt")
