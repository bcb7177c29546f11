"""A plant has implicit casts to text, which make some SQL ambiguous."""

from restore_tools import KEEPS_PAST, past_answer, wait_until_kept
from small_labs import FOR_READERS, bring_up
from steps import add_readings, ask

TYPES = "int2 int4 int8 oid float4 float8 numeric date time timetz timestamp timestamptz interval".split()
COUNT = "SELECT count(*) FROM readings"


def test_a_plant_with_implicit_casts_to_text_is_mirrored_and_restored(new_lab):
    lab = new_lab(FOR_READERS, config=KEEPS_PAST)
    h = lab.historian
    add_readings(h)
    h.primary.sql(";".join(f"CREATE CAST ({name} AS text) WITH INOUT AS IMPLICIT" for name in TYPES))
    bring_up(lab)
    assert ask(h.mirrors[0]) == ask(h.primary)
    assert past_answer(h, wait_until_kept(h), COUNT) == h.primary.value(COUNT)
    for server in (h.primary, h.sender, h.mirrors[0]):
        assert "is not unique" not in server.log()
