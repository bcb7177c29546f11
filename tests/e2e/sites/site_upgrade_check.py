"""A site of the last release, with two historians, a hub and vaults, is upgraded under load by its packages.

It needs that release's package, so it is not part of the suite:

    PGDIODE_OLD_PACKAGE=/path/to/pgdiode_0.5.1_amd64.deb pytest -s tests/e2e/sites/site_upgrade_check.py
"""

import json
import os
import re
import shutil
import threading
import time
from collections import Counter

import psycopg
import pytest
from guided_site import SITE_FILE, GuidedSite, wait_for_hub
from machine import package_media
from site_machines import CORPORATE, site_machines

from lab import wait_for

HUB = "host=10.1.0.12 port=5440 user=alice password=hub-password"
STANDBY_PORT = 5442
TABLES = """
CREATE TABLE ledger (n int PRIMARY KEY, note text);
CREATE TABLE churn (n int, i int, note text);
CREATE INDEX ON churn (n);
CREATE TABLE total AS SELECT 0::bigint AS sum"""
STEP = """
WITH entry AS (INSERT INTO ledger VALUES (%(n)s, md5(%(n)s::text))),
     added AS (INSERT INTO churn SELECT %(n)s, i, md5(random()::text) FROM generate_series(1, 100) i),
     removed AS (DELETE FROM churn WHERE n = %(n)s - 200)
UPDATE total SET sum = sum + %(n)s"""
# Each step changes all three tables, so the first column gives the others.
ANSWER = """
SELECT (SELECT count(*) FROM ledger {where}), (SELECT sum(n) FROM ledger {where}),
       (SELECT sum FROM total {where}), (SELECT count(*) FROM churn {where})"""
# The changelog tells of this warning.
GRANT = "pg_authid"


def right_answer(steps):
    return steps, steps * (steps + 1) // 2, steps * (steps + 1) // 2, 100 * min(steps, 200)


class OldSite(GuidedSite):
    def _describe(self, text):
        super()._describe(text)
        self.home.write(SITE_FILE, re.sub("(?m)^direct = .*\n", "", self.home.read(SITE_FILE)))


