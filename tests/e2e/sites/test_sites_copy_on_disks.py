"""The manual's two commands give a site on a thin link its first copy."""

import re

from guided_site import Substation
from small_site import MIRROR, wait_to_read

from lab.build import CHECKOUT


def test_a_site_takes_its_first_copy_from_disks(site):
    export, import_ = re.findall(r"```sh\n(.*?)```", (CHECKOUT / "docs/copy-on-disks.md").read_text(), re.S)
    site.start()
    north = Substation(site.plant, 1)
    north.sql("CREATE TABLE noise AS SELECT gen_random_uuid() FROM generate_series(1, 1000000)")
    north.sql("CHECKPOINT; SELECT pg_switch_wal(); CHECKPOINT")
    prepared = site.prepare(rate_mbit=2)
    assert prepared.returncode == 0, prepared.stdout
    site.add(north)
    site.plant.run("install -d -o pgdiode /media/usb/disk")
    on_the_stick = re.compile(r"/media/disk1.*")
    site.plant.run(on_the_stick.sub("/media/usb/disk", export))
    assert "Imported all" in site.a.run(on_the_stick.sub("/media/usb/disk", import_))
    wait_to_read(MIRROR)
    assert "has been sent in full" not in site.plant.run("cat /var/log/pgdiode-send*.log")
