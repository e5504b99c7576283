#!/usr/bin/env python3
"""Load and checker for two connectors with four workers each, under reloads and node faults.

Both applications record every stream. The checker looks for wrong bytes, false EOFs, duplicates, false refusals, stuck
streams, resets without an endpoint fault, missing audit lines, offsets above what was sent, leaks and crashes.
`faults` is a list from: reload, relay, drain, kill, pause. control=1 has no faults.
starve=1 uses short streams, and leaves each connector about 6% of a CPU.

Usage: fault_load.py WEIR_BINARY [control=1] [seed=1] [duration=60] [faults=reload,relay] [buffer_limit=1GiB] [tasks=40]
"""

import asyncio
import collections
import fcntl
import itertools
import os
import random
import re
import signal
import socket
import struct
import subprocess
import termios
import time

import harness

SEED, DURATION = harness.get_option("seed", 1), harness.get_option("duration", 60)
FAULTS = [] if harness.IS_CONTROL else harness.get_option("faults", "reload,relay").split(",")
IS_STARVED = harness.get_option("starve", 0)
PATTERN = random.Random(0).randbytes(12 << 20)
HEADER, STALL_TIMEOUT = struct.Struct("!IIIB"), 25
SERVICES, CONNECTORS = ["plain", "limited", "narrow"], ["connector-0", "connector-1"]
DUPLEX, HALF_CLOSE, SERVICE_RESET, CLIENT_RESET, SLOW = range(5)
client_records, service_records, endpoint_faults = {}, collections.defaultdict(list), []


def get_pattern(stream_number, direction, size):
    offset = (stream_number * 7919 + direction * 104729) % (4 << 20)
    return memoryview(PATTERN)[offset : offset + size]


async def send_pattern(connection, data, mode, rng):
    offset, pause_count = 0, 0
    while offset < len(data):
        size = rng.choice([1, 100, 5000, 70000, 500000])
        await asyncio.wait_for(
            asyncio.get_running_loop().sock_sendall(connection, data[offset : offset + size]), STALL_TIMEOUT
        )
        offset += size
        if mode == SLOW and pause_count < 4:
            pause_count += 1
            await asyncio.sleep(rng.choice([0.01, 0.3, 2.5]))


async def receive_pattern(connection, expected, record, must_end=True):
    while must_end or record["size"] < len(expected):
        data = await asyncio.wait_for(asyncio.get_running_loop().sock_recv(connection, 1 << 18), STALL_TIMEOUT)
        if not data:
            return record.setdefault("ending", "eof")
        record["is_wrong"] |= data != bytes(expected[record["size"] : record["size"] + len(data)])
        record["size"] += len(data)


async def receive_exactly(connection, size):
    data = b""
    while len(data) < size:
        chunk = await asyncio.wait_for(asyncio.get_running_loop().sock_recv(connection, size - len(data)), 40)
        if not chunk:
            raise ConnectionError("EOF")
        data += chunk
    return data


async def exchange_data(connection, is_client, number, sizes, mode, record):
    rng = random.Random(number * 2 + is_client)
    output, expected = (get_pattern(number, index, sizes[index]) for index in (1 - is_client, int(is_client)))

    async def send_and_finish():
        try:
            await send_pattern(connection, output, mode, rng)
            record["has_sent_fin"] = True
            connection.shutdown(1)
        except OSError as error:
            record.setdefault("ending", "stuck" if isinstance(error, TimeoutError) else "reset")

    try:
        if mode in (SERVICE_RESET, CLIENT_RESET) and (mode == CLIENT_RESET) == is_client:
            await receive_pattern(connection, expected, record, False)
            await send_pattern(connection, output, mode, rng)
            for _ in range(STALL_TIMEOUT * 50):
                if fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4)) == bytes(4) or connection.getsockopt(1, 4):
                    break
                await asyncio.sleep(0.02)
            record.setdefault("ending", "own_reset")
        elif mode in (SERVICE_RESET, CLIENT_RESET):
            await send_pattern(connection, output, mode, rng)
            await receive_pattern(connection, expected, record)
        elif mode == HALF_CLOSE and not is_client:
            await receive_pattern(connection, expected, record)
            await send_and_finish()
        else:
            results = await asyncio.gather(
                send_and_finish(), receive_pattern(connection, expected, record), return_exceptions=True
            )
            if isinstance(results[1], Exception):
                raise results[1]
    except OSError as error:
        record.setdefault("ending", "stuck" if isinstance(error, TimeoutError) else "reset")
    if record["ending"] != "eof" or not record.get("has_sent_fin"):
        harness.set_reset_on_close(connection)


async def serve_stream(connection, port):
    with connection:
        try:
            number, *sizes, mode = HEADER.unpack(await receive_exactly(connection, HEADER.size))
        except OSError:
            return harness.set_reset_on_close(connection)
        record = {"size": 0, "is_wrong": False, "port": port}
        service_records[number].append(record)
        await exchange_data(connection, False, number, sizes, mode, record)
        record["end"] = time.monotonic()


