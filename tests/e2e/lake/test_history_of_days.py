"""A kept day has the rows that the plant last had for it before its retention, or its queries fail."""

import hashlib
import json
import random
import re
import signal

import psycopg
import pytest
from kits.history_days import PATIENCE, Calendar, history, keeper_held
from kits.vaults import fork_and_reseed
from story import LOSSLESS

from checks.unit_tests import servers
from lab import plant, toml, wait_for
from lab.disk import Snapshot
from lab.hub import major_of
from lab.waiting import LabError

KEEPS = 7
RULE = {"time": "ts", "keys": "tag", "plant_keeps_days": KEEPS}
COLUMNS = "(tag int, ts timestamptz, value float8)"
REFUSED = "refused"


class Plant:
    """Each table has a twin that never runs retention."""

    def __init__(self, create_lab, mirrors=1, **options):
        config = {"mirror": {"past.keep_days": 1000, "hub.roles": ["reader"]}}
        self.lab = create_lab(diode_args=LOSSLESS, receivers=1, mirrors=mirrors, config=config, **options)
        self.h = self.lab.historian
        self.mirror = self.h.mirrors[0]
        self.days = Calendar(self.h)
        self.at = self.days.time
        self.database = "postgres"

    def sql(self, statements):
        with self.h.primary.connect(dbname=self.database) as session:
            session.execute(statements)

    def both(self, statements):
        self.sql(f"{statements}; SET search_path = twin; {statements}")

    def write(self, table, first, last=None, step="3 h"):
        end = self.at((first if last is None else last) + 1)
        self.both(
            f"""INSERT INTO {table} (tag, ts, value) SELECT tag, ts, tag + extract(hour FROM ts)
                FROM generate_series({self.at(first)}, {end} - interval '1 s', '{step}') ts,
                  generate_series(1, 10) tag ORDER BY ts"""
        )

    def start(self, tables):
        self.lab.start()
        self.lab.wait_until_ready()
        self.keep(self.mirror, tables)

    def keep(self, mirror, tables):
        self.days.store(mirror)
        mirror.stop()
        mirror.configure(toml.flatten({"history": {"database": self.database, "tables": tables}}))
        mirror.start()
        self.days.pack(mirror)
        wait_for(mirror.answers, "the mirror to open", PATIENCE)

    def midnight(self):
        self.days.pass_a_day()
        self.days.pack(self.mirror)

    def ask(self, query, mirror=None):
        with (mirror or self.mirror).connect(dbname=self.database, options="-cpgdiode.history=on") as session:
            try:
                return sorted(session.execute(query).fetchall(), key=str)
            except psycopg.errors.ObjectNotInPrerequisiteState as error:
                self.refusal = str(error)
                return REFUSED

    def twins(self, query):
        with self.h.primary.connect(dbname=self.database, options="-csearch_path=twin") as session:
            return sorted(session.execute(query).fetchall(), key=str)

    def equals(self, query):
        self.h.sync(PATIENCE)
        self.refusal = ""
        assert self.ask(query) == self.twins(query), f"{query}: {self.refusal} {self.listed()}"

    def refuses(self, query, words):
        self.h.sync(PATIENCE)
        assert self.ask(query) == REFUSED and re.search(words, self.refusal), query

    def on_day(self, day):
        return f"ts >= {self.at(day)} AND ts < {self.at(day + 1)}"

    def listed(self):
        return history(self.mirror, "list").stdout

    def rows_read(self, table):
        """By the last step."""
        logbook = (self.mirror.data_dir / "logbook").read_text()
        return int(re.findall(rf"{table} read (\d+) rows", logbook)[-1])


