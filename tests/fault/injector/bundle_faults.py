"""Faults that meet the bundles of a sync. Each may cost time, and every sync must then succeed."""

import contextlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable, Iterator, Sequence

from fault.injector.disk import flip_random_bit
from fault.injector.expiry_faults import fetch_commit
from fault.injector.injector import FaultInjector
from fault.injector.machine import Machine
from fault.record import Outcome, Update
from fault.workload.project_clients import make_trees
from fault.workload.weir_client import WeirClient
from support.packs import ZERO_ID, GitObject, make_commit

# Enough directories for bundles of trees, and enough bytes for pieces that no plan inlines.
_PATHS = [f"area-{index // 20:02}/module-{index % 20:02}/file" for index in range(300)]
_FILE_RANDOM_BYTES = 6000
# The trees of these come with the history plan, and with a plan of their own.
_CLONE_OPTIONS = [["--filter=blob:none"], ["--depth=1"], ["--depth=1", "--filter=tree:0"]]
_VERSION_COUNT = 3
_MAX_TAIL_BYTES = 3012  # The longest key, and the footer of a stored piece.


class _WideBranch:
    """A branch whose commits each rewrite every file."""

    def __init__(self, injector: FaultInjector) -> None:
        self._injector = injector
        self._pusher = injector.make_client()
        self._workspace_count = 0
        self.ref = f"refs/heads/{self._pusher.name}"
        self.tip = self.tree_id = ZERO_ID
        self.push_version()

    def push_version(self, is_forced: bool = False) -> str:
        context, generator = self._injector.context, self._injector.random
        blobs = {
            path: GitObject("blob", generator.randbytes(_FILE_RANDOM_BYTES))
            for path in [*_PATHS, "data"]
        }
        trees = make_trees({path: blob.id for path, blob in blobs.items()})
        commit = make_commit(trees[0], None if is_forced or self.tip == ZERO_ID else self.tip)
        context.blob_ids[commit.id] = blobs["data"].id
        self._update_ref(commit.id, [commit, *trees, *blobs.values()])
        self.tree_id = trees[0].id
        return commit.id

    def delete(self) -> None:
        self._update_ref(ZERO_ID, [])

    def clone_workspaces(self) -> list[WeirClient]:
        """Returns one of each kind, with a host store of its own."""
        workspaces = []
        for options in _CLONE_OPTIONS:
            self._workspace_count += 1
            name = f"{self._pusher.name}-{self._workspace_count}"
            workspaces.append(WeirClient(self._injector.context, name))
            if not workspaces[-1].clone_workspace(self.ref, *options):
                raise AssertionError(f"cannot clone {self.ref} with {options}")
        return workspaces

    def has_expired(self, commit_id: str) -> bool:
        """The checker judges whether it has expired too early."""
        return all(
            fetch_commit(self._pusher, commit_id, machine.url) == Outcome.EXPIRED
            for machine in self._injector.cluster.machines
        )

    def _update_ref(self, commit_id: str, objects: Sequence[GitObject]) -> None:
        def try_push() -> bool:
            update = Update(self.ref, self.tip, commit_id)
            self._pusher.push_objects([update], objects)
            return self._pusher.read_refs([self.ref]).get(self.ref) == commit_id

        self._injector.cluster.wait_until(try_push, f"{self.ref} is {commit_id}")
        self.tip = commit_id


@contextlib.contextmanager
def _create_branch(injector: FaultInjector) -> Iterator[_WideBranch]:
    branch = _WideBranch(injector)
    yield branch
    branch.delete()


def _sync_workspaces(
    workspaces: Sequence[WeirClient], commit_id: str, disturb: Callable[[], object] = lambda: None
) -> None:
    """Calls `disturb` during the syncs, and verifies every file afterwards."""
    with ThreadPoolExecutor(len(workspaces)) as pool:
        futures = [pool.submit(workspace.sync_commit, commit_id) for workspace in workspaces]
        disturb()
    for workspace, future in zip(workspaces, futures):
        if future.result() != Outcome.OK:
            raise AssertionError(f"{workspace.name} did not sync to {commit_id}: {future.result()}")
        workspace.verify_working_tree()


def _remove_workspaces(workspaces: Sequence[WeirClient]) -> None:
    for workspace in workspaces:
        workspace.verify_workspace()
        workspace.run_weir("daemon", "stop")
        workspace.remove_clone()


