"""Sends hand-made protocol v2 requests to Weir and to stock `git upload-pack`."""

import tempfile
from dataclasses import dataclass, field
from pathlib import Path
from typing import Iterator, Mapping, Optional, Sequence

from support.git import GitRepository
from support.http import Response, send_request
from support.packs import encode_packet

FLUSH = b"0000"
DELIMITER = b"0001"
LENGTH_DIGITS = 4
PACK_BAND = 1
ERROR_BAND = 3


def encode_lines(lines: Sequence[str]) -> bytes:
    return b"".join(encode_packet(f"{line}\n".encode()) for line in lines)


def encode_command(command: str, arguments: Sequence[str], object_format: str = "sha1") -> bytes:
    capabilities = encode_lines([f"command={command}", f"object-format={object_format}"])
    return capabilities + DELIMITER + encode_lines(arguments) + FLUSH


def decode_all_sections(data: bytes) -> Iterator[bytes]:
    """Yields the payload of each data packet, also after a flush or a delimiter."""
    offset = 0
    while offset < len(data):
        start = offset + LENGTH_DIGITS
        length = int(data[offset:start], 16)
        offset += max(length, LENGTH_DIGITS)
        if length >= LENGTH_DIGITS:
            yield data[start:offset]


@dataclass
class Reply:
    lines: list[str] = field(default_factory=list)  # Everything before the pack.
    pack: bytes = b""
    error: str = ""

    def list_values(self, keyword: str) -> set[str]:
        """Returns the second word of each line whose first word is `keyword`."""
        return {line.split()[1] for line in self.lines if line.startswith(f"{keyword} ")}


def parse_reply(data: bytes) -> Reply:
    reply = Reply()
    pack = bytearray()
    for payload in decode_all_sections(data):
        if payload.startswith(b"ERR "):
            reply.error = payload[4:].decode()
        elif reply.lines[-1:] != ["packfile"]:
            reply.lines.append(payload.decode().removesuffix("\n"))
        elif payload[0] == PACK_BAND:
            pack += payload[1:]
        elif payload[0] == ERROR_BAND:
            reply.error = payload[1:].decode()
    reply.pack = bytes(pack)
    return reply


def post_upload_pack(
    url: str, body: bytes, headers: Optional[Mapping[str, str]] = None, version: int = 2
) -> Response:
    all_headers = {"Content-Type": "application/x-git-upload-pack-request", **(headers or {})}
    if version != 0:
        all_headers["Git-Protocol"] = f"version={version}"
    return send_request("POST", f"{url}/git-upload-pack", body, all_headers)


def request_from_weir(url: str, body: bytes) -> Reply:
    response = post_upload_pack(url, body)
    assert response.status == 200, f"{response.status} {response.text}"
    return parse_reply(response.body)


def request_from_git(repository: GitRepository, body: bytes) -> Reply:
    arguments = ["-c", "uploadpack.allowFilter=true", "upload-pack", "--stateless-rpc", "."]
    environment = {"GIT_PROTOCOL": "version=2"}
    result = repository.run(*arguments, stdin=body, env=environment, binary=True, check=False)
    reply = parse_reply(result.stdout)
    if result.returncode != 0:
        reply.error = reply.error or result.stderr
    return reply


def list_pack_objects(repository: GitRepository, reply: Reply) -> set[str]:
    """Indexes the pack with Git, and checks that it is self-contained and has no duplicate.

    `repository` only selects the hash algorithm: no object is read from it or written to it.
    """
    assert not reply.error, reply.error
    with tempfile.TemporaryDirectory() as directory:
        pack = Path(directory) / "reply.pack"
        pack.write_bytes(reply.pack)
        repository.run("index-pack", pack)
        listing = repository.get_output("show-index", stdin=pack.with_suffix(".idx").read_bytes())
    object_ids = [line.split()[1] for line in listing.splitlines()]
    assert len(object_ids) == len(set(object_ids)), "the pack has an object twice"
    return set(object_ids)
