"""Garbage collection on a voter that restarts more often than cycles are due."""

from support import wait_until

INTERVAL_SECONDS = 30


def test_first_cycle_does_not_wait_for_a_whole_interval(start_cluster):
    cluster = start_cluster(voters=1, retention=f"{8 * INTERVAL_SECONDS}s")
    cluster.create_repository()
    wait_until(
        lambda: cluster.voters[0].get_metric("weir_gc_cycles_total") > 0,
        "the first cycle runs",
        timeout_seconds=INTERVAL_SECONDS - 2,
    )
