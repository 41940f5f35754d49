"""The machine that loads the repository, pushes to it and reads old art."""

import functools
import hashlib
import json
import os
import random
import re
import shlex
import shutil
import ssl
import tempfile
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable

from commands.fleet.machine import Machine, Record
from commands.fleet.plan import BRANCH
from commands.fleet.server import MERGE_DELAY_SECONDS
from commands.full_size.deployment import PEER, TIER, Deployment, call_admin, is_fully_stored
from commands.full_size.deployment import make_machine_arguments
from commands.full_size.history import TIP_REF, History
from commands.full_size.store import create_bucket
from harness.context import Context
from harness.programs import check_equal
from harness.results import compute_percentile
from harness.servers import REPOSITORY_NAME
from support.programs import find_program
from support.waiting import wait_until

TIMEOUT_SECONDS = 3600
PUSH_INTERVAL_SECONDS = 0.5
LARGE_FILE_DIRECTORY = "cinematics"
LARGE_FILE_PATH = f"{LARGE_FILE_DIRECTORY}/opening.mov"
BLOCK_BYTES = 10**7
PARALLEL_TRANSFER_COUNT = 6
BATCH_BLOB_COUNT = 16
READ_COUNT = 200
MIN_ART_BYTES = 200_000


class Author(Machine):
    def __init__(self, context: Context, side: str | None = None) -> None:
        side = side or context.options.side
        super().__init__(*make_machine_arguments(context, side, f"{side}-author"))
        self.context = context
        self.deployment = Deployment.load(context.options.plan)
        self.create_token()

    def wait_until_stored(self) -> None:
        wait_until(lambda: is_fully_stored(self), "every segment is stored", TIMEOUT_SECONDS)

    def run_load(self) -> Record:
        """Streams the generator into the tier's cluster, and then adds the large file."""
        create_bucket(self.context)
        call_admin(self, "object-store", "enable", "--redundant")
        start_time, programs = time.monotonic(), self.make_programs()
        command = [find_program("weir-bench"), "generate", f"--url=https://{self.plan.servers[0]}"]
        summary = json.loads(programs.run(*command, *shlex.split(self.deployment.generator)))
        history = History(self)
        history.read_lines("push", "origin", f"main:{TIP_REF}")
        self.wait_until_stored()
        metrics = {"seconds": time.monotonic() - start_time}
        metrics |= {name: summary[name] for name in ("logical_blob_bytes", "stored_blob_bytes")}
        metrics["large_file_push_seconds"] = self.push_large_file()
        self.wait_until_stored()
        metrics["store_bytes"] = call_admin(self, "status")["object_store"]["size_bytes"]
        return {"metrics": metrics}

    def clone_workspace(self, directory_name: str) -> Path:
        """Replaces the workspace by one with a single directory, and no host store."""
        selection, workspace = self.directory / "selection", self.directory / "workspace"
        selection.write_text(directory_name)
        shutil.rmtree(workspace, ignore_errors=True)
        arguments = ["clone", self.get_url(0), workspace, "--sparse-file", selection]
        self.make_programs().run_weir(self.directory, *arguments)
        return workspace

    def push_large_file(self) -> float:
        workspace, programs = self.clone_workspace(".weir"), self.make_programs()
        (workspace / LARGE_FILE_PATH).parent.mkdir()
        with open(workspace / LARGE_FILE_PATH, "wb") as file:
            for offset in range(0, self.deployment.large_file_bytes, BLOCK_BYTES):
                file.write(os.urandom(min(BLOCK_BYTES, self.deployment.large_file_bytes - offset)))
        programs.run_weir(workspace, "add", "--sparse", LARGE_FILE_PATH)
        programs.run_git(workspace, "commit", "--message=Add a large file")
        start_time = time.monotonic()
        programs.run_weir(workspace, "push")
        seconds = time.monotonic() - start_time
        shutil.rmtree(workspace)
        return seconds

    def run_copy(self) -> None:
        """Gives the peer a history of the bases' trees. It needs disk for all of their files."""
        history, peer = History(Author(self.context, TIER)), Author(self.context, PEER)
        call_admin(peer, "repo", "create", REPOSITORY_NAME)
        peer_history = History(peer)
        bases, commits = history.list_bases()[::-1], list[str]()
        for base in bases:
            parent = [f"-p{commit}" for commit in commits[-1:]]
            commits += history.read_lines("commit-tree", f"{base}^{{tree}}", *parent, "-m", base)

        def push(index: int, refspec: str) -> None:
            index %= len(self.plan.servers)
            arguments = ["rev-list", "--objects", "--missing=print", refspec.split(":")[0]]
            missing = [line[1:] for line in history.read_lines(*arguments) if line[0] == "?"]
            history.fetch_blobs(missing, index)
            arguments = ["push", peer.get_url(index), refspec]
            peer_history.programs.run_git(history.directory, *arguments, GIT_NO_LAZY_FETCH="1")

        rows = [row.split() for row in history.read_lines("ls-tree", "-rd", bases[0])]
        refspecs = [f"{row[2]}:refs/import/{row[2]}" for row in rows if row[3].count("/") == 1]
        with ThreadPoolExecutor(PARALLEL_TRANSFER_COUNT) as pool:
            list(pool.map(push, range(len(refspecs)), refspecs))
        push(0, f"{commits[-1]}:refs/heads/main")
        push(0, f"{commits[-1]}:{TIP_REF}")
        shutil.rmtree(history.directory)
        peer.wait_until_stored()

    def run_read(self) -> Record:
        """Times `weir cat` of art that was replaced long ago, and a clone of the large file."""
        history, programs = History(self), self.make_programs()
        commits = history.read_lines("rev-list", "--first-parent", TIP_REF)

        def list_blobs(commit: str) -> set[str]:
            return set(history.read_lines("ls-tree", "-r", "--object-only", commit))

        ids = sorted(list_blobs(commits[-1]) - list_blobs(commits[len(commits) // 2]))
        ids = random.Random(self.context.options.run).sample(ids, min(len(ids), READ_COUNT))
        metrics: dict[str, float] = {}
        for name in ("first", "second"):
            workspace, samples = self.clone_workspace(".weir"), []
            for blob_id in ids:
                start_time = time.monotonic()
                content = programs.run_weir(workspace, "cat", blob_id)
                if len(content) >= MIN_ART_BYTES:
                    samples.append((time.monotonic() - start_time, len(content)))
                digest = hashlib.sha1(b"blob %d\0" % len(content) + content)
                check_equal("id of the content", digest.hexdigest(), blob_id)
            seconds, sizes = zip(*samples)
            metrics[f"{name}_read_p50_seconds"] = compute_percentile(seconds, 50)
            metrics[f"{name}_read_max_seconds"] = max(seconds)
            metrics[f"{name}_read_bytes_per_second"] = sum(sizes) / sum(seconds)
        metrics |= {"art_files": len(sizes), "art_p50_bytes": compute_percentile(sizes, 50)}
        start_time = time.monotonic()
        workspace = self.clone_workspace(LARGE_FILE_DIRECTORY)
        metrics["large_file_clone_seconds"] = time.monotonic() - start_time
        actual_id = programs.run_git(workspace, "hash-object", LARGE_FILE_PATH).decode().split()
        expected_id = history.read_lines("rev-parse", f"main:{LARGE_FILE_PATH}")
        check_equal("id of the large file", actual_id, expected_id)
        shutil.rmtree(workspace)
        return {"metrics": metrics}

    def run_verify(self) -> Record:
        """Stock Git fetches and hashes this voter's share of all blobs, except the large file."""
        history, start_time = History(self), time.monotonic()
        options = ["--all", "--raw", "--no-abbrev", "--no-renames", "-m", "--format="]
        rows = [row.split(maxsplit=5) for row in history.read_lines("log", *options) if row]
        paths = {row[3]: row[5] for row in rows if row[4] != "D" and row[5] != LARGE_FILE_PATH}
        ids = sorted(paths, key=paths.__getitem__)
        batches = [ids[start:][:BATCH_BLOB_COUNT] for start in range(0, len(ids), BATCH_BLOB_COUNT)]

        def fetch_batch(batch: list[str]) -> int:
            with tempfile.TemporaryDirectory(dir=self.directory) as name:
                run_git = functools.partial(history.programs.run_git, Path(name))
                run_git("init", "--bare")
                run_git("-c", "fetch.unpackLimit=1", "fetch", history.url, *batch)
                sizes = run_git("cat-file", "--batch-check", stdin="\n".join(batch).encode())
                return sum(int(line.split()[2]) for line in sizes.splitlines())

        batches = batches[self.index::len(self.plan.servers)]
        with ThreadPoolExecutor(PARALLEL_TRANSFER_COUNT) as pool:
            size_bytes = sum(pool.map(fetch_batch, batches))
        metrics = {"blobs": sum(map(len, batches)), "blob_bytes": size_bytes}
        return {"metrics": metrics | {"seconds": time.monotonic() - start_time}}

    def rewind_branch(self) -> History:
        history = History(self)
        history.read_lines("push", "--force", "origin", f"{TIP_REF}:refs/heads/{BRANCH}")
        return history

    def push_merge(self, history: History, target: str, wait_for_end: Callable[[], None]) -> Record:
        """Small pushes and one collection after another go on from before it until the end."""
        is_finished = threading.Event()
        start_read_bytes = sum(self.read_metric("read_bytes_total"))
        with ThreadPoolExecutor(2) as pool:
            durations = pool.submit(self.push_small_commits, history, is_finished)
            collection_count = pool.submit(self.collect_garbage, is_finished)
            try:
                time.sleep(MERGE_DELAY_SECONDS)
                start_time = time.time()
                history.read_lines("push", "origin", f"{target}:refs/heads/{BRANCH}")
                push_seconds = time.time() - start_time
                wait_for_end()
            finally:
                is_finished.set()
        metrics = {
            "merge_push_seconds": push_seconds,
            "small_pushes": len(durations.result()),
            "small_push_p99_seconds": compute_percentile(durations.result(), 99),
            "collections": collection_count.result(),
            "store_read_bytes": sum(self.read_metric("read_bytes_total")) - start_read_bytes,
            "max_cached_bytes": max(self.read_metric("cached_bytes")),
        }
        return {"metrics": metrics}

    def read_metric(self, name: str) -> list[float]:
        """Returns each voter's value of weir_object_store_`name`, which is 0 on the peer."""
        tls = ssl.create_default_context(cafile=self.plan.get_ca_file(self.scenario.side))
        headers, values = {"Authorization": f"Bearer {self.token_file.read_text()}"}, []
        for server in self.plan.servers:
            request = urllib.request.Request(f"https://{server}/metrics", headers=headers)
            text = urllib.request.urlopen(request, context=tls).read().decode()
            match = re.search(rf"^weir_object_store_{name} (.*)", text, flags=re.M)
            values.append(float(match[1]) if match else 0)
        return values

    def push_small_commits(self, history: History, is_finished: threading.Event) -> list[float]:
        durations, commit = [], history.list_bases()[0]
        while not is_finished.wait(PUSH_INTERVAL_SECONDS):
            arguments = ["-m", str(time.time()), "-p", commit, f"{commit}^{{tree}}"]
            commit = history.read_lines("commit-tree", *arguments)[0]
            start_time = time.monotonic()
            history.read_lines("push", "--force", "origin", f"{commit}:refs/heads/load")
            durations.append(time.monotonic() - start_time)
        return durations

    def collect_garbage(self, is_finished: threading.Event) -> int:
        count = 0
        while not is_finished.wait(PUSH_INTERVAL_SECONDS):
            call_admin(self, "gc")
            count += 1
        return count