async def run_stream(network, number, rng):
    loop, client, service = asyncio.get_running_loop(), rng.choice(network.clients), rng.choice(SERVICES)
    max_sizes = [10, 2000] if IS_STARVED else [10, 2000, 9000, 200000, 200000, 3 << 20]
    sizes = [rng.randint(1, rng.choice(max_sizes)) for _ in range(2)]
    mode, uses_socks = rng.choices(range(5), [5, 5, 3, 3, 0.4])[0], rng.random() < 0.7
    record = {"size": 0, "is_wrong": False, "sizes": sizes, "mode": mode, "service": service, "start": time.monotonic()}
    client_records[number] = record
    with socket.socket() as connection:
        connection.setblocking(False)
        try:
            address = client["socks"] if uses_socks else client["forwards"][service]
            await loop.sock_connect(connection, ("127.0.0.1", int(address.split(":")[1])))
            record["port"] = connection.getsockname()[1]
            request = b"\5\1\2\1\1%d\1x\5\1\0\3%c%s\0P" % (rng.randrange(4), len(service), service.encode())
            await loop.sock_sendall(connection, request * uses_socks + HEADER.pack(number, *sizes, mode))
            if uses_socks and (code := (await receive_exactly(connection, 14))[5]):
                record["ending"] = f"refused_{code}"
            else:
                await exchange_data(connection, True, number, sizes, mode, record)
        except OSError as error:
            record.setdefault("ending", "stuck" if isinstance(error, TimeoutError) else "reset")
    record["end"] = time.monotonic()


async def run_load(network, listener):
    loop, numbers, deadline, tasks = asyncio.get_running_loop(), itertools.count(), time.monotonic() + DURATION, set()

    async def accept_streams():
        while True:
            connection, address = await loop.sock_accept(listener)
            task = asyncio.create_task(serve_stream(connection, address[1]))
            tasks.add(task)
            task.add_done_callback(tasks.discard)

    async def run_streams(index):
        rng = random.Random(SEED * 1000 + index)
        while time.monotonic() < deadline:
            await run_stream(network, next(numbers), rng)
            # Idle phases let the workers return to one thread.
            await asyncio.sleep(rng.random() * (0.01 if int(time.monotonic() / 6) % 2 else 0.8))

    acceptor = asyncio.create_task(accept_streams())
    await asyncio.gather(*map(run_streams, range(harness.get_option("tasks", 40))))
    await asyncio.gather(*tasks)
    acceptor.cancel()


def inject_faults(network, target, counts):
    rng, deadline = random.Random(SEED), time.monotonic() + DURATION - 4
    while FAULTS and time.monotonic() < deadline:
        time.sleep(rng.random() * 1.5)
        fault, name, started_at = rng.choice(FAULTS), rng.choice(CONNECTORS), time.monotonic()
        counts[fault] += 1
        if fault == "reload":
            rate = rng.choice(["", ', rate_limit = "40Mbit"', ', rate_limit = "400Mbit"'])
            table = f'[connector.services]\nlimited = {{ target = "{target}"{rate} }}\n'
            max_streams = rng.choice([1, 3, 1000]) if name == "connector-0" and "drain" not in FAULTS else 1000
            table += f'narrow = {{ target = "{target}", max_pending_connects = 1, max_streams = {max_streams} }}\n'
            if name != "connector-0" or "drain" in FAULTS or rng.random() < 0.7:
                table += f'plain = "{target.replace("127.0.0.1", "localhost")}"\n'
            sharing = f"[connector]\nshare_threads = {rng.choice(['true', 'true', 'false'])}\n"

            def edit_text(text):
                text = re.sub(r"\[connector\.services.*?(?=\[dialer\])", table, text, flags=re.S)
                return re.sub(r"\[connector\]\n(share_threads.*\n)?", sharing, text)

            network.edit_config(name, edit_text)
            network.send_signal(name, signal.SIGHUP)
        elif fault == "relay":
            name, number = f"relay-{rng.randrange(6)}", rng.choice([signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM])
            network.send_signal(name, number)
            time.sleep(rng.choice([0.3, 1.5, 4]))
            try:
                network.send_signal(name, signal.SIGCONT if number == signal.SIGSTOP else signal.SIGKILL)
            except ProcessLookupError:
                pass
            if number != signal.SIGSTOP:
                time.sleep(0.1)
                network.start_node(name)
            time.sleep(1.5)
        elif fault == "pause":
            network.send_signal(name, signal.SIGSTOP)
            time.sleep(rng.choice([0.5, 2, 3.5, 7]))
            network.send_signal(name, signal.SIGCONT)
            endpoint_faults.append((fault, started_at, time.monotonic() + 1))
            time.sleep(4)
        else:
            network.send_signal(name, signal.SIGTERM if fault == "drain" else signal.SIGKILL)
            counts[f"exit_{network.processes[name].wait(40)}"] += 1
            endpoint_faults.append((fault, started_at, time.monotonic() + 1))
            network.restart_connector(name)
            time.sleep(4)


