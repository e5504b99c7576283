"""Compares a record with the promises. Each check yields its name and a description for every violation."""

import itertools
import math
import re
from collections.abc import Iterator

from .interfaces import SERVICE
from .load import INTERACTIVE
from .record import DEADLINE_SECONDS, End, Event, Fault, Interface, Outcome, Record, Stream

Violations = Iterator[tuple[str, str]]

# A stream that is younger than this at a fault may not be on the path that was read before it.
SETTLE_SECONDS = 1.0
# Both applications can close before the client's last confirmation has reached the connector: up to 27 ms on two CPUs.
CONFIRMATION_SECONDS = 0.25


def get_directions(stream: Stream) -> list[tuple[End, End, list[Event]]]:
    """Returns the sender, the receiver and the log of the sender's node, for each direction."""
    service_end = stream.service_ends[0] if stream.service_ends else End(math.inf)
    return [
        (stream.client_end, service_end, stream.client_events),
        (service_end, stream.client_end, stream.connector_events),
    ]


def select_faults(record: Record, stream: Stream, margin_seconds: float = 0.0) -> list[Fault]:
    """The nodes can hold a stream after both applications have closed it."""
    times = [end.closed_at for end in stream.get_ends()] + [event.time for event in stream.client_events]
    times += [event.time for event in stream.connector_events]
    # A node can be killed before the outcome of an interruption is due.
    for event in stream.client_events[-1:] + stream.connector_events[-1:]:
        if event.name == "stream_interrupted":
            causes = [it for it in record.faults if it.affects(stream) and it.overlaps(event.time, event.time)]
            times += [fault.get_deadline(stream, event.time) for fault in causes]
    ended_at = max(times) + margin_seconds
    return [fault for fault in record.faults if fault.overlaps(stream.client_end.opened_at, ended_at)]


def is_killed_after(faults: list[Fault], node: str, time: float) -> bool:
    kill_times = [fault.get_kill_time() for fault in faults if (fault.action, fault.node) == ("kill", node)]
    return any(time < killed_at + CONFIRMATION_SECONDS for killed_at in kill_times)


def list_waits(sender: End, receiver: End) -> list[tuple[float, float]]:
    """Returns the periods in which `receiver` read nothing, although `sender` had written more, or its FIN."""
    return [
        (max(start, sender.write_times.get(offset, start)), stop)
        for start, stop, offset in receiver.read_gaps
        if offset < sender.sent_bytes or sender.has_sent_fin
    ]


def list_stream_waits(stream: Stream) -> list[tuple[float, float]]:
    """Returns the wait for the open's outcome, and those of both directions."""
    opened_at = min([stream.client_end.closed_at, *(end.opened_at for end in stream.service_ends)])
    waits = [wait for sender, receiver, _ in get_directions(stream) for wait in list_waits(sender, receiver)]
    return [(stream.client_end.opened_at, opened_at), *waits]


def check_delivery(stream: Stream) -> Violations:
    if len(stream.service_ends) > 1:
        yield "duplicate_connection", f"the service accepted it {len(stream.service_ends)} times"
    if any(math.isinf(end.closed_at) for end in stream.get_ends()):
        yield "stuck_stream", f"still open after the load stopped: {stream.get_ends()}"
    for sender, receiver, _ in get_directions(stream):
        counts = f"{receiver.received_bytes} of {sender.sent_bytes} bytes"
        if receiver.wrong_offset is not None or receiver.received_bytes > sender.sent_bytes:
            yield "wrong_bytes", f"received {counts}, wrong in the read at offset {receiver.wrong_offset}"
        if receiver.has_received_eof and not (sender.has_sent_fin and receiver.received_bytes == sender.sent_bytes):
            yield "false_eof", f"EOF after {counts}, has_sent_fin={sender.has_sent_fin}"


def check_offsets(stream: Stream) -> Violations:
    for sender, receiver, events in get_directions(stream):
        accepted_bytes = receiver.count_accepted_bytes()
        for event in events:
            if event.confirmed_offset > min(event.sent_offset, accepted_bytes):
                yield "false_offset", f"the far application accepted {accepted_bytes} bytes: {event}"
            if event.sent_offset > sender.sent_bytes or event.received_offset > receiver.sent_bytes:
                yield "false_offset", f"the applications sent {sender.sent_bytes} and {receiver.sent_bytes}: {event}"
        if any(first.confirmed_offset > second.confirmed_offset for first, second in itertools.pairwise(events)):
            yield "false_offset", f"confirmed_offset decreased: {events}"
        for event in events:
            if event.name == "stream_refused" and receiver.received_bytes:
                yield "false_refusal", f"the service received {receiver.received_bytes} bytes: {event}"


