"""A function can catch the errors that the plant raises too, and none that only a mirror raises."""

from contextlib import closing

import pytest
from files_tools import PAGE, file_of, flip, repairs, settle
from handlers import HANDLER, handled, outcome_in
from kits.page_reads import REFUSED, SETTINGS, TABLE, answer, keep_busy, never_wrong
from plant_tools import PATIENCE
from story import LOSSLESS

from lab import wait_for

pytestmark = pytest.mark.every_version

TOTAL = "SELECT sum(n) FROM t"
OLDER = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"
HOARD = "SELECT length(string_agg(lpad(n::text, 4000), '')) FROM t"
IN_A_WORKER = """SELECT set_config(name, 'on', false) FROM pg_settings
    WHERE name IN ('force_parallel_mode', 'debug_parallel_query')"""
SMALL_MEMORY = {"mirror": {"postgres.reader_memory_mb": 64}}


@pytest.fixture
def plant(start_lab):
    def start(schema=TABLE, **options):
        options = {"buffers_mb": 16, "checksums": False, "diode_args": LOSSLESS, **options}
        return start_lab(
            lambda h: h.primary.sql(f"{HANDLER}; {schema}"),
            primary_settings={**SETTINGS, "autovacuum": "off"},
            **options,
        ).historian

    return start


def anew(database, query, first="SELECT"):
    with closing(database.connect()) as session:
        session.execute(first)
        return outcome_in(session, query)


def test_no_handler_hides_a_conflict_with_a_rebuild(plant):
    folded = f"CREATE FUNCTION folded() RETURNS text IMMUTABLE LANGUAGE sql AS $${handled(TOTAL)}$$"
    h = plant(f"{TABLE}; {folded}")
    (mirror,) = h.mirrors
    plain, planned, seasoned, with_savepoint = sessions = [mirror.connect() for _ in range(4)]
    # Each error that reaches the client clears the server's error callbacks, even in a failed transaction.
    assert outcome_in(seasoned, "BEGIN; SELECT 1 / 0") == "ERROR 22012"
    assert outcome_in(seasoned, "SELECT 1") == "ERROR 25P02"
    seasoned.execute("ROLLBACK")
    for session in sessions:
        session.execute(OLDER)
    h.primary.sql("VACUUM FULL t")
    h.sync()
    assert outcome_in(plain, handled(TOTAL)) == "FATAL 40001"
    assert outcome_in(planned, "EXPLAIN SELECT folded()") == "FATAL 40001"
    assert outcome_in(seasoned, handled(TOTAL)) == "FATAL 40001"
    # A client that has seen the error may go on.
    assert outcome_in(with_savepoint, f"SAVEPOINT s; {TOTAL}") == "ERROR 40001"
    with_savepoint.execute("ROLLBACK TO s")
    assert outcome_in(with_savepoint, handled("SELECT 1 / 0")) == "caught 22012"
    assert outcome_in(with_savepoint, handled(TOTAL)) == "FATAL 40001"


def test_a_handler_catches_the_plants_errors_and_none_of_a_mirrors_limits(plant):
    limits = {"mirror": {**SMALL_MEMORY["mirror"], "postgres.settings.temp_file_limit": "1MB"}}
    h = plant(f"{TABLE}; CREATE UNLOGGED TABLE scratch ()", config=limits)
    (mirror,) = h.mirrors
    h.primary.sql(
        "CREATE FUNCTION fail(code text) RETURNS int PARALLEL SAFE LANGUAGE plpgsql"
        " AS $$BEGIN RAISE 'during recovery' USING ERRCODE = code; END$$"
    )
    h.sync()
    for first in ("SELECT", IN_A_WORKER):
        with mirror.connect() as session:
            session.execute(first)
            for query in (
                "SELECT sum(1 / (n - 9)) FROM t",
                "SELECT 'during recovery %m'::int",
                "SELECT now() AT TIME ZONE 'Mars/Olympus'",
                "TABLE absent",
                *(f"SELECT fail('{code}')" for code in ("40001", "53200", "58030", "XX001")),
            ):
                on_plant = anew(h.primary, handled(query))
                assert on_plant.startswith("caught") and outcome_in(session, handled(query)) == on_plant
        for query, code in {
            HOARD: "53200",
            "SELECT count(*) FROM generate_series(1, 1000000)": "53400",
            "SELECT count(*) FROM scratch": "0A000",
            "CREATE TEMPORARY TABLE mine ()": "25006",
            "SELECT pg_current_wal_lsn()": "55000",
        }.items():
            assert anew(mirror, query, first) == f"ERROR {code}"
            assert anew(mirror, handled(query), first) == f"FATAL {code}"


def test_at_the_memory_limit_a_library_answers_rightly_or_its_reader_fails_alone(plant):
    h = plant(config=SMALL_MEMORY)
    (mirror,) = h.mirrors
    if anew(h.primary, "SELECT xml_is_well_formed('<r/>')") != "t":
        pytest.skip("this PostgreSQL has no XML")
    document = "('<r>' || repeat('<v>' || repeat('1', 193) || '</v>', {0} * 5000) || '</r>')"
    queries = [
        f"SELECT xml_is_well_formed({document})",
        f"SELECT length((xpath('/r', {document}::xml))[1]::text)",
        "SELECT length(xmlelement(name a, xmlattributes(repeat('x', {0} * 1000000) AS b))::text)",
    ]
    with mirror.connect() as bystander:
        for query in queries:
            failures = 0
            for megabytes in (sizes := (1, 4, 7, 8, 9, 10, 11, 12, 14, 17, 20)):
                got = anew(mirror, query.format(megabytes))
                if got in ("ERROR 53200", "FATAL 53200"):
                    failures += 1
                else:
                    assert got == anew(h.primary, query.format(megabytes))
            assert 0 < failures < len(sizes)
        assert outcome_in(bystander, "SELECT 1") == "1"


def test_a_bad_page_is_repaired_though_only_a_handler_reads_it(plant):
    h = plant(mirrors=2)
    settle(h)
    keep_busy(h)
    with never_wrong(h, handled(TOTAL)):
        flip(file_of(h, h.mirrors[0], "t"), 21 * PAGE - 8)
    assert repairs(h.mirrors[0]) == [1]


@pytest.mark.parametrize("restarted", [False, True])
def test_rows_do_not_come_back_with_a_lost_truncation(plant, restarted):
    h = plant()
    (mirror,) = h.mirrors
    settle(h)
    file = file_of(h, mirror, "t")
    before = file.read_bytes()
    h.primary.sql("DELETE FROM t WHERE k > 40000")

    def is_cut():
        h.primary.vacuum("t")
        return h.primary.value("SELECT pg_relation_size('t')") < len(before)

    wait_for(is_cut, "a vacuum to cut the table", PATIENCE)
    h.sync()
    assert answer(mirror, TOTAL) == answer(h.primary, TOTAL) and REFUSED not in mirror.log()
    with never_wrong(h, handled(TOTAL)):
        with file.open("ab") as opened:
            opened.write(before[opened.tell() :])
        if restarted:
            settle(h, harmed=mirror)  # So that replay does not cut the file again.
            mirror.stop()
            mirror.start()
            wait_for(mirror.answers, "the mirror to answer", PATIENCE)
