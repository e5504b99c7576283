#!/usr/bin/env python3
"""A client with 128 downloads through 8 MiB relays is paused repeatedly. They must finish 25 s after the last pause.

With min_rate_mbit=RATE, it suffices that they continue at that total rate.
"""

import sys

sys.dont_write_bytecode = True
from harness import *


async def run_scenario():
    network = Network(relays=3, mtu=30000, settings=["relay.total_buffer_limit=8MiB"])
    network.set_delays(0.04, 0.06)
    await network.start_nodes()
    recorder = Recorder(network)
    for index in range(128):
        recorder.open_stream("client-0", "download", End(size=0), End(chunk=65536), f"user{index}")
    await asyncio.sleep(8)
    for _ in range(22):
        network.signal_node("client-0", signal.SIGSTOP)
        await asyncio.sleep(1.5)
        network.signal_node("client-0", signal.SIGCONT)
        await asyncio.sleep(0.3)

    def count_received_bytes():
        return sum(stream.ends[0].received for stream in recorder.streams)

    initial_bytes, started_at = count_received_bytes(), now()
    await recorder.finish_streams()
    rate_mbit = (count_received_bytes() - initial_bytes) * 8e-6 / (now() - started_at)
    unfinished_count = sum(bool(is_unfinished(stream)) for stream in recorder.streams)
    print(f"{unfinished_count} of 128 downloads are unfinished, at {rate_mbit:.1f} Mbit/s since the last pause")
    return unfinished_count == 0 or rate_mbit >= get_option("min_rate_mbit", float("inf"))


run_main(run_scenario)
