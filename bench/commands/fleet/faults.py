"""Faults of hosts and servers during a storm."""

import contextlib
import json
import os
import random
import signal
import subprocess
import threading
from pathlib import Path
from typing import Any, Iterator, Optional

from commands.fleet.plan import Scenario
from harness.programs import Programs
from support.programs import inject_faults

HOST_FAULTS = ["corrupt", "stall", "pause", "kill"]
# With "mixed", each faulty host has one of HOST_FAULTS.
FAULTS = [*HOST_FAULTS, "mixed"]
# A paused process accepts connections and never answers, which is slower to detect than a crash.
SIGNALS = {"pause": signal.SIGSTOP, "kill": signal.SIGKILL}


def draw_fault(scenario: Scenario, machine_index: int, agent_index: int) -> Optional[str]:
    generator = random.Random(f"fault {scenario.seed} {machine_index} {agent_index}")
    if generator.randrange(100) >= scenario.fault_percent:
        return None
    return generator.choice(HOST_FAULTS) if scenario.fault == "mixed" else scenario.fault


def start_daemon(programs: Programs, home: Path, fault: str) -> int:
    """Starts the daemon of a faulty host, and returns its process id."""
    variables = {} if fault in SIGNALS else inject_faults(WEIR_TLS_FAULT=fault)
    # The daemon would keep a pipe open.
    command: list[Any] = [programs.weir, "daemon", "run", "--detach"]
    streams: dict[str, Any] = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    subprocess.run(command, env=programs.environment | variables, check=True, **streams)
    return json.loads(programs.run_weir(home, "--json", "daemon", "status"))["pid"]


@contextlib.contextmanager
def signal_processes(faults: dict[int, str], scenario: Scenario) -> Iterator[None]:
    """Sends the signal of each process's fault after the scenario's delay, and resumes the paused
    ones at the end. A negative key of `faults` names a process group."""

    def send_signals(signals: dict[str, signal.Signals]) -> None:
        for process_id, fault in faults.items():
            if fault in signals:
                os.kill(process_id, signals[fault])

    timer = threading.Timer(scenario.fault_delay, send_signals, [SIGNALS])
    timer.start()
    try:
        yield
    finally:
        timer.cancel()
        timer.join()
        send_signals({"pause": signal.SIGCONT})
