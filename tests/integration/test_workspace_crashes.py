"""clone, fetch and sync survive SIGKILL and a full disk at any call that changes the file system.

Each test tries a seeded sample of the calls. WEIR_FAULT_POINTS sets its size; 1000 covers all.
WEIR_TEST_MOUNTS=1 adds a power loss on an ext4 loop device and a full tmpfs, which need root.
"""

import json
import os
import random
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from itertools import takewhile
from types import SimpleNamespace

import pytest
from support import find_program, run_command, run_weir
from support.disks import cut_power, mount, needs_mounts
from support.fault_points import (
    EXIT_CODES,
    POINT_COUNT,
    list_temporary_files,
    record_calls,
    try_fault_points,
)
from support.metering_proxy import DelayingProxy, MeteringProxy
from support.programs import inject_faults, make_environment
from support.workspaces import Workspace, make_executable, make_link, read_working_tree

ENDLESS = 10**6

OLD_FILES = {
    **{f"src/{index % 3}/{index}": f"old {index}\n" * (400 + index) for index in range(9)},
    ".gitattributes": "src/1/* eol=crlf\n",
    "edited": "unchanged upstream",
    "src/becomes-tree": "file",
    "src/becomes-file/inner": "inner",
    "src/link": make_link("old"),
    "docs/manual": "leaves the profile",
    "art/model": "enters the profile",
}
NEW_FILES = {
    **{f"src/{index % 3}/{index}": f"new {index}\n" * (800 - 60 * index) for index in range(3, 12)},
    "src/0/0": None,
    "src/becomes-tree": None,
    "src/becomes-tree/inner": make_executable("inner"),
    "src/becomes-file/inner": None,
    "src/becomes-file": "file",
    "src/link": make_link("new"),
}


def use_proxy(proxy):
    """If `proxy` never recovers, the retries end after a second."""
    timeout = "1s" if proxy.cut_count == ENDLESS else "2m"
    settings = {"COUNT": "1", "KEY_0": "weir.retryTimeout", "VALUE_0": timeout}
    return {"http_proxy": proxy.url, **{f"GIT_CONFIG_{key}": settings[key] for key in settings}}


class SyncScenario:
    """A workspace with a local edit, and a sync that changes both its commit and its profile."""

    def __init__(self, origin, extra_file_count=0):
        self.origin = origin
        self.old_commit = origin.commit(OLD_FILES)
        self.workspace = origin.clone("--sparse-file", origin.write_sparse_file("src", "docs"))
        (self.workspace.path / "edited").write_text("mine")
        self.new_commit = origin.commit(
            NEW_FILES | {f"src/many/{index}": str(index) for index in range(extra_file_count)}
        )
        self.arguments = ["sync", "--sparse-file", origin.write_sparse_file("src", "art")]
        new_files = origin.read_git_checkout("main", ["src", "art"]) | {"edited": ("file", b"mine")}
        self.states = {
            self.old_commit: read_working_tree(self.workspace.path),
            self.new_commit: new_files,
        }

    def check_state(self, workspace, commits):
        commit = workspace.resolve_revision()
        assert commit in commits
        assert read_working_tree(workspace.path) == self.states[commit]
        assert workspace.get_git_status() == [" M edited"]

    def check_recovery(self, workspace, runs_verify_first):
        workspace.run("fsck", "--no-dangling")
        if runs_verify_first:
            workspace.run_weir("verify")
            self.check_state(workspace, [self.old_commit, self.new_commit])
        workspace.run_weir(*self.arguments)
        self.check_state(workspace, [self.new_commit])
        workspace.check_integrity()
        assert list_temporary_files(workspace) == []


@pytest.mark.parametrize("fault", EXIT_CODES)
def test_interrupted_sync(origin, fault):
    scenario = SyncScenario(origin)

    def check(directory, point):
        scenario.check_recovery(Workspace(origin.git, directory), runs_verify_first=point % 2 == 0)

    try_fault_points(scenario.workspace.path, scenario.arguments, fault, check)


