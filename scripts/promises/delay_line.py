"""Reads packets from the TUN device that is standard input, and writes each back after a FIFO and a delay."""

import collections
import os
import select
import sys
import time

DEVICE = 0
MAX_PACKET_SIZE = 1 << 16
MAX_QUEUE_SECONDS = 0.5


def delay_packets(delay_seconds: float, bytes_per_second: float) -> None:
    packets: collections.deque[tuple[float, bytes]] = collections.deque()
    busy_until = 0.0
    while True:
        if select.select([DEVICE], [], [], max(0, packets[0][0] - time.time()) if packets else None)[0]:
            packet, now = os.read(DEVICE, MAX_PACKET_SIZE), time.time()
            if busy_until < now + MAX_QUEUE_SECONDS:
                busy_until = max(busy_until, now) + len(packet) / bytes_per_second
                packets.append((busy_until + delay_seconds, packet))
        while packets and packets[0][0] <= time.time():
            os.write(DEVICE, packets.popleft()[1])


if __name__ == "__main__":
    delay_packets(*map(float, sys.argv[1:]))
