#!/usr/bin/env python3
"""Times every feature through each interface, beside the Git peer, and checks every result.

The sides are `peer` (stock Git on the peer), `git` (stock Git on Weir), `helper` (Git with
git-remote-weir) and `weir`. Every run gets fresh servers, and the sides take turns in each
scenario. The table goes to the standard error, and every result to the standard output as JSON.
"""

import argparse
import json
import random
import signal
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

from compare import BENCH_DIRECTORY, INSTALL_GIT, format_values
from git_peer import prepare_repository
from sweep_scenarios import SCENARIOS
from sweep_servers import GitPeer, WeirCluster
from sweep_session import Programs, Sample, Session, Source

WIDE_ENTRY_COUNT = 100_000
WIDE_COMMIT_COUNT = 400
GENERATOR_ARGUMENTS = {
    "small": ["--preset", "small"],
    "refs": ["--preset", "small", "--commits", "20000", "--refs", "200000"],
    "storm": ["--preset", "storm"],
    "deep": ["--preset", "deep", "--commits", "200000"],
}

# The median sample of each run, by operation and side.
Results = dict[str, dict[str, list[Sample]]]


def generate_wide_history(seed: int) -> str:
    """Returns a fast-import stream: one large directory, of which each commit edits one file."""
    generator = random.Random(seed)
    edits = [[generator.randrange(WIDE_ENTRY_COUNT)] for _ in range(WIDE_COMMIT_COUNT)]
    lines = []
    for number, indexes in enumerate([range(WIDE_ENTRY_COUNT), *edits]):
        lines += ["commit refs/heads/main", f"committer B <b@example.com> {number} +0000", "data 0"]
        for index in indexes:
            content = f"{generator.getrandbits(128):032x}"
            lines += [f"M 100644 inline assets/{index:06}.txt", f"data {len(content)}", content]
    return "\n".join(lines) + "\n"


def create_source(programs: Programs, options: argparse.Namespace, directory: Path) -> Path:
    if options.source == "wide":
        programs.run(programs.git, "init", "--bare", "-b", "main", directory)
        stream = generate_wide_history(options.seed).encode()
        programs.run_git(directory, "fast-import", stdin=stream)
    elif options.source in GENERATOR_ARGUMENTS:
        arguments = [*GENERATOR_ARGUMENTS[options.source], "--seed", str(options.seed)]
        programs.run(options.bin / "weir-bench", "generate", directory, *arguments)
    else:
        return Path(options.source).resolve()
    return directory


def run_scenarios(
    options: argparse.Namespace, programs: Programs, source: Source, packed: Path, results: Results
) -> None:
    with (
        tempfile.TemporaryDirectory(dir=options.server_dir) as parent,
        GitPeer(Path(parent).resolve() / "peer", programs.git, packed) as peer,
        WeirCluster(Path(parent).resolve() / "weir", options.bin) as cluster,
    ):
        for name, (scenario, sides) in SCENARIOS.items():
            for side in sides if name == "import" or name in options.scenarios else ():
                with tempfile.TemporaryDirectory(dir=options.work_dir) as directory:
                    server = peer if side == "peer" else cluster
                    path = Path(directory).resolve()
                    session = Session(side, server, programs, source, path, options.seed)
                    scenario(session)
                for operation, samples in session.samples.items():
                    results[operation][side].append(compute_medians(samples))
                    print(f"{operation}, {side}: {format_costs(samples)}", file=sys.stderr)


def compute_medians(samples: list[Sample]) -> Sample:
    return {key: statistics.median(sample[key] for sample in samples) for key in samples[0]}


def format_costs(samples: list[Sample]) -> str:
    medians = compute_medians(samples)
    values = [medians[f"{name}_seconds"] for name in ("wall", "client_cpu", "server_cpu")]
    return " | ".join(f"{value:.3g}" for value in [*values, medians["sent_bytes"] / 1e6])


def format_table(results: Results) -> str:
    lines = ["| Operation | Side | Wall s | Client CPU s | Server CPU s | MB | Peer / side, wall |"]
    lines.append("|---" * 7 + "|")
    for operation, sides in results.items():
        for side, samples in sides.items():
            pairs = zip(sides["peer"], samples)
            ratios = [peer["wall_seconds"] / sample["wall_seconds"] for peer, sample in pairs]
            ratio = "" if side == "peer" else format_values(ratios)
            lines.append(f"| {operation} | {side} | {format_costs(samples)} | {ratio} |")
    return "\n".join(lines)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    names = ", ".join([*GENERATOR_ARGUMENTS, "wide"])
    parser.add_argument("source", help=f"a bare SHA-1 repository, or one to generate: {names}")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=SCENARIOS)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--git", help="Git 2.49 or later (default: install conda-forge's)")
    parser.add_argument("--bin", type=Path, default=BENCH_DIRECTORY.parent / "build" / "bin")
    parser.add_argument("--work-dir", type=Path, help="for the clones")
    parser.add_argument("--server-dir", type=Path, help="on a disk, for the cold page cache")
    options = parser.parse_args()
    options.bin = options.bin.resolve()
    options.git = options.git or subprocess.check_output([INSTALL_GIT], text=True).strip()
    return options


def main() -> None:
    options = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    programs = Programs(options.git, options.bin)
    results: Results = defaultdict(lambda: defaultdict(list))
    with tempfile.TemporaryDirectory(dir=options.server_dir) as name:
        directory = Path(name).resolve()
        source = Source(programs, create_source(programs, options, directory / "source.git"))
        prepare_repository(programs.git, source.directory, directory / "packed.git")
        for _ in range(options.runs):
            run_scenarios(options, programs, source, directory / "packed.git", results)
    print(format_table(results), file=sys.stderr)
    print(json.dumps(results, indent=2))


if __name__ == "__main__":
    main()
