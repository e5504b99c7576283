"""A thread-per-connection listener, and the proxy that stands for a client's access network."""

import contextlib
import socket
import threading
import time
import weakref
from collections.abc import Callable

from .interfaces import Address, parse_address, read_http_head


def start_thread(run: Callable[..., object], *arguments: object) -> threading.Thread:
    thread = threading.Thread(target=run, args=arguments, daemon=True)
    thread.start()
    return thread


def start_server(serve_connection: Callable[[socket.socket, Address], None]) -> Address:
    """Listens on loopback until the scenario's process exits."""
    listener = socket.create_server(("127.0.0.1", 0), backlog=4096)

    def accept_connections() -> None:
        while True:
            start_thread(serve_connection, *listener.accept())

    start_thread(accept_connections)
    return "127.0.0.1", listener.getsockname()[1]


def copy_bytes(source: socket.socket, destination: socket.socket, transform: Callable[[bytes], bytes]) -> None:
    """Turns a reset of `source` into EOF at `destination`, as a naive proxy does."""
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            destination.sendall(transform(data))
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_WR)


def join_sockets(
    client: socket.socket,
    server: socket.socket,
    transform_upload: Callable[[bytes], bytes],
    transform_download: Callable[[bytes], bytes],
) -> None:
    with client, server:
        for connection in (client, server):
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        upload = start_thread(copy_bytes, client, server, transform_upload)
        copy_bytes(server, client, transform_download)
        upload.join()


class AccessProxy:
    """An HTTP CONNECT proxy that can go silent, and then resume or abandon its connections, or can close them all."""

    def __init__(self) -> None:
        self.online = threading.Event()
        self.online.set()
        self.generation = 0
        self.is_closing = False
        self.connections: weakref.WeakSet[socket.socket] = weakref.WeakSet()
        self.lock = threading.Lock()
        self.address = start_server(self.serve_connection)

    def get_options(self, role: str = "client") -> str:
        """Returns the options of `weir dev` that put every node of `role` behind this proxy."""
        return f"--set {role}.dialer.proxy=http://127.0.0.1:{self.address[1]} --set {role}.dialer.mode=proxy"

    def interrupt_network(self, seconds: float, has_new_address: bool = False) -> None:
        """With `has_new_address`, the existing connections stay open and silent for good."""
        self.online.clear()
        time.sleep(seconds)
        self.generation += has_new_address
        self.online.set()

    def close_connections(self, seconds: float) -> None:
        """Closes every connection at both sides, and each new one for `seconds`, as a restarting proxy does."""
        with self.lock:
            self.is_closing = True
            for connection in self.connections:
                with contextlib.suppress(OSError):
                    connection.shutdown(socket.SHUT_RDWR)
        time.sleep(seconds)
        self.is_closing = False

    def serve_connection(self, client: socket.socket, _address: Address) -> None:
        def delay_data(data: bytes) -> bytes:
            self.online.wait()
            if generation != self.generation:
                threading.Event().wait()
            return data

        with client, contextlib.suppress(OSError, EOFError):
            _, port = parse_address(read_http_head(client).decode().split()[1])
            self.online.wait()
            generation = self.generation
            with self.lock:
                if self.is_closing:
                    return
                server = socket.create_connection(("127.0.0.1", port))
                self.connections.update((client, server))
            client.sendall(b"HTTP/1.1 200 OK\r\n\r\n")
            join_sockets(client, server, delay_data, delay_data)
