"""Private network, mount and process namespaces for a run.

Every address, mount, loop device and process of the run ends with them, however the run ends.
"""

import os
import shutil
import subprocess
import sys
from pathlib import Path
from typing import Optional

from support.programs import run_command

# The shell is process 1 of the namespace, and reaps the orphans of killed nodes.
_UNSHARE_COMMAND = "unshare --net --pid --mount-proc --kill-child sh -c".split() + [
    '"$@"; exit',
    "sh",
]
_MARKER_VARIABLE = "FAULT_SANDBOX"
_PROBE_SCRIPT = """
    ip link add name bridge0 type bridge && ip link add name veth0 type veth peer name veth1 &&
    tc qdisc add dev veth0 root tbf rate 1mbit burst 32k latency 1s &&
    mount -t tmpfs tmpfs /run && cd /run && mkdir disk &&
    mkfs.ext4 -q image 8M && mount -o loop image disk
"""

# A tmpfs that exists only in the sandbox.
SCRATCH_DIRECTORY = Path("/run")


def find_sandbox_problem() -> Optional[str]:
    """Returns why this machine cannot run the sandbox, or None if it can."""
    if os.geteuid() != 0 or not shutil.which("unshare"):
        return "namespaces and loop devices need root and the program unshare"
    result = run_command([*_UNSHARE_COMMAND, "sh", "-c", _PROBE_SCRIPT], check=False)
    return result.stderr.strip() if result.returncode != 0 else None


def enter_sandbox() -> None:
    """Runs this program again inside new namespaces. It returns only there."""
    if _MARKER_VARIABLE not in os.environ:
        if problem := find_sandbox_problem():
            sys.exit(f"cannot inject faults: {problem}")
        environment = {**os.environ, _MARKER_VARIABLE: "1"}
        sys.exit(subprocess.call([*_UNSHARE_COMMAND, *sys.orig_argv], env=environment))
    # libfaketime names its files in /dev/shm by process id, which repeats across namespaces.
    for directory in (SCRATCH_DIRECTORY, "/dev/shm"):
        run_command(["mount", "-t", "tmpfs", "tmpfs", str(directory)])
