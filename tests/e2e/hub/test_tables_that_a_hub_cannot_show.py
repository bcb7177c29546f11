"""Tables that a mirror serves, and a hub does not."""

from pathlib import Path

import pytest
from hub_tools import change, fails, hub_over, outcome
from steps import within
from verdict import open_bug, promise

from lab import Options


@pytest.fixture(scope="module")
def labs(create_plant):
    return {"north": create_plant(), "south": create_plant()}


@pytest.fixture(scope="module")
def shared_hub(labs):
    with hub_over(labs, Options.pg_bin, allow_stale=True, may_lack=["tags", "scans"]) as hub:
        yield hub


def test_a_dump_of_a_table_has_its_rows_or_fails(labs, hub):
    change(labs["north"], "CREATE TABLE tags AS SELECT 'breaker' AS name FROM generate_series(1, 1000)")
    hub.reload()
    assert hub.value("SELECT count(*) FROM tags") == 1000
    pg_dump = [Path(Options.pg_bin, "pg_dump"), "--data-only", "--table=tags"]
    done = hub.site.run([*pg_dump, hub.dsn], check=False)
    dumped = done.stdout.count("breaker")
    promise(done.returncode or dumped == 1000, f"exit {done.returncode}, with {dumped} of 1000 rows")
    assert "by its route" in done.stderr


def test_a_partition_that_one_plant_has_detached_can_be_read(labs, hub):
    for lab in labs.values():
        change(
            lab,
            """CREATE TABLE readings (month int) PARTITION BY LIST (month);
            CREATE TABLE readings_01 PARTITION OF readings FOR VALUES IN (1);
            INSERT INTO readings VALUES (1)""",
        )
    change(labs["north"], "ALTER TABLE readings DETACH PARTITION readings_01")
    hub.reload()
    assert hub.value("SELECT count(*) FROM readings_01") == 2


def test_a_column_whose_types_conflict_fails_only_the_views_that_use_it(labs, hub):
    for lab, value in zip(labs.values(), ("1", "date '2026-01-05'"), strict=True):
        change(lab, f"CREATE TABLE alarms AS SELECT 7 AS id, {value} AS since")
    (hub.sql_dir / "a.sql").write_text(
        """CREATE VIEW unique_alarms AS SELECT DISTINCT * FROM alarms;
        CREATE VIEW united AS TABLE alarms UNION TABLE alarms; REVOKE ALL ON united FROM PUBLIC"""
    )
    (hub.sql_dir / "b.sql").write_text("CREATE VIEW total AS SELECT sum(id) FROM alarms")
    hub.reload()
    assert hub.value("TABLE total") == 14
    with fails("42804", 'cannot show column "since"'):
        hub.sql("SELECT count(*) FROM unique_alarms")


@open_bug("a hub's table has the columns of all plants, and fails as a whole beyond 1,600")
def test_a_common_column_of_wide_tables_can_be_read(labs, hub):
    for name, lab in labs.items():
        columns = ", ".join(f"{name}_{n} real" for n in range(820))
        change(lab, f"CREATE TABLE scans (id int, {columns}); INSERT INTO scans VALUES (1)")
    hub.reload()
    with hub.session() as session:
        got = outcome(session, "SELECT count(id) FROM scans")
    for lab in labs.values():
        change(lab, "DROP TABLE scans")
    promise(got == [(2,)], got)


def test_a_large_catalog_on_one_plant_does_not_keep_the_hub_from_starting(create_plant):
    north, south = create_plant(), create_plant()
    north.historian.primary.sql("CREATE TABLE notes AS SELECT 1 AS id")
    labs = {"north": north, "south": south}
    with hub_over(
        labs, Options.pg_bin, allow_stale=True, may_lack=["notes"], postgres={"max_pull_mb": 1}
    ) as hub:
        columns = ", ".join(f"c{n} float8" for n in range(30))
        change(south, ";".join(f"CREATE TABLE bay_{n} ({columns})" for n in range(300)))
        hub.stop()
        hub.start()
        assert within(180, lambda: not hub.running or hub.sql("TABLE notes"))
        promise(hub.running, hub.log_tail(3))
