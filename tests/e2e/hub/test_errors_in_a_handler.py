"""A handler must catch what the plant raises too, and nothing that only a mirror raises."""

from contextlib import closing

import pytest
from files_tools import file_of
from handlers import outcome_in
from hub_tools import hub_over, needs_hub
from small_labs import FOR_READERS, bring_up
from verdict import promise

from lab import Options

HANDLED = """DO $$BEGIN PERFORM set_config('a.answer', ({})::text, false);
    EXCEPTION WHEN OTHERS THEN PERFORM set_config('a.answer', 'caught ' || SQLSTATE, false); END$$;
    SHOW a.answer""".format


def anew(database, query):
    with closing(database.connect()) as session:
        return outcome_in(session, query)


@pytest.mark.parametrize("case", ["7MB", "2MB"])
def test_a_mirrors_smaller_stack_gives_no_other_answer(new_lab, case):
    lab = new_lab(FOR_READERS, primary_settings={"max_stack_depth": case})
    h = lab.historian
    h.primary.sql(
        """CREATE FUNCTION depth(n int) RETURNS int LANGUAGE plpgsql
        AS $$BEGIN IF n = 0 THEN RETURN 0; END IF; RETURN 1 + depth(n - 1); END$$"""
    )
    bring_up(lab)
    right, got = (anew(each, HANDLED("SELECT depth(2000)")) for each in (h.primary, h.mirrors[0]))
    promise(got == right or got.startswith("FATAL"), f"plant {right}, mirror {got}")


@pytest.mark.parametrize("case", ["BEGIN READ ONLY", "SET TRANSACTION READ ONLY", "SET {0} = on; COMMIT"])
def test_a_write_in_a_read_only_transaction_stays_catchable(new_lab, case):
    lab = new_lab(FOR_READERS)
    h = lab.historian
    h.primary.sql("CREATE SEQUENCE visits; GRANT ALL ON visits TO reader")
    bring_up(lab)
    query = case.format("default_transaction_read_only") + "; " + HANDLED("SELECT nextval('visits')")
    right, got = (anew(each, query) for each in (h.primary, h.mirrors[0]))
    promise(got == right, f"plant {right}, mirror {got}")


@needs_hub
@pytest.mark.parametrize("case", [0, 0o600])
def test_a_hub_does_not_hide_a_file_that_a_mirror_may_not_open(create_plant, case):
    lab = create_plant()
    h = lab.historian
    h.primary.sql("CREATE TABLE numbers AS SELECT generate_series(1, 1000) n")
    with hub_over({"north": lab}, Options.pg_bin) as hub, hub.session() as session:
        for mirror in h.mirrors:
            file_of(h, mirror, "numbers").chmod(case)
        got = outcome_in(session, HANDLED("SELECT sum(n) FROM numbers"))
    promise(got == "500500" or got.startswith("FATAL"), f"plant 500500, hub {got}")


@needs_hub
@pytest.mark.parametrize("case", ["unfilled", "hours"])
def test_a_hub_lets_a_handler_catch_the_plants_own_errors(create_plant, case):
    lab = create_plant()
    h = lab.historian
    h.primary.sql(
        """CREATE TABLE numbers AS SELECT generate_series(0, 9) n;
        CREATE MATERIALIZED VIEW unfilled AS TABLE numbers WITH NO DATA;
        CREATE VIEW hours AS SELECT extract(hour FROM date '2020-01-01' + n) n FROM numbers;
        CREATE VIEW inverses AS SELECT 1 / n n FROM numbers"""
    )
    query = HANDLED(f"SELECT sum(n) FROM {case}")
    with hub_over({"north": lab}, Options.pg_bin) as hub, hub.session() as session:
        right, got = anew(h.primary, query), outcome_in(session, query)
    promise(got == right, f"plant {right}, hub {got}")
