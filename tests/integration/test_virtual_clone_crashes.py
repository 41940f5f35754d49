"""The same command finishes a virtual clone that was killed."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from support.fault_points import record_calls
from support.programs import inject_faults, run_weir
from support.workspaces import Workspace, read_working_tree

pytestmark = pytest.mark.usefixtures("daemon")

# Kills start this many calls before the state directory is created.
EARLIER_CALL_COUNT = 8


def test_clone_that_is_killed_after_its_download_is_resumed(origin, tmp_path):
    origin.commit({"README": "root", "code/file": "code", "art/file": "art"})
    expected_files = origin.read_git_checkout("main", ["code"])
    sparse_file = origin.write_sparse_file("code")
    arguments = ["clone", "--virtual", "--sparse-file", sparse_file, origin.url, "game"]
    origin.clone("--virtual", name="starts-the-daemon")
    (tmp_path / "recorded").mkdir()
    calls = record_calls(arguments, tmp_path / "recorded")
    paths = [str(path) for name, path in calls if name != "rename-from"]
    first_point = next(index for index, path in enumerate(paths) if "weir-virtual" in path)

    def try_point(point):
        parent = tmp_path / f"point-{point}"
        parent.mkdir()
        run_weir(*arguments, cwd=parent, env=inject_faults(WEIR_KILL_AT=point), check=False)
        is_unfinished = any(parent.rglob("weir-unfinished-clone"))
        if is_unfinished:
            run_weir(*arguments, cwd=parent)
        workspace = Workspace(origin.git, parent / "game")
        workspace.run_weir("mount")
        assert read_working_tree(workspace.path) == expected_files, point
        assert workspace.resolve_revision() == origin.source.resolve_revision("main")
        assert workspace.get_git_status() == []
        run_weir("unmount", "--force", workspace.path)
        return is_unfinished

    with ThreadPoolExecutor(4) as pool:
        assert sum(pool.map(try_point, range(first_point - EARLIER_CALL_COUNT, len(paths)))) > 10


def test_a_failed_clone_keeps_a_file_that_was_saved_meanwhile(origin, daemon, tmp_path):
    origin.commit({"file": "1"})
    destination = tmp_path / "game"
    destination.mkdir()
    hook = tmp_path / "hooks/reference-transaction"
    hook.parent.mkdir()
    hook.write_text(f"#!/bin/sh\necho saved >{destination}/notes\n")
    hook.chmod(0o755)
    (tmp_path / "config").write_text(f"[core]\nhooksPath = {hook.parent}\n")
    arguments = ["clone", "--virtual", "--profile", "absent", origin.url, destination]
    result = run_weir(*arguments, env={"GIT_CONFIG_GLOBAL": str(tmp_path / "config")}, check=False)
    assert result.returncode == 4 and "files were saved" in result.stderr
    listed_path = run_weir("mount", destination).stderr.split()[-1]
    assert (destination / listed_path).read_text() == "saved\n"
