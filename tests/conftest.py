"""The order of the tests, and the options that docs/internals/testing.md describes."""

from collections import defaultdict

import pytest
from runner.durations import read_durations, select_quick_tests, write_durations
from runner.jitter import enable_jitter
from runner.scheduler import LongestFirstScheduler
from runner.temporary_files import TemporaryFiles

# It leaves a third of three minutes for the start of the workers, and for slower runs.
QUICK_SECONDS_PER_WORKER = 110
# scripts/test-windows runs them.
collect_ignore = ["windows"]


class DurationRecorder:
    """Updates the record of each test that was not skipped. A whole run drops those of no test."""

    def __init__(self) -> None:
        self._durations: dict[str, float] = defaultdict(float)
        self._skipped_ids: set[str] = set()

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        self._durations[report.nodeid] += report.duration
        if report.skipped and not hasattr(report, "wasxfail"):
            self._skipped_ids.add(report.nodeid)

    def pytest_sessionfinish(self, session: pytest.Session) -> None:
        record = read_durations()
        config = session.config
        has_run_all_tests = (
            not (config.option.file_or_dir or config.option.keyword or config.option.quick)
            and len(self._durations) == session.testscollected
        )
        if has_run_all_tests:
            record = {key: record[key] for key in record.keys() & self._skipped_ids}
        for test_id in self._durations.keys() - self._skipped_ids:
            record[test_id] = self._durations[test_id]
        write_durations(record)


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--quick", action="store_true", help="run the shortest tests of each file")
    # CI runs without it: it doubles the time, and a test of a timeout may fail by its delays.
    parser.addoption("--jitter", action="store_true", help="add random delays, to find races")
    parser.addoption(
        "--case-workers", type=int, default=0, help="how many of the workers run only cases"
    )
    parser.addoption(
        "--record-durations", action="store_true", help="update tests/runner/durations.json"
    )


def pytest_configure(config: pytest.Config) -> None:
    config.pluginmanager.register(TemporaryFiles())
    if config.option.jitter:
        enable_jitter()
    if config.option.record_durations and not hasattr(config, "workerinput"):
        config.pluginmanager.register(DurationRecorder())


def pytest_xdist_make_scheduler(config: pytest.Config, log: object) -> LongestFirstScheduler:
    return LongestFirstScheduler(config, log)


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    if config.option.quick:
        worker_count = getattr(config, "workerinput", {}).get("workercount", 1)
        worker_count = max(1, worker_count - config.option.case_workers)
        test_ids = [item.nodeid for item in items]
        budget_seconds = QUICK_SECONDS_PER_WORKER * worker_count
        selected_ids = select_quick_tests(test_ids, read_durations(), budget_seconds)
        items[:] = [item for item in items if item.nodeid in selected_ids]
