"""Compares a hub's answer with that of a local union of the plants' tables."""

import contextlib
import decimal
import math

import psycopg

_REAL = psycopg.postgres.types["float4"].oid


@contextlib.contextmanager
def union_of(hub, labs, tables, types=""):
    """A session of a plain database in the hub's server. Its tables have the hub's types and all the rows.

    `types` is run first. It must make each table that has one of the plants' own types.
    """
    columns = """SELECT string_agg(attname || ' ' || format_type(atttypid, atttypmod), ', ' ORDER BY attnum)
                 FROM pg_attribute WHERE attrelid = %s::regclass AND attnum > 0"""
    hub.admin.sql("CREATE DATABASE local")
    with hub.admin.connect(dbname="local", options="-c search_path=public") as union:
        union.prepare_threshold = None
        union.execute(types)
        for table in tables:
            union.execute(
                f"CREATE TABLE IF NOT EXISTS {table} ({hub.admin.value(columns, f'public.{table}')})"
            )
            for name, lab in labs.items():
                with lab.historian.primary.connect() as plant:
                    _copy_rows(plant, union, name, table)
        yield union


def _copy_rows(plant, union, name, table):
    """A real goes by its own type, so that the union widens it as the hub does."""
    described = plant.execute(f"TABLE {table} LIMIT 0").description
    values = ", ".join(f"{c.name}::float8" if c.type_code == _REAL else c.name for c in described)
    with plant.cursor().copy(f"COPY (SELECT '{name}', {values} FROM {table}) TO STDOUT") as source:
        with union.cursor().copy(f"COPY {table} FROM STDIN") as target:
            for data in source:
                target.write(data)


def answer(session, query):
    try:
        result = session.execute(query).pgresult
    except psycopg.Error as error:
        raise AssertionError(f"{error}, in the database {session.info.dbname}: {query}") from error
    types = [psycopg.postgres.types[result.ftype(column)].name for column in range(result.nfields)]
    return types, [
        [result.get_value(row, column) for column in range(result.nfields)] for row in range(result.ntuples)
    ]


def _same(kind, a, b):
    """Floats are added in another order, and 1.0 may stand for a group that also has 1.00."""
    if a == b or a is None or b is None:
        return a == b
    if kind.startswith("float"):
        return math.isclose(float(a), float(b), rel_tol=1e-11, abs_tol=1e-11)
    return kind == "numeric" and decimal.Decimal(a.decode()) == decimal.Decimal(b.decode())


def compare_unordered(sessions, query, context=""):
    return compare(sessions, query, context, arrange=lambda found: sorted(found, key=repr))


def compare(sessions, query, context="", arrange=list):
    (wanted_types, wanted), (types, got) = (answer(session, query) for session in reversed(sessions))
    wanted, got = arrange(wanted), arrange(got)
    assert (types, len(got)) == (wanted_types, len(wanted)), f"{context} {query}"
    for row, wanted_row in zip(got, wanted):
        assert row == wanted_row or all(map(_same, types, row, wanted_row)), f"{context} {query}"
    return got
