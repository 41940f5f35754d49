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
    "history": ["recovery", "cloned-cluster"],
    "store": ["store-down", "store-wrong-reads", "store-wrong-writes", "store-off-and-on"],
    "store-stalls": ["store-hung", "store-cuts"],
    "interruptions": ["handover-pause", "stopped-edge"],
}
OPERATIONS = ["light push", "light read", "light fetch", "light lock", "weir read", "git fetch"]
OPERATIONS += ["light submit", "weir submit", "git history", "weir watch"]
RUN_OPTIONS = "--duration 0 --hold 2 --retention 5 --edges 1 --clients 10 --interval 0.2".split()


def has_only_cuts_at_absent_segments(report_path: Path) -> bool:
    """Whether each violation is the known issue of journal/bugs/stalled-pack-loses-segment.md."""
    if not report_path.exists():
        return False
    report = json.loads(report_path.read_text())
    cut_count = sum(
        "upload-pack: none of 2 peers supplied" in example
        and example.count("is not whole on this node") == 2
        for example in report["examples"]
    )
    return report["violations"] == {"never_truncated": cut_count}


@pytest.mark.parametrize("group", FAULT_GROUPS)
def test_guarantees_hold_under_faults(group: str, tmp_path: Path) -> None:
    if problem := find_sandbox_problem():
        warnings.warn(f"THE FAULT RUN IS SKIPPED: {problem}")
        pytest.skip(problem)
    if STORE_FAULTS.keys() & FAULT_GROUPS[group]:
        install_or_skip("install-object-store")
    directory = tmp_path / "run"
    command = [str(PROJECT_ROOT / "scripts" / "fault-test"), "run", str(directory), *RUN_OPTIONS]

    exit_code = subprocess.call([*command, "--faults", *FAULT_GROUPS[group]])

    report_path = directory / "record.report.json"
    shows_known_issue = group == "store-stalls" and has_only_cuts_at_absent_segments(report_path)
    expected_exit_code = 1 if shows_known_issue else 0
    assert exit_code == expected_exit_code, f"see the captured output and {directory}"
    report = json.loads(report_path.read_text())
    assert set(report["faults"]) == set(FAULT_GROUPS[group])
    for operation in OPERATIONS:
        assert report["operations"][operation]["ok"] > 0
    if shows_known_issue:
        pytest.xfail("a pack that waited for the object store lost its segment")
