"""A client that runs `weir`. Every command fails over, except a `clone` from an unknown node."""

import signal
import subprocess
from typing import Callable, Optional

from fault.record import Kind, Outcome, Update
from fault.workload.connection import RequestError
from fault.workload.context import MAIN_REF, SHARED_REFS
from fault.workload.process_client import ProcessClient, get_branch_name
from support.packs import GitObject

_OUTCOMES_BY_EXIT_CODE = {
    4: Outcome.NOT_FOUND,
    5: Outcome.EXPIRED,
    7: Outcome.DENIED,
    8: Outcome.CORRUPT,
}
_CONFLICT_EXIT_CODE = 3
_MAX_KILL_DELAY_SECONDS = 0.15


def make_command_error(command: str, result: subprocess.CompletedProcess[bytes]) -> RequestError:
    outcome = _OUTCOMES_BY_EXIT_CODE.get(result.returncode, Outcome.FAILED)
    if command in ("push", "submit", "lock") and result.returncode == _CONFLICT_EXIT_CODE:
        outcome = Outcome.REJECTED
    message = result.stderr.decode(errors="replace")
    return RequestError(outcome, f"{message} (exit code {result.returncode})")


class WeirClient(ProcessClient):
    tool = "weir"
    # The nodes of successful clones. `weir` uses a cached node list only for the node that gave it.
    _cached_nodes: frozenset[str] = frozenset()

    def run(self) -> None:
        try:
            super().run()
        finally:
            if not self._host:
                self.run_weir("daemon", "stop")

    def get_operation_weights(self) -> dict[Callable[[], object], float]:
        operations: dict[Callable[[], object], float] = {
            self.sync_shared_ref: 6,
            self.sync_served_value: 2,
            self.read_blob: 4,
            self.push_change: 4,
            self.push_through_helper: 3,
            self.kill_sync: 1,
            self.verify_workspace: 1,
            self.remove_clone: 0.5,
        }
        return {self.require_clone(operation): weight for operation, weight in operations.items()}

    def run_weir(self, *arguments: str) -> bytes:
        self.directory.mkdir(exist_ok=True)
        result = self.run_process([self.weir_program, *arguments])
        if result.returncode != 0:
            raise make_command_error(arguments[2 if arguments[0] == "-C" else 0], result)
        return result.stdout

    def kill_weir(self, *arguments: str) -> bool:
        """Sends SIGKILL after a random delay. Returns whether the command was still running."""
        self.directory.mkdir(exist_ok=True)
        delay_seconds = self.random.uniform(0, _MAX_KILL_DELAY_SECONDS)
        command = [self.weir_program, *arguments]
        if self.run_process(command, delay_seconds).returncode != -signal.SIGKILL:
            return False
        with self.record(Kind.FETCH, action=arguments[0], outcome=Outcome.KILLED):
            return True

    def create_workspace(self) -> bool:
        return self.clone_workspace(MAIN_REF)

    def clone_workspace(self, ref: str, *options: str, may_kill: bool = False) -> bool:
        """With `may_kill`, the command may have to resume an earlier one."""
        node = self.choose_node()
        url = self.context.get_repository_url(node)
        arguments = ["clone", *options, "--branch", get_branch_name(ref), url, "."]
        if may_kill:
            self.kill_weir(*arguments)
            git_directory = self.directory / ".git"
            if git_directory.exists() and not (git_directory / "weir-unfinished-clone").exists():
                self.verify_workspace()
                return True
        with self.record(Kind.READ, action="clone", node=node) as event:
            try:
                self.run_weir(*arguments)
            finally:
                if node in self._cached_nodes and node in self.context.options.node_urls:
                    event.node = ""
            # A host's cache is damaged and deleted at random.
            if not self._host:
                self._cached_nodes |= {node}
            event.refs = {ref: self.run_local_git("rev-parse", "HEAD")}
        if event.outcome == Outcome.OK:
            self.verify_working_tree()
        else:
            self.remove_clone()
        return event.outcome == Outcome.OK

    def clone_temporarily(self, ref: str) -> None:
        self.clone_workspace(ref)
        self.remove_clone()

    def sync_shared_ref(self, ref: str = "") -> Optional[str]:
        """Returns the ref's value, or None if the command fails."""
        ref = ref or self.random.choice(SHARED_REFS)
        with self.record(Kind.READ, action="sync") as event:
            self.run_weir("sync", f"origin/{get_branch_name(ref)}")
            event.refs = {ref: self.run_local_git("rev-parse", "HEAD")}
        if event.outcome == Outcome.OK:
            self.verify_working_tree()
        return event.refs.get(ref)

    def sync_served_value(self) -> None:
        commit_id = self.context.choose_served_value(self.random)
        if self.sync_commit(commit_id) in (Outcome.OK, Outcome.EXPIRED):
            self.verify_working_tree()

    def sync_commit(self, commit_id: str, *options: str) -> Outcome:
        with self.record(Kind.FETCH, action="sync", root_id=commit_id) as event:
            self.run_weir("sync", commit_id, *options)
            if (head_id := self.run_local_git("rev-parse", "HEAD")) != commit_id:
                raise RequestError(Outcome.CORRUPT, f"HEAD is {head_id}, expected {commit_id}")
        return event.outcome

    def read_blob(self) -> None:
        commit_id = self.context.choose_served_value(self.random)
        blob_id = self.context.blob_ids[commit_id]
        with self.record(Kind.FETCH, action="cat", root_id=commit_id):
            if (actual_id := GitObject("blob", self.run_weir("cat", blob_id)).id) != blob_id:
                raise RequestError(Outcome.CORRUPT, f"the output is {actual_id}, not {blob_id}")

    def push_change(self, ref: str = "") -> None:
        ref = ref or self.random.choice(SHARED_REFS)
        if parent_id := self.sync_shared_ref(ref):
            # No later value of the ref is an ancestor of `parent_id`, so a fast-forward push is a
            # compare-and-swap from it.
            update = Update(ref, parent_id, self.commit_change())
            with self.record_push(update, action="push"):
                self.run_weir("push", f"HEAD:{ref}")

    def push_through_helper(self) -> None:
        """Fetches, checks out and pushes with stock Git, which runs git-remote-weir."""
        ref = self.random.choice(SHARED_REFS)
        tracking_ref = f"refs/remotes/origin/{get_branch_name(ref)}"
        with self.record(Kind.READ, action="git fetch") as event:
            self.run_git("fetch", "origin", f"+{ref}:{tracking_ref}")
            event.refs = {ref: self.run_local_git("rev-parse", tracking_ref)}
        if not (parent_id := event.refs.get(ref)):
            return
        with self.record(Kind.FETCH, action="git checkout", root_id=parent_id) as event:
            self.run_git("checkout", "--quiet", "--detach", parent_id)
        if event.outcome != Outcome.OK:
            self.remove_clone()  # Git leaves a failed checkout half done.
            return
        update = Update(ref, parent_id, self.commit_change())
        with self.record_push(update, action="git push"):
            lease = f"--force-with-lease={ref}:{parent_id}"
            self.run_git("push", "--porcelain", lease, "origin", f"HEAD:{ref}")

    def kill_sync(self) -> None:
        """Sends SIGKILL to a sync, then checks the workspace and repeats the command."""
        ref = self.random.choice(SHARED_REFS)
        if self.kill_weir("sync", f"origin/{get_branch_name(ref)}"):
            self.verify_workspace()
            self.sync_shared_ref(ref)

    def verify_workspace(self) -> None:
        self.verify_repository()
        with self.record(Kind.VERIFY, action="verify"):
            self.run_weir("verify", "--clean")

    def require_clone(self, operation: Callable[[], object]) -> Callable[[], object]:
        return (
            lambda: ((self.directory / ".git").exists() or self.create_workspace()) and operation()
        )
