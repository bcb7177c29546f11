"""The plant would have kept rows for a reader of its own, or waited for it, and the WAL does not say so.

A stock standby gives a wrong answer in most of these.
"""

import dataclasses
from collections.abc import Iterable, Iterator

from handlers import HANDLER, handled
from interleavings import FORGET, PAUSE, REPEATABLE, Case, Reader, older

# Pages with room are not pruned, which would be a conflict.
METERS = """CREATE TABLE meters (id int PRIMARY KEY, tag int) WITH (fillfactor = 50);
    INSERT INTO meters SELECT i, i FROM generate_series(1, 5000) i; ANALYZE meters"""
DAYS = """CREATE TABLE days (n int) PARTITION BY LIST (n);
    CREATE TABLE first PARTITION OF days FOR VALUES IN (1);
    CREATE TABLE second PARTITION OF days FOR VALUES IN (2);
    CREATE TABLE rest PARTITION OF days DEFAULT; INSERT INTO days VALUES (1), (2), (4);
    CREATE MATERIALIZED VIEW copied AS TABLE days"""
INDEXES = """
    CREATE TABLE ranged (at int) WITH (fillfactor = 50);
    CREATE INDEX by_range ON ranged USING brin (at) WITH (pages_per_range = 4);
    INSERT INTO ranged SELECT generate_series(1, 20000);
    CREATE TABLE hashed (key int, copy int) WITH (fillfactor = 50); CREATE INDEX ON hashed USING hash (key);
    INSERT INTO hashed SELECT i, i FROM generate_series(1, 100) i"""
CAPTURES = """CREATE TABLE captures (wave text); ALTER TABLE captures ALTER wave SET STORAGE EXTERNAL;
    INSERT INTO captures VALUES (repeat('a', 6000))"""
BY_INDEX = "SET enable_seqscan = off"
NO_BITMAP = "SET enable_bitmapscan = off"


def _forgetting(name: str, tables: str, deletion: str, changes: list[str], *readers: Reader) -> Case:
    numbered = {f"reader {number}": reader for number, reader in enumerate(readers)}
    return Case(name, tables, [deletion, FORGET, *changes], numbered, forgets=True)


def new_files(major: int) -> Iterator[Case]:
    query = "SELECT count(*) FROM meters WHERE {} BETWEEN 1 AND 100".format
    for change in [
        "VACUUM meters",
        "VACUUM FULL meters",
        "CLUSTER meters USING meters_pkey",
        "REINDEX TABLE meters",
        "REINDEX TABLE CONCURRENTLY meters",
        "CREATE INDEX ON meters (tag)",
        "CREATE INDEX CONCURRENTLY ON meters (tag)",
        "ALTER TABLE meters ADD UNIQUE (tag)",
        "ALTER TABLE meters ALTER tag TYPE bigint",
        "TRUNCATE meters",
        *(["REPACK meters", "REPACK (CONCURRENTLY) meters"] if major >= 19 else []),
    ]:
        deletion = "DELETE FROM meters WHERE id <= 40"
        yield _forgetting(change, METERS, deletion, [change], older(query("id")), older(query("tag")))
    refresh = ["REFRESH MATERIALIZED VIEW copied"]
    yield _forgetting("refresh", DAYS, "DELETE FROM first", refresh, older("SELECT sum(n) FROM copied"))
    move = """CREATE TABLE fourth AS TABLE rest; DELETE FROM rest;
        ALTER TABLE days ATTACH PARTITION fourth FOR VALUES IN (4)"""
    readers = older("SELECT sum(n) FROM days"), older("SELECT sum(n) FROM days WHERE n = 4")
    yield _forgetting("default rebuilt", DAYS, move, ["VACUUM FULL rest"], *readers)
    columns = older("SELECT count(*) FROM information_schema.columns WHERE table_name = 'meters'")
    rename = "ALTER TABLE meters RENAME tag TO label"
    yield _forgetting("a catalog's index", METERS, rename, ["REINDEX TABLE pg_attribute"], columns)


def long_values() -> Iterator[Case]:
    update = "UPDATE captures SET wave = repeat('b', 6000)"
    query = "SELECT left(wave, 1) FROM captures"
    for change in ("REINDEX TABLE captures", "VACUUM FULL captures"):
        yield _forgetting(change, CAPTURES, update, [change], older(query))
    toast = """DO $$ BEGIN EXECUTE 'REINDEX TABLE ' ||
        (SELECT reltoastrelid::regclass FROM pg_class WHERE oid = 'captures'::regclass); END $$"""
    loop = f"""DO $$ DECLARE w text; n text; BEGIN
        FOR w IN SELECT wave FROM captures LOOP n := {PAUSE};
        PERFORM set_config('a.n', left(w, 1), false); END LOOP; END $$"""
    readers = [
        Reader(during=f"{query} WHERE {PAUSE}::text = ''"),
        Reader([], loop, ["SHOW a.n"]),
        Reader(["BEGIN"], loop, ["SHOW a.n"]),
    ]
    yield _forgetting("TOAST index", CAPTURES, update, [toast], *readers)


