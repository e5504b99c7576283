"""One end of a stream: it sends a known byte sequence and compares every byte that it receives."""

import ctypes
import fcntl
import math
import os
import random
import select
import socket
import struct
import termios
import threading
import time
from abc import ABC, abstractmethod

from .record import Behavior, End

HEADER = struct.Struct(">Q")
READ_SIZE = 1 << 18
# A prime, so that no buffer size is a multiple of the payload's period.
PERIOD = 4_194_301
PAYLOAD = random.Random(0).randbytes(PERIOD) * 2
MIN_GAP_SECONDS = 0.5
POLL_SECONDS = 0.2
SO_ATTACH_FILTER, BPF_RET = 26, 6
# A segment that another CPU has already passed through the socket's filter is queued within this time.
FILTER_SECONDS = 0.02


def get_payload_position(key: int, offset: int) -> int:
    return (key * 1_000_003 + offset) % PERIOD


def count_unread_bytes(connection: socket.socket) -> float:
    """Makes the socket drop all further segments, so that the count is final. Some kernels allow that only to root."""
    if os.geteuid() != 0:
        return math.inf
    program = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RET, 0, 0, 0))
    connection.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(program)))
    time.sleep(FILTER_SECONDS)
    unread_bytes = ctypes.c_int()
    fcntl.ioctl(connection, termios.FIONREAD, unread_bytes)
    return unread_bytes.value


def reset_socket(connection: socket.socket) -> None:
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    connection.close()


class Channel(ABC):
    read_descriptor: int
    write_descriptor: int

    @abstractmethod
    def send_fin(self) -> None: ...

    @abstractmethod
    def close_channel(self, end: End) -> None: ...


class SocketChannel(Channel):
    def __init__(self, connection: socket.socket) -> None:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.connection = connection
        self.read_descriptor = self.write_descriptor = connection.fileno()

    def send_fin(self) -> None:
        self.connection.shutdown(socket.SHUT_WR)

    def close_channel(self, end: End) -> None:
        if end.has_aborted:
            # Counting separates the RST from the last data, and half of the aborts must leave them together.
            end.unread_bytes = count_unread_bytes(self.connection) if random.getrandbits(1) else math.inf
            reset_socket(self.connection)
        else:
            self.connection.close()


class Application:
    """Drives both directions from one thread, because a write that fails consumes the socket's error."""

    def __init__(self, channel: Channel, end: End, behavior: Behavior, send_key: int) -> None:
        self.channel, self.end, self.behavior = channel, end, behavior
        self.send_key, self.receive_key = send_key, send_key ^ 1
        self.size = None if behavior.size is None else end.sent_bytes + behavior.size
        self.last_read_at = self.next_write_at = time.time()
        self.last_write_at = 0.0

    def run_stream(self, stop: threading.Event) -> None:
        end, channel = self.end, self.channel
        os.set_blocking(channel.read_descriptor, False)
        os.set_blocking(channel.write_descriptor, False)
        try:
            while not (end.has_sent_fin and end.has_received_eof) and not end.has_aborted:
                self.run_step(stop.is_set())
        except OSError:
            end.is_reset = True
            self.drain_after_reset()
        channel.close_channel(end)
        end.closed_at = time.time()

    def run_step(self, is_stopping: bool) -> None:
        end, channel = self.end, self.channel
        if not end.has_sent_fin and (is_stopping if self.size is None else end.sent_bytes == self.size):
            if self.behavior.should_abort:
                end.has_aborted = True
            else:
                self.record_write()
                channel.send_fin()
                end.has_sent_fin = True
            return
        delay = self.next_write_at - time.time()
        if self.behavior.is_stalled and not is_stopping:
            self.last_read_at = time.time()
        masks: dict[int, int] = {}
        if not end.has_sent_fin:
            masks[channel.write_descriptor] = select.POLLOUT if delay <= 0 else 0
        if not end.has_received_eof:
            mask = select.POLLIN if is_stopping or not self.behavior.is_stalled else 0
            masks[channel.read_descriptor] = masks.get(channel.read_descriptor, 0) | mask
        poller = select.poll()
        for descriptor, mask in masks.items():
            poller.register(descriptor, mask)
        for descriptor, events in poller.poll(1000 * (delay if 0 < delay < POLL_SECONDS else POLL_SECONDS)):
            if descriptor == channel.read_descriptor and events & ~select.POLLOUT and not end.has_received_eof:
                end.has_received_eof = not self.read_chunk()
            elif events & select.POLLERR:
                raise BrokenPipeError
            if events & select.POLLOUT and not events & select.POLLERR:
                self.write_chunk()

    def record_write(self) -> None:
        now = time.time()
        if now - self.last_write_at > MIN_GAP_SECONDS:
            self.end.write_times[self.end.sent_bytes] = now
        self.last_write_at = now

    def write_chunk(self) -> None:
        self.record_write()
        size = self.behavior.chunk_size
        if self.size is not None:
            size = min(size, self.size - self.end.sent_bytes)
        position = get_payload_position(self.send_key, self.end.sent_bytes)
        self.end.sent_bytes += os.write(self.channel.write_descriptor, PAYLOAD[position : position + size])
        self.next_write_at = time.time() + self.behavior.interval_seconds

    def read_chunk(self) -> bool:
        """Returns False at EOF."""
        end, data, now = self.end, os.read(self.channel.read_descriptor, READ_SIZE), time.time()
        position = get_payload_position(self.receive_key, end.received_bytes)
        if end.wrong_offset is None and not PAYLOAD.startswith(data, position):
            end.wrong_offset = end.received_bytes
        if now - self.last_read_at > MIN_GAP_SECONDS and not end.has_received_eof:
            end.read_gaps.append((self.last_read_at, now, end.received_bytes))
        end.received_bytes += len(data)
        self.last_read_at = now
        return bool(data)

    def drain_after_reset(self) -> None:
        """Linux keeps the receive queue after a reset, so `received_bytes` becomes all that the kernel accepted."""
        os.set_blocking(self.channel.read_descriptor, True)
        try:
            while self.read_chunk():
                pass
        except OSError:
            return
