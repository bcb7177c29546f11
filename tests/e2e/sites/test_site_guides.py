"""A site of three corporate machines, from the package and the manual alone."""

import concurrent.futures
import os
import re
import statistics
import threading
import time

import psutil
import psycopg
import pytest
from guided_site import SITE_FILE, GuidedSite, wait_for_hub
from machine import PLANT_DATABASE, package_media
from site_machines import CORPORATE, site_machines
from story import LOSSLESS, PROMISED

from lab import wait_for
from lab.build import CHECKOUT

# A sender, three receivers, four mirrors and a balancer.
ONE_START_EACH = 9


@pytest.fixture
def site(own_network, tmp_path):
    with site_machines(tmp_path / "machines", package_media(tmp_path)) as machines:
        yield GuidedSite(machines)


def refusal(machine, command):
    done = machine.attempt(command)
    assert done.returncode == 1, done.stdout
    return done.stdout


def join_with_printed_sql(site, substation):
    script = site.follow(site.prepare_block(substation, "--sql=print"))
    password = site.plant.read(f"/etc/pgdiode/keys/{substation.name}.pgpass").strip().split(":")[-1]
    assert password not in script
    assert "no sender was set up" in refusal(site.plant, site.prepare_block(substation, "--sql=skip"))
    assert site.plant.run("ls -A /etc/pgdiode/sender") == "north.toml"
    substation.sql(script)
    site.plant.run("mv /run/pgdiode-send.pid /run/pgdiode-send@north.pid")
    assert "runs outside the service" in refusal(site.plant, site.prepare_block(substation, "--sql=skip"))
    site.plant.run("mv /run/pgdiode-send@north.pid /run/pgdiode-send.pid")
    site.join(substation, "--sql=skip")


def make_mistakes(site):
    """One that any machine can see, some that only one can, and one that reaches corp-c by hand."""
    good = site.home.read(SITE_FILE)
    line = f"site.toml, line {len(good.splitlines()) + 2}: "
    site.home.write(SITE_FILE, good + "[historian.west]\nnumber = 1\n")
    assert line + 'historian.west.number is that of "north" too' in refusal(site.home, "pgdiode site apply")
    site.home.write(
        SITE_FILE, good + "[machine.corp-b.mirror]\ntls = {certificate = 'no.crt', key = 'no.key'}\n"
    )
    said = refusal(site.home, "pgdiode site apply")
    assert line + 'for the mirror of "north" on corp-b, tls.certificate is of no use' in said
    assert site.machines["corp-b"].read(SITE_FILE) == site.machines["corp-c"].read(SITE_FILE) == good
    site.home.write(SITE_FILE, good)
    site.edit("[machine.corp-b]", "[machine.corp-b]\nremote_shell = ['ssh', '10.1.0.13']")
    assert "meant for machine corp-b has reached corp-c" in refusal(site.home, "pgdiode site apply")
    assert "hub" not in site.machines["corp-c"].run("ls /etc/pgdiode/keys")
    site.home.write(SITE_FILE, good + "[historian.north.balancer]\nordinary_listen = '0.0.0.0:5499'\n")
    holder = "import os, socket; held = socket.create_server(('', 5499)); os.system('pgdiode site apply')"
    assert line + "for the balancer" in site.home.run(f'python3 -c "{holder}"')
    assert "site/mirror/HISTORIAN.toml" in site.home.attempt(f"pgdiode reseed --config {SITE_FILE}").stdout
    site.home.write(SITE_FILE, good)
    site.machines["corp-c"].write(SITE_FILE, good + "[miror]\nmachines = []\n")
    assert line in refusal(site.machines["corp-c"], "systemctl reload pgdiode-site")


