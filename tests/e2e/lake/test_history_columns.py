"""A kept day's values mean what their column means today, or they fail until an operator has decided."""

import re
import subprocess
from pathlib import Path

import psycopg
import pytest
from kits.history_columns import KEEPS, PYTHON, Cases
from kits.history_days import PATIENCE, history, keeper_held
from kits.vaults import fork
from story import commit, wait_for_cause

from checks.unit_tests import servers
from lab import plant
from lab.disk import Snapshot
from lab.hub import Hub, major_of

pytestmark = pytest.mark.skipif(not PYTHON, reason="it needs PGDIODE_PARQUET_PYTHON, with DuckDB and pandas")

# The plant's change, and the decision on each column that it puts in doubt.
CHANGES = {
    "units": (
        "ALTER TABLE r ALTER value TYPE float8 USING value * 8, ALTER amount TYPE numeric USING amount * 10",
        {"value": "old * 8", "amount": "old * 10"},
    ),
    "silent_tag": (
        "ALTER TABLE r ALTER amount TYPE numeric USING CASE amount WHEN 106.5 THEN 1 ELSE amount END",
        {"amount": "CASE old WHEN 106.5 THEN 1 ELSE old END"},
    ),
    "filled": ("ALTER TABLE r ADD quality int DEFAULT 0; UPDATE r SET quality = 192", {"quality": "192"}),
    "filled_early": ("ALTER TABLE r ADD bay int; UPDATE r SET bay = 1 WHERE tag = 5", {"bay": None}),
    "label": (
        "ALTER TYPE state RENAME VALUE 'open' TO 'tripped'; ALTER TYPE state ADD VALUE 'open'",
        {"breaker": "replace(old, 'open', 'tripped')", "states": "replace(old, 'open', 'tripped')"},
    ),
    "fields": (
        "ALTER TYPE band DROP ATTRIBUTE low, ADD ATTRIBUTE trip int",
        {"limits": "'(' || rtrim(split_part(old, ',', 2), ')') || ',)'"},
    ),
    "harmless": (
        """ALTER TYPE state ADD VALUE 'stuck' BEFORE 'open'; ALTER TYPE band RENAME ATTRIBUTE low TO least;
           ALTER TABLE r ADD note text, ALTER value TYPE float8, ALTER kv TYPE int8;
           ALTER TABLE r RENAME raw TO counts""",
        {},
    ),
    "defaults": (
        "ALTER TABLE r ADD unit text DEFAULT 'kV', ADD doc json DEFAULT '{}', ADD curve int[] DEFAULT '{1}'",
        {},
    ),
    # A rewrite takes a new column's default out of the catalog.
    "lost_default": ("ALTER TABLE r ADD unit text DEFAULT 'kV', ALTER value TYPE float8", {"unit": "'kV'"}),
}
FORMULA = {"formula": ("ALTER TABLE r ALTER kv SET EXPRESSION AS (raw * 4)", {"kv": "old * 2"})}


@pytest.mark.every_version
@pytest.mark.parametrize("pg_bin", servers())
def test_a_column_with_another_meaning_fails_until_it_is_settled(create_lab, pg_bin):
    changes = CHANGES | (FORMULA if major_of(pg_bin) >= 17 else {})
    cases = Cases(create_lab, changes, "VIRTUAL" if major_of(pg_bin) >= 18 else "STORED", pg_bin=pg_bin)
    cases.start()
    cases.next_day()
    oldest = cases.days.date(-KEEPS)
    for case, (change, _) in changes.items():
        cases.both(case, change)
    doubted = {case: set(decisions) for case, (_, decisions) in changes.items() if decisions}
    assert cases.refused() == doubted
    cases.pack_now()
    assert cases.refused() == doubted
    # A file that lacks the new column has nothing wrong in it.
    hidden = {case for case, days in cases.visible_days().items() if oldest not in days}
    assert hidden == {"units", "silent_tag", "label", "fields"} | (changes.keys() & FORMULA)

    for case, (_, decisions) in changes.items():
        for column, using in decisions.items():
            if using:
                history(cases.mirror, "settle", f"--table={case}", f"--column={column}", f"--using={using}")
    assert cases.refused() == {"filled_early": {"bay"}}
    assert oldest not in cases.visible_days()["units"]
    cases.next_day()
    assert all(oldest in days for days in cases.visible_days().values())
    history(cases.mirror, "verify")
    notebook = """import pandas
print(pandas.read_parquet("harmless").value.dtype, pandas.read_parquet("defaults").unit.dropna().max())"""
    assert (
        subprocess.check_output([PYTHON, "-Ic", notebook], cwd=cases.directory, text=True) == "float64 kV\n"
    )


