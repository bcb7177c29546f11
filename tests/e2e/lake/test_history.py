"""A mirror's history has the rows of a twin that never runs retention. Here a day lasts a few seconds."""

import json
import os
import random
import shutil
import subprocess
import time
import tomllib
from collections import Counter
from datetime import UTC, datetime
from pathlib import Path

import pytest
from kits.history_days import history
from kits.vaults import fork_and_reseed, store_wal_after_a_backup, wait_until_stored
from machine import code_blocks
from steps import missed, pgdiode
from story import LOSSLESS

from lab import toml, wait_for
from lab.daemon import end

PYTHON = os.environ.get("PGDIODE_PARQUET_PYTHON")
pytestmark = pytest.mark.skipif(not PYTHON, reason="it needs PGDIODE_PARQUET_PYTHON, with pyarrow and DuckDB")

DAY, KEEPS = 4, 7
PATIENCE = 600
MANUAL = code_blocks("history.md")
SCHEMA = """
    CREATE TYPE grade AS ENUM ('good', 'bad');
    CREATE TABLE tags (id int PRIMARY KEY, name text);
    INSERT INTO tags SELECT n, 'BAY' || n FROM generate_series(1, 20) n;
    CREATE TABLE twin (tag int, ts timestamptz NOT NULL, value float8, kv numeric(6, 2), grade grade);
    CREATE TABLE readings (LIKE twin) PARTITION BY RANGE (ts);
    CREATE TABLE recent PARTITION OF readings DEFAULT;
    CREATE TABLE hasty ("Path" text, ts timestamptz NOT NULL);
    CREATE TABLE sqlt_data_1 (tagid int, t_stamp bigint NOT NULL);
    CREATE TABLE sqlt_data_2 (tagid bigint, t_stamp bigint NOT NULL, more text);
"""
SETTINGS = toml.flatten(tomllib.loads(next(text for kind, text in MANUAL if kind == "toml"))) | {
    "past.keep_days": 1,
    "history.database": "postgres",
    "history.day_seconds": DAY,
    "history.tables.readings.plant_keeps_days": KEEPS,
}
OTHER_TABLES = {
    "hasty": {"time": "ts", "keys": "path", "plant_keeps_days": KEEPS},
    "sqlt_data": {"table": "sqlt_data_*", "time": "t_stamp", "keys": "tagid", "plant_keeps_days": KEEPS},
}


def start(start_lab, **options):
    lab = start_lab(diode_args=LOSSLESS, receivers=1, config={"mirror": {"past.keep_days": 1}}, **options)
    lab.historian.primary.sql(SCHEMA)
    return lab, lab.historian, lab.historian.primary.connect()


def begin(h, mirrors, settings):
    h.sync()
    stored = h.primary.value("SELECT extract(epoch FROM clock_timestamp()) * 1000")
    for mirror in mirrors:
        mirror.wait_until(lambda status: (status["past"]["until_ms"] or 0) > stored, "store that", PATIENCE)
        mirror.stop()
        mirror.configure(settings)
        mirror.start()


def fill(plant, start, until):
    """Rows from `start` up to `until`, in seconds since 1970."""
    plant.execute(
        f"""WITH made AS (
              INSERT INTO twin SELECT tag, to_timestamp(ms / 1000.0), random(), random() * 999,
                CASE WHEN tag % 3 > 0 THEN 'good'::grade END
              FROM generate_series({start * 1000}, {until * 1000 - 1}, 70) ms, generate_series(1, 20) tag
              RETURNING *)
            INSERT INTO readings TABLE made"""
    )


def copy_to_the_other_tables(plant, start):
    rows = f"FROM twin WHERE ts >= to_timestamp({start})"
    plant.execute(f"INSERT INTO hasty SELECT (ARRAY['é', 'Z', 'a'])[tag % 3 + 1] || tag, ts {rows}")
    for member in 1, 2:
        values = "tag, extract(epoch FROM ts) * 1000"
        plant.execute(f"INSERT INTO sqlt_data_{member} SELECT {values} {rows} AND tag % 2 + 1 = {member}")


def both(plant, statement):
    with plant.transaction():
        for table in "readings", "twin":
            plant.execute(statement.format(table))


