"""A revoked key goes on vouching for all that it had signed, in every history."""

import tomllib

import pytest
from kits.exports import switch
from kits.keys import Keeper
from kits.vaults import fork_and_reseed, store_wal_after_a_backup
from restore_tools import KEEPS_PAST, past_answer, wait_until_kept
from small_labs import FOR_READERS, bring_up
from steps import lsn_number, missed
from story import commit
from verdict import promise

from lab.plant import PATIENCE

COUNT = "SELECT count(*) FROM public.notes"


@pytest.mark.parametrize("held", [True, False])
def test_a_period_before_a_fork_outlasts_a_rotation_of_the_key(new_lab, held):
    lab = new_lab(FOR_READERS)
    h = lab.historian
    h.mirrors[0].configure(KEEPS_PAST["mirror"])
    commit(h)
    bring_up(lab)
    h.mirrors[0].wait_until(lambda status: status["past"]["signed_copy_lsn"], "store the copy", PATIENCE)
    wait_until_kept(h)
    _, backup = store_wal_after_a_backup(h)
    switch(h.primary, 8)
    rows, moment = commit(h), wait_until_kept(h)
    abandoned = lsn_number(h.primary.lsn())
    fork_and_reseed(h, backup)
    wait_until_kept(h)
    assert past_answer(h, moment, COUNT) == rows
    if not held:
        for receiver in h.receivers:  # As if they had evicted that history.
            receiver.kill()
            receiver.wipe()
        h.sender.stop()
        h.sender.wipe()
        for node in (*h.receivers, h.sender):
            node.start()
        wait_until_kept(h)
    keeper = Keeper(h)
    old, new = h.sender.status()["keys"][0]["id"], keeper.rotate()
    keeper.enrol()
    for node in (*h.receivers, *h.mirrors):
        node.wait_until(lambda status: new in [key["id"] for key in status["keys"]], "know the key", PATIENCE)
    keeper.activate(new)
    commit(h)
    wait_until_kept(h)
    keeper.revoke(old)
    if lsn_number(h.primary.lsn()) >> 24 >= abandoned >> 24:
        missed("the plant has reached the last segment of the history that it abandoned")
    vouched = tomllib.loads(h.key_file("mirror").read_text())["plant"]["1"]["revoked_after"]
    assert lsn_number(vouched) <= lsn_number(h.primary.lsn())
    got = past_answer(h, moment, COUNT)
    promise(got == rows, f"{got}, where it had {rows} rows before the rotation")
