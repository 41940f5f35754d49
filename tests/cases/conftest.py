"""Keeps the mounts of other tests out of the cases.

A new mount namespace has a copy of each mount, which keeps its file system in use after the test
that owns it has unmounted it. So the cases copy a namespace from before the first test.
"""

import os
import subprocess

import pytest

HOLDER_KEY = pytest.StashKey[subprocess.Popen]()


# No worker starts a test before each has reported the end of its collection.
@pytest.hookimpl(tryfirst=True)
def pytest_collection_finish(session: pytest.Session) -> None:
    needs_namespace = any(
        isinstance(item, pytest.Function) and "namespace_command" in item.fixturenames
        for item in session.items
    )
    if needs_namespace and os.environ.get("WEIR_TEST_MOUNTS"):
        # `cat` ends with this process, which has the other end of its input.
        command = ["unshare", "--mount", "sh", "-c", "echo && exec cat"]
        holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert holder.stdout and holder.stdout.readline(), "cannot create a mount namespace"
        session.config.stash[HOLDER_KEY] = holder


@pytest.fixture
def namespace_command(pytestconfig: pytest.Config) -> list[str]:
    """The start of a command that runs in that namespace, in the root of the project."""
    holder_pid = pytestconfig.stash[HOLDER_KEY].pid
    return ["nsenter", f"--target={holder_pid}", "--mount", f"--wdns={pytestconfig.rootpath}"]
