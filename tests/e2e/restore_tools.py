"""Steps that the tests of restores share."""

import contextlib
import re
import shutil

import psycopg

from lab import wait_for
from lab.build import CHECKOUT
from lab.past import PastServer, Refused
from lab.sql import Database

KEEPS_PAST = {"mirror": {"past.keep_days": 1}}


def manuals_commands(word):
    """The indented block of docs/past.md that has `word`."""
    blocks = re.findall(r"(?m)(?:^    .*\n)+", (CHECKOUT / "docs/past.md").read_text())
    (block,) = (each for each in blocks if word in each)
    return block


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


def past_answer(historian, at, query):
    """What the superuser of a server of the past gets, or "refused"."""
    try:
        with restore(historian, at) as past:
            return past.operator.value(query)
    except Refused as refusal:
        print(refusal)
        return "refused"


@contextlib.contextmanager
def stock_server(historian, directory):
    """Runs the plant's PostgreSQL on a data directory, with only a socket in that directory."""
    site, control = historian.primary.site, [
        historian.primary.bin_dir / "pg_ctl",
        "-D",
        directory,
        "-t",
        "300",
    ]
    (directory / "pg_hba.conf").write_text("local all all trust\n")
    flags = f"-k {directory} -p 5432 -c listen_addresses= -c shared_buffers=8MB -c autovacuum=off"
    server = Database()
    server.dsn = f"host={directory} port=5432 user=postgres dbname=postgres"
    try:
        site.run([*control, "-l", directory / "log", "-o", flags, "start"])
        yield server
    finally:
        site.run([*control, "-m", "immediate", "stop"], check=False)


def each_restore(historian, at, *arguments):
    """Yields the superuser of a server of the past, and then that of a directory from `--out`."""
    with restore(historian, at, *arguments) as past:
        yield past.operator
    out = historian.primary.site.home / "out"
    historian.mirrors[0].run("restore", f"--at={at}", f"--out={out}", *arguments)
    with stock_server(historian, out) as server:
        yield server
    shutil.rmtree(out)


def restored_answers(historian, at, query, *arguments, database="postgres"):
    with contextlib.closing(each_restore(historian, at, *arguments)) as servers:
        return [answer(server, query, database=database) for server in servers]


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
        except psycopg.OperationalError as error:
            # If libpq sees the connection close in the same read, it keeps the text and not the code.
            if "due to administrator command" not in str(error):
                raise
            return "ended"


def wait_for_answer(expected, server, query, *login):
    wait_for(lambda: answer(server, query, *login) == expected, f"{expected!r} for {query} by {login}")
