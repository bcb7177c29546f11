"""A TCP relay that passes a server's bytes on at a steady rate, so that recorded WAL arrives as if live."""

import contextlib
import select
import socket
import threading
import time
from collections.abc import Iterator

_STEP_SECONDS = 0.005


def _relay(listener: socket.socket, port: int, bytes_per_second: float) -> None:
    with contextlib.suppress(OSError):
        with listener.accept()[0] as client, socket.create_connection(("127.0.0.1", port)) as server:
            buffer = memoryview(bytearray(max(1, round(bytes_per_second * _STEP_SECONDS))))
            due = time.monotonic()
            while True:
                for source in select.select([client, server], [], [])[0]:
                    if not (size := source.recv_into(buffer)):
                        return
                    (server if source is client else client).sendall(buffer[:size])
                    due += size / bytes_per_second
                time.sleep(max(0, due - time.monotonic()))


@contextlib.contextmanager
def paced(port: int, bytes_per_second: float) -> Iterator[int]:
    """Yields another port that leads to `port`, for one connection."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=_relay, args=(listener, port, bytes_per_second), daemon=True).start()
        yield listener.getsockname()[1]
