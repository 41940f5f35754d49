"""`weir revert` flushes files in batches, and a copy before the file that replaces it."""

import os
import shutil

import pytest
from support.disks import cut_power, mount, needs_mounts
from support.editing import read, read_copies, save
from support.programs import inject_faults, run_command
from support.workspaces import Workspace

# Up to 128 files are flushed one by one.
BATCHED_FILE_COUNT = 130


def list_paths(directory, file_count):
    return [f"{directory}/{number % 10}/{number}.uasset" for number in range(file_count)]


@pytest.fixture
def list_calls(tmp_path):
    """A function that runs `weir`, and returns its (name, path) calls that change files."""
    meminfo, log = tmp_path / "meminfo", tmp_path / "calls"

    def run(workspace, *arguments, dirty_kibibytes=0, **faults):
        meminfo.write_text(f"\nDirty: {dirty_kibibytes} kB\n")
        log.write_text("")
        environment = inject_faults(WEIR_MEMINFO=meminfo, WEIR_FAULT_LOG=log, **faults)
        workspace.run_weir(*arguments, env=environment, check=not faults)
        return [tuple(line.split(" ", 1)) for line in log.read_text().splitlines()]

    return run


def find_installations(calls):
    """Returns the indexes of the calls that give a temporary file its final name."""
    return [
        index
        for index, (name, path) in enumerate(calls)
        if name == "rename-from" and ".weir-restore-" in path
    ]


def test_the_flush_count_does_not_follow_the_file_count(origin, list_calls):
    file_counts = {"first": 1, "few": BATCHED_FILE_COUNT, "many": 2 * BATCHED_FILE_COUNT}
    paths = {name: list_paths(name, count) for name, count in file_counts.items()}
    origin.commit(dict.fromkeys(sum(paths.values(), []), "v1"))
    workspace = origin.clone()

    def count_flushes(directory):
        save(workspace, dict.fromkeys(paths[directory], "staged"))
        workspace.run("add", directory)
        save(workspace, dict.fromkeys(paths[directory], "working"))
        counts = []
        for option, content in [("--keep-locks", "v1"), ("--restore", "working")]:
            calls = list_calls(workspace, "revert", option, directory)
            assert {read(workspace, path) for path in paths[directory]} == {content}
            counts.append(sum(name in ("sync", "syncfs") for name, _ in calls))
        return counts

    count_flushes("first")  # It creates the directory of the copies.
    few_counts, many_counts = count_flushes("few"), count_flushes("many")
    assert few_counts == many_counts and all(0 < count < 25 for count in many_counts)


@pytest.mark.parametrize("file_count, dirty_kibibytes", [(2, 0), (BATCHED_FILE_COUNT, 1 << 24)])
def test_separate_flushes_precede_the_first_replacement(
    origin, list_calls, file_count, dirty_kibibytes
):
    paths = list_paths("art", file_count)
    origin.commit(dict.fromkeys(paths, "v1"))
    workspace = origin.clone()
    save(workspace, dict.fromkeys(paths, "working"))

    calls = list_calls(workspace, "revert", "--keep-locks", "art", dirty_kibibytes=dirty_kibibytes)

    installations = find_installations(calls)
    last_move = max(
        index
        for index, (name, path) in enumerate(calls)
        if name == "rename" and "/reverted/" in path
    )
    copies = [workspace.path / ".git/weir/reverted/1" / path for path in paths]
    expected_paths = {*copies, *(copy.parent for copy in copies)}
    expected_paths |= {calls[index][1] for index in installations}
    assert len(installations) == file_count and "syncfs" not in dict(calls)
    assert {("sync", str(path)) for path in expected_paths} <= {
        (name, os.path.normpath(path)) for name, path in calls[last_move:installations[0]]
    }


@needs_mounts
@pytest.mark.parametrize("is_finished", [False, True])
@pytest.mark.parametrize("file_count", [2, BATCHED_FILE_COUNT])
def test_copies_survive_a_power_loss(origin, list_calls, tmp_path, file_count, is_finished):
    paths = list_paths("art", file_count)
    origin.commit(dict.fromkeys(paths, "v1"))
    template, disk = origin.clone(), tmp_path / "disk"
    arguments = ["revert", "--keep-locks", "art"]
    image, surviving_image = tmp_path / "before", tmp_path / "after"
    run_command(["mkfs.ext4", "-q", "-F", "-b", "4096", image, "32m"])

    def create_edited_workspace(name):
        workspace = Workspace(origin.git, shutil.copytree(template.path, disk / name))
        run_command(["sync", "--file-system", disk])
        save(workspace, {path: path for path in paths})
        return workspace

    with mount(image, disk, "-o", "loop,noauto_da_alloc,commit=600"):
        calls = list_calls(create_edited_workspace("recorded"), *arguments)
        point = sum(name != "rename-from" for name, _ in calls[: find_installations(calls)[1]])
        workspace = create_edited_workspace("interrupted")
        list_calls(workspace, *arguments, **({} if is_finished else {"WEIR_KILL_AT": point}))
        cut_power(disk, commits_journal=not is_finished)
    shutil.copyfile(image, surviving_image)
    with mount(surviving_image, disk, "-o", "loop"):
        assert sorted(read_copies(workspace)) == sorted(paths)
        if not is_finished:
            workspace.run_weir(*arguments)
        assert {read(workspace, path) for path in paths} == {"v1"}
        assert workspace.get_git_status() == []
