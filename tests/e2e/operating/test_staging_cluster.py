"""By docs/plant.md, nothing but the chosen tables reaches the corporate side."""

import re
import secrets
from pathlib import Path

from burnt_plant import Fire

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
