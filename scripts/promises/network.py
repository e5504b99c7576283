"""A `weir dev` network: its processes, disks, metrics and logs."""

import contextlib
import json
import mmap
import os
import select
import shutil
import signal
import subprocess
import time
import urllib.request
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

from .interfaces import SERVICE, Address, ClientPorts, parse_address
from .record import Event, Interface, Record

WAIT_TIMEOUT_SECONDS = 40
# The time between a service's accept and the connector's `stream_opened`, within which no port is used twice.
JOIN_SECONDS = 30
HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def wait_until(description: str, condition: Callable[[], object]) -> None:
    deadline = time.time() + WAIT_TIMEOUT_SECONDS
    while not condition():
        if time.time() > deadline:
            raise TimeoutError(f"not within {WAIT_TIMEOUT_SECONDS} s: {description}")
        time.sleep(0.1)


@dataclass(frozen=True)
class PathChange:
    time: float
    relays: list[str]
    is_planned: bool


@dataclass
class Node:
    name: str
    role: str
    command: list[str]
    config: Path
    log: Path
    metrics: str
    listen: str
    pid: int
    # A pidfd, so that no signal can reach a process that has reused the id.
    process_descriptor: int
    group_id: int | None = None
    kill_count: int = 0

    def send_signal(self, number: signal.Signals) -> None:
        self.kill_count += number == signal.SIGKILL
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self.process_descriptor, number)

    def has_exited(self) -> bool:
        poller = select.poll()
        poller.register(self.process_descriptor, select.POLLIN)
        return bool(poller.poll(0))

    def stop_process(self, number: signal.Signals = signal.SIGKILL) -> None:
        self.send_signal(number)
        wait_until(f"{self.name} exits", self.has_exited)

    def restart_process(self) -> None:
        with self.config.with_name("output.txt").open("a") as output:
            process = subprocess.Popen(self.command, stdout=output, stderr=output, group=self.group_id)
        self.pid, self.process_descriptor = process.pid, os.pidfd_open(process.pid)

    def get_state_directory(self) -> Path:
        return self.config.with_name("state")

    def save_snapshot(self) -> None:
        self.send_signal(signal.SIGSTOP)
        shutil.copytree(self.get_state_directory(), self.config.with_name("snapshot"))
        self.send_signal(signal.SIGCONT)

    def restore_snapshot(self, *lost_files: str) -> None:
        shutil.rmtree(self.get_state_directory())
        ignore = shutil.ignore_patterns(*lost_files)
        shutil.copytree(self.config.with_name("snapshot"), self.get_state_directory(), ignore=ignore)

    def read_metrics(self) -> dict[str, float]:
        """Names lose the prefix `weir_ROLE_`. A node that does not answer has no metrics."""
        try:
            with HTTP_OPENER.open(f"http://{self.metrics}/metrics", timeout=1) as response:
                lines = response.read().decode().splitlines()
        except OSError:
            return {}
        samples = (line.rsplit(" ", 1) for line in lines if line.startswith("weir_"))
        return {name.removeprefix(f"weir_{self.role}_"): float(value) for name, value in samples}

    def wait_until_ready(self) -> None:
        metric = {"client": "online", "controller": "ready"}.get(self.role, "synchronized")
        wait_until(f"{self.name} is {metric}", lambda: self.read_metrics().get(metric))

    def read_log(self) -> list[dict[str, Any]]:
        """Omits at most one partial line per SIGKILL. Linux cuts a write only between two pages."""
        lines, end_offset, allowed_count = [], -1, self.kill_count
        for line in self.log.read_bytes().splitlines():
            end_offset += len(line) + 1
            try:
                lines.append(json.loads(line))
            except ValueError:
                if not allowed_count or end_offset % mmap.PAGESIZE or line.count(b'{"timestamp"') > 1:
                    raise
                allowed_count -= 1
        return lines

    def read_path_changes(self) -> list[PathChange]:
        """A client logs them at the level `debug`."""
        return [
            PathChange(
                datetime.fromisoformat(line["timestamp"]).timestamp(),
                json.loads(line["relays"]),
                line["reason"] == "Some(Planned)",
            )
            for line in self.read_log()
            if line["event"] == "circuit_activated"
        ]

    def read_stream_events(self) -> list[Event]:
        return [
            Event(
                self.name,
                datetime.fromisoformat(line["timestamp"]).timestamp(),
                line["event"],
                line["stream_id"],
                line["service"],
                line.get("peer", ""),
                f"{line.get('reason', '')} {line.get('detail', '')}".strip(),
                line["sent_offset"],
                line["confirmed_offset"],
                line["received_offset"],
                line.get("local_address", ""),
            )
            for line in self.read_log()
            if line["event"].startswith("stream_") and "stream_id" in line
        ]


