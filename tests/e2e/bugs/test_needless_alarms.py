"""Sound files cost no rebuild and close no mirror."""

import struct

from files_tools import DAMAGE, fill, settle
from kits.damage import SCRUB_OFTEN
from kits.plant_files import file_on_the_plant, overwrite_on_the_plant
from small_labs import FOR_COPIES, bring_up
from steps import brief, lsn_number
from verdict import open_bug, promise

from lab import wait_for


@open_bug("the manifest does not know that replay skips such a page", race=True)
def test_a_page_whose_lsn_is_ahead_on_the_plant_is_no_damage(new_lab):
    lab = new_lab(FOR_COPIES, checksums=False, config=SCRUB_OFTEN)
    h = lab.historian
    (mirror,) = h.mirrors
    fill(h)
    ahead = struct.pack("=II", 0, lsn_number(h.primary.lsn()) + (80 << 20))
    overwrite_on_the_plant(h, file_on_the_plant(h, "twin"), ahead)
    bring_up(lab)
    h.primary.sql("SELECT FROM twin WHERE n = 1 FOR KEY SHARE")
    for _ in range(6):
        h.primary.sql("INSERT INTO late VALUES (1); SELECT pg_switch_wal()")
    settle(h)

    def scrubbed_at():
        return (mirror.status().get("files") or {}).get("scrubbed_at")

    for _ in range(3):  # The first passes may begin before the mirror has seen the restartpoint.
        last = scrubbed_at()
        wait_for(lambda: DAMAGE in mirror.log() or scrubbed_at() not in (None, last), "a scrub", 120)
    promise(DAMAGE not in mirror.log(), brief(mirror))
