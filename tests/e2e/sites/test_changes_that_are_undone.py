"""Open bugs: a site's commands put older files in the place of newer ones."""

import re
from concurrent.futures import ThreadPoolExecutor

from guided_site import SITE_FILE
from small_site import APPLY, HUB, KEYS, MIRROR, read, wait_to_read
from steps import within
from verdict import open_bug, promise

from lab import wait_for

BOTH = ["corp-a", "corp-b"]


def start_with_bob(site):
    bob = site.person("bob")
    site.start(site.hub() + bob, receivers=BOTH)
    site.a.run(site.enrol("north"))
    wait_to_read(HUB, "SELECT true", user="bob")
    return bob


def bob_is_refused():
    return "bob" in str(read(HUB, "SELECT true", user="bob"))


def apply_without_corp_b(site):
    site.a.run("rm /run/machines/10.1.0.12")
    assert "corp-b" in site.a.attempt(APPLY).stdout
    site.a.run("ln -s corp-b /run/machines/10.1.0.12")


@open_bug("a machine stores any site file that is delivered, even an older one")
def test_a_machine_that_missed_a_removal_does_not_undo_it(site):
    site.edit(start_with_bob(site), "")
    apply_without_corp_b(site)
    wait_for(bob_is_refused, "bob to be shut out", 120, interval=0.3)
    site.b.attempt(APPLY)
    named = '"bob"' in site.a.read(SITE_FILE)
    promise(not named and within(60, bob_is_refused), f"corp-a's file names bob again: {named}")


@open_bug("`site apply` stores the text that it read at its start")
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


@open_bug("a delivery compares a key's state, and not the position of its revocation")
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


@open_bug("`site add` enrols before its trial, and overwrites key files unseen")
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