def run_test():
    listener = socket.create_server(("127.0.0.1", 9000), backlog=4096)
    listener.setblocking(False)
    settings = [
        "connector.workers=4",
        "relay.workers=2",
        "connector.buffer_limit=" + harness.get_option("buffer_limit", "1GiB"),
    ]
    network = harness.Network(
        dict.fromkeys(SERVICES, "127.0.0.1:9000"), "--connectors", 2, "--clients", 3, settings=settings
    )
    for name in CONNECTORS:
        network.restart_connector(name)
    time.sleep(6)
    if IS_STARVED:
        cpu = max(os.sched_getaffinity(0))
        subprocess.Popen(["timeout", str(DURATION), "taskset", "-c", str(cpu), "sh", "-c", "while :; do :; done"])
        for name in CONNECTORS:
            for thread_id in map(int, os.listdir(f"/proc/{network.get_pid(name)}/task")):
                os.sched_setaffinity(thread_id, {cpu})
                os.setpriority(os.PRIO_PROCESS, thread_id, 12)
    fault_counts = collections.Counter()
    injector = harness.start_thread(inject_faults, network, "127.0.0.1:9000", fault_counts)
    asyncio.run(run_load(network, listener))
    injector.join()
    time.sleep(6)
    violations = collections.defaultdict(list)
    lines = [line for name in CONNECTORS for line in network.read_log(name)]
    logged_ports = {int(line["local_address"].split(":")[1]) for line in lines if line["event"] == "stream_opened"}
    for number, client in client_records.items():
        services = service_records.get(number, [])
        service = services[0] if services else {"size": 0, "is_wrong": False}
        ended_at = max(client["end"], service.get("end", 0))
        faults = {fault for fault, start, end in endpoint_faults if client["start"] < end and start < ended_at + 1}
        is_complete = [service["size"], client["size"]] == client["sizes"]
        checks = {
            "wrong_bytes": client["is_wrong"] or service["is_wrong"],
            "duplicate": len(services) > 1,
            "false_refusal": client["ending"].startswith("refused") and services,
            "false_eof": any(
                near.get("ending") == "eof" and (near["size"] != size or not far.get("has_sent_fin"))
                for near, far, size in [(service, client, client["sizes"][0]), (client, service, client["sizes"][1])]
            ),
            "stuck": "stuck" in (client["ending"], service.get("ending")),
            "incomplete": not is_complete and not faults and (services or not IS_STARVED),
            "incomplete_in_drain": not is_complete and faults == {"drain"},
            "not_logged": services and service["port"] not in logged_ports and "kill" not in faults,
        }
        for kind in filter(checks.get, checks):
            violations[kind].append((number, client, services))
    final_lines = {line["stream_id"]: line for line in lines if line["event"] in ("stream_closed", "stream_reset")}
    if "kill" not in FAULTS:
        violations["no_final_line"] = [
            line for line in lines if line["event"] == "stream_opened" and line["stream_id"] not in final_lines
        ]
    for client in network.clients:
        for line in network.read_log(client["name"], "stream_reset"):
            far = final_lines.get(line["stream_id"])
            if far and (
                line["confirmed_offset"] > far["received_offset"] or far["confirmed_offset"] > line["received_offset"]
            ):
                violations["false_offset"].append((line, far))
    violations["error_line"] = [
        line
        for name in network.nodes
        for line in network.read_log(name)
        if line["level"] == "ERROR" or line.get("event") == "circuit_failed"
    ]
    for name in CONNECTORS:
        gauges = {
            key: network.get_metric(name, key)
            for key in [
                "streams",
                "receive_buffer_growth_bytes",
                "buffer_bytes",
                "reserved_bytes",
                "circuits",
                "attached_relays",
            ]
        }
        print(name, gauges, "descriptors:", len(os.listdir(f"/proc/{network.get_pid(name)}/fd")))
        if gauges["streams"] or gauges["receive_buffer_growth_bytes"] or gauges["attached_relays"] != 6:
            violations["leak"].append(gauges)
        network.send_signal(name, signal.SIGTERM)
        if not harness.wait_until(lambda: network.processes[name].poll() == 0, 3):
            violations["slow_exit"].append(name)
    violations = {kind: cases for kind, cases in violations.items() if cases}
    for kind, cases in violations.items():
        print(kind, *cases[:4], sep="\n  ")
    print(dict(fault_counts), dict(collections.Counter(record["ending"] for record in client_records.values())))
    print(
        dict(
            collections.Counter(
                (line["event"], line["reason"]) for line in lines if line["event"] in ("stream_reset", "stream_refused")
            )
        )
    )
    return (
        not violations,
        f"{len(client_records)} streams, violations: { {kind: len(cases) for kind, cases in violations.items()} }",
    )


harness.run_main(run_test, timeout=DURATION + 150)
