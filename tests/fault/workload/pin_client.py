"""A client that keeps a force-pushed commit alive with a pin."""

import math
from typing import Callable

from fault.record import Kind
from fault.workload.context import SHARED_REFS, Context
from fault.workload.light_client import LightClient
from fault.workload.weir_client import WeirClient

# Long enough for garbage collection to delete the commit if it were not pinned.
RETENTION_PERIODS_PER_COMMIT = 3


class PinClient(WeirClient):
    def __init__(self, context: Context, name: str) -> None:
        super().__init__(context, name)
        self._reader = LightClient(context, name)
        self._commit_id = ""
        self._replacement_time = -math.inf

    def get_operation_weights(self) -> dict[Callable[[], object], float]:
        return {self.require_clone(self.pin_and_fetch): 1}

    def pin_and_fetch(self) -> None:
        now = self.context.recorder.get_time()
        if now > self._replacement_time and (commit_id := self.sync_shared_ref(SHARED_REFS[0])):
            self._commit_id = commit_id
            retention_seconds = self.context.options.retention_seconds
            self._replacement_time = now + RETENTION_PERIODS_PER_COMMIT * retention_seconds
        if self._commit_id:
            self.renew_pin_and_fetch(self._commit_id)

    def renew_pin_and_fetch(self, commit_id: str) -> None:
        with self.record(Kind.PIN, action="pin", root_id=commit_id):
            self.run_weir("pin", commit_id)
        self._reader.fetch_objects(commit_id, commit_id)