def check_connect(stream: Stream, faults: list[Fault]) -> Violations:
    if stream.exit_status is None or stream.client_end.has_aborted:
        return
    sender, receiver, _ = get_directions(stream)[0]
    if stream.exit_status == 0:
        if not receiver.has_accepted(sender.sent_bytes):
            yield "connect_status", f"status 0, but {receiver.received_bytes} of {sender.sent_bytes} bytes arrived"
    elif stream.exit_status != 1 or not stream.stderr:
        yield "connect_status", f"status {stream.exit_status}, stderr {stream.stderr!r}"
    elif match := re.search(r"confirmed_offset\D(\d+)", stream.stderr):
        if int(match[1]) > receiver.count_accepted_bytes():
            yield "false_offset", f"the service accepted {receiver.received_bytes} bytes: {stream.stderr!r}"
    elif receiver.received_bytes and not is_killed_after(faults, stream.client, sender.opened_at):
        yield "connect_status", f"the service received {receiver.received_bytes} bytes, no offset in {stream.stderr!r}"


def check_access_log(stream: Stream, faults: list[Fault]) -> Violations:
    if not stream.service_ends:
        return
    events, end = stream.connector_events, stream.service_ends[0]
    if events and (events[0].peer, events[0].service) != (stream.client, SERVICE):
        yield "access_log", f"wrong peer or service: {events[0]}"
    final_events = [event for event in events if event.name in ("stream_closed", "stream_reset")]
    kills = [fault for fault in faults if fault.action == "kill" and fault.node.startswith("connector")]
    if events and not final_events and is_killed_after(faults, events[0].node, events[-1].time):
        return
    # A killed connector loses only the lines that it had no time to write.
    if not events and any(abs(end.opened_at - fault.get_kill_time()) < CONFIRMATION_SECONDS for fault in kills):
        return
    if len(final_events) != 1:
        yield "access_log", f"expected stream_opened and one final event: {events}"
    elif (last := final_events[0]).name == "stream_closed":
        has_sent_all = last.sent_offset == last.confirmed_offset == end.sent_bytes
        if not has_sent_all or not end.has_accepted(last.received_offset):
            yield "access_log", f"the service sent {end.sent_bytes} and received {end.received_bytes}: {last}"


def check_event_order(stream: Stream, faults: list[Fault]) -> Violations:
    for events in (stream.client_events, stream.connector_events):
        is_interrupted = False
        # A service can accept a connection after the circuit has broken.
        for event in (event for event in events if event.name != "stream_opened"):
            is_break = event.name == "stream_reset" and not event.cause.startswith("application_reset")
            if (event.name == "stream_resumed" or is_break) and not is_interrupted:
                yield "event_order", f"no stream_interrupted before {event}"
            is_interrupted = event.name == "stream_interrupted"
        if is_interrupted and not is_killed_after(faults, events[-1].node, events[-1].time):
            yield "event_order", f"neither stream_resumed nor stream_reset follows {events[-1]}"


def check_availability(stream: Stream, faults: list[Fault]) -> Violations:
    """Nothing happens to a stream unless a fault on its own path allows it."""
    outcomes = {fault.outcome for fault in faults if fault.affects(stream)}
    if outcomes & {Outcome.RESET, Outcome.UNSPECIFIED}:
        return
    context = f"during {[str(fault) for fault in faults[-3:]]}"
    has_aborted = any(end.has_aborted for end in stream.get_ends())
    may_be_refused = not stream.service_ends and any(fault.may_refuse and fault.affects(stream) for fault in faults)
    if not has_aborted and stream.is_failed() and not may_be_refused:
        yield "lost_stream", f"{stream.refusal or stream.stderr or stream.client_events[-1:]} {context}"
    breaks = [fault for fault in faults if fault.affects(stream) and fault.outcome in (Outcome.RESUMED, Outcome.HELD)]
    for event in stream.client_events + stream.connector_events:
        # A fault's record ends when data flows again, which can precede the report that is due for it.
        ends = [max(it.ended_at, it.started_at + DEADLINE_SECONDS) for it in breaks if it.started_at <= event.time]
        if event.name == "stream_interrupted" and not any(event.time <= end for end in ends):
            yield "unexplained_interruption", f"{event} {context}"


def check_progress(stream: Stream, faults: list[Fault]) -> Violations:
    """Every open, byte, FIN and abort of every stream has a deadline, which only a fault on its path extends."""
    waits = [("late_data", start, stop) for start, stop in list_stream_waits(stream)]
    closed_at = max(end.closed_at for end in stream.get_ends())
    waits += [("late_reset", end.closed_at, closed_at) for end in stream.get_ends() if end.has_aborted]
    for check, start, stop in waits:
        causes = [fault for fault in faults if fault.affects(stream) and fault.overlaps(start, stop)]
        if stop > max([start + DEADLINE_SECONDS, *(fault.get_deadline(stream, start) for fault in causes)]):
            yield check, f"waited {stop - start:.2f} s from {start:.3f}, during {[str(fault) for fault in causes]}"


def is_established(stream: Stream, fault: Fault) -> bool:
    return (
        stream.client in fault.clients
        and fault.affects(stream)
        and stream.plan.is_long_lived()
        and stream.interface is not Interface.ISOLATED_SOCKS
        and not stream.is_embedded
        and bool(stream.service_ends)
        and all(end.opened_at + SETTLE_SECONDS < fault.started_at < end.closed_at for end in stream.get_ends())
    )


