"""By default the balancer leads all of a client's connections to one mirror."""

import base64
import hashlib
import hmac
import re
import socket
import ssl
import struct
import subprocess
from pathlib import Path

from kits.clients import PATIENCE, TABLES, start
from psycopg.conninfo import conninfo_to_dict
from steps import ask, missed

from lab import wait_for
from lab.front import Balancer, sql_port, wait_to_reach

SSL_REQUEST, CANCEL_REQUEST, PROTOCOL = 80877103, 80877102, 3 << 16


class Wire:
    """PostgreSQL's protocol over TLS. Debian's libpq is too old to encrypt a cancel request."""

    def __init__(self, port, code, first_message):
        plain = socket.create_connection(("127.0.0.1", port), PATIENCE)
        plain.sendall(struct.pack("!II", 8, SSL_REQUEST))
        assert plain.recv(1) == b"S"
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        self.socket = context.wrap_socket(plain)
        self._input = self.socket.makefile("rb")
        self.send(b"", struct.pack("!I", code) + first_message)

    def send(self, kind, body):
        self.socket.sendall(kind + struct.pack("!I", len(body) + 4) + body)

    def next_of(self, *kinds):
        while True:
            kind, size = struct.unpack("!cI", self._input.read(5))
            body = self._input.read(size - 4)
            if kind in kinds:
                return body

    def log_in(self, password):
        """By SCRAM. Returns the session's cancel key."""
        self.next_of(b"R")
        self.send(b"p", b"SCRAM-SHA-256\0" + struct.pack("!I", 9) + b"n,,n=,r=x")
        challenge = self.next_of(b"R")[4:]
        nonce, salt, rounds = (field[2:] for field in challenge.split(b","))
        salted = hashlib.pbkdf2_hmac("sha256", password.encode(), base64.b64decode(salt), int(rounds))
        key, answer = hmac.digest(salted, b"Client Key", "sha256"), b"c=biws,r=" + nonce
        signature = hmac.digest(
            hashlib.sha256(key).digest(), b",".join([b"n=,r=x", challenge, answer]), "sha256"
        )
        self.send(b"p", answer + b",p=" + base64.b64encode(bytes(a ^ b for a, b in zip(key, signature))))
        return self.next_of(b"K")


def encrypted_cancel_works(port, h):
    login = conninfo_to_dict(port.dsn)
    session = Wire(port.number, PROTOCOL, f"user\0{login['user']}\0database\0{login['dbname']}\0\0".encode())
    key = session.log_in(login["password"])
    session.send(b"Q", b"SELECT pg_sleep(60)\0")
    asleep = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep' AND usename = current_user"
    wait_for(lambda: any(mirror.value(asleep) for mirror in h.mirrors), "the query to begin")
    with Wire(port.number, CANCEL_REQUEST, key).socket, session.socket:
        return b"C57014\0" in session.next_of(b"E", b"C")


def changes(ports, mirror):
    """HAProxy's verdicts so far on whether the mirror is fresh."""
    return re.findall(rf"Server fresh/{mirror.name} is (UP|DOWN)", ports.log())


def is_up(verdicts):
    return verdicts[-1:] != ["DOWN"]


def own_mirror(ports, h):
    """The mirror that this client reaches while all are up, or None if they were not."""
    before = [changes(ports, mirror) for mirror in h.mirrors]
    reached = ask(ports.ordinary, "SELECT inet_server_port()")[0]
    if reached and all(map(is_up, before)) and before == [changes(ports, mirror) for mirror in h.mirrors]:
        return next(mirror for mirror in h.mirrors if sql_port(mirror) == reached)


def test_a_parallel_dump_and_an_encrypted_cancel_work_and_so_does_a_failover(new_lab, tmp_path):
    lab, h, _ = start(new_lab, TABLES, mirrors=2)
    with Balancer(h, spread=None) as ports:
        chosen = wait_for(lambda: own_mirror(ports, h), "both mirrors to pass their checks", PATIENCE)
        (other,) = set(h.mirrors) - {chosen}

        def require(step):
            """A failure is excused only if the client was moved, because its own mirror was down."""
            wait_for(lambda: is_up(changes(ports, chosen)), "the client's mirror to be up", PATIENCE)
            before = changes(ports, chosen)
            failure = step()
            if failure and (changes(ports, chosen) != before or not is_up(before)):
                missed("the client's mirror failed a health check")
            assert not failure

        def dump():
            command = [Path(lab.options.pg_bin, "pg_dump"), "-Fd", "-j2", "-f", tmp_path / "dump"]
            done = subprocess.run([*command, ports.ordinary.dsn], capture_output=True, text=True, timeout=300)
            return done.returncode and done

        require(lambda: not encrypted_cancel_works(ports.ordinary, h))
        require(dump)
        chosen.kill()
        wait_to_reach(ports.ordinary, other)
        wait_to_reach(ports.strict, other)
