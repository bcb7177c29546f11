"""A report keeps the rows of its snapshot, or fails, as it would on the plant."""

import contextlib

import pytest
from kits.audits import BEGIN, BY_INDEX, INDEXED_TABLES, count, start
from verdict import promise


@pytest.mark.parametrize("began", ["before the mirror", "later"])
def test_a_report_keeps_the_rows_of_a_long_purge(create_lab, began):
    lab = create_lab(receivers=1, primary_settings={"autovacuum": "off"})
    h = lab.historian
    h.primary.sql(INDEXED_TABLES)
    delete = "BEGIN; DELETE FROM ranged WHERE at > 19960; SELECT pg_switch_wal()"
    with h.primary.connect() as purge:
        if began != "later":
            purge.execute(delete)
        lab.start()
        lab.wait_until_ready()
        if began == "later":
            purge.execute(delete)
        with contextlib.closing(h.mirrors[0].connect()) as report:
            report.execute(f"{BY_INDEX}; {BEGIN}; SELECT FROM other")
            purge.execute("COMMIT")
            h.primary.sql("SELECT brin_summarize_new_values('by_range')")
            h.primary.sql("INSERT INTO other VALUES (1)")
            h.sync()
            rows = count(report, "SELECT count(*) FROM ranged WHERE at > 19970")
    promise(rows in (30, None), f"{rows} rows for 30")


@pytest.mark.parametrize("began", ["before the mirror", "later"])
def test_a_report_keeps_the_rows_of_a_long_migration(create_lab, began):
    lab = create_lab(receivers=1, primary_settings={"autovacuum": "off"})
    h = lab.historian
    h.primary.sql("CREATE TABLE other (n int); CREATE TABLE meters AS SELECT generate_series(1, 100) AS id")
    rewrite = "BEGIN; ALTER TABLE meters ALTER id TYPE bigint; SELECT pg_switch_wal()"
    with h.primary.connect() as migration:
        if began != "later":
            migration.execute(rewrite)
        lab.start()
        lab.wait_until_ready()
        if began == "later":
            migration.execute(rewrite)
        h.sync()
        with contextlib.closing(h.mirrors[0].connect()) as report:
            report.execute(f"{BEGIN}; SELECT FROM other")
            migration.execute("COMMIT")
            h.sync()
            rows = count(report, "SELECT count(*) FROM meters")
    promise(rows in (100, None), f"{rows} rows for 100")


@pytest.mark.parametrize("looked_up", [True, False])
def test_a_report_keeps_its_rows_when_a_vacuum_squeezes_a_hash_bucket(start_lab, looked_up):
    h, mirror = start(
        start_lab,
        """CREATE TABLE other (n int);
        CREATE TABLE events (tag int, n int) WITH (fillfactor = 10);
        CREATE INDEX ON events USING hash (tag);
        INSERT INTO events SELECT 1, generate_series(1, 3000);
        DELETE FROM events WHERE n <= 1000""",
    )
    query = "SELECT count(n) FROM events WHERE tag = 1"
    with contextlib.closing(mirror.connect()) as report, h.primary.connect() as plant:
        report.execute(f"{BY_INDEX}; {BEGIN}; SELECT FROM other")
        plant.execute("DELETE FROM events WHERE n BETWEEN 2995 AND 2998")
        if looked_up:  # That marks their entries as dead.
            plant.execute(f"{BY_INDEX}; SET enable_bitmapscan = off; {query}; RESET ALL")
        # Pruning their page would be a conflict. A vacuum that began before the deletion leaves it too.
        plant.execute("BEGIN; DECLARE pin CURSOR FOR SELECT FROM events WHERE n = 2994; FETCH pin")
        h.primary.sql("VACUUM events")
        plant.execute("INSERT INTO other VALUES (1); COMMIT")
        h.sync()
        rows = count(report, query)
    promise(rows in (2000, None), f"{rows} rows for 2000")


@pytest.mark.parametrize("command", ["REINDEX TABLE pg_attribute", "SELECT"])
def test_a_report_on_the_schema_keeps_its_columns(start_lab, command):
    h, mirror = start(start_lab, "CREATE TABLE other (n int); CREATE TABLE meters (id int, kwh int)")
    with contextlib.closing(mirror.connect()) as report:
        report.execute(f"{BEGIN}; SELECT FROM other")
        h.primary.sql("ALTER TABLE meters RENAME kwh TO energy")
        h.primary.sql(command)
        h.sync()
        columns = count(report, "SELECT count(*) FROM information_schema.columns WHERE table_name = 'meters'")
    promise(columns in (2, None), f"{columns} columns for 2")


@pytest.mark.parametrize(
    "commands",
    [
        pytest.param(["ROLLBACK AND CHAIN"], id="chained"),
        pytest.param(["ROLLBACK", "BEGIN"], id="apart"),
    ],
)
def test_a_transaction_that_begins_after_a_rebuild_is_answered(start_lab, commands):
    h, mirror = start(start_lab, "CREATE TABLE meters (id int)")
    with contextlib.closing(mirror.connect()) as report:
        report.execute("BEGIN")
        h.primary.sql("CREATE INDEX CONCURRENTLY ON meters (id)")
        h.sync()
        answers = []
        for _ in range(3):
            for command in commands:
                report.execute(command)
            answers.append(count(report, "SELECT count(*) FROM meters"))
    promise(0 in answers, f"three new transactions got {answers}")
