"""Two senders do not answer each other's confirming commits."""

import time

import pytest
from small_labs import FOR_PLANT, bring_up
from steps import add_standby, follows, lsn_number
from verdict import promise

pytestmark = [pytest.mark.long, pytest.mark.timed]


def test_an_idle_plant_with_a_spare_and_a_synchronous_standby_writes_little_wal(new_lab):
    lab = new_lab(FOR_PLANT, senders=2, primary_settings={"autovacuum": "off"})
    add_standby(lab).become_synchronous()
    bring_up(lab)

    def megabytes_a_day():
        before, began = lsn_number(lab.historian.primary.lsn()), time.monotonic()
        time.sleep(15)
        written = lsn_number(lab.historian.primary.lsn()) - before
        return round(written / 2**20 * 86400 / (time.monotonic() - began))

    rates = [megabytes_a_day() for _ in range(3)]
    promise(min(rates) <= 20, f"{rates} MB a day, where about 13 are promised")
    assert follows(lab.historian)
