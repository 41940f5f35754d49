"""The project and the helpers of the tests of `weir edit`, `submit -m`, `revert` and `undo`."""

import os
import stat
from pathlib import Path
from typing import Mapping, Optional

from support.users import HERO
from support.workspaces import Origin, Workspace

TREE = "art/tree.psd"
FILES = {
    ".gitattributes": "*.psd lockable\n*.txt eol=crlf\n",
    ".gitignore": "*.tmp\n",
    ".weir/profiles/art": "art\n",
    HERO: "v1",
    TREE: "v1",
    "art/notes.txt": "one\n",
    "audio/theme.wav": "v1",
}


def save(workspace: Workspace, files: Mapping[str, Optional[str]]) -> None:
    for name, content in files.items():
        path = workspace.path / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.unlink(missing_ok=True)
        if content is not None:
            path.write_text(content)


def read(workspace: Workspace, name: str) -> str:
    return (workspace.path / name).read_text()


def is_writable(workspace: Workspace, name: str) -> bool:
    return bool((workspace.path / name).stat().st_mode & stat.S_IWUSR)


def list_locks(workspace: Workspace) -> list[str]:
    return [lock["path"] for lock in workspace.get_json("locks")["locks"]]


def read_server(origin: Origin, *arguments: str) -> str:
    origin.source.run("fetch", "-q", origin.url, "+main:main")
    return origin.source.get_output(*arguments)


def list_last_changes(origin: Origin) -> list[str]:
    return read_server(origin, "diff", "--name-status", "--no-renames", "main^", "main").split("\n")


def get_error(workspace: Workspace, exit_code: int, *arguments: str) -> str:
    result = workspace.run_weir(*arguments, check=False)
    assert result.returncode == exit_code, result.stderr
    return result.stderr


def install_hook(workspace: Workspace, name: str, script: str) -> None:
    hook = workspace.path / ".git/hooks" / name
    hook.parent.mkdir(exist_ok=True)
    hook.write_text(f"#!/bin/sh\n{script}\n")
    hook.chmod(0o755)


def read_copies(workspace: Workspace) -> list[str]:
    copies = workspace.get_json("revert", "--list")["copies"]
    return [Path(copy["location"]).read_text() for copy in copies]


def list_contents(root: Path) -> set[bytes]:
    files = (Path(directory, name) for directory, _, names in os.walk(root) for name in names)
    return {path.read_bytes() for path in files if not path.is_symlink()}
