"""The scrub finds damage that passes the checksum of a page about which no other machine is asked."""

import mmap
import struct

from files_tools import PAGE, builds, file_of, settle
from forged_pages import forge_first_page
from kits.damage import SCRUB_OFTEN
from small_labs import FOR_READERS, bring_up
from steps import ask, brief, restart_cleanly
from story import send_a_copy, wait_for_copy
from verdict import promise

from lab import wait_for
from lab.plant import PATIENCE


def wait_for_seals(h, mirror):
    settle(h)
    ends = set()
    mirror.wait_until(lambda s: ends.add(s["files"]["scrubbed_at"]) or len(ends) > 2, "make a whole scrub")


def forge_sequence(path):
    forge_first_page(path, path.read_bytes()[:PAGE].replace(struct.pack("=q", 70001), struct.pack("=q", 17)))


def test_a_wrong_page_of_a_sequence_is_found(new_lab):
    lab = new_lab(FOR_READERS, config=SCRUB_OFTEN)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    h.primary.sql("CREATE SEQUENCE batch START 70001; GRANT SELECT ON batch TO PUBLIC")
    bring_up(lab)
    wait_for_seals(h, mirror)
    mirror.stop()
    path = file_of(h, mirror, "batch")
    forge_sequence(path)
    mirror.start()
    value = wait_for(lambda: ask(mirror, "SELECT last_value FROM batch")[0], "an answer", PATIENCE)
    promise(value == 70001, f"{value} for 70001: {brief(mirror)}")


def test_a_wrong_page_does_not_spread_through_a_siblings_copy(new_lab):
    lab = new_lab(FOR_READERS, mirrors=2, config=SCRUB_OFTEN)
    h, (fresh, harmed), (receiver,) = lab.historian, lab.historian.mirrors, lab.historian.receivers
    h.primary.sql("CREATE SEQUENCE batch START 70001; GRANT SELECT ON batch TO PUBLIC")
    bring_up(lab)
    wait_for_copy(h)
    wait_for_seals(h, harmed)
    for mirror in h.mirrors:
        mirror.configure({"postgres.scrub_hours": 24})
    restart_cleanly(harmed)
    h.proxy.cut()
    for daemon in fresh, receiver:  # So that the sibling is the only source.
        daemon.stop()
        daemon.wipe()
    receiver.start()

    path, forged = file_of(h, harmed, "batch"), lab.site.home / "forged"
    forged.write_bytes(path.read_bytes())
    forge_sequence(forged)
    with path.open("r+b") as file, mmap.mmap(file.fileno(), PAGE) as page:
        assert page[:] != forged.read_bytes()  # After this read, tmpfs leaves the times alone, as rot does.
        page[:] = forged.read_bytes()
    fresh.start()

    def is_found():
        value = ask(fresh, "SELECT last_value FROM batch")[0]
        promise(value != 17, f"17 for 70001: {brief(fresh)}")
        return any("under the same checksum" in mirror.log() for mirror in h.mirrors)

    wait_for(lambda: is_found() or builds(fresh) > 1, "the sibling's copy", PATIENCE)
    h.proxy.mend()
    wait_for(is_found, "the damage to be found", PATIENCE)
    send_a_copy(h)
    value = wait_for(lambda: ask(fresh, "SELECT last_value FROM batch")[0], "an answer", PATIENCE)
    promise(value == 70001, f"{value} for 70001: {brief(fresh)}")
