"""Shows that the checks can fail: each planted fault must produce the violation that it names."""

import contextlib
import copy
import dataclasses
import functools
import math
import socket
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from .application import HEADER
from .checks import check_record, is_established
from .faults import fail_node
from .harness import Harness
from .interfaces import Address
from .load import INTERACTIVE
from .record import Behavior, Event, Interface, Outcome, Plan, Record, Stream
from .servers import join_sockets, start_server

TRANSFER = Plan("transfer", Behavior(size=200_000), Behavior(size=200_000))
Transform = Callable[[bytes], bytes]


def alter_once(transform: Transform) -> Transform:
    """Applies `transform` to the first read that follows the header and has 100 bytes or more."""
    offset, is_done = 0, False

    def alter_data(data: bytes) -> bytes:
        nonlocal offset, is_done
        offset += len(data)
        if is_done or len(data) < 100 or offset - len(data) < HEADER.size:
            return data
        is_done = True
        return transform(data)

    return alter_data


def plant_traffic_faults(harness: Harness) -> Iterator[tuple[str, str, int]]:
    """Puts a faulty proxy in front of a forward. Yields each fault, the expected check and the stream's index."""
    ports = harness.load.ports["client-0"]

    def serve_connection(upload: Transform, download: Transform, client: socket.socket, _address: Address) -> None:
        join_sockets(client, socket.create_connection(ports.forward), upload, download)

    def run_stream(upload: Transform, download: Transform, plan: Plan = TRANSFER) -> int:
        address = start_server(functools.partial(serve_connection, upload, download))
        harness.load.ports["client-0"] = dataclasses.replace(ports, forward=address)
        index = harness.load.run_stream("client-0", Interface.FORWARD, plan).index
        harness.load.ports["client-0"] = ports
        return index

    def replay_connection(data: bytes) -> bytes:
        with socket.create_connection(ports.forward) as connection, contextlib.suppress(OSError):
            connection.sendall(data)
            connection.recv(1)
        return data

    transforms: dict[str, Transform] = {
        "flipped bit": lambda data: data[:-1] + bytes([data[-1] ^ 1]),
        "dropped byte": lambda data: data[1:],
        "repeated read": lambda data: data * 2,
        "reordered bytes": lambda data: data[50:] + data[:50],
    }
    for name, transform in transforms.items():
        yield f"{name} in an upload", "wrong_bytes", run_stream(alter_once(transform), bytes)
        yield f"{name} in a download", "wrong_bytes", run_stream(bytes, alter_once(transform))
    yield "download dropped before FIN", "false_eof", run_stream(bytes, lambda _: b"")
    aborted = Plan("aborted", Behavior(size=0), Behavior(size=100, should_abort=True))
    yield "reset turned into EOF", "false_eof", run_stream(bytes, bytes, aborted)
    header_only = Plan("header only", Behavior(size=0), Behavior(size=1))
    yield "second connection", "duplicate_connection", run_stream(replay_connection, bytes, header_only)


def replace_events(events: list[Event], name: str, replace: Callable[[Event], Event | None]) -> None:
    events[:] = filter(None, (replace(event) if event.name == name else event for event in events))


