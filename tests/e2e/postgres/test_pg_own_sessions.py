"""What a mirror's own sessions do on its standby, and what of the standby's log counts or is kept."""

import os
import re
import signal
import threading
import time

import psycopg
import pytest
from plant_tools import PATIENCE

from lab import wait_for

# As pgaudit, it logs each query under its own setting. It also marks those from the private socket.
AUDITOR = r"""
#undef ENABLE_GSS
#include "libpq/libpq-be.h"
#include "miscadmin.h"
#include "parser/analyze.h"
static char *classes;
static void Analyzed(ParseState *state) {
  if (MyProcPort && MyProcPort->laddr.addr.ss_family == AF_UNIX)
    ereport(LOG, errmsg("OWN"), errhidestmt(true));
  if (strcmp(classes, "none")) ereport(LOG, errmsg("AUDIT: %s", state->p_sourcetext), errhidestmt(true));
}
PGDLLEXPORT void _PG_init(void) {
  DefineCustomStringVariable("pgaudit.log", "", 0, &classes, "read", PGC_SUSET, 0, 0, 0, 0);
  post_parse_analyze_hook = (post_parse_analyze_hook_type) Analyzed;
}
"""


def test_an_idle_mirror_runs_under_two_statements_a_second_and_audits_none(start_with):
    h = start_with(auditor=AUDITOR)
    mirror = h.mirrors[0]
    # Autovacuum changes the catalogs, and each such change is rightly followed by the mirror's checks.
    h.primary.sql("ALTER SYSTEM SET autovacuum = off")
    h.primary.sql("SELECT pg_reload_conf()")
    h.primary.sql("DROP DATABASE side WITH (FORCE)")  # Its extension has no script, so it is refused.
    h.sync(PATIENCE)
    mirror.wait_until(lambda status: not status["warnings"], "no warning", PATIENCE)

    def checks_have_ended():
        statements = mirror.log().count("LOG:  OWN")
        time.sleep(3)
        # There may never be silence, since roles and logins are checked on separate timers of 10 s.
        return mirror.log().count("LOG:  OWN") - statements < 12

    wait_for(checks_have_ended, "the end of the checks that follow a change", PATIENCE)
    before, began = len(mirror.log()), time.monotonic()
    time.sleep(20)
    idle = mirror.log()[before:]
    assert 0 < idle.count("LOG:  OWN") < 2 * (time.monotonic() - began)
    assert set(re.findall("AUDIT: (.*)", idle)) <= {"SELECT 1"}  # The trial login prepares it as a reader.


def test_no_audit_record_is_lost_in_a_flood_or_while_the_mirror_is_frozen(start_with):
    mirror = start_with(auditor=AUDITOR).mirrors[0]
    disguise = 'LOG:  parameter "' + " " * 2500
    with mirror.connect() as reader:
        reader.execute("DO $$ BEGIN FOR n IN 1..20000 LOOP RAISE LOG 'noise'; END LOOP; END $$")
        thaw = threading.Timer(1, os.kill, [mirror.pid, signal.SIGCONT])
        os.kill(mirror.pid, signal.SIGSTOP)
        thaw.start()
        for number in range(500):
            reader.execute(f"SELECT '{disguise}', 'record {number}'")
        thaw.join()
    wait_for(lambda: "'record 499'" in mirror.log(), "the last record", PATIENCE)
    assert re.findall(r"'record (\d+)'", mirror.log()) == [str(number) for number in range(500)]
    assert 0 < mirror.log().count("LOG:  noise") < 10000


def test_queries_of_a_bad_page_do_not_end_an_audit_that_replay_waits_for(start_lab):
    """From PostgreSQL 18 on, an I/O worker logs the bad page, in words like replay's about bad WAL."""

    def prepare(h):
        h.primary.sql(
            "CREATE TABLE archive WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 50000) n"
        )
        h.primary.sql("CREATE TABLE meters AS SELECT generate_series(1, 1000) AS n")
        file = h.primary.data_dir / h.primary.value("SELECT pg_relation_filepath('archive')")
        h.primary.stop()
        with file.open("r+b") as pages:
            pages.seek(150 * 8192 + 5000)
            pages.write(b"rotten")
        h.primary.start()
        h.primary.wait_until_ready()

    h = start_lab(prepare, mirrors=0, audit_mirrors=1).historian
    mirror = h.mirrors[0]
    with mirror.connect() as audit, mirror.connect() as dashboard:
        audit.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM meters")
        h.primary.sql("DELETE FROM meters WHERE n < 500")
        h.primary.wait_for_snapshots()
        h.primary.sql("VACUUM meters")

        def replay_has_long_waited():
            for _ in range(10):
                with pytest.raises(psycopg.errors.DataCorrupted):
                    dashboard.execute("SELECT count(*) FROM archive")
            status = mirror.status()
            assert status["state"] != "halted", status["reason"]
            return any("replay waits for the transaction" in warning for warning in status["warnings"])

        wait_for(replay_has_long_waited, "the warning about the audit", PATIENCE)
        assert audit.execute("SELECT count(*) FROM meters").fetchall() == [(1000,)]
