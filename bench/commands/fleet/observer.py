"""The machine of a fleet that pushes and reads during a storm, and runs no agent or server."""

import hashlib
import random
import threading
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from typing import Callable

from commands.fleet.machine import POLL_INTERVAL_SECONDS, Connection, Record, SourceMachine
from commands.fleet.plan import BRANCH, ExpectedFile, list_cone_files
from harness.programs import BenchmarkError, Programs, check_equal
from harness.servers import REPOSITORY_NAME

PUSH_INTERVAL_SECONDS = 0.25
READ_INTERVAL_SECONDS = 0.02
# The time of a larger response is that of its bytes.
MAX_TIMED_RESPONSE_BYTES = 64 << 10
HEADER = b"\1\1"


def skip_varint(data: bytes) -> bytes:
    return data[1 + next(index for index, byte in enumerate(data) if byte < 128):]


def verify_record(response: bytes, object_id: bytes) -> None:
    """The record has a kind, the id, a length, and a pack entry with a header of its own."""
    prefix = HEADER + b"\0" + object_id
    check_equal("start of a record", response[: len(prefix)], prefix)
    content = zlib.decompress(skip_varint(skip_varint(response[len(prefix):])))
    check_equal("blob", hashlib.sha1(b"blob %d\0" % len(content) + content).digest(), object_id)


class ObserverMachine(SourceMachine):
    def run_prepare(self) -> None:
        self.create_source()
        self.create_token()

    def list_files(self) -> list[ExpectedFile]:
        if not self.plan.is_large:
            return self.plan.target_files
        directories = max(self.plan.profiles.values(), key=len)
        return list_cone_files(Programs(self.git), self.source, self.plan.target, directories)

    def run_storm(self) -> Record:
        """Times operations on every server, from the merge until the agents have synced."""
        self.blob_ids = [file.object_id for file in self.list_files() if file.mode == "100644"]
        self.is_finished = threading.Event()
        self.wait_for_branch(0, self.plan.bases[0], POLL_INTERVAL_SECONDS)
        loads: dict[str, Callable[[int], list[tuple[float, float]]]] = {
            "small_push": self.time_pushes,
            "ref_read": lambda server: self.time_reads(server, self.read_ref),
        }
        if not self.is_peer:
            loads["blob_read"] = lambda server: self.time_reads(server, self.read_blob)
        servers = set(range(len(self.plan.servers))) - {self.scenario.fault_server}
        with ThreadPoolExecutor(len(loads) * len(servers)) as pool:
            futures = {name: [pool.submit(loads[name], s) for s in servers] for name in loads}
            try:
                self.wait_for_branch(min(servers), self.plan.target, POLL_INTERVAL_SECONDS)
                self.wait_for_stage("synced", time.time() + self.scenario.load_seconds)
            finally:
                self.is_finished.set()
        return {"samples": {n: [s for f in futures[n] for s in f.result()] for n in futures}}

    def time_pushes(self, server_index: int) -> list[tuple[float, float]]:
        """Returns the start and the duration of each push, which is infinite if it failed."""
        programs, commit, samples = Programs(self.git), self.plan.bases[0], []
        while not self.is_finished.wait(PUSH_INTERVAL_SECONDS):
            message = f"{server_index} {time.time()}"
            arguments = ["commit-tree", "-m", message, "-p", commit, f"{commit}^{{tree}}"]
            commit = programs.run_git(self.source, *arguments).decode().strip()
            start_time = time.time()
            try:
                self.push_commit(server_index, commit, f"load/{self.plan.target}/{server_index}")
                samples.append((start_time, time.time() - start_time))
            except BenchmarkError:
                samples.append((start_time, float("inf")))
        return samples

    def time_reads(
        self, server_index: int, read: Callable[[Connection], bool]
    ) -> list[tuple[float, float]]:
        """Reads on one open connection. `read` returns whether its time counts."""
        samples = []

        def time_read(connection: Connection) -> bool:
            start_time = time.time()
            try:
                is_timed = read(connection)
            except OSError:
                samples.append((start_time, float("inf")))
                raise
            if is_timed:
                samples.append((start_time, time.time() - start_time))
            return self.is_finished.is_set()

        self.retry_on_servers(server_index, READ_INTERVAL_SECONDS, time_read)
        return samples

    def read_ref(self, connection: Connection) -> bool:
        check_equal("ref count", len(self.list_ref_values(connection, f"refs/heads/{BRANCH}")), 1)
        return True

    def read_blob(self, connection: Connection) -> bool:
        object_id = bytes.fromhex(random.choice(self.blob_ids))
        headers = {"Authorization": f"Bearer {self.token_file.read_text()}"}
        body = HEADER + b"\1" + object_id + b"\0"
        connection.request("POST", f"/{REPOSITORY_NAME}.git/weir/v1/objects", body, headers)
        response = connection.getresponse().read()
        # Some blobs are too large for a record, and those of the merge are unknown until its push.
        is_absent = response.startswith((HEADER + b"\1", HEADER + b"\3"))
        if is_absent or len(response) > MAX_TIMED_RESPONSE_BYTES:
            return False
        verify_record(response, object_id)
        return True
