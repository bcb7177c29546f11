"""A removal or a revocation on a hub waits neither for a reader nor for another file."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from certificates import issue, revocation_list
from corporate_servers import Directory
from hub_tools import fails, hub_over, refused_reload, rows, wait_until_ended

from lab import Options, wait_for

_CLOSED = "CREATE TABLE pay AS SELECT 9; REVOKE ALL ON pay FROM PUBLIC;"


@pytest.fixture(scope="module")
def lab(create_plant):
    lab = create_plant()
    lab.historian.primary.sql("CREATE TABLE notes AS SELECT 1 AS n")
    return lab


@pytest.fixture(scope="module")
def shared_hub(lab):
    with hub_over({"north": lab}, Options.pg_bin, allow_stale=True) as hub:
        yield hub


def logs_in(hub, person, **login):
    try:
        hub.session(person, **login).close()
    except psycopg.OperationalError:
        return False
    return True


@contextlib.contextmanager
def missing(file):
    moved = file.rename(file.with_suffix(".moved"))
    try:
        yield
    finally:
        moved.rename(file)


@pytest.fixture
def beas_query(hub):
    """She reads a local table without end. The function tells whether she still does."""
    (hub.sql_dir / "a.sql").write_text(f"{_CLOSED} GRANT SELECT ON pay TO bea")
    hub.reload({"person": [hub.person("alice"), hub.person("bea")]})

    def runs():
        return hub.admin.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'")

    with contextlib.closing(hub.session("bea")) as bea:
        bea.pgconn.send_query(b"SELECT pg_sleep(3600) FROM pay")
        wait_for(runs, "her query to run", interval=0.1)
        yield runs


def test_a_persons_query_does_not_hold_up_their_removal(hub, beas_query):
    (hub.sql_dir / "a.sql").write_text(_CLOSED)
    hub.reload({"person": [hub.person("alice")]})
    assert not beas_query() and not logs_in(hub, "bea")


def test_a_query_holds_up_a_new_view_but_not_the_loss_of_a_grant(hub, beas_query):
    (hub.sql_dir / "b.sql").write_text("CREATE VIEW more AS SELECT")
    assert "a transaction is using" in refused_reload(hub, {})
    assert beas_query()
    (hub.sql_dir / "a.sql").write_text(_CLOSED)
    hub.reload()
    with hub.session("bea") as bea, fails("42501", "permission denied"):
        bea.execute("TABLE pay")


@pytest.mark.parametrize(
    "mistake, words",
    [("CREATE VEIW more AS SELECT", "syntax error"), ("DELETE FROM pay WHERE missing", '"missing" does not')],
)
def test_a_refused_reload_ends_no_query(hub, beas_query, mistake, words):
    (hub.sql_dir / "b.sql").write_text(f"CREATE VIEW noted AS TABLE notes; {mistake}")
    assert words in refused_reload(hub, {})
    assert beas_query()
    assert hub.value("SELECT n FROM notes") == 1
    (hub.sql_dir / "b.sql").write_text("CREATE VIEW noted AS TABLE notes; DELETE FROM pay")
    hub.reload()
    assert not beas_query()


def test_a_refused_reload_shuts_out_whom_it_removes_and_lets_nobody_in(hub, lab):
    hub.reload({"person": [hub.person("alice"), hub.person("bea")]})
    with hub.session() as alice, contextlib.closing(hub.session("bea")) as bea:
        with missing(lab.historian.key_file("hub")):
            assert "hub.key" in refused_reload(hub, {"person": [hub.person("alice"), hub.person("bob")]})
        wait_until_ended(bea)
        assert rows(alice, "SELECT 1") == [(1,)]
    assert not logs_in(hub, "bea") and not logs_in(hub, "bob")
    hub.reload()
    assert logs_in(hub, "bea")


def test_a_removal_waits_for_no_sql_file_that_cannot_be_read(hub):
    hub.reload({"person": [hub.person("alice"), hub.person("bea")]})
    (hub.sql_dir / "a.sql").write_bytes(b"-- \xff")
    assert "a.sql is not text" in refused_reload(hub, {"person": [hub.person("alice")]})
    assert not logs_in(hub, "bea")


@pytest.mark.parametrize(
    "beas, left",
    [([], 0), ([{"role": "crew"}], 0), ([{"role": "reader", "historians": ["south"]}], 1)],
    ids=["none", "another role", "one historian"],
)
def test_a_refused_reload_takes_a_mapping_away_and_gives_none(hub, lab, beas, left):
    def count(person):
        with hub.session(person) as session:
            session.execute("SET pgdiode.allow_partial = on")
            return rows(session, "SELECT count(*) FROM notes")[0][0]

    names = ("alice", "bea", "bob")
    hub.reload(
        {
            "historian": [*hub.config()["historian"], hub.entry("south", lab.historian)],
            "person": [hub.person(name) for name in names],
            "mapping": [{"role": "reader", "for": ["alice", "bea"]}],
        }
    )
    (hub.sql_dir / "a.sql").write_text("CREATE VIEW v AS TABLE missing")
    mappings = [*({**each, "for": ["bea"]} for each in beas), {"role": "reader", "for": ["alice", "bob"]}]
    assert "missing" in refused_reload(hub, {"mapping": mappings})
    assert list(map(count, names)) == [2, left, 0]
    (hub.sql_dir / "a.sql").unlink()
    hub.reload()
    assert list(map(count, names)) == [2, 2, 0]


def test_while_a_reload_is_tried_a_groups_members_do_not_fall_to_a_wider_mapping(hub):
    def sleeper():
        return hub.admin.sql("SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'")

    wide = {"role": "reader", "direct": True}
    people = [hub.person("alice"), hub.person("bea", groups=["guests"])]
    hub.reload(
        {
            "group": [{"name": "guests"}],
            "person": people,
            "mapping": [{"role": "crew", "for": ["guests"]}, wide],
        }
    )
    (hub.sql_dir / "a.sql").write_text("SELECT pg_sleep(100)")
    meant = {
        "group": None,
        "person": [hub.person("alice"), hub.person("bea")],
        "mapping": [{"role": "crew", "for": ["alice"]}],
    }
    with ThreadPoolExecutor(1) as pool:
        refusal = pool.submit(refused_reload, hub, meant)
        [(pid,)] = wait_for(sleeper, "the reload to run the file", interval=0.05)
        try:
            with hub.session("bea") as bea, fails("42501", "mapped to no role"):
                bea.execute("TABLE notes")
            assert not logs_in(hub, "bea", dbname="north")
            assert hub.value("SELECT n FROM notes") == 1  # One who has left no group reads on meanwhile.
        finally:
            hub.admin.sql("SELECT pg_cancel_backend(%s)", pid)
        assert "canceling statement" in refusal.result()


def test_a_revocation_list_is_checked_whole_and_waits_for_no_other_file(hub, lab):
    authority = issue(hub.site, "authority")
    carl = issue(hub.site, "carl", authority)
    carl.key.chmod(0o600)
    login = {"sslcert": str(carl.certificate), "sslkey": str(carl.key)}
    lists = hub.site.home / "lists.pem"
    lists.write_text(revocation_list(hub.site, authority))
    hub.reload(
        {
            "client_certificates": {"ca": str(authority.certificate), "crl": str(lists)},
            "person": [hub.person("alice"), {"name": "carl", "login": "certificate"}],
        }
    )
    wait_for(lambda: logs_in(hub, "carl", **login), "carl to get in", interval=0.1)
    revoked = revocation_list(hub.site, authority, carl)
    lists.write_text(revoked + revoked[:-100])
    assert "lists.pem has a damaged block" in refused_reload(hub, {})
    with missing(lab.historian.key_file("hub")):
        lists.write_text(revoked)
        wait_for(lambda: not logs_in(hub, "carl", **login), "carl to be refused", interval=0.1)
        assert "hub.key" in hub.status()["trouble"] and logs_in(hub, "alice")


def test_a_leaver_is_shut_out_while_the_hubs_own_process_is_suspended(hub):
    with Directory.running_in(hub.site, issue(hub.site, "authority"), {"lena": "grid"}) as directory:
        group = {"name": "engineers", "ldap_filter": "(ou=grid)"}
        hub.reload({"ldap": {**directory.settings, "refresh_s": 1}, "group": [group]})
        with contextlib.closing(hub.session("lena", password="lenalena")) as lena:
            routed = hub.session("lena", password="lenalena", dbname="north")
            hub.pause(children=False)
            try:
                directory.move("lena", "sales")
                wait_until_ended(lena)
                wait_until_ended(routed)
                with pytest.raises(psycopg.OperationalError, match="process does not respond"):
                    hub.session("lena", password="lenalena")
            finally:
                hub.resume()
        wait_for(lambda: logs_in(hub, "alice"), "others to get in again", interval=0.1)
        wait_for(lambda: not logs_in(hub, "lena", password="lenalena"), "lena to stay out", interval=0.1)


def test_a_reload_does_not_install_a_certificate_that_clients_refuse(hub):
    identity = issue(hub.site, "hub")
    hub.reload({"tls": {"certificate": str(identity.certificate), "key": str(identity.key)}})
    renew = "openssl req -x509 -noenc -days 730 -subj /CN=hub -newkey ed25519".split()
    hub.site.run([*renew, "-keyout", identity.key, "-out", identity.certificate])
    assert "install a valid certificate" in refused_reload(hub, {})
    assert logs_in(hub, "alice")


def test_a_deleted_person_is_shut_out_though_a_mapping_still_names_them(hub):
    mappings = [{"role": "crew", "for": ["bea"]}, {"role": "reader"}]
    hub.reload({"person": [hub.person("alice"), hub.person("bea")], "mapping": mappings})
    with contextlib.closing(hub.session("bea")) as bea:
        assert "which is no [[person]]" in refused_reload(hub, {"person": [hub.person("alice")]})
        wait_until_ended(bea)
    assert not logs_in(hub, "bea")
    assert hub.sql("SELECT n FROM notes") == [(1,)]
