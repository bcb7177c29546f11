"""Clients of a balancer and of mirrors that restart."""

import ctypes

from small_labs import FOR_READERS, bring_up


PATIENCE = 120
TABLES = "CREATE TABLE staging (n int); CREATE TABLE tags (n int)"
KEEPERS = "SELECT count(*) FROM pg_replication_slots WHERE xmin IS NOT NULL"


def start(new_lab, schema, **options):
    lab = new_lab(FOR_READERS, primary_settings={"autovacuum": "off"}, **options)
    lab.historian.primary.sql(schema)
    bring_up(lab)
    return lab, lab.historian, lab.historian.mirrors[0]


def bind(session, name):
    """Binds a prepared statement to a portal of the same name, which libpq cannot do."""
    libpq = ctypes.CDLL("libpq.so.5")
    libpq.PQgetssl.restype = ctypes.c_void_p
    tls = libpq.PQgetssl(ctypes.c_void_p(session.pgconn.pgconn_ptr))
    body = (name + b"\0") * 2 + bytes(6)
    message = b"B" + (len(body) + 4).to_bytes(4, "big") + body
    assert libpq.SSL_write(ctypes.c_void_p(tls), message, len(message)) == len(message)


def one_is_open(mirrors):
    """Twice round, since one may open and another close between two questions."""
    return any(mirror.answers() for mirror in [*mirrors, *mirrors])
