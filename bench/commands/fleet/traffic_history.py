"""Creates the commits of the step `traffic` on top of any history: a trunk, changes that have not
landed, and release branches. Equal arguments give equal commits on every machine."""

import os
import random
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from commands.fleet.agent import draw_skewed
from commands.fleet.plan import ExpectedFile, parse_files
from harness.programs import Programs

# How often each kind of branch is pushed to, and how often a job builds it.
PUSH_WEIGHTS = {"trunk": 50, "change": 45, "release": 5}
JOB_WEIGHTS = {"trunk": 50, "change": 35, "release": 15}
RELEASE_COUNT = 3
MEAN_FILE_COUNT = 30
NEIGHBOUR_PROBABILITY = 0.8
MAX_FORK_DISTANCE = 20  # Commits between the trunk's tip and the parent of a change.


class Push(NamedTuple):
    commit: str
    branch: str  # "trunk", "change/NUMBER" or "release/NUMBER".


@dataclass
class Commit:
    name: str  # An id, or a mark of `git fast-import`.
    files: list[ExpectedFile]  # Of its nearest ancestor in the source.
    edits: dict[str, bytes] = field(default_factory=dict)  # Contents that differ from `files`.


def draw_kind(generator: random.Random, weights: dict[str, int]) -> str:
    return generator.choices(list(weights), list(weights.values()))[0]


def edit_content(generator: random.Random, content: bytes) -> bytes:
    """Text gets a line. Art is rewritten whole, as by an export."""
    if b"\0" in content[:8000]:
        return b"\0" + generator.randbytes(len(content) - 1)
    lines = content.splitlines(keepends=True)
    lines.insert(generator.randrange(len(lines) or 1), b"// %x\n" % generator.getrandbits(64))
    return b"".join(lines)


class TrafficHistory:
    def __init__(self, programs: Programs, source: Path, seed: int) -> None:
        self.programs, self.source, self.generator = programs, source, random.Random(seed)
        self.commands: list[bytes] = []

    def read_commit(self, commit: str) -> Commit:
        files = parse_files(self.programs.run_git(self.source, "ls-tree", "-rz", commit))
        # Dot files, such as profiles and attributes, decide what a checkout writes.
        files = [file for file in files if file.mode == "100644" and "/." not in f"/{file.path}"]
        return Commit(commit, files)

    def draw_files(self, files: list[ExpectedFile]) -> set[ExpectedFile]:
        """Draws runs of neighbours, each from a skewed start."""
        indexes = [draw_skewed(self.generator, range(len(files)))]
        while self.generator.random() > 1 / MEAN_FILE_COUNT:
            is_neighbour = self.generator.random() < NEIGHBOUR_PROBABILITY
            start = draw_skewed(self.generator, range(len(files)))
            indexes.append((indexes[-1] + 1) % len(files) if is_neighbour else start)
        return {files[index] for index in indexes}

    def read_blobs(self, files: list[ExpectedFile]) -> list[bytes]:
        ids = "".join(f"{file.object_id}\n" for file in files).encode()
        output = self.programs.run_git(self.source, "cat-file", "--batch=%(objectsize)", stdin=ids)
        blobs, end = [], -1
        for _ in files:
            start = output.index(b"\n", end + 1) + 1
            end = start + int(output[end + 1:start])
            blobs.append(output[start:end])
        return blobs

    def add_commit(self, parent: Commit, number: int) -> Commit:
        commit = Commit(f":{number}", parent.files, dict(parent.edits))
        header = f"commit refs/traffic\nmark {commit.name}\ncommitter A <a@example.com> "
        header += f"{2_000_000_000 + number} +0000\ndata 0\nfrom {parent.name}\n"
        self.commands.append(header.encode())
        files = sorted(self.draw_files(parent.files))
        for file, blob in zip(files, self.read_blobs(files)):
            content = edit_content(self.generator, commit.edits.get(file.path, blob))
            commit.edits[file.path] = content
            path = b"".join(b"\\%03o" % byte for byte in os.fsencode(file.path))
            self.commands += [b'M 100644 inline "%s"\ndata %d\n' % (path, len(content)), content]
        self.commands.append(f"\nget-mark {commit.name}\n".encode())
        return commit

    def create_pushes(self, bases: list[str], push_count: int) -> list[Push]:
        """The trunk starts at the newest of `bases`, and the releases fork evenly from the rest."""
        trunk = [self.read_commit(bases[0])]
        forks = [bases[(len(bases) - 1) * (i + 1) // RELEASE_COUNT] for i in range(RELEASE_COUNT)]
        releases = [self.read_commit(fork) for fork in forks]
        branches = []
        for number in range(1, push_count + 1):
            kind = draw_kind(self.generator, PUSH_WEIGHTS)
            if kind == "trunk":
                trunk.append(self.add_commit(trunk[-1], number))
                branches.append(kind)
            elif kind == "change":
                self.add_commit(self.generator.choice(trunk[-MAX_FORK_DISTANCE:]), number)
                branches.append(f"change/{number:06}")
            else:
                index = self.generator.randrange(RELEASE_COUNT)
                releases[index] = self.add_commit(releases[index], number)
                branches.append(f"release/{index}")
        stream = b"".join(self.commands)
        commits = self.programs.run_git(self.source, "fast-import", "--force", stdin=stream)
        pushes = [Push(fork, f"release/{index}") for index, fork in enumerate(forks)]
        return [Push(bases[0], "trunk"), *pushes, *map(Push, commits.decode().split(), branches)]
