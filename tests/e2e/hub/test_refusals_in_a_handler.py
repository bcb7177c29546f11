"""On a hub, a reader's exception handler catches the plants' errors, and none of the hub's own."""

from handlers import outcome_in
from hub_tools import HUB_SERVERS, hub_over, needs_hub

from lab import Options, wait_for

pytestmark = needs_hub

HANDLED = "DO $$BEGIN PERFORM {}; EXCEPTION WHEN OTHERS THEN NULL; END$$; SELECT 'done'".format
SCHEMA = """CREATE TABLE numbers AS SELECT generate_series(0, 9) n;
    CREATE VIEW inverses AS SELECT 1 / n AS inverse FROM numbers;
    CREATE VIEW position AS SELECT pg_current_wal_lsn()::text AS lsn;
    CREATE VIEW denied AS SELECT pg_read_file('PG_VERSION') AS version"""


def test_a_handler_does_not_hide_a_historian_that_is_stale_or_gone(create_plant):
    lab = create_plant()
    h = lab.historian
    h.primary.sql(SCHEMA)
    with hub_over({"north": lab}, HUB_SERVERS[-1], allow_stale=True) as hub:
        with hub.session() as session:
            assert outcome_in(session, HANDLED("lsn FROM position")) == "FATAL HV000"
        with hub.session() as session:
            assert outcome_in(session, "TABLE inverses") == "ERROR 22012"
            assert outcome_in(session, HANDLED("sum(inverse) FROM inverses")) == "done"
            assert outcome_in(session, "TABLE denied") == "ERROR 42501"
            assert outcome_in(session, HANDLED("version FROM denied")) == "done"
            h.sender.stop()
            wait_for(lambda: h.mirrors[0].value("SHOW pgdiode.state") != "live", "the mirror to be stale")
            session.execute("SET pgdiode.allow_stale = off")
            assert outcome_in(session, HANDLED("count(*) FROM numbers")) == "FATAL 55000"
        h.mirrors[0].stop()
        with hub.session() as session:
            assert outcome_in(session, HANDLED("count(*) FROM numbers")) == "FATAL HV00N"


def test_at_the_memory_limit_a_good_document_is_not_called_bad(create_plant):
    with hub_over({"north": create_plant()}, Options.pg_bin, postgres={"reader_memory_mb": 128}) as hub:
        query = "SELECT xml_is_well_formed('<r>' || repeat('<v t=\"1\">1</v>', {}) || '</r>')"
        with hub.session() as session:
            assert outcome_in(session, query.format(1000)) == "t"
            assert outcome_in(session, query.format(600000)) == "FATAL 53200"
