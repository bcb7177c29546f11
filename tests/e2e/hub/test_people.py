"""Who gets into a hub, as which of the plant's roles, and how they are shut out."""

import contextlib
from pathlib import Path

import psycopg
import pytest
from certificates import issue, revocation_list
from corporate_servers import REALM, SEARCH_PASSWORD, Directory, Kdc
from hub_tools import change, fails, hub_over, refused_reload, rows, wait_until_ended
from steps import records

from lab import Options, wait_for
from lab.daemon import identify
from lab.hub import verifier_of

_ME = "SELECT role FROM me ORDER BY historian"


@pytest.fixture(scope="module")
def lab(create_plant):
    lab = create_plant()
    lab.historian.primary.sql(
        "CREATE VIEW me AS SELECT current_user AS role; CREATE USER crew PASSWORD 'x' IN ROLE pgdiode_readers"
    )
    return lab


@pytest.fixture(scope="module")
def shared_hub(lab):
    """On Debian's PostgreSQL, which has LDAP and Kerberos. One plant stands for two."""
    with hub_over(
        {"north": lab, "south": lab}, Options.pg_bin, allow_stale=True, postgres={"reader_memory_mb": 200}
    ) as hub:
        yield hub


@pytest.fixture(scope="module")
def authority(shared_hub):
    return issue(shared_hub.site, "authority")


@contextlib.contextmanager
def refused(words):
    with pytest.raises(psycopg.OperationalError, match=words):
        yield


def reads_as(hub, person, **login):
    with hub.session(person, **login) as session:
        return [role for (role,) in rows(session, _ME)]


def test_the_first_mapping_that_fits_decides_and_open_sessions_follow(hub):
    odd = "o'b\"; DROP ROLE alice; -- é"
    at_north = {"role": "crew", "for": ["fitters"], "historians": ["north"]}
    people = [hub.person("alice"), hub.person(odd, groups=["fitters"])]
    hub.reload({"group": [{"name": "fitters"}], "person": people, "mapping": [at_north, {"role": "reader"}]})
    assert reads_as(hub, "alice") == ["reader", "reader"]
    with hub.session(odd) as fitter:
        assert rows(fitter, _ME) == [("crew",), ("reader",)]
        hub.reload({"mapping": [{"role": "reader"}, at_north]})
        assert rows(fitter, _ME) == [("reader",), ("reader",)]
        hub.reload({"mapping": [at_north, {"role": "reader", "for": []}]})
        assert rows(fitter, "SELECT role FROM me WHERE historian = 'north'") == [("crew",)]
        with fails("42501", 'historian "south" refuses this reader.*mapped to no role'):
            fitter.execute(_ME)


@pytest.mark.parametrize("change", ["removed", "login_none", "new_password"])
def test_a_reload_shuts_a_person_out_and_ends_only_their_sessions(hub, change):
    hub.reload({"person": [hub.person("alice"), hub.person("bob")]})
    left = {
        "removed": [],
        "login_none": [hub.person("bob", login="none")],
        "new_password": [hub.person("bob", password=verifier_of("new"))],
    }[change]
    with hub.session() as alice, contextlib.closing(hub.session("bob")) as bob:
        bob.execute(f"CREATE TEMP TABLE kept AS {_ME}; BEGIN; {_ME}")
        hub.reload({"person": [hub.person("alice"), *left]})
        wait_until_ended(bob)
        assert len(rows(alice, _ME)) == 2
    with refused("password authentication failed"):
        hub.session("bob")
    hub.reload({"person": [hub.person("alice"), hub.person("bob", password=verifier_of("new"))]})
    with hub.session("bob", password="new") as bob:
        hub.reload()
        assert len(rows(bob, _ME)) == 2


def test_a_person_who_leaves_a_group_cannot_go_on_acting_as_it(hub):
    (hub.sql_dir / "a.sql").write_text(
        "CREATE TABLE prices (); REVOKE ALL ON prices FROM PUBLIC; GRANT SELECT ON prices TO buyers"
    )
    hub.reload({"group": [{"name": "buyers"}], "person": [hub.person("alice", groups=["buyers"])]})
    with contextlib.closing(hub.session()) as alice:
        alice.execute("SET ROLE buyers; TABLE prices")
        hub.reload({"person": [hub.person("alice")]})
        with pytest.raises(psycopg.Error):
            alice.execute("TABLE prices")


