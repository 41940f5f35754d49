"""A fault at each file system call of a follower, and each order of its round and a sync.

They make hundreds of calls, so only some are tried. WEIR_TEST_CALL_STRIDE=1 tries all.
"""

import itertools
import os
import random
import shutil
import signal
import subprocess

import pytest

from support.programs import find_program, inject_faults, make_environment, run_command
from support.workspaces import Workspace, read_working_tree

# The next round merges the packs of history, since a follower keeps at most 12.
EARLIER_ROUND_COUNT = 13
MAX_MERGE_BYTES = 2000
SYNC_TIMEOUT_SECONDS = 60
CALL_STRIDE = int(os.environ.get("WEIR_TEST_CALL_STRIDE", "17"))


class Host:
    """A workspace with its own host store. No daemon runs: the test starts each round."""

    def __init__(self, origin, directory):
        self.directory = directory
        self.workspace = Workspace(origin.git, directory / "workspace")
        self.variables = {"XDG_CACHE_HOME": str(directory / "cache")}

    def start_weir(self, *arguments, **variables):
        return subprocess.Popen(
            [find_program("weir"), "-q", *arguments],
            env=make_environment(self.variables | variables),
            stdin=subprocess.DEVNULL,
        )

    def start_round(self, **variables):
        """The follower exits after one round, because its input has ended."""
        variables |= {"GIT_CONFIG_COUNT": "1", "GIT_CONFIG_KEY_0": "weir.follow"}
        arguments = ["daemon", "follow", "--", self.workspace.path, "", str(0o022)]
        return self.start_weir(*arguments, GIT_CONFIG_VALUE_0="topic", **variables)

    def run_round(self):
        assert self.start_round().wait() == 0

    def start_sync(self, commit, **variables):
        return self.start_weir("-C", self.workspace.path, "sync", commit, **variables)


class Scenario:
    """The follower has fetched all but the last commit of `topic`, which `main` has merged."""

    def __init__(self, origin):
        self.origin = origin
        generator = random.Random(1)
        tip = origin.commit({f"src/{index}": generator.randbytes(3000) for index in range(4)})
        self.template = Host(origin, origin.directory / "template")
        origin.clone(name="template/workspace", env=self.template.variables)
        for index in range(EARLIER_ROUND_COUNT + 1):
            self.template.run_round()
            files = {f"src/{index % 4}": generator.randbytes(3000), f"new/{index}": str(index)}
            tip = origin.commit(files, "topic", parent=tip)
        arguments = ["-m", "Merge", "-p", "main", "-p", tip, f"{tip}^{{tree}}"]
        self.merge = origin.source.get_output("commit-tree", *arguments)
        origin.push(f"{self.merge}:refs/heads/main")
        self.expected_files = origin.read_git_checkout(self.merge)

    def copy_host(self):
        host = Host(self.origin, self.origin.directory / "copy")
        shutil.rmtree(host.directory, ignore_errors=True)
        run_command(["cp", "-a", self.template.directory, host.directory])
        status = (host.workspace.path / ".git").stat()
        (followed,) = host.directory.glob("cache/weir/*/*/followed-2/*")
        followed.rename(followed.with_name(f"{status.st_dev:x}-{status.st_ino:x}"))
        return host

    def check_synced(self, host):
        """The workspace is complete without the host store and without the cluster."""
        shutil.rmtree(host.directory / "cache")
        assert read_working_tree(host.workspace.path) == self.expected_files
        assert host.workspace.resolve_revision() == self.merge
        command = ["rev-list", "--objects", "--filter=blob:none", "--missing=print", "HEAD"]
        assert "?" not in host.workspace.get_output(*command)
        host.workspace.run("fsck", "--no-dangling")


def is_stopped(process):
    state = os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
    return state.si_code == os.CLD_STOPPED


@pytest.mark.parametrize("fault", ["WEIR_KILL_AT", "WEIR_DISK_FULL_AT"])
@pytest.mark.parametrize("has_another_round", [False, True])
def test_follower_fails_at_each_call(origin, tmp_path, fault, has_another_round):
    scenario = Scenario(origin)
    log = tmp_path / "calls"
    assert scenario.copy_host().start_round(**inject_faults(WEIR_FAULT_LOG=log)).wait() == 0
    for call_number in range(1, len(log.read_text().splitlines()) + 1, CALL_STRIDE):
        host = scenario.copy_host()
        host.start_round(**inject_faults(**{fault: call_number})).wait()
        if has_another_round:
            host.run_round()

        report = host.workspace.get_json("sync", scenario.merge, env=host.variables)

        assert not has_another_round or report["transfer"]["received_bytes"] < MAX_MERGE_BYTES
        scenario.check_synced(host)


def test_sync_completes_while_the_follower_is_paused_at_any_system_call(origin):
    scenario = Scenario(origin)
    for call_number in itertools.count(1, CALL_STRIDE):
        host = scenario.copy_host()
        follower = host.start_round(**inject_faults(WEIR_STOP_AT=call_number))
        has_paused = is_stopped(follower)
        try:
            assert host.start_sync(scenario.merge).wait(SYNC_TIMEOUT_SECONDS) == 0
        finally:
            follower.send_signal(signal.SIGCONT)
            follower.wait()
        host.run_round()
        scenario.check_synced(host)
        if not has_paused:
            break


@pytest.mark.parametrize("action", ["round", "eviction", "kill"])
def test_followed_data_changes_at_each_call_of_a_sync(origin, action):
    scenario = Scenario(origin)
    for call_number in itertools.count(1, CALL_STRIDE):
        host = scenario.copy_host()
        sync = host.start_sync(scenario.merge, **inject_faults(WEIR_STOP_AT=call_number))
        if not is_stopped(sync):
            assert sync.wait() == 0
            break
        if action == "kill":
            sync.kill()
            sync.wait()
        if action != "round":
            for path in host.directory.glob("cache/weir/*/*/followed-2/*/*/"):
                shutil.rmtree(path)
        # The follower may wait for a download of the paused sync, so it gets a limited time.
        follower = host.start_round()
        try:
            follower.wait(1)
        except subprocess.TimeoutExpired:
            pass
        sync = host.start_sync(scenario.merge) if action == "kill" else sync
        sync.send_signal(signal.SIGCONT)
        assert sync.wait(SYNC_TIMEOUT_SECONDS) == 0
        follower.wait()
        scenario.check_synced(host)
