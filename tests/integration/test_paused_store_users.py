"""A paused process must not block the other users of a host store."""

import fcntl
import os
import signal
import subprocess
import threading
from contextlib import ExitStack

import pytest
from support.metering_proxy import ScriptedProxy
from support.programs import find_program, make_environment

# Below the 60 s that a command waits for a running download.
TIMEOUT_SECONDS = 50


def start_clone(origin, path, env):
    arguments = [find_program("weir"), "-q", "clone", origin.url, path]
    return subprocess.Popen(arguments, env=make_environment(env))


def check_clone_finishes(origin, path, env):
    with start_clone(origin, path, env) as process:
        try:
            assert process.wait(TIMEOUT_SECONDS) == 0
        finally:
            process.kill()


@pytest.mark.parametrize("operation", [fcntl.LOCK_SH, fcntl.LOCK_EX], ids=["shared", "exclusive"])
def test_locked_directories_block_no_clone(origin, tmp_path, operation):
    env = {"XDG_CACHE_HOME": str(tmp_path / "cache")}
    origin.commit({"file": "1"})
    origin.clone(env=env)
    origin.commit({"file": "2"})
    with ExitStack() as stack:
        for directory, _, _ in os.walk(tmp_path / "cache"):
            descriptor = os.open(directory, os.O_RDONLY)
            stack.callback(os.close, descriptor)
            fcntl.flock(descriptor, operation)
            os.close(os.open("tmp_weir_paused", os.O_CREAT, dir_fd=descriptor))
        check_clone_finishes(origin, tmp_path / "second", env)
    assert (tmp_path / "second/file").read_text() == "2"
    assert not list((tmp_path / "cache").rglob("tmp_new_*"))


@pytest.mark.parametrize("file_count", [1, 100])
def test_paused_download_blocks_no_clone(origin, cluster, tmp_path, file_count):
    origin.commit({f"file{index}": f"content {index}" for index in range(file_count)})
    is_paused = threading.Event()

    def answer(request, forward):
        if request.path.endswith("/objects") and not is_paused.is_set():
            process.send_signal(signal.SIGSTOP)
            is_paused.set()
        return forward()

    env = {"XDG_CACHE_HOME": str(tmp_path / "cache")}
    with ScriptedProxy(cluster, answer) as proxy:
        with start_clone(origin, tmp_path / "first", {**env, "http_proxy": proxy.url}) as process:
            try:
                assert is_paused.wait(TIMEOUT_SECONDS)
                check_clone_finishes(origin, tmp_path / "second", env)
            finally:
                process.send_signal(signal.SIGCONT)
            assert process.wait() == 0
    for name in ("first", "second"):
        assert (tmp_path / name / "file0").read_text() == "content 0"
