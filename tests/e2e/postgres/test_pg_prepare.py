"""What `pgdiode prepare` does to a primary, and what it refuses to do."""

import re
import tomllib

import pytest
from psycopg import sql
from psycopg.conninfo import conninfo_to_dict
from small_labs import FOR_COMMANDS
from verdict import promise

from lab.build import CHECKOUT

ODD = "It's \"$$\\ odd; --"


def preparer(lab, historian, machine="plant"):
    """A function that runs `prepare --no-start` on a machine's directories."""
    primary, home = lab.historian.primary, lab.site.home / machine
    for directory in ("keys", "sender"):
        (home / directory).mkdir(parents=True, exist_ok=True)
    # The lab has made the sender's role already, and it keeps its password.
    passfile = home / f"keys/{historian}.pgpass"
    passfile.touch(0o600)
    passfile.write_text(f"*:*:*:pgdiode:{conninfo_to_dict(primary.sender_dsn)['password']}\n")
    lab.site.hand_over(home)
    link = [f"--to={lab.historian.proxy.listen}", "--rate-mbit=10", "--quota-mb=16"]
    places = [f"--{option}={home}" for option in ("config-dir", "data-dir", "out")]
    command = [lab.site.program("pgdiode"), "prepare", f"--primary={primary.dsn}", "--no-start"]
    return lambda *more: lab.site.run(
        [*command, f"--historian={historian}", *link, *places, *more], check=False
    )


def prepared(lab, historian, machine="plant", *more):
    """The settings in the file that it wrote."""
    done = preparer(lab, historian, machine)("--database=postgres", *more)
    assert done.returncode == 0, done.stdout + done.stderr
    (file,) = (lab.site.home / machine / "sender").glob(f"{historian}.toml*")
    return tomllib.loads(file.read_text())


def test_names_stay_names_and_no_other_slot_is_put_at_risk(own_network, new_lab):
    lab = new_lab(FOR_COMMANDS, primary_settings={"max_slot_wal_keep_size": -1})
    primary, home = lab.historian.primary, lab.site.home / "plant"
    odd = sql.Identifier(ODD)
    with primary.connect() as admin:
        admin.execute(sql.SQL("CREATE DATABASE {} TEMPLATE template0").format(odd))
        admin.execute("CREATE ROLE collector")
        admin.execute("SELECT pg_create_physical_replication_slot('backup')")
    with primary.connect(dbname=ODD) as admin:
        admin.execute(sql.SQL("CREATE SCHEMA {} AUTHORIZATION collector").format(odd))
    run = preparer(lab, "odd")

    def prepare(*more):
        return run(f"--database={ODD}", f"--schema={ODD}", f"--hub-role={ODD}", *more)

    assert "would also bind these slots: backup" in prepare().stderr
    assert '"absent" does not exist' in prepare("--slot-limit-gb=1", "--database=absent").stderr
    assert primary.value("SELECT count(*) FROM pg_roles WHERE rolname = %s", ODD) == 0
    assert primary.value("SHOW max_slot_wal_keep_size") == "-1"

    for _ in range(2):
        done = prepare("--slot-limit-gb=1")
        assert done.returncode == 0, done.stdout + done.stderr
    assert "keep_old_rows_s = 30" in done.stdout
    assert "exists already, with other settings" in prepare("--burst-ms=5").stderr
    with primary.connect(dbname=ODD) as admin:
        admin.execute(sql.SQL("SET ROLE collector; CREATE TABLE {}.later ()").format(odd))
        allowed = "SELECT has_table_privilege(%s, oid, 'SELECT') FROM pg_class WHERE relname = 'later'"
        assert admin.execute(allowed, [ODD]).fetchall() == [(True,)]

    (home / "plant.sql").write_text(prepare("--sql=print").stdout)
    lab.site.run([primary.bin_dir / "psql", "-d", primary.dsn, "-f", home / "plant.sql"])


