#!/usr/bin/env python3
"""Measures what stock Git's fetch requests cost a Weir node, and stock `git upload-pack`.

It sends protocol v2 requests and discards the packs, so no client limits the rate. The node must
hold the HEAD of --source. The peer is `git upload-pack` on a pipe, which spares it the web server.
The table goes to the standard error, and every measurement to the standard output as JSON.

A case is one or more words with ',' between them: `all`, a filter, `depth=1`, `one-commit` (the
client has the tip's parent) or `changed-blobs` (the lazy fetch of what the tip changes).
"""

import argparse
import http.client
import json
import resource
import statistics
import struct
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from io import BufferedIOBase
from pathlib import Path
from typing import IO, Any, Callable, Union
from urllib.parse import urlsplit

BUFFER_BYTES = 1 << 20
SAMPLE_INTERVAL_SECONDS = 0.05
PEER_SETTINGS = ["uploadpack.allowFilter=true", "pack.window=0", "pack.allowPackReuse=multi"]

# The bytes of a response, and the objects of its pack.
Response = tuple[int, int]


def list_case_lines(options: argparse.Namespace, word: str) -> list[str]:
    def run_git(*arguments: str) -> str:
        return subprocess.check_output(["git", "--git-dir", options.source, *arguments], text=True)

    tip, parent = run_git("rev-parse", options.tip, f"{options.tip}^").split()
    if word == "changed-blobs":
        changes = run_git("diff-tree", "-r", "--diff-filter=AM", parent, tip).splitlines()
        return ["filter blob:none", *(f"want {change.split()[3]}" for change in changes)]
    lines: dict[str, list[str]] = {
        "all": [],
        "depth=1": ["deepen 1"],
        "one-commit": [f"have {parent}"],
    }
    return [f"want {tip}", *lines.get(word, [f"filter {word}"])]


def make_request(options: argparse.Namespace, case: str) -> bytes:
    lines = [line for word in case.split(",") for line in list_case_lines(options, word)]
    packets = (f"{len(line) + 4:04x}{line}" for line in ["ofs-delta", *lines, "done"])
    return f"0011command=fetch0001{''.join(packets)}0000".encode()


def drain_response(stream: Union[BufferedIOBase, IO[bytes]]) -> Response:
    head = stream.read(BUFFER_BYTES)
    byte_count = len(head)
    tail = head
    while block := stream.read(BUFFER_BYTES):
        byte_count += len(block)
        tail = tail[-4:] + block[-4:]
    if b"\x01PACK" not in head or not tail.endswith(b"0000"):
        sys.exit(f"the response is not a whole pack: {head[:200]!r}")
    return byte_count, struct.unpack_from(">I", head, head.index(b"\x01PACK") + 9)[0]


def fetch_from_weir(url: str, request: bytes) -> Response:
    parts = urlsplit(url)
    connection = http.client.HTTPConnection(parts.netloc)
    headers = {"Git-Protocol": "version=2"}
    connection.request("POST", f"{parts.path}/git-upload-pack", request, headers)
    return drain_response(connection.getresponse())


def fetch_from_peer(options: argparse.Namespace, request: bytes) -> Response:
    command = [options.git, *(word for setting in PEER_SETTINGS for word in ("-c", setting))]
    command += ["upload-pack", "--stateless-rpc", options.peer_repository]
    pipes: dict[str, Any] = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, env={"GIT_PROTOCOL": "version=2"}, **pipes) as process:
        assert process.stdin and process.stdout
        process.stdin.write(request)
        process.stdin.close()
        return drain_response(process.stdout)


def read_process_cpu_seconds(pid: int) -> float:
    """Uses the clock that clock_getcpuclockid(3) returns on Linux."""
    return time.clock_gettime((~pid << 3) | 2)


def read_children_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def read_anonymous_bytes(pid: int) -> int:
    resident_pages, file_pages = map(int, Path(f"/proc/{pid}/statm").read_text().split()[1:3])
    return (resident_pages - file_pages) * resource.getpagesize()


def measure_requests(
    options: argparse.Namespace,
    fetch: Callable[[], Response],
    read_cpu_seconds: Callable[[], float],
) -> dict[str, float]:
    start_cpu_seconds, start_time = read_cpu_seconds(), time.monotonic()
    peak_bytes = start_bytes = read_anonymous_bytes(options.pid)
    with ThreadPoolExecutor(options.clients) as executor:
        futures = [executor.submit(fetch) for _ in range(options.clients * options.requests)]
        while wait(futures, SAMPLE_INTERVAL_SECONDS).not_done:
            peak_bytes = max(peak_bytes, read_anonymous_bytes(options.pid))
    byte_count, object_count = max(future.result() for future in futures)
    return {
        "cpu_seconds": (read_cpu_seconds() - start_cpu_seconds) / len(futures),
        "wall_seconds": (time.monotonic() - start_time) / options.requests,
        "bytes": byte_count,
        "objects": object_count,
        "node_anonymous_bytes": start_bytes,
        "node_peak_anonymous_bytes": peak_bytes,
    }


def measure_case(options: argparse.Namespace, case: str) -> dict[str, list[dict[str, float]]]:
    request = make_request(options, case)
    sides = {
        "weir": (
            lambda: fetch_from_weir(options.url, request),
            lambda: read_process_cpu_seconds(options.pid),
        )
    }
    if options.peer_repository:
        sides["peer"] = (lambda: fetch_from_peer(options, request), read_children_cpu_seconds)
    runs: dict[str, list[dict[str, float]]] = {side: [] for side in sides}
    for _ in range(options.runs):
        for side, (fetch, read_cpu_seconds) in sides.items():
            runs[side].append(measure_requests(options, fetch, read_cpu_seconds))
    return runs


def format_row(case: str, side: str, runs: list[dict[str, float]]) -> str:
    seconds = [run["cpu_seconds"] for run in runs]
    cpu = f"{statistics.median(seconds):.3g} ({min(seconds):.3g} to {max(seconds):.3g})"
    return f"| {case} | {side} | {cpu} | {runs[-1]['bytes'] / 1e6:.4g} | {runs[-1]['objects']} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", help="for instance blob:none or depth=1,blob:none")
    parser.add_argument("--cluster", type=Path, required=True, help="cluster.json of --no-auth")
    parser.add_argument("--repo", default="bench")
    parser.add_argument("--source", type=Path, required=True, help="a bare SHA-1 repository")
    parser.add_argument("--tip", default="HEAD")
    parser.add_argument("--peer-repository", type=Path, help="made by git_peer.py prepare")
    parser.add_argument("--git", default="git", help="the peer's Git")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--clients", type=int, default=1, help="concurrent requests")
    parser.add_argument("--requests", type=int, default=1, help="for each client in each run")
    options = parser.parse_args()
    node = json.loads(options.cluster.read_text())["nodes"][0]
    options.url, options.pid = f"{node['url']}/{options.repo}.git", node["pid"]

    print("| Request | Server | CPU s | MB | Objects |\n|---|---|---|---|---|", file=sys.stderr)
    results = {}
    for case in options.cases:
        results[case] = measure_case(options, case)
        for side, runs in results[case].items():
            print(format_row(case, side, runs), file=sys.stderr)
    print(json.dumps(results, indent=2))


if __name__ == "__main__":
    main()
