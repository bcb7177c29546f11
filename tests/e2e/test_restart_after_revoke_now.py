"""`keys revoke --now` names a position that mirrors have passed by the time that they get the file."""

import pytest
from kits.keys import Keeper
from small_labs import FOR_PLANT, bring_up
from steps import brief, follows, noise, within
from verdict import promise


@pytest.mark.parametrize("end", ["stop", "kill"])
def test_a_mirror_that_restarts_after_a_revocation_goes_on_answering(new_lab, end):
    """The files are changed in the operator's directory, and then copied, as `site apply` does."""
    lab = new_lab(FOR_PLANT)
    h = lab.historian
    (mirror,) = h.mirrors
    bring_up(lab)
    keeper = Keeper(h)
    (key,) = keeper.ids("plant")
    own = lab.site.home / "operator"
    lab.site.run(["cp", "-a", keeper.directory, own])
    receiver = h.receivers[0].config()["channel.listen"]
    keeper.run("keys", "revoke", own / "h1.receiver.key", key, "--receiver", receiver, "--now")
    noise(h, 1)
    assert follows(h)
    lab.site.run(["mv", own / "h1.receiver.key", own / "h1.mirror.key", keeper.directory])
    keeper.wait_for(key, "revoked")
    mirror.wait_for_state("stale")
    assert mirror.answers()

    getattr(mirror, end)()
    mirror.start()
    promise(within(20, mirror.answers), brief(mirror))
