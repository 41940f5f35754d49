"""Clients of the default branch, whose tree is large enough for bundles."""

import collections
import itertools
import random
from typing import Callable, Mapping

from fault.record import Kind, Outcome, Update
from fault.workload.context import PROJECT_REF, Context
from fault.workload.light_client import LightClient
from fault.workload.process_client import get_branch_name
from fault.workload.weir_client import WeirClient
from support.packs import GitObject, make_commit

_DIRECTORIES = [f"module-{outer}/part-{inner}" for outer in range(4) for inner in range(3)]
# A move of the default branch by 1,000 files makes the nodes prepare bundles.
_PATHS = [f"{directory}/file-{index}" for directory in _DIRECTORIES for index in range(90)]
_FILE_RANDOM_BYTES = 400
_EDIT_COUNTS = [5, 200, 400, len(_PATHS)]
_FORCE_PUSH_PROBABILITY = 0.15
_MAX_KNOWN_VALUES = 30
_CLONE_FILTERS = ["blob:none", "blob:none", "blob:limit=2k"]


def make_trees(blob_ids: Mapping[str, str]) -> list[GitObject]:
    """Returns the trees for the paths in `blob_ids`, with the root first."""
    subtrees: list[GitObject] = []
    content = b""
    for name, group in itertools.groupby(sorted(blob_ids), lambda path: path.partition("/")[0]):
        if name in blob_ids:
            content += f"100644 {name}\0".encode() + bytes.fromhex(blob_ids[name])
        else:
            trees = make_trees({path.partition("/")[2]: blob_ids[path] for path in group})
            content += f"40000 {name}\0".encode() + bytes.fromhex(trees[0].id)
            subtrees += trees
    return [GitObject("tree", content), *subtrees]


class ProjectPushingClient(LightClient):
    """The only writer of the branch."""

    interval_factor = 4.0

    def __init__(self, context: Context, name: str) -> None:
        super().__init__(context, name)
        self._prefixes = {
            path: random.Random(path).randbytes(_FILE_RANDOM_BYTES).hex("\n", 20) for path in _PATHS
        }
        # The last commit that this client sent, and its files.
        self._commit_id = ""
        self._blob_ids: dict[str, str] = {}

    def get_operation_weights(self) -> dict[Callable[[], object], float]:
        return {self.push_edits: 1}

    def push_edits(self) -> bool:
        """Returns whether the push was acknowledged."""
        if not (old_id := self.read_refs([PROJECT_REF]).get(PROJECT_REF)):
            return False
        is_known = old_id == self._commit_id
        is_forced = not is_known or self.random.random() < _FORCE_PUSH_PROBABILITY
        paths = self.random.sample(_PATHS, self.random.choice(_EDIT_COUNTS)) if is_known else _PATHS
        line = f"\n{self.random.getrandbits(128):x}\n"
        blobs = {path: GitObject("blob", (self._prefixes[path] + line).encode()) for path in paths}
        blobs["data"] = GitObject("blob", self.context.make_content(self.random, is_large=False))
        self._blob_ids |= {path: blob.id for path, blob in blobs.items()}
        trees = make_trees(self._blob_ids)
        commit = make_commit(trees[0], None if is_forced else old_id)
        self._commit_id = commit.id
        self.context.blob_ids[commit.id] = self._blob_ids["data"]
        update = Update(PROJECT_REF, old_id, commit.id)
        return self.push_objects([update], [commit, *trees, *blobs.values()]).outcome == Outcome.OK


class ProjectSyncingClient(WeirClient):
    """Moves between versions of the branch and between sparse profiles, like a build agent."""

    def __init__(self, context: Context, name: str) -> None:
        super().__init__(context, name)
        self._known_ids: collections.deque[str] = collections.deque(maxlen=_MAX_KNOWN_VALUES)
        self._sparse_file = self.directory.with_suffix(".sparse")

    def get_operation_weights(self) -> dict[Callable[[], object], float]:
        operations: dict[Callable[[], object], float] = {
            self.sync_tip: 8,
            self.sync_earlier_value: 3,
            self.kill_and_repeat_sync: 2,
            self.kill_and_repeat_fetch: 1,
            self.evict_blobs: 1,
            self.remove_clone: 1,
        }
        return {self.require_clone(operation): weight for operation, weight in operations.items()}

    def create_workspace(self) -> bool:
        object_filter = self.random.choice(_CLONE_FILTERS)
        return self.clone_workspace(PROJECT_REF, "--filter", object_filter, may_kill=True)

    def sync_tip(self) -> None:
        with self.record(Kind.READ, action="sync") as event:
            directories = self._write_sparse_file()
            self.run_weir(*self._make_sync_arguments())
            event.refs = {PROJECT_REF: self.run_local_git("rev-parse", "HEAD")}
        if event.outcome == Outcome.OK:
            self._known_ids.append(event.refs[PROJECT_REF])
            self.verify_working_tree(directories)

    def sync_earlier_value(self) -> None:
        if not self._known_ids:
            return
        commit_id = self.random.choice(self._known_ids)
        directories = self._write_sparse_file()
        if self.sync_commit(commit_id, "--sparse-file", str(self._sparse_file)) == Outcome.OK:
            self.verify_working_tree(directories)

    def kill_and_repeat_sync(self) -> None:
        self._write_sparse_file()
        if self.kill_weir(*self._make_sync_arguments()):
            self.verify_workspace()
            self.sync_tip()

    def kill_and_repeat_fetch(self) -> None:
        if self.kill_weir("fetch"):
            self.verify_workspace()
        with self.record(Kind.READ, action="fetch") as event:
            self.run_weir("fetch")
            tracking_ref = f"refs/remotes/origin/{get_branch_name(PROJECT_REF)}"
            event.refs = {PROJECT_REF: self.run_local_git("rev-parse", tracking_ref)}

    def evict_blobs(self) -> None:
        with self.record(Kind.FETCH, action="evict"):
            self.run_weir("evict")
        self.verify_workspace()

    def _make_sync_arguments(self) -> list[str]:
        revision = f"origin/{get_branch_name(PROJECT_REF)}"
        return ["sync", revision, "--sparse-file", str(self._sparse_file)]

    def _write_sparse_file(self) -> list[str]:
        """Returns the directories that it chose."""
        directories = self.random.sample(_DIRECTORIES, self.random.randint(3, len(_DIRECTORIES)))
        self._sparse_file.write_text("".join(f"{directory}\n" for directory in directories))
        return directories
