"""Runs a network under load, and records each fault with the outcome that the documents promise for it."""

import contextlib
import functools
import itertools
import math
import random
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from .checks import SETTLE_SECONDS, get_directions
from .load import INTERACTIVE, KEYSTROKES, Load
from .network import Network, Node, PathChange, wait_until
from .record import DEADLINE_SECONDS, Behavior, Bound, Fault, Interface, Outcome, Plan, Record, Stream
from .servers import start_thread

SAMPLE_SECONDS = 0.25
LOG_FLUSH_SECONDS = 1
MAX_BACKLOG_BYTES = 10 * KEYSTROKES.chunk_size
CANARY = Plan("canary", Behavior(size=1), Behavior(size=1))
# Heartbeats confirm a silent relay's failure in this time.
DETECTION_SECONDS = 3
# The loss of a path that a session has left is a break until the connector has acknowledged the move.
MOVE_ACKNOWLEDGEMENT_SECONDS = 0.5
# A client moves to a path that has answered within 1 s and a reply timeout.
MAX_ANSWER_AGE_SECONDS = 2


def read_usage(node: Node) -> float:
    return node.read_metrics().get("queued_bytes" if node.role == "relay" else "streams", math.inf)


def has_caught_up(stream: Stream) -> bool:
    directions = get_directions(stream) if stream.service_ends else []
    backlogs = [sender.sent_bytes - receiver.received_bytes for sender, receiver, _ in directions]
    return max(backlogs, default=math.inf) <= MAX_BACKLOG_BYTES


def select_unrelated_changes(changes: list[PathChange], fault: Fault, stop: float) -> list[PathChange]:
    """Returns the changes before `fault`, and the planned ones that directly follow them before `stop`."""
    return list(itertools.takewhile(lambda it: it.time < (stop if it.is_planned else fault.started_at), changes))


def has_left_relay(changes: list[PathChange], fault: Fault) -> bool:
    """Whether the session left the relay before the fault, or in a planned move before it noticed anything."""
    unrelated = select_unrelated_changes(changes, fault, fault.started_at + DETECTION_SECONDS)
    return any(fault.node not in change.relays for change in unrelated[-1:])


def has_used_relay(changes: list[PathChange], fault: Fault, interruption_times: list[float]) -> bool:
    """Whether the session used the relay just before the fault, or after a planned move before its interruption."""
    start, stop = fault.started_at - MOVE_ACKNOWLEDGEMENT_SECONDS, fault.started_at + MAX_ANSWER_AGE_SECONDS
    stop = min([stop, *(it for it in interruption_times if it >= fault.started_at)])
    changes = select_unrelated_changes(changes, fault, stop)
    used = [it for it in changes if it.time < start][-1:] + [it for it in changes if it.time >= start]
    return any(fault.node in change.relays for change in used)


