"""The fault schedules. Each runs on a network of its own."""

import contextlib
import functools
import itertools
import shutil
import statistics
import threading
import time
from collections.abc import Callable, Iterator
from signal import SIGCONT, SIGSTOP, SIGTERM

from .degradation import Degradation, cut_connection, degrade_relay, label_relays
from .faults import (
    CONNECTOR_HOP,
    CONTROLLER,
    OUTAGE_SECONDS,
    RECONNECT_SECONDS,
    SIGNALS,
    STRICT_LEASE_OPTION,
    fail_node,
    repair_node,
)
from .harness import CANARY, Harness
from .leases import LEASE_SCENARIOS, SILENT_CONNECTOR_SECONDS
from .load import DOWNLOAD, IDLE, INTERACTIVE, SOCKET_INTERFACES, STALLED, STALLED_DOWNLOAD, STALLED_UPLOAD
from .network import Node, wait_until
from .record import DEADLINE_SECONDS, MIB, Behavior, Fault, Interface, Outcome, Plan
from .servers import AccessProxy, start_thread
from .tun import run_through_device
from .upgrades import UPGRADE_SCENARIOS

DEGRADATIONS = {
    "loss": Degradation(loss_percent=5),
    "heavy loss": Degradation(loss_percent=30),
    "loss of large packets": Degradation(loss_percent=100, min_loss_size=1400),
    "black hole": Degradation(loss_percent=100),
    "delay": Degradation(delay_seconds=0.3),
    "throttle": Degradation(bytes_per_second=16_000),
}
# From the start of a degradation until new streams must be fast again, and their median duration then. Two round trips
# through a delayed relay take 2.4 s.
AVOIDANCE_SECONDS = 3
MAX_CANARY_SECONDS = 0.25


def run_relay_failures(harness: Harness) -> None:
    """Every action at every hop, with another path available. The controller is down for the second half."""
    generator = harness.generator
    harness.start_network(f"--relays 8 --regions 2 --clients 3 --set relay.workers={generator.choice([1, 2])}")
    harness.start_mixed_load()
    controller = harness.network.nodes[CONTROLLER]
    cases = list(itertools.product(["kill", "pause", "drain"], range(3)))
    for index, (action, hop_index) in enumerate(generator.sample(cases, len(cases))):
        if index == len(cases) // 2:
            with harness.record_fault("kill", CONTROLLER, Outcome.UNINTERRUPTED, harness.get_clients()):
                controller.stop_process()
        relay = harness.get_hop(generator.choice(harness.get_clients()), hop_index)
        outcome = Outcome.UNINTERRUPTED if action == "drain" else Outcome.RESUMED
        with harness.record_fault(action, relay.name, outcome, harness.select_clients(relay)):
            fail_node(relay, action, 0 if action == "drain" else OUTAGE_SECONDS)
    controller.restart_process()
    controller.wait_until_ready()


def start_busy_and_idle_clients(harness: Harness) -> None:
    """The second client's session is idle at every fault, so it may defer its move."""
    harness.load.start_mixed_load("client-0")
    harness.load.start_stream("client-1", Interface.SOCKS, IDLE)
    harness.wait_for_recovery()


def repair_relays(harness: Harness, faults: list[Fault]) -> None:
    """A pause that ends before its report's deadline need not be reported, so each one lasts `OUTAGE_SECONDS`."""
    pause_times = [fault.started_at for fault in faults if fault.action == "pause"]
    time.sleep(max(0, max(pause_times, default=0) + OUTAGE_SECONDS - time.time()))
    for fault in faults:
        relay = harness.network.nodes[fault.node]
        repair_node(relay, fault.action)
        relay.wait_until_ready()


def run_successive_failures(harness: Harness, relay_count: int) -> None:
    """The new path fails while the first relay is still down, and usually before a standby has been rebuilt."""
    generator = harness.generator
    harness.start_network(f"--relays {relay_count} --clients 2")
    start_busy_and_idle_clients(harness)
    cases = list(itertools.product(["kill", "pause"], repeat=2)) * 2
    for actions in generator.sample(cases, len(cases)):
        client, faults = generator.choice(harness.get_clients()), []
        for action in actions:
            # A silent entry is the hardest case, because the client is the last to notice it.
            relay = harness.get_hop(client, generator.choice([0, 0, 1, 2]))
            with harness.record_fault(action, relay.name, Outcome.RESUMED, harness.select_clients(relay)) as fault:
                relay.send_signal(SIGNALS[action])
            faults.append(fault)
        repair_relays(harness, faults)
        harness.wait_for_recovery()


