"""Decodes a SHA-1 pack, and checks that it holds what a fetch asked for."""

import hashlib
import io
import re
import struct
import zlib

from support.packs import GitObject

_TYPE_NAMES = {1: "commit", 2: "tree", 3: "blob", 4: "tag"}
_OFS_DELTA = 6
_REF_DELTA = 7
_ID_BYTES = 20
_INFLATE_STEP_BYTES = 16384
_TREE_ENTRY = re.compile(rb"\d+ ([^\0]+)\0(.{20})", re.DOTALL)


class CorruptPackError(Exception):
    pass


def decode_pack(pack: bytes) -> dict[str, GitObject]:
    """Returns the objects by their computed ids. A delta's base must precede it in the pack."""
    if pack[:4] != b"PACK" or hashlib.sha1(pack[:-_ID_BYTES]).digest() != pack[-_ID_BYTES:]:
        raise CorruptPackError(f"the pack of {len(pack)} bytes has a wrong header or trailer")
    stream = io.BytesIO(pack)
    _, _, object_count = struct.unpack(">4sII", stream.read(12))
    by_offset: dict[int, GitObject] = {}
    by_id: dict[str, GitObject] = {}
    for _ in range(object_count):
        offset = stream.tell()
        try:
            item = _read_entry(stream, by_offset, by_id)
        except (LookupError, zlib.error) as error:
            raise CorruptPackError(f"the entry at offset {offset} is invalid: {error!r}") from error
        by_offset[offset] = by_id[item.id] = item
    return by_id


def parse_tree(tree: GitObject) -> dict[str, str]:
    return {name.decode(): raw_id.hex() for name, raw_id in _TREE_ENTRY.findall(tree.content)}


def find_parent_id(commit: GitObject) -> str:
    """Returns an empty string for a root commit."""
    match = re.search(rb"^parent (\w+)$", commit.content, re.M)
    return match[1].decode() if match else ""


def check_closure(objects: dict[str, GitObject], root_id: str, follows_parents: bool) -> None:
    """Raises CorruptPackError if `objects` lacks anything that `root_id` reaches."""
    field_pattern = rb"^(?:tree|parent) (\w+)$" if follows_parents else rb"^tree (\w+)$"
    pending, visited = [root_id], set()
    while pending:
        object_id = pending.pop()
        if object_id in visited:
            continue
        visited.add(object_id)
        item = objects.get(object_id)
        if item is None:
            raise CorruptPackError(f"the pack lacks {object_id}, which {root_id} reaches")
        if item.type == "commit":
            pending += [match.decode() for match in re.findall(field_pattern, item.content, re.M)]
        elif item.type == "tree":
            pending += parse_tree(item).values()


def _read_entry(
    stream: io.BytesIO, by_offset: dict[int, GitObject], by_id: dict[str, GitObject]
) -> GitObject:
    offset = stream.tell()
    first_byte = stream.read(1)[0]
    if first_byte & 0x80:
        _skip_varint(stream)
    type_number = first_byte >> 4 & 7
    if type_number == _OFS_DELTA:
        base = by_offset[offset - _read_base_distance(stream)]
    elif type_number == _REF_DELTA:
        base = by_id[stream.read(_ID_BYTES).hex()]
    else:
        return GitObject(_TYPE_NAMES[type_number], _inflate_stream(stream))
    return GitObject(base.type, _apply_delta(base.content, _inflate_stream(stream)))


def _skip_varint(stream: io.BytesIO) -> None:
    while stream.read(1)[0] & 0x80:
        pass


def _read_base_distance(stream: io.BytesIO) -> int:
    distance = -1
    while True:
        byte = stream.read(1)[0]
        distance = (distance + 1) << 7 | byte & 0x7F
        if not byte & 0x80:
            return distance


def _inflate_stream(stream: io.BytesIO) -> bytes:
    inflater = zlib.decompressobj()
    parts = []
    while not inflater.eof:
        block = stream.read(_INFLATE_STEP_BYTES)
        if not block:
            raise zlib.error("the zlib stream has no end")
        parts.append(inflater.decompress(block))
    stream.seek(-len(inflater.unused_data), io.SEEK_CUR)
    return b"".join(parts)


def _apply_delta(base: bytes, delta: bytes) -> bytes:
    stream = io.BytesIO(delta)
    _skip_varint(stream)
    _skip_varint(stream)
    parts = []
    while opcode := stream.read(1):
        if opcode[0] & 0x80:
            operand = b"".join(stream.read(1) if opcode[0] >> i & 1 else b"\0" for i in range(7))
            offset = int.from_bytes(operand[:4], "little")
            end = offset + (int.from_bytes(operand[4:], "little") or 0x10000)
            parts.append(base[offset:end])
        else:
            parts.append(stream.read(opcode[0]))
    return b"".join(parts)
