"""Listings of directories that a running process changes, /proc included.

Path.glob() raises if a directory disappears during the listing, and stat() if a file does after it.
"""

import contextlib
import glob
from pathlib import Path


def list_paths(directory: Path, pattern: str) -> list[Path]:
    names = glob.glob(pattern, root_dir=directory, recursive=True, include_hidden=True)
    return sorted(directory / name for name in names)


def list_file_sizes(directory: Path, pattern: str) -> list[int]:
    sizes = []
    for path in list_paths(directory, pattern):
        with contextlib.suppress(FileNotFoundError):
            if path.is_file():
                sizes.append(path.stat().st_size)
    return sizes


def read_files(directory: Path, pattern: str) -> list[bytes]:
    contents = []
    for path in list_paths(directory, pattern):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            contents.append(path.read_bytes())
    return contents


def read_thread_files(pid: int, name: str) -> list[str]:
    """Returns the file `name` in /proc of each thread that the process has."""
    contents = read_files(Path(f"/proc/{pid}/task"), f"*/{name}")
    return [content.decode(errors="replace") for content in contents]
