"""A patch gives no new checksum to a page that has rotted since it was checked."""

import contextlib
import mmap
import os
import time

from files_tools import file_of, make_visible, settle
from small_labs import FOR_COPIES
from steps import brief, missed, serving, within
from verdict import promise

from lab import copies


def test_a_page_that_rots_while_a_patch_is_stored_is_not_served(disks, new_lab):
    """The table was vacuumed inside the gap. A bit of it flips once the mirror has checked that piece."""
    lab = new_lab(
        FOR_COPIES,
        primary_settings={"autovacuum": "off"},
        checksums=False,
        config={"sender": {"copy.patch_from_mb": 0}, "mirror": {"postgres.scrub_hours": 0.002}},
        places={"h1-mirror-1": str(disks.in_memory(1000))},
    )
    h = lab.historian
    (mirror,) = h.mirrors
    h.primary.sql("CREATE TABLE t AS SELECT 'meter 1000' AS reading")
    lab.start()
    lab.wait_until_ready()
    copies.wait_until_sent(h)
    settle(h)
    copies.stop_shipping(h)
    make_visible(h, "t")
    copies.open_gap(h)

    table = file_of(h, mirror, "t")
    name = h.primary.value("SELECT pg_relation_filepath('t')").encode()

    def checked():
        with contextlib.suppress(OSError):
            return (mirror.data_dir / "building/patch").read_bytes().count(name + b"_vm") > 1

    # Like a disk's own rot, a write through a mapping in memory leaves the file's times alone.
    with table.open("r+b") as file, mmap.mmap(file.fileno(), 0) as page:
        at = page.find(b"meter 1000") + len("meter ")
        time.sleep(3)
        changed = os.fstat(file.fileno()).st_ctime_ns
        mirror.run("reseed")
        in_time = within(30, checked, interval=0.001)
        page[at] ^= 8
        if not in_time or not table.exists() or os.fstat(file.fileno()).st_ctime_ns != changed:
            missed("the bit did not flip unseen before the patch was applied")

    within(30, lambda: serving(mirror))
    answers = {within(1, lambda: mirror.value("SELECT reading FROM t"))}
    h.primary.sql("CHECKPOINT")
    time.sleep(15)  # Some scrubs.
    answers.add(within(1, lambda: mirror.value("SELECT reading FROM t")))
    saw = f"the plant has 'meter 1000' and the mirror {answers}: {brief(mirror)}; {mirror.status()['files']}"
    promise(answers <= {None, "meter 1000"}, saw)
