"""Many kept tables on one plant, so that each can be altered in its own way and all share the midnights.

The table of the case `x` is x.r. Its twin, x_twin.r, gets every change and never runs retention.
"""

import json
import os
import subprocess
from collections import Counter

import psycopg
from story import LOSSLESS

from kits.history_days import PATIENCE, Calendar, history
from kits.history_twins import as_text
from lab import toml, wait_for

KEEPS = 7
PYTHON = os.environ.get("PGDIODE_PARQUET_PYTHON")
SCHEMA = """
    CREATE TYPE state AS ENUM ('open', 'closed'); CREATE TYPE band AS (low int, high int);
    CREATE TABLE r (tag int, ts timestamptz NOT NULL, spare int, value float4, amount numeric, raw int,
      breaker state, limits band, states state[], kv int GENERATED ALWAYS AS (raw * 2) {generated});
    ALTER TABLE r DROP spare"""
# Tag 5 falls silent after day -6.
ROWS = """
    INSERT INTO r (tag, ts) SELECT tag, {start} + n * interval '6 h'
    FROM generate_series(1, CASE WHEN {day} > -6 THEN 4 ELSE 5 END) tag, generate_series(0, 3) n"""
VALUES = """
    UPDATE r SET value = tag * 1.5 + extract(hour FROM ts AT TIME ZONE 'UTC'), amount = 96.5 + tag * 2,
      raw = tag + 100, breaker = CASE tag WHEN 1 THEN 'open' ELSE 'closed' END::state, limits = (10, 90),
      states = '{open,NULL}'"""
READ_FILES = """
import json, pathlib, sys, duckdb
print(json.dumps({case: {file.stem: duckdb.execute(f"SELECT {sys.argv[1]} FROM '{file}'").fetchall()
    for file in pathlib.Path(case).glob("[12]*.parquet")} for case in sys.argv[2:]}, default=float))"""


class Cases:
    def __init__(self, create_lab, names, generated="STORED", **options):
        self.lab = create_lab(
            diode_args=LOSSLESS,
            receivers=1,
            mirrors=1,
            config={"mirror": {"past.keep_days": 1000, "hub.roles": ["reader"]}},
            **options,
        )
        self.h = self.lab.historian
        (self.mirror,) = self.h.mirrors
        self.days = Calendar(self.h)
        self.names = list(names)
        self.directory = self.mirror.data_dir / "history"
        for case in self.names:
            self.h.primary.sql(
                f"CREATE SCHEMA {case}; GRANT USAGE ON SCHEMA {case} TO PUBLIC; CREATE SCHEMA {case}_twin"
            )
            rows = [self.rows(day) for day in range(-KEEPS, 1)]
            self.both(case, ";".join([SCHEMA.format(generated=generated), *rows, VALUES]))

    def start(self, database="postgres", table="r"):
        rules = {"time": "ts", "keys": "tag", "plant_keeps_days": KEEPS}
        tables = {case: rules | {"table": f"{case}.{table}"} for case in self.names}
        self.lab.start()
        self.lab.wait_until_ready()
        self.days.store(self.mirror)
        self.mirror.stop()
        self.mirror.configure(toml.flatten({"history": {"database": database, "tables": tables}}))
        self.mirror.start()
        self.days.pack(self.mirror)

    def rows(self, day):
        return ROWS.format(start=self.days.time(day), day=day)

    def both(self, case, statements):
        with self.h.primary.connect() as session, session.transaction():
            for schema in case, f"{case}_twin":
                session.execute(f"SET LOCAL search_path = {schema}; {statements.replace('{schema}', schema)}")

    def next_day(self):
        """The plant drops its oldest day. Its new rows have only their tags and times."""
        self.days.pass_a_day()
        oldest = self.days.time(self.days.today - KEEPS)
        for case in self.names:
            self.both(case, self.rows(self.days.today))
            self.h.primary.sql(f"DELETE FROM {case}.r WHERE ts < {oldest}")
        self.days.pack(self.mirror)

    def pack_now(self):
        self.days.store(self.mirror)
        history(self.mirror, "pack", "--now")

    def session(self):
        wait_for(self.mirror.answers, "the mirror to open", PATIENCE)
        self.h.sync(PATIENCE)
        return self.mirror.connect(options="-cpgdiode.history=on")

    def refused(self, cases=None):
        """Each column must equal its twin, or fail. Gives those that fail, by their cases."""
        refusals = {}
        with self.session() as reader, self.h.primary.connect() as plant:
            for case in cases or self.names:
                for column in plant.execute(f"TABLE {case}.r LIMIT 0").description:
                    query = f"SELECT tag, ts, {column.name} FROM {{}}.r"
                    wanted = as_text(plant.execute(query.format(f"{case}_twin")))
                    try:
                        assert as_text(reader.execute(query.format(case))) == wanted, (case, column.name)
                    except (psycopg.errors.ObjectNotInPrerequisiteState, psycopg.DataError):
                        refusals.setdefault(case, set()).add(column.name)
        return refusals

    def visible_days(self):
        """Each day that other programs see must have its twin's numbers. Gives those days, by their cases."""
        columns = "tag, epoch_us(ts), value::float8, amount"
        command = [PYTHON, "-Ic", READ_FILES, columns, *self.names]
        files = json.loads(subprocess.check_output(command, cwd=self.directory))
        with self.h.primary.connect() as plant:
            for case, days in files.items():
                for day in {name[:10] for name in days}:
                    wanted = plant.execute(
                        f"""SELECT tag, (extract(epoch FROM ts) * 1e6)::int8, value::float8, amount::float8
                            FROM {case}_twin.r WHERE (ts AT TIME ZONE 'UTC')::date = '{day}'"""
                    )
                    rows = [tuple(row) for name in days if name.startswith(day) for row in days[name]]
                    assert Counter(rows) == Counter(wanted), (case, day)
        return {case: {name[:10] for name in days} for case, days in files.items()}