def test_a_file_that_is_left_out_opens_nothing_that_it_had_closed(hub, lab):
    change(lab, "CREATE TABLE meters (kwh int)")
    (hub.sql_dir / "1.sql").write_text("CREATE TABLE tariffs AS SELECT 9 AS price")
    (hub.sql_dir / "2.sql").write_text(
        "CREATE VIEW bills AS SELECT kwh * price FROM meters, tariffs; REVOKE ALL ON tariffs FROM PUBLIC"
    )
    hub.reload()
    change(lab, "ALTER TABLE meters RENAME kwh TO mwh")
    hub.reload()
    with fails("42P01", '"tariffs" does not exist'):
        hub.sql("TABLE tariffs")
    assert "1.sql is left out: 2.sql may restrict rights, and fails" in str(hub.status()["warnings"])
    change(lab, "ALTER TABLE meters RENAME mwh TO kwh")
    hub.reload()
    with fails("42501", "permission denied for table tariffs"):
        hub.sql("TABLE tariffs")


def test_people_keep_nothing_on_a_hub_and_cannot_touch_each_other(hub):
    hub.reload({"person": [hub.person("alice"), hub.person("bob")]})
    with hub.session() as alice, hub.session("bob") as bob:
        bob.execute(_ME)
        seen = rows(alice, "SELECT query FROM pg_stat_activity WHERE pid = %s", bob.info.backend_pid)
        assert seen == [("<insufficient privilege>",)]
        mapping = hub.value("SELECT usename FROM pg_user_mappings WHERE srvname = 'all historians'")
        for statement in (
            f"DROP OWNED BY {mapping}",  # Everybody would then read by the next mapping that fits.
            "ALTER ROLE alice PASSWORD NULL",
            f"SELECT pg_terminate_backend({bob.info.backend_pid})",
            "SET ROLE bob",
            "ALTER ROLE alice PASSWORD 'mine'",
            "CREATE TABLE public.mine ()",
            "CREATE SCHEMA mine",
            "SELECT lo_create(0)",
            "SELECT pgdiode.run_sql_file('')",
            "TABLE pgdiode_supervisor.roles",
        ):
            with fails("42501", ""):
                alice.execute(statement)
        with fails("53200", "out of memory"):
            alice.execute("SELECT length(repeat('x', 300 << 20))")
    with refused("no pg_hba.conf entry"):
        hub.session(sslmode="disable")
    with refused('database "template1" does not exist'):
        hub.session(dbname="template1")
    for name in ("pgdiode", "stranger"):
        with refused("password authentication failed"):
            hub.session(name)


def test_logins_are_logged_and_statements_if_asked(hub):
    hub.reload({"person": [hub.person("alice"), hub.person("dora")]})
    with hub.session("dora") as dora:
        dora.execute("SELECT 'unasked'")
        hub.reload({"log.readers": "statements", "postgres.settings.work_mem": "9MB"})
        wait_for(lambda: rows(dora, "SHOW work_mem") == [("9MB",)], "the open session to take the reload")
    with hub.session("dora") as dora:
        dora.execute("SELECT 'on request'")
    doras = [record for record in records(hub) if (record["person"], record["node"]) == ("dora", hub.name)]
    assert [record.get("text", record["event"]) for record in doras] == [
        "login",
        "SHOW work_mem",
        "login",
        "SELECT 'on request'",
    ]
    hub.reload({"person": [hub.person("alice")]})
    assert "SCRAM-SHA-256$" not in hub.log()


def test_a_certificate_logs_in_only_the_person_that_it_names(hub, authority):
    def showing(identity):
        identity.key.chmod(0o600)
        return {"sslcert": str(identity.certificate), "sslkey": str(identity.key), "password": ""}

    people = [hub.person("alice"), *({"name": name, "login": "certificate"} for name in ("carl", "cora"))]
    hub.reload({"client_certificates.ca": str(authority.certificate), "person": people})
    carl = issue(hub.site, "carl", authority)
    carls = showing(carl)
    assert reads_as(hub, "carl", **carls) == reads_as(hub, "alice") == ["reader"] * 2
    with refused("certificate authentication failed"):
        hub.session("cora", **carls)
    with refused("requires a valid client certificate"):
        hub.session("cora")
    with refused(""):
        hub.session("cora", **showing(issue(hub.site, "cora")))

    revoked = hub.site.home / "revoked.pem"
    revoked.write_text(revocation_list(hub.site, authority, carl))
    with contextlib.closing(hub.session("carl", dbname="north", **carls)) as routed:
        assert rows(routed, "TABLE me") == [("reader",)]
        hub.reload({"client_certificates.crl": str(revoked)})
        wait_until_ended(routed)
    with refused(""):
        hub.session("carl", **carls)


