"""Nodes that ran from files of their own go on under a site file, one machine at a time."""

import contextlib

import psycopg
from small_labs import FOR_COMMANDS, bring_up
from story import commit, newest_row

from lab import ports, toml, wait_for
from lab.daemon import Daemon

FOLLOW_FROM_THE_FILE = ("key_file", "role", "channel.peers", "channel.receivers", "channel.siblings")


class SiteService(Daemon):
    def command(self):
        where = ["--config", self.site.home / "site.toml", "--state-dir", self.home / "data"]
        return [self.site.program("pgdiode"), "site", "run", "--machine", self.name, *where]


def describe(h):
    settings = {"key_dir": str(h.key_file("mirror").parent), "historian.h1.number": 1}
    for kind, nodes in (("receiver", h.receivers), ("mirror", h.mirrors)):
        settings[f"{kind}.machines"] = ["m1", "m2"]
        for number, node in enumerate(nodes, 1):
            settings[f"machine.m{number}.address"] = f"127.0.0.{number}"
            own = {key: value for key, value in node.config().items() if key not in FOLLOW_FROM_THE_FILE}
            settings |= {f"historian.h1.{kind}.on.m{number}.{key}": value for key, value in own.items()}
    return settings


def databases(h):
    return [
        (path, path.stat().st_ino) for m in h.mirrors for path in m.data_dir.glob("db-*/pgdata/PG_VERSION")
    ]


def buffers(mirror):
    with contextlib.suppress(psycopg.OperationalError):
        return mirror.value("SHOW shared_buffers")


def wait_to_follow(h):
    row = commit(h)
    wait_for(lambda: all(newest_row(mirror) == row for mirror in h.mirrors), "both mirrors to follow", 120)


def test_no_mirror_is_rebuilt_and_a_change_restarts_only_its_own(new_lab, cleanup):
    lab = new_lab(FOR_COMMANDS, receivers=2, mirrors=2)
    h = lab.historian
    bring_up(lab)
    before, settings, site_file = databases(h), describe(h), lab.site.home / "site.toml"
    assert len(before) == 2
    site_file.write_text(toml.dumps(settings))
    services = [SiteService(lab.site, name, cleanup.enter_context(ports.claim())) for name in ("m1", "m2")]
    for service, receiver, mirror in zip(services, h.receivers, h.mirrors):
        receiver.stop()
        mirror.stop()
        service.directory.mkdir()
        service.start()
        cleanup.callback(lambda service=service: (print(service.log_tail(40)), service.stop(120)))
        wait_to_follow(h)

    site_file.write_text(toml.dumps(settings | {"historian.h1.mirror.on.m1.postgres.shared_buffers_mb": 24}))
    with h.mirrors[1].connect() as bystander:
        for service in services:
            lab.site.run(
                [lab.site.program("pgdiode"), "site", "reload", "--state-dir", service.home / "data"]
            )
        wait_for(lambda: buffers(h.mirrors[0]) == "24MB", "the first mirror to restart", 120)
        wait_to_follow(h)
        bystander.execute("SELECT 1")
    assert databases(h) == before