@pytest.mark.parametrize("fault", EXIT_CODES)
def test_interrupted_fetch(origin, fault):
    scenario = SyncScenario(origin)
    origin.push("main:refs/heads/topic", "main:refs/tags/v1")

    def check(directory, point):
        workspace = Workspace(origin.git, directory)
        workspace.check_integrity()
        assert workspace.resolve_revision("origin/main") in scenario.states
        workspace.run_weir("fetch")
        for name in ["origin/main", "origin/topic", "v1"]:
            assert workspace.resolve_revision(name) == scenario.new_commit
        scenario.check_state(workspace, [scenario.old_commit])
        workspace.check_integrity()
        assert list_temporary_files(workspace) == []

    try_fault_points(scenario.workspace.path, ["fetch"], fault, check)


def test_staged_flush_stamp_of_a_killed_fetch_is_removed(origin):
    workspace = SyncScenario(origin).workspace
    copy = shutil.copytree(workspace.path, workspace.path.with_name("copy"), symlinks=True)
    names = [path.name for name, path in record_calls(["fetch"], copy) if name != "rename-from"]
    environment = inject_faults(WEIR_KILL_AT=names.index("git-writes-flushed"))
    run_weir("fetch", cwd=workspace.path, env=environment, check=False)
    assert list((workspace.path / ".git/weir").glob("tmp_*"))

    workspace.run_weir("fetch")

    assert list_temporary_files(workspace) == []


@pytest.mark.parametrize("fault", EXIT_CODES)
@pytest.mark.parametrize("destination", ["clone", "."])
def test_interrupted_clone(origin, tmp_path, fault, destination):
    origin.commit(OLD_FILES)
    expected = origin.read_git_checkout("main")
    arguments = ["clone", origin.url, destination]
    (tmp_path / "empty").mkdir()

    def check(directory, point):
        workspace = Workspace(origin.git, directory / destination)
        if (workspace.path / ".git").exists():
            workspace.run("fsck", "--no-dangling")
            assert destination == "." or read_working_tree(workspace.path) == expected
        if not (workspace.path / ".git").exists() or list_temporary_files(workspace):
            run_weir(*arguments, cwd=directory)
        assert read_working_tree(workspace.path) == expected
        assert workspace.get_git_status() == []
        workspace.check_integrity()
        assert not list(directory.glob(".weir-clone*"))

    try_fault_points(tmp_path / "empty", arguments, fault, check)


def list_fault_points(scenario):
    """Returns the calls of the scenario's sync, with paths from the root of the workspace."""
    copy = scenario.origin.directory / "copy"
    shutil.copytree(scenario.workspace.path, copy, symlinks=True)
    calls = record_calls(scenario.arguments, copy)
    # Only the copy is new to the user's list of workspaces, and adds itself there.
    calls = [(name, path) for name, path in calls if not path.parent.name.startswith("workspaces-")]
    return [(name, os.path.relpath(path, copy)) for name, path in calls if name != "rename-from"]


def kill_before_index_is_replaced(scenario):
    # A forced sync flushes the kept files of a copy. Without the stamp it does so in both.
    (scenario.workspace.path / ".git/weir-exact").unlink(missing_ok=True)
    point = list_fault_points(scenario).index(("rename", ".git/index"))
    old_index = (scenario.workspace.path / ".git/index").read_bytes()
    result = scenario.workspace.run_weir(
        *scenario.arguments, env=inject_faults(WEIR_KILL_AT=point), check=False
    )
    assert result.returncode == -signal.SIGKILL
    assert (scenario.workspace.path / ".git/weir-checkout").exists()
    assert (scenario.workspace.path / ".git/index").read_bytes() == old_index


def test_recovery_repairs_lost_writes_and_keeps_later_edits(origin):
    scenario = SyncScenario(origin)
    workspace = scenario.workspace
    kill_before_index_is_replaced(scenario)
    # A power loss leaves empty, zero-filled and missing files.
    (workspace.path / "src/0/3").write_bytes(b"")
    (workspace.path / "src/1/4").write_bytes(bytes(100))
    (workspace.path / "src/0/9").unlink()
    (workspace.path / "src/2/5").write_text("edited after the crash")
    assert "src/2/5 (local edit)" in workspace.run_weir("verify").stderr
    expected = scenario.states[scenario.new_commit] | {
        "src/2/5": ("file", b"edited after the crash")
    }
    assert read_working_tree(workspace.path) == expected
    assert workspace.get_git_status() == [" M edited", " M src/2/5"]