def indexes() -> Iterator[Case]:
    summarize = ["SELECT brin_summarize_new_values('by_range')"]
    reader = older("SELECT count(*) FROM ranged WHERE at > 19970", BY_INDEX)
    yield _forgetting("BRIN summary", INDEXES, "DELETE FROM ranged WHERE at > 19960", summarize, reader)

    # Looking the deleted rows up marks their entries as dead.
    look_up = ";".join([BY_INDEX, NO_BITMAP, *(f"SELECT FROM hashed WHERE key = {k}" for k in range(1, 41))])
    reader = older(
        "SELECT count(*) FROM hashed WHERE key = ANY (ARRAY(SELECT generate_series(1, 100)))", BY_INDEX
    )
    # A bucket must split before any fills its page, which would be a conflict. Versions differ in when.
    for rows in (1300, 2500):
        split = [f"{look_up}; RESET ALL", f"INSERT INTO hashed SELECT 1000 + generate_series(0, {rows}), 0"]
        yield _forgetting(
            f"hash split by {rows}", INDEXES, "DELETE FROM hashed WHERE copy <= 40", split, reader
        )

    # The index has one leaf, on which tag 2 comes last. The insertion moves those entries to a new one.
    samples = """CREATE TABLE samples (tag int, at int, note char(500) DEFAULT '', PRIMARY KEY (tag, at));
        INSERT INTO samples SELECT 2, generate_series(1, 30);
        INSERT INTO samples SELECT 1, generate_series(1, 300)"""
    cursor = "DECLARE c CURSOR FOR SELECT tag FROM samples ORDER BY tag, at; FETCH 10 FROM c"
    yield Case(
        "index-only cursor",
        samples,
        [
            (1, "BEGIN; INSERT INTO samples SELECT 1, generate_series(301, 500)"),
            "VACUUM samples",
            (1, "COMMIT"),
        ],
        {"cursor": Reader([BY_INDEX, NO_BITMAP, "BEGIN", cursor], after=["FETCH ALL FROM c"])},
        earlier=["DELETE FROM samples WHERE tag = 2", FORGET],
        forgets=True,
    )


def concurrent_commands() -> Iterator[Case]:
    tables, query = f"{DAYS}; DROP TABLE rest", "SELECT sum(n) FROM days"
    detach = "ALTER TABLE days DETACH PARTITION first CONCURRENTLY"
    opened = Reader([REPEATABLE, f"{query} WHERE n = 2"], after=["SELECT FROM copied", query])
    readers = {"older": older(query), "opened": opened}
    yield Case("detach", tables, [detach], readers, rebuilds=True)
    yield Case("pending detach", tables, [detach], readers, earlier=[(1, "BEGIN; TABLE days")])

    # The command waits twice for the plant's transactions on the table, and stops filling the index between.
    hold = "BEGIN; SELECT FROM meters LIMIT 1"
    tables = f"{METERS}; CREATE INDEX by_tag ON meters (tag); CREATE TABLE total AS SELECT 20 AS expected"
    missing = "SELECT expected - (SELECT count(*) FROM meters WHERE tag > 4980) FROM total"
    insert = "INSERT INTO meters VALUES (5001, 5001); UPDATE total SET expected = 21"
    yield Case(
        "index dropped",
        tables,
        [(1, hold), "DROP INDEX CONCURRENTLY by_tag", (2, hold), (1, "COMMIT"), (1, insert)],
        {"prepared": Reader([f"PREPARE p AS {missing}", "BEGIN", "EXECUTE p"], after=["EXECUTE p"])},
        rebuilds=True,
    )


def within_handlers(cases: Iterable[Case]) -> Iterator[Case]:
    """The same cases, but a function that catches all errors asks each query that meets the changes."""

    def wrap(sql: str) -> str:
        return handled(sql) if sql.startswith("SELECT") else sql

    for case in cases:
        readers = {
            name: dataclasses.replace(
                reader, during=reader.during and wrap(reader.during), after=[*map(wrap, reader.after)]
            )
            for name, reader in case.readers.items()
        }
        yield dataclasses.replace(case, tables=f"{case.tables}; {HANDLER}", readers=readers)
