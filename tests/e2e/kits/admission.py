"""Readers' logins, and the end of their sessions."""

import psycopg

from lab import wait_for


def login(user, dbname="postgres"):
    return {"user": user, "password": "secret", "dbname": dbname}


def add_readers(h, *names):
    for name in names:
        h.primary.sql(f"CREATE USER {name} PASSWORD 'secret' IN ROLE pgdiode_readers")


def has_ended(session):
    try:
        session.execute("SELECT 1")
    except psycopg.OperationalError:
        return True
    return False


def wait_for_end(session):
    wait_for(lambda: has_ended(session), "the session to end", 20)


def begin_audit(mirror, user):
    session = mirror.connect(**login(user))
    session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM ticks")
    return session
