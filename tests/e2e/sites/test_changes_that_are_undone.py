"""A site's commands put no older file in the place of a newer one."""

import re
from concurrent.futures import ThreadPoolExecutor

from guided_site import SITE_FILE
from kits.site_changes import BOTH, apply_without_corp_b, start_with_bob
from small_site import APPLY, HUB, KEYS, MIRROR, read, wait_to_read
from steps import within
from verdict import promise

from lab import wait_for


def bob_is_refused():
    return "bob" in str(read(HUB, "SELECT true", user="bob"))


def test_a_machine_that_missed_a_removal_does_not_undo_it(site):
    site.edit(start_with_bob(site), "")
    apply_without_corp_b(site)
    wait_for(bob_is_refused, "bob to be shut out", 120, interval=0.3)
    site.b.attempt(APPLY)
    named = '"bob"' in site.a.read(SITE_FILE)
    promise(not named and within(60, bob_is_refused), f"corp-a's file names bob again: {named}")


def test_an_edit_that_is_saved_during_an_apply_is_kept(site):
    bob = start_with_bob(site)
    slow = "touch /run/called; until [[ -e /run/go ]]; do sleep 0.1; done"
    site.a.run(f"sed -i '1a {slow}' /usr/local/bin/ssh")
    with ThreadPoolExecutor(1) as pool:
        pool.submit(site.a.attempt, APPLY)
        site.a.run("until [[ -e /run/called ]]; do sleep 0.1; done")
        site.edit(bob, "")
        site.a.run("touch /run/go")
    refused = site.a.attempt(APPLY).returncode
    named = '"bob"' in site.a.read(SITE_FILE)
    promise(not named and (refused or within(60, bob_is_refused)), f"the file names bob again: {named}")


def test_a_machine_that_missed_the_revocation_of_everything_does_not_undo_it(site):
    site.start(receivers=BOTH)
    site.join()
    wait_to_read(MIRROR)
    show = f"pgdiode keys show {KEYS}/north.receiver.key"
    old = re.search(r"plant key (\w{8})", site.a.run(show))[1]
    revoke = f"pgdiode keys revoke {KEYS}/north.receiver.key {old}"

    def in_file():
        return re.search(rf"plant key {old} [^(]*", site.a.run(show))[0]

    site.plant.run(f"pgdiode keys rotate {KEYS}/north.sender.key; mv {KEYS}/north.enrolment /media/usb")
    site.a.run("pgdiode site add /media/usb/north.enrolment")
    site.plant.run(f"pgdiode keys activate {KEYS}/north.sender.key")
    site.a.run(f"until {revoke} --receiver 10.1.0.11:29001; do sleep 0.5; done; {APPLY}")
    site.a.run(f"{revoke} --everything")
    apply_without_corp_b(site)
    final = in_file()
    site.b.attempt(APPLY)
    promise(in_file() == final, f"{final} has become {in_file()}")


def test_an_add_on_the_hubs_machine_leaves_the_hubs_key(site):
    site.start(site.hub("corp-b"))
    add = site.enrol("north")
    site.a.run(add)

    def channel_keys():
        return re.findall(r"channel key (\w{8})", site.b.run(f"pgdiode keys show {KEYS}/north.hub.key"))

    before = channel_keys()
    site.plant.run("pgdiode keys rotate /media/usb/north/north.sender.key")
    said = site.b.attempt(add).stdout
    promise(channel_keys() == before, f"{before} has become {channel_keys()}: {said}")


def test_an_old_copy_lets_nobody_in_again_unless_it_is_forced(site):
    bob = start_with_bob(site)
    site.a.run(f"cp {SITE_FILE} /root/old")
    site.edit(bob, "")
    site.a.run(f"{APPLY}; cp /root/old {SITE_FILE}; echo '# Edited since.' >>{SITE_FILE}")
    for command in ("systemctl reload pgdiode-site", APPLY):
        said = site.a.attempt(command).stdout
        promise('bring back the login of "bob"' in said, said)
        site.a.run("systemctl stop pgdiode-site; systemctl start pgdiode-site")
        wait_to_read(HUB, "SELECT true")
        assert bob_is_refused()
    site.a.run("pgdiode site reload --force")
    wait_to_read(HUB, "SELECT true", user="bob")
    site.a.run(f"{APPLY} --force")
    site.b.run(APPLY)


def test_a_machine_that_is_behind_catches_up_and_may_then_make_changes(site):
    site.start(receivers=BOTH)
    site.a.run(site.enrol("north"))
    for old, new in ((256, 300), (300, 256), (256, 400)):
        site.edit(f"quota_mb = {old}", f"quota_mb = {new}")
        site.a.run(APPLY) if new == 300 else apply_without_corp_b(site)
        said = site.b.attempt(APPLY).stdout
        promise(("has a later site file" in said) == (new != 300), said)
    site.b.run(f"echo '# An edit.' >>{SITE_FILE}")
    assert "never applied" in site.a.run(APPLY)
    assert "# An edit." in site.b.read(f"{SITE_FILE}.unapplied")
    site.b.run(f"echo '# Another.' >>{SITE_FILE}; {APPLY}")
    assert "quota_mb = 400" in site.a.read(SITE_FILE) and "# Another." in site.a.read(SITE_FILE)
