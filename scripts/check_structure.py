#!/usr/bin/python3
"""Checks that no directories of src/ include each other, and that each type name means one thing.

Dependencies are compared between siblings, at every depth. The files that are directly in a
directory count as one more sibling of its subdirectories. It also runs check_portability.py.
"""

import graphlib
import os
import re
import sys
from collections import defaultdict
from pathlib import Path

from check_portability import check_sources

SOURCE_DIRECTORY = Path(__file__).resolve().parents[1] / "src"
INCLUDE_PATTERN = re.compile(r'^#include "(.+)"', re.MULTILINE)
# A definition at namespace scope, in a header or a source file.
TYPE_PATTERN = re.compile(
    r"^(?:class|struct|enum(?: class)?) (?:\[\[\w+\]\] )?(\w+)(?: final)?\s+[:{]", re.MULTILINE
)
# The source file of each subcommand defines its own.
CONVENTIONAL_TYPE_NAMES = {"Arguments"}

# The includes that make one directory depend on another.
Dependencies = dict[str, dict[str, list[str]]]


def get_sibling_name(path: Path, depth: int) -> str:
    directories = path.parent.parts
    return "/".join(directories[: depth + 1]) + ("/" if len(directories) > depth else "/*")


def find_dependencies(sources: dict[Path, str]) -> Dependencies:
    dependencies: Dependencies = defaultdict(lambda: defaultdict(list))
    for path, text in sources.items():
        for included in map(Path, INCLUDE_PATTERN.findall(text)):
            if included.parent != path.parent:
                depth = len(Path(os.path.commonpath([path.parent, included.parent])).parts)
                source, target = get_sibling_name(path, depth), get_sibling_name(included, depth)
                dependencies[source][target].append(f"{path} includes {included}")
    return dependencies


def find_cycles(dependencies: Dependencies) -> list[str]:
    """Reports the weakest dependency of each cycle, and goes on without it."""
    messages: list[str] = []
    while True:
        try:
            graphlib.TopologicalSorter(dependencies).prepare()
            return messages
        except graphlib.CycleError as error:
            cycle = error.args[1][::-1]
        source, target = min(zip(cycle, cycle[1:]), key=lambda e: len(dependencies[e[0]][e[1]]))
        includes = dependencies[source].pop(target)
        messages.append("\n  ".join([f"cycle: {' -> '.join(cycle)}", *includes]))


def find_repeated_types(sources: dict[Path, str]) -> list[str]:
    definitions = defaultdict(list)
    for path, text in sources.items():
        for name in set(TYPE_PATTERN.findall(text)) - CONVENTIONAL_TYPE_NAMES:
            definitions[name].append(str(path))
    repeated = {name: paths for name, paths in definitions.items() if len(paths) > 1}
    return [f"type {name} is in {' and '.join(paths)}" for name, paths in repeated.items()]


def main() -> None:
    paths = sorted(path for path in SOURCE_DIRECTORY.rglob("*") if path.suffix in (".h", ".cpp"))
    sources = {path.relative_to(SOURCE_DIRECTORY): path.read_text() for path in paths}
    messages = find_cycles(find_dependencies(sources)) + find_repeated_types(sources)
    messages += check_sources(SOURCE_DIRECTORY)
    sys.exit("\n".join(messages) or None)


if __name__ == "__main__":
    main()
