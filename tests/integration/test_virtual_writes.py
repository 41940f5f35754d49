"""Writes that meet a sync in a virtual workspace, damaged state, and the attributes of files."""

import errno
import mmap
import os
import random
import shutil
import signal
import subprocess
import time

import pytest
from support import wait_until
from support.mounts import get_git_directory, is_process_running
from support.programs import find_program, make_environment, run_command, run_weir
from support.releases import needs_release, use_release
from support.workspaces import Origin, read_working_tree

pytestmark = pytest.mark.usefixtures("daemon")


def read_recovered_files(workspace):
    """Returns the content of each file in the recovery directory by its path below that."""
    directory = get_git_directory(workspace) / "weir-virtual/lost+found"
    paths = [path for path in directory.glob("*/**/*") if path.is_file()]
    return {"/".join(path.relative_to(directory).parts[1:]): path.read_bytes() for path in paths}


def save_in_place(path, text):
    with open(path, "w") as file:
        file.write(text)


def save_by_rename(path, text):
    save_in_place(f"{path}.tmp", text)
    os.replace(f"{path}.tmp", path)


@pytest.mark.parametrize("save", [save_in_place, save_by_rename])
def test_save_after_the_switch_and_before_the_invalidation_is_kept(origin, save):
    paths = [f"dir{index % 20}/file{index}" for index in range(2000)]
    origin.commit(dict.fromkeys(paths, "old"))
    workspace = origin.clone("--virtual")
    origin.commit(dict.fromkeys(paths, "newer"))
    sizes = {(workspace.path / path).stat().st_size for path in paths}  # Fills the kernel's cache.
    assert sizes == {3}
    journal = get_git_directory(workspace) / "weir-virtual/journal"
    journal_size = journal.stat().st_size

    command = [find_program("weir"), "-C", workspace.path, "-q", "sync"]
    with subprocess.Popen(command, env=make_environment()) as sync:
        while journal.stat().st_size == journal_size and sync.poll() is None:
            pass
        saved_paths = random.Random(1).sample(paths, 50)
        for path in saved_paths:
            save(workspace.path / path, "edit")
    assert sync.returncode == 0
    assert {(workspace.path / path).read_text() for path in saved_paths} == {"edit"}
    assert workspace.get_git_status() == [f" M {path}" for path in sorted(saved_paths)]


@pytest.mark.parametrize("has_clean_filter", [False, True])
@pytest.mark.parametrize("stored_content, exit_code", [("old\n", 0), ("old\nedit\n", 3)])
def test_sync_compares_the_stored_file_and_not_the_kernels_cache(
    origin, has_clean_filter, stored_content, exit_code
):
    """The two differ from the moment that the mount applies a change until the kernel's reply."""
    origin.commit({"file": "old\n", ".gitattributes": "file filter=lower\n"})
    workspace = origin.clone("--virtual")
    origin.commit({"file": "new\n"})
    if has_clean_filter:
        workspace.run("config", "filter.lower.clean", "tr A-Z a-z")
        stored_content = stored_content.upper()
    cached_content = "old\n" if exit_code else "bad\n"
    save_by_rename(workspace.path / "file", cached_content)
    assert (workspace.path / "file").read_text() == cached_content
    local_files = (get_git_directory(workspace) / "weir-virtual/files").iterdir()
    [local_file] = [path for path in local_files if path.read_text() == cached_content]
    local_file.write_text(stored_content)
    assert workspace.run_weir("sync", check=False).returncode == exit_code


@pytest.mark.parametrize("options", [[], ["--force"]])
def test_write_through_a_descriptor_from_before_the_sync_fails(origin, options):
    origin.commit({"changed": "old", "unchanged": "old"})
    workspace = origin.clone("--virtual")
    origin.commit({"changed": "new"})
    with (
        open(workspace.path / "changed", "r+b", buffering=0) as changed,
        open(workspace.path / "unchanged", "r+b", buffering=0) as unchanged,
    ):
        workspace.run_weir("sync", *options)
        assert changed.read() == b"old"
        with pytest.raises(OSError) as failure:
            changed.write(b"edit")
        assert failure.value.errno == errno.ESTALE
        unchanged.write(b"edit")
    assert (workspace.path / "changed").read_text() == "new"
    assert workspace.get_git_status() == [" M unchanged"]


