"""A sender for many historians stays within its memory when all have a backlog at once."""

import os
import re
from pathlib import Path

import pytest
from small_labs import FOR_LINK
from verdict import open_bug, promise

from lab import wait_for

EACH = open_bug("each historian has a frame in the making, and its own repair", race=True)


@pytest.mark.long
@pytest.mark.parametrize(
    ("historians", "backlog_mb", "bits"),
    [(24, 56, 8), (24, 32, 2), pytest.param(72, 32, 2, marks=EACH)],
    ids=["link", "packers", "many"],
)
def test_backlogs_of_many_historians_fit_in_512_mb(new_lab, historians, backlog_mb, bits):
    """WAL with 8 random bits in a byte waits for the link, and WAL with 2 waits to be packed."""
    lab = new_lab(FOR_LINK, historians=historians, shared_link=True, mirrors=0, buffers_mb=16)
    lab.start()
    sender = lab.historians[0].sender
    copied = "has been sent in full"
    wait_for(lambda: sender.log().count(copied) >= historians, "the first copies", 600, 1)
    sender.stop()
    noise = os.urandom(backlog_mb << 20).translate(bytes(n % (1 << bits) for n in range(256)))
    for h in lab.historians:
        with h.primary.connect() as plant:
            for at in range(0, len(noise), 1 << 16):
                plant.execute("SELECT pg_logical_emit_message(false, '', %b)", [noise[at : at + (1 << 16)]])
            plant.execute("SELECT pg_logical_emit_message(true, '', '')")
    sender.start()

    def sent(h):
        link = h.sender.status().get("link", {})
        return link.get("live_bytes", 0) > len(noise) * bits / 8 and link["backlog_bytes"] == 0

    wait_for(lambda: all(map(sent, lab.historians)), "the backlogs to leave", 600, 1)
    peak = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{sender.pid}/status").read_text())[1]) >> 10
    promise(peak < 512, f"the sender took {peak} MB")
