"""A TCP proxy that can delay, change or refuse traffic."""

import contextlib
import queue
import socket
import time
from collections.abc import Callable

from testbed.processes import start_thread
from testbed.units import MIB

Segments = queue.Queue[tuple[float, bytes]]


class TcpProxy:
    """Forwards the connections to `self.address` to the loopback port `target_port`."""

    def __init__(self, target_port: int) -> None:
        self.delay_s = 0.0  # In each direction.
        self.is_forwarding = True
        # The old and the new bytes. Applied to the first segment that has the old, then cleared.
        self.replacement: tuple[bytes, bytes] | None = None
        # Called with each segment that has been sent to `target_port`.
        self.on_request_sent: Callable[[bytes], None] = lambda data: None
        self.sockets: list[socket.socket] = []
        listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{listener.getsockname()[1]}"
        start_thread(self.accept_connections, listener, target_port)

    def accept_connections(self, listener: socket.socket, target_port: int) -> None:
        while True:
            with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
                client = stack.enter_context(listener.accept()[0])
                if self.is_forwarding:
                    self.forward_connection(client,
                                            socket.create_connection(("127.0.0.1", target_port)))
                    stack.pop_all()

    def forward_connection(self, client: socket.socket, server: socket.socket) -> None:
        self.sockets += [client, server]
        for source, target in ((client, server), (server, client)):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            segments: Segments = queue.Queue()
            start_thread(self.receive_segments, source, segments)
            start_thread(self.send_segments, target, segments, target is server)

    def receive_segments(self, source: socket.socket, segments: Segments) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(MIB):
                if (replacement := self.replacement) and replacement[0] in data:
                    data, self.replacement = data.replace(*replacement, 1), None
                segments.put((time.monotonic() + self.delay_s, data))
        segments.put((time.monotonic() + self.delay_s, b""))

    def send_segments(self, target: socket.socket, segments: Segments, is_server: bool) -> None:
        with contextlib.suppress(OSError):
            while True:
                send_time, data = segments.get()
                time.sleep(max(0, send_time - time.monotonic()))
                if not data:
                    target.shutdown(socket.SHUT_RDWR)
                    return
                target.sendall(data)
                if is_server:
                    self.on_request_sent(data)

    def close_connections(self) -> None:
        """Close every connection, and each new one until `is_forwarding` is set."""
        self.is_forwarding = False
        for connection in self.sockets:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