def test_a_repeat_widens_no_right(own_network, new_lab):
    lab = new_lab(FOR_COMMANDS)
    primary = lab.historian.primary
    primary.sql("DROP OWNED BY pgdiode_readers")  # The lab's default privileges.
    primary.sql("CREATE SCHEMA a CREATE TABLE t (); CREATE SCHEMA b; CREATE SCHEMA c CREATE TABLE t ()")
    rights = """SELECT has_table_privilege('reader', 'a.t', 'SELECT'),
        has_schema_privilege('reader', 'b', 'USAGE'),
        has_database_privilege('reader', 'postgres', 'CONNECT'),
        has_table_privilege('reader', 'c.t', 'SELECT')"""
    prepared(lab, "north", "plant", "--schema=a", "--schema=b")
    assert primary.sql(rights) == [(True, True, True, False)]
    primary.sql("DROP OWNED BY pgdiode_readers; REVOKE ALL ON DATABASE postgres FROM PUBLIC")
    prepared(lab, "north", "plant", "--schema=a", "--schema=b", "--schema=c")
    promise(primary.sql(rights) == [(False, False, False, True)], primary.sql(rights))


def test_a_database_that_was_prepared_without_a_record_stays_as_it_is(own_network, new_lab):
    lab = new_lab(FOR_COMMANDS)
    primary = lab.historian.primary
    primary.sql("DROP OWNED BY pgdiode_readers; CREATE TABLE wages ()")
    primary.sql("GRANT CONNECT ON DATABASE postgres TO pgdiode")  # All that is left of the grants of 0.5.0.
    primary.sql("CREATE DATABASE later TEMPLATE template0")
    primary.sql("REVOKE CONNECT ON DATABASE postgres, later FROM PUBLIC")
    rights = """SELECT has_table_privilege('reader', 'wages', 'SELECT'),
        has_database_privilege('reader', 'postgres', 'CONNECT'),
        has_database_privilege('reader', 'later', 'CONNECT')"""
    for _ in range(2):
        done = preparer(lab, "north")("--database=postgres", "--database=later")
        promise(primary.sql(rights) == [(False, False, True)], primary.sql(rights))
        assert done.returncode == 0 and "may not enter the database postgres" in done.stdout


def test_no_sender_takes_up_a_historian_that_is_held_back(own_network, new_lab):
    lab = new_lab(FOR_COMMANDS)
    prepared(lab, "south")
    directory = lab.site.home / "plant/sender"
    checked = lab.site.run([lab.site.program("pgdiode"), "check", f"--config={directory}"], check=False)
    promise("holds no .toml file" in checked.stdout + checked.stderr, checked.stdout)
    lab.site.run([lab.site.program("pgdiode"), "disclose", f"--config={directory}/south.toml.held"])


def test_a_new_historian_gets_no_slot_that_is_anothers(own_network, new_lab):
    lab = new_lab(FOR_COMMANDS)

    def slot(historian, machine):
        return prepared(lab, historian, machine)["primary"].get("slot", "pgdiode")

    slots = [slot("north", "first"), slot("south", "first")]
    lab.historian.primary.sql("SELECT pg_create_physical_replication_slot('pgdiode', true)")
    slots.append(slot("east", "second"))
    promise(len(set(slots)) == 3, slots)
    assert [slot("north", "first"), slot("east", "second")] == ["pgdiode", slots[2]]

    (lab.site.home / "second/sender/east.toml.held").unlink()
    assert "--slot" in preparer(lab, "east", "second")("--database=postgres").stderr
    prepared(lab, "east", "second", "--slot=pgdiode")
    assert slot("east", "second") == "pgdiode"


def test_grants_that_the_plant_has_chosen_stay_as_they_are(own_network, new_lab):
    lab = new_lab(FOR_COMMANDS)
    primary = lab.historian.primary
    primary.sql("DROP OWNED BY pgdiode_readers; REVOKE CONNECT ON DATABASE postgres FROM PUBLIC")
    primary.sql("CREATE TABLE t (); CREATE TABLE wages (); GRANT SELECT ON t TO pgdiode_readers")
    prepared(lab, "north")
    rights = """SELECT has_table_privilege('reader', 'wages', 'SELECT'),
        has_database_privilege('reader', 'postgres', 'CONNECT')"""
    promise(primary.sql(rights) == [(False, False)], primary.sql(rights))


