"""Moves a lab's two receivers and two mirrors under a site file, one machine at a time."""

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


def wait_to_follow(h):
    row = commit(h)
    wait_for(lambda: all(newest_row(mirror) == row for mirror in h.mirrors), "both mirrors to follow", 120)


def move_to_a_site_file(lab, cleanup):
    """Returns each machine's service."""
    h = lab.historian
    (lab.site.home / "site.toml").write_text(toml.dumps(describe(h)))
    services = [SiteService(lab.site, name, cleanup.enter_context(ports.claim())) for name in ("m1", "m2")]
    for service, receiver, mirror in zip(services, h.receivers, h.mirrors):
        receiver.stop()
        mirror.stop()
        service.directory.mkdir()
        service.start()
        cleanup.callback(lambda service=service: (print(service.log_tail(40)), service.stop(120)))
        wait_to_follow(h)
    return services
