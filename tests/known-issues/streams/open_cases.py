#!/usr/bin/env python3
"""Prints the SOCKS5 code and the delay of new streams after one fault, for a comparison of two releases.

It fails only if a reply takes over max_delay=5 seconds, or with case=re_enrollment if a stream is refused.

case=unhealthy (replica=kill|pause|drop), offline, last_relays, large_update, re_enrollment or restart.
case=client_stop times the service's resets instead. Harness: bugs/streams/harness.py, unchanged, and sites.py.
"""

import sys

sys.dont_write_bytecode = True
from sites import *


async def run_scenario():
    case, replica_fault = get_option("case", ""), get_option("replica", "kill")
    network = Network(
        relays=get_option("relays", 6),
        clients=3,
        connectors=1 if case in ("restart", "last_relays", "re_enrollment") else 2,
        regions=get_option("regions", 1),
        settings=[f"connector.relay_count={get_option('relay_count', 6)}"],
    )
    ports = {name: 9001 + index for index, name in enumerate(network.connectors)}
    listeners = {name: start_listener(port, echo_bytes) for name, port in ports.items()}
    start_listener(SERVICE_PORT, echo_bytes)
    for name, port in ports.items():
        append_config(network, name, f'[connector.services.app]\ntarget = "127.0.0.1:{port}"')
    network.set_delays(get_option("rtt", 0.1), 0.01)
    if case == "last_relays":
        network.set_link("far", network.connectors, network.relays[get_option("relay_count", 6) :], delay=0.03)
        network.set_link("far_access", network.clients, network.relays[: get_option("relay_count", 6)], delay=0.04)
    await network.start_nodes()
    topology = load_topology(network)
    topology["service"].append(dict(name="app", port=80, site="site-0"))
    if case == "offline":
        topology["site"] = [
            dict(name=f"site-{index}", connectors=[name]) for index, name in enumerate(network.connectors)
        ]
        topology["policy"][0]["sites"].append("site-1")
        topology["service"][0]["site"] = "site-1"
    await apply_topology(network, topology)
    await asyncio.sleep(2)

    delays, codes = [], []

    async def print_opens(label, count=1, interval=0.5, clients=network.clients):
        tasks = []
        for _ in range(count):
            tasks.append(asyncio.gather(*[time_open(network, it, "app") for it in clients]))
            await asyncio.sleep(interval)
        for row in zip(*await asyncio.gather(*tasks)):
            delays.extend(delay for _, delay in row)
            codes.extend(code for code, _ in row)
            print(label, " ".join("%s/%s" % it for it in row))

    await asyncio.gather(*[time_open(network, it, "app") for it in network.clients])
    await asyncio.sleep(get_option("idle", 3.0))
    started_at = now()
    if case == "unhealthy":
        used = next(
            it["node"]
            for it in network.read_events()
            if it["event"] == "stream_opened" and it.get("peer") == "client-0"
        )
        (replica,) = set(network.connectors) - {used}
        stop_listener(listeners[used]), stop_listener(listeners[replica])
        if replica_fault == "kill":
            network.signal_node(replica, signal.SIGKILL)
        await print_opens("down", 3, clients=["client-0"])
        start_listener(ports[used], echo_bytes)
        if replica_fault == "pause":
            network.signal_node(replica, signal.SIGSTOP)
        if replica_fault == "drop":
            run_shell(f"nft add rule ip lab output tcp dport {ports[replica]} drop")
        await print_opens("up", 10, clients=["client-0"])
    elif case == "offline":
        for name in network.relays[::3][: get_option("dead", 2)] + ["connector-0"]:
            network.signal_node(name, signal.SIGKILL)
        await asyncio.sleep(8)
        _live = [await open_socks(network, it, "echo") for it in network.clients]
        await asyncio.sleep(4)
        started_at = now()
        await print_opens("offline", 6, 5)
        print(
            collections.Counter(
                it["event"] for it in network.read_events() if it["time"] > started_at and it["node"] in network.clients
            )
        )
    elif case == "last_relays":
        network.get_flows()
        await asyncio.sleep(3)
        names = {it[1] for it in network.get_flows() if it[0] == "connector-0" and it[1] in network.relays and it[4]}
        print("last relays", sorted(names))
        started_at = now()
        for name in names:
            network.signal_node(name, getattr(signal, get_option("signal", "SIGKILL")))
        await print_opens("opens", 12, 1)
    elif case in ("large_update", "re_enrollment"):
        for index, name in enumerate(network.clients):
            network.set_link(f"slow_{index}", network.relays, [name], rate=get_option("rate", 128000), queue_time=0.5)
        topology["service"] += [
            dict(
                name=f"app-{index:04}",
                port=80,
                site="site-0",
                hosts=[f"app-{index:04}-{it}.corp.jorvik.test" for it in range(3)],
            )
            for index in range(get_option("service_count", 1200))
        ]
        await apply_topology(network, topology)
        if case == "re_enrollment":
            network.signal_node("connector-0", signal.SIGKILL)
            await asyncio.to_thread(network.processes["connector-0"].wait)
            output = json.loads(await run_admin(network, "invite", "connector-0", "--re-enroll", "--json"))
            (invitation,) = output["tokens"]
            result = await asyncio.to_thread(network.run_command, "connector-0", "enroll", invitation["token"])
            assert result.returncode == 0, result.stderr
            network.start_node("connector-0")
            await asyncio.sleep(get_option("delay", 0.5))
            await print_opens("opens", 3, 2)
            return not any(codes)
        for listener in listeners.values():
            stop_listener(listener)
        await asyncio.sleep(1)
        await print_opens("down", 4, 2, ["client-0"])
    elif case == "client_stop":

        async def time_reset(sock):
            with contextlib.suppress(OSError):
                await echo_bytes(sock)
            delays.append(round(now() - started_at, 1))

        for name, port in ports.items():
            stop_listener(listeners[name])
            start_listener(port, time_reset)
        streams = [await open_socks(network, it, "app") for it in network.clients]
        assert not any(code for _, code in streams)
        await asyncio.sleep(6)
        started_at = now()
        for name in network.clients:
            network.signal_node(name, signal.SIGTERM)
        await asyncio.sleep(2.8)
        for name in network.relays[: get_option("dead", 2)]:
            network.signal_node(name, signal.SIGKILL)
        await asyncio.sleep(5)
        print(f"delays of the resets of {len(streams)} streams: {delays}")
        if len(delays) < len(streams):
            return False
    elif case == "restart":
        if get_option("sleep", 0.0):
            network.signal_node("client-2", signal.SIGSTOP)
            await asyncio.sleep(get_option("sleep", 0.0))
        task = start_task(print_opens("opens", 14, 0.5, network.clients[:2]))
        await asyncio.sleep(0.3)
        started_at = now()
        network.signal_node("connector-0", signal.SIGTERM)
        if get_option("second_signal", 0):
            await asyncio.sleep(1)
            network.signal_node("connector-0", signal.SIGTERM)
        await asyncio.to_thread(network.processes["connector-0"].wait)
        print(f"exit after {now() - started_at:.1f} s")
        network.start_node("connector-0")
        await task
    if get_option("timeline", ""):
        print_timeline(network.read_events(), started_at, now(), get_option("timeline", "").split(","))
    return max(delays) <= get_option("max_delay", 5.0)


run_main(run_scenario)
