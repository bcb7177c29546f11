"""Compares a hub's answer with that of a local union of the plants' tables."""

import decimal
import math

import psycopg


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


def compare(sessions, query, context=""):
    (wanted_types, wanted), (types, got) = (answer(session, query) for session in reversed(sessions))
    assert (types, len(got)) == (wanted_types, len(wanted)), f"{context} {query}"
    for row, wanted_row in zip(got, wanted):
        assert row == wanted_row or all(map(_same, types, row, wanted_row)), f"{context} {query}"
    return got
