"""The scenarios whose outcome depends on the lease: outages, and failures of endpoints."""

import contextlib
import functools
import itertools
import time
from collections.abc import Callable, Iterator
from signal import SIGCONT, SIGKILL, SIGSTOP

from .faults import CONNECTOR_HOP, CONTROLLER, OUTAGE_SECONDS, RECONNECT_SECONDS, STRICT_LEASE_OPTION, fail_node
from .harness import CANARY, Harness
from .record import DEADLINE_SECONDS, Fault, Interface, Outcome
from .servers import AccessProxy

DRAIN_SECONDS = 3
ROAMING_SECONDS = 15
# The streams of a silent connector are held this long while a replica answers.
SILENT_CONNECTOR_SECONDS = 30
# Longer than every timeout of a link, a dial and an open.
LONG_OUTAGE_SECONDS = 75
RELAY_START_INTERVAL_SECONDS = 3


@contextlib.contextmanager
def record_outage(
    harness: Harness, action: str, node: str, seconds: float, outcome: Outcome = Outcome.RESUMED
) -> Iterator[Fault]:
    timeout_seconds = seconds + RECONNECT_SECONDS if outcome is Outcome.RESUMED else DEADLINE_SECONDS
    with harness.record_fault(action, node, outcome, harness.get_clients(), timeout_seconds) as fault:
        fault.may_refuse = True
        yield fault
    # A client can recover before the connector's report is due, which the next outage would then delay.
    time.sleep(max(0, fault.started_at + DEADLINE_SECONDS - time.time()))


def run_endpoint_failures(harness: Harness, is_strict: bool) -> None:
    """Only the strict lease resets the streams of a paused endpoint, or of a killed client before its restart."""
    options = f"--clients 2 --connectors 2 --set connector.drain_timeout={DRAIN_SECONDS}s"
    harness.start_network(f"{options} {STRICT_LEASE_OPTION}" if is_strict else options)
    harness.start_mixed_load()
    cases = list(itertools.product(["kill", "pause", "drain"], ["client", "connector"]))
    for action, role in harness.generator.sample(cases, len(cases)):
        client = harness.generator.choice(harness.get_clients())
        node = harness.network.nodes[client] if role == "client" else harness.get_hop(client, CONNECTOR_HOP)
        clients = [client]
        if role == "connector":
            clients = [it for it in harness.get_clients() if node.name in harness.network.read_connectors(it)]
        with harness.record_fault(action, node.name, Outcome.RESET, clients) as fault:
            if action == "drain":
                fault.has_report, fault.timeout_seconds = False, DRAIN_SECONDS + DEADLINE_SECONDS
            elif not is_strict and (action, role) != ("kill", "connector"):
                fault.timeout_seconds = OUTAGE_SECONDS + DEADLINE_SECONDS
                fault.outcome = Outcome.RESUMED if action == "pause" else Outcome.RESET
            if role == "connector":
                fault.recovery_seconds = 0.5 if action == "drain" else DEADLINE_SECONDS
            if (action, role) == ("pause", "connector"):
                # This request waits in the connector's socket, and can reach the service after its reset.
                node.send_signal(SIGSTOP)
                harness.load.start_stream(client, Interface.CONNECT, CANARY, is_repeated=False)
            fail_node(node, action)


def run_silent_connector(harness: Harness) -> None:
    """New streams go to the replica at once, and the others are reset when the connector stays silent."""
    harness.start_network("--connectors 2")
    harness.start_mixed_load()
    connector = harness.get_hop("client-0", CONNECTOR_HOP)
    timeout_seconds = SILENT_CONNECTOR_SECONDS + DEADLINE_SECONDS
    with harness.record_fault("pause", connector.name, Outcome.RESET, ["client-0"], timeout_seconds) as fault:
        fault.recovery_seconds, fault.hold_seconds = DEADLINE_SECONDS, SILENT_CONNECTOR_SECONDS
        fail_node(connector, "pause", timeout_seconds + 1)


