"""Sessions whose database changes under them."""

from contextlib import closing

from small_labs import FOR_READERS
from steps import within

from lab import wait_for

PATIENCE = 120
LATEST = "SELECT max(n) FROM readings"


def with_works(new_lab, audit_mirrors=1, **options):
    lab = new_lab(FOR_READERS, audit_mirrors=audit_mirrors, **options)
    lab.historian.primary.sql("CREATE DATABASE works")
    with lab.historian.primary.connect(dbname="works") as works:
        works.execute("CREATE TABLE readings AS SELECT 1 AS n")
    return lab


def open_sessions(historian, cleanup):
    def session(mirror):
        connection = cleanup.enter_context(closing(mirror.connect(dbname="works")))
        return connection if connection.execute(LATEST).fetchone() == (1,) else None

    return [wait_for(lambda: within(1, lambda: session(m)), "a session", PATIENCE) for m in historian.mirrors]
