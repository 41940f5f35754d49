"""Seeded random histories that are hard for a reachability index.

The same blob and the same tree occur at several paths and depths, files and directories swap,
changes are reverted, commit times are skewed, and tags point at every type of object.
"""

import random
from dataclasses import dataclass, field

from support.git import GitRepository

NAMES = ["a", "a.c", "a-b", "b", "c.txt", "src", "art"]
FILE_MODES = ["100644"] * 6 + ["100755", "120000"]
BLOB_SIZES = [0, 5, 99, 100, 101, 1023, 1024, 3000]
FIRST_COMMIT_TIME = 1_700_000_000
SECONDS_PER_COMMIT = 100
IDENTITY = "Test Author <author@example.com>"

# Maps a path to its mode and content.
Files = dict[str, tuple[str, bytes]]


@dataclass
class RandomHistory:
    repository: GitRepository
    commits: list[str] = field(default_factory=list)  # Parents come before children.
    refs: dict[str, str] = field(default_factory=dict)


def remove_path(files: Files, path: str) -> None:
    """Removes `path`, everything below it, and any file that has the name of an ancestor."""
    for other in list(files):
        if f"{other}/".startswith(f"{path}/") or path.startswith(f"{other}/"):
            del files[other]


class _Generator:
    def __init__(self, seed: int, hash_length: int) -> None:
        self.random = random.Random(seed)
        self.hash_length = hash_length
        self.contents: list[bytes] = []
        self.snapshots: list[Files] = []
        self.tips: list[int] = []
        self.stream = bytearray()

    def make_path(self) -> str:
        return "/".join(self.random.choices(NAMES, k=self.random.randint(1, 4)))

    def make_file(self) -> tuple[str, bytes]:
        if self.random.random() < 0.04:
            return "160000", self.random.randbytes(self.hash_length // 2).hex().encode()
        if self.contents and self.random.random() < 0.25:
            content = self.random.choice(self.contents)
        elif self.contents and self.random.random() < 0.4:
            content = self.random.choice(self.contents) + self.random.randbytes(8)
        else:
            content = self.random.randbytes(self.random.choice(BLOB_SIZES))
        self.contents.append(content)
        return self.random.choice(FILE_MODES), content

    def edit(self, files: Files) -> None:
        action = self.random.choice(["add"] * 4 + ["modify"] * 3 + ["remove", "copy", "move"])
        if action == "add" or not files:
            path = self.make_path()
            remove_path(files, path)
            files[path] = self.make_file()
            return
        path = self.random.choice(sorted(files))
        if action == "modify":
            files[path] = self.make_file()
            return
        components = path.split("/")
        source = "/".join(components[: self.random.randint(1, len(components))])
        subtree = {
            name.removeprefix(source): value
            for name, value in files.items()
            if f"{name}/".startswith(f"{source}/")
        }
        if action != "copy":
            remove_path(files, source)
        if action != "remove":
            destination = self.make_path()
            remove_path(files, destination)
            files.update({destination + suffix: value for suffix, value in subtree.items()})

    def choose_parents(self) -> list[int]:
        draw = self.random.random()
        if not self.tips or draw < 0.03:
            return []
        if draw < 0.2:
            return [self.random.randrange(len(self.snapshots))]
        count = 1 if draw < 0.75 else self.random.choice([2, 2, 2, 3])
        return self.random.sample(self.tips, min(count, len(self.tips)))

    def make_snapshot(self, parents: list[int]) -> Files:
        if parents and self.random.random() < 0.05:
            return dict(self.random.choice(self.snapshots))
        files = dict(self.snapshots[parents[0]]) if parents else {}
        for parent in parents[1:]:
            for path, value in self.snapshots[parent].items():
                if self.random.random() < 0.7:
                    remove_path(files, path)
                    files[path] = value
        for _ in range(self.random.randint(0, 4) if parents else 12):
            self.edit(files)
        return files

    def add_commit(self, max_skew_seconds: int) -> None:
        number = len(self.snapshots)
        parents = self.choose_parents()
        files = self.make_snapshot(parents)
        self.snapshots.append(files)
        self.tips = [tip for tip in self.tips if tip not in parents] + [number]

        time = FIRST_COMMIT_TIME + number * SECONDS_PER_COMMIT
        time += self.random.randint(-max_skew_seconds, max_skew_seconds)
        lines = [f"commit refs/numbered/{number:06}", f"mark :{number + 1}"]
        lines += [f"committer {IDENTITY} {time} +0000", "data <<END", f"Commit {number}", "END"]
        lines += [f"from :{parent + 1}" for parent in parents[:1]]
        lines += [f"merge :{parent + 1}" for parent in parents[1:]]
        self.stream += "\n".join([*lines, "deleteall", ""]).encode()
        for path, (mode, content) in sorted(files.items()):
            if mode == "160000":
                self.stream += f"M {mode} {content.decode()} {path}\n".encode()
            else:
                self.stream += f"M {mode} inline {path}\ndata {len(content)}\n".encode()
                self.stream += content + b"\n"


def generate_history(
    repository: GitRepository, seed: int, commit_count: int = 60, max_skew_seconds: int = 0
) -> RandomHistory:
    """Fills the empty `repository` with branches and tags. `main` is the newest commit."""
    empty_blob = repository.get_output("hash-object", "--stdin")
    generator = _Generator(seed, len(empty_blob))
    for _ in range(commit_count):
        generator.add_commit(max_skew_seconds)
    repository.run("fast-import", "--quiet", stdin=bytes(generator.stream))

    listing = repository.get_output("for-each-ref", "--format=%(objectname) %(refname)")
    numbered = [line.split() for line in listing.splitlines()]
    commits = [commit for commit, _ in numbered]
    commands = [f"delete {name}" for _, name in numbered]
    commands += [f"create refs/heads/branch-{tip} {commits[tip]}" for tip in generator.tips[:-1]]
    commands += [f"create refs/heads/main {commits[-1]}"]
    commands += [f"create refs/tags/light {generator.random.choice(commits)}"]
    repository.run("update-ref", "--stdin", stdin="".join(f"{line}\n" for line in commands))

    blob = repository.get_output("hash-object", "-w", "--stdin", stdin=f"Tagged blob {seed}")
    targets = {f"v{index}": generator.random.choice(commits) for index in range(3)}
    targets |= {"nested": "v0", "blob": blob, "tree": f"{commits[commit_count // 2]}^{{tree}}"}
    for name, target in targets.items():
        repository.run("tag", "--annotate", "--message", name, name, target)

    listing = repository.get_output("for-each-ref", "--format=%(refname) %(objectname)")
    refs = {name: value for name, value in map(str.split, listing.splitlines())}
    return RandomHistory(repository, commits, refs)
