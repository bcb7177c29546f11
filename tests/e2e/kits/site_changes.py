"""Applying changes of the site file."""

import contextlib

from guided_site import get
from site_services import FOLLOW_FROM_THE_FILE, SiteService
from small_labs import bring_up
from small_site import APPLY, HUB, wait_to_read
from steps import ask, pgdiode
from verdict import promise

from lab import ports, toml, wait_for

MIRROR = "historian.h1.mirror.on.m1."
RECEIVER = "historian.h1.receiver.on.m1."
BOTH = ["corp-a", "corp-b"]


class OneMachine:
    """A lab's receiver, mirror and hub, under a site file that lets alice and bob in."""

    def __init__(self, lab, cleanup):
        self.lab, self.h, self.file = lab, lab.historian, lab.site.home / "site.toml"
        (self.receiver,), (self.mirror,), (self.hub,) = self.h.receivers, self.h.mirrors, lab.hubs
        self.settings = {
            "key_dir": str(self.h.key_file("mirror").parent),
            "machine.m1.address": "127.0.0.1",
            "historian.h1.number": 1,
            "historian.h1.database": "postgres",
            "hub.machines": ["m1"],
            "hub.person": [self.hub.person("alice"), self.hub.person("bob")],
            "hub.sql_dir": str(self.hub.home / "sql"),
        }
        self.without_bob = {"hub.person": [self.hub.person("alice")]}
        for kind, node in (("receiver", self.receiver), ("mirror", self.mirror)):
            self.settings[f"{kind}.machines"] = ["m1"]
            for key in node.config().keys() - FOLLOW_FROM_THE_FILE:
                self.settings[f"historian.h1.{kind}.on.m1.{key}"] = node.config()[key]
        for key in self.hub.config().keys() - {"key_dir", "historian", "person", "sql_dir"}:
            self.settings[f"hub.{key}"] = self.hub.config()[key]
        bring_up(lab)
        for node in (self.hub, self.mirror, self.receiver):
            node.stop()
        self.service = SiteService(lab.site, "m1", cleanup.enter_context(ports.claim()))
        self.service.directory.mkdir()
        cleanup.callback(lambda: (print(self.service.log_tail(60)), self.service.stop(120)))
        self.write({})
        self.start()

    def write(self, change):
        self.file.write_text(toml.dumps(self.settings | change))
        self.lab.site.hand_over(self.file)

    def apply(self, change):
        self.write(change)
        where = ["--config", self.file, "--state-dir", self.service.home / "data", "--machine", "m1"]
        return pgdiode(self.lab, "site", "apply", *where, check=False)

    def refuses(self, change, words):
        done = self.apply(change)
        promise(done.returncode == 1 and words in done.stderr, f"{change}: {done.stdout}{done.stderr}")

    def admits(self, person):
        return ask(self.hub, "SELECT 1", user=person, connect_timeout=60)[0] == 1

    def start(self):
        self.service.start()
        wait_for(lambda: self.admits("alice"), "the hub", 180)
        wait_for(lambda: self.mirror.status().get("state") == "live", "the mirror", 180)


def start_with_bob(site):
    bob = site.person("bob")
    site.start(site.hub() + bob, receivers=BOTH)
    site.a.run(site.enrol("north"))
    wait_to_read(HUB, "SELECT true", user="bob")
    return bob


def apply_without_corp_b(site):
    site.a.run("rm /run/machines/10.1.0.12")
    assert "corp-b" in site.a.attempt(APPLY).stdout
    site.a.run("ln -s corp-b /run/machines/10.1.0.12")


def on_the_page():
    """North, as the fleet page has it."""

    def historians():
        with contextlib.suppress(OSError):
            return get("http://10.1.0.11:6170/status")["historians"]

    return wait_for(historians, "the fleet page", 120, interval=0.3)[0]