def create_record_faults() -> list[tuple[str, str, Callable[[Record, Stream], object]]]:
    """Each edits a valid record, given a `weir connect` stream that resumed once and was then reset."""
    replace = dataclasses.replace

    def edit_log(log: str, name: str, edit: Callable[[Event], Event | None]) -> Callable[[Record, Stream], None]:
        return lambda _, stream: replace_events(getattr(stream, f"{log}_events"), name, edit)

    def delay_event(event: Event) -> Event:
        return replace(event, time=event.time + 5)

    def clear_offset(event: Event) -> Event:
        return replace(event, confirmed_offset=0)

    def rename_to_refusal(event: Event) -> Event:
        return replace(event, name="stream_refused")

    def confirm_extra_byte(_: Record, stream: Stream) -> None:
        offset = stream.service_ends[0].received_bytes + 1
        stream.client_events[-1] = replace(stream.client_events[-1], confirmed_offset=offset)

    def add_read_gap(record: Record, stream: Stream) -> None:
        stream.client_end.read_gaps.append((record.faults[0].started_at, record.faults[0].started_at + 5.1, 1))

    def delay_open(_: Record, stream: Stream) -> None:
        stream.client_end.opened_at -= 5.1

    def confirm_after_abort(record: Record, stream: Stream) -> None:
        stream.service_ends[0].has_aborted = True
        confirm_extra_byte(record, stream)

    def blame_other_connector(record: Record, _: Stream) -> None:
        record.faults[-1].node = "connector-1"

    def exceed_bound(record: Record, _: Stream) -> None:
        bound = next(bound for bound in record.bounds if bound.check == "memory_limit")
        record.bounds.append(replace(bound, value=bound.limit + 1))

    return [
        ("confirmed_offset one too high", "false_offset", confirm_extra_byte),
        ("false offset on stderr", "false_offset", lambda _, it: setattr(it, "stderr", "confirmed_offset=99999999")),
        ("confirmed_offset of 0", "false_offset", edit_log("connector", "stream_interrupted", clear_offset)),
        ("refusal after delivery", "false_refusal", edit_log("client", "stream_reset", rename_to_refusal)),
        ("report at one end only", "late_report", edit_log("connector", "stream_interrupted", lambda _: None)),
        ("late report", "late_report", edit_log("client", "stream_interrupted", delay_event)),
        ("late stream_resumed", "late_resumption", edit_log("client", "stream_resumed", delay_event)),
        ("late data", "late_resumption", add_read_gap),
        ("late open", "late_data", delay_open),
        ("false offset after an abort", "false_offset", confirm_after_abort),
        ("reset at another connector's failure", "lost_stream", blame_other_connector),
        ("late stream_reset", "late_reset", edit_log("connector", "stream_reset", delay_event)),
        ("reset within the lease", "early_reset", lambda record, _: setattr(record.faults[-1], "hold_seconds", 6)),
        ("application not reset", "late_reset", lambda _, it: setattr(it.service_ends[0], "is_reset", False)),
        ("unresolved interruption", "event_order", edit_log("client", "stream_reset", lambda _: None)),
        ("wrong peer", "access_log", edit_log("connector", "stream_opened", lambda it: replace(it, peer="other"))),
        ("stream not logged", "access_log", lambda _, it: it.connector_events.clear()),
        ("status 0 after a break", "connect_status", lambda _, it: setattr(it, "exit_status", 0)),
        ("stream never ends", "stuck_stream", lambda _, it: setattr(it.client_end, "closed_at", math.inf)),
        ("reset without a fault", "lost_stream", lambda record, _: record.faults.pop()),
        ("bystander interrupted", "unexplained_interruption", lambda record, _: record.faults.clear()),
        ("access after revocation", "revoked_access", lambda record, it: record.revoked_at.update({it.client: 0})),
        ("buffer over its limit", "memory_limit", exceed_bound),
    ]


def run_planted_faults(binary: Path, directory: Path, seed: str) -> dict[str, bool]:
    """Returns whether each planted fault was detected."""
    with contextlib.ExitStack() as cleanup:
        harness = Harness(binary, directory, seed, cleanup)
        harness.start_network("--relays 4")
        traffic_faults = list(plant_traffic_faults(harness))
        harness.load.start_stream("client-0", Interface.CONNECT, INTERACTIVE)
        harness.wait_for_recovery()
        first = harness.get_hop("client-0", 1)
        with harness.record_fault("kill", first.name, Outcome.RESUMED, ["client-0"]):
            first.stop_process()
            time.sleep(2)
        second = harness.get_hop("client-0", 1)
        with harness.record_fault("kill", second.name, Outcome.RESET, ["client-0"]):
            fail_node(second, "kill")
        first.restart_process()
        harness.finish_scenario()
    record = harness.record
    violations = list(check_record(record))
    results = {
        name: any(check == expected and text.startswith(f"stream {index} ") for check, text in violations)
        for name, expected, index in traffic_faults
    }
    record.streams = [stream for stream in record.streams if is_established(stream, record.faults[0])]
    baseline = set(check_record(record))
    for name, expected, edit in create_record_faults():
        edited = copy.deepcopy(record)
        edit(edited, edited.streams[0])
        results[name] = any(check == expected for check, _ in set(check_record(edited)) - baseline)
    return results