def test_recovery_keeps_a_new_file_that_the_user_has_shortened(origin):
    scenario = SyncScenario(origin)
    kill_before_index_is_replaced(scenario)
    path = scenario.workspace.path / "src/2/5"
    shortened = path.read_bytes()[:-1]
    path.write_bytes(shortened)
    assert "src/2/5 (local edit)" in scenario.workspace.run_weir("status").stderr
    assert path.read_bytes() == shortened


def test_recovery_completes_a_partly_written_loose_blob(origin):
    origin.commit({"README": ""})
    workspace = origin.clone()
    content = random.Random(1).randbytes(5 * 2**20)
    workspace.commit_files({"large": content})
    workspace.run("push", "origin", "main")
    (workspace.path / "large").unlink()
    scenario = SimpleNamespace(origin=origin, workspace=workspace, arguments=["sync", "-f"])
    point = list_fault_points(scenario).index(("write", "large")) + 3
    environment = inject_faults(WEIR_KILL_AT=point)
    workspace.run_weir(*scenario.arguments, env=environment, check=False)
    assert 0 < (workspace.path / "large").stat().st_size < len(content)
    workspace.run_weir("sync")
    assert (workspace.path / "large").read_bytes() == content


@pytest.mark.parametrize("options", [[], ["--virtual"]], ids=["real", "virtual"])
@pytest.mark.parametrize("arguments", [["sync", "--no-fetch", "main"], ["fetch"]])
def test_a_commit_of_git_is_synced_once_before_a_ref_or_a_file_changes(
    origin, daemon, options, arguments
):
    origin.commit({"file": "old"})
    workspace = origin.clone(*options)
    workspace.run("switch", "-c", "mine")
    commit = workspace.commit_files({"file": "mine"})
    blob = workspace.resolve_revision("HEAD:file")
    origin.commit({"other": "new"})
    suffixes = (f"{blob[:2]}/{blob[2:]}", f"{commit[:2]}/{commit[2:]}", "refs/heads/mine")

    def count_synced_files():
        calls = record_calls(arguments, workspace.path)
        workspace.path.with_suffix(".log").unlink()
        earlier_calls = takewhile(
            lambda call: call[0] == "sync" or call[1].name not in ("file", "HEAD", "main"), calls
        )
        paths = [str(path) for name, path in earlier_calls if name == "sync"]
        return sum(path.endswith(suffixes) and "/logs/" not in path for path in paths)

    assert count_synced_files() == len(suffixes)
    count_synced_files()  # It repeats the files of the clock tick in which the first began.
    assert count_synced_files() == 0


@pytest.mark.parametrize("cause", ["branch", "tag", "clock_set_back"])
def test_a_flush_does_not_depend_on_new_objects_or_the_clock(origin, cause):
    origin.commit({"file": "old"})
    workspace = origin.clone()
    workspace.run("switch", "--detach")
    workspace.commit_files({"file": "first"})
    workspace.run_weir("fetch")
    workspace.run_weir("fetch")
    if cause == "clock_set_back":
        commit = workspace.commit_files({"file": "second"})
        workspace.run("status")
        os.utime(workspace.path / ".git/weir/git-writes-flushed")
        suffix = commit[2:]
    else:
        workspace.run(cause, "mine")
        suffix = "/mine"
    calls = record_calls(["sync", "main"], workspace.path)
    assert any(name == "sync" and str(path).endswith(suffix) for name, path in calls)


def interrupt_sync(origin, workspace, *options):
    """Kills a sync before it replaces the index, and removes its lock as Git advises."""
    workspace.run_weir("fetch")
    scenario = SimpleNamespace(origin=origin, workspace=workspace, arguments=["sync", *options])
    kill_before_index_is_replaced(scenario)
    (workspace.path / ".git/index.lock").unlink()


@pytest.mark.parametrize("change", ["staged_files", "permissions"])
def test_recovery_of_a_forced_sync_keeps_later_changes(origin, change):
    origin.commit({"file": "1", "other": "1"})
    workspace = origin.clone()
    commit = origin.commit({"file": "2"})
    interrupt_sync(origin, workspace, "--force")
    (workspace.path / "other").chmod(0o600)
    names = ["new", "other"] if change == "staged_files" else []
    for name in names:
        (workspace.path / name).write_text("mine")
        workspace.run("add", name)
    workspace.run_weir("status")
    assert workspace.resolve_revision() == commit
    assert all((workspace.path / name).read_text() == "mine" for name in names)
    assert workspace.get_git_status() == (["A  new", "M  other"] if names else [])
    assert (workspace.path / "other").stat().st_mode & 0o777 == 0o600