def run_interrupted_drains(harness: Harness) -> None:
    """A relay fails 1 ms to 1 s into its drain. Both ends report a break, or neither does."""
    generator = harness.generator
    harness.start_network("--clients 2")
    start_busy_and_idle_clients(harness)
    cases = list(itertools.product(["kill", "kill", "pause"], harness.get_clients(), range(3)))
    for action, client, hop_index in generator.sample(cases, len(cases)):
        relay, delay_seconds = harness.get_hop(client, hop_index), 1000 ** -generator.random()
        clients = harness.get_clients()
        with harness.record_fault(
            f"drain and {action}", relay.name, Outcome.RESUMED, clients, has_report=False
        ) as fault:
            relay.send_signal(SIGTERM)
            time.sleep(delay_seconds)
            relay.send_signal(SIGNALS[action])
            fault.timeout_seconds += delay_seconds
            time.sleep(OUTAGE_SECONDS if action == "pause" else 1)
        repair_node(relay, "kill")
        relay.wait_until_ready()
    has_no_break = all(
        event.name != "stream_interrupted" for event in harness.network.nodes["client-1"].read_stream_events()
    )
    harness.add_bound("no_coverage", "every drain ended before its relay failed", has_no_break, 0)


def run_no_other_path(harness: Harness) -> None:
    harness.start_network("--relays 3 --clients 2")
    harness.start_mixed_load()
    cases = list(itertools.product(["kill", "pause"], range(3)))
    for action, hop_index in harness.generator.sample(cases, len(cases)):
        relay = harness.get_hop("client-0", hop_index)
        with harness.record_fault(action, relay.name, Outcome.RESET, harness.get_clients()) as fault:
            fault.may_refuse = True
            fail_node(relay, action)


def run_rolling_restart(harness: Harness) -> None:
    """docs/operations.md: four relays suffice for a restart without interruption, one relay after another."""
    harness.start_network("--relays 4 --clients 2")
    harness.start_mixed_load()
    for relay in harness.generator.sample(harness.network.select_nodes("relay"), 4) * 3:
        harness.add_fault("drain", relay.name, Outcome.UNINTERRUPTED)
        fail_node(relay, "drain", 0)
    harness.wait_for_recovery()


