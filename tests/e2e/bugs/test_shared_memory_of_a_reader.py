"""A parallel query takes more memory than `postgres.reader_memory_mb` allows."""

import contextlib
import re

import psycopg
from small_labs import FOR_READERS, bring_up
from verdict import open_bug, promise


@open_bug("the limit leaves out shared memory")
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
