#!/usr/bin/env python3
"""A client with 128 downloads through 8 MiB relays is paused repeatedly. They must finish 25 s after the last pause."""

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
    await recorder.finish_streams()
    unfinished_count = sum(bool(is_unfinished(stream)) for stream in recorder.streams)
    print(f"{unfinished_count} of 128 downloads are unfinished")
    return unfinished_count == 0


run_main(run_scenario)
