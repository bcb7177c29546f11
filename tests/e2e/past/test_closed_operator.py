"""The planner of a server of the past calls no function that is closed there."""

from restore_tools import answer, restore, wait_for_answer, wait_until_kept
from small_labs import FOR_READERS, bring_up

# To estimate the condition, the planner calls the operator's function on the column's most common values.
_PLANT = """
CREATE FUNCTION same(int, int) RETURNS bool VOLATILE STRICT LEAKPROOF LANGUAGE internal AS 'int4eq';
CREATE OPERATOR === (LEFTARG = int, RIGHTARG = int, FUNCTION = same, RESTRICT = eqsel);
CREATE TABLE codes AS SELECT i % 2 AS n FROM generate_series(1, 100) i; ANALYZE codes"""
# The planner estimates the first subquery, and then drops it, since the second has no rows.
_ONLY_PLANNED = """
SELECT count(*) FROM codes a JOIN (SELECT n FROM codes WHERE n === 1 OFFSET 0) b USING (n)
  JOIN (SELECT n FROM codes WHERE false OFFSET 0) c USING (n)"""


def test_the_planner_cannot_call_it(new_lab):
    lab = new_lab(FOR_READERS, config={"mirror": {"past.keep_days": 1}})
    h = lab.historian
    h.primary.sql(_PLANT)
    bring_up(lab)
    with restore(h, wait_until_kept(h)) as past:
        wait_for_answer(100, past, "SELECT count(*) FROM codes")
        assert answer(past, "SELECT count(*) FROM codes WHERE n === 1") == "denied"
        assert answer(past, _ONLY_PLANNED) == "denied"
