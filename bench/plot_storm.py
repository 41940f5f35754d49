#!/usr/bin/env python3
"""Draws docs/storm.svg from the first table under "Checkout storm" in docs/performance.md."""

import html
import re
from pathlib import Path
from typing import NamedTuple, Optional

DOCS_DIRECTORY = Path(__file__).resolve().parent.parent / "docs"
# The columns are: case, measure, Weir, peer, median ratio with its range, target.
ROW_PATTERN = re.compile(
    r"^\|([^|]*)\|([^|]*)\|[^|]*\|[^|]*\| ([\d.]+) \(([\d.]+) to ([\d.]+)\) \| *([\d.]*)[^|]*\|$"
)
LABEL_WIDTH = 400
PLOT_WIDTH = 320
MARGIN = 40
ROW_HEIGHT = 20
BAR_HEIGHT = 12


class Row(NamedTuple):
    label: str
    median: float
    low: float
    high: float
    target: Optional[float]


def read_rows(page: str) -> list[Row]:
    section = page.split("## Checkout storm\n")[1].split("\n##")[0]
    rows = []
    case = ""
    for match in filter(None, map(ROW_PATTERN.match, section.splitlines())):
        case = match[1].strip() or case
        median, low, high = map(float, match.group(3, 4, 5))
        target = float(match[6]) if match[6] else None
        rows.append(Row(f"{case}: {match[2].split(',')[0].strip()}", median, low, high, target))
    return rows


def draw_row(row: Row, y: int, scale: float) -> list[str]:
    def get_x(ratio: float) -> int:
        return LABEL_WIDTH + round(ratio * scale)

    is_missed = row.target is not None and row.median < row.target
    elements = [
        f'<text x="{LABEL_WIDTH - 8}" y="{y + 4}" text-anchor="end">'
        f"{html.escape(row.label)}</text>",
        f'<rect x="{LABEL_WIDTH}" y="{y - BAR_HEIGHT // 2}" width="{round(row.median * scale)}" '
        f'height="{BAR_HEIGHT}" fill="{"#e69f00" if is_missed else "#56b4e9"}"/>',
        f'<path d="M{get_x(row.low)} {y}H{get_x(row.high)}" stroke="black"/>',
        f'<text x="{get_x(max(row.high, row.target or 0)) + 6}" y="{y + 4}">{row.median:g}</text>',
    ]
    if row.target is not None:
        elements.append(f'<path d="M{get_x(row.target)} {y - 8}v16" stroke="red"/>')
    return elements


def draw_plot(rows: list[Row]) -> str:
    scale = PLOT_WIDTH / max(max(row.high, row.target or 0) for row in rows)
    width = LABEL_WIDTH + PLOT_WIDTH + MARGIN
    height = MARGIN + len(rows) * ROW_HEIGHT
    elements = [
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{width}" height="{height}" '
        'font-family="sans-serif" font-size="12">',
        '<rect width="100%" height="100%" fill="white"/>',
        f'<text x="{width // 2}" y="18" text-anchor="middle">Peer / Weir, higher is better. '
        "Black: range of the runs. Red: target. Orange: target missed.</text>",
    ]
    for index, row in enumerate(rows):
        elements += draw_row(row, MARGIN + index * ROW_HEIGHT, scale)
    return "\n".join([*elements, "</svg>\n"])


def main() -> None:
    rows = read_rows((DOCS_DIRECTORY / "performance.md").read_text())
    (DOCS_DIRECTORY / "storm.svg").write_text(draw_plot(rows))


if __name__ == "__main__":
    main()
