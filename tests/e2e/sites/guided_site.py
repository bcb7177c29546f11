"""A site that is set up by the commands of docs/setup.md and docs/add-a-substation.md."""

import contextlib
import json
import re
import shlex
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import psycopg
from machine import PLANT_DATABASE, code_blocks
from site_machines import CORPORATE, PLANT

from lab import wait_for

SITE_FILE = "/etc/pgdiode/site.toml"
PLACES = {
    "every machine": [PLANT, *CORPORATE],
    "each corporate machine": list(CORPORATE),
    "the plant's machine": [PLANT],
    "corp-a": ["corp-a"],
}


def get(url):
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=60) as answer:
        return json.load(answer)


def session(where):
    def attempt():
        with contextlib.suppress(psycopg.OperationalError):
            return psycopg.connect(where, user="alice", dbname="historian", autocommit=True)

    return wait_for(attempt, f"a session at {where}", 180, interval=0.2)


def wait_for_hub(hub, substations):
    """Until that session reads just these. A mirror that is not live for a moment fails the query."""

    def reads_them():
        try:
            found = hub.execute("SELECT historian, count(*) FROM readings GROUP BY 1").fetchall()
        except psycopg.Error:
            assert not hub.closed
            return False
        return {name for name, rows in found if rows >= 100000} == {each.name for each in substations}

    wait_for(reads_them, "the hub to read every historian", 180, interval=0.2)


class Substation:
    """A primary on the plant's machine, which knows nothing of pgdiode yet."""

    def __init__(self, plant, number):
        self.number, self.name, self.port = number, "north" if number == 1 else f"site{number}", 5431 + number
        self._plant = plant
        settings = "-o shared_buffers=16MB -o listen_addresses='*'"
        plant.run(
            f"pg_createcluster --locale C.UTF-8 --port {self.port} {settings} 15 {self.name} -- --no-sync\n"
            f"echo 'host all collector 10.9.0.254/32 trust' >>/etc/postgresql/15/{self.name}/pg_hba.conf\n"
            f"pg_ctlcluster 15 {self.name} start"
        )
        self.sql(PLANT_DATABASE)

    def sql(self, script):
        self._plant.run(
            f"sudo -u postgres psql -q -p {self.port} -v ON_ERROR_STOP=1 <<< {shlex.quote(script)}"
        )

    def connect(self):
        """Opens a session on the primary, and one through the balancer. Neither is ever opened again."""
        self.writer = psycopg.connect(
            f"host=10.9.0.1 port={self.port} user=collector dbname=historian", autocommit=True
        )
        self.reader = session(f"host=10.1.0.11 port={20000 + self.number} password=alice-password")
        self._marks = 0

    def lag(self):
        """Commits some rows, and returns the seconds until the reader sees them."""
        self._marks += 1
        rows = "INSERT INTO readings SELECT n, random() FROM generate_series(1, 200) n"
        self.writer.execute(f"WITH bulk AS ({rows}) INSERT INTO marks VALUES (%s)", [self._marks])
        committed = time.monotonic()
        seen = "SELECT count(*) FROM marks"
        wait_for(
            lambda: self.reader.execute(seen).fetchone()[0] == self._marks, "a commit", 180, interval=0.005
        )
        return time.monotonic() - committed


class GuidedSite:
    """`commands` counts what an operator has typed on all machines, with an edit of a file as one."""

    def __init__(self, machines):
        self.machines, self.plant, self.home = machines, machines[PLANT], machines["corp-a"]
        self.commands = 0
        self.substations = []
        self.plant.run("rm -rf /etc/postgresql/15 /var/lib/postgresql/15")
        for language, text in code_blocks("setup.md"):
            if language == "toml":
                self._describe(text.replace("shared_buffers_mb = 1024", "shared_buffers_mb = 16"))
            else:
                self.follow(text)
        self.prepare, self.add, self.person, self.trial = (
            text for _, text in code_blocks("add-a-substation.md")
        )

    def _describe(self, text):
        """With the manual's vaults and hub."""
        more = "".join(block for _, block in code_blocks("site-file.md") if "[historian." not in block)
        password = self.home.run("pgdiode password <<< hub-password")
        self.home.write(SITE_FILE, text + re.sub("(?m)^password = .*", password, more))
        self.commands += 2

    def hub_session(self):
        return session("host=10.1.0.12 port=5440 password=hub-password")

    def follow(self, block):
        """Runs a block where its first line says, and returns the last output."""
        machines = [self.machines[name] for name in PLACES[re.match("# On (.*)", block)[1]]]
        self.commands += len(machines) * (len(block.replace("\\\n", "").splitlines()) - 1)
        with ThreadPoolExecutor() as pool:
            return list(pool.map(lambda machine: machine.run(block, PGPASSWORD="alice-password"), machines))[
                -1
            ]

    def new_substation(self):
        self.substations.append(Substation(self.plant, len(self.substations) + 1))
        return self.substations[-1]

    def prepare_block(self, substation, options=""):
        if substation.number > 1:
            options += f" --primary port={substation.port}"
        # Repair uses whatever the link has to spare, which costs processor time.
        block = self.prepare.replace("north", substation.name).replace("--rate-mbit 800", "--rate-mbit 100")
        return f"{block.rstrip()} --hub-role engineering {options}"

    def join(self, substation, options=""):
        """The one command on each side. Returns what the two printed."""
        on_the_plant = self.follow(self.prepare_block(substation, options))
        substation.sql(self.person)
        return on_the_plant, self.follow(self.add.replace("north", substation.name))

    def nodes(self, name):
        """The status of each node of a historian, found as Prometheus would find them."""
        targets = [
            t["targets"][0] for t in get("http://10.1.0.11:6170/targets") if t["labels"]["historian"] == name
        ]
        return [get(f"http://{target}/status") for target in targets]

    def wait_for_nodes(self, name, condition, what):
        def reached():
            try:
                nodes = self.nodes(name)
            except OSError:
                return False
            return len(nodes) == 7 and all(map(condition, nodes))

        wait_for(reached, f"all nodes of {name} to {what}", 300, interval=0.2)

    def wait_until_live(self, substation):
        self.wait_for_nodes(substation.name, lambda status: status["state"] == "live", "be live")

    def starts(self, name):
        """How often any node or balancer of that historian has started, on all machines."""
        logs = "".join(
            machine.attempt("cat /var/log/pgdiode-*.log").stdout for machine in self.machines.values()
        )
        return logs.count(f'of historian "{name}" has started') + logs.count(f"balancer {name}: started")

    def edit(self, old, new):
        text = self.home.read(SITE_FILE)
        assert old in text
        self.home.write(SITE_FILE, text.replace(old, new))
