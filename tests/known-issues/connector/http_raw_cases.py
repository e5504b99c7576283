#!/usr/bin/env python3
"""D2, D3, D4, C13, R4: prints what each end of the HTTP proxy reads for unusual exchanges, for comparison between builds.

It fails if the application's bytes lack the expected text.
"""

import socket
import time

import harness

OK = b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok"
GET = b"GET URL HTTP/1.1\r\n\r\n"
POST = b"POST URL HTTP/1.1\r\nContent-Length: 4\r\n\r\nbody"
CHUNKED = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nok\r\n"
# The application's steps, the service's steps on each connection, and the expected text. A number is a pause.
CASES = {
    "reset_in_head": ([GET, 1, POST], ["read", OK, "read", b"HTTP/1.1 200 O", 0.2, "reset"], b" 502 "),
    "reset_after_interim": ([GET, 1, POST], ["read", OK, "read", b"HTTP/1.1 100 Continue\r\n\r\n", "reset"], b" 502 "),
    "idle_408": ([GET, 2, POST], ["read", OK, 0.5, b"HTTP/1.1 408 Timeout\r\nConnection: close\r\n\r\n"], OK * 2),
    "idle_reset": ([POST, 2, POST], ["read", OK, 0.5, "reset"], OK * 2),
    "pipeline_fin": ([POST * 3, "fin"], ["read", OK] * 3, OK * 3),
    "pipeline_slow_fin": ([POST, 0.2, POST, "fin"], ["read", 2.5, OK] * 2, OK * 2),
    "head_with_body": ([b"HEAD URL HTTP/1.1\r\n\r\n", 1, GET], ["read", OK] * 2, b"\r\n\r\n" + OK),
    "http10_chunked": ([b"GET URL HTTP/1.0\r\n\r\n"], ["read", CHUNKED + b"0\r\n\r\n"], b"\r\n\r\nok"),
    "chunked_no_final_crlf": ([GET], ["read", CHUNKED + b"0\r\n"], b"ok"),
    "reason_in_trailer": ([GET], ["read", CHUNKED + b"0\r\nWeir-Reason: denied\r\n\r\n"], b"ok"),
    "expect_rejected": (
        [b"POST URL HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 400\r\n\r\n", 1, GET],
        ["read", b"HTTP/1.1 401 No\r\nContent-Length: 0\r\n\r\n", "read", OK],
        b" 401 ",
    ),
    "upgrade_declined": (
        [
            b"GET URL HTTP/1.1\r\nConnection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\nHTTP2-Settings: AA\r\n\r\n",
            1,
            GET,
        ],
        ["read", OK] * 2,
        OK * 2,
    ),
    "late_surplus_crlf": ([GET, 0.3, GET], ["read", OK, 1, b"\r\n", "read", OK], OK * 2),
    "latin1_reason": ([GET], ["read", OK.replace(b"OK", b"Pr\xeat")], b"ok"),
    "length_and_chunked": ([GET], ["read", CHUNKED.replace(b"OK", b"OK\r\nContent-Length: 9") + b"0\r\n\r\n"], b"ok"),
    "invalid_request_chunk": (
        [b"POST URL HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nok\r\nzz\r\n"],
        ["read", "read"],
        b"",
    ),
    "until_close_reset": ([GET], ["read", b"HTTP/1.0 200 OK\r\n\r\nok", 0.3, "reset"], b"ok"),
    "short_request_fin": ([POST[:-2], "fin"], ["read", 0.5, OK], b"ok"),
    "close_with_surplus": ([POST.replace(b"1.1", b"1.0"), 0.2, b"\r\n"], ["read", 0.5, OK], b"ok"),
    "invalid_port": ([GET.replace(b"URL", b"http://invalid-port.weir:99999/")], ["read", OK], b"HTTP"),
    "connect_after_get": ([GET + b"CONNECT connect-after-get.weir:80 HTTP/1.1\r\n\r\nearly"], ["read", OK, 1], b"ok"),
}


def run_steps(connection, steps, name, received):
    for step in steps:
        if step == "read":
            received.append(connection.recv(65536))
            if not received[-1]:
                return
        elif step == "reset":
            harness.set_reset_on_close(connection)
        elif step == "fin":
            connection.shutdown(socket.SHUT_WR)
        elif isinstance(step, bytes):
            connection.sendall(step.replace(b"URL", b"http://%s.weir/" % name.replace("_", "-").encode()))
        else:
            time.sleep(step)


def run_test():
    received, results = {name: [] for name in CASES}, {}
    network = harness.Network(
        {
            name.replace("_", "-"): harness.start_server(
                lambda connection, name=name: run_steps(connection, CASES[name][1], name, received[name])
            )
            for name in CASES
        }
    )

    def run_case(name):
        with harness.connect_to(network.clients[0]["http"], 5) as connection:
            run_steps(connection, CASES[name][0], name, [])
            results[name] = harness.read_to_end(connection)

    for thread in [harness.start_thread(run_case, name) for name in CASES]:
        thread.join()
    for name, (data, ending) in sorted(results.items()):
        print(name, data[:150], ending, "| service:", received[name])
    failures = [name for name in CASES if name not in results or CASES[name][2] not in results[name][0]]
    return not failures, f"failed: {failures}"


harness.run_main(run_test, 60)