class Traffic:
    """Writes to the plants, reads from every address, and notes what the nodes complain of."""

    def __init__(self, site):
        self.site, self.phase = site, "the start"
        self.steps, self.answers, self.errors, self.alarms = Counter(), Counter(), Counter(), Counter()
        self.wrong, self.locks = [], {each.name: threading.Lock() for each in site.substations}
        self._ended, self._threads = threading.Event(), []

    def _repeat(self, step, *arguments):
        def loop():
            while not self._ended.wait(0.1):
                try:
                    step(*arguments)
                except psycopg.Error as error:
                    text = re.sub(r"\d+", "N", " ".join(str(error).split()))
                    self.errors[self.phase, arguments[-1], error.sqlstate, text[-150:]] += 1

        self._threads.append(threading.Thread(target=loop))
        self._threads[-1].start()

    def __enter__(self):
        for each in self.site.substations:
            with self.plant(each) as plant:
                plant.execute(TABLES)
                plant.execute(STEP, {"n": 1})
            self._repeat(self._write, each, "writer")
            for last in CORPORATE.values():
                self._repeat(self._read, each, f"10.1.0.{last}:{23000 + each.number}", "mirror")
            self._repeat(self._read, each, f"10.1.0.11:{20000 + each.number}", "balancer")
            self._repeat(self._read, each, "10.1.0.12:5440", "hub")
        self._repeat(self._watch)
        return self

    def __exit__(self, *_):
        self._ended.set()
        for thread in self._threads:
            thread.join()
        for title in ("errors", "alarms"):
            print(f"--- {title}", *(f"{n} {what}" for what, n in getattr(self, title).items()), sep="\n")
        print(f"--- steps: {dict(self.steps)}")

    def plant(self, each):
        return psycopg.connect(
            f"host=10.9.0.1 port={each.port} user=collector dbname=historian", autocommit=True
        )

    def _write(self, each, _):
        with self.locks[each.name], self.plant(each) as plant:
            (steps,) = plant.execute("SELECT max(n) FROM ledger").fetchone()
            for n in range(steps + 1, steps + 4):
                self.steps[each.name] = n
                plant.execute(STEP, {"n": n})
            if n % 100 < 3:
                plant.execute("VACUUM")

    def _read(self, each, address, kind):
        host, port = address.split(":")
        password, where = "alice-password", ""
        if kind == "hub":
            password, where = "hub-password", f"WHERE historian = '{each.name}'"
        login = {"user": "alice", "dbname": "historian", "password": password, "connect_timeout": 10}
        with psycopg.connect(host=host, port=port, autocommit=True, **login) as reader:
            for _ in range(5):
                answer = reader.execute(ANSWER.format(where=where)).fetchone()
                if answer != right_answer(answer[0]) or answer[0] > self.steps[each.name]:
                    self.wrong.append((self.phase, address, answer))
                self.answers[each.name, address] = answer[0]
                self._ended.wait(0.1)

    def complaints(self):
        """The problems that the fleet page would show."""
        fleet = json.loads(self.site.home.attempt(f"pgdiode status --json --config {SITE_FILE}").stdout)
        return {
            (each["state"], re.sub(r"\d+", "N", problem["text"]))
            for each in fleet["historians"] + fleet["hubs"]
            for problem in each["problems"] + each.get("further_problems", [])
        }

    def _watch(self):
        self.alarms.update((self.phase, *each) for each in self.complaints())
        self._ended.wait(0.4)

    def settle(self, but=None):
        """Until every address gives 50 more steps, and nothing is amiss."""

        def caught_up():
            return len(self.answers) == 10 and all(n >= goal[name] for (name, _), n in self.answers.items())

        wait_for(lambda: len(self.steps) == 2, "the writers")
        goal = {name: steps + 50 for name, steps in self.steps.items()}
        wait_for(caught_up, f"every address to follow after {self.phase}", 300, interval=0.2)
        if but:
            wait_for(lambda: all(but in text for _, text in self.complaints()), "other alarms to end", 120)
        else:
            status = f"pgdiode status --config {SITE_FILE}"
            wait_for(lambda: self.site.home.attempt(status).returncode == 0, "all alarms to end", 120, 0.5)
        assert self.wrong == []

    def moment(self, each):
        """A time, and the answer that the plant gave then."""
        with self.locks[each.name], self.plant(each) as plant:
            time_of = "SELECT to_char(clock_timestamp() AT TIME ZONE 'UTC', 'YYYY-MM-DD HH24:MI:SS.US\"Z\"')"
            return (
                each,
                plant.execute(time_of).fetchone()[0],
                plant.execute(ANSWER.format(where="")).fetchone(),
            )


def add_a_standby(site, north):
    site.plant.run(
        f"pg_createcluster --locale C.UTF-8 --port {STANDBY_PORT} -o shared_buffers=16MB 15 standby\n"
        "cp /etc/postgresql/15/north/pg_hba.conf /etc/postgresql/15/standby\n"
        # With another name, the last 5 s before the failover would be refused by time.
        "pg_conftool 15 standby set cluster_name 15/north\n"
        "pg_conftool 15 standby set listen_addresses '*'; rm -r /var/lib/postgresql/15/standby\n"
        "sudo -u postgres pg_basebackup -R --checkpoint=fast -D /var/lib/postgresql/15/standby\n"
        "pg_ctlcluster 15 standby start"
    )
    path = "/etc/pgdiode/sender/north.toml"
    both = f"host=127.0.0.1,127.0.0.1 port={north.port},{STANDBY_PORT} "
    text = re.sub(r"\b(host|port)=[^ \"]+ ?", "", site.plant.read(path))
    site.plant.write(path, text.replace('conninfo = "', f'conninfo = "{both}'))
    site.plant.run("systemctl reload pgdiode-send")


def programs(machine):
    each = "for pid in $(pgrep --ns $$ --nslist net -x pgdiode); do readlink /proc/$pid/exe; done"
    return set(machine.attempt(each).stdout.splitlines())


def upgrade(machine, restart):
    """The package would restart the service itself, if these machines had systemd."""
    machine.run(f"apt-get install --yes ./new/pgdiode_*.deb; {restart}")
    wait_for(lambda: programs(machine) == {"/usr/bin/pgdiode"}, "only the new program to run", 300, 0.2)


def on_each(site, command):
    return [site.machines[name].run(command) for name in CORPORATE]