def _list_pieces(machine: Machine) -> list[Path]:
    return sorted(machine.data_dir.glob("bundles/*"))


def _list_pieces_of_tree(machine: Machine, tree_id: str) -> list[Path]:
    """Returns the stored pieces whose keys name `tree_id`. A file ends with its key."""

    def has_tree(path: Path) -> bool:
        with contextlib.suppress(FileNotFoundError):
            return bytes.fromhex(tree_id) in path.read_bytes()[-_MAX_TAIL_BYTES:]
        return False

    return list(filter(has_tree, _list_pieces(machine)))


def kill_builder(injector: FaultInjector) -> None:
    """The first voter that stores a piece of a sync dies, while it builds or serves the others."""
    cluster = injector.cluster
    with _create_branch(injector) as branch:
        workspaces = branch.clone_workspaces()
        for _ in range(_VERSION_COUNT):
            branch.push_version()
        killed: list[Machine] = []

        def find_builders() -> list[Machine]:
            return [v for v in cluster.voters if _list_pieces_of_tree(v, branch.tree_id)]

        def kill_first_builder() -> None:
            builders = cluster.wait_until(find_builders, "a voter has built a piece")
            killed.append(injector.mark_faulty(builders[0]))
            killed[0].kill()

        _sync_workspaces(workspaces, branch.tip, kill_first_builder)
        killed[0].start()
        _remove_workspaces(workspaces)


def damage_pieces(injector: FaultInjector) -> None:
    """Every stored piece on every node is damaged, cut or deleted between two equal syncs."""
    machines, generator = injector.cluster.machines, injector.random

    def count_damaged_pieces() -> float:
        return sum(machine.get_metric("weir_bundle_damaged_pieces_total") for machine in machines)

    with _create_branch(injector) as branch:
        early, late = branch.clone_workspaces(), branch.clone_workspaces()
        _sync_workspaces(early, branch.push_version())
        initial_count = count_damaged_pieces()
        for path in (path for machine in machines for path in _list_pieces(machine)):
            draw = generator.random()
            with contextlib.suppress(FileNotFoundError):
                if draw < 0.6:
                    flip_random_bit(path, generator)
                elif draw < 0.8:
                    with path.open("r+b") as file:
                        file.truncate(generator.randrange(len(file.read()) + 1))
                else:
                    path.unlink()
        _sync_workspaces(late, branch.tip)
        if count_damaged_pieces() == initial_count:
            raise AssertionError("no node has read a damaged piece")
        _remove_workspaces([*early, *late])


def compact_under_bundles(injector: FaultInjector) -> None:
    """The segment of a commit is merged away between two equal syncs, or during the first."""
    cluster = injector.cluster
    with _create_branch(injector) as branch:
        early, late = branch.clone_workspaces(), branch.clone_workspaces()
        commit_id = branch.push_version()

        def list_segments() -> set[Path]:
            paths = cluster.voters[0].list_segment_files()
            return {path for path in paths if bytes.fromhex(commit_id) in path.read_bytes()}

        segments = cluster.wait_until(list_segments, f"a voter has {commit_id}")

        def push_until_merged() -> bool:
            branch.push_version()
            return not any(path.exists() for path in segments)

        _sync_workspaces(
            early, commit_id, lambda: cluster.wait_until(push_until_merged, "a compaction")
        )
        _sync_workspaces(late, commit_id)
        _remove_workspaces([*early, *late])


def expire_bundles(injector: FaultInjector) -> None:
    """The base of a sync expires with its pieces, which no node may then keep."""
    cluster = injector.cluster
    with _create_branch(injector) as branch:
        workspaces = branch.clone_workspaces()
        _sync_workspaces(workspaces, branch.push_version())
        old_tip, old_tree_id = branch.tip, branch.tree_id

        def has_old_pieces() -> bool:
            return any(_list_pieces_of_tree(machine, old_tree_id) for machine in cluster.machines)

        if not has_old_pieces():
            raise AssertionError(f"no node has a piece of tree {old_tree_id}")
        branch.push_version(is_forced=True)
        cluster.wait_until(lambda: branch.has_expired(old_tip), "the base has expired")
        _sync_workspaces(workspaces, branch.tip)
        cluster.wait_until(lambda: not has_old_pieces(), "the expired pieces are removed")
        _remove_workspaces(workspaces)
