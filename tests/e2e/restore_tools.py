"""Steps that the tests of restores share."""

import psycopg

from lab import wait_for
from lab.past import PastServer

KEEPS_PAST = {"mirror": {"past.keep_days": 1}}


def now(historian):
    return historian.primary.value("SELECT clock_timestamp()")


def wait_until_kept(historian):
    """Returns a moment after all that the plant has done so far, once the vault can restore it."""
    keeper = historian.mirrors[0]
    keeper.wait_until(lambda status: status["past"]["until_ms"], "have a snapshot", 120)
    moment = now(historian)
    until = moment.timestamp() * 1000
    keeper.wait_until(lambda status: (status["past"]["until_ms"] or 0) > until, f"keep {moment}", 120)
    return moment


def restore(historian, at, *arguments):
    return PastServer.restore(historian.mirrors[0], at, *arguments, timeout=120)


def answer(server, query, user="reader", password=None, database="postgres"):
    """The value, "denied" if a privilege is lacking, or "no login". A role's password is its name."""
    login = {} if user == "reader" else {"user": user, "password": password or user}
    try:
        connection = server.connect(**login, dbname=database)
    except psycopg.OperationalError:
        return "no login"
    with connection:
        try:
            return connection.execute(query).fetchone()[0]
        except psycopg.errors.InsufficientPrivilege:
            return "denied"
        except psycopg.errors.AdminShutdown:
            return "ended"


def wait_for_answer(expected, server, query, *login):
    wait_for(lambda: answer(server, query, *login) == expected, f"{expected!r} for {query} by {login}")
