"""What `pgdiode prepare` does to a primary, and what it refuses to do."""

from psycopg import sql
from psycopg.conninfo import conninfo_to_dict
from small_labs import FOR_COMMANDS

ODD = "It's \"$$\\ odd; --"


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
    for directory in ("keys", "sender"):
        (home / directory).mkdir(parents=True)
    # The lab has made the sender's role already, and it keeps its password.
    (home / "keys/odd.pgpass").touch(0o600)
    (home / "keys/odd.pgpass").write_text(
        f"*:*:*:pgdiode:{conninfo_to_dict(primary.sender_dsn)['password']}\n"
    )
    lab.site.hand_over(home)

    def prepare(*more):
        names = ["--historian=odd", f"--database={ODD}", f"--schema={ODD}", f"--hub-role={ODD}"]
        link = [f"--to={lab.historian.proxy.listen}", "--rate-mbit=10", "--quota-mb=16"]
        places = [f"--{option}={home}" for option in ("config-dir", "data-dir", "out")]
        command = [lab.site.program("pgdiode"), "prepare", f"--primary={primary.dsn}", "--no-start"]
        return lab.site.run([*command, *names, *link, *places, *more], check=False)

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
