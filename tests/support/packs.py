"""Builds packs and receive-pack requests by hand, so that a test can send what Git would not."""

import hashlib
import http.client
import struct
import zlib
from dataclasses import dataclass
from typing import Mapping, Optional, Sequence
from urllib.parse import urlsplit

from support.cluster import Node
from support.http import Response, send_request

ZERO_ID = "0" * 40
_TYPE_NUMBERS = {"commit": 1, "tree": 2, "blob": 3, "tag": 4, "ref_delta": 7}
_MODES = {"blob": "100644", "tree": "40000"}


@dataclass(frozen=True)
class GitObject:
    """An object of a SHA-1 repository. Its content need not be well formed."""

    type: str
    content: bytes

    @property
    def id(self) -> str:
        header = f"{self.type} {len(self.content)}\0".encode()
        return hashlib.sha1(header + self.content).hexdigest()


def make_tree(children: Mapping[str, GitObject]) -> GitObject:
    """The names of subtrees must sort alike with and without a trailing slash."""
    entries = (
        f"{_MODES[child.type]} {name}\0".encode() + bytes.fromhex(child.id)
        for name, child in sorted(children.items())
    )
    return GitObject("tree", b"".join(entries))


def make_commit(
    tree: GitObject, parent_id: Optional[str] = None, subject: str = "Change a file"
) -> GitObject:
    parent = f"parent {parent_id}\n" if parent_id else ""
    identity = "Test <test@example.com> 1700000000 +0000"
    text = f"tree {tree.id}\n{parent}author {identity}\ncommitter {identity}\n\n{subject}\n"
    return GitObject("commit", text.encode())


def make_change(content: bytes, parent_id: Optional[str] = None) -> list[GitObject]:
    """Returns a commit, its tree and the tree's only file, `file`, which holds `content`."""
    blob = GitObject("blob", content)
    tree = make_tree({"file": blob})
    return [make_commit(tree, parent_id), tree, blob]


def encode_varint(value: int) -> bytes:
    if value < 0x80:
        return bytes([value])
    return bytes([value & 0x7F | 0x80]) + encode_varint(value >> 7)


def encode_entry(
    entry_type: str, data: bytes, base_id: str = "", stated_size: Optional[int] = None
) -> bytes:
    size = len(data) if stated_size is None else stated_size
    header = encode_varint(size >> 4 << 7 | _TYPE_NUMBERS[entry_type] << 4 | size & 0xF)
    return header + bytes.fromhex(base_id) + zlib.compress(data, 1)


def frame_pack(entries: Sequence[bytes]) -> bytes:
    pack = b"PACK" + struct.pack(">II", 2, len(entries)) + b"".join(entries)
    return pack + hashlib.sha1(pack).digest()


def encode_pack(objects: Sequence[GitObject]) -> bytes:
    return frame_pack([encode_entry(item.type, item.content) for item in objects])


def encode_packet(payload: bytes) -> bytes:
    return b"%04x" % (len(payload) + 4) + payload


def decode_packets(data: bytes) -> list[bytes]:
    """Returns the payloads up to the first flush packet."""
    payloads = []
    while data and (length := int(data[:4], 16)):
        payloads.append(data[4:length])
        data = data[length:]
    return payloads


def encode_push(
    updates: Sequence[tuple[str, str, str]], pack: bytes, capabilities: str = "report-status"
) -> bytes:
    """`updates` holds (old id, new id, ref name)."""
    lines = [" ".join(update) for update in updates]
    lines[0] += "\0" + capabilities
    return b"".join(encode_packet(line.encode()) for line in lines) + b"0000" + pack


def post_push(url: str, body: bytes, headers: Optional[Mapping[str, str]] = None) -> Response:
    all_headers = {"Content-Type": "application/x-git-receive-pack-request", **(headers or {})}
    return send_request("POST", f"{url}/git-receive-pack", body, all_headers)


def send_push(
    url: str,
    updates: Sequence[tuple[str, str, str]],
    pack: bytes,
    capabilities: str = "report-status",
) -> list[str]:
    """Returns the lines of the status report."""
    response = post_push(url, encode_push(updates, pack, capabilities))
    assert response.status == 200, response.text
    return [line.decode().rstrip("\n") for line in decode_packets(response.body)]


def push_change(url: str, ref: str, content: bytes, old_id: str = ZERO_ID) -> list[GitObject]:
    """Moves `ref` to a child of `old_id` and returns the objects of `make_change`."""
    objects = make_change(content, None if old_id == ZERO_ID else old_id)
    report = send_push(url, [(old_id, objects[0].id, ref)], encode_pack(objects))
    assert report == ["unpack ok", f"ok {ref}"], report
    return objects


def upload_chunk(node: Node, number: int) -> None:
    """Uploads chunk `number` of `weir-bench read-chunks` as a segment of the repository `bench`."""
    body = b"\x01" + struct.pack(">II", 4, 9) + b"\x00\x04\x00\xfb\xff" + struct.pack(">I", number)
    assert node.send_request("POST", "/bench.git/weir/v1/upload-chunks", body=body).status == 200


class HeldPush:
    """A push whose last byte is sent only by `finish`."""

    def __init__(self, url: str, body: bytes, headers: Mapping[str, str] = {}) -> None:
        self._last_byte = body[-1:]
        parts = urlsplit(url)
        self._connection = http.client.HTTPConnection(parts.netloc)
        self._connection.putrequest("POST", f"{parts.path}/git-receive-pack")
        self._connection.putheader("Content-Type", "application/x-git-receive-pack-request")
        self._connection.putheader("Content-Length", str(len(body)))
        for name, value in headers.items():
            self._connection.putheader(name, value)
        self._connection.endheaders(body[:-1])

    def finish(self) -> str:
        """Returns the body of the response."""
        self._connection.send(self._last_byte)
        report = self._connection.getresponse().read().decode()
        self._connection.close()
        return report
