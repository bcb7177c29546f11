"""A parallel query keeps to `postgres.reader_memory_mb`, and all readers to what the machine has."""

import contextlib
import re
from pathlib import Path

import psycopg
import pytest
from kits.zone_files import own_directory
from small_labs import FOR_READERS, bring_up
from steps import ask
from verdict import promise

from lab import wait_for
from lab.plant import PATIENCE


def test_a_parallel_hash_join_keeps_to_the_limit(new_lab):
    config = {"audit-mirror": {"postgres.reader_memory_mb": 64}}
    lab = new_lab(FOR_READERS, mirrors=0, audit_mirrors=1, config=config)
    h = lab.historian
    tenfold = " UNION ALL ".join(f"SELECT id * 10 + {n} AS id, pad FROM padded" for n in range(10))
    h.primary.sql(
        "CREATE TABLE padded AS SELECT id, repeat('x', 1000) AS pad FROM generate_series(1, 28000) id;"
        f"CREATE VIEW readings AS {tenfold}; ANALYZE padded"
    )
    bring_up(lab)
    query = "SELECT max(length(a.pad || b.pad)) FROM readings a JOIN readings b USING (id)"
    with contextlib.suppress(psycopg.errors.OutOfMemory), h.mirrors[0].connect() as session:
        session.execute("SET work_mem = '1GB'; SET enable_mergejoin = off")
        session.execute("SET max_parallel_workers_per_gather = 2")
        (plan,) = session.execute(f"EXPLAIN (ANALYZE, FORMAT YAML) {query}").fetchone()
        megabytes = max(map(int, re.findall(r"Peak Memory Usage: (\d+)", plan))) >> 10
        promise(megabytes <= 3 * 64, f"a hash table of {megabytes} MB, among three processes")


def test_readers_together_take_no_more_than_the_machine_can_spare(new_lab, monkeypatch):
    lab = new_lab(FOR_READERS, config={"mirror": {"postgres.reader_memory_mb": 100}})
    mirror = lab.historian.mirrors[0]
    meminfo = own_directory(mirror, Path("/proc/meminfo"), monkeypatch)
    meminfo.write_text("MemTotal: 1000000 kB\nMemAvailable: 0 kB\n")
    bring_up(lab)
    size = "length(repeat('x', n * 1000000)) FROM generate_series(60, 60) n"
    with mirror.connect() as first, mirror.connect() as second:
        # A cursor keeps its row's memory until the next one.
        first.execute(f"BEGIN; DECLARE held CURSOR FOR SELECT {size}; FETCH held")
        with pytest.raises(psycopg.errors.OutOfMemory):
            second.execute(f"SELECT {size}")
        assert second.execute("SELECT length(repeat('x', 1000000))").fetchone() == (1000000,)
        mirror.wait_until(lambda s: "has to spare" in str(s["warnings"]), "warn of it")
        first.execute("CLOSE held")
        assert second.execute(f"SELECT {size}").fetchone() == (60000000,)

        first.execute(f"DECLARE held CURSOR FOR SELECT {size}; FETCH held")
        with meminfo.open("r+") as file:
            file.write("MemTotal: 1000000 kB\nMemAvailable: 900000 kB\n")
        wait_for(lambda: ask(mirror, f"SELECT {size}")[0], "the memory to be given out", PATIENCE)
