"""Under READ COMMITTED a table gains a child after a statement's plan is finished, and before it starts."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from test_deposed_primary import bin_dir_of
from test_readers_the_guard_misses import BEGIN, count, start
from verdict import open_bug, promise

from lab import wait_for

PATIENCE = 120
WAITS = "SELECT count(*) > 0 FROM pg_locks WHERE NOT granted"
TABLES = """
DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s; GRANT USAGE ON SCHEMA s TO reader; SET search_path = s;
CREATE TABLE days (day int, n int) PARTITION BY RANGE (day);
CREATE TABLE first PARTITION OF days FOR VALUES FROM (1) TO (2);
CREATE TABLE later PARTITION OF days FOR VALUES FROM (2) TO (4) PARTITION BY LIST (day);
CREATE TABLE second PARTITION OF later FOR VALUES IN (2);
INSERT INTO days VALUES (1, 3), (2, 4);
CREATE TABLE parent (LIKE days); CREATE TABLE child () INHERITS (parent); INSERT INTO child TABLE days;
CREATE TABLE spare (LIKE days);
GRANT SELECT ON ALL TABLES IN SCHEMA s TO reader"""
MOVE = "INSERT INTO spare VALUES ({}, 30); DELETE FROM {} WHERE day = 1;".format
ATTACH = "ALTER TABLE days ATTACH PARTITION spare FOR VALUES FROM (5) TO (6)"
ATTACHED = MOVE(5, "first") + ATTACH
# The second round has the first one's plan and locks, and an assignment runs no query.
STORED = """CREATE FUNCTION summed(least_day int) RETURNS int LANGUAGE plpgsql
    SET plan_cache_mode = force_generic_plan AS $$
DECLARE total int; waited text; c refcursor;
BEGIN
  FOR round IN 1..2 LOOP
    {};
    waited := pg_advisory_xact_lock(2);
  END LOOP;
  RETURN total;
END $$""".format
# Up to version 17, a function in SQL plans all its statements before it runs the first.
IN_SQL = """CREATE FUNCTION summed(least_day int) RETURNS int LANGUAGE sql
    AS 'SELECT pg_advisory_xact_lock(2); SELECT sum(n) FROM days WHERE day >= least_day'"""
SUM = "total := (SELECT sum(n) FROM {})".format
BACKWARD = """OPEN c SCROLL FOR SELECT sum(n) OVER () FROM days;
    FETCH LAST FROM c INTO total; FETCH PRIOR FROM c INTO total; CLOSE c"""
# The function, the plant's one commit, and the answer after it.
CASES = {
    "in SQL": (IN_SQL, ATTACHED, 34),
    "stored": (STORED(SUM("days")), ATTACHED, 34),
    "pruned as it starts": (STORED(SUM("days WHERE day >= least_day")), ATTACHED, 34),
    "all were pruned": (STORED(SUM("days WHERE day = 5")), ATTACHED, 30),
    "read backward": (STORED(BACKWARD), ATTACHED, 34),
    "a level down": (
        STORED(SUM("days")),
        MOVE(3, "first") + "ALTER TABLE later ATTACH PARTITION spare FOR VALUES IN (3)",
        34,
    ),
    "inherited": (STORED(SUM("parent")), MOVE(5, "child") + "ALTER TABLE spare INHERIT parent", 34),
    "from a child": (STORED(SUM("parent")), MOVE(5, "child") + "ALTER TABLE spare INHERIT child", 34),
    "out of range": (STORED(SUM("days WHERE day = 2")), ATTACHED, 4),
    "empty": (STORED(SUM("days")), ATTACH, 7),
}


def answer_across(h, function, commit):
    h.primary.sql(f"{TABLES}; {function}")
    h.sync(PATIENCE)
    mirror = h.mirrors[0]
    with ThreadPoolExecutor() as pool, closing(mirror.connect(options="-c search_path=s")) as reader:
        with closing(mirror.connect()) as holder:
            holder.execute("SELECT pg_advisory_lock(2)")
            query = pool.submit(count, reader, "SELECT summed(1)")
            wait_for(lambda: query.done() or mirror.value(WAITS), "the function to wait", PATIENCE)
            h.primary.sql(f"SET search_path = s; {commit}")
            h.sync(PATIENCE)
        return query.result()


@pytest.mark.parametrize("major", [None, 18], ids=["default", "18"])
def test_a_finished_plan_has_a_child_that_comes_before_it_starts(start_lab, major):
    """The plant prunes no catalog, which would end a query by chance."""
    h, _ = start(start_lab, "SELECT", **({"pg_bin": bin_dir_of(major)} if major else {}))
    with closing(h.primary.connect()) as keeper:
        keeper.execute(f"{BEGIN}; SELECT 1")
        found = {name: answer_across(h, function, commit) for name, (function, commit, _) in CASES.items()}
    wrong = {name: answer for name, answer in found.items() if answer != CASES[name][2]}
    promise(not wrong, str(wrong))


@pytest.mark.long
@open_bug("a table with no child is planned as a plain one", race=True)
def test_a_finished_plan_has_a_first_child(start_lab):
    h, _ = start(start_lab, "SELECT")
    commit = MOVE(5, "child") + "ALTER TABLE spare INHERIT child"
    answer = answer_across(h, STORED(SUM("child")), commit)
    promise(answer in (34, None), f"{answer} for 34")
