#!/usr/bin/env python3
"""Measures what `weir clone` costs one node while a branch keeps moving, and the cost of sending.

Its clients request the refs' history plan and every slice, and discard the bytes, so that 50 of
them fit on one machine. The floors send as many bytes of a segment: with sendfile(2), and with
pread(2) and send(2), which a server needs if it checks or encrypts the bytes.
"""

import argparse
import atexit
import http.client
import json
import os
import socket
import statistics
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Iterator
from urllib.parse import urlsplit

from fetch_cost import BUFFER_BYTES, measure_requests, read_process_cpu_seconds

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from support.packs import ZERO_ID, GitObject, encode_pack, make_commit, send_push  # noqa: E402

CONNECTIONS_PER_CLIENT = 4
PUSH_INTERVAL_SECONDS = 0.2
SMALL_PUSH_COUNT = 200
MAX_PLAN_COUNT = 32
BLOCK_BYTES = 512 << 10
MESSAGE_HEADER = b"\x01\x01"  # Version 1, SHA-1.


class BranchPusher:
    """Pushes commits that change one file in the root of the source's tip to a new branch."""

    def __init__(self, url: str, source: Path) -> None:
        command = ["git", "--git-dir", str(source)]
        self.url, self.ref, self.old_id = url, f"refs/heads/moving-{time.time_ns()}", ZERO_ID
        self.tip = subprocess.check_output([*command, "rev-parse", "HEAD"], text=True).strip()
        self.root = subprocess.check_output([*command, "cat-file", "tree", "HEAD^{tree}"])

    def push_commit(self) -> None:
        blob = GitObject("blob", f"{self.ref} {self.tip}".encode())
        tree = GitObject("tree", self.root + b"100644 ~last\0" + bytes.fromhex(blob.id))
        commit = make_commit(tree, self.tip)
        update = (self.old_id, commit.id, self.ref)
        report = send_push(self.url, [update], encode_pack([commit, tree, blob]))
        if report != ["unpack ok", f"ok {self.ref}"]:
            raise RuntimeError(f"the push to {self.ref} failed: {report}")
        self.old_id = self.tip = commit.id

    def push_until(self, stop: threading.Event) -> None:
        while not stop.wait(PUSH_INTERVAL_SECONDS):
            self.push_commit()

    def delete_branch(self) -> None:
        send_push(self.url, [(self.old_id, ZERO_ID, self.ref)], b"")


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def read_varint(data: Iterator[int]) -> int:
    byte = next(data)
    return byte if byte < 128 else byte & 127 | read_varint(data) << 7


def send_until_admitted(
    connection: http.client.HTTPConnection, path: str, body: bytes = b""
) -> http.client.HTTPResponse:
    while True:
        connection.request("POST" if body else "GET", path, body or None)
        response = connection.getresponse()
        if response.status == 200:
            return response
        text = response.read()
        if response.status == 404:
            raise FileNotFoundError(f"{path}: {text!r}")
        if response.status != 429:
            raise RuntimeError(f"{path}: status {response.status}, {text!r}")
        time.sleep(float(response.headers["Retry-After"]))


def download_history(url: str) -> tuple[int, int]:
    """Returns the bytes and the declared objects of the `blob:none` history of all refs."""
    listing = subprocess.check_output(["git", "ls-remote", "--heads", "--tags", "--refs", url])
    wants = {bytes.fromhex(line.split()[0].decode()) for line in listing.splitlines()}
    request = MESSAGE_HEADER + encode_varint(len(wants)) + b"".join(wants) + b"\0\x09blob:none\0"
    host, prefix = urlsplit(url).netloc, f"{urlsplit(url).path}/weir/v1"
    plan = send_until_admitted(http.client.HTTPConnection(host), f"{prefix}/history-plan", request)
    data = iter(plan.read().removeprefix(MESSAGE_HEADER))
    keys, object_count = [], 0
    for _ in range(read_varint(data)):
        keys.append(bytes(next(data) for _ in range(read_varint(data))))
        slice_object_count, _bytes, _kind = (read_varint(data) for _ in range(3))
        object_count += slice_object_count

    has_failed = threading.Event()

    def download_slices(first_index: int) -> int:
        connection, byte_count = http.client.HTTPConnection(host), 0
        for key in keys[first_index::CONNECTIONS_PER_CLIENT]:
            if has_failed.is_set():
                break
            try:
                response = send_until_admitted(connection, f"{prefix}/history-slice/{key.hex()}")
            except FileNotFoundError:
                has_failed.set()
                raise
            while block := response.read(BUFFER_BYTES):
                byte_count += len(block)
        return byte_count

    with ThreadPoolExecutor(CONNECTIONS_PER_CLIENT) as executor:
        return sum(executor.map(download_slices, range(CONNECTIONS_PER_CLIENT))), object_count


