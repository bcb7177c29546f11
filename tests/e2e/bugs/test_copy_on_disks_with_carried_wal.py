"""A copy's disks arrive after its first WAL has left the receiver and the sender's spool."""

import re

from kits.outages import export
from small_labs import FOR_COPIES
from steps import noise, within
from story import LOSSLESS, commit, newest_row, outlast
from verdict import open_bug, promise

from lab import wait_for
from lab.plant import recycle_wal


@open_bug("until its copy ends, a database takes only the run that the copy names")
def test_the_wal_that_the_copy_lacks_can_come_from_the_plants_files(new_lab):
    config = {
        "sender": {"copy.every_hours": 0, "spool.quota_mb": 32},
        "receiver": {"spool.quota_mb": 48, "spool.borrow_percent": 0},
    }
    lab = new_lab(FOR_COPIES, config=config, primary_settings={"wal_keep_size": "400MB"}, diode_args=LOSSLESS)
    h = lab.historian
    (mirror,), (receiver,) = h.mirrors, h.receivers
    noise(h, 20)
    recycle_wal(h.primary)
    lab.start()
    mirror.stop()
    mirror.wipe()
    h.sender.wait_for_state("live")
    disk = lab.site.home / "disk"
    disk.mkdir()
    lab.site.hand_over(disk)
    h.sender.run("export", "--copy", "--out", disk)
    outlast(h, 80, noise)
    row = commit(h)
    receiver.configure({"spool.quota_mb": 512})
    receiver.run("reload")
    mirror.start()
    receiver.run("import", disk, check=False)
    named = re.compile(r"--from \S+ --to [0-9A-F/]+")
    lacking = wait_for(lambda: named.search(mirror.status().get("reason", "")), "the mirror to name the WAL")

    receiver.run("import", export(h, lacking[0].split()), check=False)
    promise(within(20, lambda: newest_row(mirror) == row), mirror.status()["reason"])
