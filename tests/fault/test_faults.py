"""Short runs of the workload under faults. A failure leaves the record and the logs in tmp_path."""

import json
import subprocess
import warnings
from pathlib import Path

import pytest

from fault.injector.faults import STORE_FAULTS
from fault.injector.sandbox import find_sandbox_problem
from support.installers import install_or_skip
from support.programs import PROJECT_ROOT

FAULT_GROUPS = {
    "processes": ["kill", "pause", "leader-power-loss", "cluster-power-loss", "kill-majority"],
    "network": ["partition", "partition-outgoing", "slow-link", "clock-jump"],
    "disks": ["empty-disk", "old-disk-majority", "empty-disk-majority", "flipped-bits"],
    "long-operations": ["slow-push", "slow-restore", "client-power-loss"],
    "expiry": ["revocation-in-partition", "pinned-deletion"],
    "resumption": ["cluster-power-loss-and-resume"],
    "history": ["recovery", "cloned-cluster"],
    "store": ["store-down", "store-wrong-reads", "store-wrong-writes", "store-off-and-on"],
    "store-stalls": ["store-hung", "store-cuts"],
    "sites": ["lost-site", "slow-syncs", "starved-voter", "lossy-link", "flapping-link"],
    "offline-office": ["cut-off-office"],
    "interruptions": ["handover-pause", "stopped-edge"],
    "bundles": ["builder-death", "damaged-pieces", "compacted-bundles", "expired-bundles"],
}
OPERATIONS = ["light push", "light read", "light fetch", "light lock", "weir read", "git fetch"]
OPERATIONS += ["light submit", "weir submit", "git history", "weir watch"]
RUN_OPTIONS = "--duration 0 --hold 2 --retention 5 --edges 1 --clients 10 --interval 0.2".split()
# A repeated push is recognized only for the retention period, which must outlast the outage.
GROUP_OPTIONS = dict.fromkeys(["sites", "offline-office"], ["--retention", "60"])


@pytest.mark.parametrize("group", FAULT_GROUPS)
def test_guarantees_hold_under_faults(group: str, tmp_path: Path) -> None:
    if problem := find_sandbox_problem():
        warnings.warn(f"THE FAULT RUN IS SKIPPED: {problem}")
        pytest.skip(problem)
    if STORE_FAULTS.keys() & FAULT_GROUPS[group]:
        install_or_skip("install-object-store")
    directory = tmp_path / "run"
    command = [str(PROJECT_ROOT / "scripts" / "fault-test"), "run", str(directory), *RUN_OPTIONS]
    command += GROUP_OPTIONS.get(group, [])

    exit_code = subprocess.call([*command, "--faults", *FAULT_GROUPS[group]])

    assert exit_code == 0, f"see the captured output and {directory}"
    report = json.loads((directory / "record.report.json").read_text())
    assert set(report["faults"]) == set(FAULT_GROUPS[group])
    for operation in OPERATIONS:
        assert report["operations"][operation]["ok"] > 0
