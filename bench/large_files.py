#!/usr/bin/env python3
"""Adds, pushes and checks out one incompressible file with Weir, Git and Git LFS in turn.

Every run gets fresh servers, and every checked-out file is hashed. Each run prints one line of
JSON, and a table goes to the standard error at the end. The side "disk" only writes and syncs three
copies of the file at once, which is the limit for a push to three voters on one disk.
"""

import argparse
import contextlib
import hashlib
import json
import mmap
import os
import random
import shutil
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Iterator

from compare import BENCH_DIRECTORY, GIT_PEER, run_server
from git_peer import find_free_port, write_template

MIB = 1 << 20
DISK_BLOCK_BYTES = 8 * MIB
FILE_NAME = "art.bin"
EDIT_COUNT = 5
VOTER_COUNT = 3
SAMPLE_INTERVAL_SECONDS = 0.05
# Gitea refuses to run as root.
UNPRIVILEGED_USER = "nobody" if os.geteuid() == 0 else None
GIT_SETTINGS = {
    "core.bigFileThreshold": "16m",
    "core.compression": "0",
    "pack.window": "0",
    "init.defaultBranch": "main",
    "user.name": "Benchmark",
    "user.email": "benchmark@example.com",
    "filter.lfs.process": "git-lfs filter-process",
    "filter.lfs.required": "true",
    "lfs.locksverify": "false",
    "lfs.activitytimeout": "600",
}