def test_recovery_refuses_to_write_into_a_mount(origin, daemon):
    first = origin.commit({"file": "1"})
    workspace = origin.clone()
    origin.commit({"game/new": "2"})
    interrupt_sync(origin, workspace)
    shutil.rmtree(workspace.path / "game")
    inner = origin.clone("--virtual", "--revision", first, name="workspace/game")
    assert "is mounted at" in workspace.run_weir("sync", check=False).stderr
    assert not (inner.path / "new").exists()


def test_interrupted_checkout_is_abandoned_after_a_git_commit(origin):
    scenario = SyncScenario(origin)
    workspace = scenario.workspace
    kill_before_index_is_replaced(scenario)
    (workspace.path / ".git/index.lock").unlink()
    workspace.run("commit", "-q", "-m", "Mine", "edited")
    commit = workspace.resolve_revision()
    assert "abandoning the interrupted checkout" in workspace.run_weir("verify").stderr
    assert workspace.resolve_revision() == commit


def test_a_forced_sync_follows_an_interrupted_one_of_the_same_branch(origin):
    scenario = SyncScenario(origin)
    kill_before_index_is_replaced(scenario)
    scenario.workspace.run_weir("sync", "--force", "main")
    assert scenario.workspace.resolve_revision() == scenario.new_commit
    assert scenario.workspace.get_git_status() == []


def test_sigterm_waits_for_the_working_tree(origin):
    scenario = SyncScenario(origin)
    environment = inject_faults(
        WEIR_TERMINATE_AT=list_fault_points(scenario).index(("write", "src/0/3"))
    )
    result = scenario.workspace.run_weir(*scenario.arguments, env=environment, check=False)
    assert result.returncode == -signal.SIGTERM
    scenario.check_state(scenario.workspace, [scenario.new_commit])
    assert list_temporary_files(scenario.workspace) == []


class VolatileDisk:
    """Tracks the file contents and directory entries that a power loss could undo."""

    def __init__(self):
        self.contents = set()
        self.entries = set()
        self.rename_source = None

    def apply_call(self, name, path):
        if name == "syncfs":
            self.contents, self.entries = set(), set()
        elif name == "sync":
            self.contents.discard(path)
            self.entries = {entry for entry in self.entries if entry.parent != path}
        elif name in ("write", "truncate"):
            self.contents.add(path)
        elif name == "rename-from":
            self.rename_source = path
        else:
            self.entries.add(path)
            if name == "rename" and self.rename_source in self.contents:
                self.contents.remove(self.rename_source)
                self.contents.add(path)

    def list_paths(self):
        """Leaves out the entries of removed directories."""
        return [path for path in self.contents | self.entries if path.parent.is_dir()]


@pytest.mark.parametrize("extra_file_count", [0, 300])
def test_each_step_is_durable_before_the_next(origin, extra_file_count):
    scenario = SyncScenario(origin, extra_file_count)
    root = scenario.workspace.path
    git_directory = root / ".git"
    calls = record_calls(scenario.arguments, root)
    calls = [call for call in calls if call[1].is_relative_to(root)]

    def is_essential(path):
        is_pack = path.parent.name == "pack" and path.suffix in (".pack", ".idx", ".promisor")
        return git_directory not in [path, *path.parents] or is_pack or ("rename", path) in steps

    steps = [
        ("rename", git_directory / "refs/remotes/origin/main"),
        ("rename", git_directory / "weir-checkout"),
        next(call for call in calls if root in call[1].parents and ".git" not in call[1].parts),
        ("rename", git_directory / "info/sparse-checkout"),
        ("rename", git_directory / "index"),
        ("rename", git_directory / "refs/heads/main"),
        ("remove", git_directory / "weir-checkout"),
    ]
    positions = [calls.index(step) for step in steps]
    assert positions == sorted(positions)
    disk = VolatileDisk()
    for position, call in enumerate(calls):
        if position in positions:
            assert list(filter(is_essential, disk.list_paths())) == [], call
        disk.apply_call(*call)


