"""Times virtual workspaces against real ones: a huge tree, a build, large files and a long life.

The benchmark `fleet --virtual-percent` times the checkout storm. Clients get `--client-cores`, and
use TLS.
"""

import argparse
import contextlib
import hashlib
import itertools
import json
import os
import random
import shutil
import time
import zlib
from pathlib import Path
from typing import Any, Callable, Iterator

from commands.large_files import hash_file, write_content
from harness.context import Context
from harness.programs import Programs, check_equal
from harness.servers import WeirCluster, read_process_cpu_seconds
from support.programs import PROJECT_ROOT

MIB = 1 << 20
EDIT_COUNT = 10
LARGE_FILE_COUNT = 100
LARGE_FILE_BYTES = 16 * MIB
BLOCK_BYTES = 128 << 10
STATES = ("remote", "hydrated")
LONG_LIFE_FILE_COUNT = 20_000
SIDES: dict[str, list[str]] = {"real": [], "virtual": ["--virtual"]}
COMMIT_HEADER = "commit refs/heads/main\ncommitter B <b@example.com> 1700000000 +0000\ndata 0\n"
# The background fetch of sizes ends within this time, and Git stops distrusting fresh files.
IDLE_SECONDS = 5


def measure_seconds(operation: Callable[[], object]) -> float:
    start_time = time.monotonic()
    operation()
    return time.monotonic() - start_time


class Client:
    """One workspace, with a daemon and a host store of its own."""

    def __init__(self, context: Context, directory: Path, programs: Programs, side: str) -> None:
        self.context, self.directory, self.programs, self.side = context, directory, programs, side
        self.path = directory / "workspace"

    def clone(self, url: str, *options: str) -> None:
        self.programs.run_weir(self.directory, "clone", url, self.path, *SIDES[self.side], *options)

    def run_git(self, *arguments: Any) -> str:
        return self.programs.run_git(self.path, *arguments).decode()

    def sync(self, *arguments: str) -> None:
        self.programs.run_weir(self.path, "sync", *arguments)

    def record(self, case: str, operation: Callable[[], object]) -> None:
        self.context.results.add_sample(case, self.side, {"seconds": measure_seconds(operation)})

    def find_mount_pid(self) -> int:
        status = json.loads(self.programs.run_weir(self.directory, "--json", "daemon", "status"))
        return int(status["mounts"][0]["pid"])

    def read_mount_memory(self, field: str) -> float:
        text = Path(f"/proc/{self.find_mount_pid()}/status").read_text()
        return int(text.partition(f"{field}:")[2].split()[0]) * 1024

    def record_memory(self, case: str) -> None:
        """Adds the peak resident memory of the daemon and the mount, mapped files included."""
        status = json.loads(self.programs.run_weir(self.directory, "--json", "daemon", "status"))
        pids = [status["pid"], *(mount["pid"] for mount in status["mounts"])]
        texts = [Path(f"/proc/{pid}/status").read_text() for pid in pids]
        kibibytes = sum(int(text.partition("VmHWM:")[2].split()[0]) for text in texts)
        self.context.results.add_sample(case, self.side, {"daemon_peak_bytes": kibibytes * 1024})


@contextlib.contextmanager
def create_client(context: Context, side: str) -> Iterator[Client]:
    all_cores = os.sched_getaffinity(0)
    with context.make_host() as (directory, programs):
        programs.environment = context.programs.environment | programs.environment
        os.sched_setaffinity(0, sorted(all_cores)[: context.options.client_cores])
        try:
            yield Client(context, directory, programs, side)
        finally:
            os.sched_setaffinity(0, all_cores)


def format_path(index: int) -> str:
    directories = f"area_{index // 50000}/module_{index // 1000 % 50}/part_{index // 25 % 40}"
    return f"{directories}/source_file_{index % 25}.cpp"


def generate_wide_history(file_count: int, commit_count: int, change_count: int) -> Iterator[str]:
    """Yields a fast-import stream: empty commits, one with every file, and then small edits."""
    generator = random.Random(1)
    yield COMMIT_HEADER * commit_count
    for index in range(file_count):
        yield f"M 100644 inline {format_path(index)}\ndata <<END\nfile {index}\nEND\n"
    for change in range(change_count):
        yield COMMIT_HEADER
        for index in generator.sample(range(file_count), EDIT_COUNT):
            yield f"M 100644 inline {format_path(index)}\ndata <<END\n{index} {change}\nEND\n"


