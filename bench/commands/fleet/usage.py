"""A whole machine's counters, so that daemons and the kernel's writeback count too."""

import os
import random
import threading
import time
import zlib
from pathlib import Path
from typing import Any

SECTOR_BYTES = 512
SAMPLE_INTERVAL_SECONDS = 0.25
BUSY_NAMES = ("user_seconds", "kernel_seconds")
# Together they are the time of all cores.
CORE_TIME_NAMES = (*BUSY_NAMES, "stolen_seconds", "disk_wait_seconds", "idle_seconds")

Usage = dict[str, float]


def read_core_times() -> Usage:
    ticks = Path("/proc/stat").read_text().split()[1:9]
    seconds = [int(field) / os.sysconf("SC_CLK_TCK") for field in ticks]
    user, nice, system, idle, disk_wait, interrupt, soft_interrupt, stolen = seconds
    values = (user + nice, system + interrupt + soft_interrupt, stolen, disk_wait, idle)
    return dict(zip(CORE_TIME_NAMES, values))


def read_usage() -> Usage:
    core_times = read_core_times()
    disks = [list(map(int, path.read_text().split())) for path in Path("/sys/block").glob("*/stat")]
    disk = max(disks, key=lambda fields: fields[6])
    rows = [row.split() for row in Path("/proc/net/dev").read_text().splitlines()[2:]]
    # A tunnel's bytes are on two interfaces, so only the busiest counts.
    links = [row for row in rows if row[0] != "lo:"] or rows
    lines = Path("/proc/net/snmp").read_text().splitlines()
    tcp_names, tcp_values = (line.split() for line in lines if line.startswith("Tcp:"))
    tcp = dict(zip(tcp_names, tcp_values))
    memory = dict(line.split()[:2] for line in Path("/proc/meminfo").read_text().splitlines())
    return core_times | {
        "cpu_seconds": sum(core_times[name] for name in BUSY_NAMES),
        "accepted_connections": int(tcp["PassiveOpens"]),
        "opened_connections": int(tcp["ActiveOpens"]),
        "read_bytes": SECTOR_BYTES * disk[2],
        "write_requests": disk[4],
        "written_bytes": SECTOR_BYTES * disk[6],
        "disk_busy_seconds": disk[9] / 1000,
        "received_bytes": max(int(link[1]) for link in links),
        "sent_bytes": max(int(link[9]) for link in links),
        "anonymous_bytes": 1024 * int(memory["AnonPages:"]),
    }


def read_usage_since(start: Usage) -> Usage:
    return {name: round(value - start[name], 3) for name, value in read_usage().items()}


def time_calibration() -> float:
    """Returns the CPU time of a fixed computation, which tells a slow processor from more work."""
    text = random.Random(0).randbytes(1 << 19).hex().encode()
    start_seconds = time.thread_time()
    zlib.compress(text)
    return time.thread_time() - start_seconds


class UsageSampler:
    """Inside `with`, samples the increase of each counter since the start."""

    def __enter__(self) -> "UsageSampler":
        self.start_time, self.start_usage = time.time(), read_usage()
        self.samples: list[Usage] = []
        self.is_finished = threading.Event()
        self.thread = threading.Thread(target=self.take_samples)
        self.thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.is_finished.set()
        self.thread.join()

    def take_samples(self) -> None:
        is_last = False
        while not is_last:
            is_last = self.is_finished.wait(SAMPLE_INTERVAL_SECONDS)
            seconds = round(time.time() - self.start_time, 3)
            self.samples.append(read_usage_since(self.start_usage) | {"elapsed_seconds": seconds})

    def get_total(self) -> Usage:
        peak_bytes = max(sample["anonymous_bytes"] for sample in self.samples)
        return self.samples[-1] | {"peak_anonymous_bytes": max(0, peak_bytes)}

    def get_timeline(self) -> dict[str, list[float]]:
        return {name: [0, *(sample[name] for sample in self.samples)] for name in self.samples[0]}


def interpolate_usage(timeline: dict[str, Any], elapsed_seconds: float) -> Usage:
    """Returns the increase of each counter until `elapsed_seconds`, or until the last sample."""
    times = timeline["elapsed_seconds"]
    index = next((i for i in range(1, len(times)) if times[i] > elapsed_seconds), None)
    if index is None:
        return {name: values[-1] for name, values in timeline.items()}
    fraction = (elapsed_seconds - times[index - 1]) / (times[index] - times[index - 1])
    return {
        name: values[index - 1] + fraction * (values[index] - values[index - 1])
        for name, values in timeline.items()
    }