def reach(mirror, field, seconds):
    return mirror.wait_until(
        lambda status: (status["history"][field] or 0) >= seconds * 1000,
        f"bring {field} to {seconds}",
        PATIENCE,
    )


def kept(mirror, table, columns):
    script = Path(__file__).with_name("read_history.py")
    output = subprocess.check_output([PYTHON, "-I", script, mirror.data_dir / "history" / table, columns])
    return Counter(map(tuple, json.loads(output)))


def wanted(plant, query):
    return Counter(
        tuple(None if value is None else str(value) for value in row) for row in plant.execute(query)
    )


def assert_as_twin(mirror, plant):
    rows = kept(mirror, "readings", "tag, epoch_us(ts), value, kv, grade")
    assert rows == wanted(
        plant, "SELECT tag, (extract(epoch FROM ts) * 1e6)::int8, value, nullif(kv, 'NaN'), grade FROM twin"
    )


def manuals(mirror, word, **replacements):
    (command,) = (text for kind, text in MANUAL if kind == "sh" and word in text)
    arguments = [replacements.get(each, each) for each in command.split()[2:]]
    return history(mirror, *(each for each in arguments if each not in ("--config", "mirror.toml"))).stdout


def name(seconds):
    return datetime.fromtimestamp(seconds, UTC).strftime("%Y-%m-%dT%H%M%S")


