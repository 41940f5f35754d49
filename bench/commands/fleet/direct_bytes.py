"""Compares the bytes of whole-tree agents with the direct differences of their moves."""

import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Optional

from commands.fleet.machine import Record
from harness.programs import Programs
from harness.results import Metrics, compute_percentile

PACK_TRAILER_BYTES = 20
THREAD_COUNT = 4


def create_direct_pack(programs: Programs, source: Path, base: Optional[str], target: str) -> bytes:
    """Git's thin pack of `target`, and of what its tree has and that of `base` lacks."""
    trees = [f"{target}^{{tree}}", *([f"^{base}^{{tree}}"] if base else [])]
    listing = (f"-{base}\n" if base else "").encode() + f"{target}\n".encode()
    listing += programs.run_git(source, "rev-list", "--objects", *trees)
    command = ["pack-objects", "--stdout", "--quiet", "--no-reuse-delta", "--delta-base-offset"]
    return programs.run_git(source, *command, stdin=listing)


def measure_entries(programs: Programs, source: Path, pack: bytes) -> dict[bytes, int]:
    """Returns the size of each entry of the thin `pack`, by its object's id."""
    with tempfile.TemporaryDirectory() as directory:
        command = ["index-pack", "--stdin", "--fix-thin", f"{directory}/direct.pack"]
        programs.run_git(source, *command, stdin=pack)
        index = Path(directory, "direct.idx").read_bytes()
    rows = map(bytes.split, programs.run_git(source, "show-index", stdin=index).splitlines())
    end = len(pack) - PACK_TRAILER_BYTES
    entries = sorted((int(row[0]), row[1]) for row in rows if int(row[0]) < end)
    ends = [offset for offset, _ in entries[1:]] + [end]
    return {object_id: stop - offset for (offset, object_id), stop in zip(entries, ends)}


def compare_with_direct_bytes(programs: Programs, source: Path, records: list[Record]) -> Metrics:
    """The distinct content has each object once, at its smallest size in any direct difference."""
    jobs = [job for record in records for job in record.get("agents", []) if job.get("report")]
    jobs = [job for job in jobs if "move" in job and job["move"][0] != job["move"][1]]
    if not jobs:
        return {}
    moves = list({tuple(job["move"]) for job in jobs})

    def measure_move(move: tuple[Optional[str], str]) -> dict[bytes, int]:
        return measure_entries(programs, source, create_direct_pack(programs, source, *move))

    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        entry_sizes = dict(zip(moves, pool.map(measure_move, moves)))
    smallest_sizes: dict[bytes, int] = {}
    for sizes in entry_sizes.values():
        for object_id, size in sizes.items():
            smallest_sizes[object_id] = min(size, smallest_sizes.get(object_id, size))
    ratios, node_bytes, direct_bytes = [], 0, 0
    for job in jobs:
        transfer = job["report"]["transfer"]
        size = sum(entry_sizes[tuple(job["move"])].values())
        ratios.append((transfer["received_bytes"] + transfer["peer_received_bytes"]) / size)
        node_bytes += transfer["received_bytes"]
        direct_bytes += size
    return {
        "over_direct_p50": compute_percentile(ratios, 50),
        "over_direct_p99": compute_percentile(ratios, 99),
        "direct_bytes": direct_bytes / len(jobs),
        "nodes_over_distinct": node_bytes / sum(smallest_sizes.values()),
    }
