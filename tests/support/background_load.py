"""Pushes and reads that go on while a test follows an operator's procedure."""

import contextlib
import itertools
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Iterator, Mapping, Optional

from support.git import Git

_PAUSE_SECONDS = 0.2


@contextlib.contextmanager
def run_background_load(
    git: Git, url: str, directory: Path, env: Optional[Mapping[str, str]] = None
) -> Iterator[None]:
    """Stock Git pushes a commit to `url`, clones it and checks the clone, again and again.

    At least one round begins after the block. Any failure fails the test.
    """
    source = git.init(Path(tempfile.mkdtemp(dir=directory)))
    is_done = threading.Event()
    round_numbers = itertools.count()

    def push_and_read() -> None:
        commit_id = source.commit_files({"load": str(next(round_numbers))})
        source.run("push", "-q", url, "HEAD:refs/heads/load", env=env)
        with tempfile.TemporaryDirectory(dir=directory) as path:
            git.run("clone", "-q", "--mirror", url, path, env=env)
            assert git.open(Path(path)).resolve_revision("load") == commit_id

    def repeat_until_done() -> None:
        while not is_done.wait(_PAUSE_SECONDS):
            push_and_read()

    push_and_read()
    with ThreadPoolExecutor() as pool:
        load = pool.submit(repeat_until_done)
        try:
            yield
        finally:
            is_done.set()
        load.result()
    push_and_read()
