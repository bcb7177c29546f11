"""The package and its guides as a new user meets them: a real systemd, and a database that no lab made."""

import os
import re
import shlex
from pathlib import Path

import pytest
from machine import PLANT_DATABASE, booted, code_blocks, package_media
from other_systems import make_root

from lab.waiting import wait_for

UNITS = ["pgdiode-site", "pgdiode-send"]
NODE_UNITS = ["pgdiode-receive@north", "pgdiode-send@north", "pgdiode-mirror@north"]
STANDBY = "head -q -n 1 /var/lib/pgdiode/north.mirror/db-*/pgdata/postmaster.pid"

THE_SITE = f"""
ip address add 10.0.0.2/32 dev lo
echo "127.0.0.1 localhost $(hostname)" > /etc/hosts
mkdir -p /media/usb
useradd --create-home operator1
echo 'operator1 ALL=(ALL) NOPASSWD: ALL' > /etc/sudoers.d/operator1
rm -rf /etc/postgresql/15 /var/lib/postgresql/15
pg_createcluster --locale C.UTF-8 15 plant
systemctl start postgresql@15-plant
sudo -u postgres psql -v ON_ERROR_STOP=1 <<'SQL'
{PLANT_DATABASE}
SQL
"""

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can boot a machine")


def on_the_plant(machine, sql):
    return machine.run(f"sudo -u postgres psql -Atq -v ON_ERROR_STOP=1 historian <<< {shlex.quote(sql)}")


def mirror_shows(machine, sql, expected, port=20001):
    command = f"psql -At 'host=10.0.0.2 port={port} user=alice dbname=historian' -c {shlex.quote(sql)}"
    wait_for(
        lambda: machine.attempt(command, PGPASSWORD="alice-password").stdout.strip() == expected,
        f"{sql} to give {expected}",
        180,
    )


@pytest.fixture
def machine(tmp_path):
    with booted(tmp_path / "machine", package_media(tmp_path)) as machine:
        machine.run(THE_SITE)
        yield machine


def follow(machine, steps):
    """Returns what the last step printed."""
    for language, text in steps:
        if language == "toml":
            text = "sudo cp /usr/share/pgdiode/examples/site.toml /etc/pgdiode/"
        if language == "sql":
            text = f"sudo -u postgres psql -v ON_ERROR_STOP=1 <<< {shlex.quote(text)}"
        text = text.replace("10.0.0.255", "10.0.0.2").replace("10.1.0.11", "10.0.0.2")
        text = text.replace("pgdiode password", "echo alice-password | pgdiode password")
        said = machine.run(text, user="operator1", PGPASSWORD="alice-password")
    return said


