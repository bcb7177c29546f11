"""Checks mirrors against a primary that has stopped writing."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import psycopg
from psycopg import sql

from lab.historian import Historian
from lab.sql import Database, Row
from lab.waiting import wait_for

_TABLES = """
SELECT nspname, relname FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace
WHERE relkind = 'r' AND relpersistence = 'p' AND nspname NOT IN ('pg_catalog', 'information_schema')
"""

# A copy is physical, so even each row's place must match.
_DIGEST = "SELECT count(*), sum(hash_record_extended(t.*, hashtidextended(t.ctid, 0))) FROM ONLY {} AS t"

_INDEXES = """
SELECT c.oid, c.oid::regclass::text FROM pg_class c JOIN pg_am am ON am.oid = relam
JOIN pg_index ON indexrelid = c.oid
WHERE amname = 'btree' AND relkind = 'i' AND relpersistence = 'p' AND indisvalid
"""


class _Insistent:
    """One session for many queries. On a live mirror replay wins, so a long query may need several tries."""

    def __init__(self, database: Database) -> None:
        self._database = database
        self._session = database.connect()

    def sql(self, query: psycopg.abc.Query, *parameters: object) -> list[Row]:
        def attempt() -> tuple[list[Row]] | None:
            try:
                return (self._session.execute(query, parameters or None, prepare=False).fetchall(),)
            except (psycopg.errors.SerializationFailure, psycopg.errors.DeadlockDetected):
                self.close()  # A conflict may have ended it.
                self._session = self._database.connect()
                return None

        return wait_for(attempt, "a query to get past recovery conflicts", timeout=1800)[0]

    def close(self) -> None:
        self._session.close()


def contents(database: Database, schema: str | None = None) -> dict[str, Row]:
    """The number of rows and a digest, for each of the users' tables, or of those in `schema`."""
    with closing(_Insistent(database)) as session:
        return {
            ".".join(name): session.sql(sql.SQL(_DIGEST).format(sql.Identifier(*name)))[0]
            for name in session.sql(_TABLES)
            if schema in (None, name[0])
        }


def _in(server: Database, name: str) -> Database:
    database = Database()
    database.dsn = psycopg.conninfo.make_conninfo(server.dsn, dbname=name)
    return database


def differences(
    historian: Historian, timeout: float = 60, database: str = "postgres", schema: str | None = None
) -> list[str]:
    """Waits for the mirrors to catch up, and says where their tables differ from the primary's."""
    historian.sync(timeout)
    with ThreadPoolExecutor() as pool:
        servers = list[Database]([historian.primary, *historian.replicas])
        expected, *copies = pool.map(lambda server: contents(_in(server, database), schema), servers)
    return [
        f"{mirror.name}: {table} has (rows, digest) {copy.get(table)}, not {expected.get(table)}"
        for mirror, copy in zip(historian.replicas, copies)
        for table in sorted(expected.keys() | copy.keys())
        if copy.get(table) != expected.get(table)
    ]


def install_amcheck(historian: Historian) -> None:
    historian.primary.sql(
        """CREATE EXTENSION IF NOT EXISTS amcheck;
        GRANT EXECUTE ON FUNCTION bt_index_check(regclass, boolean) TO pgdiode_readers"""
    )


def corruption(mirror: Database) -> list[str]:
    """What amcheck finds in any B-tree, the catalogs' too, and in its agreement with its table."""
    found = []
    with closing(_Insistent(mirror)) as session:
        for oid, name in session.sql(_INDEXES):
            try:
                session.sql("SELECT bt_index_check(%s::oid::regclass, true)", oid)
            except (psycopg.errors.DataCorrupted, psycopg.errors.IndexCorrupted) as error:
                found.append(f"{name}: {error}")
    return found
