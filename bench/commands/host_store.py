"""Measures the disk space and the downloads of workspaces that share a host store.

`versions` follows ten 1% edits of one large file, and reads each. `merge` syncs ten workspaces to
the last commit of --source at once. Space is that of the Git directories and the store together.
`mix` starts real and virtual clones of ten nearby commits at once, and each mount runs a job.
"""

import argparse
import contextlib
import json
import os
import random
import shutil
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Iterator

from commands.large_files import hash_file
from harness.context import Context
from harness.programs import Programs, check_equal
from harness.servers import WeirCluster

EDIT_COUNT = 10
WORKSPACE_COUNT = 10
BLOCK_BYTES = 1 << 20


class Host:
    def __init__(self, git: str, directory: Path) -> None:
        self.directory = directory
        directory.mkdir()
        variables = {"XDG_CACHE_HOME": f"{directory}/cache", "XDG_STATE_HOME": f"{directory}/state"}
        self.programs = Programs(git, {"maintenance.autoDetach": "false"}, **variables)
        self.workspaces: list[Path] = []

    @contextlib.contextmanager
    def clone(self, url: str, *options: str) -> Iterator[Path]:
        workspace = self.directory / f"workspace-{len(self.workspaces)}"
        self.workspaces.append(workspace)
        self.programs.run_weir(self.directory, "clone", url, workspace, *options)
        try:
            yield workspace
        finally:
            if "--virtual" in options:
                self.programs.run_weir(self.directory, "unmount", workspace)
                self.programs.run_weir(self.directory, "daemon", "stop")

    def count_stored_bytes(self) -> int:
        names = [self.programs.run_git(path, "rev-parse", "--git-dir") for path in self.workspaces]
        paths = [path / name.decode().strip() for path, name in zip(self.workspaces, names)]
        total = self.programs.run("du", "--bytes", "-sc", self.directory / "cache", *paths)
        return int(total.splitlines()[-1].split()[0])


def measure_versions(context: Context, server: WeirCluster, directory: Path) -> None:
    size, generator = context.options.size, random.Random(1)
    hosts = {side: Host(context.programs.git, directory / side) for side in ("real", "virtual")}
    hosts["author"] = author = Host(context.programs.git, directory / "author")
    url = server.get_url(server.cluster.create_repository())
    with contextlib.ExitStack() as stack:
        art = stack.enter_context(author.clone(url)) / "art"
        with open(art, "wb") as file:
            for start in range(0, size, BLOCK_BYTES):
                file.write(generator.randbytes(min(BLOCK_BYTES, size - start)))
        for index in range(EDIT_COUNT + 1):
            with open(art, "r+b") as file:
                file.seek(generator.randrange(size - size // 100))
                file.write(generator.randbytes(size // 100))
            author.programs.run_weir(art.parent, "add", art)
            author.programs.run_git(art.parent, "commit", "-m", "Edit")
            author.programs.run_weir(art.parent, "push")
            if index == 0:
                stack.enter_context(hosts["real"].clone(url))
                stack.enter_context(hosts["virtual"].clone(url, "--virtual"))
            for host in (hosts["real"], hosts["virtual"]):
                host.programs.run_weir(host.workspaces[0], "sync")
                check_equal("content", hash_file(host.workspaces[0] / "art"), hash_file(art))
        for side, host in hosts.items():
            metrics = {"stored_per_file_size": host.count_stored_bytes() / size}
            context.results.add_sample("versions", side, metrics)


def measure_merge(context: Context, server: WeirCluster, directory: Path, count: int) -> None:
    host = Host(context.programs.git, directory / "host")
    url = server.get_url(server.cluster.create_repository())
    host.programs.run_git(context.options.source, "push", url, "HEAD^:refs/heads/main")
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(count) as pool:
        workspaces = [stack.enter_context(host.clone(url)) for _ in range(count)]
        host.programs.run_git(context.options.source, "push", url, "HEAD:refs/heads/main")
        start_bytes, start_time = host.count_stored_bytes(), time.monotonic()
        outputs = pool.map(lambda path: host.programs.run_weir(path, "--json", "sync"), workspaces)
        metrics = {
            "received_bytes": sum(json.loads(out)["transfer"]["received_bytes"] for out in outputs),
            "wall_seconds": time.monotonic() - start_time,
            "added_bytes": host.count_stored_bytes() - start_bytes,
        }
        list(pool.map(lambda path: host.programs.run_weir(path, "verify", "--clean"), workspaces))
    context.results.add_sample("merge", f"{count} workspaces", metrics)


def measure_mix(context: Context, server: WeirCluster, directory: Path) -> None:
    """A job reads a tenth of the directories, the same as one other job. The distinct content is
    what one workspace downloads that runs all the jobs in turn."""
    source, url = context.options.source, server.get_url(server.cluster.create_repository())
    context.programs.run_git(source, "push", url, "HEAD^:refs/heads/main")
    command = ["rev-list", "--first-parent", f"-{WORKSPACE_COUNT}", "HEAD^"]
    commits = context.programs.run_git(source, *command).decode().split()

    def list_job_paths(index: int) -> list[str]:
        names = context.programs.run_git(source, "ls-tree", "-rz", "--name-only", commits[index])
        return [
            path
            for path in map(os.fsdecode, names.split(b"\0")[:-1])
            if zlib.crc32(f"{index // 2} {os.path.dirname(path)}".encode()) % 10 == 0
        ]

    jobs = list(map(list_job_paths, range(WORKSPACE_COUNT)))

    def measure_bytes(real_count: int, workspace_count: int) -> float:
        host, start_bytes = Host(context.programs.git, directory / "host"), server.read_sent_bytes()

        def run_job(index: int) -> None:
            options = ["--depth=1", "--revision", commits[index]]
            options += ["--virtual"] * (index >= real_count)
            workspace = host.directory / str(index % workspace_count)
            if index < workspace_count:
                host.programs.run_weir(host.directory, "clone", url, workspace, *options)
            else:
                host.programs.run_weir(workspace, "sync", commits[index])
            for path in jobs[index] if index >= real_count else []:
                (workspace / path).read_bytes()

        try:
            with ThreadPoolExecutor(workspace_count) as pool:
                list(pool.map(run_job, range(WORKSPACE_COUNT)))
        finally:
            host.programs.run_weir(host.directory, "daemon", "stop")
            shutil.rmtree(host.directory)
        server.wait_for_accounting()
        return server.read_sent_bytes() - start_bytes

    for count in context.options.real_counts:
        metrics = {"distinct_bytes": measure_bytes(count, 1)}
        metrics["received_bytes"] = measure_bytes(count, WORKSPACE_COUNT)
        context.results.add_sample("mix", f"{count} real", metrics)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--size", type=int, default=458 << 20, help="of the large file")
    parser.add_argument("--source", type=Path, help="a bare repository; for `merge` and `mix`")
    parser.add_argument("--real-counts", type=int, nargs="+", default=[0, 1, 5], help="of `mix`")
    parser.add_argument("--cases", nargs="+", default=["versions", "merge", "mix"])


def run_benchmark(context: Context) -> None:
    for _ in range(context.options.runs):
        with context.make_server_directory() as path, WeirCluster(path, voters=1) as server:
            cases = context.options.cases if context.options.source else ["versions"]
            for name, measure in (("versions", measure_versions), ("mix", measure_mix)):
                with context.make_work_directory() as directory:
                    if name in cases:
                        measure(context, server, directory)
            for count in (1, WORKSPACE_COUNT) if "merge" in cases else ():
                with context.make_work_directory() as directory:
                    measure_merge(context, server, directory, count)
