"""A client with its own identity that competes for file locks with `weir lock`."""

import dataclasses
import json
from typing import Callable

from fault.record import Kind, Outcome, Update
from fault.workload.connection import RequestError
from fault.workload.context import ART_REF, LOCKABLE_PATHS
from fault.workload.weir_client import WeirClient

_UNLOCKING_PUSH_PROBABILITY = 0.5


class WeirLockClient(WeirClient):
    def get_operation_weights(self) -> dict[Callable[[], object], float]:
        return {self.require_clone(self.lock_and_edit): 1}

    def lock_and_edit(self) -> None:
        """Pushes the edit even if the lock was refused, which the server must then reject."""
        parent_id = self.sync_shared_ref(ART_REF)
        if not parent_id:
            return
        path = self.random.choice(LOCKABLE_PATHS)
        with self.record(Kind.LOCK, action="lock", path=path) as grant:
            self.run_weir("lock", "--new", path)
        (self.directory / path).write_bytes(self.context.make_content(self.random, is_large=False))
        self.run_local_git("add", path)
        update = Update(ART_REF, parent_id, self.commit_change(may_be_large=False))
        if self.random.random() < _UNLOCKING_PUSH_PROBABILITY:
            self._push_and_unlock(update, path, is_locked=grant.outcome == Outcome.OK)
        else:
            with self.record_push(update, action="push", path=path):
                self.run_weir("push", f"HEAD:{ART_REF}")
        with self.record(Kind.UNLOCK, action="unlock", path=path):
            self.run_weir("unlock", "--all", "--force")

    def _push_and_unlock(self, update: Update, path: str, is_locked: bool) -> None:
        """The lock is released if the push takes effect, and only then."""
        with self.record_push(update, action="push", path=path) as push:
            self.run_weir("push", "-o", "unlock", f"HEAD:{ART_REF}")
        if push.outcome != Outcome.REJECTED:
            self.context.recorder.append(dataclasses.replace(push, kind=Kind.UNLOCK, updates=[]))
        if not is_locked or push.outcome not in (Outcome.OK, Outcome.REJECTED):
            return
        with self.record(Kind.FETCH, action="locks"):
            locks = json.loads(self.run_weir("--json", "locks", "--mine"))["locks"]
            if any(lock["path"] == path for lock in locks) != (push.outcome == Outcome.REJECTED):
                raise RequestError(Outcome.CORRUPT, f"after a push that is {push.outcome}: {locks}")
