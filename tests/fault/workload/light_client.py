"""In-process clients. They are cheap, so they make most of the operations."""

from typing import Callable, Mapping, Optional, Sequence

from fault.record import Event, Kind, Outcome, Update
from fault.workload.client import Client
from fault.workload.connection import Connection, RequestError
from fault.workload.context import MAIN_REF, SHARED_REF_WEIGHTS, SHARED_REFS, Context
from fault.workload.pack_reader import CorruptPackError, check_closure, decode_pack, find_parent_id
from support.packs import ZERO_ID, GitObject, make_commit

_FORCE_PUSH_PROBABILITY = 0.25
_LARGE_FILE_PROBABILITY = 0.01
_UNSHARED_FILE_BYTES = 6 << 20


def verify_pack(pack: bytes, object_id: str, is_shallow: bool) -> dict[str, GitObject]:
    """Returns its objects. Raises RequestError unless `pack` has the closure of `object_id`."""
    try:
        objects = decode_pack(pack)
        check_closure(objects, object_id, follows_parents=not is_shallow)
    except CorruptPackError as error:
        raise RequestError(Outcome.CORRUPT, str(error)) from error
    return objects


class LightClient(Client):
    tool = "light"

    def __init__(self, context: Context, name: str, token: str = "") -> None:
        super().__init__(context, name, token)
        self._connections: dict[str, Connection] = {}
        self.timeout_seconds = context.options.timeout_seconds
        self._branch_count = 0
        self.branches: list[str] = []  # Temporary ones that may exist, oldest first.

    def get_operation_weights(self) -> dict[Callable[[], object], float]:
        return {
            self.push_shared_refs: 25,
            self.push_main: 1,
            self.push_old_blob: 3,
            self.create_branch: 3,
            self.delete_branch: 4,
            lambda: self.read_refs(SHARED_REFS): 15,
            self.fetch_commit: 20,
            self.fetch_blob: 25,
        }

    def get_connection(self, node: str) -> Connection:
        if node not in self._connections:
            url = self.context.get_repository_url(node)
            connection = Connection(url, self.context.tls_context, self.token, self.timeout_seconds)
            self._connections[node] = connection
        return self._connections[node]

    def read_refs(
        self, names: Sequence[str], node: str = "", prefixes: Sequence[str] = ()
    ) -> dict[str, str]:
        """Returns an empty result if the read fails."""
        with self.record(Kind.READ, node=node or self.choose_node()) as event:
            event.refs = self.get_connection(event.node).read_refs(names, prefixes)
        return event.refs

    def push_objects(
        self, updates: list[Update], objects: Sequence[GitObject], node: str = "", path: str = ""
    ) -> Event:
        """The commit is the first of `objects`."""
        node = node or self.choose_node()
        with self.record(Kind.PUSH, node=node, updates=updates, path=path) as event:
            event.parent_id = find_parent_id(objects[0]) if objects else ""
            self.get_connection(node).push_objects(updates, objects)
        return event

    def fetch_objects(
        self, root_id: str, object_id: str, is_shallow: bool = False, node: str = ""
    ) -> dict[str, GitObject]:
        """Returns the verified closure of `object_id`, or an empty result if the fetch fails."""
        with self.record(Kind.FETCH, node=node or self.choose_node(), root_id=root_id) as event:
            pack = self.get_connection(event.node).fetch_pack(object_id, is_shallow)
            return verify_pack(pack, object_id, is_shallow)
        return {}

    def make_objects(
        self,
        parent_id: Optional[str],
        is_large: bool = False,
        other_blob_ids: Optional[Mapping[str, str]] = None,
    ) -> list[GitObject]:
        """Returns a unique commit, its tree and its file "data"."""
        blob = GitObject("blob", self.context.make_content(self.random, is_large))
        blob_id = blob.id
        entries = sorted({**(other_blob_ids or {}), "data": blob_id}.items())
        content = (f"100644 {name}\0".encode() + bytes.fromhex(value) for name, value in entries)
        tree = GitObject("tree", b"".join(content))
        commit = make_commit(tree, parent_id)
        self.context.blob_ids[commit.id] = blob_id
        return [commit, tree, blob]

    def choose_shared_refs(self, count: int) -> list[str]:
        return sorted(set(self.random.choices(SHARED_REFS, SHARED_REF_WEIGHTS, k=count)))

    def push_shared_refs(self) -> None:
        """Reads one to three refs from one node, and swaps them atomically through another."""
        if refs := self.read_refs(self.choose_shared_refs(self.random.choice([1, 1, 2, 3]))):
            is_forced = self.random.random() < _FORCE_PUSH_PROBABILITY
            parent_id = None if is_forced else next(iter(refs.values()))
            objects = self.make_objects(parent_id, self.random.random() < _LARGE_FILE_PROBABILITY)
            self.replace_values(refs, objects)

    def push_large_file(self) -> None:
        """The file shares no chunk with another, so it makes a segment, and its branch stays."""
        blob = GitObject("blob", self.random.randbytes(_UNSHARED_FILE_BYTES))
        objects = self.make_objects(None, other_blob_ids={"large": blob.id})
        self.replace_values({f"refs/heads/{self.name}": ZERO_ID}, [*objects, blob])

    def push_main(self) -> None:
        if refs := self.read_refs([MAIN_REF]):
            self.replace_values(refs, self.make_objects(refs[MAIN_REF]))

    def push_old_blob(self) -> None:
        """Names, without sending it, a blob that garbage collection may be deleting."""
        blob_id = self.context.blob_ids[self.context.choose_served_value(self.random)]
        if refs := self.read_refs(self.choose_shared_refs(1)):
            self.replace_values(refs, self.make_objects(None, other_blob_ids={"old": blob_id}))

    def create_branch(self) -> bool:
        """Returns whether the push was acknowledged."""
        self._branch_count += 1
        ref = f"refs/heads/temporary/{self.name}/{self._branch_count}"
        self.branches.append(ref)
        return self.replace_values({ref: ZERO_ID}, self.make_objects(None)).outcome == Outcome.OK

    def delete_branch(self) -> None:
        if self.branches and (refs := self.read_refs(self.branches[:1])):
            ref = self.branches.pop(0)
            if refs[ref] != ZERO_ID:
                self.push_objects([Update(ref, refs[ref], ZERO_ID)], [])
                self.read_refs([ref])

    def fetch_commit(self) -> None:
        commit_id = self.context.choose_served_value(self.random)
        self.fetch_objects(commit_id, commit_id, is_shallow=self.random.random() < 0.8)

    def fetch_blob(self) -> None:
        commit_id = self.context.choose_served_value(self.random)
        self.fetch_objects(commit_id, self.context.blob_ids[commit_id])

    def replace_values(
        self, refs: dict[str, str], objects: list[GitObject], node: str = ""
    ) -> Event:
        updates = [Update(ref, old_id, objects[0].id) for ref, old_id in refs.items()]
        return self.push_objects(updates, objects, node)
