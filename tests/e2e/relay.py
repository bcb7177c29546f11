"""A TCP relay, which gives a server another address and can slow its answers."""

import contextlib
import math
import socket
import threading
import time


def connections(listener, target, buffer=None):
    """Yields each client with its own connection to `target`, until `listener` is shut down.

    A client that comes while `target` is away is hung up on, as nodes start in any order.
    """
    with contextlib.suppress(OSError):
        while True:
            client, _ = listener.accept()
            server = socket.socket()
            if buffer:
                server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, buffer)
            if server.connect_ex(target):
                client.close()
                server.close()
            else:
                yield client, server


class Relay(contextlib.AbstractContextManager):
    """Passes on `rate` bytes a second from `target`, which is HOST:PORT."""

    def __init__(self, target, rate=math.inf, listen=("127.0.0.1", 0), buffer=None):
        self.rate = rate
        self._listener = socket.create_server(listen)
        self.address = "{}:{}".format(*self._listener.getsockname())
        host, port = target.split(":")
        threading.Thread(target=self._accept, args=((host, int(port)), buffer), daemon=True).start()

    def __exit__(self, *_):
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def hurry(self):
        self.rate = math.inf

    def _accept(self, target, buffer):
        for client, server in connections(self._listener, target, buffer):
            for ends in ((client, server, False), (server, client, True)):
                threading.Thread(target=self._pump, args=ends, daemon=True).start()

    def _pump(self, source, sink, slow):
        with source:
            with contextlib.suppress(OSError):
                while data := source.recv(65536):
                    sink.sendall(data)
                    if slow:
                        time.sleep(len(data) / self.rate)
            with contextlib.suppress(OSError):
                sink.shutdown(socket.SHUT_RDWR)
