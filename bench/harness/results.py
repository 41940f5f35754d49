"""The one result format: a sample is a case, a side and some metrics with units in their names."""

import json
import statistics
from collections import defaultdict
from typing import Mapping, Sequence

PEER_SIDE = "peer"

Metrics = Mapping[str, float]


def compute_medians(samples: Sequence[Metrics]) -> dict[str, float]:
    return {key: statistics.median(sample[key] for sample in samples) for key in samples[0]}


def compute_percentile(values: Sequence[float], percent: int) -> float:
    """By nearest rank, so the 99th of fewer than 100 values is the largest."""
    return sorted(values)[-(-len(values) * percent // 100) - 1]


def format_values(values: Sequence[float]) -> str:
    if len(values) < 2:
        return "".join(f"{value:.3g}" for value in values)
    return f"{statistics.median(values):.3g} ({min(values):.3g} to {max(values):.3g})"


class Results:
    def __init__(self) -> None:
        # The value in each run, by case and metric and then by side.
        self.values: dict[tuple[str, str], dict[str, list[float]]] = defaultdict(dict)
        # The side that the others are compared with.
        self.reference_side = PEER_SIDE

    def add_sample(self, case: str, side: str, metrics: Metrics) -> None:
        print(json.dumps({"case": case, "side": side, **metrics}), flush=True)
        for metric, value in metrics.items():
            self.values[case, metric].setdefault(side, []).append(value)

    def format_table(self) -> str:
        """Returns medians and ranges in Markdown. A ratio is of two samples of the same run."""
        lines, is_peer = [], self.reference_side == PEER_SIDE
        for (case, metric), sides in self.values.items():
            for side, values in sides.items():
                references = sides.get(self.reference_side, []) * (side != self.reference_side)
                pairs = zip(references, values) if is_peer else zip(values, references)
                ratios = format_values([first / second for first, second in pairs if second > 0])
                lines.append(f"| {case} | {metric} | {side} | {format_values(values)} | {ratios} |")
        ratio_name = "Peer / side" if is_peer else f"Side / {self.reference_side}"
        header = [f"| Case | Metric | Side | Median (range) | {ratio_name} |", "|---" * 5 + "|"]
        return "\n".join(header + lines) if lines else ""