@pytest.mark.every_version
@pytest.mark.parametrize("pg_bin", servers())
def test_changes_at_any_age_are_right_or_refused_and_need_no_decision(create_lab, pg_bin):
    """The plant keeps twice as long as it has promised. A day fills several ranges of pages."""
    chance = random.Random(major_of(pg_bin))
    p = Plant(create_lab, pg_bin=pg_bin)
    p.sql("CREATE SCHEMA twin")
    p.both(f"CREATE TABLE whole {COLUMNS}; CREATE TABLE parted {COLUMNS} PARTITION BY RANGE (ts)")
    p.both("CREATE TABLE rest PARTITION OF parted DEFAULT; ALTER TABLE whole SET (fillfactor = 10)")
    tables = "whole", "parted"

    def write(day):
        bounds = f"FROM ({p.at(day)}) TO ({p.at(day + 1)})"
        p.both(f"CREATE TABLE day_{day + 99} PARTITION OF parted FOR VALUES {bounds}")
        for table in tables:
            p.write(table, day, step="10 min")

    def check(day, tag):
        p.h.sync(PATIENCE)
        for table in tables:
            for condition in "true", f"tag = {tag}", p.on_day(day), f"tag = {tag} AND {p.on_day(day)}":
                for query in "count(*)", "sum(value), count(ts)":
                    query = f"SELECT {query} FROM {table} WHERE {condition}"
                    assert p.ask(query) in (REFUSED, p.twins(query)), query

    for day in range(-2 * KEEPS, 1):
        write(day)
    p.both("INSERT INTO whole VALUES (1, NULL, 1000); INSERT INTO parted VALUES (1, NULL, 1000)")
    p.start(dict.fromkeys(tables, RULE))
    p.midnight()
    assert [p.rows_read(table) for table in tables] == [1440, 1440], "more than the day that closes"

    changes = [
        "UPDATE {table} SET value = -1 WHERE tag = {tag} AND ts = {time}",
        "DELETE FROM {table} WHERE tag = {tag} AND ts = {time}",
        "INSERT INTO {table} VALUES ({tag}, {time} + '1 s', 5)",
        "UPDATE {table} SET value = value + 1 WHERE {day}",
        "UPDATE {table} SET ts = ts + '1 day 1 s' WHERE tag = {tag} AND ts = {time}",
        "UPDATE {table} SET value = value * 2 WHERE ts IS NULL",
    ]
    # No removal recurs at one age.
    ages = chance.sample(range(KEEPS - 2, 2 * KEEPS - 1), len(changes))
    for number, (change, age) in enumerate(zip(chance.sample(changes, len(changes)), ages)):
        today = p.days.today
        write(today)
        oldest = today - 2 * KEEPS
        p.sql(f"DELETE FROM whole WHERE ts < {p.at(oldest + 0.3)}; DROP TABLE day_{oldest + 98}")
        for table in tables:
            p.equals(f"SELECT count(*), sum(value) FROM {table}")
        if "DELETE" in change or "SET ts" in change:
            age = KEEPS - 2 - (number == 1)  # In a day that the plant may drop, it needs a decision.
        day, tag = today - age, chance.randint(1, 10)
        time = p.at(day + chance.choice([0, 0.5]))
        statements = ";".join(change.format(table=t, tag=tag, time=time, day=p.on_day(day)) for t in tables)
        if number == 1:
            with p.h.primary.connect() as session, session.transaction():
                session.execute(f"{statements}; SET search_path = twin; {statements}")
                p.midnight()
            write(today + 1)
            p.sql(f"DROP TABLE day_{oldest + 99}")
        else:
            p.both(statements)
        for upkeep in chance.sample(["VACUUM", "VACUUM FULL", "ANALYZE"], 1):
            p.sql(f"{upkeep} whole, parted")
        if number == 3:
            p.h.sync(PATIENCE)
            p.mirror.stop()
            p.mirror.start()
            wait_for(p.mirror.answers, "the mirror to open", PATIENCE)
        check(day, tag)
        p.equals(f"SELECT count(*), sum(value) FROM whole WHERE {p.on_day(today - 2 * KEEPS + 1)}")
        p.midnight()
        for table in tables:
            p.equals(f"TABLE {table}")
    assert "settle" not in p.listed()
    history(p.mirror, "verify")


