"""A cluster whose repository has given counts, and the workspaces that the operations use."""

import contextlib
import random
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Iterator, Union

from harness.programs import Programs, check_equal
from harness.servers import REPOSITORY_NAME, WeirCluster
from harness.watchers import run_watchers
from support.packs import ZERO_ID, GitObject, encode_entry, frame_pack, make_commit, send_push

FILES_PER_DIRECTORY = 20
DIRECTORIES_PER_TEAM = 50
FILES_PER_TEAM = FILES_PER_DIRECTORY * DIRECTORIES_PER_TEAM
FILES_PER_AREA = 20 * FILES_PER_TEAM
PROFILE_DIRECTORY = "area-000/team-00"  # It has the first FILES_PER_TEAM files.
RECENT_COMMIT_COUNT = 1000  # The same in every scene. They edit locked files.
RELEASE_COMMIT_COUNT = 2000
BLAMED_VERSION_COUNT = 40
MAX_PUSHED_OBJECT_COUNT = 100_000


@dataclass(frozen=True)
class Shape:
    """The defaults are the studio's, apart from `commits`."""

    commits: int = 200_000
    files: int = 2_000_000
    refs: int = 200_000
    locks: int = 100_000
    owners: int = 500
    watchers: int = 12_000


def get_path(index: int) -> str:
    area, team = index // FILES_PER_AREA, index % FILES_PER_AREA // FILES_PER_TEAM
    directory = index % FILES_PER_TEAM // FILES_PER_DIRECTORY
    return f"area-{area:03}/team-{team:02}/part-{directory:02}/file-{index:07}.cpp"


class Directory(dict[str, Union["Directory", bytes]]):
    """A file is its blob's id. `tree_id` is empty after a change."""

    tree_id = b""


class History:
    """The tree of main, in memory. push_refs() sends the objects that are new."""

    def __init__(self, url: str) -> None:
        self.url = url
        self.root = Directory()
        self.tip = ""
        self.refs: dict[str, str] = {}
        self.entries: list[bytes] = []

    def add_object(self, item: GitObject) -> bytes:
        self.entries.append(encode_entry(item.type, item.content))
        return bytes.fromhex(item.id)

    def set_file(self, path: str, blob_id: bytes) -> None:
        *parents, name = path.split("/")
        directory: Any = self.root
        for parent in parents:
            directory.tree_id = b""
            directory = directory.setdefault(parent, Directory())
        directory.tree_id = b""
        directory[name] = blob_id

    def write_file(self, path: str, content: bytes) -> None:
        self.set_file(path, self.add_object(GitObject("blob", content)))

    def _make_tree(self, directory: Directory) -> GitObject:
        entries = []
        for name, child in sorted(directory.items()):
            if isinstance(child, Directory):
                child.tree_id = child.tree_id or self.add_object(self._make_tree(child))
                entries.append(b"40000 %s\0%s" % (name.encode(), child.tree_id))
            else:
                entries.append(b"100644 %s\0%s" % (name.encode(), child))
        return GitObject("tree", b"".join(entries))

    def add_commit(self) -> str:
        tree = self._make_tree(self.root)
        self.add_object(tree)
        self.tip = self.add_object(make_commit(tree, self.tip)).hex()
        if len(self.entries) > MAX_PUSHED_OBJECT_COUNT:
            self.push_refs(main=self.tip)
        return self.tip

    def add_side_commits(self, count: int) -> list[str]:
        """Returns children of the tip that change nothing."""
        tree = self._make_tree(self.root)
        commits = (make_commit(tree, self.tip, f"Topic {index}") for index in range(count))
        return [self.add_object(commit).hex() for commit in commits]

    def add_side_line(self, count: int) -> list[str]:
        """Returns a line of commits with the tip's tree, after the tip."""
        tree, commits = self._make_tree(self.root), [self.tip]
        for _ in range(count):
            commits.append(self.add_object(make_commit(tree, commits[-1], "Fix")).hex())
        return commits[1:]

    def push_refs(self, **values: str) -> None:
        updates = [
            (self.refs.get(branch, ZERO_ID), value, f"refs/heads/{branch}")
            for branch, value in values.items()
        ]
        report = send_push(self.url, updates, frame_pack(self.entries))
        check_equal("report", report, ["unpack ok", *(f"ok {name}" for _, _, name in updates)])
        self.entries = []
        self.refs |= values


