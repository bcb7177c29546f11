"""A mirror that has left the plant's history applies the plant's present rights too."""

import pytest
from kits.failovers import bin_dir_of, upgrade
from restore_tools import answer, wait_for_answer
from small_labs import FOR_READERS, bring_up
from steps import add_standby, noise
from story import commit, wait_for_cause, wait_for_row

from lab import plant

# What each reader loses. Each may read `prices` at first.
_LOSSES = {
    "revoked": "REVOKE SELECT ON prices FROM revoked",
    "dropped": "DROP OWNED BY dropped; DROP ROLE dropped",
    "rekeyed": "ALTER ROLE rekeyed PASSWORD 'new'",
    "expelled": "REVOKE staff FROM expelled",
    "restricted": "ALTER POLICY own ON prices USING (price < 0)",
}
_PLANT = """
CREATE ROLE staff; CREATE TABLE filler (); DROP TABLE filler; CREATE TABLE old AS SELECT 1;
CREATE TABLE prices AS SELECT 7 AS price;
CREATE VIEW dear WITH (security_barrier) AS SELECT price FROM prices WHERE price > 1;
CREATE FUNCTION highest() RETURNS int STABLE SECURITY DEFINER RETURN (SELECT max(price) FROM prices);
REVOKE ALL ON prices, dear FROM pgdiode_readers;
{readers};
GRANT staff TO expelled; GRANT SELECT ON prices TO staff, revoked, dropped, rekeyed, restricted, loyal;
GRANT SELECT ON dear TO loyal;
ALTER TABLE prices ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON prices TO restricted USING (price > 0);
CREATE POLICY others ON prices TO staff, revoked, dropped, rekeyed, loyal USING (true)""".format(
    readers=";".join(
        f"CREATE USER {name} PASSWORD '{name}' IN ROLE pgdiode_readers" for name in [*_LOSSES, "loyal"]
    )
)
_PRICE = "SELECT price FROM prices"
_ALL = "SELECT min(price) FROM (TABLE prices UNION TABLE dear UNION SELECT highest()) p"


def fail_over(lab, standby):
    """The standby lacks more WAL than the test goes on to write."""
    h = lab.historian
    standby.catch_up()
    standby.stop()
    noise(h, 40)
    h.primary.sql("CREATE TABLE lost AS SELECT 1")
    wait_for_row(h.mirrors[0], commit(h))
    h.sender.stop()
    h.primary.kill()
    standby.promote()
    h.sender.start()


def restore_a_dump(primary):
    """Into a new cluster, in which the roles and tables have other OIDs."""
    data, port = primary.home / "data", str(primary.port)
    files = {name: (data / name).read_text() for name in ("pg_hba.conf", "postgresql.conf")}
    trusting = "host all postgres all trust\n" + files["pg_hba.conf"]
    (data / "pg_hba.conf").write_text(trusting)
    plant.reload(primary)
    login = ["-d", primary.dsn]
    dump = primary.home / "dump.sql"
    primary.site.run([primary.bin_dir / "pg_dumpall", *login, "-f", dump])
    primary.stop()
    data.rename(primary.home / "old")
    options = "-U postgres --data-checksums --encoding=UTF8 --locale=C --no-sync --auth=trust".split()
    primary.site.run([primary.bin_dir / "initdb", "-D", data, *options])
    (data / "postgresql.conf").write_text(files["postgresql.conf"])
    (data / "pg_hba.conf").write_text("host all postgres all trust\n")
    plant.start(primary)
    primary.site.run([primary.bin_dir / "psql", "-h127.0.0.1", "-p", port, "-Upostgres", "-f", dump])
    (data / "pg_hba.conf").write_text(files["pg_hba.conf"])
    plant.reload(primary)


@pytest.mark.parametrize("how", ["failover", "pg_upgrade", "pg_dumpall"])
def test_each_loss_counts_and_nobody_else_is_refused(new_lab, how):
    lab = new_lab(FOR_READERS, **({"pg_bin": bin_dir_of(14)} if how == "pg_upgrade" else {}))
    h, mirror = lab.historian, lab.historian.mirrors[0]
    h.primary.sql(_PLANT)
    standby = add_standby(lab) if how == "failover" else None
    bring_up(lab)
    with mirror.connect(user="loyal", password="loyal") as loyal:
        if how == "failover":
            fail_over(lab, standby)
        elif how == "pg_upgrade":
            upgrade(h.primary, bin_dir_of(17), logins_late=False)
        else:
            restore_a_dump(h.primary)
        wait_for_cause(mirror, "halted", "fork", 120)

        # Each loss shows that the mirror has heard the plant, and so has had its chance to refuse the others.
        for lost, (name, loss) in enumerate(_LOSSES.items()):
            for other in list(_LOSSES)[lost:]:
                assert answer(mirror, _PRICE, other) == 7, other
            h.primary.sql(loss)
            wait_for_answer("no login", mirror, _PRICE, name)
            if how == "failover" and lost == 0:
                h.primary.sql("ALTER ROLE loyal VALID UNTIL 'infinity'")
        h.primary.sql("DROP TABLE old")
        wait_for_answer("denied", mirror, "TABLE old")
        assert loyal.execute(_ALL).fetchone() == (7,)
        assert how != "failover" or answer(mirror, "TABLE lost") == 1

    h.primary.sql("GRANT SELECT ON prices TO revoked")
    wait_for_answer(7, mirror, _PRICE, "revoked")

    # A restart forgets nothing, even with no receiver to ask.
    h.primary.sql("REVOKE SELECT ON prices FROM revoked")
    wait_for_answer("no login", mirror, _PRICE, "revoked")
    mirror.stop()
    h.receivers[0].stop()
    mirror.start()
    wait_for_answer(1, mirror, "SELECT 1")
    assert {answer(mirror, _PRICE, name) for name in _LOSSES} == {"no login"}

    # Nor does a new run of the sender.
    h.receivers[0].start()
    h.sender.stop()
    h.primary.sql("GRANT SELECT ON prices TO revoked")
    h.sender.start()
    wait_for_answer(7, mirror, _PRICE, "revoked")
    assert {answer(mirror, _PRICE, name) for name in _LOSSES.keys() - {"revoked"}} == {"no login"}
    assert answer(mirror, "TABLE old") == "denied"
