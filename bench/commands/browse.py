"""Times the requests of each view of the web interface, on a node that has a large repository.

Each sample is a view of a new random path or commit, with its requests in sequence on one
connection. The token is WEIR_TOKEN, and the certificate authority GIT_SSL_CAINFO.
"""

import argparse
import http.client
import json
import os
import random
import ssl
import time
from typing import Any, Callable
from urllib.parse import quote, urlsplit

from harness.context import Context, parse_count
from harness.results import compute_percentile


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("url", help="https://NODE/NAME.git")
    parser.add_argument("--samples", type=parse_count, default=200, help="for each view")


class PageClient:
    def __init__(self, url: str) -> None:
        parts = urlsplit(url)
        tls_context = ssl.create_default_context(cafile=os.environ.get("GIT_SSL_CAINFO"))
        self.connection = http.client.HTTPSConnection(parts.netloc, context=tls_context)
        self.repository_path = parts.path

    def fetch_bytes(self, target: str, **headers: str) -> bytes:
        headers["Authorization"] = f"Bearer {os.environ['WEIR_TOKEN']}"
        self.connection.request("GET", target, headers=headers)
        response = self.connection.getresponse()
        body = response.read()
        assert response.status in (200, 206, 416), (target, response.status, body)
        return body

    def fetch_json(self, endpoint: str) -> Any:
        return json.loads(self.fetch_bytes(f"{self.repository_path}/browse/v1/{endpoint}"))

    def start_view(self) -> str:
        """Makes the requests with which every view starts, and returns the commit id."""
        self.fetch_bytes("/browse/v1/repositories")
        return self.fetch_json("commits/HEAD?limit=1")["revision"]


def choose_text_file(client: PageClient, commit: str, generator: random.Random) -> str:
    """Returns a quoted path. It descends by random entries, and restarts at any other file."""
    path = ""
    while True:
        entry = generator.choice(client.fetch_json(f"tree/{commit}/{path}?limit=1000")["items"])
        path += quote(entry["name"])
        if entry["type"] == "directory":
            path += "/"
        elif entry["type"] == "file" and path.endswith((".cpp", ".h", ".cs", ".py")):
            return path
        else:
            path = ""


def make_views(client: PageClient, commit: str) -> dict[str, Callable[[str, str], object]]:
    """Each view takes a file's path and an older commit."""
    fetch = client.fetch_json

    def show_directory(path: str, _: str) -> None:
        directory = path.rpartition("/")[0]
        fetch(f"entry/{commit}/{directory}")
        fetch(f"tree/{commit}/{directory}?limit=500")

    def show_file(path: str, _: str) -> None:
        fetch(f"entry/{commit}/{path}")
        client.fetch_bytes(f"{client.repository_path}/raw/{commit}/{path}", Range="bytes=0-1048575")

    def show_commit(_: str, old_commit: str) -> None:
        for change in fetch(f"changes/{old_commit}?limit=50")["items"][:5]:
            fetch(f"diff/{old_commit}/{quote(change['path'])}")

    return {
        "directory": show_directory,
        "file": show_file,
        "find": lambda path, _: fetch(f"files/{commit}?query={path.rpartition('/')[2]}x"),
        "refs": lambda path, _: fetch(f"refs?query={path.rpartition('/')[2]}"),
        "commits": lambda _, old_commit: fetch(f"commits/{old_commit}?limit=50"),
        "commit": show_commit,
        "history": lambda path, _: fetch(f"history/{commit}/{path}?limit=50"),
        "blame": lambda path, _: fetch(f"blame/{commit}/{path}"),
    }


def run_benchmark(context: Context) -> None:
    client = PageClient(context.options.url)
    commit = client.start_view()
    commits = [item["id"] for item in client.fetch_json(f"commits/{commit}?limit=1000")["items"]]
    generator = random.Random()
    for _ in range(context.options.runs):
        for name, show_view in make_views(client, commit).items():
            seconds = []
            for _ in range(context.options.samples):
                path = choose_text_file(client, commit, generator)
                start_time = time.monotonic()
                client.start_view()
                show_view(path, generator.choice(commits))
                seconds.append(time.monotonic() - start_time)
            metrics = {f"p{rank}_seconds": compute_percentile(seconds, rank) for rank in (50, 99)}
            context.results.add_sample(name, "weir", {**metrics, "max_seconds": max(seconds)})
