"""A UDP proxy in Python, for tests that choose which packets get through."""

import socket
import struct
import threading
from collections.abc import Callable, Sequence
from typing import Self

from lab.node import Proxy

BEACON, FRAGMENT, FOUNTAIN = 1, 2, 3


def kind(packet: bytes) -> int:
    return packet[1]


def symbols_covered(packet: bytes) -> int:
    """The length of the range that a fragment or a fountain symbol belongs to."""
    return int(struct.unpack_from(">H", packet, 38)[0])


def _address(text: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    return host, int(port)


class Tap:
    """Forwards each packet for which `passes` is true. As a context manager, it stops at the end."""

    def __init__(self, listen: str, to: Sequence[str]) -> None:
        self.passes: Callable[[bytes], object] = lambda packet: True
        self._to = [_address(text) for text in to]
        self._outlet = socket.socket(type=socket.SOCK_DGRAM)
        self._inlet = socket.socket(type=socket.SOCK_DGRAM)
        self._inlet.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 20)
        self._inlet.bind(_address(listen))
        self.listen = "{}:{}".format(*self._inlet.getsockname())
        self._inlet.settimeout(0.1)
        self._stopping = False
        self._thread = threading.Thread(target=self._forward, daemon=True)
        self._thread.start()

    @classmethod
    def replacing(cls, proxy: Proxy) -> Self:
        proxy.stop()
        return cls(proxy.listen, proxy.to)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._stopping = True
        self._thread.join()
        self._inlet.close()
        self._outlet.close()

    def send(self, packet: bytes) -> None:
        """Puts a packet on the fibre."""
        for address in self._to:
            self._outlet.sendto(packet, address)

    def _forward(self) -> None:
        while not self._stopping:
            try:
                packet = self._inlet.recv(65536)
            except TimeoutError:
                continue
            if self.passes(packet):
                self.send(packet)
