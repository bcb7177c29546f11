"""PostgreSQL takes a failed allocation in tzload() for a missing zone, and raises no error."""

import itertools
from contextlib import closing, suppress

import psycopg
import pytest
from handlers import outcome_in
from story import LOSSLESS
from verdict import promise

QUERIES = (
    "SELECT timestamptz '2006-03-20 12:00+00' AT TIME ZONE 'EST5EDT'",
    "SELECT count(*) > 100 FROM pg_timezone_names",
)


def prepare(session, name, size):
    """Whether the session had room for another prepared statement."""
    text = f"'PREPARE {name} AS SELECT ' || quote_literal(repeat('x', {size}))"
    return outcome_in(session, f"DO $$BEGIN EXECUTE {text}; END$$; SELECT 1") == "1"


def when_full(mirror, query, spare):
    with closing(mirror.connect()) as session, suppress(psycopg.OperationalError):
        prepare(session, "spare", spare)
        names = (f"p{n}" for n in itertools.count())
        for size in 10**6, 10**5, 10**4:
            while prepare(session, next(names), size):
                pass
        outcome_in(session, "DEALLOCATE spare; SELECT 1")
        return outcome_in(session, query)
    return "FATAL"


@pytest.mark.long
def test_a_session_at_its_memory_limit_loses_no_zone(start_lab):
    config = {"mirror": {"postgres.reader_memory_mb": 64}}
    h = start_lab(diode_args=LOSSLESS, buffers_mb=16, config=config).historian
    wrong = []
    for query, spare in itertools.product(QUERIES, range(0, 30000, 5000)):
        with h.primary.connect() as session:
            right = outcome_in(session, query)
        got = when_full(h.mirrors[0], query, spare)
        if got != right and not got.startswith(("ERROR", "FATAL", "lost")):
            wrong.append(f"{got} for {right}")
    promise(not wrong, str(wrong))