def test_no_row_is_lost_unseen(create_lab):
    p = Plant(create_lab)
    p.sql("CREATE SCHEMA twin")
    tables = "outage", "ahead", "hasty", "scaled", "filled", "redone", "retyped"
    for table in tables:
        p.both(f"CREATE TABLE {table} {COLUMNS}")
        p.write(table, -KEEPS, -4)
        p.write(table, -2 if table == "outage" else -3, 0)
    p.start(dict.fromkeys(tables, RULE))

    p.both("ALTER TABLE filled ADD quality int DEFAULT 0, ADD unused text DEFAULT 'none'")
    p.sql(f"DELETE FROM filled WHERE ts < {p.at(-6)}")
    p.write("outage", -3)
    p.write("ahead", 2)
    p.both(f"DELETE FROM redone WHERE tag <= 3 AND {p.on_day(-4)}; ALTER TABLE retyped ALTER tag TYPE text")
    p.sql(f"DELETE FROM hasty WHERE tag = 1 AND ts < {p.at(-2)}; DELETE FROM scaled WHERE ts < {p.at(-6)}")
    p.midnight()

    p.sql(f"DELETE FROM outage WHERE {p.on_day(-3)}; DELETE FROM ahead WHERE {p.on_day(2)}")
    p.sql(f"DELETE FROM hasty WHERE tag = 1 AND ts < {p.at(-1)}; DELETE FROM retyped WHERE ts < {p.at(-6)}")
    history(p.mirror, "settle", "--table=redone", f"--day={p.days.date(-4)}", "--leave-out")
    p.both(
        f"""INSERT INTO redone SELECT tag - 3, ts, 0.5 FROM redone WHERE tag IN (4, 5, 6) AND {p.on_day(-4)};
            INSERT INTO retyped VALUES (11, {p.at(-6.5)}, 1);
            UPDATE scaled SET value = value * 1000 WHERE tag = 2; UPDATE filled SET quality = 192"""
    )
    p.refuses(f"SELECT sum(value) FROM scaled WHERE {p.on_day(-7)}", "has rewritten values")
    p.refuses("SELECT count(*) FROM retyped", "has changed rows")
    p.midnight()

    p.equals("TABLE redone")
    p.refuses("SELECT quality FROM filled", "rewritten column quality")
    p.equals("SELECT ts, unused FROM filled")
    p.refuses("SELECT count(*) FROM retyped", "has late rows")
    p.refuses("SELECT sum(value) FROM scaled", "rewritten column value")
    p.equals(f"SELECT * FROM scaled WHERE ts >= {p.at(-6)}")
    for table in "outage", "ahead", "hasty":
        p.refuses(f"SELECT count(*) FROM {table}", "is disputed")
    history(p.mirror, "settle", "--day=1970-01-01", "--to=2100-01-01", "--keep")
    history(p.mirror, "settle", "--table=scaled", "--column=value", "--keep")
    for table in "outage", "ahead", "hasty", "retyped":
        p.equals(f"SELECT ts, value FROM {table}")
    p.sql(f"DELETE FROM hasty WHERE tag = 1 AND ts < {p.at(0)}")
    p.refuses("SELECT count(*) FROM hasty", "sooner than plant_keeps_days")


def test_what_cannot_be_read_stops_no_later_day(create_lab):
    p = Plant(create_lab)
    p.sql("CREATE DATABASE historian")
    p.database = "historian"
    p.sql("CREATE SCHEMA twin; ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO pgdiode_readers")
    p.both(f"CREATE TABLE readings {COLUMNS} PARTITION BY LIST (tag); CREATE TABLE quiet {COLUMNS}")
    p.both("CREATE TABLE most PARTITION OF readings DEFAULT; ALTER TABLE readings ADD source int DEFAULT 1")
    for table in "readings", "quiet":
        p.write(table, -KEEPS, 0)
    p.start({"readings": RULE | {"keys": "tag, source"}, "quiet": RULE})

    def allow(connections):
        p.h.primary.sql(f"ALTER DATABASE historian ALLOW_CONNECTIONS {connections}")

    allow(False)
    p.days.pass_a_day()
    allow(True)
    p.sql("CREATE UNLOGGED TABLE more PARTITION OF readings FOR VALUES IN (99)")
    p.days.pass_a_day()
    p.sql("ALTER TABLE more SET LOGGED")
    p.both("ALTER TABLE readings DROP source")
    p.midnight()
    assert f"drafted until {p.days.date(3)}" in p.listed()
    p.equals("TABLE readings")

    with (p.mirror.data_dir / f"history/readings/{p.days.date(0)}.parquet").open("r+b") as draft:
        draft.seek(40)
        draft.write(b"damage")
    p.both(f"UPDATE readings SET value = 0 WHERE tag = 1 AND ts = {p.at(0.5)}")
    p.write("readings", 3)
    p.midnight()
    p.refuses(f"SELECT FROM readings WHERE {p.on_day(0)}", "is disputed")
    history(p.mirror, "settle", f"--day={p.days.date(0)}", "--keep")
    p.equals("TABLE readings")

    # The last moment before a fork cannot be read, and only one of the tables has changed since midnight.
    p.h.primary.stop()
    backup = Snapshot(p.h.primary)
    plant.start(p.h.primary)
    with p.h.primary.connect(dbname="historian") as session:
        allow(False)
        session.execute(f"INSERT INTO readings VALUES (1, {p.at(4.4)})")
    p.days.store(p.mirror)
    fork_and_reseed(p.h, backup)
    p.midnight()
    assert p.listed().count("DISPUTED") == 1
    p.refuses(f"SELECT FROM readings WHERE {p.on_day(4)}", "is disputed")
    p.equals("TABLE quiet")


