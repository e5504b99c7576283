"""The scenarios that upgrade connectors."""

import itertools
import re
import shlex
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

from .faults import CONTROLLER, repair_node
from .harness import Harness
from .network import Node
from .record import DEADLINE_SECONDS, Outcome

# The messages of a handover, in order. Until it has sent `Commit`, the old process can continue.
STEPS = ["Hello", "Ready", "Begin", "Snapshot", "End", "Restored", "Commit", "Serving"]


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


UPGRADE_SCENARIOS: dict[str, Callable[[Harness], None]] = {
    "upgrades": lambda harness: run_upgrades(harness, connector_count=1),
    "upgrades_with_replica": lambda harness: run_upgrades(harness, connector_count=2),
    "failed_upgrades": run_failed_upgrades,
}
