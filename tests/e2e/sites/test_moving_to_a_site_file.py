"""Nodes that ran from files of their own go on under a site file, one machine at a time."""

import contextlib

import psycopg
from site_services import describe, move_to_a_site_file, wait_to_follow
from small_labs import FOR_COMMANDS, bring_up

from lab import toml, wait_for


def databases(h):
    return [
        (path, path.stat().st_ino) for m in h.mirrors for path in m.data_dir.glob("db-*/pgdata/PG_VERSION")
    ]


def buffers(mirror):
    with contextlib.suppress(psycopg.OperationalError):
        return mirror.value("SHOW shared_buffers")


def test_no_mirror_is_rebuilt_and_a_change_restarts_only_its_own(new_lab, cleanup):
    lab = new_lab(FOR_COMMANDS, receivers=2, mirrors=2)
    h = lab.historian
    bring_up(lab)
    before, settings, site_file = databases(h), describe(h), lab.site.home / "site.toml"
    assert len(before) == 2
    services = move_to_a_site_file(lab, cleanup)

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