def test_store_to_a_mapping_from_before_the_sync_is_kept_and_reported(origin):
    origin.commit({"art/level": "old content"})
    workspace = origin.clone("--virtual")
    origin.commit({"art/level": "new content"})
    with open(workspace.path / "art/level", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        workspace.run_weir("sync")
        mapping[:3] = b"own"
        with pytest.raises(OSError):
            mapping.flush()
    assert (workspace.path / "art/level").read_text() == "new content"
    assert read_recovered_files(workspace) == {"art/level": b"own content"}
    assert "lost+found" in workspace.run_weir("status").stderr


def test_write_that_waits_for_its_download_is_kept_or_fails(git, start_cluster, tmp_path):
    cluster = start_cluster(voters=1)
    origin = Origin(git, tmp_path, cluster.get_url(cluster.create_repository()))
    old_commit = origin.commit({"level": "old"})
    new_commit = origin.commit({"level": "new"})
    workspace = origin.clone("--virtual")
    path = workspace.path / "level"
    path.stat()  # The sync below needs the sizes of both trees.
    workspace.run_weir("sync", old_commit)
    path.stat()
    local_files = get_git_directory(workspace) / "weir-virtual/files"
    [node] = cluster.nodes
    node.pause()
    with subprocess.Popen(["sh", "-c", f"echo edit >>{path}"]) as writer:
        try:
            wait_until(lambda: len(os.listdir(local_files)) == 2, "the start of the download")
            workspace.run_weir("sync", "--no-fetch", new_commit)
        finally:
            node.resume()
    assert writer.returncode != 0
    assert path.read_text() == "new"


def test_damaged_journal_is_an_error_that_keeps_files_under_their_names(origin):
    origin.commit({"version": "1", "src/main.c": "old"})
    workspace = origin.clone("--virtual")
    journal = get_git_directory(workspace) / "weir-virtual/journal"
    offset = journal.stat().st_size + 20
    origin.commit({"version": "2"})
    workspace.run_weir("sync")
    (workspace.path / "src/main.c").write_text("edit")
    (workspace.path / "notes").write_text("notes")
    run_weir("unmount", workspace.path)
    [journal] = workspace.path.glob(".weir-*/weir-virtual/journal")
    content = bytearray(journal.read_bytes())
    content[offset] ^= 1
    journal.write_bytes(content)

    for command in ("mount", "sync", "verify"):
        result = workspace.run_weir(command, check=False)
        assert result.returncode != 0 and "lost+found/damage-" in result.stderr
    assert workspace.run("commit", "-am", "Empty tree", check=False).returncode == 128
    workspace.run_weir("sync", "--force", "HEAD")
    origin.check_workspace(workspace, "main")
    assert workspace.get_output("symbolic-ref", "HEAD") == "refs/heads/main"
    assert read_recovered_files(workspace) == {
        "journal": content,
        "files/src/main.c": b"edit",
        "files/notes": b"notes",
    }


def test_loss_of_the_journal_and_every_edited_file_is_an_error(origin):
    origin.commit({"file": "1"})
    workspace = origin.clone("--virtual")
    assert workspace.get_git_status() == []
    run_weir("unmount", workspace.path)
    [state] = workspace.path.glob(".weir-*/weir-virtual")
    (state / "journal").unlink()
    shutil.rmtree(state / "files")
    assert "is damaged" in workspace.run_weir("mount", check=False).stderr
    assert workspace.run("commit", "-am", "Empty tree", check=False).returncode == 128
    workspace.run_weir("sync", "--force", "HEAD")
    origin.check_workspace(workspace, "main")


def test_files_that_an_older_journal_lacks_are_kept_and_reported(origin):
    origin.commit({"file": "1"})
    workspace = origin.clone("--virtual")
    old_content = (get_git_directory(workspace) / "weir-virtual/journal").read_bytes()
    (workspace.path / "notes").write_text("notes")
    run_weir("unmount", workspace.path)
    [journal] = workspace.path.glob(".weir-*/weir-virtual/journal")
    journal.write_bytes(old_content)
    assert "lost+found" in workspace.run_weir("mount").stderr
    [path] = get_git_directory(workspace).glob("weir-virtual/lost+found/*")
    assert path.read_text() == "notes"


def test_lost_saved_index_is_not_replaced_by_that_of_the_last_sync(origin):
    origin.commit({"file": "1"})
    workspace = origin.clone("--virtual")
    workspace.commit_files({"file": "2"})
    (workspace.path / "file").write_text("edit")
    run_weir("unmount", workspace.path)
    [index] = workspace.path.glob(".weir-*/weir-virtual/saved-index")
    index.unlink()
    run_weir("mount", workspace.path)
    assert workspace.run("commit", "-m", "Revert by accident", check=False).returncode == 128
    assert "index" in workspace.run_weir("sync", "HEAD", check=False).stderr
    (get_git_directory(workspace) / "index").unlink()
    workspace.run("reset", "-q")
    assert workspace.get_git_status() == [" M file"]


def test_store_to_a_mapping_survives_the_termination_of_the_mount(origin, daemon):
    origin.commit({"level": "old content"})
    workspace = origin.clone("--virtual")
    [pid] = daemon.list_mount_pids()
    with open(workspace.path / "level", "r+b") as file:
        mapping = mmap.mmap(file.fileno(), 0)
    with mapping:
        mapping[:3] = b"own"
        os.kill(pid, signal.SIGTERM)
        wait_until(lambda: not is_process_running(pid), "the end of the mount's process")
    run_weir("mount", workspace.path)
    assert (workspace.path / "level").read_text() == "own content"


def test_damaged_sizes_file_is_fetched_again(origin):
    origin.commit({"file": "content"})
    workspace = origin.clone("--virtual")
    run_weir("unmount", workspace.path)
    [sizes] = workspace.path.glob(".weir-*/weir-virtual/sizes")
    sizes.write_bytes(b"damage")
    run_weir("mount", workspace.path)
    origin.check_workspace(workspace, "main")


@needs_release
def test_journal_of_the_previous_release_opens_with_its_edits(origin, daemon):
    origin.commit({"edited": "old", "removed": "old", "dir/moved": "old", "dir/kept": "old"})
    with use_release():
        workspace = origin.clone("--virtual")
        (workspace.path / "edited").write_text("edit")
        (workspace.path / "new").write_text("new")
        (workspace.path / "removed").unlink()
        (workspace.path / "dir/moved").rename(workspace.path / "moved")
        (workspace.path / "link").symlink_to("new")
        workspace.run("add", "new")
        files, status = read_working_tree(workspace.path), workspace.get_git_status()
        daemon.stop()
    for _ in range(2):
        run_weir("mount", workspace.path)
        assert (read_working_tree(workspace.path), workspace.get_git_status()) == (files, status)
        run_weir("unmount", workspace.path)


@pytest.mark.parametrize("earlier_step", ["none", "sync", "git pull"])
def test_forced_sync_applies_new_attributes(origin, earlier_step):
    origin.commit({"tools/build.bat": "a\n", "old.cmd": "a\n", ".gitattributes": "*.cmd eol=crlf"})
    workspace = origin.clone("--virtual")
    origin.commit({".gitattributes": "*.bat eol=crlf"})
    if earlier_step == "sync":
        workspace.run_weir("sync")
    elif earlier_step == "git pull":
        workspace.run("pull", "-q", "--ff-only")
    workspace.run_weir("sync", "--force", "--clean")
    assert (workspace.path / "tools/build.bat").read_bytes() == b"a\r\n"
    assert (workspace.path / "old.cmd").read_bytes() == b"a\n"
    assert workspace.get_git_status() == []


def test_sync_makes_a_cached_file_read_only_once_it_is_lockable(origin):
    origin.commit({"art/level.bin": "content"})
    path = (workspace := origin.clone("--virtual")).path / "art/level.bin"
    for attributes, is_writable in [("*.bin lockable", False), ("", True)]:
        path.stat()
        origin.commit({".gitattributes": attributes})
        workspace.run_weir("sync", "--force")
        assert bool(path.stat().st_mode & 0o200) == is_writable


def test_forced_sync_applies_new_attribute_settings(origin):
    origin.commit({"tools/build.bat": "a\n"})
    workspace = origin.clone("--virtual")
    workspace.run("config", "core.autocrlf", "true")
    workspace.run_weir("sync", "--force")
    assert (workspace.path / "tools/build.bat").read_bytes() == b"a\r\n"


@pytest.mark.parametrize("is_edited", [False, True])
def test_link_unlink_and_rename_update_the_change_time(origin, is_edited):
    origin.commit({"file": "old"})
    path = origin.clone("--virtual").path / "file"
    if is_edited:
        path.write_text("edit")
    changes = [
        lambda: os.link(path, path.with_name("link")),
        lambda: os.rename(path.with_name("link"), path.with_name("moved")),
        lambda: os.unlink(path.with_name("moved")),
    ]
    for change in changes:
        before = path.stat()
        time.sleep(0.02)  # The clock of files advances every few milliseconds.
        change()
        after = path.stat()
        assert after.st_ctime_ns > before.st_ctime_ns and after.st_mtime_ns == before.st_mtime_ns


def test_reading_a_directory_does_not_change_it(origin, tmp_path):
    origin.commit({f"a/b{index}/c/file": "1" for index in range(3)})
    workspace = origin.clone("--virtual")
    assert run_command(["tar", "-cf", tmp_path / "archive", "a"], cwd=workspace.path).stderr == ""
