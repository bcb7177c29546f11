"""A server of the past does not give a reader an old setting under which it could not answer."""

import pytest
from restore_tools import KEEPS_PAST, restore, wait_until_kept
from small_labs import FOR_READERS, bring_up
from steps import ask
from story import commit
from verdict import promise

from lab import wait_for
from lab.plant import PATIENCE

COUNT = "SELECT count(*) FROM notes"


@pytest.mark.parametrize(
    "setting",
    [
        "extra_float_digits = 2",
        "default_transaction_isolation = serializable",
        "session_preload_libraries = only_on_the_plant",
    ],
)
def test_a_reader_whose_setting_was_put_right_reads_the_past(new_lab, setting):
    lab = new_lab(FOR_READERS, config=KEEPS_PAST)
    h = lab.historian
    commit(h)
    bring_up(lab)
    wait_until_kept(h)
    h.primary.sql(f"ALTER ROLE reader SET {setting}")
    moment = wait_until_kept(h)
    h.primary.sql("ALTER ROLE reader RESET ALL")
    commit(h)
    wait_for(lambda: ask(h.mirrors[0], COUNT)[0] == 2, "the mirror to answer", PATIENCE)
    with restore(h, moment) as past:
        got, error = ask(past, COUNT)
    promise(got == 1, error)