def test_no_number_or_position_counts_beyond_a_fork(create_lab, cleanup):
    cases = Cases(create_lab, ["other", "redone", "same"])
    cases.start()
    h, mirror, days = cases.h, cases.mirror, cases.days
    cases.next_day()
    check_a_snapshot_from_before_a_closing(cases)
    check_the_hubs_setting(
        cases, cleanup.enter_context(Hub.over(cases.lab.site, {"north": h}, cases.lab.options.pg_bin))
    )

    # Two migrations are undone by a restore, and others take their attnums, transactions and files.
    def migrate(column, factor):
        cases.both("redone", f"ALTER TABLE r ALTER value TYPE float4 USING value * {factor}")
        cases.both("other", f"ALTER TABLE r ADD {column}")

    h.primary.stop()
    backup = Snapshot(h.primary)
    plant.start(h.primary)
    migrate("scale int DEFAULT 1000", 1)
    cases.pack_now()
    total = f"SELECT count(*), sum(raw) FROM same.r WHERE ts >= {days.time(days.today - KEEPS + 1)}"
    with cases.session() as session:
        before = session.execute(total).fetchall()
    fork(h, backup)
    migrate("operator_id int", 2)
    wait_for_cause(mirror, "halted", "fork", PATIENCE)
    # The halted mirror's vault goes on with the new history, and closes a day of it.
    cases.both("same", f"INSERT INTO r (tag, ts, raw) VALUES (9, {days.time(days.today - 3.9)}, 500)")
    cases.next_day()
    with mirror.connect(options="-cpgdiode.history=on") as session:
        assert session.execute(total).fetchall() == before
    mirror.run("reseed")
    mirror.wait_for_state("live", timeout=PATIENCE)
    doubted = {"other": {"operator_id"}, "redone": {"value"}}
    assert cases.refused() == doubted

    # pg_dump closes up the dropped column, and the new cluster gives the same OIDs again.
    history(mirror, "settle", "--table=other", "--column=operator_id", "--keep")
    history(mirror, "settle", "--table=redone", "--column=value", "--using=old * 2")
    schemas = [f"--schema={case}*" for case in cases.names]
    dump = subprocess.check_output([h.primary.bin_dir / "pg_dump", *schemas, h.primary.dsn])
    h.sender.stop()
    h.primary.stop()
    h.primary.wipe()
    h.primary.create()
    subprocess.run([h.primary.bin_dir / "psql", "-Xqo/dev/null", h.primary.dsn], input=dump, check=True)
    h.sender.start()
    commit(h, 500)
    with keeper_held(mirror):
        wait_for_cause(mirror, "halted", "fork", PATIENCE)
        mirror.run("reseed")
        mirror.wait_for_state("live", timeout=PATIENCE)
        assert cases.refused() == {}
    cases.next_day()
    assert cases.refused() == {}
    assert all(days.date(-KEEPS) in visible for visible in cases.visible_days().values())
    check_the_manuals_backup(cases)


def check_a_snapshot_from_before_a_closing(cases):
    total = "SELECT count(*), sum(raw) FROM same.r"
    with cases.session() as session:
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        before = session.execute(total).fetchall()
        closed_next = cases.days.time(cases.days.today - 3.9)
        cases.both("same", f"INSERT INTO r (tag, ts, raw) VALUES (8, {closed_next}, 1000)")
        cases.days.pass_a_day()
        cases.days.pack(cases.mirror)
        cases.h.sync(PATIENCE)
        assert session.execute(total).fetchall() == before
    assert cases.refused() == {}


