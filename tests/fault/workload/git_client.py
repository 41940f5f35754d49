"""A client that runs stock Git, against a randomly chosen node each time."""

from typing import Callable

from fault.record import Event, Kind, Outcome, Update
from fault.workload.connection import RequestError
from fault.workload.context import ADDED_FILE_PREFIX, SHARED_REFS, TRUNK_REF
from fault.workload.process_client import ProcessClient, get_branch_name
from support.packs import ZERO_ID


class GitClient(ProcessClient):
    tool = "git"

    def get_operation_weights(self) -> dict[Callable[[], object], float]:
        return {
            self.list_refs: 3,
            lambda: self.fetch_commit(self.context.choose_served_value(self.random)): 3,
            self.push_change: 3,
            self.clone_partially: 1,
        }

    def list_refs(self) -> None:
        version = self.random.choice([0, 2])
        with self.record(Kind.READ, action="ls-remote", node=self.choose_node()) as event:
            url = self.context.get_repository_url(event.node)
            output = self.run_git("-c", f"protocol.version={version}", "ls-remote", url)
            listed = {line.split()[1]: line.split()[0] for line in output.splitlines()}
            event.refs = {ref: listed.get(ref, ZERO_ID) for ref in SHARED_REFS}

    def fetch_temporarily(self, commit_id: str) -> None:
        self.fetch_commit(commit_id)
        self.remove_clone()

    def fetch_commit(self, commit_id: str) -> None:
        node = self.choose_node()
        self._initialize_repository()
        with self.record(Kind.FETCH, action="fetch", node=node, root_id=commit_id):
            self.run_git("fetch", self.context.get_repository_url(node), f"+{commit_id}:refs/last")

    def push_change(self, ref: str = "") -> None:
        ref = ref or self.random.choice(SHARED_REFS)
        self._initialize_repository()
        with self.record(Kind.READ, action="fetch", node=self.choose_node()) as event:
            self.run_git("fetch", self.context.get_repository_url(event.node), f"+{ref}:refs/last")
            event.refs = {ref: self.run_local_git("rev-parse", "refs/last")}
        if event.outcome != Outcome.OK:
            return
        self.run_local_git("checkout", "--quiet", "--force", "--detach", "refs/last")
        update = Update(ref, event.refs[ref], self.commit_change())
        with self.record_push(update, node=self.choose_node()) as event:
            lease = f"--force-with-lease={ref}:{update.old_id}"
            url = self.context.get_repository_url(event.node)
            self.run_git("push", "--porcelain", lease, url, f"HEAD:{ref}")

    def clone_partially(self) -> None:
        """Clones without blobs from one node, and fetches them lazily from another."""
        ref = self.random.choice(SHARED_REFS)
        options = ["--filter=blob:none", "--no-checkout", "--single-branch"]
        self.remove_clone()
        with self.record(Kind.READ, action="clone", node=self.choose_node()) as event:
            url = self.context.get_repository_url(event.node)
            self.run_git("clone", *options, "--branch", get_branch_name(ref), url, ".")
            event.refs = {ref: self.run_local_git("rev-parse", "HEAD")}
        if event.outcome == Outcome.OK and self._check_out(event.refs[ref]).outcome == Outcome.OK:
            self.verify_working_tree()
        self.remove_clone()

    def clone_mirror(self, node: str, records_submits: bool = False) -> bool:
        """Clones every ref with its whole history, and returns whether that succeeded."""
        self.remove_clone()
        with self.record(Kind.FETCH, action="clone", node=node) as event:
            self.run_git("clone", "--mirror", self.context.get_repository_url(node), ".")
        if event.outcome == Outcome.OK:
            self.verify_repository()
        if event.outcome == Outcome.OK and records_submits:
            with self.record(Kind.HISTORY, node=node) as history:
                log = self.run_local_git("log", "--reverse", "--format=%s", TRUNK_REF)
                history.subjects = log.splitlines()[1:]
            self._verify_submitted_files(history.subjects)
        self.remove_clone()
        return event.outcome == Outcome.OK

    def _verify_submitted_files(self, subjects: list[str]) -> None:
        paths = (subject for subject in subjects if subject.startswith(ADDED_FILE_PREFIX))
        expected = {(path.removeprefix(ADDED_FILE_PREFIX), path) for path in paths}
        with self.record(Kind.VERIFY, action="submitted files"):
            rows = map(str.split, self.run_local_git("ls-tree", TRUNK_REF).splitlines())
            actual = {(blob_id, path) for _, _, blob_id, path in rows if path != "data"}
            if differences := sorted(expected ^ actual):
                raise RequestError(Outcome.CORRUPT, f"the tip and the log differ in {differences}")

    def _check_out(self, commit_id: str) -> Event:
        node = self.choose_node()
        self.run_local_git("remote", "set-url", "origin", self.context.get_repository_url(node))
        with self.record(Kind.FETCH, action="checkout", node=node, root_id=commit_id) as event:
            self.run_git("reset", "--quiet", "--hard")
        return event

    def _initialize_repository(self) -> None:
        if not (self.directory / ".git").exists():
            self.directory.mkdir(exist_ok=True)
            self.run_local_git("init", "--quiet", "--template=")
