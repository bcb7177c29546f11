"""PgBouncer in front of a mirror."""

import glob
import os
import re
import shutil
import tempfile

import psycopg
import pytest
from certificates import issue, present
from psycopg.conninfo import conninfo_to_dict, make_conninfo
from small_labs import FOR_READERS, bring_up
from steps import ask, restart_cleanly, within

from lab import front, plant, wait_for
from lab.daemon import Daemon
from lab.front import Balancer, Port
from lab.plant import PATIENCE

DAY = "SELECT count(*) FROM hours WHERE at < '2026-01-02'"


class Refresher(Daemon):
    """What examples/pgbouncer-refresh@.service runs."""

    def __init__(self, bouncer, database):
        super().__init__(bouncer.site, f"refresh-{database}", bouncer.port)
        self.directory.mkdir()
        shutil.copy(front.EXAMPLES / "pgbouncer-refresh.py", self.directory)
        unit = (front.EXAMPLES / "pgbouncer-refresh@.service").read_text()
        self.line = bouncer.localise(" ".join(re.findall(r"^(?:Environment|ExecStart)=(.*)", unit, re.M)))
        self.line = self.line.replace(front.INSTALLED_EXAMPLES, str(self.home)).replace("%i", database)

    def command(self):
        return ["/usr/bin/env", *self.line.split()]


class Bouncer(Daemon):
    """PgBouncer. A file of passwords stands in for SSSD, and `nogroup` for the readers' group."""

    def __init__(self, balancer, identity, authority):
        super().__init__(balancer.site, "pgbouncer", balancer.ordinary.number)
        self.port = balancer.spare_port
        self.directory.mkdir()
        # The lab's own path can be too long for a socket.
        self.sockets = tempfile.TemporaryDirectory(dir="/tmp")
        os.chmod(self.sockets.name, 0o777)
        self.refreshers = [Refresher(self, database) for database in ("north", "north_strict")]
        text = self.localise((front.EXAMPLES / "pgbouncer.ini").read_text())
        for old, new in {
            "host=north.example.com": "host=127.0.0.1",
            "port=20001 ": f"port={balancer.ordinary.number} ",
            "port=21001 ": f"port={balancer.strict.number} ",
            "port=22001 ": f"port={balancer.audit.number} ",
            "listen_addr = *": "listen_addr = 127.0.0.1",
            "dbname=historian": f"dbname={conninfo_to_dict(balancer.ordinary.dsn)['dbname']}",
            "/etc/pgbouncer/north.crt": identity.certificate,
            "/etc/pgbouncer/north.key": identity.key,
            "/etc/pgbouncer/ca.crt": authority.certificate,
        }.items():
            assert old in text
            text = text.replace(old, str(new))
        (self.directory / "pgbouncer.ini").write_text(text)

        (self.directory / "passwords").write_text("nobody:right:pgbouncer\ndaemon:right:pgbouncer\n")
        matrix = f"{library('pam_wrapper/pam_matrix.so')} passdb={self.home / 'passwords'}"
        rules = (front.EXAMPLES / "pgbouncer.pam").read_text()
        (self.directory / "pam").mkdir()
        (self.directory / "pam/pgbouncer").write_text(
            rules.replace("pam_sss.so", matrix).replace("historian-readers", "nogroup")
        )
        self.preload(
            library("libpam_wrapper.so"), PAM_WRAPPER="1", PAM_WRAPPER_SERVICE_DIR=str(self.home / "pam")
        )

    def command(self):
        return ["/usr/sbin/pgbouncer", self.home / "pgbouncer.ini"]

    def localise(self, text):
        return text.replace("6432", str(self.port)).replace("/run/postgresql", self.sockets.name)

    def start(self):
        super().start()
        for refresher in self.refreshers:
            refresher.start()

    def stop(self):
        for refresher in self.refreshers:
            refresher.kill()
        super().stop()
        self.sockets.cleanup()


def library(name):
    return glob.glob(f"/usr/lib/*/{name}")[0]


@pytest.fixture
def bounced_site(new_lab, cleanup):
    lab = new_lab(FOR_READERS, primary_settings={"timezone": "UTC"})
    h, mirror = lab.historian, lab.historian.mirrors[0]
    authority = issue(lab.site, "authority")
    north = issue(lab.site, "north", authority)
    present(mirror, north)
    h.primary.sql(
        """CREATE USER corporate PASSWORD 'CHANGE_ME' IN ROLE pgdiode_readers;
        CREATE TABLE hours AS
          SELECT generate_series(timestamptz '2026-01-01 UTC', '2026-01-03 UTC', '1 hour') AS at"""
    )
    bring_up(lab)
    ports = cleanup.enter_context(Balancer(h))
    bouncer = Bouncer(ports, north, authority)
    bouncer.start()
    cleanup.callback(bouncer.stop)
    corporate = Port(make_conninfo(mirror.dsn, user="nobody", password="right", dbname="north"), bouncer.port)
    corporate.bouncer, corporate.refreshers = bouncer, bouncer.refreshers
    wait_for(corporate.answers, "PgBouncer to answer", PATIENCE)
    return h, ports, corporate


def count(session):
    """None stands for a refusal."""
    try:
        return session.execute(DAY, prepare=False).fetchone()[0]
    except psycopg.Error:
        return None


def move_to_tokyo(h, corporate):
    plant.reload(h.primary, timezone="Asia/Tokyo")
    wait_for(lambda: ask(corporate, DAY)[0] == 15, "new sessions to have the new zone", PATIENCE)


def rows_before_the_refreshers_next_look(h, corporate, **login):
    for refresher in corporate.refreshers:
        refresher.kill()
    plant.reload(h.primary, timezone="Asia/Tokyo")
    restart_cleanly(h.mirrors[0])
    wait_for(lambda: ask(h.mirrors[0], DAY)[0] == 15, "the mirror to have the new zone", PATIENCE)

    def outcome():
        rows, error = ask(corporate, DAY, **login)
        return rows or ("might not be as on the plant" in str(error) and "refused")

    return within(15, outcome)
