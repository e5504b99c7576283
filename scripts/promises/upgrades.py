"""The scenarios that upgrade connectors, or a whole network."""

import itertools
import re
import shlex
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from signal import SIGTERM

from .faults import CONTROLLER, fail_node, repair_node
from .harness import Harness
from .leases import DRAIN_SECONDS
from .network import Node
from .record import DEADLINE_SECONDS, Outcome

# The messages of a handover, in order. Until it has sent `Commit`, the old process can continue.
STEPS = ["Hello", "Ready", "Begin", "Snapshot", "End", "Restored", "Commit", "Serving"]
# scripts/build-previous-release writes it.
PREVIOUS_BINARY = Path(__file__).parents[2] / "target/previous-release/debug/weir"


def start_upgrade(harness: Harness, node: Node) -> subprocess.Popen[bytes]:
    command = [str(harness.binary), "connector", "upgrade", "--config", str(node.config)]
    return subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def run_upgrades(harness: Harness, connector_count: int) -> None:
    """Each successor has another number of workers. A client is revoked during the last upgrade."""
    harness.start_network(f"--clients 3 --connectors {connector_count}")
    harness.start_mixed_load()
    connectors, generator = harness.network.select_nodes("connector"), harness.generator
    for node in generator.choices(connectors, k=6):
        settings = re.sub(r"(?m)^workers = .*$", f"workers = {generator.randint(1, 4)}", node.config.read_text())
        node.config.write_text(settings)
        with harness.record_fault("upgrade", node.name, Outcome.RESUMED, harness.select_clients(node)):
            harness.network.run_command(node.name, "connector", "upgrade")
    revocation = harness.add_fault("revoke", "client-2", Outcome.UNSPECIFIED)
    revocation.ended_at = float("inf")
    clients = ["client-0", "client-1"]
    with harness.record_fault("upgrade", "every connector", Outcome.RESUMED, clients, has_report=False):
        upgrades = [start_upgrade(harness, node) for node in connectors]
        harness.network.run_command(CONTROLLER, "admin", "revoke", "client-2")
        harness.record.revoked_at["client-2"] = time.time()
        harness.add_bound("no_recovery", "upgrades that failed", sum(bool(it.wait()) for it in upgrades), 0)
        time.sleep(DEADLINE_SECONDS)


def run_failed_upgrades(harness: Harness) -> None:
    """Either process is killed at each message. A successor's death before `Commit` must lose no stream."""
    harness.start_network("--clients 2")
    node, program = harness.network.nodes["connector-0"], harness.directory / "weir"
    kill_time_file = harness.directory / "kill-time"
    interceptor = [sys.executable, str(Path(__file__).with_name("handover_interceptor.py")), str(kill_time_file)]

    def restart_connector() -> None:
        program.unlink(missing_ok=True)
        program.symlink_to(harness.binary.resolve())
        repair_node(node, "kill")
        node.wait_until_ready()

    harness.expected_errors = {(node.name, "upgrade_failed"), (node.name, "failed")}
    node.command[0] = str(program)
    restart_connector()
    harness.start_mixed_load()
    cases = list(itertools.product(STEPS, ["old", "new"]))
    for step, victim in harness.generator.sample(cases, len(cases)):
        program.unlink()
        program.write_text(f'#!/bin/sh\nexec {shlex.join([*interceptor, step, victim, str(harness.binary)])} "$@"\n')
        program.chmod(0o755)
        is_fatal = victim == "old" or STEPS.index(step) >= STEPS.index("Commit")
        outcome = Outcome.RESET if is_fatal else Outcome.RESUMED
        action = "kill" if is_fatal else f"kill of the new process at {step}"
        with harness.record_fault(action, node.name, outcome, harness.get_clients(), has_report=False) as fault:
            fault.may_refuse = is_fatal
            has_succeeded = not start_upgrade(harness, node).wait()
            harness.add_bound("no_coverage", f"upgrades despite a kill of the {victim} one at {step}", has_succeeded, 0)
            fault.kill_delay_seconds = float(kill_time_file.read_text()) - fault.started_at
            kill_time_file.unlink()
            if is_fatal:
                node.kill_count += 1
                time.sleep(1)
                restart_connector()


def run_previous_release(harness: Harness) -> None:
    """Upgrades a network of the last release in the manual's order. Relays fail while the two releases are mixed."""
    binary, harness.binary = harness.binary, PREVIOUS_BINARY
    harness.start_network("--clients 2")
    network, program = harness.network, harness.directory / "weir"
    connector, relays = network.nodes["connector-0"], network.select_nodes("relay")
    program.symlink_to(PREVIOUS_BINARY)
    connector.command[0] = str(program)
    repair_node(connector, "kill")
    connector.wait_until_ready()
    harness.start_mixed_load()

    def replace_process(node: Node) -> None:
        node.stop_process(SIGTERM)
        node.command[0] = str(binary)
        node.restart_process()
        node.wait_until_ready()

    def fail_relays() -> None:
        harness.wait_for_recovery()
        for action in ("kill", "pause"):
            relay = harness.get_hop("client-0", harness.generator.randrange(3))
            with harness.record_fault(action, relay.name, Outcome.RESUMED, harness.select_clients(relay)):
                fail_node(relay, action)

    replace_process(network.nodes[CONTROLLER])
    network.binary = binary
    for index, relay in enumerate(harness.generator.sample(relays, len(relays))):
        harness.add_fault("drain", relay.name, Outcome.UNINTERRUPTED)
        replace_process(relay)
        if index == len(relays) // 2:
            fail_relays()
    harness.wait_for_recovery()
    program.unlink()
    program.symlink_to(binary)
    with harness.record_fault("upgrade", connector.name, Outcome.RESUMED, harness.get_clients()):
        network.run_command(connector.name, "connector", "upgrade")
    fail_relays()
    with harness.record_fault("drain", "client-1", Outcome.RESET, ["client-1"], has_report=False) as fault:
        fault.timeout_seconds += DRAIN_SECONDS
        replace_process(network.nodes["client-1"])
    network.run_command(CONTROLLER, "admin", "audit", "--verify")
    events = [line["event"] for node in network.nodes.values() for line in node.read_log()]
    for event in ("directory_cache_ignored", "directory_refused", "access_file_damaged"):
        harness.add_bound("node_error", f"lines of {event}", events.count(event), 0)


UPGRADE_SCENARIOS: dict[str, Callable[[Harness], None]] = {
    "upgrades": lambda harness: run_upgrades(harness, connector_count=1),
    "upgrades_with_replica": lambda harness: run_upgrades(harness, connector_count=2),
    "failed_upgrades": run_failed_upgrades,
    "previous_release": run_previous_release,
}
