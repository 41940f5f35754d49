"""Measures delays. They depend on the machine's load, so they are reported and not asserted."""

import bisect
import collections
import itertools
from typing import Optional

from fault.checker.ref_history import RefHistory
from fault.checker.responses import is_affected_by_fault
from fault.record import Event, Kind, Outcome, Record


def measure_max_visibility_seconds(record: Record, history: RefHistory) -> Optional[float]:
    """Returns the longest time from a push's acknowledgement until a healthy node has served it.

    It is an upper bound: it includes the pause between two polls. A push counts only for the nodes
    whose pollers had started and had not stopped.
    """
    faults = record.select(Kind.FAULT)
    # The audit begins only once the slowest client has stopped.
    reads = [read for read in record.select(Kind.READ) if read.client != "audit"]
    reads.sort(key=lambda read: read.end)
    polled_refs = {ref for read in reads if read.client.startswith("poller") for ref in read.refs}
    poll_times = collections.defaultdict(list)
    for read in reads:
        if read.client.startswith("poller"):
            poll_times[read.node].append(read.start)
    reads_by_source = collections.defaultdict(list)
    for read in reads:
        for ref in polled_refs & read.refs.keys() if read.node else ():
            reads_by_source[read.node, ref].append(read)
    delays = []
    for (node, ref), reads in reads_by_source.items():
        times = poll_times[node]
        observed = (history.get_position(ref, read.refs[ref]) or 0 for read in reads)
        positions = list(itertools.accumulate(observed, max))
        for position, (_, push) in enumerate(history.chains[ref], 1):
            index = bisect.bisect_left(positions, position)
            is_polled = bool(times) and times[0] <= push.end <= times[-1]
            if push.outcome == Outcome.OK and is_polled and 0 < index < len(reads):
                delays.append(Event(Kind.READ, push.end, reads[index].end, node=node))
    delays.sort(key=lambda delay: delay.start - delay.end)
    return next((d.end - d.start for d in delays if not is_affected_by_fault(d, faults)), None)


def measure_max_gap_seconds(record: Record, kind: Kind, fault: Event) -> float:
    """Returns the longest time during `fault` in which a healthy node completed no `kind`.

    A rejected compare-and-swap counts as no progress.
    """
    times_by_node: dict[str, list[float]] = collections.defaultdict(list)
    for event in record.select(kind):
        is_overlapping = event.start < fault.end and fault.start < event.end
        if is_overlapping and event.node and event.node not in fault.nodes:
            times = times_by_node[event.node]
            if event.outcome == Outcome.OK and fault.start < event.end < fault.end:
                times.append(event.end)
    bounds = ([fault.start, *sorted(times), fault.end] for times in times_by_node.values())
    gaps = (end - start for times in bounds for start, end in itertools.pairwise(times))
    return max(gaps, default=fault.end - fault.start)
