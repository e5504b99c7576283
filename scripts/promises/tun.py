"""Runs a scenario with the TUN device in place of one client's forward and HTTP proxy."""

import ctypes
import dataclasses
import re
import socket
import subprocess
import tempfile
from collections.abc import Callable

from .degradation import run_tool
from .harness import Harness
from .interfaces import SERVICE
from .network import wait_until
from .record import Interface

CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000
CLIENT = "client-0"


def run_through_device(scenario: Callable[[Harness], None], harness: Harness) -> None:
    harness.start_hooks.append(start_device)
    scenario(harness)
    has_no_stream = all(stream.interface is not Interface.TUN or stream.refusal for stream in harness.record.streams)
    harness.add_bound("no_coverage", "no stream used the device", has_no_stream, 0)


def enter_private_namespaces() -> None:
    """Moves the calling thread, and all that it starts, to namespaces with their own routes and resolver."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS | CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "cannot create namespaces")
    run_tool("mount --make-rslave /")
    run_tool("ip link set lo up")
    with tempfile.NamedTemporaryFile() as file:
        run_tool(f"mount --bind {file.name} /etc/resolv.conf")


def start_device(harness: Harness) -> None:
    command = [str(harness.binary), "tun", "serve", "--user", "0"]
    helper = harness.cleanup.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
    harness.cleanup.callback(helper.terminate)
    client = harness.network.nodes[CLIENT]
    client.config.write_text(re.sub(r"(?m)^tun = false$", "tun = true", client.config.read_text()))
    client.stop_process()
    client.restart_process()
    client.wait_until_ready()
    wait_until(f"{CLIENT} has the device", lambda: client.read_metrics().get("tun_active"))
    # A program may keep the address through any restart of the client.
    address = (socket.gethostbyname(f"{SERVICE}.weir"), 80)
    harness.load.ports[CLIENT] = dataclasses.replace(harness.load.ports[CLIENT], device=address)
