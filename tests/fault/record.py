"""The record of a run: one JSON object per line, for each operation and each fault."""

import contextlib
import json
import time
from dataclasses import dataclass, field
from enum import StrEnum, auto
from pathlib import Path
from typing import Any, Iterator, NamedTuple

FORMAT_VERSION = 1
MAX_DETAIL_CHARACTERS = 600
RECOVERY_FAULT = "recovery"  # The fault that begins a new history.
SIGN_IN_ACTION = "sign-in"  # Of a GRANT whose REVOKE events include the token's expiry.


class Kind(StrEnum):
    PUSH = auto()
    SUBMIT = auto()  # With all of its repetitions.
    HISTORY = auto()  # The audit's listing of the commits that submits have landed.
    READ = auto()  # Of refs.
    WATCH = auto()  # One `weir watch` command.
    FETCH = auto()  # Of objects.
    VERIFY = auto()  # Of a client's local repository.
    LOCK = auto()
    UNLOCK = auto()
    PIN = auto()
    GRANT = auto()  # Of a token.
    REVOKE = auto()
    FAULT = auto()  # Lasts until the cluster has recovered.
    HOST_FAULT = auto()  # Of a client host. It excuses no failure.
    COUNTERS = auto()  # Increments that show which features are in use.
    NO_QUORUM = auto()  # Throughout it, no majority of the voters with current data is running.
    CLOCKS_AHEAD = auto()  # By the wall clock of every node, tokens have expired.
    ASSERTION = auto()  # A step that must succeed, such as the final audit of a node.


class Outcome(StrEnum):
    OK = auto()
    REJECTED = auto()  # A definite answer: nothing has changed.
    FAILED = auto()  # No definite answer: a write may or may not have taken effect.
    SERVER_ERROR = auto()  # Like FAILED, but the node answered a light client with an error.
    DENIED = auto()  # The token was refused. An earlier attempt may have taken effect.
    EXPIRED = auto()
    NOT_FOUND = auto()
    TRUNCATED = auto()  # The response ended after the first byte of its pack.
    CORRUPT = auto()  # Wrong or missing content in a complete response, or on the client's disk.
    LOST = auto()  # With no fault in force, a node serves refs but not all that they reach.
    KILLED = auto()  # By the workload, on purpose.


class Update(NamedTuple):
    ref: str
    old_id: str
    new_id: str


@dataclass(slots=True)
class Event:
    """`start` and `end` are seconds of one monotonic clock, and enclose the whole operation."""

    kind: Kind
    start: float = 0.0
    end: float = 0.0
    outcome: Outcome = Outcome.OK
    client: str = ""
    tool: str = ""  # "light", "git", "weir" or "admin".
    action: str = ""  # The subcommand, or the name of the fault or assertion.
    node: str = ""  # Empty if the tool chooses nodes by itself.
    detail: str = ""
    # PUSH. All updates of one push are atomic. A commit is pushed to a ref at most once, and a
    # deleted ref is never created again. WATCH. The updates that it printed.
    updates: list[Update] = field(default_factory=list)
    # WATCH. The saved position after which it starts, and the position of each update.
    start_position: int = 0
    positions: list[int] = field(default_factory=list)
    # PUSH. The parent of the new commit, if it has one.
    parent_id: str = ""
    # READ. An absent ref has the zero id.
    refs: dict[str, str] = field(default_factory=dict)
    # A ref value, served before `start`, that reaches the objects that the operation needs.
    root_id: str = ""
    # LOCK and UNLOCK, and a PUSH or a SUBMIT that edits a lockable file.
    path: str = ""
    # SUBMIT and HISTORY. The unique subject of each commit, oldest first.
    subjects: list[str] = field(default_factory=list)
    breaks_rule: bool = False  # PUSH and SUBMIT.
    # GRANT and REVOKE. The name of the client that holds the token. WATCH. That of its stream.
    identity: str = ""
    counters: dict[str, int] = field(default_factory=dict)
    # FAULT. The affected nodes, and whether the others may lack a quorum.
    nodes: list[str] = field(default_factory=list)
    is_outage: bool = False
    # FAULT. Whether the nodes were asked to stop, and so must finish their responses.
    is_graceful: bool = False

    def overlaps(self, other: "Event") -> bool:
        return self.start <= other.end and other.start <= self.end

    def describe(self) -> str:
        words = [self.client, self.tool, self.action or self.kind, self.node, self.outcome]
        text = " ".join(word for word in words if word)
        return f"[{self.start:.3f}, {self.end:.3f}] {text} {self.detail!r}".removesuffix(" ''")


@dataclass
class Record:
    retention_seconds: float
    events: list[Event]

    def select(self, *kinds: Kind) -> list[Event]:
        return [event for event in self.events if event.kind in kinds]


class Recorder:
    """Appends events to a file. Thread-safe. Time 0 is the moment of construction."""

    def __init__(self, path: Path, retention_seconds: float) -> None:
        path.write_bytes(b"")
        self._file = path.open("ab", buffering=0)
        self._origin = time.monotonic()
        self._write(
            {
                "version": FORMAT_VERSION,
                "retention_seconds": retention_seconds,
                "unix_time": time.time(),
            }
        )

    def __getstate__(self) -> tuple[str, float]:
        """A copy in another process appends to the same file, with the same time 0."""
        return str(self._file.name), self._origin

    def __setstate__(self, state: tuple[str, float]) -> None:
        path, self._origin = state
        self._file = Path(path).open("ab", buffering=0)

    def get_time(self) -> float:
        return time.monotonic() - self._origin

    def append(self, event: Event) -> None:
        event.detail = event.detail[-MAX_DETAIL_CHARACTERS:]
        values = ((name, getattr(event, name)) for name in event.__dataclass_fields__)
        self._write({name: value for name, value in values if value})

    @contextlib.contextmanager
    def record(self, event: Event) -> Iterator[Event]:
        """Times the block, in which the caller fills in the result, and appends `event`."""
        event.start = self.get_time()
        try:
            yield event
        except Exception as error:
            event.outcome, event.detail = Outcome.FAILED, repr(error)
            raise
        finally:
            event.end = self.get_time()
            self.append(event)

    def _write(self, value: dict[str, Any]) -> None:
        # One append is atomic. A mutex would make hundreds of clients queue here, off the cluster.
        self._file.write(json.dumps(value, separators=(",", ":")).encode() + b"\n")


def load_record(path: Path) -> Record:
    with path.open() as file:
        header = json.loads(file.readline())
        if header.get("version") != FORMAT_VERSION:
            raise ValueError(f"{path} has version {header.get('version')}, not {FORMAT_VERSION}")
        events = [Event(**json.loads(line)) for line in file]
    for event in events:
        event.updates = [Update(*update) for update in event.updates]
    return Record(header["retention_seconds"], events)
