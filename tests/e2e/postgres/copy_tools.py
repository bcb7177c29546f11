"""Ways to make a base copy, or its replay, last while a test acts."""

import contextlib
import socket
import threading
import time


def add_ballast(historian, tablespace, megabytes):
    """A primary sends its tablespaces first, so this keeps a copy from base/ for a while."""
    historian.primary.sql("CREATE SCHEMA ballast")
    for number in range(megabytes // 4):
        historian.primary.sql(
            f"CREATE TABLE ballast.t{number} WITH (fillfactor = 10) TABLESPACE {tablespace} AS "
            "SELECT repeat('x', 500) FROM generate_series(1, 512)"
        )


class SlowRelay:
    """Passes TCP connections on, at about 2 MB/s until `hurry` is set."""

    def __init__(self, target):
        host, port = target.split(":")
        self._target = (host, int(port))
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        self.hurry = threading.Event()
        threading.Thread(target=self._accept, daemon=True).start()

    def close(self):
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                ends = self._listener.accept()[0], socket.create_connection(self._target)
                for source, sink in (ends, ends[::-1]):
                    threading.Thread(target=self._pump, args=(source, sink), daemon=True).start()

    def _pump(self, source, sink):
        with contextlib.suppress(OSError), source:
            while data := source.recv(65536):
                sink.sendall(data)
                if not self.hurry.is_set():
                    time.sleep(len(data) / 2e6)
            sink.shutdown(socket.SHUT_RDWR)
