"""A branch with large changes, and build agents that all sync each of its commits at once.

Files are compared with what the pusher has sent, so the check uses no object of the workspace.
"""

import json
import os
from pathlib import Path
from typing import Callable, Optional, Sequence

from fault.record import Kind, Outcome, Update
from fault.workload.connection import RequestError
from fault.workload.context import Context
from fault.workload.light_client import LightClient
from fault.workload.process_client import get_branch_name
from fault.workload.project_clients import make_trees
from fault.workload.weir_client import WeirClient
from support.packs import GitObject, make_commit

GAME_REF = "refs/heads/game"

_PROFILES = {"code": ["code"], "art": ["art"], "both": ["art", "code"]}
_PATHS = [
    f"{top}/module-{index % 25}/file-{index}" for top in ("art", "code") for index in range(250)
]
_FILE_BYTES = 6000
_EDIT_COUNTS = [20, 250, len(_PATHS)]
# A blob above 256 KiB is a piece of its own, and one of 8 MiB or more travels as chunks.
_OUTSIDE_BUNDLES = {"art/texture": 600 << 10, "art/level": 9 << 20}
_LARGE_EDIT_BYTES = 300 << 10
_FORCE_PUSH_PROBABILITY = 0.15
_EARLIER_COMMIT_COUNT = 5
_POLL_SECONDS = 0.1
_MAX_FOLLOWER_DELAY_SECONDS = 30.0  # A follower fetches only what no sync has fetched yet.


class GamePushingClient(LightClient):
    """The only writer of GAME_REF."""

    interval_factor = 7.0

    def __init__(self, context: Context, name: str) -> None:
        super().__init__(context, name)
        self.acknowledged_ids: list[str] = []
        self.blob_ids_by_commit: dict[str, dict[str, str]] = {}
        self._contents = {path: self.random.randbytes(_FILE_BYTES) for path in _PATHS}
        self._contents |= {p: self.random.randbytes(size) for p, size in _OUTSIDE_BUNDLES.items()}
        for profile, directories in _PROFILES.items():
            self._contents[f".weir/profiles/{profile}"] = "\n".join(directories).encode()

    def get_operation_weights(self) -> dict[Callable[[], object], float]:
        return {self.push_edits: 1}

    def push_edits(self) -> bool:
        """Returns whether the push was acknowledged."""
        if not (old_id := self.read_refs([GAME_REF]).get(GAME_REF)):
            return False
        for path in self.random.sample(_PATHS, self.random.choice(_EDIT_COUNTS)):
            self._overwrite_range(path, self.random.choice([100, _FILE_BYTES]))
        for path in self.random.sample(sorted(_OUTSIDE_BUNDLES), self.random.randint(0, 2)):
            self._overwrite_range(path, _LARGE_EDIT_BYTES)
        blobs = {path: GitObject("blob", content) for path, content in self._contents.items()}
        blob_ids = {path: blob.id for path, blob in blobs.items()}
        old_blob_ids = self.blob_ids_by_commit.get(old_id, {})
        is_forced = not old_blob_ids or self.random.random() < _FORCE_PUSH_PROBABILITY
        trees = make_trees(blob_ids)
        commit = make_commit(trees[0], None if is_forced else old_id)
        self.blob_ids_by_commit[commit.id] = blob_ids
        changed = [blobs[path] for path in blobs if blob_ids[path] != old_blob_ids.get(path)]
        event = self.push_objects([Update(GAME_REF, old_id, commit.id)], [commit, *trees, *changed])
        if event.outcome == Outcome.OK:
            self.acknowledged_ids.append(commit.id)
        return event.outcome == Outcome.OK

    def _overwrite_range(self, path: str, size: int) -> None:
        content = bytearray(self._contents[path])
        offset = self.random.randint(0, len(content) - size)
        end = offset + size
        content[offset:end] = self.random.randbytes(size)
        self._contents[path] = bytes(content)


