"""Usage: unshare -n python3 delay_packets.py DELAY_MS COMMAND...

Runs COMMAND with the local address 10.9.0.1. A packet sent to 10.9.0.2 returns after DELAY_MS with its
addresses swapped, so a connection to 10.9.0.2 reaches a local listener with a round trip of twice DELAY_MS.
It needs a TUN device, and no netem.
"""

import fcntl
import os
import struct
import subprocess
import sys
import threading
import time
from queue import SimpleQueue

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
# Each packet follows the time at which it is due.
PacketQueue = SimpleQueue[tuple[float, bytes]]


def read_packets(device: int, packets: PacketQueue, delay_seconds: float) -> None:
    while True:
        packet = os.read(device, 65536)
        if packet[0] >> 4 == 4:
            # Swapping the addresses changes neither the IPv4 checksum nor the TCP checksum.
            packets.put((time.monotonic() + delay_seconds, packet[:12] + packet[16:20] + packet[12:16] + packet[20:]))


def write_packets(device: int, packets: PacketQueue) -> None:
    while True:
        deadline, packet = packets.get()
        time.sleep(max(0, deadline - time.monotonic()))
        os.write(device, packet)


def main() -> None:
    device, packets = os.open("/dev/net/tun", os.O_RDWR), PacketQueue()
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"delay0", IFF_TUN | IFF_NO_PI))
    subprocess.run("ip address add 10.9.0.1/24 dev delay0 && ip link set delay0 up", shell=True, check=True)
    threading.Thread(target=read_packets, args=(device, packets, float(sys.argv[1]) / 1000), daemon=True).start()
    threading.Thread(target=write_packets, args=(device, packets), daemon=True).start()
    sys.exit(subprocess.run(sys.argv[2:]).returncode)


if __name__ == "__main__":
    main()
