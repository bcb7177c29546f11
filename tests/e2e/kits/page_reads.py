"""Reading damaged and withheld pages."""

import contextlib

import psycopg
from plant_tools import PATIENCE

from lab import wait_for

REFUSED = "the standby was refused page"
# No checkpoint but the tests' own.
SETTINGS = {"max_wal_size": "4GB", "checkpoint_timeout": "1h", "max_prepared_transactions": 2}
TABLE = """
CREATE TABLE t (k int, n int) WITH (autovacuum_enabled = off);
INSERT INTO t SELECT n, n FROM generate_series(1, 60000) n;
CREATE INDEX hashed ON t USING hash (k)
"""


def answer(database, question):
    """None for an error."""
    with contextlib.suppress(psycopg.Error), database.connect() as connection:
        cursor = connection.execute(question)
        while cursor.nextset():
            pass
        return cursor.fetchone()
    return None


def hides_an_error(database, question):
    """Whether an exception handler around the question gets to run."""
    block = f"""DO $do$BEGIN EXECUTE $sql${question}$sql$;
        EXCEPTION WHEN OTHERS THEN PERFORM set_config('a.caught', 'yes', false); END$do$"""
    return answer(database, f"{block}; SELECT current_setting('a.caught', true)") == ("yes",)


def evict(h):
    """Replay fills the standbys' buffers with other pages, several times over."""
    h.primary.sql(
        "CREATE TABLE flood (n int, wide char(900) DEFAULT '')"
        " WITH (autovacuum_enabled = off, fillfactor = 10)"
    )
    h.primary.sql("INSERT INTO flood SELECT generate_series(1, 16000)")
    h.primary.sql("DROP TABLE flood")
    h.sync(PATIENCE)


def keep_busy(h):
    """The mirror then leaves the table's file to the scrub."""
    h.primary.sql("UPDATE t SET n = n WHERE k = 60000")
    evict(h)


@contextlib.contextmanager
def never_wrong(h, question):
    """The block does harm. Mirrors may then give errors for a while, but no other answer than the plant's."""
    right = answer(h.primary, question)
    yield

    def all_answer():
        assert not any(hides_an_error(mirror, question) for mirror in h.mirrors)
        answers = [answer(mirror, question) for mirror in h.mirrors]
        assert set(answers) <= {None, right}, f"{answers} for {right}"
        return None not in answers

    wait_for(all_answer, "every mirror to answer", PATIENCE)


def on_the_stopped_plant(primary, change):
    primary.stop()
    change()
    primary.start()
    primary.wait_until_ready()


def map_of(table):
    return table.with_name(f"{table.name}_vm")
