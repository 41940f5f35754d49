"""Power losses of a client host, under real files and under a mount, and full host stores."""

import contextlib
import os
import signal
import time
from pathlib import Path

from fault.injector.disk import Disk
from fault.injector.injector import FaultInjector
from fault.record import Kind, Outcome
from fault.workload.connection import RequestError
from fault.workload.context import PROJECT_REF, SHARED_REFS, Context
from fault.workload.process_client import get_branch_name
from fault.workload.weir_client import WeirClient
from support.listings import list_paths
from support.mounts import list_mount_points
from support.packs import GitObject
from support.programs import find_program, run_command
from support.waiting import wait_until

_ROUND_COUNT = 3
_SMALL_DISK_SIZES = ["4k", "256k", "4m"]
_UNTRACKED_PATH = "notes"


def cut_client_power(injector: FaultInjector) -> None:
    modes = ["real", "virtual"] if os.access("/dev/fuse", os.R_OK | os.W_OK) else ["real"]
    for mode in modes:
        name = f"{mode}-host-{injector.random.getrandbits(32):x}"
        disk = Disk(injector.context.options.scratch_directory / name)
        client = _PowerLossClient(injector.context, f"{name}/disk/user", disk, mode == "virtual")
        client.clone_repository()
        for index in range(_ROUND_COUNT):
            client.cut_power_in_sync(PROJECT_REF if index % 2 else SHARED_REFS[0])
        client.cut_power_after_edit()
        client.shut_down()
        disk.format()


def fill_host_stores(injector: FaultInjector) -> None:
    """Covers each host's store with a small file system, which is full after a few files."""
    with contextlib.ExitStack() as stack:
        for path in sorted(injector.context.options.scratch_directory.glob("host-*/cache")):
            size = injector.random.choice(_SMALL_DISK_SIZES)
            run_command(["mount", "--types=tmpfs", f"--options=size={size}", "small", path])
            stack.callback(run_command, ["umount", "--lazy", path])
        injector.hold()


class _PowerLossClient(WeirClient):
    """Its workspace, host store and daemon state are on `disk`."""

    def __init__(self, context: Context, name: str, disk: Disk, is_virtual: bool) -> None:
        super().__init__(context, name)
        self._disk = disk
        self._is_virtual = is_virtual
        self._workspace = self.directory / "workspace"
        self._sync_seconds = 0.0

    def clone_repository(self) -> None:
        url = self.context.get_repository_url(self.choose_node())
        self.directory.mkdir()
        run_command(["sync", "--file-system", self.directory])
        start = time.monotonic()
        self.run_weir("clone", *["--virtual"] * self._is_virtual, url, str(self._workspace))
        self._sync_seconds = time.monotonic() - start

    def cut_power_in_sync(self, ref: str) -> None:
        """A sync that has finished is durable. Any other can be repeated. Saved files stay."""
        content = self._save_file(_UNTRACKED_PATH)
        arguments = ["-C", str(self._workspace), "sync", f"origin/{get_branch_name(ref)}"]
        delay_seconds = self.random.uniform(0.01, self._sync_seconds)
        result = self.run_process([str(find_program("weir")), *arguments], delay_seconds)
        head_id = self._run_git("rev-parse", "HEAD") if result.returncode == 0 else ""
        self._reboot()
        with self.record(Kind.VERIFY, action="power loss in a sync"):
            if not head_id:
                self.run_weir(*arguments)
            elif (actual_id := self._run_git("rev-parse", "HEAD")) != head_id:
                raise RequestError(Outcome.CORRUPT, f"HEAD is {actual_id}, expected {head_id}")
            self._check_workspace({_UNTRACKED_PATH: content}, f"?? {_UNTRACKED_PATH}")

    def cut_power_after_edit(self) -> None:
        os.utime(self._workspace / "data", (1, 1))
        self._run_git("status")  # It replaces the index, whose stat data is now outdated.
        contents = {path: self._save_file(path) for path in ("data", _UNTRACKED_PATH)}
        self._reboot()
        with self.record(Kind.VERIFY, action="power loss after an edit"):
            self._check_workspace(contents, f"M data\n?? {_UNTRACKED_PATH}")

    def shut_down(self) -> None:
        wait_until(lambda: not self._kill_processes(), f"the end of the processes of {self.name}")
        for path in reversed(list_mount_points(self._disk.mount_point)):
            run_command(["umount", "--lazy", "--no-canonicalize", path])

    def _run_git(self, *arguments: str) -> str:
        return self.run_local_git("-C", str(self._workspace), *arguments)

    def _save_file(self, path: str) -> bytes:
        """Appends a line durably, and returns the file's content."""
        with (self._workspace / path).open("ab") as file:
            file.write(f"{self.random.getrandbits(128):x}\n".encode())
        _sync_path(self._workspace / path)
        _sync_path(self._workspace)
        return (self._workspace / path).read_bytes()

    def _reboot(self) -> None:
        with self.record(Kind.HOST_FAULT, action="power-loss"):
            if self.random.random() < 0.5:
                # As another process might. It makes names and sizes durable, but not contents.
                other_file = self._disk.mount_point / f"other-{self.random.getrandbits(32):x}"
                other_file.touch()
                _sync_path(other_file)
            self._disk.drop_unsynced_writes()
            self.shut_down()
            self._disk.remount()
        if self._is_virtual:
            with self.record(Kind.VERIFY, action="mount"):
                self.run_weir("mount", str(self._workspace))

    def _kill_processes(self) -> bool:
        """Kills those that this client has started, and returns whether there was one."""
        marker = f"XDG_STATE_HOME={self._environment['XDG_STATE_HOME']}\0".encode()
        has_killed = False
        for path in list_paths(Path("/proc"), "[0-9]*/environ"):
            with contextlib.suppress(OSError):
                if marker in path.read_bytes():
                    os.kill(int(path.parent.name), signal.SIGKILL)
                    has_killed = True
        return has_killed

    def _check_workspace(self, saved_contents: dict[str, bytes], expected_status: str) -> None:
        rows = map(str.split, self._run_git("ls-tree", "-r", "HEAD").splitlines())
        blob_ids = {path: blob_id for _, _, blob_id, path in rows}
        blob_ids |= {path: GitObject("blob", data).id for path, data in saved_contents.items()}
        for path, blob_id in blob_ids.items():
            if GitObject("blob", (self._workspace / path).read_bytes()).id != blob_id:
                raise RequestError(Outcome.CORRUPT, f"{path} does not hold blob {blob_id}")
        if (status := self._run_git("status", "--porcelain")) != expected_status:
            raise RequestError(Outcome.CORRUPT, f"git status prints {status!r}")
        self._run_git("fsck", "--no-dangling")


def _sync_path(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
