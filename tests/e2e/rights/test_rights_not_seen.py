"""Rights that a mirror misjudges: a membership that gives none, and functions that reach its files."""

import contextlib

import psycopg
import pytest
from kits.rights import ADD_ALICE, ALICE, postgres_from
from story import during
from verdict import promise


def ask(database, query):
    """Alice's answer, or None if she is refused."""
    with contextlib.suppress(psycopg.OperationalError, psycopg.errors.InsufficientPrivilege):
        with database.connect(**ALICE) as session:
            return session.execute(query).fetchone()[0]


def test_a_revocation_counts_behind_an_audit_for_one_who_only_administers_a_group(start_lab):
    def prepare(h):
        # PostgreSQL makes just this membership for whoever creates a role with CREATEROLE.
        h.primary.sql(
            f"""{ADD_ALICE}; CREATE ROLE payroll;
            GRANT payroll TO alice WITH ADMIN TRUE, INHERIT FALSE, SET FALSE;
            CREATE TABLE other (n int); CREATE TABLE pay AS SELECT 1 AS n;
            REVOKE ALL ON pay FROM pgdiode_readers; GRANT SELECT ON pay TO payroll, alice"""
        )

    h = start_lab(prepare, pg_bin=postgres_from(16), receivers=1, mirrors=0, audit_mirrors=1).historian
    mirror, query = h.mirrors[0], "SELECT count(*) FROM pay"
    assert ask(mirror, query) == 1
    with mirror.connect() as audit:
        audit.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM other")
        h.primary.sql("TRUNCATE other")
        h.primary.sql("REVOKE SELECT ON pay FROM alice")
        assert ask(h.primary, query) is None
        promise(any(ask(mirror, query) is None for _ in during(20)), "what alice could read after 20 s")


@pytest.mark.parametrize("function", ["pg_get_wal_block_info", "pg_ls_dir"])
def test_a_reader_who_may_read_the_servers_files_is_refused(start_lab, function):
    def prepare(h):
        h.primary.sql(f"{ADD_ALICE}; CREATE EXTENSION pg_walinspect")
        for (signature,) in h.primary.sql(
            "SELECT oid::regprocedure::text FROM pg_proc WHERE proname = %s", function
        ):
            h.primary.sql(f"GRANT EXECUTE ON FUNCTION {signature} TO alice")

    h = start_lab(prepare, pg_bin=postgres_from(16), receivers=1).historian
    began = h.primary.lsn()
    h.primary.sql("CREATE USER administrator SUPERUSER PASSWORD 'another secret'")
    ended = h.primary.lsn()
    h.sync()
    queries = {
        "pg_ls_dir": "SELECT array(SELECT pg_ls_dir('pgdiode'))",
        "pg_get_wal_block_info": f"""SELECT count(*) || ' pages with password hashes'
            FROM pg_get_wal_block_info('{began}', '{ended}')
            WHERE position('SCRAM-SHA-256$'::bytea IN coalesce(block_data, block_fpi_data)) > 0""",
    }
    answer = ask(h.mirrors[0], queries[function])
    promise(answer is None, f"alice got {answer}")
