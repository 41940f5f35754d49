"""A client that creates tokens, revokes them, and goes on using them."""

import collections
import json
from typing import Callable

from fault.record import Kind
from fault.workload.context import Context
from fault.workload.light_client import LightClient
from fault.workload.weir_client import WeirClient

_MAX_HOLDER_COUNT = 3
# Short, so that a node that is down does not keep the client from one that is cut off.
_TIMEOUT_SECONDS = 2.0


class TokenClient(WeirClient):
    """Fetches objects, because a node can serve those without a quorum."""

    tool = "admin"
    interval_factor = 0.1

    def __init__(self, context: Context, name: str) -> None:
        super().__init__(context, name)
        # The newest token is valid. Each has its own identity, which is its holder's name.
        self._holders: collections.deque[LightClient] = collections.deque(maxlen=_MAX_HOLDER_COUNT)
        self._token_count = 0

    def get_operation_weights(self) -> dict[Callable[[], object], float]:
        return {self.replace_token: 1, self.use_token: 30}

    def use_token(self) -> None:
        if self._holders:
            self.random.choice(self._holders).fetch_blob()

    def replace_token(self) -> None:
        if self._holders:
            previous = self._holders[-1]
            with self.record(Kind.REVOKE, node=self.choose_node(), identity=previous.name) as event:
                self.run_weir("admin", "--url", event.node, "token", "revoke", previous.token)
        self._token_count += 1
        name = f"{self.name}-{self._token_count}"
        with self.record(Kind.GRANT, node=self.choose_node(), identity=name) as event:
            arguments = ["token", "create", name, "--read", self.context.options.repository]
            output = self.run_weir("admin", "--url", event.node, *arguments, "--json")
            self._holders.append(LightClient(self.context, name, json.loads(output)["token"]))
            self._holders[-1].timeout_seconds = _TIMEOUT_SECONDS
