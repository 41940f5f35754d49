"""No save is lost to a sync, a submit or a restart of the mount.

WEIR_SAVE_COUNT sets the number of saves in each random test, and WEIR_SAVE_SEED their seed.
"""

import mmap
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support import wait_until
from support.fault_points import record_calls
from support.programs import get_binary_directory, inject_faults, make_environment
from support.workspaces import Workspace, make_executable, make_link, read_working_tree

SAVE_COUNT = int(os.environ.get("WEIR_SAVE_COUNT", "100"))
SEED = int(os.environ.get("WEIR_SAVE_SEED", "1"))
CONFLICT_EXIT_CODE = 3

# The old and the new version of a path, for each kind of step of a checkout.
STEPS = {
    "overwritten": ("old content\n", "new\n"),
    "removed": ("old\n", None),
    "created": (None, "new\n"),
    "mode-changed": ("same\n", make_executable("same\n")),
    "becomes-link": ("old\n", make_link("absent")),
    "becomes-directory": ("old\n", {"inner": "new\n"}),
    "becomes-file": ({"inner": "old\n"}, "new\n"),
}


def list_files(version, prefixes=("",)):
    """Returns the files of STEPS at `version`, 0 or 1, below each of `prefixes`."""
    files = {}
    for prefix in prefixes:
        for name, versions in STEPS.items():
            if isinstance(versions[version], dict):
                files[f"{prefix}{name}/inner"] = versions[version]["inner"]
            elif versions[version] is not None:
                files[prefix + name] = versions[version]
    return files


def commit_versions(origin, prefixes=("",)):
    old_files = list_files(0, prefixes)
    old_commit = origin.commit(old_files | {"unchanged": "same\n"})
    return old_commit, origin.commit(dict.fromkeys(old_files) | list_files(1, prefixes))


def save_in_place(path, content):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_NOFOLLOW, 0o666)
    with open(descriptor, "wb") as file:
        file.write(content)


def save_by_rename(path, content):
    temporary_path = path.with_name(path.name + ".saving")
    temporary_path.write_bytes(content)
    temporary_path.rename(path)


def try_save(save, path, content):
    """Returns whether the save succeeded. It fails on a directory or a stopped mount, for one."""
    try:
        save(path, content)
    except OSError:
        return False
    return True


def list_calls(commit, directory):
    """Syncs `directory`, and returns the calls by the numbers that WEIR_STOP_AT takes."""
    return [call for call in record_calls(["sync", commit], directory) if call[0] != "rename-from"]


def start_sync(workspace, commit, stop_point):
    return subprocess.Popen(
        [get_binary_directory() / "weir", "-q", "sync", commit],
        cwd=workspace.path,
        env=make_environment(inject_faults(WEIR_STOP_AT=stop_point)),
    )


def is_stopped(process):
    state = os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
    return state.si_code == os.CLD_STOPPED


def is_waiting_for_lease(process):
    with open("/proc/locks") as locks:
        return any("BREAKING" in line and f" {process.pid} " in line for line in locks)


@pytest.mark.parametrize("save", [save_in_place, save_by_rename])
@pytest.mark.parametrize("end", [signal.SIGCONT, signal.SIGKILL], ids=["continued", "killed"])
def test_save_before_each_call_of_a_sync(origin, tmp_path, save, end):
    old_commit, new_commit = commit_versions(origin)
    template = origin.clone("--revision", old_commit)
    template.run_weir("hydrate", new_commit)
    paths = sorted({*list_files(0), *list_files(1)})

    def copy_template(name):
        shutil.copytree(template.path, tmp_path / name, symlinks=True)
        workspace = Workspace(origin.git, tmp_path / name)
        workspace.run("update-index", "--refresh")
        return workspace

    def try_point(point):
        workspace = copy_template(f"point-{point}")
        process = start_sync(workspace, new_commit, point)
        with ThreadPoolExecutor(1) as pool:
            try:
                assert is_stopped(process)
                saves = pool.map(lambda path: try_save(save, workspace.path / path, b"mine"), paths)
                done = pool.submit(lambda: None)
                wait_until(lambda: done.done() or is_waiting_for_lease(process), "the saves")
            finally:
                process.send_signal(end)
        assert process.wait() in (0, -signal.SIGKILL, CONFLICT_EXIT_CODE)
        saved_paths = [path for path, is_saved in zip(paths, saves) if is_saved]
        workspace.run_weir("status", "--offline")
        changed_paths = [line[3:] for line in workspace.get_git_status()]
        assert saved_paths
        for path in saved_paths:
            assert (workspace.path / path).read_bytes() == b"mine", (point, path)
            assert path in changed_paths, (point, path)
        assert list(workspace.path.rglob(".weir-*")) == []

    recorded = copy_template("recorded")
    calls = list_calls(new_commit, recorded.path)
    points = [
        point
        for point, (name, path) in enumerate(calls)
        if name != "sync" and recorded.path in path.parents and ".git" not in path.parts
    ]
    assert len(points) > 2 * len(STEPS)
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(try_point, points))


