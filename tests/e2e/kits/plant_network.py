"""A slow network between the sender and its plant."""

import contextlib
import queue
import socket
import threading
import time

from relay import connections


class Relay(contextlib.ExitStack):
    """A way to `server`, on which what it is sent takes `delay` seconds, and its answers have a rate."""

    def __init__(self, server, bytes_per_s=1e12):
        super().__init__()
        self.delay = 0
        self._server, self._bytes_per_s = server, bytes_per_s
        self._listener = self._own(socket.create_server((server.host, 0)))
        self.port = self._listener.getsockname()[1]
        self._spawn(self._accept)

    def _own(self, end):
        self.enter_context(end)
        self.callback(self._hang_up, end)
        return end

    def _hang_up(self, end):
        with contextlib.suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)

    def _spawn(self, work, *arguments):
        def run():
            with contextlib.suppress(OSError):
                work(*arguments)

        threading.Thread(target=run, daemon=True).start()

    def _accept(self):
        for ends in connections(self._listener, (self._server.host, self._server.port), 256 << 10):
            client, server = map(self._own, ends)
            under_way = queue.SimpleQueue()
            self._spawn(self._take, client, under_way)
            self._spawn(self._deliver, under_way, server)
            self._spawn(self._answer, server, client)

    def _take(self, client, under_way):
        try:
            while data := client.recv(1 << 16):
                under_way.put((time.monotonic() + self.delay, data))
        finally:
            under_way.put(None)

    def _deliver(self, under_way, server):
        for due, data in iter(under_way.get, None):
            time.sleep(max(0, due - time.monotonic()))
            server.sendall(data)
        self._hang_up(server)

    def _answer(self, server, client):
        while data := server.recv(1 << 16):
            client.sendall(data)
            time.sleep(len(data) / self._bytes_per_s)
        self._hang_up(client)


class Network(Relay):
    """It passes a reset on, as a network does."""

    def _answer(self, server, client):
        with server:
            super()._answer(server, client)
