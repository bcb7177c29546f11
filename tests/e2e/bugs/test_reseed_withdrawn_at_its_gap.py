"""A reseed that was ordered at a gap stays in force for as long as that gap."""

import time

import pytest
from steps import brief, within
from story import commit, wait_for_cause
from test_operator_procedures import SMALL, outlast_the_spool
from verdict import open_bug, promise


@pytest.mark.long
@open_bug("no node then knows of any WAL beyond the gap", race=True)
def test_a_reseed_outlasts_an_emptied_receiver_while_the_primary_is_down(start_lab):
    config = {"sender": {"spool.quota_mb": 32}, "receiver": {"spool.quota_mb": 256}}
    h = start_lab(commit, config=config, primary_settings={"wal_keep_size": "1GB"}, **SMALL).historian
    (mirror,), (receiver,) = h.mirrors, h.receivers
    h.proxy.cut()
    outlast_the_spool(h)
    h.primary.sql("TRUNCATE notes")
    mirror.run("reseed")
    h.primary.stop()
    wait_for_cause(receiver, "stale", "plant_down")
    time.sleep(4)
    mirror.kill()
    receiver.kill()
    receiver.wipe()
    mirror.start()
    time.sleep(2)
    receiver.start()
    promise(not within(15, lambda: "the reseed is withdrawn" in mirror.log()), str(brief(mirror)))