def test_git_sees_a_save_of_equal_size_in_the_second_of_the_write(origin, tmp_path):
    old_commit, new_commit = commit_versions(origin)
    workspace = origin.clone("--revision", old_commit)
    workspace.run("config", "core.trustCtime", "false")
    recorded = shutil.copytree(workspace.path, tmp_path / "recorded", symlinks=True)
    Workspace(origin.git, recorded).run("update-index", "--refresh")
    # Only the copy is new to the user's list of workspaces, and adds itself there.
    calls = list_calls(new_commit, recorded)
    calls = [call for call in calls if not call[1].parent.name.startswith("workspaces-")]
    point = calls.index(("sync", recorded))
    process = start_sync(workspace, new_commit, point)
    path = workspace.path / "created"
    try:
        assert is_stopped(process)
        write_time_ns = path.stat().st_mtime_ns
        path.write_text("NEW\n")
        os.utime(path, ns=(write_time_ns, write_time_ns ^ 1))
    finally:
        process.send_signal(signal.SIGCONT)
    assert process.wait() == 0
    os.utime(workspace.path / ".git/index", ns=(0, write_time_ns + 2 * 10**9))
    assert workspace.get_git_status() == [" M created"]


@pytest.mark.parametrize("path", ["overwritten", "removed", "mode-changed", "becomes-directory"])
@pytest.mark.parametrize("is_mapped", [False, True], ids=["descriptor", "mapping"])
def test_file_that_is_open_for_writing_is_local_work(origin, path, is_mapped):
    old_commit, new_commit = commit_versions(origin)
    workspace = origin.clone("--revision", old_commit)
    old_files = read_working_tree(workspace.path)
    writer = (workspace.path / path).open("r+b")
    if is_mapped:
        with writer as file:
            writer = mmap.mmap(file.fileno(), 0)
    with writer:
        result = workspace.run_weir("sync", new_commit, check=False)
        assert result.returncode == CONFLICT_EXIT_CODE
        assert f"{path} (open for writing in another program)" in result.stderr
        assert read_working_tree(workspace.path) == old_files
        workspace.run_weir("sync", "--force", new_commit)
        writer.write(b"x")
    origin.check_workspace(workspace, new_commit)


def test_abandoned_temporary_files_block_no_sync(origin, tmp_path):
    old_commit, new_commit = commit_versions(origin)
    workspace = origin.clone("--revision", old_commit)
    shutil.copytree(workspace.path, tmp_path / "recorded", symlinks=True)
    for name, path in record_calls(["sync", new_commit], tmp_path / "recorded"):
        if name == "create" and path.name.startswith(".weir-new-"):
            if (workspace.path / path.parent.relative_to(tmp_path / "recorded")).is_dir():
                (workspace.path / path.name).write_text("partial")
        elif name == "rename" and path.name.startswith(".weir-old-"):
            (workspace.path / path.relative_to(tmp_path / "recorded")).write_text("displaced")
    (workspace.path / "becomes-file").rename(tmp_path / "moved")
    displaced_count = len(list(workspace.path.glob(".weir-old-*")))
    workspace.run_weir("sync", new_commit)
    backups = list(workspace.path.glob("*.weir-kept-1"))
    assert [path.read_text() for path in backups] == ["displaced"] * displaced_count != []
    for path in backups:
        path.unlink()
    origin.check_workspace(workspace, new_commit)


