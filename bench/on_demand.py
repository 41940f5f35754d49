#!/usr/bin/env python3
"""Times commands that miss blobs in a fresh blobless clone, against Weir and the Git peer.

The sides are `weir` (a workspace, with git-remote-weir), `git-on-weir` (a stock clone of the same
cluster), `peer`, and `local` (a full repository, which is the floor). Every output is checked.
"""

import argparse
import contextlib
import json
import os
import random
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any, Iterator

from compare import BENCH_DIRECTORY, GIT_PEER, INSTALL_GIT, format_values, run_server

FILE_COUNT = 300
HOT_FILE = "engine/renderer.cpp"
HOT_LINE_COUNT = 1000
OTHER_LINE_COUNT = 200
REVISION_COUNT = 500
SINGLE_READ_COUNT = 30
SIDES = ["weir", "git-on-weir", "peer", "local"]
LOG = ["log", "-p", "--full-index", "--no-decorate"]
COMMANDS = {
    "blame": ["blame", "-l", "main", "--", HOT_FILE],
    "log -p PATH": [*LOG, "main", "--", HOT_FILE],
    "log -p": [*LOG, f"-{REVISION_COUNT}", "main"],
    "ls-tree -l": ["ls-tree", "-r", "-l", "first", "library"],
}


def generate_history() -> Iterator[str]:
    """Yields a fast-import stream. Every second commit edits the hot file, the others two files."""
    generator = random.Random(1)
    words = [f"{generator.getrandbits(24):x}" for _ in range(2000)]
    paths = [f"library/module-{index % 10}/file-{index}.cpp" for index in range(FILE_COUNT)]
    line_counts = {HOT_FILE: HOT_LINE_COUNT} | dict.fromkeys(paths, OTHER_LINE_COUNT)

    def make_line() -> str:
        return " ".join(generator.choices(words, k=6)) + "\n"

    files = {path: [make_line() for _ in range(count)] for path, count in line_counts.items()}
    changes = [list(files), paths]
    for _ in range(REVISION_COUNT):
        changes += [[HOT_FILE], generator.sample(paths, 2)]
    for index, changed_paths in enumerate(changes):
        yield f"commit refs/heads/main\ncommitter B <b@example.com> {1700000000 + index} +0000\n"
        yield "data 0\n"
        for path in changed_paths:
            files[path][generator.randrange(len(files[path]))] = make_line()
            content = "".join(files[path])
            yield f"M 100644 inline {path}\ndata {len(content)}\n{content}\n"
        if index == 0:
            yield "reset refs/tags/first\nfrom refs/heads/main\n"


def get_pack_bytes(clone: Path) -> int:
    return sum(path.stat().st_size for path in clone.glob(".git/objects/pack/*.pack"))


