"""Damage to a mirror's disk does not reach the time zones that it has taken from the plant."""

import contextlib
import struct

from files_tools import flip, pgdata
from small_labs import FOR_READERS, bring_up
from verdict import promise


def test_no_session_gets_a_flipped_bit_of_a_copied_time_zone(new_lab):
    lab = new_lab(FOR_READERS)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    h.primary.sql("ALTER DATABASE postgres SET timezone = 'Europe/Berlin'")
    bring_up(lab)
    summer_offset = struct.pack(">iB", 7200, 1)
    for _ in range(10):  # The mirror may write a file again before the login.
        for file in (pgdata(mirror) / "pgdiode").iterdir():
            with contextlib.suppress(OSError):
                if (zone := file.read_bytes()).startswith(b"TZif") and summer_offset in zone:
                    flip(file, zone.rindex(summer_offset) + 2, 16)
        answer = mirror.value("SELECT (timestamptz '2022-07-01 12:00+00')::time::text")
        promise(answer == "14:00:00", f"{answer} for 14:00:00")
