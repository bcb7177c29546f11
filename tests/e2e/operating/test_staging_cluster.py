"""By docs/plant.md, nothing but the chosen tables reaches the corporate side."""

import re
import secrets
from pathlib import Path

import pytest
from burnt_plant import Fire
from kits.rights import postgres_from
from story import during

from lab import plant, wait_for
from lab.plant import PATIENCE

PAGE = Path(__file__).parents[3] / "docs/plant.md"
PUBLISH, PASSFILE, SUBSCRIBE = re.findall(r"```\w+\n(.*?)```", PAGE.read_text(), re.S)
TABLES = "CREATE TABLE readings (note text PRIMARY KEY); CREATE TABLE tags (name text PRIMARY KEY)"


def subscribe(lab, cleanup, password, more_tables=""):
    """Makes the lab's primary the staging cluster of a new server, which it returns."""
    h = lab.historian
    historian = plant.Spare(lab, 1)
    h.sender.configure({"primary.conninfo": h.primary.sender_dsn})
    historian.directory.mkdir()
    historian.initdb(re.search(r"password=(\S+)", historian.dsn)[1])
    historian.configure(
        {"wal_level": "logical", "unix_socket_directories": "", "listen_addresses": "127.0.0.1"}
    )
    plant.start(historian)
    cleanup.callback(historian.stop)
    historian.sql(f"{TABLES}; {more_tables}")
    historian.sql(PUBLISH.replace("choose-a-password", password))
    passfile = lab.site.home / "staging.pgpass"
    passfile.touch(0o600)
    passfile.write_text(PASSFILE.strip().replace("choose-a-password", password))
    lab.site.hand_over(passfile)
    h.primary.sql(TABLES)
    command = re.sub(
        "host=.* user=", f"host=127.0.0.1 port={historian.port} dbname=postgres user=", SUBSCRIBE
    )
    h.primary.sql(command.replace("/etc/postgresql", str(lab.site.home)))
    return historian


def test_mirrors_are_stale_while_the_subscription_is_stopped(start_lab, cleanup):
    lab = start_lab(receivers=1)
    staging, mirror = lab.historian.primary, lab.historian.mirrors[0]
    historian = subscribe(lab, cleanup, "secret")

    def wait_for_rows(count):
        wait_for(lambda: mirror.value("SELECT count(*) FROM readings") == count, "the readings", PATIENCE)
        mirror.wait_for_state("live", timeout=PATIENCE)

    def wait_until_stale():
        status = mirror.wait_until(lambda status: "outbound" in status["reason"], "name it", PATIENCE)
        assert status["state"] == "stale"

    historian.sql("INSERT INTO readings VALUES ('a')")
    lab.historian.sync()
    wait_for_rows(1)
    historian.stop()
    wait_until_stale()
    plant.start(historian)
    historian.sql("INSERT INTO readings VALUES ('b')")
    wait_for_rows(2)

    staging.sql("INSERT INTO readings VALUES ('c')")
    historian.sql("INSERT INTO readings VALUES ('c')")  # The worker fails on that, again and again.
    wait_until_stale()
    staging.sql("ALTER SUBSCRIPTION outbound DISABLE")
    wait_for_rows(3)


def assert_stale_for(mirror, words, seconds):
    mirror.wait_until(lambda status: words in status["reason"], "name the subscription", PATIENCE)
    for _ in during(seconds):
        assert mirror.status()["state"] == "stale"


def wait_until_live_with(mirror, table, count):
    wait_for(lambda: mirror.value(f"SELECT count(*) FROM {table}") == count, "the rows", PATIENCE)
    mirror.wait_for_state("live", timeout=PATIENCE)


