"""Everything that a scenario observes. Times are Unix seconds, as in the nodes' logs."""

import math
from dataclasses import dataclass, field
from enum import StrEnum, auto

DEADLINE_SECONDS = 5.0
MIB = 1 << 20


class Interface(StrEnum):
    SOCKS = auto()
    ISOLATED_SOCKS = auto()  # A username gives the stream a circuit of its own.
    FORWARD = auto()
    HTTP = auto()
    CONNECT = auto()


@dataclass(frozen=True)
class Behavior:
    """What one application does with its end of a stream."""

    size: int | None = None  # None sends until the load stops.
    chunk_size: int = 1 << 16
    interval_seconds: float = 0.0
    is_stalled: bool = False  # Reads nothing until the stream breaks or the load stops.
    should_abort: bool = False  # Ends with a reset after `size` bytes.


@dataclass(frozen=True)
class Plan:
    name: str
    client: Behavior
    service: Behavior

    def is_long_lived(self) -> bool:
        return self.client.size is None or self.service.size is None


@dataclass
class End:
    """What one application sent and received. Byte counts include the stream's header."""

    opened_at: float
    closed_at: float = math.inf
    sent_bytes: int = 0
    received_bytes: int = 0
    has_sent_fin: bool = False
    has_received_eof: bool = False
    is_reset: bool = False
    has_aborted: bool = False
    wrong_offset: int | None = None
    read_gaps: list[tuple[float, float]] = field(default_factory=list)
    peer_address: str = ""


@dataclass(frozen=True)
class Event:
    """A `stream_*` line of a client's or connector's log."""

    node: str
    time: float
    name: str
    stream_id: str
    service: str
    peer: str
    cause: str
    sent_offset: int
    confirmed_offset: int
    received_offset: int
    local_address: str


@dataclass
class Stream:
    index: int
    client: str
    interface: Interface
    plan: Plan
    client_end: End
    service_ends: list[End] = field(default_factory=list)
    refusal: str | None = None
    exit_status: int | None = None
    stderr: str = ""
    is_embedded: bool = False  # `weir connect` found no running client, so its path is unknown.
    client_events: list[Event] = field(default_factory=list)
    connector_events: list[Event] = field(default_factory=list)

    def get_ends(self) -> list[End]:
        return [self.client_end, *self.service_ends]

    def is_failed(self) -> bool:
        return self.refusal is not None or any(end.is_reset for end in self.get_ends())

    def __str__(self) -> str:
        stream_id = self.connector_events[0].stream_id if self.connector_events else "no stream_id"
        return f"stream {self.index} ({stream_id}, {self.client}, {self.interface}, {self.plan.name})"


class Outcome(StrEnum):
    """What the documents promise for the streams that a fault affects."""

    UNINTERRUPTED = auto()
    RESUMED = auto()
    RESET = auto()
    UNSPECIFIED = auto()  # Overlapping faults: only the safety checks apply.


@dataclass
class Fault:
    action: str
    node: str
    outcome: Outcome
    clients: list[str]  # The clients whose streams it affects.
    started_at: float
    timeout_seconds: float = DEADLINE_SECONDS  # Until `outcome`.
    ended_at: float = math.inf
    has_report: bool = True  # If false, the fault may pass without `stream_interrupted`, but not at one end only.
    is_gradual: bool = False  # It may break a circuit at any time, so log deadlines count from the first report.
    may_refuse: bool = False  # Whether new streams may be refused although open ones are held.
    recovery_seconds: float = math.inf  # Streams that open this long after the fault must avoid it.

    def affects(self, stream: Stream) -> bool:
        is_exposed = stream.client in self.clients or stream.is_embedded
        return is_exposed and stream.client_end.opened_at < self.started_at + self.recovery_seconds

    def overlaps(self, start: float, end: float) -> bool:
        return start <= self.ended_at and end >= self.started_at

    def __str__(self) -> str:
        return f"{self.action} {self.node} at {self.started_at:.3f}"


@dataclass(frozen=True)
class Bound:
    """A measured value and the most that a promise allows."""

    check: str
    description: str
    value: float
    limit: float


@dataclass
class Record:
    streams: list[Stream] = field(default_factory=list)
    headerless_ends: list[End] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    bounds: list[Bound] = field(default_factory=list)
    revoked_at: dict[str, float] = field(default_factory=dict)
