"""A mirror with no sibling says so once its pages have gone unproven for long, and not before."""

import os
import time

from files_tools import settle
from kits.damage import warned
from story import send_a_copy, wait_for_copy

from lab import wait_for

OVERDUE = "no base copy has been compared with its pages"


def test_a_lone_mirror_warns_of_an_overdue_proof_until_a_copy_comes(start_lab):
    h = start_lab(receivers=1, mirrors=1, buffers_mb=16).historian
    (mirror,) = h.mirrors
    wait_for_copy(h)
    settle(h)
    keeper = mirror.data_dir / "db-1/keeper"
    wait_for(keeper.exists, "the mirror to note when it took the database on")
    assert OVERDUE not in mirror.log()
    long_ago = time.time() - 76 * 86400
    os.utime(keeper, (long_ago, long_ago))
    warned(mirror, OVERDUE)
    send_a_copy(h)
    mirror.wait_until(lambda status: OVERDUE not in str(status["warnings"]), "be proven by the copy")