@pytest.mark.parametrize("initial_mebibytes,uses_syncfs", [(0, True), (140, True), (400, False)])
def test_flush_method_depends_on_the_initial_dirty_bytes(
    origin, cluster, initial_mebibytes, uses_syncfs
):
    scenario = SyncScenario(origin, extra_file_count=150)
    meminfo, log = origin.directory / "meminfo", origin.directory / "calls"

    def set_dirty(mebibytes=10_000):
        meminfo.write_text(f"\nDirty: {1024 * mebibytes} kB\n")

    set_dirty(initial_mebibytes)
    with DelayingProxy(cluster, "history-plan", set_dirty) as proxy:
        environment = inject_faults(WEIR_MEMINFO=meminfo, WEIR_FAULT_LOG=log, http_proxy=proxy.url)
        scenario.workspace.run_weir(*scenario.arguments, env=environment)
    is_in_memory = run_command(["stat", "-f", "-c", "%T", log]).stdout.strip() == "tmpfs"
    assert ("\nsyncfs " in log.read_text()) == (is_in_memory or uses_syncfs)


@needs_mounts
@pytest.mark.parametrize("extra_file_count", [0, 150])
def test_power_loss_on_ext4(origin, tmp_path, extra_file_count):
    scenario = SyncScenario(origin, extra_file_count)
    disk = tmp_path / "disk"
    workspace = Workspace(origin.git, disk / "workspace")
    call_count = len(list_fault_points(scenario))
    points = random.Random(1).sample(range(call_count), min(POINT_COUNT, call_count))
    for point in [*points, 2 * call_count]:
        # A loop device can outlive its mount, and mounting the same file would reuse its cache.
        image, surviving_image = tmp_path / f"{point}.before", tmp_path / f"{point}.after"
        run_command(["mkfs.ext4", "-q", "-F", "-b", "4096", image, "32m"])
        with mount(image, disk, "-o", "loop"):
            shutil.copytree(scenario.workspace.path, workspace.path, symlinks=True)
            run_command(["sync", "--file-system", disk])
            result = workspace.run_weir(
                *scenario.arguments, env=inject_faults(WEIR_KILL_AT=point), check=False
            )
            cut_power(disk, commits_journal=point % 2 == 0)
        shutil.copyfile(image, surviving_image)
        with mount(surviving_image, disk, "-o", "loop"):
            if result.returncode == 0:
                scenario.check_state(workspace, [scenario.new_commit])
            scenario.check_recovery(workspace, runs_verify_first=True)
        image.unlink()
        surviving_image.unlink()


def run_until_power_loss(tmp_path, run, check, commits_journal=False):
    """Calls `run` and, after a power loss, `check` with the same ext4 file system at disk/."""
    image, surviving_image = tmp_path / "before", tmp_path / "after"
    run_command(["mkfs.ext4", "-q", "-F", "-b", "4096", image, "32m"])
    with mount(image, tmp_path / "disk", "-o", "loop,noauto_da_alloc,commit=600"):
        workspace = run()
        cut_power(tmp_path / "disk", commits_journal)
    shutil.copyfile(image, surviving_image)
    with mount(surviving_image, tmp_path / "disk", "-o", "loop"):
        check(workspace)


@needs_mounts
@pytest.mark.parametrize("path", ["new", "src/dé\nep/new", "src/mixed/new", "src/pipe"])
def test_the_removals_of_a_clean_survive_a_power_loss(origin, tmp_path, path):
    origin.commit({".gitignore": "*.o\n", "src/file": "1"})

    def run():
        workspace = origin.clone(name="disk/workspace")
        (workspace.path / "src/mixed").mkdir()
        (workspace.path / "src/mixed/ignored.o").touch()
        (workspace.path / path).parent.mkdir(exist_ok=True)
        (os.mkfifo if path == "src/pipe" else os.mknod)(workspace.path / path)
        run_command(["sync", "--file-system", workspace.path])
        workspace.run_weir("sync", "--force", "--clean")
        return workspace

    def check(workspace):
        assert not (workspace.path / path).exists()

    run_until_power_loss(tmp_path, run, check)


def test_a_clean_of_a_mount_syncs_the_changed_directory(origin, daemon):
    origin.commit({"src/file": "1"})
    workspace = origin.clone("--virtual")
    (workspace.path / "src/new").touch()
    calls = record_calls(["sync", "--force", "--clean"], workspace.path)
    assert ("sync", workspace.path / "src") in calls


