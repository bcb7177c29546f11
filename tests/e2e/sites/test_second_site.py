"""docs/second-site.md, with corp-b and corp-c as the second site."""

import re

from guided_site import SITE_FILE
from machine import code_blocks
from small_site import KEYS, MIRROR, read, wait_to_read

from lab import wait_for

AS_HERE = {"far-a": "corp-b", "far-b": "corp-c", "10.2.0.11": "10.1.0.12", "10.2.0.12": "10.1.0.13"}


def test_a_second_site_is_added_and_outlives_the_first(site):
    tables, apply, start, take_over = (
        re.sub("|".join(AS_HERE), lambda found: AS_HERE[found[0]], text)
        for _, text in code_blocks("second-site.md")
    )
    second = ["corp-b", "corp-c"]

    def reaches_the_second_site(mark):
        north.sql(f"\\connect historian\nINSERT INTO marks VALUES ({mark})")
        for machine in second:
            wait_for(
                lambda: read(MIRROR, "SELECT max(n) FROM marks", machine=machine)[0] == mark,
                f"a commit to reach {machine}",
                180,
                interval=0.3,
            )

    site.start()
    north = site.join()
    wait_to_read(MIRROR)
    site.edit('[receiver]\nmachines = ["corp-a"', '[receiver]\nmachines = ["corp-a", "corp-b"')
    site.edit('[mirror]\nmachines = ["corp-a"', '[mirror]\nmachines = ["corp-a", "corp-b", "corp-c"')
    site.a.write(SITE_FILE, site.a.read(SITE_FILE) + tables)
    site.a.run(apply)
    for machine in second:
        site.machines[machine].run(start)
    reaches_the_second_site(1)
    assert "10.1.0.11:29001" not in site.machines["corp-c"].run("ss --tcp --numeric")

    site.a.run(f"systemctl stop pgdiode-site; rm -r {KEYS} {SITE_FILE}")
    site.a.run("mv /run/machines/10.1.0.11 /run/machines/gone")
    for machine in second:
        assert read(MIRROR, "SELECT max(n) FROM marks", machine=machine)[0] == 1
    north.sql("\\connect historian\nINSERT INTO marks VALUES (2)")
    lost = r'(?m)^no_fibre.*\n|"corp-a", |^\[machine.corp-a\]\naddress.*\n'
    site.b.write(SITE_FILE, re.sub(lost, "", site.b.read(SITE_FILE)))
    site.b.run(take_over)
    reaches_the_second_site(3)
    assert "north.hub.key" in site.b.run(f"ls {KEYS}")