def test_the_guide_leads_from_the_package_to_a_mirror(machine):
    """The one machine is both sides."""
    said = follow(machine, code_blocks("setup.md") + code_blocks("add-a-substation.md"))
    assert "pgdiode.state" in said.splitlines()[-4]
    mirror_shows(machine, "SELECT sum(value) FROM readings", "5000050000")
    on_the_plant(machine, "SET ROLE collector; CREATE TABLE later AS SELECT 7 AS n")
    mirror_shows(machine, "SELECT n, current_setting('pgdiode.state') FROM later", "7|live")

    # The services are confined, and the standby is as well as it is outside them.
    for unit in (*UNITS, *NODE_UNITS, "pgdiode-hub"):
        machine.run(f"systemd-analyze security --no-pager --threshold=20 {unit} | tail -n 1")
    standby = machine.run(STANDBY)
    filters = "awk '/^Seccomp_filters/ {{ print $2 }}' /proc/{}/status"
    mirror = machine.run("systemctl show -P MainPID pgdiode-site")
    assert int(machine.run(filters.format(standby))) > int(machine.run(filters.format(mirror)))

    # A mirror can enter another system's root, and the site's other programs get a filter against that.
    follow(machine, code_blocks("other-systems.md"))
    make_root(Path(f"/proc/{machine.init}/root/opt/plant"))
    machine.run("""sed -i '/^.mirror.$/a postgres.root = "/opt/plant"' /etc/pgdiode/site.toml""")
    receiver = machine.run("pgrep -u pgdiode -f 'pgdiode receive'")
    assert int(machine.run(filters.format(receiver))) > int(machine.run(filters.format(mirror)))

    # They come back after a crash, and after an upgrade.
    machine.run(f"systemctl kill --kill-whom=main --signal=KILL {' '.join(UNITS)}")
    on_the_plant(machine, "UPDATE later SET n = 8")
    mirror_shows(machine, "SELECT n FROM later", "8")
    machine.run(f"test /proc/$({STANDBY})/root/usr -ef /opt/plant/usr")
    balancer = machine.run("pgrep -u pgdiode -x haproxy")
    machine.run("dpkg --install pgdiode_*.deb")
    # The site, its fleet page and three nodes. The old program's name would end in "(deleted)".
    programs = "for pid in $(pgrep -u pgdiode -x pgdiode); do readlink /proc/$pid/exe; done"
    wait_for(lambda: machine.attempt(programs).stdout == "/usr/bin/pgdiode\n" * 5, "the new program", 180)
    assert machine.run("pgrep -u pgdiode -x haproxy") == balancer
    assert 'asks for "restart"' in machine.run("pgdiode logbook /var/lib/pgdiode/north.mirror")
    on_the_plant(machine, "UPDATE later SET n = 9")
    mirror_shows(machine, "SELECT n FROM later", "9")

    # The services of single nodes run the same data from the examples' files.
    machine.run(f"systemctl stop {' '.join(UNITS)}")
    for role in ("receiver", "mirror"):
        machine.run(f"cp /usr/share/pgdiode/examples/{role}.toml /etc/pgdiode/{role}/north.toml")
    machine.run(f"systemctl start {' '.join(NODE_UNITS)}")
    machine.run(f"systemctl reload {' '.join(NODE_UNITS)}")
    on_the_plant(machine, "UPDATE later SET n = 10")
    mirror_shows(machine, "SELECT n FROM later", "10", port=5433)
    machine.run("systemctl stop pgdiode-send@north pgdiode-receive@north")
    machine.run("cp /usr/share/pgdiode/examples/fleet.toml /etc/pgdiode/")
    machine.run("systemctl start pgdiode-receive pgdiode-send pgdiode-fleet")
    on_the_plant(machine, "UPDATE later SET n = 11")
    mirror_shows(machine, "SELECT n FROM later", "11", port=5433)

    # The fleet page asks from another machine, at the ports that its example names.
    for port in (6191, 6192):
        machine.run(f"grep -w {port} /usr/share/pgdiode/examples/fleet.toml")
        assert "north" in machine.attempt(f"pgdiode status http://10.0.0.2:{port}").stdout

    assert "north | live" in " ".join(follow(machine, code_blocks("hub.md", "## Set one up")).split())
    machine.run("systemctl reload pgdiode-hub")

    manual = machine.run("dpkg --fsys-tarfile pgdiode_*.deb | tar -xO --wildcards '*.1.gz' | man -l -")
    assert "pgdiode keys revoke" in manual and "is a wrong" in " ".join(manual.split())

    machine.run("dpkg --purge pgdiode")
    assert machine.attempt("pgrep -u pgdiode").returncode == 1
    machine.run("ls /etc/pgdiode/keys/north.sender.key /var/lib/pgdiode/north.mirror/owner")


def test_a_change_that_cannot_start_fails_its_command_and_ends_no_service(machine):
    follow(machine, code_blocks("setup.md") + code_blocks("add-a-substation.md"))
    site, sender = "/etc/pgdiode/site.toml", "/etc/pgdiode/sender/north.toml"
    name = re.search(r"(?m)^\[machine\.([\w-]+)\]", machine.read(site))[1]
    password = machine.run("echo alice-password | pgdiode password")
    with_hub = (
        f"{machine.read(site)}\n[hub]\nmachines = ['{name}']\npostgres.locale = 'C'\n"
        f"[[hub.mapping]]\nrole = 'alice'\n[[hub.person]]\nname = 'alice'\n{password}\n"
    )
    machine.write(site, with_hub)
    machine.run("pgdiode site apply")
    main_pids = f"systemctl show -P MainPID {' '.join(UNITS)}"
    before = machine.run(main_pids)

    machine.write(site, machine.read(site).replace("'C'", "'en_UK.UTF-8'"))
    applied = machine.attempt("pgdiode site apply")
    assert applied.returncode == 1 and "en_UK" in applied.stdout
    assert machine.attempt("systemctl reload pgdiode-site").returncode == 1
    machine.run(f"""sed -i 's/^status_listen.*/status_listen = "127.0.0.1:5432"/' {sender}""")
    assert machine.attempt("systemctl reload pgdiode-send").returncode == 1
    on_the_plant(machine, "SET ROLE collector; CREATE TABLE later AS SELECT 7 AS n")
    mirror_shows(machine, "SELECT n FROM later", "7", port=5440)
    assert machine.run(main_pids) == before

    machine.run("systemctl restart pgdiode-site")
    mirror_shows(machine, "SELECT n FROM later", "7", port=5440)
    status = f"pgdiode status --json --config {site}"
    wait_for(lambda: "has not taken it up" in machine.attempt(status).stdout, "the status to tell", 180)