def rotate_keys(site):
    """Both kinds, and each command names the next. corp-c cannot be reached at first."""

    def keys(machine, verb, options=""):
        holder = "sender" if machine is site.plant else "receiver"
        return machine.attempt(f"pgdiode keys {verb} /etc/pgdiode/keys/north.{holder}.key {options}").stdout

    def wait_for_accepted(count):
        site.wait_for_nodes(
            "north",
            lambda status: sum(key["state"] == "accepted" for key in status["keys"]) == count,
            f"accept {count} keys",
        )

    old = dict(re.findall(r"(plant|channel) key (\w+)", keys(site.home, "show")))
    assert "`pgdiode site add`" in keys(site.plant, "rotate")
    site.plant.run("mv /etc/pgdiode/keys/north.enrolment /media/usb")
    site.home.run("mv /run/machines/10.1.0.13 /run/machines/away")
    assert "has not reached corp-c" in refusal(site.home, site.add)
    site.home.run("mv /run/machines/away /run/machines/10.1.0.13")
    assert "`pgdiode keys activate`" in site.follow(site.add)
    wait_for_accepted(3)
    assert "`pgdiode keys revoke`" in keys(site.plant, "activate")
    assert "`pgdiode site apply`" in keys(site.home, "rotate")
    site.home.run("pgdiode site apply")
    wait_for_accepted(4)

    assert "29000 plus" in keys(site.home, "revoke", old["plant"])
    wait_for(
        lambda: "`pgdiode site apply`"
        in keys(site.home, "revoke", old["plant"] + " --receiver 10.1.0.11:29001"),
        "the plant to be heard under its new key",
        180,
    )
    assert "`pgdiode site apply`" in keys(site.home, "revoke", old["channel"])
    assert "`pgdiode site apply`" in keys(site.home, "reissue")
    site.home.run("pgdiode site apply")
    wait_for_accepted(2)


def restart_every_machine(site, name):
    """As an upgrade does. The balancer runs on, and the mirrors take turns."""
    before = site.starts(name)
    for machine in CORPORATE:
        site.machines[machine].run("pgdiode site restart")
    wait_for(lambda: site.starts(name) >= before + 7, "each receiver and mirror to restart", 300, 0.5)
    site.wait_for_nodes(name, lambda status: status["state"] == "live", "be live")
    assert site.home.read("/var/log/pgdiode-site.log").count(f"balancer {name}: started") == 1
    for machine in CORPORATE:
        logbook = site.machines[machine].run(f"pgdiode logbook /var/lib/pgdiode/{name}.mirror")
        assert 'asks for "restart"' in logbook


def follow_the_page_on_routes(site):
    commands = re.findall(r"(?m)^    ((?:psql|pg_dump) .*)", (CHECKOUT / "docs/routes.md").read_text())
    psql, pg_dump = (f"cd /tmp; {command}" for command in commands)
    ask = f"{psql} -Atc 'SELECT current_user'"
    login = {"PGPASSWORD": "hub-password"}
    wait_for(lambda: site.home.attempt(ask, **login).stdout.endswith("engineering\n"), "a route", 180, 0.5)
    site.home.run(pg_dump, **login)
    assert "TABLE DATA public readings" in site.home.run("pg_restore --list /tmp/north.dump")


def test_substations_come_and_go_and_the_first_never_notices(site):
    north = site.new_substation()
    on_the_plant, at_home = site.join(north)
    assert re.search("fingerprint [0-9a-f ]{35}", on_the_plant)[0] in at_home
    assert "Its mirrors need PostgreSQL 15" in at_home and "10.1.0.11:22001" in at_home
    assert site.home.run("ls -A /media/usb") == ""
    assert site.machines["corp-c"].run("ls /etc/pgdiode/keys").split() == [
        "north.mirror.key",
        "north.receiver.key",
    ]
    assert "pgdiode.state" in site.follow(site.trial).splitlines()[-4]
    site.wait_until_live(north)
    north.connect()
    north.lag()
    hub = site.hub_session()
    follow_the_page_on_routes(site)
    assert site.machines["corp-c"].run(f"stat -c %a:%G {SITE_FILE}") == "640:pgdiode"

    second = site.new_substation()
    join_with_printed_sql(site, second)
    site.wait_until_live(second)
    second.connect()
    second.lag()
    wait_for_hub(hub, [north, second])
    shown = site.home.attempt(f"pgdiode status --timeout 60 --config {SITE_FILE}").stdout
    assert re.search(r"hub-corp-b +\w+ +10.1.0.12:5440", shown)
    vaults = "ls /var/lib/pgdiode/vaults/{north,site2}.mirror/*"
    wait_for(lambda: site.machines["corp-c"].attempt(vaults).returncode == 0, "both vaults", 180, 0.5)

    site.edit("number = 2", "number = 2\nretired = true")
    site.home.run("pgdiode site apply")
    with pytest.raises(psycopg.OperationalError):
        wait_for(lambda: not second.reader.execute("SELECT 1"), "the retired historian's session to end")
    wait_for(lambda: "site2" not in site.home.run("ps -u pgdiode -o args="), "its programs to stop", 180, 0.5)

    rotate_keys(site)
    make_mistakes(site)
    north.lag()
    wait_for_hub(hub, [north])
    assert site.starts("north") == ONE_START_EACH

    # All programs share one log. If one made it non-blocking, mirrors would lose records of their readers.
    flags = site.home.run("awk '/^flags/ {print $2}' /proc/$(</run/pgdiode-site.pid)/fdinfo/2")
    assert not int(flags, 8) & os.O_NONBLOCK

    restart_every_machine(site, "north")

    # corp-c still has the file with a mistake, and starts from the last good one.
    site.machines["corp-c"].run("systemctl stop pgdiode-site; systemctl start pgdiode-site")
    site.wait_until_live(north)


