"""A mirror whose disk is nearly full halts once, where replay really stops."""

import re

from story import assert_mirrored

from lab import wait_for
from lab.disk import BadDisk


def test_it_reports_no_halt_at_positions_that_replay_passes(create_lab):
    lab = create_lab(receivers=1)
    h = lab.historian
    (mirror,) = h.mirrors
    disk = BadDisk(mirror)
    lab.start()
    assert_mirrored(h)
    replay = mirror.process_titled("startup")
    replay.suspend()
    h.primary.sql("CREATE TABLE filler AS SELECT generate_series(1, 1000000)")
    end = h.primary.lsn()
    wait_for(lambda: mirror.value("SELECT pg_last_wal_receive_lsn() >= %s::pg_lsn", end), "the WAL to come")
    with disk.suffering("small"):
        mirror.wait_until(lambda status: "MB free" in (status["reason"] or ""), "report its disk")
        held_at = mirror.value("SELECT pg_last_wal_replay_lsn()::text")
        replay.resume()
        mirror.wait_for_lsn(end)
    passed = [
        at
        for at in re.findall(r"replay is stuck at (\S+): the disk", mirror.log())
        if h.primary.value("SELECT %s::pg_lsn > %s::pg_lsn AND %s::pg_lsn < %s::pg_lsn", at, held_at, at, end)
    ]
    assert passed == []
    assert_mirrored(h)
