"""A reader's snapshot outlives rows that the plant leaves out when it builds a table or an index anew."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from story import during
from verdict import promise

from lab import wait_for

ROUNDS = 5
# The whole table, and then the same hundred rows by each column.
COUNTS = """SELECT (SELECT count(*) FROM {0}), (SELECT count(*) FROM {0} WHERE id BETWEEN 1 AND 100),
    (SELECT count(*) FROM {0} WHERE tag BETWEEN 1 AND 100)"""
BEFORE = (20000, 100, 100)


def tables(h):
    """The pruning of a catalog's full page is a conflict by chance, so each round fills them further."""
    for n in range(ROUNDS):
        h.primary.sql(";".join(f"CREATE TABLE other{n}_{i} (id int PRIMARY KEY)" for i in range(11)))
        h.primary.sql(
            f"""CREATE TABLE t{n} (id int PRIMARY KEY, tag int) WITH (fillfactor = 50);
            INSERT INTO t{n} SELECT i, i FROM generate_series(1, 20000) i; ANALYZE t{n}"""
        )
        h.sync()
        yield f"t{n}"


def begin_report(mirror):
    session = mirror.connect()
    session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM other0_0")
    return session


def let_replay(h):
    """Until the mirror has replayed all that the plant has written, or has had the time to."""
    lsn = h.primary.lsn()
    for _ in during(4):
        if h.mirrors[0].has_replayed(lsn):
            return


@pytest.mark.parametrize(
    "command",
    ["VACUUM FULL {}", "REINDEX TABLE {}", "CREATE INDEX ON {} (tag)", "REINDEX TABLE CONCURRENTLY {}"],
    ids=["vacuum_full", "reindex", "create_index", "reindex_concurrently"],
)
def test_a_report_on_a_live_mirror_keeps_its_rows_or_fails(start_lab, command):
    h = start_lab(receivers=1, primary_settings={"autovacuum": "off"}).historian
    answers = []
    for table in tables(h):
        report = begin_report(h.mirrors[0])
        h.primary.sql(f"DELETE FROM {table} WHERE id <= 40")
        h.primary.sql(command.format(table))
        let_replay(h)
        try:
            answers.append(report.execute(COUNTS.format(table)).fetchone())
        except psycopg.OperationalError:
            pass  # A live mirror may cancel it.
        report.close()
    promise(all(answer == BEFORE for answer in answers), f"{answers} for {BEFORE}")


def test_an_audit_keeps_its_rows_while_an_index_is_built_concurrently(start_lab):
    options = {"receivers": 1, "mirrors": 0, "audit_mirrors": 1, "primary_settings": {"autovacuum": "off"}}
    h = start_lab(**options).historian
    waiting = "SELECT count(*) FROM pg_stat_progress_create_index WHERE phase ~ 'writers before build'"
    answers = []
    for table in tables(h):
        with ThreadPoolExecutor() as pool, h.primary.connect() as writer:
            writer.execute(f"BEGIN; DELETE FROM {table} WHERE id <= 40")
            build = pool.submit(h.primary.sql, f"CREATE INDEX CONCURRENTLY ON {table} (tag)")
            wait_for(lambda: h.primary.value(waiting), "the build to wait for the writer")
            h.sync()
            audit = begin_report(h.mirrors[0])
            writer.execute("COMMIT")
            build.result()
        let_replay(h)
        answers.append(audit.execute(COUNTS.format(table)).fetchone())
        audit.close()
    promise(all(answer == BEFORE for answer in answers), f"{answers} for {BEFORE}")
