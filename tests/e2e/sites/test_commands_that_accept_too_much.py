"""A site's commands do not succeed if what they have made is wrong or of no use."""

import hashlib
import re

import pytest
from guided_site import SITE_FILE, Substation
from small_site import APPLY, FLEET, HUB, KEYS, MIRROR, read, wait_to_read
from steps import within
from verdict import promise

ENROLMENT = "/media/usb/north/north.enrolment"


def test_a_deleted_historians_ports_are_not_given_to_the_next(site):
    site.start()
    site.a.run(site.enrol("south"))
    site.edit(re.search(r"\[historian\.south\]\n(\w.*\n)*", site.a.read(SITE_FILE))[0], "")
    said = site.a.attempt(APPLY).stdout
    promise('drop the historian "south"' in said, said)
    site.a.run(f"{APPLY} --force")
    site.a.run(site.enrol("east"))
    number = re.search(r"\[historian\.east\]\s*number = (\d+)", site.a.read(SITE_FILE))[1]
    promise(number != "1", f"south had number 1, and east has {number}")


def test_two_historians_cannot_swap_their_ports(site):
    """While their mirrors run, the swap fails only because the ports are in use."""
    site.start()
    for name in ("north", "south"):
        site.a.run(site.enrol(name))
    site.a.run("systemctl stop pgdiode-site")
    site.edit("north]\nnumber = 1", "north]\nnumber = 2")
    site.edit("south]\nnumber = 2", "south]\nnumber = 1")
    applied = site.a.attempt(APPLY)
    promise(applied.returncode and 'where readers expect "north"' in applied.stdout, applied.stdout)


def test_an_add_that_is_refused_changes_no_key(site):
    site.start(receivers=["corp-a", "corp-b"])
    add = site.enrol("north")
    keys = f"find {KEYS} -type f -exec sha256sum {{}} + | sort"
    for _ in ("the first key", "a later one"):
        before = site.a.run(keys)
        site.a.run("sed -i '1a exit 6' /usr/local/bin/ssh")
        assert "No machine has taken up" in site.a.attempt(add).stdout
        promise(site.a.run(keys) == before, site.a.run(keys))
        site.a.run(f"sed -i 2d /usr/local/bin/ssh; {add}")
        site.plant.run("pgdiode keys rotate /media/usb/north/north.sender.key")


def test_every_key_that_is_enrolled_has_its_fingerprint_printed(site):
    site.start()
    add = site.enrol("north")
    site.enrol("other")
    other = site.a.read("/media/usb/other/other.enrolment")
    key_id, key = re.search(r'# (\w{8})\n(public_key = "\w+")', other).groups()
    text = site.a.read(ENROLMENT).replace("[plant.1]", f"[plant.1]\n{key}\n\n[plant.2]")
    checksum = hashlib.sha256("".join(["north", *re.findall(r'_key = "(\w+)"', text)]).encode()).hexdigest()
    site.a.write(ENROLMENT, re.sub(r'checksum = "\w+"', f'checksum = "{checksum[:8]}"', text), mode=0o600)
    said = site.a.attempt(add).stdout
    held = site.a.attempt(f"pgdiode keys show {KEYS}/north.receiver.key").stdout
    promise(key_id not in held or f"fingerprint {key_id}" in said, f"{said}\n{held}")


def test_rendered_files_keep_the_peoples_hashes_from_other_users(site):
    site.start(FLEET + site.hub())
    site.a.run(site.enrol("north"))
    site.a.run(f"umask 022; pgdiode site render --config {SITE_FILE} --machine corp-a --out /tmp/rendered")
    found = site.a.attempt(
        "runuser -u nobody -- grep -rls 'SCRAM-SHA-256[$]' /tmp/rendered /var/lib/pgdiode"
    ).stdout
    promise(".toml" not in found, f"another user reads {found}")


def test_a_key_file_that_root_reissues_can_be_read_by_the_mirror(site):
    site.start()
    site.a.run(site.enrol("north"))
    file = f"{KEYS}/north.mirror.key"
    site.a.run(f"rm {file}; pgdiode keys reissue {KEYS}/north.receiver.key")
    promise(
        not site.a.attempt(f"runuser -u pgdiode -- test -r {file}").returncode, site.a.run(f"ls -l {file}")
    )


def test_adding_a_retired_name_runs_its_nodes_or_fails(site):
    site.start()
    site.a.run(site.enrol("north"))
    site.edit("[historian.north]\n", "[historian.north]\nretired = true\n")
    site.a.run(f"{APPLY}; while pgrep -P $(</run/pgdiode-site.pid); do sleep 0.5; done")
    site.a.run(f"rm -rf {KEYS}/north.* /var/lib/pgdiode/north.* /media/usb/north")
    added = site.a.attempt(site.enrol("north"))
    if added.returncode:
        promise(not site.a.attempt(f"test -e {ENROLMENT}").returncode, "whether the enrolment is kept")
    else:
        promise("retired = true" not in site.a.read(SITE_FILE), added.stdout)


def test_a_sender_that_was_prepared_with_pgport_streams(site):
    plant = Substation(site.plant, 2)
    prepared = site.prepare(PGPORT=plant.port)
    slots = f"psql -XAt -p {plant.port} -c 'SELECT slot_name FROM pg_replication_slots' 2>/dev/null"
    streams = not prepared.returncode and within(15, lambda: site.plant.run(f"sudo -u postgres {slots}"), 1)
    promise(streams, prepared.stdout)


@pytest.mark.long
def test_a_hub_role_that_is_a_group_already_works_or_is_named(site):
    site.start(site.hub())
    north = Substation(site.plant, 1)
    north.sql("CREATE ROLE engineering")
    prepared = site.prepare()
    if "engineering" in prepared.stdout:
        return
    site.add(north)
    wait_to_read(MIRROR)
    promise(within(15, lambda: read(HUB)[0], 1), read(HUB))
