"""Usage: handover_interceptor.py TIME_FILE STEP old|new BINARY ARGUMENT...

Stands in for a connector's new binary. It runs the real one, forwards the handover's frames, and kills one of the two
processes before it forwards the message STEP. TIME_FILE gets the Unix time of the kill.
"""

import contextlib
import json
import os
import select
import signal
import socket
import struct
import subprocess
import sys
import time
from pathlib import Path

HEADER = struct.Struct(">QQQ")
GROUP_SIZE = 253


def receive_exactly(source: socket.socket, size: int) -> bytes:
    data = source.recv(size, socket.MSG_WAITALL) if size else b""
    if len(data) < size:
        raise ConnectionResetError
    return data


def receive_frame(source: socket.socket) -> tuple[str, bytes, list[list[int]], bytes]:
    """Returns the message's name, the header, the groups of descriptors, and the remaining bytes."""
    header = receive_exactly(source, HEADER.size)
    descriptor_count, text_size, data_size = HEADER.unpack(header)
    groups = [socket.recv_fds(source, 1, GROUP_SIZE)[1] for _ in range(0, descriptor_count, GROUP_SIZE)]
    body = receive_exactly(source, text_size + data_size)
    message = json.loads(body[:text_size])
    name = message if isinstance(message, str) else next(iter(message)) if len(message) == 1 else "Hello"
    return name, header, groups, body


def main() -> None:
    time_file, step, victim, *command = sys.argv[1:]
    old, (new, remote) = socket.socket(fileno=0), socket.socketpair()
    old_pid, successor = os.getppid(), subprocess.Popen(command, stdin=remote.fileno())
    remote.close()
    with contextlib.suppress(ConnectionError):
        while True:
            source = select.select([old, new], [], [])[0][0]
            destination = new if source is old else old
            name, header, groups, body = receive_frame(source)
            if name == step:
                Path(time_file).write_text(str(time.time()))
                if victim == "new":
                    successor.kill()
                    break
                os.kill(old_pid, signal.SIGKILL)
            destination.sendall(header)
            for group in groups:
                socket.send_fds(destination, [b"\0"], group)
                for descriptor in group:
                    os.close(descriptor)
            destination.sendall(body)
    old.close()
    new.close()
    successor.wait()


if __name__ == "__main__":
    main()