def check_the_hubs_setting(cases, hub):
    count = "SELECT count(*) FROM same.r"
    cases.h.primary.sql("ALTER ROLE reader SET pgdiode.history = on")
    cases.h.sync(PATIENCE)
    with hub.session() as session:
        session.execute("SET pgdiode.allow_stale = on; SET pgdiode.history = off")
        assert session.execute(count).fetchone()[0] == cases.h.primary.value(count)
        session.execute(f"BEGIN; SET pgdiode.history = on; DECLARE years CURSOR FOR {count}")
        session.execute("SET pgdiode.history = off")
        assert session.execute("FETCH years").fetchone()[0] == cases.h.primary.value(
            "SELECT count(*) FROM same_twin.r"
        )
    cases.h.primary.sql("ALTER ROLE reader RESET pgdiode.history")


def check_the_manuals_backup(cases):
    """It follows a name that goes, and keeps the records even if their disk is not mounted."""
    command = re.search(r"`(rsync [^`]*)`", (Path(__file__).parents[3] / "docs/history.md").read_text())[
        1
    ].split()
    backup, empty = cases.lab.site.home / "backup", cases.lab.site.home / "empty"
    empty.mkdir()
    subprocess.run([*command, f"{cases.directory}/", backup], check=True)
    records = set(backup.glob("_records/**/*"))
    subprocess.run([*command, f"{empty}/", backup], check=True)
    assert not list(backup.glob("same/*")) and set(backup.glob("_records/**/*")) == records
    # The packing's server has pages of all tables, so it must lie elsewhere.
    assert {path.name for path in cases.directory.glob("_records/_*")} == {"_lock"}


def test_no_query_fails_for_a_backslash_or_for_a_day_that_its_conditions_leave_out(create_lab):
    cases = Cases(create_lab, [])
    at = cases.days.time
    cases.h.primary.sql("CREATE DATABASE win ENCODING 'WIN1252' LOCALE 'C' TEMPLATE template0")
    with cases.h.primary.connect(dbname="win", options="-ctimezone=Europe/London") as plant:
        times = {
            "zoned": "ts",
            "locals": "ts AT TIME ZONE 'UTC'",
            "millis": "(extract(epoch FROM ts) * 1000)::int8",
        }
        for case, time in times.items():
            plant.execute(
                rf"""CREATE SCHEMA {case}; CREATE TABLE {case}.r AS SELECT 1 tag, {time} ts, 'D:\2027' file
                    FROM generate_series({at(-KEEPS)}, {at(0)}, '6 h') ts;
                    GRANT USAGE ON SCHEMA {case} TO reader;
                    GRANT SELECT ON {case}.r TO reader; GRANT CONNECT ON DATABASE win TO reader"""
            )
        cases.names = list(times)
        cases.start("win")
        history(cases.mirror, "expire", f"--before={cases.days.date(-6)}")
        cases.h.sync(PATIENCE)
        epoch = f"extract(epoch FROM {at(-6)}) * 1000"
        with cases.mirror.connect(
            dbname="win", options="-cpgdiode.history=on -ctimezone=Europe/London"
        ) as reader:
            for rows in (
                f"zoned.r WHERE ts BETWEEN {at(-6)} AND {at(-5.5)} "
                f"OR tag = 1 AND (ts = {at(-5)} OR ts > {at(0)})",
                f"locals.r WHERE ts >= {at(-5.8)}",
                f"millis.r WHERE ts >= {epoch}",
                f"millis.r WHERE ts > {epoch} - 0.5 AND ts < {epoch} + 0.5",
                f"millis.r WHERE ts >= ({epoch})::float8 AND tag < 'NaN'::numeric AND tag > -1e30",
            ):
                query = f"SELECT count(*), max(file) FROM {rows}"
                assert reader.execute(query).fetchall() == plant.execute(query).fetchall(), query
            for rows in f"zoned.r WHERE ts > {at(-5)} OR tag = 1", f"millis.r WHERE ts > {epoch} - 1.5":
                with pytest.raises(psycopg.Error, match="has been expired"):
                    reader.execute(f"SELECT FROM {rows}")


