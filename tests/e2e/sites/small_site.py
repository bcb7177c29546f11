"""The smallest site on throwaway machines. It skips the package and the manual, so it is up in seconds."""

import contextlib
import json
import shutil
import subprocess

from guided_site import SITE_FILE, Substation
from site_machines import CORPORATE, PLANT, site_machines
from steps import ask

from lab import build, wait_for
from lab.sql import Database

KEYS = "/etc/pgdiode/keys"
APPLY = "pgdiode site apply"
BALANCER = '[balancer]\nmachines = ["corp-a"]\nspread = "sessions"\n'
FLEET = '[fleet]\nmachines = ["corp-a"]\n'
# The first historian's ports, and the hub's.
ORDINARY, STRICT, MIRROR, HUB = 20001, 21001, 23001, 5440

INSTALL = """
cp -r usr/. /usr && sh postinst.sh configure
rm -rf /etc/postgresql/15 /var/lib/postgresql/15
sed -i 's/^hosts:.*/hosts: files/' /etc/nsswitch.conf
"""


def read(port, query="SELECT count(*) FROM readings", user="alice", machine="corp-a"):
    """As `ask`, in a new session."""
    server = Database()
    server.dsn = f"host=10.1.0.{CORPORATE[machine]} port={port} dbname=historian"
    return ask(server, query, user=user, password=f"{user}-password")


def wait_to_read(port, *query, **who):
    wait_for(lambda: read(port, *query, **who)[0], f"an answer at port {port}", 180, interval=0.3)


class SmallSite:
    def __init__(self, machines):
        self.machines, self.plant = machines, machines[PLANT]
        self.a, self.b = machines["corp-a"], machines["corp-b"]

    def start(self, more="", receivers=("corp-a",), mirrors=("corp-a",), by_name=()):
        """`more` goes on from the table [mirror]. The site has every machine that is mentioned."""
        text = f"[receiver]\nmachines = {json.dumps(receivers)}\nspool.quota_mb = 256\n"
        text += f"[mirror]\nmachines = {json.dumps(mirrors)}\npostgres.shared_buffers_mb = 16\n{more}\n"
        names = [name for name in CORPORATE if name in text]
        for name in names:
            address = name if name in by_name else f"10.1.0.{CORPORATE[name]}"
            text += f'[machine.{name}]\naddress = "{address}"\n'
        self.a.write(SITE_FILE, text)
        self.a.run(APPLY)
        for name in names:
            self.machines[name].run("systemctl start pgdiode-site")
        for machine in map(self.machines.get, names):
            started = "grep -q 'programs of the site' /var/log/pgdiode-site.log"
            wait_for(lambda: not machine.attempt(started).returncode, "the service", 180, interval=0.2)

    def person(self, name):
        return f'[[hub.person]]\nname = "{name}"\n{self.a.run(f"pgdiode password <<< {name}-password")}\n'

    def hub(self, machine="corp-a"):
        """The tables of a hub that lets alice in."""
        tables = f'[hub]\nmachines = ["{machine}"]\npostgres.shared_buffers_mb = 16\n'
        return tables + '[[hub.mapping]]\nrole = "engineering"\n' + self.person("alice")

    def edit(self, old, new):
        text = self.a.read(SITE_FILE)
        assert old in text, text
        self.a.write(SITE_FILE, text.replace(old, new), mode=int(self.a.run(f"stat -c %a {SITE_FILE}"), 8))

    def enrol(self, name):
        """Makes the keys of a historian that has no plant. Returns the command that adds it."""
        self.plant.run(f"pgdiode keygen --historian {name} --out /media/usb/{name}")
        return f"pgdiode site add /media/usb/{name}/{name}.enrolment"

    def prepare(self, rate_mbit=100, **environment):
        return self.plant.attempt(
            "pgdiode prepare --historian north --database historian --to 10.0.0.255:6181"
            f" --rate-mbit {rate_mbit} --quota-mb 256 --hub-role engineering --out /media/usb",
            **environment,
        )

    def add(self, substation):
        substation.sql("CREATE ROLE alice LOGIN PASSWORD 'alice-password' IN ROLE pgdiode_readers")
        self.a.run("pgdiode site add /media/usb/north.enrolment")

    def join(self):
        """Returns north, which has a plant."""
        north = Substation(self.plant, 1)
        prepared = self.prepare()
        assert prepared.returncode == 0, prepared.stdout
        self.add(north)
        return north


@contextlib.contextmanager
def installed(scratch):
    media = scratch / "media"
    install = ["env", f"DESTDIR={media}", "cmake", "--install", build.program("pgdiode").parent]
    subprocess.run([*install, "--prefix", "/usr", "--strip"], check=True, stdout=subprocess.DEVNULL)
    shutil.copy(build.CHECKOUT / "packaging/postinst.sh", media)
    with site_machines(scratch / "machines", media) as machines:
        for machine in machines.values():
            machine.run(INSTALL)
        yield SmallSite(machines)
    shutil.rmtree(media)
