"""A command that builds an index on its way fails no older transaction that does not scan that index."""

import pytest
from small_labs import FOR_READERS, bring_up
from story import commit

from lab.plant import PATIENCE

TABLES = """
CREATE TABLE parts (id int, value int) PARTITION BY RANGE (id);
CREATE TABLE part_1 PARTITION OF parts FOR VALUES FROM (0) TO (100);
INSERT INTO parts SELECT n, n FROM generate_series(0, 99) n;
CREATE TABLE part_2 AS SELECT n AS id, n AS value FROM generate_series(100, 199) n;
CREATE TABLE tags AS SELECT ('tag' || n)::varchar(20) AS name FROM generate_series(1, 100) n;
CREATE INDEX ON parts (value);
CREATE INDEX ON tags (lower(name))
"""


@pytest.mark.parametrize(
    "change, source",
    [
        ("parts ATTACH PARTITION part_2 FOR VALUES FROM (100) TO (200)", "parts WHERE id < 100"),
        ("tags ALTER name TYPE varchar(40)", "tags"),
    ],
    ids=["attach", "widen"],
)
def test_a_report_outlasts_a_command_that_builds_an_index_on_the_way(new_lab, change, source):
    lab = new_lab(FOR_READERS, primary_settings={"autovacuum": "off"})
    h = lab.historian
    h.primary.sql(TABLES)
    bring_up(lab)
    with h.mirrors[0].connect() as report:
        report.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        commit(h)
        h.primary.sql(f"ALTER TABLE {change}")
        h.sync(PATIENCE)
        assert report.execute(f"SELECT count(*) FROM {source}").fetchone() == (100,)