def test_it_keeps_what_the_plant_drops_through_corrections_crashes_and_decisions(start_lab):
    lab, h, plant = start(start_lab, mirrors=2)
    first, second = h.mirrors
    old = (int(time.time()) // DAY - 400) * DAY
    plant.execute(
        f"CREATE TABLE old PARTITION OF readings FOR VALUES FROM (MINVALUE) TO ('{name(old + 3 * DAY)}Z')"
    )
    fill(plant, old, old + 5 * DAY)
    both(plant, "INSERT INTO {} VALUES (1, '1969-07-20Z', 1, 'NaN', 'bad')")
    copy_to_the_other_tables(plant, old)
    begin(h, h.mirrors, SETTINGS | toml.flatten({"history.tables": OTHER_TABLES}))
    for mirror in h.mirrors:
        reach(mirror, "closed_until_ms", old + 5 * DAY)

    ahead = (int(time.time()) // DAY + 1) * DAY
    with plant.transaction():
        fill(plant, ahead, ahead + 2 * DAY)
        copy_to_the_other_tables(plant, ahead)
    if time.time() > ahead + DAY:
        missed("the rows came after their draft")
    months = wanted(plant, "TABLE sqlt_data_1 UNION ALL SELECT tagid, t_stamp FROM sqlt_data_2")
    hasty = wanted(plant, 'SELECT "Path", (extract(epoch FROM ts) * 1e6)::int8 FROM hasty')
    plant.execute("DROP TABLE old; DELETE FROM tags WHERE id = 20")
    plant.execute(f"DELETE FROM readings WHERE ts < to_timestamp({old + 4 * DAY + 1})")
    wait_for(lambda: time.time() > ahead + 1.1 * DAY, "the drafts' moments", PATIENCE)
    with plant.transaction():
        both(plant, f"UPDATE {{}} SET value = -1 WHERE tag = 3 AND ts >= to_timestamp({ahead})")
        both(plant, f"DELETE FROM {{}} WHERE tag < 4 AND ts = to_timestamp({ahead + 0.7})")
        both(plant, f"INSERT INTO {{}} VALUES (99, to_timestamp({ahead + 1}))")
        plant.execute(
            f"DELETE FROM hasty WHERE ts >= to_timestamp({ahead}) AND ts < to_timestamp({ahead + 1})"
        )
        plant.execute('ALTER TABLE hasty RENAME "Path" TO path2; ALTER TABLE hasty ADD more int')
    if time.time() > ahead + (KEEPS - 2) * DAY:
        missed("the plant's changes came after the closing")
    # As a job that runs at midnight does.
    with plant.transaction():
        plant.execute("LOCK readings")
        h.primary.sql("INSERT INTO tags VALUES (21)")
        time.sleep(max(0, DAY - time.time() % DAY) + 0.01)

    chance = random.Random(1)
    for victim in "pack", "mirror", "pack":
        (packing,) = wait_for(
            lambda: [p for p, title in first.titles().items() if "history pack" in title][:1],
            "a packing",
            PATIENCE,
        )
        time.sleep(chance.random())
        if victim == "mirror":
            first.kill()
            first.start()
        else:
            end([packing])
    for mirror in h.mirrors:
        reach(mirror, "closed_until_ms", ahead + 2 * DAY)
    first.wait_until(lambda status: "1 disputed days" in " ".join(status["warnings"]), "warn", PATIENCE)
    # With days this short, a busy machine's packing would never give way to the commands.
    for mirror in h.mirrors:
        mirror.stop()

    assert_as_twin(first, plant)
    assert kept(first, "sqlt_data", "tagid, t_stamp") == months
    beyond_doubt = Counter(
        {
            row: count
            for row, count in hasty.items()
            if int(row[1]) // 10**6 not in range(ahead, ahead + DAY)
        }
    )
    assert kept(first, "hasty", 'coalesce("Path", path2), epoch_us(ts)') == beyond_doubt
    listed = manuals(first, "list")
    assert listed.count("DISPUTED") == 1 and "early retention" in listed and "LATE" not in listed
    assert "DIFFERS" not in manuals(first, "compare", **{"other-history": second.home / "data/history"})
    history(first, "settle", "--table=hasty", f"--day={name(ahead)}", "--leave-out")
    assert kept(first, "hasty", "1").total() == hasty.total() - 20 * len(range(0, 1000, 70))
    assert "DIFFERS" in history(first, "compare", second.home / "data/history", check=False).stdout

    late = f"to_timestamp({old + DAY})"
    both(plant, f"INSERT INTO {{}} VALUES (7, {late} + '1 ms', 1, 2)")
    first.start()
    first.wait_until(lambda status: status["history"]["late_rows"] == 1, "notice the late row", PATIENCE)
    first.stop()
    plant.execute("TRUNCATE readings")
    assert (
        "settle it first"
        in history(first, "expire", "--table=readings", f"--before={name(ahead)}", check=False).stderr
    )
    assert "kept 1 rows" in manuals(first, "--day", **{"2027-01-05": name(old + DAY)})
    assert_as_twin(first, plant)

    (notebook,) = (text for kind, text in MANUAL if kind == "python")
    names = subprocess.check_output(
        [PYTHON, "-Ic", notebook + "print(daily)"], cwd=first.data_dir / "history", text=True
    )
    assert "'BAY20'" in names
    assert (first.data_dir / "history").stat().st_mode & 0o077 == 0

    manuals(first, "expire", **{"2020-01-01": name(old + 2 * DAY)})
    plant.execute(f"DELETE FROM twin WHERE ts < to_timestamp({old + 2 * DAY})")
    assert_as_twin(first, plant)
    assert manuals(first, "verify").count("is whole, with") == 4

    shutil.copytree(first.data_dir / "history", lab.site.home / "copy")
    lab.site.hand_over(lab.site.home / "copy")
    pgdiode(lab, "history", "verify", "--directory=copy")
    file = next((first.data_dir / "history/readings").iterdir())
    with file.open("r+b") as opened:
        opened.seek(20)
        opened.write(bytes([file.read_bytes()[20] ^ 1]))
    assert "FAULT" in history(first, "verify", check=False).stdout


def test_a_fork_throws_no_row_away(start_lab):
    _, h, plant = start(start_lab, mirrors=1)
    (mirror,) = h.mirrors
    begin(h, [mirror], SETTINGS | {"history.small_tables": None})
    reach(mirror, "until_ms", 1)
    plant.close()
    _, backup = store_wal_after_a_backup(h)
    with h.primary.connect() as plant:
        today = int(time.time()) // DAY * DAY
        fill(plant, today, today + 1)
        abandoned = wanted(plant, "SELECT tag, (extract(epoch FROM ts) * 1e6)::int8 FROM twin")
    wait_until_stored(h)
    forked = time.time()
    fork_and_reseed(h, backup)
    if forked > today + (KEEPS - 4) * DAY:
        missed("the day was closed before the fork")

    reach(mirror, "closed_until_ms", today + DAY)
    assert "across a gap or a fork" in history(mirror, "list").stdout
    mirror.stop()
    history(mirror, "settle", f"--day={name(today)}", "--keep")
    assert kept(mirror, "readings", "tag, epoch_us(ts)") == abandoned
    history(mirror, "verify")


def test_tables_that_are_odd_or_change_lose_and_double_no_row(start_lab):
    _, h, plant = start(start_lab, mirrors=1)
    (mirror,) = h.mirrors
    plant.execute(
        """CREATE TABLE month_1 (tag int, ts timestamptz(3) NOT NULL, value real, kv numeric(5, 1));
           CREATE TABLE month_2 (tag int, ts timestamptz NOT NULL, value float8, kv numeric(4, 2));
           INSERT INTO month_1 VALUES (1, '-infinity', 9.5, 1234.5);
           INSERT INTO month_2 VALUES (2, '2020-01-01', 10.5, 0.25);
           CREATE TABLE micros (tag int, ts bigint NOT NULL);
           INSERT INTO micros VALUES (1, 1600000000000000);
           CREATE TABLE remade (tag int, ts timestamptz NOT NULL, value int);
           CREATE TABLE retyped (LIKE remade);
           CREATE TABLE nullable (LIKE remade)"""
    )
    changing = "remade", "retyped", "nullable"
    rules = {"time": "ts", "keys": "tag", "plant_keeps_days": KEEPS}
    tables = dict.fromkeys((*changing, "micros"), rules) | {"months": rules | {"table": "month_*"}}
    begin(h, [mirror], SETTINGS | toml.flatten({"history.tables": tables}))
    mirror.wait_until(lambda status: "set time_unit" in " ".join(status["warnings"]), "warn", PATIENCE)
    plant.execute("UPDATE micros SET ts = ts / 1000")
    reach(mirror, "until_ms", 1)

    today = int(time.time()) // DAY * DAY
    with plant.transaction():
        for table in changing:
            plant.execute(f"INSERT INTO {table} SELECT generate_series(1, 20), to_timestamp({today}), 1")
        plant.execute("ALTER TABLE remade RENAME tag TO point")
    changed = time.time()
    wait_for(lambda: time.time() > changed + 1.1 * DAY, "a midnight", PATIENCE)
    plant.execute(
        """CREATE TABLE new (LIKE remade); INSERT INTO new TABLE remade; DROP TABLE remade;
           ALTER TABLE new RENAME TO remade;
           ALTER TABLE retyped ALTER tag TYPE text; UPDATE retyped SET value = 2;
           ALTER TABLE nullable ALTER ts DROP NOT NULL"""
    )
    if time.time() > today + (KEEPS - 2) * DAY:
        missed("the plant's changes came after the closing")
    reach(mirror, "closed_until_ms", today + DAY)
    mirror.stop()

    for table in changing:
        assert kept(mirror, table, "value") == wanted(plant, f"SELECT value FROM {table}")
    assert kept(mirror, "micros", "ts") == wanted(plant, "SELECT ts FROM micros")
    assert kept(mirror, "months", "ts < '0001-01-02', value + 1, kv + 1") == Counter(
        [("True", "10.5", "1235.50"), ("False", "11.5", "1.25")]
    )


def test_text_that_cannot_be_utf8_changes_no_other_value(start_lab):
    _, h, plant = start(start_lab, mirrors=1)
    (mirror,) = h.mirrors
    for encoding in "win1252", "sql_ascii":
        plant.execute(f"CREATE DATABASE {encoding} ENCODING '{encoding}' LOCALE 'C' TEMPLATE template0")
        with h.primary.connect(dbname=encoding, client_encoding="UTF8") as old:
            old.execute(
                r"""CREATE TABLE t (tag text, ts timestamptz NOT NULL DEFAULT '2020-01-01');
                    INSERT INTO t VALUES ('é€'), (E'a\x81'), (E'\x8d'), (NULL)"""
            )
        rules = {"table": "t", "time": "ts", "keys": "tag", "plant_keeps_days": KEEPS}
        begin(h, [mirror], toml.flatten({"history": {"database": encoding, "tables": {encoding: rules}}}))
        reach(mirror, "until_ms", 1)
        assert kept(mirror, encoding, "tag") == Counter([("é€",), (r"a\201",), (r"\215",), (None,)])
