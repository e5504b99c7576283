"""The node faults and the times that the scenarios share."""

import time
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

from .network import Node
from .record import DEADLINE_SECONDS

CONTROLLER = "controller-0"
CONNECTOR_HOP = 3
SIGNALS = {"kill": SIGKILL, "pause": SIGSTOP, "drain": SIGTERM}
# Longer than the deadline, so that no repair can help to meet it.
OUTAGE_SECONDS = DEADLINE_SECONDS + 1
# From the end of an outage until its streams have resumed.
RECONNECT_SECONDS = 8
# With this lease, every interruption that does not resume is a reset within the deadline.
STRICT_LEASE_OPTION = "--set topology.roaming_timeout=5s"


def fail_node(node: Node, action: str, outage_seconds: float = OUTAGE_SECONDS) -> None:
    if action == "pause":
        node.send_signal(SIGSTOP)
        time.sleep(outage_seconds)
        node.send_signal(SIGCONT)
    else:
        node.stop_process(SIGTERM if action == "drain" else SIGKILL)
        time.sleep(outage_seconds)
        node.restart_process()
    node.wait_until_ready()


def repair_node(node: Node, action: str) -> None:
    if action == "pause":
        node.send_signal(SIGCONT)
    else:
        node.stop_process(SIGKILL if action == "kill" else SIGCONT)
        node.restart_process()