@pytest.mark.parametrize("major", [14, 18])
def test_a_subscription_that_runs_and_brings_nothing_is_never_live(start_lab, cleanup, major):
    settings = {"wal_retrieve_retry_interval": "500ms"}
    lab = start_lab(receivers=1, pg_bin=postgres_from(major), primary_settings=settings)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    historian = subscribe(lab, cleanup, "secret", "CREATE TABLE alarms AS SELECT 1 AS n")
    h.primary.sql(
        """CREATE TABLE alarms (n int);
        CREATE FUNCTION fail() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN PERFORM pg_sleep(4); RAISE division_by_zero; END';
        CREATE TRIGGER late BEFORE INSERT ON tags FOR EACH ROW EXECUTE FUNCTION fail();
        ALTER TABLE tags ENABLE ALWAYS TRIGGER late"""
    )
    historian.sql("INSERT INTO readings VALUES ('a')")
    h.sync()
    wait_until_live_with(mirror, "readings", 1)

    # Each worker lasts for several looks, and then fails. A new sender knows nothing of the earlier ones.
    historian.sql("INSERT INTO readings VALUES ('b'); INSERT INTO tags VALUES ('flow')")
    assert_stale_for(mirror, "outbound", 6)
    h.sender.stop()
    h.sender.start()
    for _ in during(6):
        assert mirror.status()["state"] == "stale"
    h.primary.sql("DROP TRIGGER late ON tags")
    wait_until_live_with(mirror, "readings", 2)

    historian.sql("ALTER PUBLICATION outbound ADD TABLE alarms")  # The staging role may not read it.
    h.primary.sql("ALTER SUBSCRIPTION outbound REFRESH PUBLICATION")
    assert_stale_for(mirror, "has yet to copy", 4)
    historian.sql("GRANT SELECT ON alarms TO staging")
    wait_until_live_with(mirror, "alarms", 1)


def test_only_an_error_that_disables_a_subscription_makes_mirrors_stale(start_lab, cleanup):
    lab = start_lab(receivers=1, pg_bin=postgres_from(18))
    h, mirror = lab.historian, lab.historian.mirrors[0]
    # An earlier subscription leaves its place, which is before the leader's, to a parallel worker.
    historian = subscribe(lab, cleanup, "secret")
    h.primary.sql("ALTER SUBSCRIPTION outbound RENAME TO earlier")
    wait_for(lambda: h.primary.value("SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel"), "a copy")
    conninfo = h.primary.value("SELECT subconninfo FROM pg_subscription")
    historian.sql("ALTER ROLE staging SET debug_logical_replication_streaming = immediate")
    h.primary.sql(
        f"""CREATE SUBSCRIPTION outbound CONNECTION '{conninfo}'
        PUBLICATION outbound WITH (slot_name = second, copy_data = false, disable_on_error = true)"""
    )
    workers = "SELECT array_agg(worker_type) FROM pg_stat_get_subscription(NULL)"
    wait_for(lambda: h.primary.value(workers) == ["apply", "apply"], "both workers", PATIENCE)
    h.primary.sql("DROP SUBSCRIPTION earlier")
    historian.sql("INSERT INTO readings VALUES ('a')")
    h.sync()
    wait_until_live_with(mirror, "readings", 1)
    assert h.primary.value(workers) == ["parallel apply", "apply"]

    def stays_current():
        return all("outbound" not in mirror.status()["reason"] for _ in during(5))

    wait_for(stays_current, "the new worker to have outlasted its trial", PATIENCE)
    h.primary.sql("ALTER SUBSCRIPTION outbound DISABLE")
    assert stays_current()
    h.primary.sql("INSERT INTO readings VALUES ('b')")
    historian.sql("INSERT INTO readings VALUES ('b')")
    h.primary.sql("ALTER SUBSCRIPTION outbound ENABLE")
    assert_stale_for(mirror, "perhaps by an error", 2)
    h.primary.sql("ALTER SUBSCRIPTION outbound SET (disable_on_error = false)")
    mirror.wait_for_state("live", timeout=PATIENCE)


def test_an_excluded_table_and_the_plants_passwords_never_cross(start_lab, cleanup):
    lab = start_lab(receivers=1)
    h = lab.historian
    allowed, excluded, password = (secrets.token_hex(12) for _ in range(3))
    historian = subscribe(lab, cleanup, password, f"CREATE TABLE relays AS SELECT '{excluded}' AS code")
    historian.sql(f"INSERT INTO relays VALUES ('{excluded}'); INSERT INTO readings VALUES ('{allowed}')")
    h.sync()
    wait_for(lambda: h.mirrors[0].value("SELECT count(*) FROM readings"), "the reading to cross")

    # This unpacks the base copy and all WAL since, which goes back to before the subscription.
    fire = Fire(lab)
    fire.export()
    fire.restore()
    crossed = b"".join(path.read_bytes() for path in fire.pgdata.rglob("*") if path.is_file())
    hashes = [row[0] for row in historian.sql("SELECT rolpassword FROM pg_authid WHERE rolpassword <> ''")]
    assert len(hashes) == 2
    wanted = [allowed, "staging.pgpass", excluded, password, *hashes]
    assert [text for text in wanted if text.encode() in crossed] == [allowed, "staging.pgpass"]