def test_the_packing_outlasts_a_refused_file_and_its_own_freezing(create_lab):
    p = Plant(create_lab)
    p.sql("CREATE SCHEMA twin")
    p.both(f"CREATE TABLE readings {COLUMNS}")
    p.write("readings", -KEEPS, 0)
    p.start({"readings": RULE})
    p.mirror.configure({"history.opne": ["readings"]})
    with pytest.raises(LabError):
        p.mirror.run("reload")
    with keeper_held(p.mirror):
        p.days.pass_a_day()
        p.days.store(p.mirror)
        (packing,) = wait_for(
            lambda: [each for each, title in p.mirror.titles().items() if "history pack" in title],
            "a packing",
            PATIENCE,
        )
        packing.send_signal(signal.SIGSTOP)
    until = p.days.seconds(1) * 1000
    p.mirror.wait_until(lambda status: status["history"]["until_ms"] == until, "pack the day", PATIENCE)
    assert "without progress" in p.mirror.log()


def test_a_new_history_answers_for_earlier_times_only_once_its_siblings_have(create_lab):
    p = Plant(create_lab, mirrors=2)
    older, younger = p.h.mirrors
    p.sql("CREATE SCHEMA twin")
    tables = "expired", "whole", "single"
    for table in tables:
        p.both(f"CREATE TABLE {table} {COLUMNS}")
        p.write(table, -KEEPS - 1, 0)
    p.start(dict.fromkeys(tables, RULE))
    p.sql(f"DELETE FROM expired WHERE ts < {p.at(-KEEPS)}; DELETE FROM single WHERE ts < {p.at(-KEEPS)}")
    history(older, "expire", "--table=expired", f"--before={p.days.date(-KEEPS)}")
    p.days.store(older)
    older.stop()
    p.keep(younger, dict.fromkeys(tables[:2], RULE))
    for table in tables[:2]:
        assert p.ask(f"TABLE {table}", younger) == REFUSED and "has yet to say" in p.refusal
        recent = f"SELECT * FROM {table} WHERE ts >= {p.at(1 - KEEPS)}"
        assert p.ask(recent, younger) == p.twins(recent)
    younger.wait_until(lambda status: "has yet to say" in str(status["warnings"]), "warn", PATIENCE)

    older.start()
    wait_for(lambda: p.ask("TABLE whole", younger) == p.twins("TABLE whole"), "it to answer", PATIENCE)
    assert p.ask("TABLE expired", younger) == REFUSED and "began the history" in p.refusal
    older.stop()
    assert p.ask("TABLE single", younger) == REFUSED and "as another mirror does" in p.refusal
    history(younger, "settle", "--table=expired", "--start", "--keep")
    assert p.ask("SELECT count(*) FROM expired", younger) == [(80 * (KEEPS + 1),)]


def test_a_purge_of_some_old_rows_does_not_pass_for_a_correction(create_lab):
    p = Plant(create_lab)
    p.sql("CREATE SCHEMA twin")
    p.both(f"CREATE TABLE readings {COLUMNS}")
    p.write("readings", -2 * KEEPS, 0)
    p.start({"readings": RULE})

    p.sql(f"DELETE FROM readings WHERE tag = 7 AND extract(hour FROM ts) IN (5, 6, 7) AND {p.on_day(-10)}")
    p.midnight()
    p.refuses("TABLE readings", "disputed")
    p.equals(f"SELECT * FROM readings WHERE ts >= {p.at(-9)}")
    history(p.mirror, "settle", "--table", "readings", "--day", p.days.date(-10), "--keep")
    p.equals("TABLE readings")