def run_roaming(harness: Harness) -> None:
    proxy = AccessProxy()
    timeouts = (f"--set {role}.roaming_timeout={ROAMING_SECONDS}s" for role in ("client", "connector"))
    harness.start_network(" ".join([proxy.get_options(), *timeouts, "--set relay.client_link_timeout=30s"]))
    harness.start_mixed_load()
    cases = [
        ("outage", ROAMING_SECONDS - 2, Outcome.RESUMED),
        ("address change", 0, Outcome.RESUMED),
        ("outage and address change", ROAMING_SECONDS - 2, Outcome.RESUMED),
        ("outage", ROAMING_SECONDS + OUTAGE_SECONDS, Outcome.RESET),
    ]
    for action, seconds, outcome in harness.generator.sample(cases, len(cases)):
        with record_outage(harness, action, "access network", seconds, outcome) as fault:
            if outcome is Outcome.RESET:
                fault.hold_seconds, fault.timeout_seconds = ROAMING_SECONDS, ROAMING_SECONDS + DEADLINE_SECONDS
            proxy.interrupt_network(seconds, has_new_address="address change" in action)


def pause_relays(harness: Harness, seconds: float) -> None:
    relays = harness.network.select_nodes("relay")
    for relay in relays:
        relay.send_signal(SIGSTOP)
    time.sleep(seconds)
    for relay in relays:
        relay.send_signal(SIGCONT)


def restart_relays(harness: Harness, seconds: float) -> None:
    """The first two relays return alone, and each time see fewer than three that work. The third ends `seconds`."""
    relays = harness.network.select_nodes("relay")
    for relay in relays:
        relay.send_signal(SIGKILL)
    time.sleep(seconds - 2 * RELAY_START_INTERVAL_SECONDS)
    for index, relay in enumerate(harness.generator.sample(relays, len(relays))):
        relay.restart_process()
        time.sleep(RELAY_START_INTERVAL_SECONDS if index < 2 else 0)


def run_outages(harness: Harness, is_strict: bool) -> None:
    """Events that plain TCP survives. So does every stream, unless the lease is strict."""
    access, uplink = AccessProxy(), AccessProxy()
    options = f"--clients 2 {access.get_options()} {uplink.get_options('connector')}"
    harness.start_network(f"{options} {STRICT_LEASE_OPTION}" if is_strict else options)
    harness.start_mixed_load()
    cases: list[tuple[str, str, Callable[[float], None]]] = [
        ("closed links", "access network", access.close_connections),
        ("outage", "site network", uplink.interrupt_network),
        ("outage and address change", "site network", lambda it: uplink.interrupt_network(it, has_new_address=True)),
        ("pause", "every relay", functools.partial(pause_relays, harness)),
        ("restart", "every relay", functools.partial(restart_relays, harness)),
    ]
    for action, node, inject_fault in harness.generator.sample(cases, len(cases)):
        seconds = harness.generator.uniform(OUTAGE_SECONDS + 1, 2 * OUTAGE_SECONDS)
        with record_outage(harness, action, node, seconds, Outcome.RESET if is_strict else Outcome.RESUMED):
            inject_fault(seconds)


def run_long_outage(harness: Harness) -> None:
    """Two clients are offline. One is revoked meanwhile, and the other returns with a new address."""
    proxy = AccessProxy()
    harness.start_network(f"--clients 2 {proxy.get_options()}")
    harness.start_mixed_load()
    with record_outage(harness, "outage and address change", "access network", LONG_OUTAGE_SECONDS) as fault:
        fault.clients = ["client-0"]
        revoked = harness.add_fault("outage and revocation", "client-1", Outcome.UNSPECIFIED)
        revoked.ended_at = float("inf")
        proxy.online.clear()
        time.sleep(LONG_OUTAGE_SECONDS / 3)
        harness.network.run_command(CONTROLLER, "admin", "revoke", "client-1")
        harness.record.revoked_at["client-1"] = time.time()
        proxy.interrupt_network(fault.started_at + LONG_OUTAGE_SECONDS - time.time(), has_new_address=True)


LEASE_SCENARIOS: dict[str, Callable[[Harness], None]] = {
    "outages": functools.partial(run_outages, is_strict=False),
    "outages_5s": functools.partial(run_outages, is_strict=True),
    "long_outage": run_long_outage,
    "roaming": run_roaming,
    "endpoint_failures": functools.partial(run_endpoint_failures, is_strict=False),
    "endpoint_failures_5s": functools.partial(run_endpoint_failures, is_strict=True),
    "silent_connector": run_silent_connector,
}
