"""A large object gets a new owner while an audit holds replay back."""

from test_rights_acted_on_late import DRAWING, TAKE_DRAWING, promise_that_alice_loses
from verdict import open_bug


@open_bug("among so many, one with no grants is not reported", race=True)
def test_one_of_many_large_objects_is_lost_behind_an_audit(new_lab):
    promise_that_alice_loses(
        new_lab, f"{DRAWING}; SELECT lo_create(0) FROM generate_series(1, 1000)", *TAKE_DRAWING
    )
