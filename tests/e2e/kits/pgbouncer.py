"""PgBouncer in front of a mirror."""

import glob

import pytest
from certificates import issue, present
from psycopg.conninfo import conninfo_to_dict, make_conninfo
from small_labs import FOR_READERS, bring_up
from steps import ask

from lab import front, wait_for
from lab.daemon import Daemon
from lab.front import Balancer, Port
from lab.plant import PATIENCE

DAY = "SELECT count(*) FROM hours WHERE at < '2026-01-02'"


class Bouncer(Daemon):
    """PgBouncer. A file of passwords stands in for SSSD, and `nogroup` for the readers' group."""

    def __init__(self, balancer, identity, authority, plant=None):
        """With a `plant`, the database of that name leads to it, and no server's certificate is checked."""
        super().__init__(balancer.site, "pgbouncer", balancer.ordinary.number)
        self.port = balancer.spare_port
        self.directory.mkdir()
        text = (front.EXAMPLES / "pgbouncer.ini").read_text()
        for old, new in {
            "host=north.example.com": "host=127.0.0.1",
            "port=20001 ": f"port={balancer.ordinary.number} ",
            "port=21001 ": f"port={balancer.strict.number} ",
            "port=22001 ": f"port={balancer.audit.number} ",
            "listen_port = 6432": f"listen_port = {self.port}",
            "listen_addr = *": "listen_addr = 127.0.0.1",
            "dbname=historian": f"dbname={conninfo_to_dict(balancer.ordinary.dsn)['dbname']}",
            "/etc/pgbouncer/north.crt": identity.certificate,
            "/etc/pgbouncer/north.key": identity.key,
            "/etc/pgbouncer/ca.crt": authority.certificate,
        }.items():
            assert old in text
            text = text.replace(old, str(new))
        if plant:
            where = "plant = host=127.0.0.1 port={port} dbname={dbname}".format(**conninfo_to_dict(plant.dsn))
            text = text.replace("[databases]", f"[databases]\n{where} user=corporate password=CHANGE_ME")
            text = text.replace("verify-full", "prefer")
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
    bouncer = Bouncer(ports, north, authority, h.primary)
    bouncer.start()
    cleanup.callback(bouncer.stop)
    corporate = Port(make_conninfo(mirror.dsn, user="nobody", password="right", dbname="north"), bouncer.port)
    for database in ("north", "plant"):
        wait_for(lambda: ask(corporate, "SELECT true", dbname=database)[0], "PgBouncer to answer", PATIENCE)
    return h, corporate
