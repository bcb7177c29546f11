"""A handler in a procedure on a mirror catches no refused write that the plant would have made."""

from contextlib import closing

import pytest
from handlers import HANDLER, outcome_in
from small_labs import FOR_READERS, bring_up
from verdict import open_bug, promise

_VISIT = """CREATE PROCEDURE visit(INOUT number text) LANGUAGE plpgsql AS $$BEGIN
  SET default_transaction_read_only = on; {}; number := handled('SELECT nextval(''visits'')');
END$$"""
_BUG = open_bug("nothing shows whether a procedure's COMMIT was chained, so the session ends")


@pytest.mark.parametrize("end", ["COMMIT AND CHAIN", pytest.param("COMMIT", marks=_BUG)])
def test_a_default_does_not_count_in_a_chained_transaction(new_lab, end):
    lab = new_lab(FOR_READERS)
    h = lab.historian
    h.primary.sql(f"CREATE SEQUENCE visits; GRANT ALL ON visits TO reader; {HANDLER}; {_VISIT.format(end)}")
    bring_up(lab)
    with closing(h.primary.connect()) as plant, closing(h.mirrors[0].connect()) as mirror:
        right, got = outcome_in(plant, "CALL visit('')"), outcome_in(mirror, "CALL visit('')")
    promise(got == right or (right == "1" and got.startswith("FATAL")), f"plant {right}, mirror {got}")