class Scene(contextlib.ExitStack):
    """close() stops its processes."""

    def __init__(self, shape: Shape, programs: Programs, directory: Path) -> None:
        super().__init__()
        self.shape, self.programs, self.directory = shape, programs, directory
        self.generator = random.Random(1)
        self.agent, self.developer, self.author = (
            directory / name for name in ("agent", "developer", "author")
        )
        # A workspace records the locks that it takes, so no timed one takes the scene's.
        self.lock_holder = directory / "lock-holder"
        self.sparse_file = directory / "sparse-file"
        self.release_commits: list[str] = []
        self.day_old_commit = ""  # RECENT_COMMIT_COUNT commits below the tip.

    def start(self, server_directory: Path, blamed_file_count: int) -> None:
        self.server = self.enter_context(WeirCluster(server_directory))
        self.history = History(self.server.get_url())
        self._push_history(blamed_file_count)
        self.sparse_file.write_text(PROFILE_DIRECTORY)
        self.clone_workspace(self.agent, "--depth=1")
        self.clone_workspace(self.developer)
        self.clone_workspace(self.author, "--branch=landing")
        self._lock_files()
        urls = [node.get_repository_url(REPOSITORY_NAME) for node in self.server.cluster.nodes]
        self.enter_context(run_watchers(urls, self.shape.watchers))

    def clone_workspace(self, path: Path, *options: str) -> None:
        arguments = ["clone", self.server.get_url(), path, "--sparse-file", self.sparse_file]
        self.programs.run_weir(self.directory, *arguments, *options)

    def _push_history(self, blamed_file_count: int) -> None:
        history = self.history
        shared_blob = history.add_object(GitObject("blob", b"A file\n"))
        for index in range(self.shape.files):
            history.set_file(get_path(index), shared_blob)
        for index in range(FILES_PER_TEAM):
            history.write_file(get_path(index), b"File %d\n" % index)
        for index in range(self.shape.commits):
            path = get_path(self.generator.randrange(FILES_PER_TEAM, FILES_PER_AREA))
            history.write_file(path, b"Edit %d\n" % index)
            history.add_commit()
        history.push_refs(main=history.tip)
        self.release_commits = history.add_side_line(RELEASE_COMMIT_COUNT)
        history.push_refs(release=self.release_commits[-1])
        topics = history.add_side_commits(self.shape.refs)
        history.push_refs(**{f"topic/{index}": commit for index, commit in enumerate(topics)})
        self.day_old_commit = history.tip
        for index in range(RECENT_COMMIT_COUNT):
            history.write_file(get_path(FILES_PER_TEAM + index), b"Recent edit %d\n" % index)
            if index < BLAMED_VERSION_COUNT:
                for number in range(blamed_file_count):
                    lines = (f"Line {line} of file {number}\n" for line in range(index + 1))
                    history.write_file(f"blamed/file-{number}", "".join(lines).encode())
            history.add_commit()
        history.push_refs(main=history.tip, landing=history.tip)

    @contextlib.contextmanager
    def _act_as(self, user: str) -> Iterator[None]:
        url = self.server.get_url()
        arguments = (self.lock_holder, "config", "remote.origin.url")
        self.programs.run_git(*arguments, url.replace("//", f"//{user}:unused@"))
        yield
        self.programs.run_git(*arguments, url)

    def _lock_files(self) -> None:
        self.clone_workspace(self.lock_holder, "--depth=1")
        end = FILES_PER_TEAM + self.shape.locks
        for owner in range(self.shape.owners):
            paths = map(get_path, range(FILES_PER_TEAM + owner, end, self.shape.owners))
            with self._act_as(f"artist-{owner}"):
                text = "\n".join(paths).encode()
                self.programs.run_weir(self.lock_holder, "lock", "--new", "--stdin", stdin=text)
