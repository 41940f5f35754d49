"""Runs a simulated load against Weir and the Git peer in turn, on fresh servers."""

import argparse
import contextlib
import json
import os
import ssl
from pathlib import Path
from typing import Any, Iterator

from harness.context import Context
from harness.engine import LOADS, add_engine_arguments, run_engine
from harness.git_peer import GitPeer, create_certificate, prepare_repository
from harness.servers import REPOSITORY_NAME, Server, WeirCluster
from harness.watchers import Credentials, run_watchers

SIDES = ["weir", "peer"]


@contextlib.contextmanager
def bind_to_first_cores(core_count: int) -> Iterator[None]:
    """Processes that start inside use only the cores that the engine keeps free of agents."""
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cores)[:core_count] or cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, cores)


def start_server(context: Context, side: str, parent: Path) -> Server:
    options = context.options
    with bind_to_first_cores(options.server_cores):
        if side == "peer":
            tls_directory = create_certificate(parent, ["127.0.0.1"]) if options.tls else None
            return GitPeer(parent / side, context.programs.git, options.packed, tls_directory)
        shape = {"voters": options.voters, "edges": options.edges, "settings": options.set}
        return WeirCluster(parent / side, has_authentication=options.tls, **shape)


def keep_watchers(cluster_file: Path, count: int) -> contextlib.AbstractContextManager[Any]:
    cluster, credentials = json.loads(cluster_file.read_text()), Credentials()
    if count and cluster.get("token_file"):
        headers = {"Authorization": f"Bearer {Path(cluster['token_file']).read_text().strip()}"}
        credentials = Credentials(ssl.create_default_context(cafile=cluster["ca_file"]), headers)
    urls = [f"{node['url']}/{REPOSITORY_NAME}.git" for node in cluster["nodes"]]
    return run_watchers(urls, count, credentials)


def make_load_arguments(context: Context, side: str) -> list[Any]:
    options = context.options
    arguments = [options.load, *options.engine_arguments]
    # `poll` creates the refs that it needs.
    if options.load != "poll":
        arguments += ["--source", options.source]
    if options.load == "storm":
        # The peer does not speak the native protocol.
        client = "light-git" if side == "peer" else options.client
        arguments += ["--client", client, "--server-cores", options.server_cores]
    return arguments


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("load", choices=LOADS)
    parser.add_argument("--source", type=Path, required=True, help="a bare repository")
    parser.add_argument("--packed", type=Path, help="the peer's copy (default: make SOURCE.peer)")
    parser.add_argument("--client", choices=["light", "light-git"], default="light")
    parser.add_argument("--voters", type=int, default=3)
    parser.add_argument("--edges", type=int, default=0)
    parser.add_argument("--set", action="append", default=[], help="KEY=VALUE for Weir's nodes")
    parser.add_argument("--watchers", type=int, default=0, help="idle clients of Weir's nodes")
    parser.add_argument("--sides", nargs="+", choices=SIDES, default=SIDES)
    parser.add_argument("--tls", action="store_true", help="use TLS, and for Weir also tokens")
    parser.add_argument("--server-cores", type=int, default=0, help="cores that only servers use")
    add_engine_arguments(parser, *LOADS)


def run_benchmark(context: Context) -> None:
    options = context.options
    options.packed = options.packed or Path(f"{options.source}.peer")
    if "peer" in options.sides and not options.packed.exists():
        prepare_repository(context.programs.git, options.source, options.packed)
    for side in options.sides * options.runs:
        with context.make_server_directory() as path, start_server(context, side, path) as server:
            arguments = make_load_arguments(context, side)
            with keep_watchers(server.cluster_file, options.watchers if side == "weir" else 0):
                metrics = run_engine(*arguments, "--cluster", server.cluster_file)
        context.results.add_sample(options.load, side, metrics)