def run_unread_data(harness: Harness) -> None:
    """Endpoints die with unread data at each interface, of which only what a kernel accepted may be confirmed."""
    harness.start_network(f"--relays 3 {STRICT_LEASE_OPTION}")
    plans = [STALLED_DOWNLOAD, STALLED_UPLOAD, Plan("unread reply", STALLED, Behavior(size=MIB // 2))]
    for interface, plan in itertools.product([*SOCKET_INTERFACES, Interface.HTTP_UPGRADE], plans):
        harness.load.start_stream("client-0", interface, plan)
    harness.wait_for_recovery()
    for node in (harness.network.nodes[name] for name in ("client-0", "connector-0")):
        with harness.record_fault("kill", node.name, Outcome.RESET, ["client-0"]):
            fail_node(node, "kill")


def run_brief_stalls(harness: Harness) -> None:
    """Pauses and outages near the heartbeat timeouts, which end while the failover is under way."""
    proxy, generator = AccessProxy(), harness.generator
    harness.start_network(proxy.get_options())
    harness.start_mixed_load()
    for hop_index in generator.sample([0, 1, 2, None] * 4, 16):
        seconds, clients = generator.uniform(1.5, 3.5), harness.get_clients()
        relay = None if hop_index is None else harness.get_hop(clients[0], hop_index)
        action, name = ("pause", relay.name) if relay else ("outage", "access network")
        with harness.record_fault(action, name, Outcome.RESUMED, clients, has_report=False):
            if relay:
                fail_node(relay, action, seconds)
            else:
                proxy.interrupt_network(seconds, has_new_address=False)


def run_revocation_and_disks(harness: Harness) -> None:
    """Two clients lose access and keep trying, while nodes return with disks from before that."""
    harness.start_network("--clients 3")
    harness.start_mixed_load()
    network, generator = harness.network, harness.generator
    controller, connector = network.nodes[CONTROLLER], network.nodes["connector-0"]
    for node in network.select_nodes("relay", "connector", "controller"):
        node.save_snapshot()
    for client, arguments in [("client-1", ["revoke"]), ("client-2", ["set-groups", "--none"])]:
        with harness.record_fault(arguments[0], client, Outcome.RESET, [client], has_report=False):
            network.run_command(CONTROLLER, "admin", *arguments, client)
            harness.record.revoked_at[client] = time.time()
            time.sleep(DEADLINE_SECONDS)
    for fault in harness.record.faults:
        fault.ended_at = fault.recovery_seconds = float("inf")

    def restore_disks(nodes: list[Node], *lost_files: str) -> None:
        for node in nodes:
            node.stop_process()
            node.restore_snapshot(*lost_files)
            if "controller.db*" in lost_files:
                network.run_command(node.name, "admin", "recover")
        for node in nodes:
            node.restart_process()
        for node in nodes:
            node.wait_until_ready()

    for lost_files in [(), ("controller.db*", "control-log")]:
        with harness.record_fault("kill", CONTROLLER, Outcome.UNINTERRUPTED, ["client-0"]):
            restore_disks([controller], *lost_files)
    relay = harness.get_hop("client-0", generator.randrange(3))
    with harness.record_fault("kill", relay.name, Outcome.RESUMED, ["client-0"]):
        relay.stop_process()
        shutil.rmtree(relay.get_state_directory())
        token = network.run_command(CONTROLLER, "admin", "invite", relay.name, "--re-enroll")
        network.run_command(relay.name, "enroll", token.strip())
        relay.restart_process()
        relay.wait_until_ready()
    controller.stop_process()
    # Only the connector can refuse the streams of client-2, which has no group but is not revoked.
    connected_clients = ["client-0", "client-2"]
    stale_relays = [node for node in network.select_nodes("relay") if node is not relay]
    with harness.record_fault("kill", connector.name, Outcome.UNSPECIFIED, connected_clients):
        restore_disks([connector, *generator.sample(stale_relays, 3)])
    # The controller, the connector and all relays but one have old disks, and everything starts at once.
    with harness.record_fault("kill", connector.name, Outcome.UNSPECIFIED, connected_clients):
        relay.stop_process()
        for node in [connector, *stale_relays]:
            node.stop_process()
        relay.restart_process()
        restore_disks([connector, *stale_relays, controller])


def run_memory_and_fairness(harness: Harness) -> None:
    """Three relays, so that all circuits share them, and a bandwidth limit, so that they compete."""
    circuit_limit = MIB // 4
    settings = ["total_buffer_limit=8MiB", f"circuit_buffer_limit={circuit_limit}", "bandwidth_limit=80Mbit"]
    harness.start_network("--relays 3 --clients 2 " + " ".join(f"--set relay.{setting}" for setting in settings))
    load, sample_seconds, download_count, stalled_count = harness.load, 5, 4, 20

    def measure_downloads() -> list[int]:
        streams = [stream for stream in load.record.streams if stream.plan == DOWNLOAD and stream.client == "client-0"]
        counts = [stream.client_end.received_bytes for stream in streams]
        time.sleep(sample_seconds)
        return [stream.client_end.received_bytes - count for stream, count in zip(streams, counts, strict=True)]

    for plan in [INTERACTIVE] + [DOWNLOAD] * download_count:
        load.start_stream("client-0", Interface.ISOLATED_SOCKS, plan)
    load.start_stream("client-1", Interface.SOCKS, INTERACTIVE)
    time.sleep(2)
    fair_share = sum(measure_downloads()) / download_count
    for plan in [DOWNLOAD] * stalled_count + [STALLED_DOWNLOAD, STALLED_UPLOAD] * 2:
        load.start_stream("client-1", Interface.ISOLATED_SOCKS, plan)
    time.sleep(5)
    client = harness.network.nodes["client-1"]
    with harness.record_fault("pause", client.name, Outcome.RESUMED, [client.name], 20):
        client.send_signal(SIGSTOP)
        time.sleep(OUTAGE_SECONDS)
        shortfall = 1 - min(measure_downloads()) / fair_share
        client.send_signal(SIGCONT)
    harness.add_bound("unfair_share", "the slowest download's shortfall beside stalled circuits", shortfall, 0.25)
    for relay in harness.network.select_nodes("relay"):
        peak = harness.peaks[relay.name, "largest_circuit_bytes"]
        harness.add_bound("memory_limit", f"peak largest_circuit_bytes of {relay.name}", peak, circuit_limit)


def run_bandwidth_limit(harness: Harness) -> None:
    """Every download crosses all three relays. Three quarters of the clients pause, and then return."""
    limit, client_count, sample_seconds = 10_000_000, 32, 4
    harness.start_network(f"--relays 3 --clients {client_count} --set relay.bandwidth_limit={8 * limit // 10**6}Mbit")
    clients, relays = harness.get_clients(), harness.network.select_nodes("relay")
    for client in clients:
        harness.load.start_stream(client, Interface.SOCKS, DOWNLOAD)
    harness.wait_for_recovery()
    paused_clients = harness.generator.sample(clients, client_count * 3 // 4)

    def check_rates(phase: str, reading_clients: list[str]) -> None:
        ends = [it.client_end for it in harness.record.streams if it.plan == DOWNLOAD and it.client in reading_clients]

        def read_counters() -> list[float]:
            sent_counts = [relay.read_metrics()["link_sent_bytes_total"] for relay in relays]
            return [*sent_counts, *(end.received_bytes for end in ends)]

        started_at, first_counts = time.time(), read_counters()
        time.sleep(sample_seconds)
        last_counts, allowed_bytes = read_counters(), limit * (time.time() - started_at)
        shares = [(last - first) / allowed_bytes for first, last in zip(first_counts, last_counts, strict=True)]
        relay_shares, client_shares = shares[: len(relays)], shares[len(relays) :]
        # The limit counts cells, of which 92% is payload. TLS records and link frames come on top.
        harness.add_bound("rate_limit", f"{phase}, the most that a relay sent of its limit", max(relay_shares), 1.05)
        harness.add_bound(
            "unused_limit", f"{phase}, the limit's share that was not payload", 1 - sum(client_shares), 0.2
        )
        shortfall = 1 - min(client_shares) / statistics.mean(client_shares)
        harness.add_bound("unfair_share", f"{phase}, the slowest download's shortfall from the mean", shortfall, 0.25)

    check_rates("before the pause", clients)
    timeout_seconds = OUTAGE_SECONDS + sample_seconds + RECONNECT_SECONDS
    with harness.record_fault("pause", "clients", Outcome.RESUMED, paused_clients, timeout_seconds):
        for client in paused_clients:
            harness.network.nodes[client].send_signal(SIGSTOP)
        time.sleep(OUTAGE_SECONDS)
        check_rates("during the pause", [client for client in clients if client not in paused_clients])
        for client in paused_clients:
            harness.network.nodes[client].send_signal(SIGCONT)
    check_rates("after the pause", clients)


def run_full_relays(harness: Harness) -> None:
    """One client asks for more circuits than the relays can reserve floors for, beside another's mixed load."""
    harness.start_network("--relays 3 --clients 2 --set relay.total_buffer_limit=4MiB")
    harness.load.start_mixed_load("client-0")
    harness.load.start_stream("client-1", Interface.SOCKS, IDLE)
    harness.wait_for_recovery()
    with harness.record_fault("fill", "every relay", Outcome.UNINTERRUPTED, ["client-1"]) as fault:
        fault.may_refuse, fault.refusal_seconds = True, 2 * DEADLINE_SECONDS
        for _ in range(900):
            harness.load.start_stream("client-1", Interface.ISOLATED_SOCKS, IDLE, is_repeated=False)
            time.sleep(0.01)
        time.sleep(OUTAGE_SECONDS)
    # The circuits outlast their streams.
    fault.ended_at = fault.recovery_seconds = float("inf")
    metric = 'refused_circuits_total{reason="buffer_limit"}'
    has_no_refusal = all(name != metric for _, name in harness.peaks)
    harness.add_bound("no_coverage", "no relay refused a circuit", has_no_refusal, 0)


def may_lose_streams(harness: Harness, node: Node, faults: list[Fault]) -> bool:
    """Whether the last of `faults`, which is that of `node`, stops an endpoint or leaves fewer than three relays."""
    if node.role == "relay":
        failed_names = {fault.node for fault in faults if fault.ended_at > time.time()}
        return sum(relay.name not in failed_names for relay in harness.network.select_nodes("relay")) < CONNECTOR_HOP
    return node.role in ("client", "connector") and faults[-1].action != "pause"


def run_overlapping_faults(harness: Harness) -> None:
    """Up to three nodes of any role are down at once."""
    harness.start_network("--clients 2 --connectors 2 --set relay.drain_timeout=1s --set connector.drain_timeout=1s")
    harness.start_mixed_load()
    generator, clients = harness.generator, harness.get_clients()
    faults: list[Fault] = []
    with harness.record_fault("overlap", "any node", Outcome.HELD, clients):
        failed: list[tuple[Node, Fault]] = []
        for index in range(33):
            if index >= 3:
                node, fault = failed.pop(generator.randrange(len(failed)))
                repair_node(node, fault.action)
                fault.ended_at = time.time() + DEADLINE_SECONDS
                if node.role == "connector" and fault.ended_at - fault.started_at > SILENT_CONNECTOR_SECONDS:
                    fault.outcome = Outcome.UNSPECIFIED
            if index < 30:
                nodes = [node for node in harness.network.nodes.values() if all(node is not it for it, _ in failed)]
                (node,) = generator.choices(nodes, [4 if node.role == "relay" else 1 for node in nodes])
                action = generator.choice(["kill", "pause", "drain"])
                faults.append(fault := harness.add_fault(action, node.name, Outcome.HELD))
                fault.ended_at, fault.may_refuse = float("inf"), node.role == "connector"
                if may_lose_streams(harness, node, faults):
                    fault.outcome = Outcome.UNSPECIFIED
                failed.append((node, fault))
                node.send_signal(SIGNALS[action])
            time.sleep(generator.uniform(0.2, 2.5))
        time.sleep(RECONNECT_SECONDS)


@contextlib.contextmanager
def stutter_relay(relay: Node) -> Iterator[None]:
    """Runs the relay for a quarter of the time, with pauses that are shorter than any heartbeat timeout."""
    is_done = threading.Event()

    def run_cycles() -> None:
        while not is_done.wait(0.25):
            relay.send_signal(SIGSTOP)
            is_done.wait(0.75)
            relay.send_signal(SIGCONT)

    thread = start_thread(run_cycles)
    yield
    is_done.set()
    thread.join()


def start_degradable_network(harness: Harness) -> None:
    """Nine relays leave a healthy path when both the active and the standby path are degraded."""
    harness.start_network("--relays 9")
    label_relays(harness.network)
    harness.start_mixed_load()


def time_new_streams(harness: Harness, seconds: float) -> float:
    deadline, durations = time.time() + seconds, []
    while time.time() < deadline:
        end = harness.load.run_stream("client-0", Interface.SOCKS, CANARY).client_end
        durations.append(end.closed_at - end.opened_at)
        time.sleep(0.2)
    return statistics.median(durations)


def check_degradation(
    harness: Harness, action: str, faults: list[contextlib.AbstractContextManager[None]], is_gradual: bool
) -> None:
    """No stream is lost, keystrokes flow again within the deadline, and new streams are as fast as before."""
    healthy_seconds = time_new_streams(harness, 0.5)
    with (
        harness.record_fault(action, "relay", Outcome.RESUMED, ["client-0"], has_report=False) as entry,
        contextlib.ExitStack() as active_faults,
    ):
        entry.is_gradual = is_gradual
        for fault in faults:
            active_faults.enter_context(fault)
        time.sleep(AVOIDANCE_SECONDS)
        seconds = time_new_streams(harness, OUTAGE_SECONDS - AVOIDANCE_SECONDS)
        description = f"median seconds of a new stream during {action}, after {healthy_seconds:.3f} before it"
        harness.add_bound("slow_path", description, seconds, MAX_CANARY_SECONDS)


def create_degradation(relay: Node, kind: str) -> contextlib.AbstractContextManager[None]:
    return stutter_relay(relay) if kind == "stutter" else degrade_relay(relay, DEGRADATIONS[kind])


def run_degraded_relays(harness: Harness) -> None:
    start_degradable_network(harness)
    cases = list(itertools.product([*DEGRADATIONS, "stutter"], range(3)))
    for kind, hop_index in harness.generator.sample(cases, len(cases)):
        relay = harness.get_hop("client-0", hop_index)
        check_degradation(
            harness, f"{kind} at hop {hop_index}", [create_degradation(relay, kind)], kind != "black hole"
        )


def run_cut_connections(harness: Harness) -> None:
    """One connection of each link goes silent, and its others keep working."""
    start_degradable_network(harness)
    cases = list(itertools.product(range(4), range(2)))
    for link_index, rank in harness.generator.sample(cases, len(cases)):
        names = ["client-0", *harness.network.read_path("client-0")][link_index : link_index + 2]
        first, second = (harness.network.nodes[name] for name in names)
        check_degradation(
            harness, f"cut of connection {rank} of link {link_index}", [cut_connection(first, second, rank)], False
        )


def run_double_degradations(harness: Harness) -> None:
    """A relay of the active path and one of the standby path degrade at the same time."""
    start_degradable_network(harness)
    network, generator = harness.network, harness.generator
    cases = [(["black hole"] * 2, [0, 0])]
    cases += [(generator.sample([*DEGRADATIONS, "stutter"], 2), generator.choices(range(3), k=2)) for _ in range(7)]
    for kinds, hop_indices in cases:
        wait_until("client-0 has a standby path", lambda: network.read_path("client-0", "standby"))
        paths = [network.read_path("client-0", kind) for kind in ("active", "standby")]
        targets = {path[index]: kind for path, index, kind in zip(paths, hop_indices, kinds, strict=True) if path}
        faults = [create_degradation(network.nodes[name], kind) for name, kind in targets.items()]
        check_degradation(harness, f"{' and '.join(kinds)} at hops {hop_indices}", faults, set(kinds) != {"black hole"})


# They need root, for a network namespace.
PACKET_SCENARIOS: dict[str, Callable[[Harness], None]] = {
    "degraded_relays": run_degraded_relays,
    "cut_connections": run_cut_connections,
    "double_degradations": run_double_degradations,
}
DEVICE_SCENARIOS: dict[str, Callable[[Harness], None]] = {
    "tun_relay_failures": functools.partial(run_through_device, run_relay_failures),
    "tun_unread_data": functools.partial(run_through_device, run_unread_data),
    "tun_endpoint_failures": functools.partial(run_through_device, LEASE_SCENARIOS["endpoint_failures_5s"]),
}
SCENARIOS: dict[str, Callable[[Harness], None]] = {
    **PACKET_SCENARIOS,
    **DEVICE_SCENARIOS,
    **LEASE_SCENARIOS,
    **UPGRADE_SCENARIOS,
    "relay_failures": run_relay_failures,
    "interrupted_drains": run_interrupted_drains,
    "successive_failures_5": functools.partial(run_successive_failures, relay_count=5),
    "successive_failures_6": functools.partial(run_successive_failures, relay_count=6),
    "brief_stalls": run_brief_stalls,
    "unread_data": run_unread_data,
    "no_other_path": run_no_other_path,
    "overlapping_faults": run_overlapping_faults,
    "revocation_and_disks": run_revocation_and_disks,
    "memory_and_fairness": run_memory_and_fairness,
    "bandwidth_limit": run_bandwidth_limit,
    "full_relays": run_full_relays,
    "rolling_restart": run_rolling_restart,
}
