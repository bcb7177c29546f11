"""A handler can catch a time limit that the plant has too, but not one of the mirror's own."""

from contextlib import closing

from handlers import outcome_in
from small_labs import FOR_READERS, bring_up

TOTAL = """CREATE FUNCTION total() RETURNS int LANGUAGE plpgsql AS $$
BEGIN
  SET LOCAL statement_timeout = '1h';  -- Too late for this statement.
  PERFORM pg_advisory_xact_lock_shared(1);
  RETURN 1000;
EXCEPTION WHEN query_canceled OR lock_not_available THEN RETURN 0; END $$"""


def test_only_a_readers_own_limit_can_be_caught(new_lab):
    limits = {"postgres.settings.lock_timeout": "100ms", "postgres.settings.statement_timeout": "5s"}
    lab = new_lab(FOR_READERS, config={"mirror": limits})
    h = lab.historian
    h.primary.sql(TOTAL)
    bring_up(lab)

    def total(settings):
        with closing(h.mirrors[0].connect()) as session:
            session.execute(settings)
            return outcome_in(session, "SELECT total()")

    with closing(h.mirrors[0].connect()) as holder:
        holder.execute("SELECT pg_advisory_lock(1)")
        assert total("SELECT") == "FATAL 55P03"
        assert total("SET lock_timeout = 0") == "FATAL 57014"
        assert total("SET lock_timeout = '50ms'") == "0"
        assert total("SET lock_timeout = 0; SET statement_timeout = '4s'") == "0"