def test_kerberos_logs_in_only_the_person_whose_ticket_it_is(hub):
    with Kdc.running_in(hub.site, ["karl"]) as kdc:
        people = [{"name": name, "login": "kerberos"} for name in ("karl", "kira")]
        hub.reload({"kerberos": {"keytab": str(kdc.home / "postgres"), "realm": REALM}, "person": people})

        def karl_asks(login, query=_ME):
            return kdc.run_as("karl", [Path(Options.pg_bin, "psql"), f"{hub.dsn} {login}", "-XAtc", query])

        for mode in ("require", "disable"):
            answer = karl_asks(f"user=karl gssencmode={mode}")
            assert answer.stdout == "reader\nreader\n", answer.stderr
            long = f"SELECT role || repeat('{'x' * 100_000}', 30) FROM me"
            routed = karl_asks(f"user=karl gssencmode={mode} dbname=north", long)
            assert routed.stdout == f"reader{'x' * 3_000_000}\n", routed.stderr
        assert 'GSSAPI authentication failed for user "kira"' in karl_asks("user=kira").stderr


def test_a_directory_checks_passwords_and_says_who_is_in_a_group(hub, lab, authority):
    departments = {"lena": "grid", "lars": "grid", "luke": "grid", "sam": "sales", "pg_odd": "grid"}
    departments |= {f"clerk{n}": "grid" for n in range(600)}  # More than the server gives at a time.
    with Directory.running_in(hub.site, authority, departments) as directory:
        change(lab, "CREATE TABLE loads (mw int)")
        (hub.sql_dir / "a.sql").write_text("CREATE TABLE held (LIKE loads); INSERT INTO held DEFAULT VALUES")
        alice, luke = hub.person("alice"), {"name": "luke", "login": "none"}
        hub.reload(
            {
                "ldap": {**directory.settings, "refresh_s": 1},
                "group": [{"name": "engineers", "ldap_filter": "(ou=grid)"}],
                "person": [alice, luke],
                "mapping": [{"role": "crew", "for": ["engineers"], "direct": True}, {"role": "reader"}],
            }
        )
        assert hub.status()["people"] == 603
        assert '"pg_odd" is a reserved name' in str(hub.status()["warnings"])
        assert "(ou=grid) matches 604 people" in hub.run("check").stdout
        assert reads_as(hub, "lena", password="lenalena") == ["crew"] * 2
        with hub.session("lena", password="lenalena", dbname="north") as routed:
            assert rows(routed, "TABLE me") == [("crew",)]
        with refused("LDAP authentication failed"):
            hub.session("lena", password="larslars")
        for name in ("sam", "luke", "LUKE"):
            with refused("password authentication failed"):
                hub.session(name, password=name.lower() * 2)

        stranger = str(issue(hub.site, "stranger").certificate)
        assert "cannot log in to ldaps://" in refused_reload(hub, {"ldap.ca": stranger})
        hub.reload({"ldap": {"tls": "starttls", "servers": [f"{directory.host}:{directory.port + 1}"]}})
        with contextlib.closing(hub.session("lena", password="lenalena")) as lena:
            with contextlib.closing(hub.session("lars", password="larslars")) as lars:
                # His query holds up the files' next run, which must not hold up his removal.
                lars.pgconn.send_query(b"SELECT pg_sleep(600) FROM held")
                his = "SELECT count(*) FROM pg_locks WHERE relation = 'held'::regclass"
                wait_for(lambda: hub.value(his), "the query to run")
                change(lab, "ALTER TABLE loads ALTER mw TYPE int8")
                hub.wait_until(lambda status: "must run again" in str(status["warnings"]), "be held up")
                directory.move("lars", "sales")
                wait_for(lambda: not identify(lars.info.backend_pid), "the session to end", 30)

            # While the directory is down, sessions go on, and a reload can still end them.
            directory.kill()
            hub.wait_until(lambda status: "the directory" in status["trouble"], "miss the directory")
            hub.reload()
            assert len(rows(lena, _ME)) == 2
            hub.reload({"person": [alice, {"name": "lena", "login": "none"}]})
            wait_until_ended(lena)

        directory.start()
        hub.reload({"group": [{"name": "engineers"}], "person": [alice, {"name": "sam", "login": "ldap"}]})
        assert reads_as(hub, "sam", password="samsam") == ["reader"] * 2
        hub.reload({"ldap.ca": stranger})
        with refused("LDAP authentication failed"):
            hub.session("sam", password="samsam")
    assert "Connection matched" in hub.log() and SEARCH_PASSWORD[-6:-2] not in hub.log()