def vault_command(each, command):
    config = f"/var/lib/pgdiode/site/mirror/{each.name}.toml"
    return f"cd /; runuser -u pgdiode -- pgdiode {command} --config {config}"


@pytest.fixture
def site(own_network, tmp_path):
    media = tmp_path / "old"
    media.mkdir(mode=0o755)
    shutil.copy(os.environ["PGDIODE_OLD_PACKAGE"], media)
    package_media(tmp_path).rename(media / "new")
    with site_machines(tmp_path / "machines", media) as machines:
        site = OldSite(machines)
        for _ in range(2):
            site.join(site.new_substation())
        add_a_standby(site, site.substations[0])
        for each in site.substations:
            site.wait_until_live(each)
        with site.hub_session() as hub:
            wait_for_hub(hub, site.substations)
        yield site


@pytest.mark.parametrize(
    "order", ["corp-a corp-c corp-b", "corp-b corp-a corp-c"], ids=["hub_last", "hub_first"]
)
def test_a_site_is_upgraded_one_machine_at_a_time_and_its_senders_last(site, order):
    north, south = site.substations
    vaults, moments = site.machines["corp-c"], []
    databases = "ls -d /var/lib/pgdiode/*/db-*"

    with Traffic(site) as traffic:

        def begin(phase):
            moments.extend(map(traffic.moment, site.substations))
            traffic.phase = phase
            print(f"=== {time.strftime('%X')} {phase}")

        traffic.settle()
        begin("a snapshot by the old release")
        for each in site.substations:
            each.sql("CHECKPOINT")
            traffic.settle()
            vaults.run(vault_command(each, "past --snapshot"))
        built = on_each(site, databases)

        for name in order.split():
            begin(f"the upgrade of {name}")
            upgrade(site.machines[name], "runuser -u pgdiode -- pgdiode site restart")
            traffic.settle()
            site.home.write(SITE_FILE, f"# {name} has been upgraded.\n{site.home.read(SITE_FILE)}")
            site.home.run("pgdiode site apply")

        begin("the first changes of the site file")
        site.home.run("pgdiode site apply")
        site.edit('role = "engineering"', 'direct = true\nrole = "engineering"')
        site.home.run("pgdiode site apply")
        traffic.settle()

        begin("a cut")
        site.plant.run("tc qdisc add dev eth1 root pfifo limit 0")
        site.wait_for_nodes("north", lambda status: status["state"] == "stale", "be stale")
        cut_at = traffic.steps["north"]
        wait_for(lambda: traffic.steps["north"] > cut_at + 200, "writes during the cut", 120)
        site.plant.run("tc qdisc del dev eth1 root")
        traffic.settle()

        begin("a failover")
        with traffic.locks["north"]:
            site.plant.run("pg_ctlcluster 15 north stop; pg_ctlcluster 15 standby promote")
            north.port = STANDBY_PORT
        traffic.settle()

        begin("a base copy")
        copies = "find /var/lib/pgdiode/vaults -name '*.copy' -path '*/snapshots/*' | wc -l"
        before = int(vaults.run(copies))
        site.plant.run(f"pgdiode resend --copy --config /etc/pgdiode/sender/{south.name}.toml")
        wait_for(lambda: int(vaults.run(copies)) > before, "the vault to store the copy", 300, 0.5)
        traffic.settle()

        begin("the upgrade of the sender")
        north.sql("GRANT SELECT (oid, xmin) ON pg_authid TO pgdiode")
        traffic.settle()
        upgrade(site.plant, "systemctl stop pgdiode-send; systemctl start pgdiode-send")
        traffic.settle(but=GRANT)
        site.follow(site.prepare_block(south))
        traffic.settle()
        for each in site.substations:
            site.plant.run(f"pgdiode check --config /etc/pgdiode/sender/{each.name}.toml")

        begin("the restores")
        traffic.settle()
        for each, moment, answer in moments:
            with psycopg.connect(HUB, dbname=f"{each.name}@{moment}") as past:
                assert past.execute(ANSWER.format(where="")).fetchone() == answer == right_answer(answer[0])
        for each, moment, _ in moments[:4]:
            assert " passed: " in vaults.run(vault_command(each, f"drill --at '{moment}'"))
        traffic.settle()

    assert on_each(site, databases) == built
    assert not any(state == "halted" for _, state, _ in traffic.alarms)
