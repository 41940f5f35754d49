"""A client that creates tokens, revokes them, and goes on using them."""

import collections
import json
from typing import Callable

from fault.record import Kind
from fault.workload.context import Context
from fault.workload.light_client import LightClient
from fault.workload.weir_client import WeirClient

# Together, they keep a token in use for twice the 4 s that its revocation may take.
_MAX_HOLDER_COUNT = 4
_TOKEN_INTERVAL_SECONDS = 3.0
# Short, so that a node that is down does not keep the client from one that is cut off.
_TIMEOUT_SECONDS = 1.0


class TokenClient(WeirClient):
    """Fetches objects, because a node can serve those without a quorum."""

    tool = "admin"
    interval_factor = 0.2

    def __init__(self, context: Context, name: str) -> None:
        super().__init__(context, name)
        # The newest token is valid. Each has its own identity, which is its holder's name.
        self._holders: collections.deque[LightClient] = collections.deque(maxlen=_MAX_HOLDER_COUNT)
        self._token_count = 0
        self._replacement_time = 0.0

    def get_operation_weights(self) -> dict[Callable[[], object], float]:
        return {self.use_token: 1}

    def use_token(self) -> None:
        if self.context.recorder.get_time() > self._replacement_time:
            self.replace_token()
            self._replacement_time = self.context.recorder.get_time() + _TOKEN_INTERVAL_SECONDS
        if self._holders:
            commit_id = self.context.first_commit_id
            node = self.random.choice(self.context.options.node_urls)
            self.random.choice(self._holders).fetch_objects(commit_id, commit_id, node=node)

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
