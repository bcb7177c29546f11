"""The planner goes by the newest bounds and constraints, so it can skip rows that an older snapshot has."""

from contextlib import closing

import psycopg
import pytest
from small_labs import FOR_READERS, bring_up
from verdict import promise

ROWS = "SELECT generate_series(1, 100)"
WITH_DEFAULT = f"""CREATE TABLE readings (n int) PARTITION BY RANGE (n);
    CREATE TABLE rest PARTITION OF readings DEFAULT; INSERT INTO readings {ROWS}"""
MOVE = """CREATE TABLE part (LIKE readings);
    WITH moved AS (DELETE FROM rest RETURNING *) INSERT INTO part SELECT * FROM moved;
    ALTER TABLE readings ATTACH PARTITION part FOR VALUES FROM (0) TO (200)"""
CREATE = "CREATE TABLE part PARTITION OF readings FOR VALUES FROM (0) TO (200)"


def answers_of_older_reports(new_lab, schema, commands):
    """Each should count 10 rows. Those that fail are left out, since a live mirror may cancel any."""
    lab = new_lab(FOR_READERS, primary_settings={"autovacuum": "off"})
    h = lab.historian
    bring_up(lab)
    answers = []
    for name in "abcd":  # The pruning of a catalog's page is a conflict by chance.
        with h.primary.connect() as plant:
            plant.execute(f"CREATE SCHEMA {name}; SET search_path = {name}; {schema}")
            h.sync()
            with closing(h.mirrors[0].connect()) as report:
                try:
                    report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
                except psycopg.OperationalError:
                    continue
                for command in commands:
                    plant.execute(command)
                h.sync()
                try:
                    query = f"SELECT count(*) FROM {name}.readings WHERE n BETWEEN 1 AND 10"
                    answers.append(report.execute(query).fetchone()[0])
                except psycopg.OperationalError:
                    pass
    return answers


@pytest.mark.parametrize(
    "commands", [[MOVE, "VACUUM FULL rest"], ["TRUNCATE rest", CREATE]], ids=["vacuum_full", "truncate"]
)
def test_an_older_report_keeps_the_rows_of_a_default_partition_that_was_rebuilt_or_fails(new_lab, commands):
    answers = answers_of_older_reports(new_lab, WITH_DEFAULT, commands)
    promise(all(answer == 10 for answer in answers), f"{answers} rows for 10")


def test_an_older_report_keeps_the_rows_that_a_newer_constraint_forbids_or_fails(new_lab):
    schema = (
        f"CREATE TABLE readings (n int); CREATE TABLE part () INHERITS (readings); INSERT INTO part {ROWS}"
    )
    commands = ["DELETE FROM part WHERE n <= 50", "ALTER TABLE part ADD CHECK (n > 50)"]
    answers = answers_of_older_reports(new_lab, schema, commands)
    promise(all(answer == 10 for answer in answers), f"{answers} rows for 10")