def test_a_row_whose_time_is_put_right_counts_once(create_lab):
    """Each table fits one range of pages, so its retention and its updates are in the same."""
    p = Plant(create_lab)
    p.sql("CREATE SCHEMA twin")
    wrong_times = dict.fromkeys(("slow", "parted", "retained", "vacuumed"), p.at(-10.5)) | {"unset": "NULL"}
    tables = *wrong_times, "late", "busy", "young"
    p.both(f"CREATE TABLE parted {COLUMNS} PARTITION BY RANGE (ts)")
    p.both(f"CREATE TABLE recent PARTITION OF parted FOR VALUES FROM ({p.at(-5)}) TO (MAXVALUE)")
    p.both("CREATE TABLE rest PARTITION OF parted DEFAULT")
    for table in tables:
        p.both(f"CREATE TABLE IF NOT EXISTS {table} {COLUMNS}")
        p.write(table, -2 * KEEPS, 0)
    for table, time in wrong_times.items():
        p.both(f"INSERT INTO {table} VALUES (99, {time}, -1)")
    p.both(f"INSERT INTO young VALUES (99, {p.at(-4.5)}, -1)")
    p.start(dict.fromkeys(tables, RULE))
    p.both(f"INSERT INTO late VALUES (99, {p.at(-400)}, -1)")
    p.midnight()
    history(p.mirror, "settle", "--table=late", f"--day={p.days.date(-400)}", "--keep")

    for table in "retained", "busy":
        p.sql(f"DELETE FROM {table} WHERE ts < {p.at(-13.5)}")
    p.both(f"UPDATE busy SET value = 0 WHERE ts >= {p.at(0)}")
    p.equals("TABLE busy")
    for table in *wrong_times, "late":
        p.both(f"UPDATE {table} SET ts = {p.at(0.4)} WHERE tag = 99")
        if table == "vacuumed":
            p.sql("VACUUM FULL vacuumed")
        for condition in "true", "tag = 99":
            p.refuses(f"SELECT count(*) FROM {table} WHERE {condition}", "has changed rows")
    p.both("DELETE FROM young WHERE tag = 99")
    p.refuses("SELECT count(*) FROM young WHERE tag = 99", "has changed rows")
    p.sql(f"DELETE FROM busy WHERE tag = 3 AND ts < {p.at(-8)}")
    p.midnight()
    for table, day in ("retained", -11), ("late", -400), ("young", -5):
        p.refuses(f"TABLE {table}", "is disputed")
        history(p.mirror, "settle", f"--table={table}", f"--day={p.days.date(day)}", "--leave-out")
    for table in tables:
        p.equals(f"TABLE {table}")


def test_a_nightly_job_covers_for_no_other_removal_and_a_backfill_needs_no_decision(create_lab):
    p = Plant(create_lab)
    p.sql("CREATE SCHEMA twin")
    tables = "thinned", "cleaned", "filled"
    for table in tables:
        p.both(f"CREATE TABLE {table} {COLUMNS}")
        p.write(table, -2 * KEEPS, 0)
    p.start(dict.fromkeys(tables, RULE))

    def run_the_jobs():
        today = p.days.today
        p.sql(f"DELETE FROM thinned WHERE tag = 2 AND ts = {p.at(today - 8.5)}")
        p.both(f"DELETE FROM cleaned WHERE tag = {today + 1} AND ts = {p.at(today - 2.5)}")
        p.sql(f"DELETE FROM filled WHERE ts < {p.at(today - 13.5)}")
        p.both(f"INSERT INTO filled VALUES (1, {p.at(today - 13.3)}, -1)")

    for _ in range(3):
        run_the_jobs()
        p.midnight()
    p.refuses("TABLE cleaned", "is disputed")
    history(p.mirror, "settle", "--table=cleaned", "--day=1970-01-01", "--to=2100-01-01", "--leave-out")
    run_the_jobs()
    p.equals("TABLE thinned")
    p.equals("TABLE cleaned")
    p.both(f"DELETE FROM thinned WHERE tag = 7 AND ts = {p.at(-11.5)}")
    p.refuses("TABLE thinned", "has changed rows")
    p.midnight()
    run_the_jobs()
    p.midnight()
    p.refuses("TABLE thinned", "is disputed")
    history(p.mirror, "settle", "--table=thinned", f"--day={p.days.date(-12)}", "--leave-out")
    for table in tables:
        p.equals(f"TABLE {table}")


