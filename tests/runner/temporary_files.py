"""Adds the logs to the report of a test that fails, and removes the files of one that passes."""

import subprocess
from typing import Any, Generator

import pytest
from support.logs import find_logs, format_log_tails


class TemporaryFiles:
    """A pytest plugin. A worker runs one test at a time, below its own base directory."""

    def __init__(self) -> None:
        self._start_time = 0.0
        self._has_failed = False
        self._tmp_path: object = None

    @pytest.hookimpl(hookwrapper=True)
    def pytest_runtest_makereport(
        self, item: pytest.Function, call: pytest.CallInfo
    ) -> Generator[None, Any, None]:
        report = (yield).get_result()
        if call.when == "setup":
            self._start_time, self._has_failed = call.start, False
            self._tmp_path = item.funcargs.get("tmp_path")
        if report.failed and not self._has_failed:
            self._has_failed = True
            base_directory = getattr(item.config, "_tmp_path_factory").getbasetemp()
            if paths := find_logs(base_directory, self._start_time):
                report.sections.append(("Logs", format_log_tails(paths)))
        if call.when == "teardown" and self._tmp_path and not self._has_failed:
            # The directory stays, or a later test could get the same path.
            command = ["find", str(self._tmp_path), "-xdev", "-mindepth", "1", "-delete"]
            subprocess.run(command, stderr=subprocess.DEVNULL)
