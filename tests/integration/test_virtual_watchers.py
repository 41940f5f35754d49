"""The inotify events of a sync in a virtual workspace."""

import ctypes
import os
import struct
import threading

import pytest
from support.mounts import get_git_directory
from support.programs import run_command, run_weir
from support.workspaces import make_link, read_working_tree

pytestmark = pytest.mark.usefixtures("daemon")

IN_CREATE, IN_DELETE, IN_ISDIR = 0x100, 0x200, 0x40000000
EVENT_HEADER = struct.Struct("iIII")


class Watcher:
    """Watches directories below `root`, and looks up no name in them."""

    def __init__(self, root, *directories):
        libc = ctypes.CDLL(None)
        self.file = open(libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC), "rb", buffering=0)
        mask = IN_CREATE | IN_DELETE
        self.directories = {
            libc.inotify_add_watch(self.file.fileno(), bytes(root / directory), mask): directory
            for directory in directories
        }

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.file.close()

    def read_events(self):
        """Returns the queued events, such as "+file" and "-directory/"."""
        data, events = self.file.read(1 << 20) or b"", []
        while data:
            watch, mask, _, size = EVENT_HEADER.unpack_from(data)
            start, end = EVENT_HEADER.size, EVENT_HEADER.size + size
            name, data = data[start:end], data[end:]
            if mask & (IN_CREATE | IN_DELETE):
                path = os.path.join(self.directories[watch], name.rstrip(b"\0").decode())
                events.append("-+"[bool(mask & IN_CREATE)] + path + "/" * bool(mask & IN_ISDIR))
        return sorted(events)


def test_sync_raises_one_event_for_each_changed_name(origin):
    names = ["changed", "removed", "same", "to_directory", "to_file/a", "old/a", "src/a", "src/b"]
    origin.commit({name: "1" for name in names})
    workspace = origin.clone("--virtual")
    read_working_tree(workspace.path)
    changes = {"changed": "2", "added": "2", "link": make_link("same"), "new/deep/a": "2"}
    removals = dict.fromkeys(["removed", "to_directory", "to_file/a", "old/a", "src/b"])
    origin.commit({**changes, **removals, "to_directory/a": "2", "to_file": "2", "src/a": "2"})
    with Watcher(workspace.path, "", "src") as watcher:
        workspace.run_weir("sync")
        created = ["added", "changed", "link", "new/", "src/a", "to_directory/", "to_file"]
        expected = [f"+{path}" for path in created] + ["-old/", "-removed", "-src/b"]
        assert watcher.read_events() == expected
        origin.check_workspace(workspace, "main")
        workspace.run_weir("sync", "--force")
        assert watcher.read_events() == []
    assert len(os.listdir(get_git_directory(workspace) / "weir-virtual/files")) == 1  # .git


def test_events_are_for_names_that_were_looked_up_or_listed(origin):
    paths = ["listed/a", "entered/known", "entered/unknown"]
    origin.commit(dict.fromkeys(paths, "1"))
    workspace = origin.clone("--virtual")
    os.listdir(workspace.path / "listed")
    (workspace.path / "entered/known").stat()
    origin.commit(dict.fromkeys(paths, "2"))
    with Watcher(workspace.path, "listed", "entered") as watcher:
        workspace.run_weir("sync")
        assert watcher.read_events() == ["+entered/known", "+listed/a"]


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can remount")
def test_name_that_the_kernel_has_forgotten_gets_its_event(origin):
    origin.commit({"config": "1"})
    workspace = origin.clone("--virtual")
    (workspace.path / "config").stat()
    with Watcher(workspace.path, "") as watcher:
        run_command(["mount", "-i", "-o", "remount", workspace.path])  # Drops the unused entries.
        origin.commit({"config": "2"})
        workspace.run_weir("sync")
        assert watcher.read_events() == ["+config"]


