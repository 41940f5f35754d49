"""The machine of a fleet that simulates developers: all watch a branch, and some push."""

import contextlib
import http.client
import itertools
import random
import re
import signal
import ssl
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from commands.fleet.machine import RETRY_INTERVAL_SECONDS, Connection, Record, SourceMachine
from harness.programs import BenchmarkError, Programs, check_equal
from harness.servers import encode_packets
from harness.watchers import Credentials, get_watched_ref, run_watchers
from support.packs import ZERO_ID, GitObject, encode_pack, encode_push, make_commit

PUSHES_PER_SECOND = 200_000 / 86_400  # The peak: ten times the studio's daily mean.
MAIN_PUSH_INTERVAL = 10  # Every tenth push moves main, and so wakes a quarter of the watchers.
MAX_CONCURRENT_PUSH_COUNT = 64
FILE_BYTES = 1000
FILE_NAME = b"~note"  # It sorts last in the root tree.
PUSH_TIMEOUT_SECONDS = 60


class DeveloperMachine(SourceMachine):
    def run_watch(self) -> Record:
        """Runs for `load_seconds`, or until SIGINT or SIGTERM."""
        self.create_source()
        self.create_token()
        self.tls = ssl.create_default_context(cafile=self.plan.get_ca_file(self.scenario.side))
        headers = {"Authorization": f"Bearer {self.token_file.read_text()}"}
        base = self.plan.bases[0]
        self.root_tree = Programs(self.git).run_git(self.source, "cat-file", "tree", base)
        self.tips: dict[str, str] = {}
        self.ref_locks: dict[str, threading.Lock] = {}
        self.wait_for_branch(0, base, RETRY_INTERVAL_SECONDS)
        urls = [self.get_url(index) for index in range(len(self.plan.servers))]
        is_stopped, futures, disconnection_times = threading.Event(), [], list[float]()
        with (
            run_watchers(urls, self.scenario.watchers, Credentials(self.tls, headers)) as groups,
            ThreadPoolExecutor(MAX_CONCURRENT_PUSH_COUNT) as pool,
        ):
            for number in (signal.SIGINT, signal.SIGTERM):
                signal.signal(number, lambda *_: is_stopped.set())
            deadline = time.time() + self.scenario.load_seconds
            for index in itertools.count():
                if is_stopped.wait(random.expovariate(PUSHES_PER_SECOND)) or time.time() > deadline:
                    break
                futures.append(pool.submit(self.time_push, index))
                count = sum(group.disconnection_count.value for group in groups)
                disconnection_times += [time.time()] * (count - len(disconnection_times))
        samples = {"developer_push": [future.result() for future in futures]}
        return {"samples": samples, "disconnection_times": disconnection_times}

    def time_push(self, index: int) -> tuple[float, float]:
        """Returns the start and the duration, which is infinite if the push failed."""
        is_main = index % MAIN_PUSH_INTERVAL == 0
        ref = get_watched_ref(0 if is_main else (4 * index + 1) % max(self.scenario.watchers, 4))
        server = self.plan.servers[index % len(self.plan.servers)]
        connection = Connection(server, context=self.tls, timeout=PUSH_TIMEOUT_SECONDS)
        with self.ref_locks.setdefault(ref, threading.Lock()), contextlib.closing(connection):
            start_time = time.time()
            try:
                self.push_file(connection, ref)
            except (BenchmarkError, OSError, http.client.HTTPException):
                return start_time, float("inf")
            return start_time, time.time() - start_time

    def push_file(self, connection: Connection, ref: str) -> None:
        """Lists only `ref`, and so avoids the advertisement that stock Git would download."""
        body = encode_packets("command=ls-refs") + b"0001" + encode_packets(f"ref-prefix {ref}")
        listing = self.call_service(connection, "git-upload-pack", body + b"0000").decode()
        old_id = [*re.findall(f"([0-9a-f]{{40}}) {ref}\n", listing), ZERO_ID][0]
        blob = GitObject("blob", random.randbytes(FILE_BYTES))
        entry = b"100644 %s\0%s" % (FILE_NAME, bytes.fromhex(blob.id))
        tree = GitObject("tree", self.root_tree + entry)
        commit = make_commit(tree, self.tips.get(ref, self.plan.bases[0]))
        body = encode_push([(old_id, commit.id, ref)], encode_pack([commit, tree, blob]))
        report = self.call_service(connection, "git-receive-pack", body)
        check_equal(f"status of {ref} in {report!r}", f"ok {ref}".encode() in report, True)
        self.tips[ref] = commit.id
