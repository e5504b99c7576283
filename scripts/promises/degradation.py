"""Degrades the packets of single relays and connections, inside a network namespace of the scenario's own."""

import contextlib
import ctypes
import fcntl
import re
import struct
import subprocess
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from .network import Network, Node

CLONE_NEWNET = 0x40000000
TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001
MTU = 1500
# Relay N runs with this group id plus N, by which nftables recognizes its sockets.
FIRST_GROUP_ID = 61_000


@dataclass(frozen=True)
class Degradation:
    loss_percent: int = 0
    min_loss_size: int = 0
    delay_seconds: float = 0.0
    bytes_per_second: float = float("inf")


def run_tool(command: str, script: str = "") -> str:
    return subprocess.run(command.split(), input=script, text=True, stdout=subprocess.PIPE, check=True).stdout


def enter_network_namespace() -> None:
    """Moves the calling thread, and all that it starts, to a namespace in which marked packets can leave `lo`."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "cannot create a network namespace")
    run_tool(
        "ip -batch -",
        f"link set lo up mtu {MTU} gso_max_segs 1\nrule add preference 20 lookup local\nrule del preference 0\n",
    )
    for key in ("route_localnet", "accept_local"):
        with open(f"/proc/sys/net/ipv4/conf/all/{key}", "w") as file:
            file.write("1")


def label_relays(network: Network) -> None:
    """Restarts each relay in its own group, and sets its bit in the conntrack mark of its links."""
    relays = network.select_nodes("relay")
    ports = ", ".join(relay.listen.rpartition(":")[2] for relay in relays)
    script = "add table ip labels\nadd chain ip labels output { type filter hook output priority -160; }\n"
    for index, relay in enumerate(relays):
        relay.group_id = FIRST_GROUP_ID + index
        for key in ("sport", "dport"):
            match = f"meta skgid {relay.group_id} tcp {key} {{ {ports} }}"
            script += f"add rule ip labels output {match} ct mark set ct mark or {1 << index}\n"
    run_tool("nft -f -", script)
    for relay in relays:
        relay.stop_process()
        relay.restart_process()
        relay.wait_until_ready()


@contextlib.contextmanager
def apply_rules(name: str, hook: str, rules: list[str]) -> Iterator[None]:
    run_tool("nft -f -", f"table ip {name} {{\nchain rules {{\n{hook}\n" + "\n".join(rules) + "\n}\n}\n")
    try:
        yield
    finally:
        run_tool(f"nft delete table ip {name}")


@contextlib.contextmanager
def degrade_relay(relay: Node, degradation: Degradation) -> Iterator[None]:
    """Applies to the packets of all the relay's links, in both directions."""
    assert relay.group_id is not None, "label_relays must come first"
    number = relay.group_id
    name, match = f"relay{number}", f"ct mark and {1 << number - FIRST_GROUP_ID} != 0"
    if degradation.loss_percent:
        # A drop on output would be reported to the sender's TCP.
        loss = f"numgen random mod 100 <= {degradation.loss_percent - 1}"
        rule = f"{match} meta length >= {degradation.min_loss_size} {loss} drop"
        with apply_rules(name, "type filter hook input priority 0", [rule]):
            yield
        return
    with open("/dev/net/tun", "r+b", buffering=0) as device:
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN_NO_PI))
        rule = f"preference 10 fwmark {number} lookup {number}"
        run_tool("ip -batch -", f"link set {name} up\nroute add 127/8 dev {name} table {number}\nrule add {rule}\n")
        # A process, because the applications' threads would delay a thread. A fork would hold their sockets open.
        arguments = map(str, (degradation.delay_seconds, degradation.bytes_per_second))
        process = subprocess.Popen(
            [sys.executable, Path(__file__).with_name("delay_line.py"), *arguments], stdin=device
        )
        try:
            with apply_rules(name, "type route hook output priority mangle", [f"{match} meta mark set {number}"]):
                yield
        finally:
            process.kill()
            process.wait()
            run_tool(f"ip rule del {rule}")


def cut_connection(first: Node, second: Node, rank: int) -> contextlib.AbstractContextManager[None]:
    """Drops the packets of one connection between two nodes. Rank 0 has carried the most bytes."""
    rows = run_tool("ss -HOtnpi state established").splitlines()

    def list_connections(node: Node) -> dict[tuple[str, str], int]:
        own_rows = [row for row in rows if f"pid={node.pid}," in row]
        ports = [[address.rpartition(":")[2] for address in row.split()[2:4]] for row in own_rows]
        counts = [sum(map(int, re.findall(r"bytes_(?:acked|received):(\d+)", row))) for row in own_rows]
        return {(near, far): count for (near, far), count in zip(ports, counts, strict=True)}

    byte_counts, far_ends = list_connections(first), list_connections(second)
    shared = sorted((ends for ends in byte_counts if ends[::-1] in far_ends), key=lambda ends: -byte_counts[ends])
    near, far = shared[min(rank, len(shared) - 1)]
    rules = [f"tcp sport {near} tcp dport {far} drop", f"tcp sport {far} tcp dport {near} drop"]
    return apply_rules("cut", "type filter hook input priority 0", rules)