def write_content(path: Path, size: int, has_edits: bool) -> None:
    """Writes seeded bytes. The edits rewrite or insert 1% of them, at EDIT_COUNT offsets."""
    block_count = -(-size // MIB)
    edited_blocks = random.Random(0).sample(range(block_count), EDIT_COUNT) if has_edits else []
    # Permuting the byte values keeps every block distinct, faster than generating it.
    noise = random.Random(size).randbytes(MIB)
    with open(path, "wb") as file:
        for index in range(block_count):
            block = noise.translate(bytes(random.Random(index).sample(range(256), 256)))
            file.write(block[: size - index * MIB])
            if index in edited_blocks:
                edit = random.Random(-index - 1).randbytes(size // 100 // EDIT_COUNT)
                file.seek(-len(edit) * (edited_blocks.index(index) % 2), os.SEEK_CUR)
                file.write(edit)


def hash_file(path: Path) -> str:
    with open(path, "rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def read_anonymous_bytes(pid: int, includes_children: bool) -> int:
    """The resident anonymous memory of a process, or 0 if it has ended."""
    try:
        fields = Path(f"/proc/{pid}/status").read_text().partition("RssAnon:")[2].split()
        children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    except OSError:
        return 0
    own_bytes = int(fields[0]) * 1024 if fields else 0
    counted = children if includes_children else []
    return own_bytes + sum(read_anonymous_bytes(int(child), True) for child in counted)


def count_stored_bytes(directory: Path) -> int:
    return sum(path.stat().st_size for path in directory.glob("voter1/**/*.segment"))


@contextlib.contextmanager
def run_weir_cluster(options: argparse.Namespace, directory: Path) -> Iterator[dict[str, Any]]:
    command = [options.bin / "weir-server", "dev-cluster", "--dir", directory, "--no-auth"]
    with run_server([*command, "--repo", "bench"], directory / "cluster.json"):
        nodes = json.loads((directory / "cluster.json").read_text())["nodes"]
        yield {"url": f"{nodes[0]['url']}/bench.git", "pids": [node["pid"] for node in nodes]}


@contextlib.contextmanager
def run_git_peer(options: argparse.Namespace, directory: Path) -> Iterator[dict[str, Any]]:
    empty = directory.with_name("empty.git")
    subprocess.check_call([options.git, "init", "-q", "--bare", "-b", "main", empty])
    # The pushed pack is kept as it is, so that it is served with no recompression.
    subprocess.check_call([options.git, "-C", empty, "config", "receive.unpackLimit", "1"])
    command = [GIT_PEER, "serve", empty, directory, "--git", options.git]
    with run_server(command, directory / "cluster.json"):
        (node,) = json.loads((directory / "cluster.json").read_text())["nodes"]
        yield {"url": f"{node['url']}/bench.git", "pids": []}


@contextlib.contextmanager
def run_gitea(options: argparse.Namespace, directory: Path) -> Iterator[dict[str, Any]]:
    directory.mkdir()
    port, password = find_free_port(), os.urandom(8).hex()
    config = write_template("gitea.ini", directory, {"DIRECTORY": directory, "PORT": port})
    for path in (directory.parent, directory, config):
        path.chmod(0o777)
    command = [options.gitea, "--config", config, "--work-path", directory]
    settings: dict[str, Any] = {
        "user": UNPRIVILEGED_USER,
        "env": {"PATH": os.defpath, "HOME": directory},
        "stdout": subprocess.DEVNULL,
    }
    account = ["--username", "bench", "--password", password, "--email", "bench@example.com"]
    subprocess.check_call([*command, "migrate"], **settings)
    subprocess.check_call([*command, "admin", "user", "create", *account], **settings)
    with subprocess.Popen([*command, "web"], **settings) as process:
        try:
            probe = ["curl", "-sfo", os.devnull, "--retry", "30", "--retry-connrefused"]
            subprocess.check_call([*probe, f"http://127.0.0.1:{port}/api/healthz"])
            url = f"http://bench:{password}@127.0.0.1:{port}/bench/bench.git"
            yield {"url": url, "pids": [process.pid]}
        finally:
            process.terminate()


SERVERS = {
    "weir": run_weir_cluster,
    "git-on-weir": run_weir_cluster,
    "git": run_git_peer,
    "lfs": run_gitea,
}


class Run:
    """The client's steps against one running server."""

    def __init__(self, options: argparse.Namespace, side: str, server: dict[str, Any]) -> None:
        self.git = options.git
        self.program = options.bin / "weir" if side == "weir" else options.git
        self.side = side
        self.server = server
        self.steps: dict[str, dict[str, float]] = {}
        self.environment = {"PATH": os.environ["PATH"], "GIT_CONFIG_COUNT": str(len(GIT_SETTINGS))}
        for index, (key, value) in enumerate(GIT_SETTINGS.items()):
            self.environment |= {f"GIT_CONFIG_KEY_{index}": key, f"GIT_CONFIG_VALUE_{index}": value}

    def run_git(self, directory: Path, *arguments: Any) -> None:
        settings: dict[str, Any] = {"cwd": directory, "env": self.environment}
        subprocess.run([self.git, *arguments], capture_output=True, check=True, **settings)

    def measure(self, name: str, directory: Path, *arguments: Any) -> None:
        command = [self.program, *arguments, *(["--json"] if self.side == "weir" else [])]
        step = self.steps[name] = {"client_memory_bytes": 0, "server_memory_bytes": 0}
        is_finished = threading.Event()
        start = time.monotonic()
        pipes: dict[str, Any] = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        process = subprocess.Popen(command, cwd=directory, env=self.environment, **pipes)

        def sample_memory() -> None:
            while not is_finished.wait(SAMPLE_INTERVAL_SECONDS):
                samples = [("client", read_anonymous_bytes(process.pid, True))]
                samples += [("server", read_anonymous_bytes(p, False)) for p in self.server["pids"]]
                for role, size in samples:
                    step[f"{role}_memory_bytes"] = max(step[f"{role}_memory_bytes"], size)

        threading.Thread(target=sample_memory, daemon=True).start()
        output, errors = process.communicate()
        step["seconds"] = round(time.monotonic() - start, 2)
        is_finished.set()
        if process.returncode != 0:
            raise SystemExit(f"{command} failed: {errors.decode()}")
        if self.side == "weir" and (transfer := json.loads(output).get("transfer")):
            step["network_bytes"] = transfer["sent_bytes"] + transfer["received_bytes"]

    def create_author(self, author: Path) -> None:
        self.run_git(author.parent, "init", author)
        self.run_git(author, "remote", "add", "origin", self.server["url"])
        if self.side == "lfs":
            self.run_git(author, "lfs", "update")
            self.run_git(author, "lfs", "track", FILE_NAME)
            self.run_git(author, "add", ".gitattributes")
        self.run_git(author, "commit", "--allow-empty", "-m", "Start")
        self.run_git(author, "push", "origin", "main")

    def transfer_version(self, work: Path, size: int, has_edits: bool, is_last: bool) -> None:
        author, reader, prefix = work / "author", work / "reader", "edit_" if has_edits else ""
        write_content(author / FILE_NAME, size, has_edits)
        expected_hash = hash_file(author / FILE_NAME)
        self.measure(prefix + "add", author, "add", FILE_NAME)
        self.run_git(author, "commit", "-m", "Change the file")
        (author / FILE_NAME).unlink()
        self.measure(prefix + "push", author, "push", "origin", "main")
        if is_last:
            shutil.rmtree(author)
        if has_edits:
            self.measure("edit_sync", reader, "sync" if self.side == "weir" else "pull")
        else:
            self.measure("clone", work, "clone", self.server["url"], reader)
        if hash_file(reader / FILE_NAME) != expected_hash:
            raise SystemExit(f"{self.side} checked out wrong content for size {size}")


def measure_disk(options: argparse.Namespace, size: int) -> dict[str, Any]:
    """Direct I/O spares the page cache's cost, which a push does pay."""
    block = mmap.mmap(-1, DISK_BLOCK_BYTES)
    block.write(os.urandom(DISK_BLOCK_BYTES))

    def write_copy(_: int) -> float:
        flags = os.O_TMPFILE | os.O_WRONLY | os.O_DIRECT
        with open(os.open(options.server_dir, flags), "wb", buffering=0) as file:
            for _ in range(0, size, DISK_BLOCK_BYTES):
                file.write(block)
            os.fsync(file.fileno())
            return time.monotonic()

    start = time.monotonic()
    with ThreadPoolExecutor(VOTER_COUNT) as pool:
        seconds = max(pool.map(write_copy, range(VOTER_COUNT))) - start
    return {"side": "disk", "size": size, "push": {"seconds": round(seconds, 2)}}


def print_table(results: list[dict[str, Any]]) -> None:
    samples: dict[tuple[int, str, str], list[dict[str, float]]] = {}
    for result in results:
        for name, step in result.items():
            if isinstance(step, dict):
                samples.setdefault((result["size"], name, result["side"]), []).append(step)
    lines = ["| Size | Step | Side | Seconds (range) | Highest values, MB |", "|---" * 5 + "|"]
    for (size, name, side), steps in sorted(samples.items()):
        seconds = [step["seconds"] for step in steps]
        times = f"{statistics.median(seconds):.2f} ({min(seconds)}-{max(seconds)})"
        peaks = ", ".join(
            f"{field.removesuffix('_bytes')} {max(step[field] for step in steps) / 1e6:.1f}"
            for field in steps[0]
            if field != "seconds"
        )
        lines.append(f"| {size} | {name} | {side} | {times} | {peaks} |")
    print("\n".join(lines), file=sys.stderr)


def run_side(options: argparse.Namespace, side: str, size: int) -> dict[str, Any]:
    if side == "disk":
        return measure_disk(options, size)
    with contextlib.ExitStack() as stack:
        work = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.work_dir)))
        parent = stack.enter_context(tempfile.TemporaryDirectory(dir=options.server_dir))
        server_directory = Path(parent) / "server"
        run = Run(options, side, stack.enter_context(SERVERS[side](options, server_directory)))
        run.create_author(work / "author")
        run.transfer_version(work, size, has_edits=False, is_last=not options.edit)
        if options.edit:
            stored_bytes = count_stored_bytes(server_directory)
            run.transfer_version(work, size, has_edits=True, is_last=True)
            if stored_bytes > 0:
                added_bytes = count_stored_bytes(server_directory) - stored_bytes
                run.steps["edit_push"]["stored_bytes"] = added_bytes
    return {"side": side, "size": size, **run.steps}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sizes", type=int, nargs="+", default=[4 * 10**9], help="in bytes")
    parser.add_argument("--sides", nargs="+", choices=[*SERVERS, "disk"], default=["weir", "git"])
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--edit", action="store_true", help="then change 1%% of the file")
    parser.add_argument("--git", default="git", help="see scripts/install-newest-git")
    parser.add_argument("--gitea", default="gitea", help="the LFS server")
    parser.add_argument("--bin", type=Path, default=BENCH_DIRECTORY.parent / "build" / "bin")
    parser.add_argument("--work-dir", type=Path, help="needs 2 times the size; 5 with --edit")
    parser.add_argument(
        "--server-dir", type=Path, default=tempfile.gettempdir(), help="needs 3 times the size"
    )
    options = parser.parse_args()
    results = []
    for size in options.sizes:
        for _ in range(options.runs):
            for side in options.sides:
                results.append(run_side(options, side, size))
                print(json.dumps(results[-1]), flush=True)
    print_table(results)


if __name__ == "__main__":
    main()
