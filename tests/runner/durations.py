"""The recorded duration of each test, and the order and selection that follow from them."""

import json
from collections import defaultdict
from pathlib import Path
from typing import Iterable, Mapping

RECORD_PATH = Path(__file__).with_name("durations.json")
# Consecutive tests of a file run as one batch, so that they share the fixtures of their module.
MAX_BATCH_SECONDS = 30.0
# The estimate for a test with no record. It may be long, so it starts before all short batches.
UNRECORDED_SECONDS = 6.0
# A fault run keeps several cores busy, and is long. These would otherwise all start together.
FAULT_RUN_FILE = "tests/fault/test_faults.py"
WORKERS_PER_FAULT_RUN = 4
MAX_QUICK_TEST_SECONDS = 20.0
UNIT_TEST_FILE = "tests/unit/test_programs.py"

# Seconds by pytest's test id, which is FILE::NAME.
Durations = Mapping[str, float]


def read_durations(path: Path = RECORD_PATH) -> dict[str, float]:
    files = json.loads(path.read_text())
    return {f"{file}::{name}": files[file][name] for file in files for name in files[file]}


def write_durations(durations: Durations, path: Path = RECORD_PATH) -> None:
    files: dict[str, dict[str, float]] = defaultdict(dict)
    for test_id, seconds in durations.items():
        file, _, name = test_id.partition("::")
        files[file][name] = round(seconds, 1)
    path.write_text(json.dumps(files, indent=0, sort_keys=True) + "\n")


def _group_by_file(test_ids: Iterable[str]) -> dict[str, list[str]]:
    groups = defaultdict(list)
    for test_id in test_ids:
        groups[test_id.partition("::")[0]].append(test_id)
    return groups


def _estimate_seconds(test_ids: Iterable[str], durations: Durations) -> float:
    return sum(durations.get(test_id, UNRECORDED_SECONDS) for test_id in test_ids)


def _split_evenly(test_ids: list[str], durations: Durations, count: int) -> list[list[str]]:
    batches: list[list[str]] = [[] for _ in range(min(count, len(test_ids)))]
    for test_id in sorted(test_ids, key=lambda x: -_estimate_seconds([x], durations)):
        min(batches, key=lambda batch: _estimate_seconds(batch, durations)).append(test_id)
    return batches


def _split_in_order(test_ids: list[str], durations: Durations) -> list[list[str]]:
    batches = [test_ids[:1]]
    seconds = _estimate_seconds(batches[0], durations)
    for test_id in test_ids[1:]:
        test_seconds = _estimate_seconds([test_id], durations)
        if seconds + test_seconds > MAX_BATCH_SECONDS:
            batches.append([])
            seconds = 0.0
        batches[-1].append(test_id)
        seconds += test_seconds
    return batches


def plan_batches(
    test_ids: Iterable[str], durations: Durations, worker_count: int
) -> list[list[str]]:
    """Returns the batches in the order of their start: the fault runs, then the longest."""

    def get_priority(batch: list[str]) -> float:
        seconds = _estimate_seconds(batch, durations)
        is_recorded = all(test_id in durations for test_id in batch)
        return seconds if is_recorded else MAX_BATCH_SECONDS + seconds

    files = _group_by_file(test_ids)
    fault_batch_count = max(1, worker_count // WORKERS_PER_FAULT_RUN)
    fault_batches = _split_evenly(files.pop(FAULT_RUN_FILE, []), durations, fault_batch_count)
    batches = [batch for ids in files.values() for batch in _split_in_order(ids, durations)]
    return fault_batches + sorted(batches, key=get_priority, reverse=True)


def select_quick_tests(
    test_ids: Iterable[str], durations: Durations, budget_seconds: float
) -> set[str]:
    """Returns the tests with no record, and the shortest of each file within `budget_seconds`.

    The unit tests come first. Each other file gets the same share of the budget, unless it needs
    less. No fault run is selected.
    """
    selected = set()
    candidates = []
    files = _group_by_file(test_ids)
    files.pop(FAULT_RUN_FILE, None)
    for file, file_tests in files.items():
        selected |= {test_id for test_id in file_tests if test_id not in durations}
        file_seconds = 0.0
        for seconds, test_id in sorted((durations[x], x) for x in file_tests if x in durations):
            file_seconds += 0 if file == UNIT_TEST_FILE else seconds
            if seconds <= MAX_QUICK_TEST_SECONDS:
                candidates.append((file_seconds, seconds, test_id))
    for _, seconds, test_id in sorted(candidates):
        budget_seconds -= seconds
        if budget_seconds < 0:
            break
        selected.add(test_id)
    return selected