@needs_mounts
def test_a_sync_makes_the_config_of_local_work_durable(origin, tmp_path):
    origin.commit({"file": "1"})
    origin.commit({"file": "2"}, branch="topic")

    def run():
        workspace = origin.clone(name="disk/workspace")
        workspace.commit_files({"file": "mine"})
        workspace.run("config", "user.name", "Ada")
        workspace.run_weir("sync", "origin/topic")
        return workspace

    def check(workspace):
        assert workspace.get_output("config", "--local", "user.name") == "Ada"

    run_until_power_loss(tmp_path, run, check, commits_journal=True)


@needs_mounts
def test_full_tmpfs(origin, tmp_path):
    scenario = SyncScenario(origin, extra_file_count=150)
    disk = tmp_path / "disk"
    workspace = Workspace(origin.git, disk / "workspace")
    exit_codes = set()
    for free_kibibytes in [*range(0, 100, 4), *range(100, 1500, 100)]:
        with mount("tmpfs", disk, "-t", "tmpfs", "-o", "size=8m"):
            shutil.copytree(scenario.workspace.path, workspace.path, symlinks=True)
            (disk / "filler").write_bytes(
                bytes(shutil.disk_usage(disk).free - 1024 * free_kibibytes)
            )
            result = workspace.run_weir(*scenario.arguments, check=False)
            exit_codes.add(result.returncode)
            (disk / "filler").unlink()
            # The space check leaves no half-updated working tree.
            scenario.check_state(workspace, [scenario.old_commit, scenario.new_commit])
            scenario.check_recovery(workspace, runs_verify_first=False)
    assert exit_codes == {0, 9}


@pytest.mark.parametrize("is_permanent", [False, True])
def test_cut_connection(origin, cluster, tmp_path, is_permanent):
    scenario = SyncScenario(origin, extra_file_count=150)

    def copy_workspace(name):
        shutil.copytree(scenario.workspace.path, tmp_path / name, symlinks=True)
        return Workspace(origin.git, tmp_path / name)

    def try_point(max_bytes):
        workspace = copy_workspace(f"cut-{max_bytes}")
        with MeteringProxy(cluster, max_bytes, cut_count=ENDLESS if is_permanent else 2) as proxy:
            result = workspace.run_weir(*scenario.arguments, env=use_proxy(proxy), check=False)
        assert result.returncode == (6 if is_permanent else 0), result.stderr
        scenario.check_state(
            workspace, [scenario.old_commit if is_permanent else scenario.new_commit]
        )
        scenario.check_recovery(workspace, runs_verify_first=False)

    total_bytes = copy_workspace("whole").get_json(*scenario.arguments)["transfer"][
        "received_bytes"
    ]
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(try_point, [total_bytes * eighths // 8 for eighths in (0, 1, 3, 6)]))


def test_large_clone_resumes_after_a_cut_connection(origin, cluster, tmp_path):
    size = 20 << 20
    first = origin.commit({f"old/{n}": random.Random(n).randbytes(size // 20) for n in range(20)})
    origin.commit({"old": None, "new": random.Random(99).randbytes(2 << 20)}, parent=first)
    arguments = ["clone", origin.url, tmp_path / "clone", "--filter", "blob:limit=1500k", "--json"]
    with MeteringProxy(cluster, size + (1 << 20), cut_count=ENDLESS) as proxy:
        result = run_weir(*arguments, env=use_proxy(proxy), check=False)
    assert result.returncode == 6 and "can resume" in result.stderr
    assert not (tmp_path / "clone").exists()
    assert json.loads(run_weir(*arguments).stdout)["transfer"]["received_bytes"] < size // 4
    origin.check_workspace(Workspace(origin.git, tmp_path / "clone"), "main")


def test_concurrent_commands_are_serialized(origin):
    scenario = SyncScenario(origin)
    commands = [["sync", scenario.old_commit], ["sync", "main"], ["fetch"], ["verify"], ["evict"]]
    commands += [
        ["hydrate", "--history", "."],
        ["cat", "HEAD:art/model"],
        scenario.arguments + ["HEAD"],
    ]
    processes = [
        subprocess.Popen(
            [find_program("weir"), *command],
            cwd=scenario.workspace.path,
            env=make_environment(),
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
        )
        for command in commands * 2
    ]
    results = [(process.communicate()[1], process.returncode) for process in processes]
    assert [result for result in results if result[1] != 0] == []
    scenario.workspace.run_weir("sync", "main")
    scenario.check_state(scenario.workspace, [scenario.new_commit])
    scenario.workspace.check_integrity()
