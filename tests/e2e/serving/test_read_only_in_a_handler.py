"""A handler on a mirror catches a refused write if the plant refuses it too, and only then."""

from contextlib import closing

import pytest
from handlers import HANDLER, handled, outcome_in
from small_labs import FOR_READERS, bring_up
from verdict import promise


@pytest.mark.parametrize(
    "start",
    [
        pytest.param("BEGIN; SAVEPOINT s; RELEASE s", id="writable"),
        pytest.param("BEGIN; SAVEPOINT s; SET TRANSACTION READ ONLY; RELEASE s", id="released"),
        pytest.param("BEGIN READ ONLY; COMMIT AND CHAIN", id="chained"),
        pytest.param("BEGIN; SET LOCAL transaction_read_only = on", id="setting"),
    ],
)
def test_a_handler_sees_a_write_as_on_the_plant(new_lab, start):
    lab = new_lab(FOR_READERS)
    h = lab.historian
    h.primary.sql(f"CREATE SEQUENCE visits; GRANT ALL ON visits TO reader; {HANDLER}")
    bring_up(lab)
    query = start + "; " + handled("SELECT nextval('visits')")
    with closing(h.primary.connect()) as plant, closing(h.mirrors[0].connect()) as mirror:
        right, got = outcome_in(plant, query), outcome_in(mirror, query)
    promise(got == right or (right == "1" and got.startswith("FATAL")), f"plant {right}, mirror {got}")
