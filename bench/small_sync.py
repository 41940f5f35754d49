#!/usr/bin/env python3
"""Times a 10-file `weir sync` in the same 2,000-file profile of a small tree and of a huge one."""

import argparse
import json
import random
import resource
import statistics
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any, Iterator

from compare import BENCH_DIRECTORY, run_server

FILES_PER_TEAM = 200
PROFILE_TEAM_COUNT = 10
BLOB_COUNT = 5000
# The numbers of areas and of teams in each.
SHAPES = {"small": (1, PROFILE_TEAM_COUNT), "huge": (100, 100)}


def run(*command: Any, stdin: str = "") -> str:
    return subprocess.run(
        command, input=stdin, text=True, stdout=subprocess.PIPE, check=True
    ).stdout


def generate_history(area_count: int, team_count: int, change_count: int) -> Iterator[str]:
    """Yields a fast-import stream. Each change edits 10 files in the profile and 10 outside it."""
    generator = random.Random(1)
    header = "commit refs/heads/main\ncommitter B <b@example.com> 1700000000 +0000\ndata 0\n"

    def set_file(area: int, team: int, file: int, mark: int) -> str:
        return f"M 100644 :{mark} area-{area}/team-{team}/part-{file // 20}/file-{file}.c\n"

    for mark in range(1, BLOB_COUNT + 1 + change_count * PROFILE_TEAM_COUNT):
        yield f"blob\nmark :{mark}\ndata <<END\ncontent {mark}\nEND\n"
    yield header
    for area in range(area_count):
        for team in range(team_count):
            for file in range(FILES_PER_TEAM):
                yield set_file(area, team, file, generator.randint(1, BLOB_COUNT))
    for change in range(change_count):
        yield header
        for team in range(PROFILE_TEAM_COUNT):
            mark = BLOB_COUNT + 1 + change * PROFILE_TEAM_COUNT + team
            yield set_file(0, team, 0, mark)
            if area_count > 1:
                yield set_file(generator.randrange(1, area_count), team, 0, mark)


def get_child_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def measure_sync(weir: Path, workspace: Path) -> dict[str, float]:
    start, start_cpu = time.monotonic(), get_child_cpu_seconds()
    result = json.loads(run(weir, "-C", workspace, "--json", "sync"))
    sample = {
        "wall ms": 1000 * (time.monotonic() - start),
        "CPU ms": 1000 * (get_child_cpu_seconds() - start_cpu),
        "requests": result["transfer"]["requests"],
        "received kB": result["transfer"]["received_bytes"] / 1000,
    }
    if result["written_files"] != PROFILE_TEAM_COUNT:
        raise RuntimeError(f"expected {PROFILE_TEAM_COUNT} written files: {result}")
    return sample


def compare_shapes(weir: Path, url: str, directory: Path, run_count: int) -> None:
    def push(name: str, changes_left: int) -> None:
        refspec = f"main~{changes_left}:refs/heads/main"
        run("git", "-C", directory / f"{name}.git", "push", "-q", f"{url}/{name}.git", refspec)

    profile = directory / "profile"
    profile.write_text("".join(f"area-0/team-{team}\n" for team in range(PROFILE_TEAM_COUNT)))
    for name, shape in SHAPES.items():
        source = directory / f"{name}.git"
        run("git", "init", "-q", "--bare", source)
        run(
            "git",
            "-C",
            source,
            "fast-import",
            "--quiet",
            stdin="".join(generate_history(*shape, run_count)),
        )
        run(weir, "admin", "--url", url, "repo", "create", name)
        push(name, run_count)
        run(weir, "clone", f"{url}/{name}.git", directory / name, "--sparse-file", profile)

    samples: dict[str, list[dict[str, float]]] = {name: [] for name in SHAPES}
    for changes_left in reversed(range(run_count)):
        for name in SHAPES:
            push(name, changes_left)
            samples[name].append(measure_sync(weir, directory / name))
    for name, (area_count, team_count) in SHAPES.items():
        run(weir, "-C", directory / name, "verify", "--clean")
        print(f"{area_count * team_count * FILES_PER_TEAM} files, median (range) of {run_count}:")
        for metric in samples[name][0]:
            values = [sample[metric] for sample in samples[name]]
            median = statistics.median(values)
            print(f"  {metric}: {median:.1f} ({min(values):.1f} to {max(values):.1f})")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin", type=Path, default=BENCH_DIRECTORY.parent / "build" / "bin")
    parser.add_argument("--work-dir", type=Path, help="for the cluster and the workspaces")
    parser.add_argument("--runs", type=int, default=21)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.work_dir) as name:
        directory = Path(name).resolve()
        cluster_file = directory / "cluster" / "cluster.json"
        command = [
            options.bin / "weir-server",
            "dev-cluster",
            "--no-auth",
            "--dir",
            cluster_file.parent,
        ]
        with run_server(command, cluster_file):
            url = json.loads(cluster_file.read_text())["nodes"][0]["url"]
            compare_shapes(options.bin / "weir", url, directory, options.runs)


if __name__ == "__main__":
    main()