class Harness:
    network: Network

    def __init__(self, binary: Path, directory: Path, seed: str, cleanup: contextlib.ExitStack) -> None:
        self.binary, self.directory, self.cleanup = binary, directory, cleanup
        self.generator = random.Random(seed)
        self.record = Record()
        self.load = Load(self.record, self.generator)
        self.peaks: dict[tuple[str, str], float] = {}
        # Each is a node and an event.
        self.expected_errors: set[tuple[str, str]] = set()
        self.finished = threading.Event()
        self.start_hooks: list[Callable[[Harness], None]] = []

    def start_network(self, options: str) -> None:
        arguments = ["--set", "connector.workers=4", "--set", "client.log.level=debug", *options.split()]
        self.network = Network(self.binary, self.directory, self.load.service_address, arguments)
        self.cleanup.callback(self.network.stop_nodes)
        self.load.ports = self.network.wait_for_nodes()
        for hook in self.start_hooks:
            hook(self)
        for node in self.network.select_nodes("relay", "connector", "client"):
            start_thread(self.sample_metrics, node)

    def start_mixed_load(self) -> None:
        for client in self.get_clients():
            self.load.start_mixed_load(client)
        self.wait_for_recovery()

    def get_clients(self) -> list[str]:
        return [client for client in self.load.ports if client not in self.record.revoked_at]

    def select_clients(self, node: Node) -> list[str]:
        return [client for client in self.get_clients() if node.name in self.network.read_path(client)]

    def get_hop(self, client: str, hop_index: int) -> Node:
        return self.network.nodes[self.network.read_path(client)[hop_index]]

    def sample_metrics(self, node: Node) -> None:
        while not self.finished.wait(SAMPLE_SECONDS):
            for name, value in node.read_metrics().items():
                self.peaks[node.name, name] = max(value, self.peaks.get((node.name, name), 0))

    def add_bound(self, check: str, description: str, value: float, limit: float) -> None:
        self.record.bounds.append(Bound(check, description, value, limit))

    def has_working_streams(self, client: str) -> bool:
        if self.load.run_stream(client, Interface.SOCKS, CANARY).is_failed():
            return False
        streams = [stream for stream in self.record.streams if stream.client == client and stream.plan == INTERACTIVE]
        return all(has_caught_up(stream) for stream in streams if stream.client_end.closed_at > time.time())

    def wait_for_recovery(self) -> float:
        """Returns the time at which every client had opened a stream again and its keystrokes had caught up."""
        for client in self.get_clients():
            wait_until(f"{client} opens streams", functools.partial(self.has_working_streams, client))
        recovered_at = time.time()
        time.sleep(SETTLE_SECONDS + 0.5)
        return recovered_at

    @contextlib.contextmanager
    def record_fault(
        self,
        action: str,
        node: str,
        outcome: Outcome,
        clients: list[str],
        timeout_seconds: float = DEADLINE_SECONDS,
        has_report: bool = True,
    ) -> Iterator[Fault]:
        """The body injects the fault and repairs it."""
        fault = Fault(action, node, outcome, clients, time.time(), timeout_seconds, has_report=has_report)
        self.record.faults.append(fault)
        yield fault
        recovered_at = self.wait_for_recovery()
        if fault.outcome is not Outcome.RESUMED:
            fault.recovery_seconds = min(fault.recovery_seconds, recovered_at - fault.started_at)
        fault.ended_at = time.time()

    def add_fault(self, action: str, node: str, outcome: Outcome) -> Fault:
        """Records a fault that the next one follows without a wait for recovery."""
        now = time.time()
        clients = [node] if node in self.get_clients() else self.get_clients()
        self.record.faults.append(Fault(action, node, outcome, clients, now, ended_at=now + 1))
        return self.record.faults[-1]

    def record_moved_clients(self) -> None:
        """A client may move at any time, also between `weir status` and a relay's fault, and a move is no break."""
        relay_names = [relay.name for relay in self.network.select_nodes("relay")]
        faults = [it for it in self.record.faults if it.node in relay_names and it.outcome is Outcome.RESUMED]
        late_move_count = 0
        for client in self.get_clients():
            changes = self.network.nodes[client].read_path_changes()
            events = self.network.nodes[client].read_stream_events()
            times = [event.time for event in events if event.name == "stream_interrupted"]
            for fault in faults:
                if has_left_relay(changes, fault) if client in fault.clients else has_used_relay(changes, fault, times):
                    fault.moved_clients.append(client)
                    if fault.has_report and client in fault.clients:
                        late_move_count += not has_left_relay(
                            [it for it in changes if it.time < fault.started_at], fault
                        )
        # Only the client's own log says that such a move was planned, so more would excuse a missing report.
        self.add_bound("no_coverage", "planned moves off a relay that had already failed", late_move_count, 1)
        missed = [set(fault.clients) <= set(fault.moved_clients) for fault in faults if fault.has_report]
        self.add_bound("no_coverage", "relay faults that raced a move", sum(missed), math.ceil(len(missed) / 4))

    def finish_scenario(self) -> None:
        self.load.finish_streams()
        self.finished.set()
        nodes = self.network.select_nodes("relay", "connector", "client")
        with contextlib.suppress(TimeoutError):
            wait_until("every node is idle", lambda: not any(read_usage(node) for node in nodes))
        time.sleep(LOG_FLUSH_SECONDS)
        for node in nodes:
            self.add_bound("leak", f"streams or queued bytes of {node.name} after the load", read_usage(node), 0)
            for name in ("buffer_bytes", "reserved_bytes"):
                peak, limit = self.peaks[node.name, name], self.peaks[node.name, "buffer_limit_bytes"]
                self.add_bound("memory_limit", f"peak {name} of {node.name}", peak, limit)
        for node in self.network.nodes.values():
            errors = [line for line in node.read_log() if line["level"] == "ERROR"]
            errors = [line for line in errors if (node.name, line["event"]) not in self.expected_errors]
            self.add_bound("node_error", f"error lines of {node.name} {errors[:1]}", len(errors), 0)
            self.add_bound("node_error", f"unexpected exits of {node.name}", node.has_exited(), 0)
        self.network.join_logs(self.record)
        self.record_moved_clients()
