"""A machine that was away for a change takes it from the machine where it was made."""

import pytest
from guided_site import SITE_FILE
from kits.site_changes import BOTH, apply_without_corp_b, start_with_bob
from small_site import APPLY, HUB, wait_to_read
from verdict import promise


@pytest.mark.parametrize("upgraded", [False, True])
def test_a_machine_that_is_behind_is_not_called_ahead(site, upgraded):
    site.start(receivers=BOTH)
    site.a.run(site.enrol("north"))
    site.edit("quota_mb = 256", "quota_mb = 300")
    apply_without_corp_b(site)
    if upgraded:  # 0.5.0 kept no record.
        for machine in (site.a, site.b):
            machine.run("rm -r /var/lib/pgdiode/site/applied")
    promise("has a later site file" in site.b.attempt(APPLY).stdout, "whether corp-b's older file is refused")
    done = site.a.attempt(APPLY)
    promise(done.returncode == 0, f"corp-a: {done.stdout} corp-b: {site.b.attempt(APPLY).stdout}")


def test_a_forced_change_reaches_a_machine_that_was_away(site):
    bob = start_with_bob(site)
    site.edit(bob, "# bob\n")
    site.a.run(APPLY)
    site.edit("# bob\n", bob + "# back\n")
    site.a.run("rm /run/machines/10.1.0.12")
    first = site.a.attempt(f"{APPLY} --force").stdout
    site.a.run("ln -s corp-b /run/machines/10.1.0.12")
    wait_to_read(HUB, "SELECT true", user="bob")
    done = site.a.attempt(APPLY)
    promise(done.returncode == 0, f"{first} And then: {done.stdout}")


@pytest.fixture
def outside(site):
    """A machine that runs no service and has the latest file, as 0.5.0 leaves one that makes the changes."""
    site.start(receivers=BOTH)
    machine = site.machines["corp-c"]
    machine.write(SITE_FILE, site.a.read(SITE_FILE).replace("quota_mb = 256", "quota_mb = 300"))
    return machine


def test_a_file_that_was_applied_is_not_called_an_unapplied_edit(outside):
    said = outside.run(f"{APPLY} --force")
    promise("never applied" not in said, said)


def test_a_machine_outside_the_site_goes_on_making_the_changes(site, outside):
    done = outside.attempt(APPLY)
    promise(done.returncode == 0 and "quota_mb = 300" in site.b.read(SITE_FILE), done.stdout)
