#!/usr/bin/env python3
"""Pushes the history of a SHA-1 repository one commit at a time, as years of work would arrive.

Each push holds the commit and its new trees and blobs, with no deltas, and moves a scratch ref.
A last push creates the branch. Compare a clone of it with a clone of the history pushed whole.
"""

import argparse
import subprocess
import sys
import time
from pathlib import Path
from typing import IO, Iterator

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))

from support.packs import ZERO_ID, GitObject, encode_pack, send_push  # noqa: E402

GITLINK_MODE = "160000"
SCRATCH_REF = "refs/replay/head"  # Unlike the default branch, it accepts force-pushes.


def list_new_objects(source: Path, tip: str) -> Iterator[list[str]]:
    """Yields for each commit, parents first, its id and the ids that no earlier commit has."""
    command = ["git", "--git-dir", str(source), "log", "--reverse", "--date-order", "--root"]
    command += ["--raw", "-t", "--no-abbrev", "--no-renames", "--diff-merges=first-parent"]
    seen_ids = {ZERO_ID}
    ids: list[str] = []
    with subprocess.Popen([*command, "--format=%H %T", tip], stdout=subprocess.PIPE) as log:
        assert log.stdout
        for fields in filter(None, (line.decode("latin-1").split() for line in log.stdout)):
            if fields[0].startswith(":"):
                candidates = [] if fields[1] == GITLINK_MODE else [fields[3]]
            else:
                if ids:
                    yield ids
                ids, candidates = [], fields
            ids += [candidate for candidate in candidates if candidate not in seen_ids]
            seen_ids.update(candidates)
    if log.returncode != 0:
        sys.exit(f"git log exited with status {log.returncode}")
    yield ids


def read_object(requests: IO[bytes], replies: IO[bytes], object_id: str) -> GitObject:
    """Reads from the pipes of `git cat-file --batch`."""
    requests.write(f"{object_id}\n".encode())
    requests.flush()
    _, object_type, size = replies.readline().decode().split()
    return GitObject(object_type, replies.read(int(size) + 1)[:-1])


def push_ref(url: str, ref: str, old_id: str, new_id: str, pack: bytes) -> None:
    report = send_push(url, [(old_id, new_id, ref)], pack)
    if report != ["unpack ok", f"ok {ref}"]:
        sys.exit(f"the push of {new_id} to {ref} failed: {report}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source", type=Path, help="a bare repository")
    parser.add_argument("url", help="of an empty repository on a cluster with --no-auth")
    parser.add_argument("--tip", default="HEAD")
    parser.add_argument("--ref", default="refs/heads/main")
    options = parser.parse_args()

    old_id, push_count, byte_count, start_time = ZERO_ID, 0, 0, time.monotonic()
    command = ["git", "--git-dir", options.source, "cat-file", "--batch"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as reader:
        assert reader.stdin and reader.stdout
        for ids in list_new_objects(options.source, options.tip):
            pack = encode_pack([read_object(reader.stdin, reader.stdout, item) for item in ids])
            push_ref(options.url, SCRATCH_REF, old_id, ids[0], pack)
            old_id, push_count, byte_count = ids[0], push_count + 1, byte_count + len(pack)
    push_ref(options.url, options.ref, ZERO_ID, old_id, encode_pack([]))
    seconds = time.monotonic() - start_time
    print(f"{push_count} pushes of {byte_count / 1e6:.0f} MB in {seconds:.0f} s")


if __name__ == "__main__":
    main()
