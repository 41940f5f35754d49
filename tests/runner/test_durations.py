"""The order and the selection of tests."""

from runner.durations import FAULT_RUN_FILE, UNIT_TEST_FILE, plan_batches, select_quick_tests
from runner.durations import read_durations, write_durations


def test_batches_keep_short_tests_of_a_file_together_and_start_with_the_longest():
    durations = {"a::1": 10.0, "a::2": 15.0, "a::3": 10.0, "b::1": 1.0, "b::2": 200.0}
    batches = plan_batches(durations, durations, 4)
    assert batches == [["b::2"], ["a::1", "a::2"], ["a::3"], ["b::1"]]


def test_unrecorded_test_starts_between_the_long_and_the_short_ones():
    batches = plan_batches(["a::short", "a::new", "b::long"], {"a::short": 29, "b::long": 60}, 4)
    assert batches == [["b::long"], ["a::new"], ["a::short"]]


def test_fault_runs_start_first_on_a_quarter_of_the_workers():
    long, short, shorter = (f"{FAULT_RUN_FILE}::{index}" for index in range(3))
    durations = {"a::1": 900.0, shorter: 90.0, long: 200.0, short: 100.0}
    assert plan_batches(durations, durations, 10) == [[long], [short, shorter], ["a::1"]]
    assert plan_batches(durations, durations, 1) == [[long, short, shorter], ["a::1"]]


def test_quick_selection_shares_the_budget_among_files_and_has_each_unrecorded_test():
    durations = {"a::1": 2.0, "a::2": 2.0, "a::3": 2.0, "b::1": 5.0, "c::1": 21.0}
    test_ids = [*durations, "c::new"]
    assert select_quick_tests(test_ids, durations, 9) == {"a::1", "a::2", "b::1", "c::new"}
    assert select_quick_tests(test_ids, durations, 1000) == set(test_ids) - {"c::1"}


def test_quick_selection_starts_with_the_unit_tests_and_has_no_fault_run():
    unit_ids = {f"{UNIT_TEST_FILE}::{index}" for index in range(3)}
    durations = {"a::1": 1.0, **dict.fromkeys(unit_ids, 2.0)}
    assert select_quick_tests([*durations, f"{FAULT_RUN_FILE}::1"], durations, 6) == unit_ids


def test_record_keeps_ids_with_separators(tmp_path):
    write_durations({"a.py::test[b::c]": 1.26}, tmp_path / "record")
    assert read_durations(tmp_path / "record") == {"a.py::test[b::c]": 1.3}