@pytest.mark.long
@pytest.mark.timed
def test_fourteen_historians_take_45_commands_and_a_fifteenth_disturbs_none(site, create_lab):
    """All machines share our cores. So as a control, a like historian starts in a lab that shares no
    process and no fibre with the site. Only what "during" has beyond "control" is the site's doing."""
    for _ in range(14):
        site.join(site.new_substation())
    site.follow(site.trial)
    commands, first = site.commands, list(site.substations)
    for substation in first:
        site.wait_until_live(substation)
        substation.connect()
    hub = site.hub_session()
    wait_for_hub(hub, first)
    fifteenth = site.new_substation()
    control = create_lab(mirrors=3, audit_mirrors=1, link_mbit=100, buffers_mb=16, diode_args=LOSSLESS)
    control.historian.primary.sql("CREATE DATABASE like_the_fifteenth")
    control.historian.primary.sql(PLANT_DATABASE.partition("SET ROLE collector;")[2])
    lags, done, intervals = [], threading.Event(), {}

    def load(substation):
        while not done.wait(0.05):
            lags.append((time.monotonic(), substation.lag()))

    def reload():
        for _ in range(10):
            site.plant.run("systemctl reload pgdiode-send")
            site.home.run("pgdiode site apply")

    def start_control():
        control.start()
        for mirror in control.historian.mirrors:
            mirror.wait_for_state("live", timeout=300)

    def add():
        site.join(fifteenth)
        site.wait_until_live(fifteenth)

    def measure(name, action=lambda: None):
        began = time.monotonic()
        psutil.cpu_percent()
        action()
        took = time.monotonic() - began
        time.sleep(max(0, 25 - took))
        intervals[name] = began, time.monotonic(), took, psutil.cpu_percent() / 100 * psutil.cpu_count()

    def lost_packets():
        receivers = [node for each in first for node in site.nodes(each.name) if node["role"] == "receiver"]
        return sum(
            node["link"]["lost"] + node["drops"]["socket"] + node["drops"]["queue"] for node in receivers
        )

    lost_before = lost_packets()
    with concurrent.futures.ThreadPoolExecutor(len(first)) as pool:
        loads = [pool.submit(load, substation) for substation in first]
        try:
            measure("before")
            measure("ten reloads", reload)
            measure("control", start_control)
            control.stop()
            measure("during", add)
            measure("after")
        finally:
            done.set()
    for each in loads:
        each.result()  # It raises if a session was ended.
    for name, (start, end, took, cores) in intervals.items():
        chosen = [lag for at, lag in lags if start <= at < end]
        median, p99 = (statistics.quantiles(chosen, n=100)[i] for i in (49, 98))
        print(
            f"FIGURE {name}: {len(chosen)} commits, median {median * 1000:.0f} ms, p99 {p99 * 1000:.0f} ms, "
            f"{cores:.1f} cores busy, done in {took:.0f} s"
        )
        assert p99 < PROMISED
    print(f"FIGURE {commands} commands, and the others lost {lost_packets() - lost_before} packets")
    wait_for_hub(hub, site.substations)
    assert commands <= 45
    assert [site.starts(substation.name) for substation in first] == [ONE_START_EACH] * 14
