"""In a site, the manual's commands keep a new vault apart from the copy of a lost one."""

import pytest
from restore_tools import manuals_commands
from verdict import promise

from lab import wait_for

AS_NODE = "sudo -u pgdiode pgdiode"
CONFIG = "--config /var/lib/pgdiode/site/mirror/north.toml"


@pytest.mark.parametrize("lost", [False, True], ids=["kept", "lost"])
def test_the_copy_of_a_lost_vault_outlasts_the_next_copying(site, lost):
    line = manuals_commands("rsync")

    def stop_and_copy():
        wait_for(lambda: not site.a.attempt(f"{AS_NODE} drill {CONFIG}").returncode, "a drill", 180, 0.5)
        site.a.run("systemctl stop pgdiode-site")
        site.a.run(line.replace("backup:", "/srv/backup/"))

    site.a.run("install -d -o pgdiode /srv/vault /srv/backup")
    site.start('past.keep_days = 35\npast.directory = "/srv/vault"')
    site.join()
    stop_and_copy()
    copy = site.a.run("dirname $(find /srv/backup -name vault.lock)")
    drill = f"{AS_NODE} drill {CONFIG} --vault {copy}"
    site.a.run(drill)

    if lost:
        site.a.run("rm -r /srv/vault/*")
    site.a.run("systemctl start pgdiode-site")
    stop_and_copy()
    drilled = site.a.attempt(drill)
    promise(drilled.returncode == 0, drilled.stdout[-600:])
