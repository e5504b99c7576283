"""Opens a stream through each interface that a user calls."""

import math
import os
import socket
import subprocess
from dataclasses import dataclass

from .application import Channel, SocketChannel
from .record import End, Interface, Stream

SERVICE = "check"
# Above the longest outage, which holds an open in transit. `late_data` has the deadline.
OPEN_TIMEOUT_SECONDS = 120
UPGRADE_HEADERS = "Connection: upgrade\r\nUpgrade: check\r\n"
HTTP_REQUESTS = {
    Interface.HTTP: (f"CONNECT {SERVICE}.weir:80 HTTP/1.1\r\n", 200),
    Interface.HTTP_UPGRADE: (f"GET http://{SERVICE}.weir:80/ HTTP/1.1\r\n{UPGRADE_HEADERS}", 101),
}

Address = tuple[str, int]


@dataclass(frozen=True)
class ClientPorts:
    socks: Address
    http: Address
    forward: Address
    connect_command: list[str]
    # The service's synthetic address, if the client has the TUN device.
    device: Address | None = None


class ProcessChannel(Channel):
    """`weir connect`. Its output ends at any exit, so only status 0 counts as EOF."""

    def __init__(self, command: list[str], stream: Stream) -> None:
        self.stream = stream
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        assert self.process.stdin and self.process.stdout and self.process.stderr
        self.stdin, self.stderr = self.process.stdin, self.process.stderr
        self.read_descriptor, self.write_descriptor = self.process.stdout.fileno(), self.stdin.fileno()

    def send_fin(self) -> None:
        self.stdin.close()

    def close_channel(self, end: End) -> None:
        with self.process:
            if end.has_aborted:
                self.process.kill()
                end.unread_bytes = math.inf
            self.stream.stderr = self.stderr.read().decode()
        self.stream.exit_status = self.process.returncode
        if self.process.returncode != os.EX_OK:
            end.has_received_eof = False
            end.is_reset = not end.has_aborted


def parse_address(text: str) -> Address:
    host, port = text.rsplit(":", 1)
    return host, int(port)


def read_exactly(connection: socket.socket, size: int) -> bytes:
    data = b""
    while len(data) < size:
        chunk = connection.recv(size - len(data))
        if not chunk:
            raise EOFError(f"EOF after {len(data)} of {size} bytes")
        data += chunk
    return data


def read_http_head(connection: socket.socket) -> bytes:
    """Returns the head, and leaves the bytes after it in the socket."""
    head = b""
    while not head.endswith(b"\r\n\r\n"):
        head += read_exactly(connection, 1)
    return head


def negotiate_socks(connection: socket.socket, username: bytes | None) -> None:
    connection.sendall(b"\x05\x01\x02" if username else b"\x05\x01\x00")
    read_exactly(connection, 2)
    if username:
        connection.sendall(bytes([1, len(username)]) + username + b"\x01x")
        read_exactly(connection, 2)
    host = f"{SERVICE}.weir".encode()
    connection.sendall(bytes([5, 1, 0, 3, len(host)]) + host + (80).to_bytes(2, "big"))
    if reply := read_exactly(connection, 10)[1]:
        raise ConnectionRefusedError(f"SOCKS5 reply {reply}")


def negotiate_http(connection: socket.socket, interface: Interface) -> None:
    request, expected_status = HTTP_REQUESTS[interface]
    connection.sendall(f"{request}Host: {SERVICE}.weir:80\r\n\r\n".encode())
    if (status := int(read_http_head(connection).split()[1])) != expected_status:
        raise ConnectionRefusedError(f"HTTP status {status}")


def open_channel(ports: ClientPorts, stream: Stream) -> Channel:
    if stream.interface is Interface.CONNECT:
        return ProcessChannel(ports.connect_command, stream)
    addresses = {Interface.FORWARD: ports.forward, **dict.fromkeys(HTTP_REQUESTS, ports.http)}
    if ports.device and stream.interface in (Interface.FORWARD, Interface.HTTP):
        stream.interface, addresses[Interface.TUN] = Interface.TUN, ports.device
    connection = socket.create_connection(addresses.get(stream.interface, ports.socks), OPEN_TIMEOUT_SECONDS)
    try:
        if stream.interface in HTTP_REQUESTS:
            negotiate_http(connection, stream.interface)
        elif stream.interface not in addresses:
            is_isolated = stream.interface is Interface.ISOLATED_SOCKS
            negotiate_socks(connection, f"user-{stream.index}".encode() if is_isolated else None)
    except (OSError, EOFError):
        connection.close()
        raise
    return SocketChannel(connection)