def test_a_schema_that_stays_closed_is_named(own_network, new_lab):
    lab = new_lab(FOR_COMMANDS)
    primary = lab.historian.primary
    primary.sql("DROP OWNED BY pgdiode_readers")
    prepared(lab, "north")
    primary.sql("CREATE TABLE old (); CREATE SCHEMA attic; ALTER TABLE old SET SCHEMA attic")

    def said():
        return preparer(lab, "north")("--database=postgres", "--schema=public", "--schema=attic").stdout

    promise("may not use the schema attic in the database postgres" in said(), said())
    primary.sql("GRANT USAGE ON SCHEMA attic TO pgdiode_readers")
    assert "Wrote" in said() and "may not" not in said()
    primary.sql("CREATE TABLE attic.wages ()")
    assert "may not use 1 of the tables in the schema attic" in said()


def test_the_manuals_family_is_printed_for_ignitions_tables(own_network, new_lab):
    lab = new_lab(FOR_COMMANDS)
    prepare = preparer(lab, "north")
    assert "family" not in prepare("--database=postgres").stdout
    lab.historian.primary.sql("CREATE TABLE sqlth_te (id int)")
    (lines,) = re.findall(r"^```toml\n(.*?)^```", (CHECKOUT / "docs/historians.md").read_text(), re.M | re.S)
    assert f"add this to the site file:\n{lines}" in prepare("--database=postgres").stdout


def test_a_hubs_role_that_exists_must_be_a_reader(own_network, new_lab):
    lab = new_lab(FOR_COMMANDS)
    primary = lab.historian.primary
    for step in ("CREATE ROLE engineering", "ALTER ROLE engineering LOGIN"):
        primary.sql(step)
        done = preparer(lab, "north")("--database=postgres", "--hub-role=engineering")
        promise(done.returncode == 1 and '"engineering"' in done.stderr, done.stdout + done.stderr)
    primary.sql("GRANT pgdiode_readers TO engineering")
    prepared(lab, "north", "plant", "--hub-role=engineering")


def test_a_failed_run_is_no_claim_to_the_usual_slot(own_network, new_lab):
    lab = new_lab(FOR_COMMANDS)
    primary, prepare = lab.historian.primary, preparer(lab, "north")
    primary.sql("ALTER ROLE pgdiode NOREPLICATION")
    assert "no sender was set up" in prepare("--database=postgres").stderr
    primary.sql("ALTER ROLE pgdiode REPLICATION")
    primary.sql("SELECT pg_create_physical_replication_slot('pgdiode', true)")
    assert "--slot" in prepare("--database=postgres").stderr


@pytest.mark.parametrize("closed", [False, True])
def test_a_table_that_the_plant_has_kept_back_stays_closed(own_network, new_lab, closed):
    lab = new_lab(FOR_COMMANDS)
    primary = lab.historian.primary
    primary.sql("DROP OWNED BY pgdiode_readers")  # The lab's default privileges.
    primary.sql("CREATE SCHEMA works CREATE TABLE t () CREATE TABLE wages ()")
    primary.sql("GRANT USAGE ON SCHEMA works TO pgdiode_readers; GRANT SELECT ON works.t TO pgdiode_readers")
    if closed:
        primary.sql("REVOKE USAGE ON SCHEMA works FROM pgdiode_readers")
    prepared(lab, "north", "plant", "--schema=works")
    (rights,) = primary.sql(
        """SELECT has_schema_privilege('reader', 'works', 'USAGE'),
        has_table_privilege('reader', 'works.wages', 'SELECT')"""
    )
    promise(rights == (not closed, False), f"may use the schema, may read the wages: {rights}")
