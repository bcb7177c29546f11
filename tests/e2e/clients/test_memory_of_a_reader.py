"""A reader's query fails before it can use up the mirror's memory."""

import os
import re
from contextlib import closing
from pathlib import Path

import psycopg
import pytest
from small_labs import FOR_READERS, bring_up

# An aggregate's state never spills to disk. This one takes about a megabyte for each 100 rows.
SCHEMA = """CREATE FUNCTION hoard(rows int) RETURNS int LANGUAGE sql PARALLEL SAFE
    AS $$SELECT cardinality(array_agg(repeat('x', 10000))) FROM generate_series(1, rows)$$"""
IN_A_WORKER = """SELECT set_config(name, 'on', false) FROM pg_settings
    WHERE name IN ('force_parallel_mode', 'debug_parallel_query')"""


def test_a_query_that_passes_the_limit_fails_alone(new_lab):
    lab = new_lab(FOR_READERS, config={"mirror": {"postgres.reader_memory_mb": 128}})
    lab.historian.primary.sql(SCHEMA)
    bring_up(lab)
    with closing(lab.historian.mirrors[0].connect()) as session:
        with pytest.raises(psycopg.errors.CantChangeRuntimeParam):
            session.execute("SET pgdiode.reader_memory = '1TB'")
        with pytest.raises(psycopg.errors.OutOfMemory):
            session.execute("SELECT hoard(18000)")
        status = Path(f"/proc/{session.info.backend_pid}/status").read_text()
        assert int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) >> 10 < 128 + 64  # The rest is shared.
        session.execute(IN_A_WORKER)
        with pytest.raises(psycopg.errors.OutOfMemory, match="parallel worker"):
            session.execute("SELECT hoard(18000)")
        assert session.execute("SELECT hoard(2000)").fetchone() == (2000,)


def test_by_default_a_reader_gets_an_eighth_of_the_machine(new_lab):
    lab = new_lab(FOR_READERS)
    bring_up(lab)
    machine_mb = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 20
    limit = lab.historian.mirrors[0].value("SELECT pg_size_bytes(current_setting('pgdiode.reader_memory'))")
    assert limit >> 20 == max(512, machine_mb // 8)