def download_history_until_complete(url: str) -> tuple[int, int]:
    """Like `weir`, it asks for a new plan if compaction has removed a slice."""
    for _ in range(MAX_PLAN_COUNT - 1):
        try:
            return download_history(url)
        except FileNotFoundError:
            print("A slice is gone; requesting a new plan", file=sys.stderr)
    return download_history(url)


def measure_send_seconds(path: Path, byte_count: int, uses_sendfile: bool) -> float:
    """Returns the sender's CPU time for `byte_count` bytes of `path`, repeated, over loopback."""

    def drain(receiver: socket.socket) -> None:
        buffer = bytearray(BUFFER_BYTES)
        while receiver.recv_into(buffer):
            pass

    with socket.create_server(("127.0.0.1", 0)) as listener, path.open("rb") as file:
        with socket.create_connection(listener.getsockname()) as sender:
            threading.Thread(target=drain, args=[listener.accept()[0]]).start()
            start_seconds, block = time.thread_time(), bytearray(BLOCK_BYTES)
            usable_bytes = path.stat().st_size - BLOCK_BYTES
            for offset in range(0, byte_count, BLOCK_BYTES):
                if uses_sendfile:
                    os.sendfile(sender.fileno(), file.fileno(), offset % usable_bytes, BLOCK_BYTES)
                else:
                    os.preadv(file.fileno(), [block], offset % usable_bytes)
                    sender.sendall(block)
            return time.thread_time() - start_seconds


def measure_push_seconds(pusher: BranchPusher, pid: int) -> float:
    start_seconds = read_process_cpu_seconds(pid)
    for _ in range(SMALL_PUSH_COUNT):
        pusher.push_commit()
    return (read_process_cpu_seconds(pid) - start_seconds) / SMALL_PUSH_COUNT


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", type=Path, required=True, help="cluster.json of --no-auth")
    parser.add_argument("--repo", default="bench")
    parser.add_argument("--source", type=Path, required=True, help="a bare SHA-1 repository")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--clients", type=int, default=1, help="concurrent clones")
    options = parser.parse_args()
    node = json.loads(options.cluster.read_text())["nodes"][0]
    url, options.pid, options.requests = f"{node['url']}/{options.repo}.git", node["pid"], 1
    segments = Path(node["data_dir"]).glob("repositories/*/segments/*.segment")
    segment = max(segments, key=lambda path: path.stat().st_size)

    pusher, stop, runs = BranchPusher(url, options.source), threading.Event(), []
    pusher.push_commit()
    atexit.register(pusher.delete_branch)
    with ThreadPoolExecutor(1) as executor:
        pushing = executor.submit(pusher.push_until, stop)
        try:
            for _ in range(options.runs):
                run = measure_requests(
                    options,
                    lambda: download_history_until_complete(url),
                    lambda: read_process_cpu_seconds(options.pid),
                )
                for name, uses_sendfile in {"sendfile": True, "read_and_send": False}.items():
                    seconds = measure_send_seconds(segment, int(run["bytes"]), uses_sendfile)
                    run[f"{name}_cpu_seconds"] = seconds
                runs.append(run)
        finally:
            stop.set()
        pushing.result()
    for run in runs:
        run["small_push_cpu_seconds"] = measure_push_seconds(pusher, options.pid)
    for name in runs[0]:
        values = [run[name] for run in runs]
        print(f"{name}: {statistics.median(values):.4g} ({min(values):.4g} to {max(values):.4g})")


if __name__ == "__main__":
    main()
