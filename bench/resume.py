#!/usr/bin/env python3
"""Cuts the push and the sync of one file at 90%, kills the node in the URL, and runs each again.

A proxy counts the bodies up to the cut. Whatever the second command transfers beyond the remaining
10% was repeated.
"""

import argparse
import json
import shutil
import sys
import tempfile
from pathlib import Path

from large_files import FILE_NAME, hash_file, write_content

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from support.cluster import Cluster  # noqa: E402
from support.git import Git, GitRepository  # noqa: E402
from support.metering_proxy import MeteringProxy  # noqa: E402
from support.programs import run_weir  # noqa: E402

CUT_FRACTION = 0.9


def measure_repetition(
    cluster: Cluster, workspace: GitRepository, command: str, size: int
) -> float:
    """Returns the repeated bytes as a fraction of `size`."""
    cut_bytes = int(size * CUT_FRACTION)
    with MeteringProxy(cluster, max_bytes=cut_bytes) as proxy:
        workspace.run("config", "http.proxy", proxy.url)
        result = run_weir(command, cwd=workspace.path, check=False)
        workspace.run("config", "--unset", "http.proxy")
    if "proxy refuses" not in result.stderr:
        sys.exit(f"weir {command} was not cut: {result.stderr}")
    cluster.voters[0].kill()
    result = run_weir(command, "--json", cwd=workspace.path)
    cluster.voters[0].start()
    transfer = json.loads(result.stdout)["transfer"]
    return float(transfer["sent_bytes"] + transfer["received_bytes"] + cut_bytes - size) / size


def measure_size(cluster: Cluster, directory: Path, size: int) -> list[float]:
    url = cluster.get_url(cluster.create_repository())
    author = Git().init(directory / "author")
    author.run("remote", "add", "origin", url)
    author.commit_files({"README": "text\n"})
    run_weir("push", cwd=author.path)
    run_weir("clone", url, directory / "reader")
    reader = Git().open(directory / "reader")

    write_content(author.path / FILE_NAME, size, has_edits=False)
    expected_hash = hash_file(author.path / FILE_NAME)
    run_weir("add", FILE_NAME, cwd=author.path)
    author.run("commit", "-m", "Add the file")
    fractions = [measure_repetition(cluster, author, "push", size)]
    shutil.rmtree(author.path)
    fractions.append(measure_repetition(cluster, reader, "sync", size))
    if hash_file(reader.path / FILE_NAME) != expected_hash:
        sys.exit(f"the resumed sync checked out wrong content for size {size}")
    return fractions


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sizes", type=int, nargs="+", default=[4 * 10**9], help="in bytes")
    parser.add_argument("--work-dir", type=Path, help="needs 2 times the size")
    parser.add_argument("--server-dir", type=Path, help="needs 3 times the size")
    options = parser.parse_args()
    print("| Size | Push, repeated | Sync, repeated |\n|---|---|---|")
    for size in options.sizes:
        with (
            tempfile.TemporaryDirectory(dir=options.work_dir) as work_directory,
            tempfile.TemporaryDirectory(dir=options.server_dir) as server_directory,
            Cluster(Path(server_directory)) as cluster,
        ):
            fractions = measure_size(cluster, Path(work_directory), size)
        print(f"| {size:,} |", *(f"{fraction:.2%} |" for fraction in fractions), flush=True)


if __name__ == "__main__":
    main()
