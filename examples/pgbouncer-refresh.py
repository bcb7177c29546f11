"""Usage: pgbouncer-refresh.py DATABASE, with PGHOST and PGPORT naming PgBouncer's Unix socket.

PgBouncer remembers what a pool's first server reported, such as TimeZone and IntervalStyle, and tells every
later client that. This logs in as a client would and, if it is told anything but the mirror's own values, has
the pool forget them. It speaks the protocol itself, since psql does not show what a login reports.

If such a setting decides answers, this also ends the database's sessions. PgBouncer does not know whether a
client chose its value or inherited it, so some would keep the old one, and others would lose their own.
"""

import contextlib
import fcntl
import os
import signal
import socket
import struct
import sys
import time
from typing import Dict, Iterator, Tuple

DECIDE_ANSWERS = {
    b"TimeZone",
    b"DateStyle",
    b"IntervalStyle",
    b"standard_conforming_strings",
    b"client_encoding",
}
# PgBouncer applies these only to clients that have not been given a server yet.
LIMITS_WITHOUT_A_SERVER = b"client_idle_timeout", b"query_wait_timeout"


class Session:
    def __init__(self, peer: socket.socket, database: bytes) -> None:
        self.peer = peer
        self.replies = peer.makefile("rb")
        # A mirror admits only this application with values that the plant has just left.
        login = b"user\0pgbouncer\0application_name\0pgbouncer-refresh\0database\0"
        self.send(b"", b"\0\3\0\0" + login + database + b"\0")
        self.told: Dict[bytes, bytes] = {}
        for kind, body in self.until_ready():
            if kind == b"R" and body != bytes(4):
                self.send(b"p", b"unused")  # pgbouncer.pam admits whoever can open the socket.
            elif kind == b"S":
                name, value, _ = body.split(b"\0")
                self.told[name] = value

    def send(self, kind: bytes, text: bytes) -> None:
        self.peer.sendall(kind + struct.pack("!I", len(text) + 5) + text + b"\0")

    def until_ready(self) -> Iterator[Tuple[bytes, bytes]]:
        while True:
            kind, length = struct.unpack("!cI", self.replies.read(5))
            body = self.replies.read(length - 4)
            if kind == b"E":
                raise ConnectionError(body.replace(b"\0", b" ").decode(errors="replace"))
            if kind == b"Z":
                return
            yield kind, body

    def query(self, sql: bytes) -> Dict[bytes, bytes]:
        """The second column of each row, by the first."""
        self.send(b"Q", sql)
        rows = {}
        for kind, body in self.until_ready():
            if kind == b"D":
                first, rest = cut_column(body[2:])
                rows[first] = cut_column(rest)[0]
        return rows


def cut_column(columns: bytes) -> Tuple[bytes, bytes]:
    end = 4 + max(0, struct.unpack_from("!i", columns)[0])
    return columns[4:end], columns[end:]


@contextlib.contextmanager
def log_in(database: bytes) -> Iterator[Session]:
    with socket.socket(socket.AF_UNIX) as peer:
        peer.settimeout(5)
        peer.connect(f"{os.environ['PGHOST']}/.s.PGSQL.{os.environ['PGPORT']}")
        session = Session(peer, database)
        with session.replies:
            yield session
        peer.sendall(b"X\0\0\0\4")


def end_sessions(console: Session, reconnect: bytes) -> None:
    """KILL would be shorter, but it can crash PgBouncer while a client logs in."""
    with open(f"{os.environ['PGHOST']}/.refresh.{os.environ['PGPORT']}", "w") as turn:
        fcntl.flock(turn, fcntl.LOCK_EX)  # The settings are common to all databases.
        before = console.query(b"SHOW CONFIG")
        try:
            for name in LIMITS_WITHOUT_A_SERVER:
                console.query(b"SET %s = '0.2'" % name)
            console.query(b"SET server_fast_close = '1'")  # A session ends once its transaction has.
            console.query(reconnect)
            time.sleep(1)
            console.query(reconnect)  # For clients that were told the old values, and have only now asked.
        finally:
            for name in LIMITS_WITHOUT_A_SERVER:
                console.query(b"SET %s = '%s'" % (name, before[name]))


def refresh(database: bytes) -> None:
    with log_in(database) as session:
        # PgBouncer has SET some of what it told us.
        own = session.query(b"RESET ALL; SHOW ALL")
    del own[b"application_name"]
    changed = {name for name, value in session.told.items() if own.get(name, value) != value}
    if not changed:
        return
    print("RECONNECT for", b" ".join(sorted(changed)).decode(), flush=True)
    reconnect = b'RECONNECT "' + database.replace(b'"', b'""') + b'"'
    with log_in(b"pgbouncer") as console:
        if changed & DECIDE_ANSWERS:
            end_sessions(console, reconnect)
        else:
            console.query(b"SET server_fast_close = '0'")  # Open sessions go on.
            console.query(reconnect)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())  # So that the limits are put back.
    while True:
        time.sleep(1)
        try:
            refresh(os.fsencode(sys.argv[1]))
        except (OSError, struct.error) as error:
            print(f"cannot ask PgBouncer: {error}", file=sys.stderr)