def test_a_disputed_hour_hides_no_change_of_the_other_hours(create_lab):
    p = Plant(create_lab)
    p.sql("CREATE SCHEMA twin")
    p.both(f"CREATE TABLE readings {COLUMNS}")
    p.write("readings", -2 * KEEPS, -11)
    p.start({"readings": RULE})
    # A day is cut into hours if it has 100 million rows, or if the list has one of its hours already.
    with keeper_held(p.mirror), (p.mirror.data_dir / "history/_records/readings/list.jsonl").open(
        "r+"
    ) as file:
        lines = [json.loads(line) for line in file]
        start = p.days.seconds(-10) * 10**6
        hour = next(line["entry"]["slice"] for line in lines if "slice" in line["entry"])
        hour |= {"from_us": start, "to_us": start + 3600 * 10**6, "seen": "0:0", "files": []}
        entry = json.dumps({"slice": hour})
        digest = hashlib.sha256((lines[-1]["hash"] + entry).encode()).hexdigest()
        file.write(f'{{"hash":"{digest}","entry":{entry}}}\n')
    p.write("readings", -10, 0)
    p.midnight()
    p.sql(f"DELETE FROM readings WHERE tag = 1 AND ts = {p.at(-9.75)}")
    p.midnight()
    assert f"{p.days.date(-10)}T060000" in p.listed()

    later = f"SELECT * FROM readings WHERE ts >= {p.at(-9.6)}"
    p.both(f"UPDATE readings SET value = value WHERE {p.on_day(-10)}")
    p.equals(later)
    p.both(f"UPDATE readings SET value = -1 WHERE tag = 1 AND ts = {p.at(-9.5)}")
    p.refuses(later, "has changed rows")


def test_what_the_plant_writes_just_before_its_retention_is_kept(create_lab):
    p = Plant(create_lab)
    p.sql("CREATE SCHEMA twin")
    tables = "whole", "parted", "quiet"
    p.both(f"CREATE TABLE parted {COLUMNS} PARTITION BY RANGE (ts)")
    p.both("CREATE TABLE rest PARTITION OF parted DEFAULT")
    p.both(f"CREATE TABLE oldest PARTITION OF parted FOR VALUES FROM (MINVALUE) TO ({p.at(-9)})")
    for table in tables:
        p.both(f"CREATE TABLE IF NOT EXISTS {table} {COLUMNS}")
        p.write(table, -10, 0)
    p.start(dict.fromkeys(tables, RULE))
    p.midnight()

    for table in tables[:2]:
        p.both(f"INSERT INTO {table} VALUES (11, {p.at(-9.4)}, 1)")
        p.both(f"UPDATE {table} SET value = -1 WHERE tag = 2 AND ts = {p.at(-9.5)}")
    p.sql("DROP TABLE oldest")
    p.sql(f"DELETE FROM whole WHERE ts < {p.at(-9.3)}")
    with p.h.primary.connect() as session:
        for schema in "public", "twin":
            with session.cursor().copy(f"COPY {schema}.whole FROM STDIN") as rows:
                rows.write_row((12, f"{p.days.date(-10)} 23:00Z", 2))
    p.sql(f"DELETE FROM whole WHERE ts < {p.at(-9)}")
    p.write("quiet", 1)
    p.both(f"DELETE FROM quiet WHERE tag = 1 AND ts >= {p.at(1)}")
    p.sql(f"DELETE FROM quiet WHERE ts < {p.at(-9)}")
    p.midnight()
    for table in tables:
        p.equals(f"TABLE {table}")
    logbook = (p.mirror.data_dir / "logbook").read_text()
    assert [logbook.count(f"{table} read ") for table in tables] == [5, 4, 3]
    history(p.mirror, "verify")