def measure_wide_tree(context: Context, server: WeirCluster, directory: Path) -> None:
    options, source, url = context.options, directory / "wide.git", server.get_url("wide")
    change_count = 3 * options.runs
    stream = generate_wide_history(options.files, options.commits, change_count)
    context.programs.import_history(source, "".join(stream))
    server.cluster.create_repository("wide")
    pushed_counts = iter(range(change_count, -1, -1))

    def push_next_commit() -> None:
        context.programs.run_git(source, "push", url, f"main~{next(pushed_counts)}:refs/heads/main")

    push_next_commit()
    for _ in range(options.runs):
        server.wait_until_idle()
        with create_client(context, "virtual") as client:

            def check_status(expected: str = "") -> None:
                check_equal("status", client.run_git("status", "--porcelain"), expected)

            def clone_and_read() -> None:
                client.clone(url, "--depth=1")
                (client.path / format_path(options.files // 2)).read_bytes()

            client.record("shallow clone and first read", clone_and_read)
            time.sleep(IDLE_SECONDS)
            push_next_commit()
            client.record("10-file sync", client.sync)
            client.record("git status after a sync", check_status)
            client.record("git status", check_status)
            push_next_commit()
            client.record("10-file sync after git status", client.sync)
            client.record_memory("sync and status")
            (client.path / format_path(0)).write_text("edit")
            check_status(f" M {format_path(0)}\n")
            client.record("git commit -a", lambda: client.run_git("commit", "-am", "Edit"))
            client.record_memory("commit")
            client.run_git("reset", "--soft", "HEAD~")
            push_next_commit()
            client.record("10-file sync after git wrote the index", client.sync)
            staged_status = f"M  {format_path(0)}\n"
            check_status(staged_status)
            client.run_git("add", "--update")
            client.programs.run_weir(client.directory, "unmount", client.path)
            client.programs.run_weir(client.directory, "mount", client.path)
            client.record("git status after a mount", lambda: check_status(staged_status))


def measure_build(context: Context, server: WeirCluster, directory: Path) -> None:
    """Builds Weir's own last commit, and again after a change of one header."""
    programs, source, url = context.programs, directory / "weir", server.get_url("weir")
    shutil.copytree(PROJECT_ROOT, source, ignore=shutil.ignore_patterns(".git", "build*"))
    server.cluster.create_repository("weir")
    programs.run_git(source, "init")
    for line in ("", "// A change.\n"):
        with open(source / "src/util/suggestion.h", "a") as file:
            file.write(line)
        programs.run_git(source, "add", "--all")
        programs.run_git(source, "commit", "-m", "Change")
    programs.run_git(source, "push", url, "main")
    first = programs.run_git(source, "rev-parse", "main~").decode().strip()
    rebuilt_targets = set()
    for side in [*SIDES] * context.options.runs:
        with create_client(context, side) as client:
            output = ["--output-directory=build"] if side == "virtual" else []
            client.clone(url, "--revision", first, *output)

            def build() -> tuple[str, ...]:
                command = ["ninja", "-C", client.path / "build", *context.options.targets]
                lines = client.programs.run(*command, CCACHE_DISABLE="1").decode().splitlines()
                return tuple(sorted(line.split()[-1] for line in lines if "Building" in line))

            def configure_and_build() -> None:
                command = ["cmake", "-GNinja", client.path, "-B", client.path / "build"]
                client.programs.run(*command, CC="clang-19", CXX="clang++-19")
                build()

            client.record("cold build", configure_and_build)
            client.sync("main")
            client.record("build after a sync", lambda: rebuilt_targets.add(build()))
    check_equal("number of distinct sets of rebuilt targets", len(rebuilt_targets), 1)


def measure_large_file(context: Context, server: WeirCluster, directory: Path) -> None:
    programs, source, url = context.programs, directory / "large", server.get_url("large")
    server.cluster.create_repository("large")
    programs.run_weir(directory, "clone", url, source)
    write_content(source / "art.bin", context.options.size, has_edits=False)
    expected_hash = hash_file(source / "art.bin")
    programs.run_weir(source, "add", "art.bin")
    programs.run_git(source, "commit", "-m", "Add")
    programs.run_weir(source, "push", "origin", "main")
    shutil.rmtree(source)
    for side in [*SIDES] * context.options.runs:
        server.wait_until_idle()
        with create_client(context, side) as client:
            path = client.path / "art.bin"

            def read_file(size: int) -> None:
                with open(path, "rb", buffering=0) as file:
                    buffer = bytearray(MIB)
                    while file.tell() < size and file.readinto(buffer):
                        pass

            if side == "real":
                client.record("whole file", lambda: client.clone(url))
            else:
                client.clone(url)
                client.record("first megabyte", lambda: read_file(MIB))
                client.record("whole file", lambda: read_file(context.options.size))
            with open(path, "rb") as file:
                check_equal("hash", hashlib.file_digest(file, "sha256").hexdigest(), expected_hash)


def measure_many_large_files(context: Context, server: WeirCluster, directory: Path) -> None:
    """Reads the files one after another, and in turn, as a linker or an archiver does."""
    programs, source, url = context.programs, directory / "many", server.get_url("many")
    server.cluster.create_repository("many")
    programs.run_weir(directory, "clone", url, source)
    expected_checksums = {}
    for index in range(LARGE_FILE_COUNT):
        content = random.Random(index).randbytes(LARGE_FILE_BYTES)
        (source / f"{index}.bin").write_bytes(content)
        expected_checksums[f"{index}.bin"] = zlib.crc32(content)
    programs.run_weir(source, "add", *expected_checksums)
    programs.run_git(source, "commit", "-m", "Add")
    programs.run_weir(source, "push", "origin", "main")
    offsets = range(0, LARGE_FILE_BYTES, BLOCK_BYTES)
    orders = {
        "one after another": [name for name in expected_checksums for _ in offsets],
        "in turn": [name for _ in offsets for name in expected_checksums],
    }
    for _, state, order in itertools.product(range(context.options.runs), STATES, orders):
        with create_client(context, "virtual") as client, contextlib.ExitStack() as stack:
            client.clone(url)
            if state == "hydrated":
                client.programs.run_weir(client.path, "hydrate")
            checksums = dict.fromkeys(expected_checksums, 0)
            paths = {name: client.path / name for name in checksums}
            files = {name: stack.enter_context(open(path, "rb")) for name, path in paths.items()}
            start_bytes, start_time = server.read_sent_bytes(), time.monotonic()
            for name in orders[order]:
                checksums[name] = zlib.crc32(files[name].read(BLOCK_BYTES), checksums[name])
            metrics = {"seconds": time.monotonic() - start_time}
            metrics["cpu_seconds"] = read_process_cpu_seconds(client.find_mount_pid())
            metrics["received_bytes"] = server.read_sent_bytes() - start_bytes
            metrics["peak_bytes"] = client.read_mount_memory("VmHWM")
            check_equal("checksums", checksums, expected_checksums)
            context.results.add_sample(f"large files, {state}", order, metrics)


def measure_long_life(context: Context, server: WeirCluster, directory: Path) -> None:
    """Every file is read at first, and again after each change. A sync crosses one commit."""
    options, source, url = context.options, directory / "long.git", server.get_url("long")
    stream = generate_wide_history(LONG_LIFE_FILE_COUNT, 1, options.syncs)
    context.programs.import_history(source, "".join(stream))
    server.cluster.create_repository("long")
    context.programs.run_git(source, "push", url, "main")
    log = context.programs.run_git(source, "log", "--reverse", "--format=%H", "--name-only")
    lines = log.decode().split()
    del lines[:LONG_LIFE_FILE_COUNT + 1]
    changes = list(zip(*[iter(lines)] * (EDIT_COUNT + 1)))
    with create_client(context, "virtual") as client:
        client.clone(url, "--revision", lines[0], "--depth=1")
        for index in range(LONG_LIFE_FILE_COUNT):
            (client.path / format_path(index)).read_bytes()
        for index, (commit, *paths) in enumerate(changes):
            client.sync(commit)
            for path in paths:
                check_equal("version", (client.path / path).read_text().split()[1], str(index))
            if (index + 1) % (options.syncs // 10) == 0:
                names = ("RssAnon", "RssFile")
                metrics = {f"{name}_bytes": client.read_mount_memory(name) for name in names}
                context.results.add_sample(f"{index + 1:5} syncs", "virtual", metrics)


CASES = {"wide": measure_wide_tree, "build": measure_build, "large": measure_large_file}
CASES |= {"many-large": measure_many_large_files, "long-life": measure_long_life}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--client-cores", type=int, default=2)
    parser.add_argument("--files", type=int, default=2_000_000, help="of the case wide")
    parser.add_argument("--commits", type=int, default=1, help="of the case wide")
    parser.add_argument("--syncs", type=int, default=5000, help="of the case long-life")
    parser.add_argument("--targets", nargs="+", default=["all"], help="of the case build")
    parser.add_argument("--size", type=int, default=4 * 10**9, help="of the case large, in bytes")


def run_benchmark(context: Context) -> None:
    for case in context.options.cases:
        with context.make_server_directory() as path, context.make_work_directory() as directory:
            with WeirCluster(path, voters=1, has_authentication=True) as server:
                token = (path / "admin-token").read_text().strip()
                context.programs.environment |= {
                    "GIT_SSL_CAINFO": str(path / "tls/ca.pem"),
                    "WEIR_TOKEN": token,
                    "GIT_CONFIG_PARAMETERS": f"'http.extraHeader=Authorization: Bearer {token}'",
                }
                CASES[case](context, server, directory)
