"""A handler on a mirror catches no refused write that the plant would have made."""

from contextlib import closing

import pytest
from handlers import HANDLER, handled, outcome_in
from small_labs import FOR_READERS, bring_up
from verdict import promise

_SET = "SET default_transaction_read_only = on"


@pytest.mark.parametrize(
    "start",
    [
        pytest.param(f"BEGIN; {_SET}; COMMIT; BEGIN", id="before"),
        pytest.param(f"BEGIN; {_SET}", id="within"),
        pytest.param(f"BEGIN; {_SET}; ROLLBACK; BEGIN", id="undone"),
        pytest.param(f"BEGIN; {_SET}; COMMIT AND CHAIN", id="chained"),
    ],
)
def test_a_default_counts_from_the_next_transaction(new_lab, start):
    lab = new_lab(FOR_READERS)
    h = lab.historian
    h.primary.sql(f"CREATE SEQUENCE visits; GRANT ALL ON visits TO reader; {HANDLER}")
    bring_up(lab)
    query = start + "; " + handled("SELECT nextval('visits')")
    with closing(h.primary.connect()) as plant, closing(h.mirrors[0].connect()) as mirror:
        right, got = outcome_in(plant, query), outcome_in(mirror, query)
    promise(got == right or (right == "1" and got.startswith("FATAL")), f"plant {right}, mirror {got}")
