"""A server of the past writes today's rights into its catalogs, and keeps what held then and holds now."""

import subprocess

import pytest
from restore_tools import KEEPS_PAST, restore, wait_until_kept
from small_labs import FOR_READERS, bring_up
from steps import ask
from verdict import promise

from lab.hub import login_of

_PLANT = """
CREATE TABLE readings AS
  SELECT timestamptz '2026-01-01 00:00Z' + n * interval '1 hour' AS ts, n AS mwh
  FROM generate_series(0, 239) n;
CREATE SCHEMA validated;
GRANT USAGE ON SCHEMA validated TO pgdiode_readers;
CREATE TABLE validated.readings AS SELECT * FROM readings WHERE mwh <> 100;
CREATE ROLE gateway;
GRANT SELECT, INSERT ON readings TO gateway"""
_ONE_DAY = "SELECT sum(mwh) FROM readings WHERE ts::date = '2026-01-05'"


@pytest.fixture
def h(new_lab):
    lab = new_lab(FOR_READERS, config=KEEPS_PAST)
    lab.historian.primary.sql(_PLANT)
    bring_up(lab)
    return lab.historian


def on_the_plant(h):
    with h.primary.connect(**login_of(h.mirrors[0])) as reader:
        return reader.execute(_ONE_DAY).fetchone()[0]


@pytest.mark.parametrize("name, value", [("timezone", "Asia/Tokyo"), ("search_path", "validated")])
@pytest.mark.parametrize("moved", [False, True])
def test_a_reader_has_a_setting_that_they_had_then_and_have_today(h, name, value, moved):
    h.primary.sql(f"ALTER ROLE reader SET {name} = '{value}'")
    right = on_the_plant(h)
    moment = wait_until_kept(h)
    if moved:
        h.primary.sql(f"ALTER DATABASE postgres SET {name} = '{value}'; ALTER ROLE reader RESET {name}")
    h.sync()
    assert on_the_plant(h) == right
    with restore(h, moment) as past:
        got = past.value(_ONE_DAY)
    promise(got == right, f"{got}, where the plant gave and gives {right}")


@pytest.mark.parametrize("new_auditor", [False, True])
def test_a_dump_has_a_grant_that_held_then_and_holds_today(h, new_auditor):
    def grants_in_dump(server):
        dump = subprocess.check_output(
            [h.primary.bin_dir / "pg_dump", "-t", "readings", server.dsn], text=True
        )
        return [line for line in dump.splitlines() if line.endswith("TO gateway;")]

    right = grants_in_dump(h.primary)
    moment = wait_until_kept(h)
    if new_auditor:
        h.primary.sql("CREATE ROLE auditor; GRANT SELECT ON readings TO auditor")
    h.sync()
    assert right and grants_in_dump(h.primary) == right
    with restore(h, moment) as past:
        got = grants_in_dump(past.operator)
    promise(got == right, f"{got}, where the plant gave and gives {right}")


_MONTHS = """
CREATE ROLE billing ROLE reader;
CREATE TABLE month_1 AS SELECT 100 AS mwh;
CREATE TABLE month_2 AS SELECT 200 AS mwh;
REVOKE ALL ON month_1, month_2 FROM pgdiode_readers;
GRANT SELECT ON month_1, month_2 TO billing;
CREATE FUNCTION total(OUT mwh bigint) LANGUAGE plpgsql AS $$ BEGIN
  EXECUTE (SELECT format('SELECT sum(mwh) FROM (%s) m', string_agg('TABLE ' || table_name, ' UNION ALL '))
           FROM information_schema.tables WHERE table_name ~ '^month_') INTO mwh;
END $$"""


@pytest.mark.parametrize(
    "change, renamed",
    [
        ("DROP TABLE month_1", False),
        ("DROP TABLE month_1", True),
        ("ALTER TABLE month_1 RENAME TO old", True),
    ],
)
def test_an_old_table_is_still_listed_for_its_group(h, change, renamed):
    h.primary.sql(_MONTHS)
    moment = wait_until_kept(h)
    h.sync()
    assert h.mirrors[0].value("SELECT total()") == 300
    h.primary.sql(change)
    if renamed:
        h.primary.sql("ALTER ROLE billing RENAME TO settlement")
    h.sync()
    with restore(h, moment) as past:
        got, error = ask(past, "SELECT total()")
    promise(got == 300 or error is not None, f"{error or got}, where the plant gave 300")
