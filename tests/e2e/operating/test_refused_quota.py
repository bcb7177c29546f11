"""A receiver's quota is too small for its sender's."""

import pytest
from kits.exports import said
from small_labs import FOR_PLANT, bring_up
from steps import follows, within
from verdict import promise

from lab import wait_for


@pytest.mark.long
@pytest.mark.parametrize("quota", [64, 8, 128])
def test_a_reload_with_a_quota_that_is_refused_changes_nothing(new_lab, quota):
    lab = new_lab(FOR_PLANT)
    h, (receiver,) = lab.historian, lab.historian.receivers
    bring_up(lab)
    receiver.configure({"spool.quota_mb": quota})
    done = receiver.run("reload", check=False)
    stopped = within(5, lambda: not receiver.running)
    promise(not stopped and follows(h), f"{said(done)}\n{receiver.log_tail(2)}")
    assert (done.returncode == 0) == (quota == 128)


@pytest.mark.long
@pytest.mark.parametrize("through", [1, 0], ids=["its_file", "anothers_file"])
def test_a_reload_takes_up_a_mended_quota_in_a_shared_process(new_lab, through):
    lab = new_lab(FOR_PLANT, historians=2, shared_link=True)
    bring_up(lab)
    first, second = (h.receivers[0] for h in lab.historians)
    second.configure({"spool.quota_mb": 64})
    first.stop()  # A reload would refuse it.
    first.start()
    wait_for(lambda: "Trying again in 8" in first.log(), "the receiver to refuse its quota", 60)
    second.configure({"spool.quota_mb": 256})
    done = (first, second)[through].run("reload", check=False)
    promise(done.returncode == 0, said(done))
    second.wait_until(lambda status: status["state"] == "live", "be live", 120)
