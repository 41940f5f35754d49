"""A client with its own identity that competes for file locks, through the Git LFS locking API."""

import http.client
import json
from typing import Any, Callable

from fault.record import Kind, Outcome, Update
from fault.workload.connection import RequestError
from fault.workload.context import ART_REF, LOCKABLE_PATHS
from fault.workload.light_client import LightClient
from fault.workload.pack_reader import parse_tree
from support.packs import GitObject

_REFUSAL_STATUSES = (http.client.FORBIDDEN, http.client.NOT_FOUND, http.client.CONFLICT)


class LockClient(LightClient):
    def get_operation_weights(self) -> dict[Callable[[], object], float]:
        return {
            self.lock_and_edit: 2,
            lambda: self.edit_file(self.random.choice(LOCKABLE_PATHS)): 1,
        }

    def lock_and_edit(self) -> None:
        """The lock is held until the next call."""
        # While an earlier lock may remain, a delayed unlock request could release the new grant.
        if not self.release_locks():
            return
        with self.record(Kind.LOCK, path=self.random.choice(LOCKABLE_PATHS)) as event:
            self._call_api("locks", path=event.path)
        if event.outcome == Outcome.OK:
            self.edit_file(event.path)

    def release_locks(self) -> bool:
        """Returns whether this client is known to hold no lock."""
        try:
            locks = self._call_api("locks/verify")["ours"]
        except RequestError:
            return False
        outcomes = set()
        for lock in locks:
            with self.record(Kind.UNLOCK, path=lock["path"]) as event:
                self._call_api(f"locks/{lock['id']}/unlock")
            outcomes.add(event.outcome)
        return outcomes <= {Outcome.OK, Outcome.REJECTED}

    def edit_file(self, path: str) -> None:
        parent_id = self.read_refs([ART_REF]).get(ART_REF)
        if parent_id and (parent := self.fetch_objects(parent_id, parent_id, is_shallow=True)):
            blob_ids = parse_tree(next(item for item in parent.values() if item.type == "tree"))
            blob = GitObject("blob", self.context.make_content(self.random, is_large=False))
            objects = self.make_objects(parent_id, other_blob_ids=blob_ids | {path: blob.id})
            update = Update(ART_REF, parent_id, objects[0].id)
            self.push_objects([update], [*objects, blob], path=path)

    def _call_api(self, endpoint: str, **fields: str) -> Any:
        body = json.dumps({**fields, "ref": {"name": ART_REF}}).encode()
        status, response = self.get_connection(self.choose_node()).send_request(
            f"info/lfs/{endpoint}", body, "application/vnd.git-lfs+json"
        )
        if status not in (http.client.OK, http.client.CREATED):
            outcome = Outcome.REJECTED if status in _REFUSAL_STATUSES else Outcome.FAILED
            raise RequestError(outcome, f"{status} {response.decode(errors='replace')}")
        return json.loads(response)
