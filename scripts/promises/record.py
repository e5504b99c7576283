"""Everything that a scenario observes. Times are Unix seconds, as in the nodes' logs."""

import math
from dataclasses import dataclass, field, replace
from enum import StrEnum, auto

DEADLINE_SECONDS = 5.0
# A client tries to open a stream for this long.
OPEN_SECONDS = 30.0
MIB = 1 << 20


class Interface(StrEnum):
    SOCKS = auto()
    ISOLATED_SOCKS = auto()  # A username gives the stream a circuit of its own.
    FORWARD = auto()
    HTTP = auto()
    HTTP_UPGRADE = auto()  # A plain request through the HTTP proxy, answered with 101.
    CONNECT = auto()
    TUN = auto()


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
    unread_bytes: float = 0  # What the kernel held at an abort. Infinite if that is unknown.
    read_gaps: list[tuple[float, float, int]] = field(default_factory=list)  # The start, the end and the offset.
    write_times: dict[int, float] = field(default_factory=dict)  # By offset, of each write or FIN after a gap.
    peer_address: str = ""

    def count_accepted_bytes(self) -> float:
        return self.received_bytes + self.unread_bytes

    def has_accepted(self, byte_count: int) -> bool:
        """Whether the record is consistent with exactly `byte_count` accepted bytes."""
        is_unknown = math.isinf(self.unread_bytes)
        return byte_count >= self.received_bytes if is_unknown else byte_count == self.count_accepted_bytes()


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

    def subtract_offsets(self, sent_bytes: int, received_bytes: int) -> "Event":
        return replace(
            self,
            sent_offset=max(self.sent_offset - sent_bytes, 0),
            confirmed_offset=max(self.confirmed_offset - sent_bytes, 0),
            received_offset=max(self.received_offset - received_bytes, 0),
        )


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
    head_sizes: tuple[int, int] = (0, 0)  # Of the HTTP request and response, which only the logs count.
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
    HELD = auto()  # Like RESUMED, with no deadline.
    RESET = auto()
    UNSPECIFIED = auto()  # Either RESUMED or RESET, with no deadline.


@dataclass
class Fault:
    action: str
    node: str
    outcome: Outcome
    clients: list[str]  # The clients whose streams it affects.
    started_at: float
    timeout_seconds: float = DEADLINE_SECONDS  # Until `outcome`.
    ended_at: float = math.inf
    hold_seconds: float = 0.0  # No stream is reset sooner.
    has_report: bool = True  # If false, the fault may pass without `stream_interrupted`, but not at one end only.
    is_gradual: bool = False  # It may break a circuit at any time, so log deadlines count from the data's stall.
    may_refuse: bool = False  # Whether new streams may be refused, or wait for its end.
    refusal_seconds: float = OPEN_SECONDS  # The longest such wait.
    recovery_seconds: float = math.inf  # Streams that open this long after the fault must avoid it.
    kill_delay_seconds: float = 0.0  # From `started_at` to a kill within an upgrade. It extends no deadline.
    # They moved on or off the relay after `clients` was read, or have a further session at the connector, so they may
    # report the fault, and need not.
    moved_clients: list[str] = field(default_factory=list)

    def get_kill_time(self) -> float:
        return self.started_at + self.kill_delay_seconds

    def affects(self, stream: Stream) -> bool:
        is_exposed = stream.client in self.clients + self.moved_clients or stream.is_embedded
        if self.node.startswith("connector") and stream.connector_events:
            is_exposed &= stream.connector_events[0].node == self.node
        return is_exposed and stream.client_end.opened_at < self.started_at + self.recovery_seconds

    def get_deadline(self, stream: Stream, start: float) -> float:
        """Returns the end of the stream's longest wait from `start` that the fault explains."""
        # A paused endpoint neither serves nor resets its applications' sockets.
        endpoints = [event.node for event in stream.connector_events]
        endpoints += [stream.client] if self.outcome is Outcome.RESET else []
        if self.outcome in (Outcome.HELD, Outcome.UNSPECIFIED) or (self.action == "pause" and self.node in endpoints):
            return self.ended_at + DEADLINE_SECONDS
        if self.may_refuse and all(start < end.opened_at for end in stream.service_ends):
            refusal_deadline = min(self.ended_at, start + self.refusal_seconds) + DEADLINE_SECONDS
            # An open that left before the client had noticed the fault is held like a stream.
            is_in_transit = start < self.started_at + DEADLINE_SECONDS
            return max(refusal_deadline, self.started_at + self.timeout_seconds if is_in_transit else 0)
        return self.started_at + self.timeout_seconds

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
