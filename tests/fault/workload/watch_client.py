"""A client that follows every ref with a series of `weir watch` commands."""

import json
import signal
from typing import Callable

from fault.record import Kind, Outcome, Update
from fault.workload.context import Context
from fault.workload.light_client import LightClient
from fault.workload.weir_client import WeirClient, make_command_error
from support.waiting import wait_until

_MAX_COMMAND_SECONDS = 15.0
# A small count often ends a command inside an atomic push.
_UPDATE_COUNTS = [1, 3, 50, 1_000_000, 1_000_000]
_CATCH_UP_TIMEOUT_SECONDS = 180.0


class WatchClient(WeirClient):
    """Each command is killed or reaches its `--count`, and the next one continues from it."""

    interval_factor = 0.1

    def __init__(self, context: Context, name: str) -> None:
        super().__init__(context, name)
        self._position_file = self.directory / "position"
        self._stream_index = 0  # An expired position starts a new stream.
        self._seen_refs: set[str] = set()

    def get_operation_weights(self) -> dict[Callable[[], object], float]:
        return {self.watch_refs: 1}

    def run(self) -> None:
        super().run()
        with self.record(Kind.ASSERTION, action="watch"):
            pusher = LightClient(self.context, self.name)
            wait_until(pusher.create_branch, "a last push", _CATCH_UP_TIMEOUT_SECONDS)
            ref = pusher.branches[-1]
            wait_until(lambda: self._watch_for(ref), f"{ref} appears", _CATCH_UP_TIMEOUT_SECONDS)

    def watch_refs(self, max_seconds: float = _MAX_COMMAND_SECONDS) -> Outcome:
        self.directory.mkdir(exist_ok=True)
        url = self.context.get_repository_url(self.choose_node())
        command = [self.weir_program, "--json", "watch", "--url", url, "--from", "0"]
        command += ["--position-file", str(self._position_file)]
        command += ["--count", str(self.random.choice(_UPDATE_COUNTS))]
        with self.record(Kind.WATCH, identity=f"{self.name}/{self._stream_index}") as event:
            if self._position_file.exists():
                event.start_position = int(self._position_file.read_text())
            result = self.run_process(command, self.random.uniform(0.1, max_seconds))
            # The part after the last line feed is empty, or was cut by the signal.
            for row in map(json.loads, result.stdout.split(b"\n")[:-1]):
                if "error" not in row:
                    event.positions.append(row["position"])
                    event.updates.append(Update(row["ref"], row["old"], row["new"]))
                    self._seen_refs.add(row["ref"])
            if result.returncode not in (0, -signal.SIGKILL):
                raise make_command_error("watch", result)
        if event.outcome == Outcome.EXPIRED:
            self._position_file.unlink(missing_ok=True)
            self._stream_index += 1
        return event.outcome

    def _watch_for(self, ref: str) -> bool:
        return self.watch_refs(max_seconds=2) == Outcome.EXPIRED or ref in self._seen_refs
