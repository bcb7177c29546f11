"""The pause after many interrupted copies ends once the plant is quiet."""

import pytest
from small_labs import FOR_COPIES
from steps import within
from verdict import promise

from lab import wait_for
from lab.plant import PATIENCE


@pytest.mark.long
def test_a_copy_begins_soon_after_the_plant_stops_copying_databases(new_lab):
    lab = new_lab(FOR_COPIES, mirrors=0, config={"sender": {"copy.max_mb_per_s": 1}})
    h = lab.historian
    by_file = "STRATEGY file_copy" if int(h.primary.value("SHOW server_version_num")) >= 150000 else ""

    def begun():
        return h.sender.log().count("sending base copy")

    lab.start()
    for number in range(1, 11):
        wait_for(lambda: begun() >= number, "a copy to begin", PATIENCE)
        if number < 10:
            h.sender.run("resend", "--copy")  # It skips the next pause, which goes on doubling.
        h.primary.sql(f"CREATE DATABASE d{number} TEMPLATE template0 ALLOW_CONNECTIONS false {by_file}")
    promise(within(120, lambda: begun() > 10), h.sender.log_tail(3))