class Benchmark:
    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.git = options.git
        self.weir = options.bin.resolve() / "weir"
        self.directory = directory
        self.source = directory / "source.git"
        self.urls: dict[str, str] = {}
        self.environment = {
            "PATH": f"{self.weir.parent}:{os.environ['PATH']}",
            "GIT_CONFIG_NOSYSTEM": "1",
            "GIT_CONFIG_GLOBAL": str(directory / "gitconfig"),
        }
        # An expert turns off the maintenance that follows each lazy fetch.
        (directory / "gitconfig").write_text("[maintenance]\nauto = false\n[gc]\nauto = 0\n")

    def run(self, *command: Any, stdin: str = "", **variables: str) -> bytes:
        environment = self.environment | variables
        options: dict[str, Any] = {"input": stdin.encode(), "env": environment, "check": True}
        return bytes(subprocess.run(command, stdout=subprocess.PIPE, **options).stdout)

    def create_source(self) -> None:
        self.run(self.git, "init", "-q", "--bare", "-b", "main", self.source)
        git = [self.git, "-C", self.source]
        self.run(*git, "fast-import", "--quiet", stdin="".join(generate_history()))
        self.run(*git, "repack", "-adfq")
        self.run(GIT_PEER, "prepare", self.source, self.directory / "packed.git", "--git", self.git)

    @contextlib.contextmanager
    def run_servers(self) -> Iterator[None]:
        weir, peer = self.directory / "weir", self.directory / "peer"
        weir_command = [self.weir.with_name("weir-server"), "dev-cluster", "--no-auth"]
        weir_command += ["--repo", "bench", "--dir", weir]
        peer_command = [GIT_PEER, "serve", self.directory / "packed.git", peer, "--git", self.git]
        with run_server(weir_command, weir / "cluster.json"):
            with run_server(peer_command, peer / "cluster.json"):
                for side, path in (("weir", weir), ("git-on-weir", weir), ("peer", peer)):
                    node = json.loads((path / "cluster.json").read_text())["nodes"][0]
                    self.urls[side] = f"{node['url']}/bench.git"
                self.run(self.git, "-C", self.source, "push", "-q", "--mirror", self.urls["weir"])
                yield

    def clone(self, side: str) -> Path:
        path = self.directory / "clone"
        shutil.rmtree(path, ignore_errors=True)
        if side == "weir":
            self.run(self.weir, "clone", "-q", self.urls[side], path)
        elif side != "local":
            self.run(self.git, "clone", "-q", "--filter=blob:none", self.urls[side], path)
        return self.source if side == "local" else path

    def measure(self, clone: Path, command: list[Any], expected: bytes) -> dict[str, float]:
        trace = self.directory / "trace"
        trace.write_text("")
        old_bytes, start = get_pack_bytes(clone), time.monotonic()
        output = self.run(command[0], "-C", clone, *command[1:], GIT_TRACE=str(trace))
        seconds = time.monotonic() - start
        if output != expected:
            sys.exit(f"{command} printed a wrong result")
        return {
            "ms": 1000 * seconds,
            "fetches": trace.read_text().count("built-in: git fetch"),
            "kB stored": (get_pack_bytes(clone) - old_bytes) / 1000,
        }

    def measure_command(self, side: str, arguments: list[str]) -> dict[str, float]:
        expected = self.run(self.git, "-C", self.source, *arguments)
        return self.measure(self.clone(side), [self.git, *arguments], expected)

    def measure_single_reads(self, side: str) -> dict[str, float]:
        """Reads one absent version of each of several files, and returns the medians."""
        clone = self.clone(side)
        samples = []
        for index in range(SINGLE_READ_COUNT):
            name = f"first:library/module-{index % 10}/file-{index}.cpp"
            command = [self.git, "cat-file", "blob", name]
            expected = self.run(self.git, "-C", self.source, *command[1:])
            command = [self.weir, "cat", name] if side == "weir" else command
            samples.append(self.measure(clone, command, expected))
        return {key: statistics.median(sample[key] for sample in samples) for key in samples[0]}


def print_rows(name: str, samples: dict[str, list[dict[str, float]]]) -> None:
    for side, runs in samples.items():
        cells = [format_values([run[key] for run in runs]) for key in runs[0]]
        ratios = [peer["ms"] / run["ms"] for peer, run in zip(samples["peer"], runs)]
        print(f"| {name} | {side} | {' | '.join(cells)} | {format_values(ratios)} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin", type=Path, default=BENCH_DIRECTORY.parent / "build" / "bin")
    parser.add_argument("--git", help="default: the result of scripts/install-newest-git")
    parser.add_argument("--work-dir", type=Path, help="for the servers and the clones")
    parser.add_argument("--runs", type=int, default=3)
    names = [*COMMANDS, "one blob"]
    parser.add_argument("--commands", nargs="+", choices=names, default=names)
    options = parser.parse_args()
    options.git = options.git or subprocess.check_output([INSTALL_GIT], text=True).strip()
    with tempfile.TemporaryDirectory(dir=options.work_dir) as directory:
        benchmark = Benchmark(options, Path(directory).resolve())
        benchmark.create_source()
        print("| Command | Side | ms | Fetches | kB stored | Peer / side |\n" + "|---" * 6 + "|")
        with benchmark.run_servers():
            for name in options.commands:
                samples: dict[str, list[dict[str, float]]] = {side: [] for side in SIDES}
                for side in SIDES * options.runs:
                    samples[side].append(
                        benchmark.measure_command(side, COMMANDS[name])
                        if name in COMMANDS
                        else benchmark.measure_single_reads(side)
                    )
                print_rows(name, samples)


if __name__ == "__main__":
    main()