def test_values_come_back_exactly_or_fail_and_other_programs_get_numbers(create_lab):
    cases = Cases(create_lab, ["odd"])
    columns = {
        "price money": "-1234.75",
        "wide numeric(30, 4)": "-12345678901234567890.0625",
        "round numeric(8, 4)": "CASE tag WHEN 1 THEN 'NaN' ELSE 10.625 END",
        "until date": "CASE tag WHEN 1 THEN date 'infinity' ELSE '2030-06-01' END",
        "since timestamp": "CASE tag WHEN 1 THEN timestamp '-infinity' ELSE '2030-06-01' END",
        "never timestamp": "'294276-12-31 23:59:59'",
    }
    for column, value in columns.items():
        cases.both("odd", f"ALTER TABLE r ADD {column}; UPDATE r SET {column.split()[0]} = {value}")
    cases.start()
    assert cases.refused() == {"odd": {"never"}}
    with cases.session() as session, pytest.raises(psycopg.Error, match="after the year 294246"):
        session.execute("SELECT FROM odd.r WHERE never < '294276-12-31 23:59:59.5'")
    notebook = """import duckdb, pyarrow.parquet
assert pyarrow.parquet.read_table("odd").to_pylist()
print(*duckdb.sql('''SELECT max(amount), min(amount_exact), min(price), min(wide), max(round), max(until),
  min(since) FROM "odd/*.parquet"''').fetchone())"""
    shown = subprocess.check_output([PYTHON, "-Ic", notebook], cwd=cases.directory, text=True)
    assert shown.split() == (
        "106.5 100.5 -1234.75 -12345678901234567890.0625 10.6250 9999-12-31 0001-01-01 00:00:00".split()
    )


@pytest.mark.parametrize(
    ("kind", "pg_bin"),
    [("pattern", servers()[0])]
    + [("hypertable", each) for each in servers() if plant.has_extension(each, "timescaledb")],
)
def test_the_files_of_a_table_that_sql_cannot_read_follow_its_columns_too(create_lab, pg_bin, kind):
    changes = {case: CHANGES[case] for case in ("units", "label", "fields")} | {
        "updated": ("UPDATE r SET amount = amount * 10", {"amount": "old * 10"}),
        "late_tag": (
            "ALTER TABLE r ALTER value TYPE float8 USING CASE tag WHEN 6 THEN -value ELSE value END",
            {"value": "old"},
        ),
        "unused_label": (
            "ALTER TYPE state RENAME VALUE 'stuck' TO 'jammed'",
            {"breaker": "old", "states": "old"},
        ),
        "harmless": ("ALTER TABLE r ALTER value TYPE float8, ALTER tag TYPE int8, ADD note text", {}),
    }
    settings = {"shared_preload_libraries": "timescaledb"} if kind == "hypertable" else {}
    cases = Cases(create_lab, changes, pg_bin=pg_bin, primary_settings=settings)
    if kind == "hypertable":
        cases.h.primary.sql("CREATE EXTENSION timescaledb")
    for case in changes:
        cases.both(case, f"INSERT INTO r (tag, ts, value) VALUES (6, {cases.days.time(-4.5)}, 1)")
        cases.both(case, "ALTER TYPE state ADD VALUE 'stuck'")
        cases.h.primary.sql(
            f"SELECT create_hypertable('{case}.r', by_range('ts', interval '1 day'), migrate_data => true)"
            if kind == "hypertable"
            else f"CREATE TABLE {case}.r_2 (ts timestamptz, value float4, tag int)"
        )
    cases.start(table="r" if kind == "hypertable" else "r*")
    cases.next_day()
    for case, (change, _) in changes.items():
        cases.both(case, change)
    if kind == "pattern":  # Its columns then have other numbers.
        cases.h.primary.sql("ALTER TABLE units.r RENAME TO r_3")
    cases.pack_now()
    oldest = cases.days.date(-KEEPS)
    assert {case for case, days in cases.visible_days().items() if oldest in days} == {"harmless"}

    for case, (_, decisions) in changes.items():
        for column, using in decisions.items():
            history(cases.mirror, "settle", f"--table={case}", f"--column={column}", f"--using={using}")
    said = history(cases.mirror, "pack", "--now").stderr
    assert all(oldest in days for days in cases.visible_days().values()), said
    assert "settle" not in history(cases.mirror, "list").stdout
    history(cases.mirror, "verify")
