#!/usr/bin/env python3
"""S13, A1, S3: batched enrollments must redeem each token once, lose none, and delay no revocation.

Usage: enrollment_faults.py WEIR_BINARY [control=1] [count=200] [concurrency=80] [names=40000] [delay_ms=0] [rate_mbit=N] [sqlite=1]
Two laptops race for each token, a fifth of the commands are killed and repeated, and replicas and PostgreSQL are killed or paused.
control=1 has no faults. delay_ms and rate_mbit slow each connection to PostgreSQL.
"""

import collections
import random
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from harness import PostgreSql, TcpProxy, run_command, run_script, wait_until


def run_scenario(network):
    get_option = lambda name, default: int(network.options.get(name, default))
    database, count = (
        None if get_option("sqlite", 0) else PostgreSql(network.directory, settings="max_wal_size = 96MB"),
        get_option("count", 200),
    )
    proxy = TcpProxy(("127.0.0.1", 5433), ("127.0.0.1", 5432))
    port = 5433 if {"delay_ms", "rate_mbit"} & set(network.options) else 5432
    network.create_network(
        controller_count=2 if database else 1,
        database_url=database and f"postgres://weir:change-me@127.0.0.1:{port}/weir",
    )
    names = [f"first.last{index:05}@jorvik.example" for index in range(get_option("names", 40000))]
    write_list = lambda group: network.write_file(
        "staff.csv", "email,groups\n" + "".join(f"{name},{group}\n" for name in names)
    )
    tokens = network.query_admin("sync", write_list("it"), "--yes")["tokens"][:count]
    network.run_admin("sync", write_list("field"), "--yes")
    network.add_technician("bo", "field")
    network.require_access("bo", "tickets")
    delay, bytes_per_second = get_option("delay_ms", 0) / 1000, 125000 * get_option("rate_mbit", 10000)
    proxy.inspect_request = lambda chunk: time.sleep(delay * (len(chunk) < 4096) + len(chunk) / bytes_per_second)
    errors = collections.Counter()

    def enroll_laptop(index):
        command = [
            network.binary,
            "enroll",
            "--config",
            network.write_config(f"laptop-{index}"),
            tokens[index // 2]["token"],
        ]
        for _ in range(30):
            is_killed = not network.is_control and random.random() < 0.2
            try:
                result = run_command(command, check=False, timeout=random.uniform(0.05, 1.2) if is_killed else 90)
            except subprocess.TimeoutExpired:
                errors["killed"] += 1
                continue
            errors[result.stderr.strip()[-100:] if result.returncode else "ok"] += 1
            if result.returncode == 0 or "used" in result.stderr.replace("refused", ""):
                return result.returncode == 0
            time.sleep(1)

    pool, started_at = ThreadPoolExecutor(get_option("concurrency", 80)), time.monotonic()
    futures = [pool.submit(enroll_laptop, index) for index in range(2 * count)]
    time.sleep(2)
    revoked_at = time.monotonic()
    revocation = network.run_admin("revoke", "bo", check=False)
    wait_until(lambda: not network.can_reach("bo", "tickets"), 10)
    revocation_seconds, faults = time.monotonic() - revoked_at, []
    while not all(future.done() for future in futures) and not network.is_control and len(faults) < 6:
        faults.append(["kill", "database" if database else "kill", "pause"][len(faults) % 3])
        if faults[-1] == "kill":
            network.stop_nodes("controller-1", signal_number=signal.SIGKILL)
            network.start_nodes("controller-1")
        elif faults[-1] == "database":
            database.stop_server("immediate")
            database.start_server()
        else:
            network.processes["controller-1"].send_signal(signal.SIGSTOP)
            time.sleep(2)
            network.processes["controller-1"].send_signal(signal.SIGCONT)
        time.sleep(random.uniform(0.5, 1.5))
    results, elapsed = [future.result() for future in futures], time.monotonic() - started_at
    states = {row["name"]: (row["state"], row["groups"]) for row in network.query_admin("list")}
    entries = collections.Counter(
        (row["actor"], row["subject"])
        for row in network.query_admin("audit", "--limit", str(3 * count))
        if "enroll" in row["action"]
    )
    outcomes = collections.Counter(
        (results[2 * index : 2 * index + 2].count(True), str(states[row["name"]]), entries[row["name"], row["name"]])
        for index, row in enumerate(tokens)
    )
    is_held = (
        list(outcomes) == [(1, "('enrolled', ['field'])", 1)]
        and revocation_seconds < 5
        and network.run_admin("audit", "--verify", check=False).returncode == 0
    )
    return is_held, (
        f"{elapsed:.1f} s, faults {faults}, (successes, state, audit entries) {dict(outcomes)}, "
        f"revocation {revocation_seconds:.1f} s {revocation.stderr.strip()}, results {dict(errors)}"
    )


run_script(run_scenario)
