"""Damages files as a disk would, and repairs lost objects as an operator would."""

import os
import zlib
from pathlib import Path
from typing import Iterable

from support.git import GitRepository
from support.packs import GitObject


def flip_bit(path: Path, offset: int) -> None:
    """A negative `offset` counts from the end."""
    with path.open("r+b") as file:
        position = file.seek(offset, os.SEEK_END if offset < 0 else os.SEEK_SET)
        byte = file.read(1)[0]
        file.seek(position)
        file.write(bytes([byte ^ 16]))


def damage_entry(segment: Path, stored_object: GitObject) -> None:
    """`stored_object` must have been pushed by `encode_pack`."""
    flip_bit(segment, segment.read_bytes().index(zlib.compress(stored_object.content, 1)) + 10)


def find_largest_file(paths: Iterable[Path]) -> Path:
    return max(paths, key=lambda path: path.stat().st_size)


def make_repair_commit(repository: GitRepository) -> str:
    """Follows "Repair a lost object" of docs/operators/backup.md."""
    entry = f"040000 tree {repository.resolve_revision('main^{tree}')}\trepair\n"
    tree = repository.get_output("mktree", stdin=entry)
    return repository.get_output("commit-tree", "-m", "Repair", tree)