class AgentClient(WeirClient):
    """Runs a job for each acknowledged commit. `clone_options` give the kind of its workspace."""

    def __init__(
        self, pusher: GamePushingClient, name: str, clone_options: Sequence[str] = ()
    ) -> None:
        super().__init__(pusher.context, name)
        self._pusher = pusher
        self._clone_options = clone_options
        self._kind = "agent" if "--agent" in clone_options else "default"
        self._profile = self.random.choice(sorted(_PROFILES))
        self._seen_commit_count = 0
        self._followed_bytes = 0

    def get_operation_weights(self) -> dict[Callable[[], object], float]:
        return {self.run_job: 1}

    def choose_pause_seconds(self) -> float:
        is_follower = "--follow" in self._clone_options
        return self.random.uniform(0, _MAX_FOLLOWER_DELAY_SECONDS) if is_follower else _POLL_SECONDS

    def run_job(self) -> None:
        if self._seen_commit_count == len(self._pusher.acknowledged_ids):
            return
        self._seen_commit_count = len(self._pusher.acknowledged_ids)
        if not (self.directory / ".git").exists():
            self._clone_tip()
            return
        steps: dict[Callable[[], object], float] = {
            lambda: None: 6,
            self._leave_job_files: 6,
            self._change_profile: 2,
            self._kill_forced_sync: 3,
            self._sync_earlier_commit: 2,
        }
        self.random.choices(list(steps), list(steps.values()))[0]()
        if self._sync(self.random.choice([None, self._pusher.acknowledged_ids[-1]])):
            with self.record(Kind.FETCH, action="verify", root_id=self._get_head_id()):
                self.run_weir("verify", "--clean")
        if "--follow" in self._clone_options:
            self._count_followed_bytes()
        elif self.random.random() < 0.08:
            self.remove_clone()

    def _clone_tip(self) -> None:
        arguments = ["clone", *self._clone_options, "--branch", get_branch_name(GAME_REF)]
        with self.record(Kind.READ, action="clone", node=self.choose_node()) as event:
            url = self.context.get_repository_url(event.node)
            self._run_transfer(*arguments, "--profile", self._profile, url, ".")
            event.refs = {GAME_REF: self._get_head_id()}
        if event.outcome == Outcome.OK:
            self._verify_files(event.refs[GAME_REF])
        else:
            self.remove_clone()

    def _sync(self, commit_id: Optional[str]) -> bool:
        """Without `commit_id`, it syncs the branch. Returns whether the command succeeded."""
        kind = Kind.FETCH if commit_id else Kind.READ
        with self.record(kind, action=f"{self._kind} sync", root_id=commit_id or "") as event:
            revision = commit_id or f"origin/{get_branch_name(GAME_REF)}"
            self._run_transfer(*self._make_sync_arguments(revision))
            event.refs = {} if commit_id else {GAME_REF: self._get_head_id()}
        if event.outcome == Outcome.OK:
            self._verify_files(commit_id or event.refs[GAME_REF])
        return event.outcome == Outcome.OK

    def _kill_forced_sync(self) -> None:
        self.kill_weir(*self._make_sync_arguments(self._pusher.acknowledged_ids[-1]))

    def _sync_earlier_commit(self) -> None:
        self._sync(self.random.choice(self._pusher.acknowledged_ids[-_EARLIER_COMMIT_COUNT:]))

    def _make_sync_arguments(self, revision: str) -> list[str]:
        return ["sync", "--force", "--clean", revision, "--profile", self._profile]

    def _run_transfer(self, *arguments: str) -> None:
        transfer = json.loads(self.run_weir(*arguments, "--json"))["transfer"]
        counters = {"agent_node_bytes": transfer["received_bytes"]}
        counters["agent_host_bytes"] = transfer["peer_received_bytes"]
        self.context.record_counters(counters)

    def _get_head_id(self) -> str:
        return self.run_local_git("rev-parse", "HEAD")

    def _change_profile(self) -> None:
        self._profile = self.random.choice(sorted(_PROFILES))

    def _leave_job_files(self) -> None:
        """Overwrites, truncates and deletes files, which may be the bases of the next deltas."""
        paths = self._list_files()
        for path in self.random.sample(paths, min(len(paths), 6)):
            with path.open("r+b") as file:
                file.write(b"job")
                if self.random.random() < 0.3:
                    file.truncate()
            if self.random.random() < 0.3:
                path.rename(path.with_suffix(".output"))

    def _list_files(self) -> list[Path]:
        paths = []
        for parent, directories, names in os.walk(self.directory):
            directories[:] = set(directories) - {".git"}
            paths += [Path(parent, name) for name in names]
        return sorted(paths)

    def _verify_files(self, commit_id: str) -> None:
        prefixes = tuple(f"{directory}/" for directory in _PROFILES[self._profile])
        blob_ids = self._pusher.blob_ids_by_commit[commit_id]
        expected = {item for item in blob_ids.items() if item[0].startswith(prefixes)}
        with self.record(Kind.VERIFY, action="files"):
            actual = {
                (str(path.relative_to(self.directory)), GitObject("blob", path.read_bytes()).id)
                for path in self._list_files()
            }
            if differences := sorted(expected ^ actual):
                message = f"{len(differences)} entries differ from {commit_id}: {differences[:4]}"
                raise RequestError(Outcome.CORRUPT, message)
            if (head_id := self._get_head_id()) != commit_id:
                raise RequestError(Outcome.CORRUPT, f"HEAD is {head_id}, expected {commit_id}")

    def _count_followed_bytes(self) -> None:
        with self.record(Kind.VERIFY, action="status"):
            status = json.loads(self.run_weir("--json", "status", "--offline"))["following"]
            total = status["received_bytes"] + status["peer_received_bytes"]
            # The loss of the host store resets the total.
            increment = total - self._followed_bytes if total >= self._followed_bytes else total
            self._followed_bytes = total
            self.context.record_counters({"followed_bytes": increment})