class RandomSaves:
    """Runs operations on a workspace while another thread saves its files at random moments."""

    PREFIXES = [f"directory-{index}/" for index in range(60)]
    MAX_PAUSE_SECONDS = 0.002
    MAX_SAVES_PER_OPERATION = 20

    def __init__(self, origin, daemon, save):
        self.origin, self.daemon, self.save = origin, daemon, save
        self.random = random.Random(SEED)
        self.commits = commit_versions(origin, self.PREFIXES)
        options = ["--virtual"] if daemon else []
        self.workspace = origin.clone("--revision", self.commits[0], *options)
        self.paths = sorted({*list_files(0, self.PREFIXES), *list_files(1, self.PREFIXES)})
        self.seconds = {}  # The last duration of each operation.
        self.round_count = self.save_count = 0

    def prepare_sync(self):
        base, target = self.random.sample(self.commits, 2)
        self.workspace.run_weir("sync", "--force", "--clean", base)
        return lambda: self.workspace.run_weir("sync", target, check=False)

    def prepare_submit(self):
        """The branch has moved, so the submit ends with a checkout of the rebased commit."""
        branch = f"target-{self.round_count}"
        self.origin.push(f"{self.commits[1]}:refs/heads/{branch}")
        self.workspace.run_weir("sync", "--force", "--clean", self.commits[0])
        self.workspace.commit_files({"unchanged": branch})
        return lambda: self.workspace.run_weir("submit", branch)

    def prepare_restart(self):
        self.workspace.run_weir("sync", "--force", "--clean", self.commits[0])
        stop = self.random.choice([self.daemon.stop, self.daemon.kill])

        def restart():
            stop()
            self.workspace.run_weir("status", "--offline")

        return restart

    def make_saves(self, delay_seconds, is_done):
        """Returns the content of each path whose save succeeded."""
        saved = {}
        is_done.wait(delay_seconds)
        for path in self.random.sample(self.paths, self.MAX_SAVES_PER_OPERATION):
            content = f"save {self.round_count} of {path}\n".encode()
            if try_save(self.save, self.workspace.path / path, content):
                saved[path] = content
            if is_done.is_set():
                break
            time.sleep(self.random.uniform(0, self.MAX_PAUSE_SECONDS))
        return saved

    def run_round(self):
        self.round_count += 1
        choices = [self.prepare_sync, self.prepare_sync, self.prepare_submit]
        choices += [self.prepare_restart] if self.daemon else []
        prepare = choices[self.round_count % len(choices)]
        operation = prepare()
        is_done = threading.Event()
        # The files change late in an operation, and an earlier save only makes it refuse.
        delay_seconds = self.random.triangular(0, 1, 0.8) * self.seconds.get(prepare.__name__, 0)
        with ThreadPoolExecutor(1) as pool:
            saves = pool.submit(self.make_saves, delay_seconds, is_done)
            start_time = time.monotonic()
            try:
                result = operation()
            finally:
                is_done.set()
            seconds = time.monotonic() - start_time
        errors = result.stderr if result else ""
        assert not result or result.returncode in (0, CONFLICT_EXIT_CODE), errors
        is_refused = "nothing was changed" in errors
        previous_seconds = self.seconds.get(prepare.__name__, 0)
        self.seconds[prepare.__name__] = max(previous_seconds, seconds) if is_refused else seconds
        self.check_saves(saves.result(), f"{prepare.__name__}: {errors}")

    def check_saves(self, saved, description):
        changed_paths = [line[3:] for line in self.workspace.get_git_status()]
        for path, content in saved.items():
            file = self.workspace.path / path
            assert file.is_file() and file.read_bytes() == content, f"{path} in {description}"
            assert path in changed_paths, f"Git misses {path} after {description}"
        self.save_count += len(saved)


@pytest.mark.parametrize("save", [save_in_place, save_by_rename])
@pytest.mark.parametrize("kind", ["real", "virtual"])
def test_saves_at_random_moments(origin, request, kind, save):
    daemon = request.getfixturevalue("daemon") if kind == "virtual" else None
    saves = RandomSaves(origin, daemon, save)
    while saves.save_count < SAVE_COUNT:
        saves.run_round()
    print(f"{saves.save_count} saves in {saves.round_count} operations")