class Network:
    def __init__(self, binary: Path, directory: Path, service_address: Address, options: list[str]) -> None:
        self.binary = binary
        self.nodes: dict[str, Node] = {}
        service = f"--service={SERVICE}={service_address[0]}:{service_address[1]}"
        command = [str(binary), "dev", f"--state-dir={directory}", service, *options]
        self.launcher = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        self.description_path = directory / "network.json"

    def wait_for_nodes(self) -> dict[str, ClientPorts]:
        wait_until("weir dev writes network.json", self.description_path.exists)
        description = json.loads(self.description_path.read_text())
        for node in description["nodes"]:
            config, log, descriptor = Path(node["config"]), Path(node["log"]), os.pidfd_open(node["pid"])
            name, role, command, metrics, listen = (node[it] for it in ("name", "role", "command", "metrics", "listen"))
            self.nodes[name] = Node(name, role, command, config, log, metrics, listen, node["pid"], descriptor)
        return {
            client["name"]: ClientPorts(
                parse_address(client["socks"]),
                parse_address(client["http"]),
                parse_address(client["forwards"][SERVICE]),
                [str(self.binary), "connect", SERVICE, "--config", client["config"]],
            )
            for client in description["clients"]
        }

    def stop_nodes(self) -> None:
        for node in self.nodes.values():
            node.send_signal(signal.SIGKILL)
        self.launcher.terminate()
        self.launcher.wait()

    def select_nodes(self, *roles: str) -> list[Node]:
        return [node for node in self.nodes.values() if node.role in roles]

    def run_command(self, node: str, *arguments: str) -> str:
        command = [str(self.binary), *arguments, "--config", str(self.nodes[node].config)]
        result = subprocess.run(command, capture_output=True, text=True, timeout=WAIT_TIMEOUT_SECONDS)
        if result.returncode:
            raise subprocess.SubprocessError(f"{command} exited with status {result.returncode}: {result.stderr}")
        return result.stdout

    def read_path(self, client: str, kind: str = "active") -> list[str]:
        """Returns the three relays and the connector of the client's active or standby circuit, if it has one."""
        sites = json.loads(self.run_command(client, "status", "--json"))["sites"]
        # An outage can leave a second session without streams for a few seconds.
        path = max(sites, key=lambda site: site["stream_count"])[f"{kind}_path"]
        return [*path["relays"], path["connector"]] if path else []

    def read_connectors(self, client: str) -> list[str]:
        """Returns the connector of each session. After a connector's pause, new streams use a second one."""
        sites = json.loads(self.run_command(client, "status", "--json"))["sites"]
        return [site["active_path"]["connector"] for site in sites if site["active_path"]]

    def join_logs(self, record: Record) -> None:
        """The service's peer address selects the connector's `stream_opened`, whose id selects the other lines."""
        events: dict[tuple[str, str], list[Event]] = defaultdict(list)
        opens: dict[str, list[Event]] = defaultdict(list)
        for node in self.select_nodes("client", "connector"):
            for event in node.read_stream_events():
                events[node.role, event.stream_id].append(event)
                if event.name == "stream_opened":
                    opens[event.local_address].append(event)
        for stream in record.streams:
            for end in stream.service_ends[:1]:
                candidates = [(abs(event.time - end.opened_at), event.stream_id) for event in opens[end.peer_address]]
                distance, stream_id = min(candidates, default=(JOIN_SECONDS, ""))
                if distance < JOIN_SECONDS:
                    sizes = stream.head_sizes
                    stream.client_events = [it.subtract_offsets(*sizes) for it in events["client", stream_id]]
                    stream.connector_events = [
                        it.subtract_offsets(*sizes[::-1]) for it in events["connector", stream_id]
                    ]
        sessions = [
            (it, it.connector_events[0].stream_id.split("-")[0]) for it in record.streams if it.connector_events
        ]
        client_sessions = {session for stream, session in sessions if stream.interface is not Interface.CONNECT}
        for stream, session in sessions:
            stream.is_embedded = session not in client_sessions
