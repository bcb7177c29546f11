"""Plants with a standby, for failovers and drills."""

import os
import re
import socket
import subprocess
import threading
import time
from pathlib import Path

import pytest
from relay import Relay
from small_labs import FOR_PLANT, bring_up
from steps import add_standby, brief, follows, within
from story import wait_for_copy

from lab import copies, plant, wait_for


def bin_dir_of(major):
    listed = filter(None, os.environ.get("PGDIODE_PG_BINS", "").split(":"))
    for bin_dir in [*map(Path, listed), *Path("/usr/lib/postgresql").glob("*/bin")]:
        if f") {major}." in subprocess.check_output([bin_dir / "pg_ctl", "--version"], text=True):
            return bin_dir
    pytest.skip(f"PostgreSQL {major} is not in PGDIODE_PG_BINS")


def upgrade(primary, new_bin, logins_late):
    """Stops it, runs pg_upgrade, and starts the new cluster in its place."""
    data, new, port = primary.home / "data", primary.home / "new", str(primary.port)
    primary.stop()
    options = "-U postgres --data-checksums --encoding=UTF8 --locale=C --no-sync --auth=trust".split()
    primary.site.run([new_bin / "initdb", "-D", new, *options])
    hba, conf = (data / "pg_hba.conf").read_text(), (data / "postgresql.conf").read_text()
    (data / "pg_hba.conf").write_text("local all all trust\n" + hba)
    clusters = ["-b", primary.bin_dir, "-B", new_bin, "-d", data, "-D", new, "-p", port, "-P", port]
    primary.site.run([new_bin / "pg_upgrade", *clusters, "-U", "postgres", "--no-sync"])
    (new / "pg_hba.conf").write_text(hba)
    (new / "postgresql.conf").write_text(conf)
    data.rename(primary.home / "old")
    new.rename(data)
    primary.bin_dir = new_bin
    if logins_late:
        (data / "pg_hba.conf").write_text("host all pgdiode all reject\n" + hba)
    plant.start(primary)
    if logins_late:
        time.sleep(3)
        (data / "pg_hba.conf").write_text(hba)
        plant.reload(primary)


def start_for_a_drill(new_lab, senders=1, **settings):
    lab = new_lab(FOR_PLANT, senders=senders, primary_settings={"autovacuum": "off", **settings})
    standby = add_standby(lab)
    bring_up(lab)
    h = lab.historian
    copies.wait_until_sent(h)
    assert follows(h)
    return h, h.primary, standby


def seen(h):
    return f"mirror {brief(h.mirrors[0])}; sender {brief(h.sender)}"


def doubts(h):
    return within(20, lambda: "the plant may be" in str(brief(h.sender)))


def asks_for_a_name(node, *words):
    """Waits until its reason has all the words, and gives the run that it would have named."""
    status = node.wait_until(
        lambda status: status["cause"] == "two_plants"
        and all(str(word) in status["reason"] for word in ("name-plant", *words)),
        "ask for the plant's name",
        plant.PATIENCE,
    )
    return re.search("name-plant ([0-9a-f]+)", status["reason"])[1]


def name_as_hinted(h, server):
    """Once that server is the one that is shipped, and only from the corporate side."""
    (mirror,) = h.mirrors

    def named():  # The command fails if the sender has lost its stream since the status.
        run = asks_for_a_name(mirror, f"port {server.port} (shipped")
        return mirror.run("name-plant", run, check=False).returncode == 0

    wait_for(named, "the plant to be named", plant.PATIENCE)


def start_for_a_failover(new_lab, **options):
    lab = new_lab(FOR_PLANT, **options)
    standby = add_standby(lab)
    bring_up(lab)
    wait_for_copy(lab.historian)
    return lab.historian, standby


def start_with_listed_standby(new_lab, **options):
    lab = new_lab(FOR_PLANT, primary_settings={"wal_keep_size": "128MB", "autovacuum": "off"}, **options)
    standby = add_standby(lab)
    bring_up(lab)
    h = lab.historian
    copies.wait_until_sent(h)
    return h, h.primary, standby


class Proxy(Relay):
    """Leads each new connection to the historian's present primary, and leaves the old ones alone."""

    def __init__(self, historian):
        self._historian = historian
        super().__init__(f"127.0.0.1:{historian.primary.port}")

    def _accept(self, *_):
        while True:
            try:
                client, _ = self._listener.accept()
                server = socket.create_connection(("127.0.0.1", self._historian.primary.port))
            except OSError:
                return
            for ends in ((client, server, False), (server, client, False)):
                threading.Thread(target=self._pump, args=ends, daemon=True).start()
