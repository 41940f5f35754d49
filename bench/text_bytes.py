#!/usr/bin/env python3
"""Compares the bytes that Weir and Git's lazy fetch send for the text files between two commits.

The repository at URL must have both commits. Weir's figure is the size of the records that a sync
receives for those files. Git's is the pack that its server builds from SOURCE for their ids.
"""

import argparse
import json
import subprocess
import urllib.request
from pathlib import Path

# A batch of text files this small stays below the size at which a response ends early.
BATCH_SIZE = 16
RESPONSE_TARGET_BYTES = 8 * 1024 * 1024
PROTOCOL_VERSION = 1
GITLINK_MODE = b"160000"


def run_git(source: Path, *arguments: str, stdin: bytes = b"") -> bytes:
    return subprocess.check_output(["git", "-C", source, *arguments], input=stdin)


def list_text_changes(source: Path, base: str, target: str) -> dict[bytes, bytes]:
    """Returns the old raw id, or zeros, by the new raw id of each added or edited text file."""
    options = ["--no-renames", "--no-abbrev", "--diff-filter=AM", base, target]
    rows = run_git(source, "diff", "--raw", *options).splitlines()
    line_counts = run_git(source, "diff", "--numstat", *options).splitlines()
    changes = {}
    for row, counts in zip(rows, line_counts):
        _, new_mode, old_id, new_id = row.split()[:4]
        if new_mode != GITLINK_MODE and not counts.startswith(b"-"):
            changes[bytes.fromhex(new_id.decode())] = bytes.fromhex(old_id.decode())
    return changes


def measure_records(url: str, changes: list[tuple[bytes, bytes]]) -> int:
    hash_version = 1 if len(changes[0][0]) == 20 else 2
    body = bytes([PROTOCOL_VERSION, hash_version, len(changes)])
    for new_id, old_id in changes:
        body += new_id + (b"\x01" + old_id if any(old_id) else b"\x00")
    with urllib.request.urlopen(f"{url}/weir/v1/objects", body) as response:
        size = len(response.read())
    if size >= RESPONSE_TARGET_BYTES:
        raise SystemExit(f"a response of {size} bytes may lack records; lower BATCH_SIZE")
    return size


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url", help="URL/NAME.git on a cluster without authentication")
    parser.add_argument("source", type=Path)
    parser.add_argument("base")
    parser.add_argument("target")
    options = parser.parse_args()
    changes = list(list_text_changes(options.source, options.base, options.target).items())
    batches = [changes[start:][:BATCH_SIZE] for start in range(0, len(changes), BATCH_SIZE)]
    ids = "".join(f"{new_id.hex()}\n" for new_id, _ in changes).encode()
    pack_options = ["-q", "--stdout", "--delta-base-offset"]
    git_bytes = len(run_git(options.source, "pack-objects", *pack_options, stdin=ids))
    weir_bytes = sum(measure_records(options.url, batch) for batch in batches)
    print(json.dumps({"blobs": len(changes), "weir_bytes": weir_bytes, "git_bytes": git_bytes}))


if __name__ == "__main__":
    main()