def measure_delays(stream: Stream, fault: Fault) -> Iterator[tuple[str, str, float, float]]:
    """Yields the check, the subject, the seconds since the fault and the limit, for all that the fault makes due."""
    if fault.outcome not in (Outcome.RESUMED, Outcome.RESET):
        return
    all_events = stream.client_events + stream.connector_events
    report_times = [e.time for e in all_events if e.name == "stream_interrupted" and fault.overlaps(e.time, e.time)]
    has_report = fault.has_report and stream.client not in fault.moved_clients
    is_report_due = has_report or (fault.outcome is Outcome.RESUMED and bool(report_times))
    broken_at = fault.started_at
    if fault.is_gradual and report_times:
        reported_at = min(report_times)
        stall_times = [start for start, stop in list_stream_waits(stream) if start < reported_at < stop]
        broken_at = max(broken_at, min(stall_times, default=reported_at))
    connector = stream.connector_events[0].node if stream.connector_events else "connector"
    for node, (end, far_end, events) in zip((stream.client, connector), get_directions(stream), strict=True):
        if node in (fault.clients if fault.node == "clients" else [fault.node]) and fault.action in ("kill", "pause"):
            continue
        delays = {e.name: e.time - broken_at for e in reversed(events) if e.time >= broken_at}
        if is_report_due:
            yield "late_report", node, delays.get("stream_interrupted", math.inf), DEADLINE_SECONDS
        if fault.outcome is Outcome.RESET:
            yield "late_reset", f"the log of {node}", delays.get("stream_reset", math.inf), fault.timeout_seconds
            delay = end.closed_at - fault.started_at if end.is_reset else math.inf
            yield "late_reset", f"the application at {node}", delay, fault.timeout_seconds
            continue
        if is_report_due:
            yield "late_resumption", node, delays.get("stream_resumed", math.inf), fault.timeout_seconds
        # The next fault waits only for keystrokes, so `check_progress` has the part of a wait after `ended_at`.
        waits = [(start, min(stop, fault.ended_at)) for start, stop in list_waits(far_end, end)]
        stop_times = [stop for start, stop in waits if start < fault.started_at + SETTLE_SECONDS]
        if stream.plan == INTERACTIVE:
            # Keystrokes must not pause again. A gap that starts just before `ended_at` belongs to the next fault.
            stop_times += [stop for start, stop, _ in end.read_gaps if start < fault.ended_at - SETTLE_SECONDS]
        for stop in stop_times:
            yield "late_resumption", f"the application at {node}", stop - fault.started_at, fault.timeout_seconds


def check_deadlines(stream: Stream, faults: list[Fault]) -> Violations:
    for fault in faults:
        if is_established(stream, fault):
            for check, subject, delay, limit in measure_delays(stream, fault):
                if delay > limit:
                    yield check, f"{subject}: {delay:.2f} s after {fault}, limit {limit} s"
            for end in stream.get_ends():
                if (delay := end.closed_at - fault.started_at) < fault.hold_seconds:
                    yield "early_reset", f"{delay:.2f} s after {fault}, held for {fault.hold_seconds} s"
            # Both applications have exchanged keystrokes for SETTLE_SECONDS.
            for event in stream.client_events + stream.connector_events if stream.plan == INTERACTIVE else []:
                if fault.overlaps(event.time, event.time) and not event.confirmed_offset:
                    yield "false_offset", f"confirmed_offset is 0: {event}"


def check_record(record: Record) -> Violations:
    for stream in record.streams:
        faults = select_faults(record, stream)
        for check, description in itertools.chain(
            check_delivery(stream),
            check_offsets(stream),
            check_connect(stream, faults),
            check_access_log(stream, select_faults(record, stream, CONFIRMATION_SECONDS)),
            check_event_order(stream, faults),
            check_availability(stream, faults),
            check_progress(stream, faults),
            check_deadlines(stream, faults),
        ):
            yield check, f"{stream}: {description}"
        denied_from = record.revoked_at.get(stream.client, math.inf) + DEADLINE_SECONDS
        if any(end.closed_at > denied_from for end in stream.service_ends):
            yield "revoked_access", f"{stream}: open at the service after {denied_from:.3f}"
    for end in record.headerless_ends:
        if end.has_received_eof or end.wrong_offset is not None:
            yield "false_eof" if end.has_received_eof else "wrong_bytes", f"in the header: {end}"
    for fault in record.faults:
        is_specific = fault.outcome not in (Outcome.HELD, Outcome.UNSPECIFIED) and fault.clients
        if is_specific and not any(is_established(stream, fault) for stream in record.streams):
            yield "no_coverage", f"no established stream met {fault}"
    for bound in record.bounds:
        if bound.value > bound.limit:
            yield bound.check, f"{bound.description}: {bound.value:g}, limit {bound.limit:g}"
