"""Two historians' mirrors on one machine, run by one user."""

import socket
import tempfile
from pathlib import Path

import psycopg
import pytest
from plant_tools import Writer, assert_mirrored
from psycopg.conninfo import conninfo_to_dict

ASK_AS_SUPERUSER = """
CREATE EXTENSION dblink;
CREATE FUNCTION ask(conninfo text, sql text) RETURNS text SECURITY DEFINER LANGUAGE sql
AS 'SELECT answer FROM dblink(conninfo, sql) AS t (answer text)';
CREATE FUNCTION link(conninfo text) RETURNS text SECURITY DEFINER LANGUAGE sql
AS 'SELECT dblink_connect(conninfo)'
"""


def test_a_superusers_function_reaches_neither_the_neighbours_tables_nor_its_wal(start_lab):
    ours, theirs = start_lab(lambda h: h.primary.sql(ASK_AS_SUPERUSER), historians=2).historians
    mirror, neighbour = ours.mirrors[0], theirs.mirrors[0]
    pgdata = next((neighbour.home / "data").glob("*/pgdata"))
    port = conninfo_to_dict(neighbour.dsn)["port"]
    # A socket's path has room for only 107 bytes.
    with Writer(ours), tempfile.TemporaryDirectory(dir="/var/tmp") as near:
        Path(near).chmod(0o755)
        Path(near, "theirs").symlink_to(pgdata / "pgdiode")
        private = f"host={near}/theirs port={port} user=postgres dbname=postgres"
        with pytest.raises(psycopg.DatabaseError, match="Permission denied"):
            mirror.sql("SELECT ask(%s, 'SELECT rolpassword FROM pg_authid LIMIT 1')", private)
    assert_mirrored(ours)

    # The socket serves one peer at a time, so its own must be out of the way.
    settings = (pgdata / "postgresql.conf").read_text()
    wal = conninfo_to_dict(settings.split("primary_conninfo = '")[1].split("'")[0])
    startup = neighbour.process_titled("startup")
    startup.suspend()
    try:
        neighbour.process_titled("walreceiver").terminate()
        with pytest.raises(psycopg.DatabaseError, match="closed the connection|could not send"):
            mirror.sql(
                "SELECT link(%s)", f"host={wal['host']} port={wal['port']} user=pgdiode replication=true"
            )
        with socket.socket(socket.AF_UNIX) as stranger:
            stranger.settimeout(10)
            stranger.connect(f"\0{wal['host'][1:]}/.s.PGSQL.{wal['port']}")
            assert stranger.recv(1) == b""
    finally:
        startup.resume()
    assert_mirrored(theirs)