def test_reader_sees_only_real_files_while_events_are_sent(origin):
    changed, removed = ([f"{index % 4}/{prefix}{index}" for index in range(600)] for prefix in "cr")
    origin.commit(dict.fromkeys(changed + removed, "old"))
    workspace = origin.clone("--virtual")
    read_working_tree(workspace.path)
    origin.commit({**dict.fromkeys(changed, "newer"), **dict.fromkeys(removed)})
    stop_event, observed = threading.Event(), set()

    def observe_sizes():
        while not stop_event.is_set():
            for path in changed + removed:
                try:
                    observed.add((path[2], os.stat(workspace.path / path).st_size))
                except OSError as error:
                    observed.add((path[2], type(error)))

    readers = [threading.Thread(target=observe_sizes) for _ in range(3)]
    with Watcher(workspace.path, *"0123") as watcher:
        for reader in readers:
            reader.start()
        try:
            workspace.run_weir("sync")
        finally:
            stop_event.set()
            for reader in readers:
                reader.join()
        expected = [f"+{path}" for path in changed] + [f"-{path}" for path in removed]
        assert watcher.read_events() == sorted(expected)
    assert observed <= {("c", 3), ("c", 5), ("r", 3), ("r", FileNotFoundError)}
    origin.check_workspace(workspace, "main")


def test_events_of_an_interrupted_sync_do_not_change_later_edits(origin):
    origin.commit({"changed": "1", "removed": "1"})
    workspace = origin.clone("--virtual")
    read_working_tree(workspace.path)
    origin.commit({"changed": "2", "removed": None, "added": "2"})
    workspace.run_weir("fetch")
    lock = get_git_directory(workspace) / "refs/heads/main.lock"
    lock.touch()
    assert workspace.run_weir("sync", "--no-fetch", check=False).returncode == 3
    lock.unlink()
    (workspace.path / "removed").write_text("mine")
    (workspace.path / "added").unlink()
    with Watcher(workspace.path, "") as watcher:
        workspace.run_weir("fetch")
        assert "+changed" in watcher.read_events()
    assert read_working_tree(workspace.path) == {
        "changed": ("file", b"2"),
        "removed": ("file", b"mine"),
    }


def test_setting_turns_the_events_off(origin, tmp_path):
    origin.commit({"file": "1"})
    (tmp_path / "config").write_text("[weir]\nnotifyWatchers = false\n")
    workspace = origin.clone("--virtual", env={"GIT_CONFIG_GLOBAL": str(tmp_path / "config")})
    read_working_tree(workspace.path)
    origin.commit({"file": "2"})
    with Watcher(workspace.path, "") as watcher:
        workspace.run_weir("sync")
        assert watcher.read_events() == []
    origin.check_workspace(workspace, "main")


def test_events_reach_a_moved_workspace_and_not_its_old_path(origin):
    origin.commit({"removed": "1", "kept": "1"})
    (origin.directory / "old").mkdir()
    workspace = origin.clone("--virtual", name="old/workspace")
    read_working_tree(workspace.path)
    moved = workspace.path.parent.rename(origin.directory / "new") / "workspace"
    workspace.path.mkdir(parents=True)
    (workspace.path / "removed").write_text("unrelated")
    origin.commit({"removed": None, "added": "2"})
    with Watcher(moved, "") as watcher:
        run_weir("-C", moved, "sync")
        assert watcher.read_events() == ["+added", "-removed"]
    assert os.listdir(workspace.path) == ["removed"]


def test_events_change_no_file_system_mounted_over_a_directory(origin, tmp_path):
    if os.geteuid() != 0:
        pytest.skip("only root can bind a directory")
    origin.commit({"dir/removed": "1", "dir/kept": "1"})
    workspace = origin.clone("--virtual")
    read_working_tree(workspace.path)
    origin.commit({"dir/removed": None, "dir/added": "2"})
    (tmp_path / "other").mkdir()
    (tmp_path / "other/removed").write_text("unrelated")
    run_command(["mount", "--bind", tmp_path / "other", workspace.path / "dir"])
    try:
        workspace.run_weir("sync")
    finally:
        run_command(["umount", workspace.path / "dir"])
    assert os.listdir(tmp_path / "other") == ["removed"]
