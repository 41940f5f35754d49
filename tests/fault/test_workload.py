"""The workload's own steps must not cause violations."""

import os
from pathlib import Path
from typing import Any

import pytest

from fault.workload.process_client import remove_workspace


def test_removal_leaves_no_file_of_detached_maintenance(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    git_directory = tmp_path / "workspace" / ".git"
    git_directory.mkdir(parents=True)
    remove_directory = os.rmdir

    def create_file_before_removal(path: str, **options: Any) -> None:
        monkeypatch.undo()
        (git_directory / "last-eviction").touch()
        remove_directory(path, **options)

    monkeypatch.setattr(os, "rmdir", create_file_before_removal)
    remove_workspace(git_directory.parent)
    assert not git_directory.parent.exists()
