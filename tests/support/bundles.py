"""A client of bundles that follows docs/internals/bundles.md, and shares no code with `weir`."""

import io
import zlib
from dataclasses import dataclass
from typing import Any, Iterator, Optional, Sequence

from support.cluster import Node
from support.git import GitRepository
from support.http import Response
from support.packs import encode_varint

MAX_BUNDLED_BLOB_BYTES = 256 << 10
REF_DELTA_TYPE = 7
GROUP_KIND = 5


def read_varint(stream: io.BytesIO) -> int:
    byte = stream.read(1)[0]
    return byte if byte < 0x80 else byte & 0x7F | read_varint(stream) << 7


def read_string(stream: io.BytesIO) -> bytes:
    return stream.read(read_varint(stream))


def encode_string(data: bytes) -> bytes:
    return encode_varint(len(data)) + data


def parse_protobuf(message: bytes) -> dict[int, list[Any]]:
    """Returns the values of each field number. The messages have only varints and strings."""
    fields: dict[int, list[Any]] = {}
    stream = io.BytesIO(message)
    while stream.tell() < len(message):
        tag = read_varint(stream)
        fields.setdefault(tag >> 3, []).append((read_string if tag & 7 else read_varint)(stream))
    return fields


def apply_delta(base: bytes, delta: bytes) -> bytes:
    stream = io.BytesIO(delta)
    assert read_varint(stream) == len(base)
    size = read_varint(stream)
    result = bytearray()
    while len(result) < size:
        command = stream.read(1)[0]
        if command < 0x80:
            result += stream.read(command)
            continue
        raw = bytes(stream.read(1)[0] if command >> bit & 1 else 0 for bit in range(7))
        offset = int.from_bytes(raw[:4], "little")
        result += base[offset:][: int.from_bytes(raw[4:], "little") or 0x10000]
    return bytes(result)


def parse_piece(piece: bytes) -> Iterator[tuple[str, Optional[str], bytes]]:
    """Yields the id of each blob, then its base and delta, or None and its content."""
    stream = io.BytesIO(piece)
    id_size = {b"\1\1": 20, b"\1\2": 32}[stream.read(2)]
    while kind := stream.read(1):
        if kind[0] == GROUP_KIND:
            group = io.BytesIO(read_string(stream))
            count = read_varint(group)
            ids = [group.read(id_size).hex() for _ in range(2 * count)]
            read_varint(group)
            deltas = io.BytesIO(zlib.decompress(group.read()))
            yield from ((ids[i], ids[count + i], read_string(deltas)) for i in range(count))
        else:
            assert kind == b"\0"
            blob_id = stream.read(id_size).hex()
            entry = io.BytesIO(read_string(stream))
            is_delta = read_varint(entry) >> 4 & 7 == REF_DELTA_TYPE
            base_id = entry.read(id_size).hex() if is_delta else None
            yield blob_id, base_id, zlib.decompress(entry.read())


def make_single_blob_key(blob_id: str, base_id: Optional[str] = None) -> bytes:
    return b"\2" + bytes.fromhex(blob_id) + (b"\1" + bytes.fromhex(base_id) if base_id else b"\0")


@dataclass(frozen=True)
class Plan:
    keys: list[bytes]  # In the order of the pieces.
    excluded_ids: set[str]
    inlined_by_key: dict[bytes, bytes]


@dataclass(frozen=True)
class BundleClient:
    """Asks `node` for bundles of the repository `name`, whose objects `source` has too."""

    source: GitRepository
    node: Node
    name: str

    def send_plan_request(
        self,
        base: Optional[str],
        target: str,
        cone: Optional[Sequence[str]] = None,
        max_blob_count: int = 1 << 30,
        max_inlined_bytes: int = 0,
    ) -> Response:
        def resolve(revision: str) -> bytes:
            return bytes.fromhex(self.source.resolve_revision(revision))

        target_id = resolve(target)
        checkout = (b"\1\1" if len(target_id) == 20 else b"\1\2") + resolve(target + "^{tree}")
        checkout += b"\1" + resolve(base + "^{tree}") if base else b"\0"
        if cone is None:
            checkout += b"\0"
        else:
            checkout += b"\1" + encode_varint(len(cone))
            checkout += b"".join(encode_string(path.encode()) for path in cone)
        body = b"\x0a" + encode_string(checkout + b"\1")
        body += b"\x12" + encode_string(resolve(base) if base else b"")
        body += b"\x1a" + encode_string(target_id)
        body += b"\x20" + encode_varint(max_blob_count)
        body += b"\x30" + encode_varint(max_inlined_bytes)
        return self.node.send_request("POST", f"/{self.name}.git/weir/v1/bundle-plan", body=body)

    def request_plan(self, *arguments: Any, **options: Any) -> Plan:
        response = self.send_plan_request(*arguments, **options)
        assert response.status == 200, response.text
        fields = parse_protobuf(read_string(io.BytesIO(response.body[1:])))
        pieces = [parse_protobuf(piece) for piece in fields.get(1, [])]
        return Plan(
            [piece[1][0] for piece in pieces],
            {parse_protobuf(blob)[1][0].hex() for blob in fields.get(2, [])},
            {piece[1][0]: piece[5][0] for piece in pieces if 5 in piece},
        )

    def send_piece_request(self, key: bytes) -> Response:
        return self.node.send_request("GET", f"/{self.name}.git/weir/v1/bundle-piece/{key.hex()}")

    def download_pieces(self, plan: Plan) -> list[bytes]:
        pieces = []
        for key in plan.keys:
            response = self.send_piece_request(key)
            assert response.status == 200, response.text
            assert plan.inlined_by_key.get(key, response.body) == response.body
            pieces.append(response.body)
        return pieces

    def read_blobs(self, commit: Optional[str], cone: Optional[Sequence[str]]) -> dict[str, bytes]:
        """Returns the content of each blob that Git's cone mode selects from `commit`."""

        def is_selected(path: str) -> bool:
            parent = path[: path.rfind("/") + 1]
            return any(path.startswith(f"{d}/") or f"{d}/".startswith(parent) for d in cone or [])

        listing = self.source.get_output("ls-tree", "-r", "-z", commit) if commit else ""
        rows = [row.replace("\t", " ", 1).split(" ", 3) for row in listing.split("\0") if row]
        ids = [row[2] for row in rows if row[1] == "blob" and (not cone or is_selected(row[3]))]
        result = self.source.run("cat-file", "--batch", stdin="\n".join(ids), binary=True)
        stream = io.BytesIO(result.stdout)
        return {i: stream.read(int(stream.readline().split()[2]) + 1)[:-1] for i in ids}

    def check_move(
        self, base: Optional[str], target: str, cone: Optional[Sequence[str]] = None, **options: int
    ) -> Plan:
        """Checks that the plan's pieces make the blobs of `target` from those of `base` alone."""
        plan = self.request_plan(base, target, cone, **options)
        blobs = self.read_blobs(base, cone)
        for piece in self.download_pieces(plan):
            for blob_id, base_id, data in parse_piece(piece):
                blobs[blob_id] = apply_delta(blobs[base_id], data) if base_id else data
        for blob_id, content in self.read_blobs(target, cone).items():
            if blob_id in plan.excluded_ids:
                assert len(content) > MAX_BUNDLED_BLOB_BYTES
            else:
                assert blobs[blob_id] == content
        return plan
