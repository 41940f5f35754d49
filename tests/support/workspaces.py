"""Helpers for tests of the `weir` client: an origin to push to, and working-tree comparison."""

import json
import os
import shutil
import stat
import tempfile
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Mapping, Optional, Sequence, Union

from support.git import Git, GitRepository
from support.programs import Argument, run_weir

# The environment of a clone whose profile is to use a sparse index.
SPARSE_INDEX_ENVIRONMENT = {
    "GIT_CONFIG_COUNT": "1",
    "GIT_CONFIG_KEY_0": "index.sparse",
    "GIT_CONFIG_VALUE_0": "true",
}


@dataclass(frozen=True)
class Entry:
    """A tree entry that is not a plain file."""

    mode: str
    content: bytes


def make_executable(content: str) -> Entry:
    return Entry("100755", content.encode())


def make_link(target: str) -> Entry:
    return Entry("120000", target.encode())


def make_submodule(commit: str) -> Entry:
    return Entry("160000", commit.encode())


Files = Mapping[str, Union[str, bytes, Entry, None]]


def read_working_tree(root: Path) -> dict[str, tuple[str, bytes]]:
    """Returns the kind and content of everything below `root` except .git."""
    entries = {}
    for directory, subdirectories, files in os.walk(root):
        for names in (subdirectories, files):
            if Path(directory) == root and ".git" in names:
                names.remove(".git")
        for path in (Path(directory, name) for name in subdirectories + files):
            mode = path.lstat().st_mode
            if stat.S_ISLNK(mode):
                entry = ("link", os.fsencode(os.readlink(path)))
            elif stat.S_ISDIR(mode):
                entry = ("directory", b"")
            else:
                entry = ("executable" if mode & stat.S_IXUSR else "file", path.read_bytes())
            entries[str(path.relative_to(root))] = entry
    return entries


def quote_path(path: str) -> bytes:
    return b'"' + b"".join(b"\\%03o" % byte for byte in os.fsencode(path)) + b'"'


class Workspace(GitRepository):
    """A clone that `weir` made. `run` runs stock Git in it."""

    def run_weir(self, *arguments: Argument, **options: Any) -> subprocess.CompletedProcess:
        return run_weir(*arguments, cwd=self.path, **options)

    def get_json(self, *arguments: Argument, **options: Any) -> Any:
        return json.loads(self.run_weir("--json", *arguments, **options).stdout)

    def get_git_status(self) -> list[str]:
        return self.run("status", "--porcelain", "--untracked-files=all").stdout.splitlines()

    def backdate_packs(self) -> None:
        """Makes the packs old enough for the next fetch to merge them."""
        for path in self.path.glob(".git/objects/pack/*.pack"):
            os.utime(path, (0, 0))

    def check_integrity(self) -> None:
        self.run("fsck", "--no-dangling")
        self.run_weir("verify")


class Origin:
    """A bare repository below `directory` whose commits are pushed to `url`."""

    def __init__(self, git: Git, directory: Path, url: str, object_format: str = "sha1") -> None:
        self.git = git
        self.directory = directory
        self.url = url
        self.source = git.init(directory / "source.git", object_format, bare=True)
        self._commit_count = 0

    def commit(self, files: Files, branch: str = "main", parent: Optional[str] = None) -> str:
        """Commits the changes (None deletes a path), force-pushes and returns the commit id."""
        self._commit_count += 1
        ref = f"refs/heads/{branch}"
        parent = parent or self.source.get_output("for-each-ref", "--format=%(objectname)", ref)
        commit_time = 1700000000 + self._commit_count
        stream = bytearray()
        stream += f"commit {ref}\ncommitter T <t@example.com> {commit_time} +0000\n".encode()
        stream += b"data 6\nChange\n" + (f"from {parent}\n".encode() if parent else b"")
        for path, value in sorted(files.items(), key=lambda item: item[1] is not None):
            if value is None:
                stream += b"D %s\n" % quote_path(path)
                continue
            if not isinstance(value, Entry):
                value = Entry("100644", value.encode() if isinstance(value, str) else value)
            header = (value.mode.encode(), quote_path(path), len(value.content), value.content)
            if value.mode == "160000":
                stream += b"M 160000 %s %s\n" % (value.content, quote_path(path))
            else:
                stream += b"M %s inline %s\ndata %d\n%s\n" % header
        self.source.run("fast-import", "--quiet", "--force", stdin=bytes(stream))
        self.push(f"+{ref}")
        return self.source.resolve_revision(ref)

    def push(self, *refspecs: str) -> None:
        self.source.run("push", "-q", self.url, *refspecs)

    def clone(self, *options: Argument, name: str = "workspace", **run_options: Any) -> Workspace:
        run_weir("clone", self.url, self.directory / name, *options, **run_options)
        return Workspace(self.git, self.directory / name)

    def write_sparse_file(self, *directories: str) -> Path:
        path = self.directory / "directories.txt"
        path.write_text("".join(f"{directory}\n" for directory in directories or ["%root-files"]))
        return path

    def read_git_checkout(
        self, revision: str, directories: Optional[Sequence[str]] = None, config: Sequence[str] = ()
    ) -> dict[str, tuple[str, bytes]]:
        """Returns the working tree that stock Git writes. `config` has KEY=VALUE items."""
        path = Path(tempfile.mkdtemp(dir=self.directory))
        options = [f"--config={item}" for item in config]
        clone = self.git.clone(self.source.path, path, "--shared", "--no-checkout", *options)
        if directories is not None:
            clone.run("sparse-checkout", "set", "--cone", *directories)
        clone.run("checkout", "-q", "--detach", self.source.resolve_revision(revision))
        entries = read_working_tree(path)
        shutil.rmtree(path)
        return entries

    def check_workspace(
        self, workspace: Workspace, revision: str, directories: Optional[Sequence[str]] = None
    ) -> None:
        """Asserts that `workspace` is what stock Git checks out at `revision`, and is clean."""
        assert read_working_tree(workspace.path) == self.read_git_checkout(revision, directories)
        assert workspace.resolve_revision() == self.source.resolve_revision(f"{revision}^0")
        assert workspace.get_git_status() == []
        tree = self.source.resolve_revision(f"{revision}^{{tree}}")
        assert workspace.get_output("write-tree") == tree


def count_lazy_fetches(repository: GitRepository, *arguments: Argument) -> tuple[int, str]:
    """Runs Git, and returns the number of lazy fetches that it started and its output."""
    result = repository.run(*arguments, env={"GIT_TRACE": "1"})
    lines = result.stderr.splitlines()
    count = sum(
        "run_command:" in line and "negotiationAlgorithm=noop fetch" in line for line in lines
    )
    return count, result.stdout
