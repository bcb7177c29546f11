"""Which roles get in, to which databases, and how soon a change on the plant counts."""

import contextlib
import itertools
import time

import psycopg
import pytest
from kits.admission import add_readers, begin_audit, has_ended, login, wait_for_end
from plant_tools import (
    PATIENCE,
    Writer,
    answer,
    assert_mirrored,
    drop_slot,
    recycle_wal,
    wait_for_answer,
    wait_for_halt,
    write_wal,
)

from lab import LabError, wait_for

REFUSED = "pg_hba.conf rejects connection"


def run_in(h, database, sql):
    with h.primary.connect(dbname=database) as session:
        session.execute(sql)


def assert_refused(mirror, **who):
    with pytest.raises(psycopg.OperationalError, match=REFUSED):
        mirror.connect(**who).close()


def wait_for_warning(mirror, phrase):
    wait_for(lambda: phrase in str(mirror.status()["warnings"]), f"a warning with {phrase!r}", 20)


def test_a_role_that_could_read_passwords_is_refused(start_lab):
    grants = {
        "everything": "pg_read_all_data",
        "hashes": "SELECT ON pg_shadow",
        "mappings": "SELECT ON pg_user_mapping",
        "subscriptions": "SELECT (subconninfo) ON pg_subscription",
    }

    def prepare(h):
        add_readers(h, *grants, "later", "monitor")
        h.primary.sql("GRANT pg_monitor TO monitor")
        for user, grant in grants.items():
            h.primary.sql(f"GRANT {grant} TO {user}")

    h = start_lab(prepare).historian
    mirror = h.mirrors[0]
    for user in grants:
        assert_refused(mirror, **login(user))
        wait_for_warning(mirror, f"role {user} is refused")
    assert answer(mirror, "SELECT 1", **login("monitor")) == 1

    with mirror.connect(**login("later")) as session:
        h.primary.sql("GRANT pg_read_all_data TO later")
        h.sync(PATIENCE)
        with pytest.raises(psycopg.OperationalError):
            session.execute("SELECT rolpassword FROM pg_authid")
    assert_refused(mirror, **login("later"))


def test_an_open_session_never_reads_passwords_by_a_new_grant(start_lab):
    grants = {"viewer": "SELECT ON pg_shadow", "picker": "SELECT (rolpassword) ON pg_authid"}
    queries = {"viewer": "SELECT passwd FROM pg_shadow", "picker": "SELECT rolpassword FROM pg_authid"}
    h = start_lab(lambda h: add_readers(h, *grants)).historian
    mirror = h.mirrors[0]
    with mirror.connect() as bystander:
        h.primary.sql("VACUUM ANALYZE pg_authid, pg_statistic, pg_user_mapping, pg_subscription")
        h.sync(PATIENCE)
        assert not has_ended(bystander)
    for user, grant in grants.items():
        wait_for_answer(mirror, "SELECT 1", 1, **login(user))
        with mirror.connect(**login(user)) as session:
            # The routine check of functions has then just run.
            h.primary.sql(f"CREATE TABLE before_{user} ()")
            h.sync(PATIENCE)
            h.primary.sql(f"GRANT {grant} TO {user}")
            deadline = time.monotonic() + PATIENCE
            with pytest.raises(psycopg.OperationalError):
                while time.monotonic() < deadline:
                    with contextlib.suppress(psycopg.errors.InsufficientPrivilege):
                        assert not session.execute(queries[user]).fetchall()


def test_a_reader_enters_only_databases_with_a_grant_by_name(start_lab):
    odd = 'all, "odd" #'

    def prepare(h):
        add_readers(h, "alice", "bob")
        h.primary.sql("CREATE ROLE team ROLE alice")
        for name in ("payroll", "shared", '"all, ""odd"" #"'):
            h.primary.sql(f"CREATE DATABASE {name} TEMPLATE template0")
        run_in(h, "payroll", "CREATE TABLE pay (n int); GRANT SELECT ON pay TO PUBLIC")
        run_in(h, "shared", "CREATE TABLE t (n int); GRANT SELECT (n) ON t TO team")
        h.primary.sql('GRANT CONNECT ON DATABASE "all, ""odd"" #" TO bob')

    h = start_lab(prepare).historian
    mirror = h.mirrors[0]
    for user, own in (("alice", "shared"), ("bob", odd)):
        for database in ("payroll", "shared", odd):
            if database == own:
                assert answer(mirror, "SELECT 1", **login(user, database)) == 1
            else:
                assert_refused(mirror, **login(user, database))

    with mirror.connect(**login("alice", "shared")) as inside, mirror.connect(**login("alice")) as elsewhere:
        run_in(h, "shared", "REVOKE SELECT (n) ON t FROM team")
        wait_for_end(inside)
        assert_refused(mirror, **login("alice", "shared"))
        assert elsewhere.execute("SELECT 1").fetchone() == (1,)

    h.primary.sql("GRANT CONNECT ON DATABASE shared TO alice")
    wait_for_answer(mirror, "SELECT 1", 1, **login("alice", "shared"))
    h.primary.sql("ALTER DATABASE shared RENAME TO moved; ALTER DATABASE payroll RENAME TO shared")
    h.sync(PATIENCE)
    assert_refused(mirror, **login("alice", "shared"))
    assert answer(mirror, "SELECT 1", **login("alice", "moved")) == 1


@pytest.mark.timed  # Logins wait for a commit for half a second at most.
def test_a_grant_can_be_used_as_soon_as_its_commit_is_seen(start_lab):
    h = start_lab().historian
    mirror = h.mirrors[0]
    with Writer(h), mirror.connect() as watcher:

        def commit_and_log_in(database, sql, **who):
            # The mirror gives logins this much rest between changes.
            time.sleep(0.5)
            run_in(h, database, sql)
            replayed = f"SELECT pg_last_wal_replay_lsn() >= '{h.primary.lsn()}'"
            while not watcher.execute(replayed).fetchone()[0]:
                pass
            mirror.connect(**who).close()

        for n in range(3):
            commit_and_log_in("postgres", f"CREATE DATABASE later{n}", dbname=f"later{n}")
            new_reader = f"CREATE USER user{n} PASSWORD 'secret' IN ROLE pgdiode_readers"
            commit_and_log_in("postgres", new_reader, **login(f"user{n}"))
            h.primary.sql(f"CREATE DATABASE bare{n} TEMPLATE template0")
            grant = "GRANT USAGE ON SCHEMA public TO pgdiode_readers"
            commit_and_log_in(f"bare{n}", grant, dbname=f"bare{n}")
    assert_mirrored(h)


@pytest.mark.timed
def test_a_grant_that_replay_reaches_late_does_not_hold_logins_to_the_limit(start_lab):
    def prepare(h):
        add_readers(h, "auditor", "witness")
        h.primary.sql(own_table("witness"))
        h.primary.sql("CREATE DATABASE bare TEMPLATE template0")

    h = start_lab(prepare, mirrors=0, audit_mirrors=1).historian
    mirror = h.mirrors[0]
    witness = mirror.connect(**login("witness"))
    with begin_audit(mirror, "auditor") as audit:
        h.primary.sql("TRUNCATE ticks")
        run_in(h, "bare", "GRANT USAGE ON SCHEMA public TO pgdiode_readers")
        h.primary.sql("REVOKE SELECT ON witness FROM witness")
        wait_for_end(witness)  # So the mirror has a report to compare its catalogs with.
        audit.execute("COMMIT")
        times = [time.monotonic()]

        def admitted():
            answered = answer(mirror, "SELECT 1", dbname="bare")
            times.append(time.monotonic())
            return answered

        wait_for(admitted, "the grant to count", PATIENCE, interval=0)
    # After 0.5 s a watchdog ends the pause, and pg_hba.conf is then out of date.
    assert max(after - before for before, after in itertools.pairwise(times)) < 0.45


def test_a_dropped_user_cannot_hold_back_her_own_end(start_lab):
    h = start_lab(lambda h: add_readers(h, "alice"), mirrors=0, audit_mirrors=1).historian
    mirror = h.mirrors[0]
    session = begin_audit(mirror, "alice")
    h.primary.sql("TRUNCATE ticks")
    h.primary.sql("DROP ROLE alice")
    wait_for_end(session)
    assert_refused(mirror, **login("alice"))
    assert_mirrored(h)


@pytest.mark.three_versions
def test_no_revocation_waits_for_somebody_elses_audit(start_lab):
    revocations = {
        "dropped": "DROP ROLE dropped",
        "barred": "ALTER ROLE barred NOLOGIN",
        "renewed": "ALTER ROLE renewed PASSWORD 'new'",
        "expelled": "REVOKE pgdiode_readers FROM expelled",
        "narrowed": "BEGIN; SAVEPOINT s; REVOKE SELECT ON private FROM team; RELEASE s; COMMIT",
    }

    def prepare(h):
        add_readers(h, "auditor", *revocations)
        h.primary.sql("CREATE DATABASE spare")
        h.primary.sql(
            """CREATE ROLE team ROLE narrowed; CREATE TABLE private (n int); GRANT SELECT ON private TO team;
            REVOKE SELECT ON private FROM pgdiode_readers; GRANT SELECT ON private TO reader;
            CREATE TABLE old (n int); CREATE TABLE heap AS SELECT generate_series(1, 1000)"""
        )

    h = start_lab(prepare, mirrors=0, audit_mirrors=1).historian
    mirror = h.mirrors[0]
    with Writer(h), begin_audit(mirror, "auditor") as audit:
        sessions = {user: mirror.connect(**login(user)) for user in revocations}
        for harmless in (
            "DELETE FROM heap",
            "VACUUM heap",
            "DROP TABLE old",
            "DROP DATABASE spare",
            "CREATE ROLE newcomers",
            "GRANT newcomers TO pgdiode_readers",
            "GRANT SELECT ON ticks TO newcomers",
            "CHECKPOINT",  # The next change to each page is logged with its image.
        ):
            h.primary.sql(harmless)
        before = h.primary.lsn()
        for user, revocation in revocations.items():
            h.primary.sql(revocation)
            wait_for_end(sessions[user])
            assert_refused(mirror, **login(user))
        wait_for_warning(mirror, "role renewed is refused until replay reaches")
        assert not mirror.has_replayed(before)
        assert audit.execute("SELECT count(*) FROM heap").fetchone() == (1000,)
    wait_for_answer(mirror, "SELECT 1", 1, user="renewed", password="new")
    wait_for_answer(mirror, "SELECT 1", 1, **login("narrowed"))
    assert_mirrored(h)


def test_a_database_dropped_ahead_of_replay_is_closed_without_a_warning(start_lab):
    def prepare(h):
        add_readers(h, "auditor", "narrowed")
        for name in ("doomed", "kept"):
            h.primary.sql(f"CREATE DATABASE {name}")
        h.primary.sql("GRANT CONNECT ON DATABASE kept TO reader, auditor, pgdiode")

    h = start_lab(prepare, mirrors=0, audit_mirrors=1).historian
    mirror = h.mirrors[0]
    with begin_audit(mirror, "auditor"):
        inside = mirror.connect(dbname="doomed")
        h.primary.sql("TRUNCATE ticks")
        h.primary.sql("DROP DATABASE doomed WITH (FORCE)")
        wait_for_end(inside)
        assert_refused(mirror, dbname="doomed")
        h.primary.sql("REVOKE CONNECT ON DATABASE kept FROM PUBLIC")
        wait_for_warning(mirror, "role narrowed is refused in some databases")
        assert "role reader" not in str(mirror.status()["warnings"])


def assert_shut_out(mirror, sessions, databases=None):
    """Names all who are still in, if any are. `databases` has those whose database is not postgres."""
    with contextlib.suppress(LabError):
        wait_for(lambda: all(map(has_ended, sessions.values())), "the sessions to end", 20)
    assert [user for user, session in sessions.items() if not has_ended(session)] == []
    for user in sessions:
        assert_refused(mirror, **login(user, (databases or {}).get(user, "postgres")))


@pytest.mark.three_versions
def test_what_takes_nothing_from_a_reader_ends_no_audit(start_lab):
    policy = "CREATE POLICY few ON guarded TO auditor USING (n < 5)"

    def prepare(h):
        add_readers(h, "auditor", "witness")
        h.primary.sql(
            f"""CREATE ROLE team ROLE auditor; CREATE TABLE open (n int); GRANT SELECT ON open TO PUBLIC;
            CREATE TABLE noted (n int); GRANT SELECT (n), INSERT ON noted TO auditor;
            REVOKE ALL ON noted FROM pgdiode_readers;
            CREATE TABLE guarded (n int); ALTER TABLE guarded ENABLE ROW LEVEL SECURITY; {policy};
            CREATE TABLE private (n int); REVOKE ALL ON private FROM pgdiode_readers;
            GRANT SELECT ON private TO witness"""
        )

    h = start_lab(prepare, mirrors=0, audit_mirrors=1).historian
    mirror = h.mirrors[0]
    with Writer(h), begin_audit(mirror, "auditor") as audit:
        witness = mirror.connect(**login("witness"))
        h.primary.sql("TRUNCATE open")
        before = h.primary.lsn()
        tables = "ticks, open, guarded"
        for harmless in (
            f"REVOKE ALL ON {tables} FROM pgdiode_readers; GRANT SELECT ON {tables} TO pgdiode_readers",
            "REVOKE team FROM auditor; GRANT team TO auditor",
            "REVOKE SELECT ON open FROM PUBLIC",  # The readers' group has it too.
            "REVOKE INSERT ON noted FROM auditor",
            "REVOKE ALL ON noted FROM auditor; CREATE ROLE desk ROLE auditor; GRANT SELECT ON noted TO desk",
            f"DROP POLICY few ON guarded; {policy}; CREATE POLICY more ON guarded USING (n = 9)",
        ):
            h.primary.sql(f"BEGIN; {harmless}; COMMIT")
        # Once this has counted, so has all before it.
        h.primary.sql("REVOKE SELECT ON private FROM witness")
        assert_shut_out(mirror, {"witness": witness})
        assert audit.execute("SELECT count(*) FROM noted").fetchone() == (0,)
        assert answer(mirror, "SELECT 1", **login("auditor")) == 1

        h.primary.sql("GRANT SELECT ON private TO witness")
        wait_for_answer(mirror, "SELECT count(*) FROM private", 0, **login("witness"))
        assert not mirror.has_replayed(before)


def test_a_slow_reading_of_rights_does_not_put_off_the_next(start_lab):
    """A report that is overdue would end the audit of anybody whose memberships have been touched."""

    def prepare(h):
        add_readers(h, "auditor", "early", "late")
        h.primary.sql("CREATE DATABASE side")
        run_in(h, "side", f"{own_table('early')}; {own_table('late')}")

    h = start_lab(prepare, mirrors=0, audit_mirrors=1).historian
    mirror = h.mirrors[0]
    early, late = (mirror.connect(**login(user, "side")) for user in ("early", "late"))
    with h.primary.connect(dbname="side") as plant, begin_audit(mirror, "auditor") as audit:
        h.primary.sql("TRUNCATE ticks")
        plant.execute("ALTER SYSTEM SET post_auth_delay = 2")  # For each visit to a database.
        plant.execute("SELECT pg_reload_conf()")
        plant.execute("REVOKE SELECT ON early FROM early")
        wait_for_end(early)
        plant.execute("ALTER SYSTEM RESET post_auth_delay")
        plant.execute("SELECT pg_reload_conf()")
        plant.execute("REVOKE SELECT ON late FROM late")
        wait_for_end(late)
        assert not has_ended(audit)


def test_a_new_owner_or_a_dropped_database_shuts_a_reader_out_behind_an_audit(start_lab):
    databases = {"former": "sold", "owner": "kept", "tenant": "dropped"}

    def prepare(h):
        add_readers(h, "auditor", *databases)
        for user, database in databases.items():
            h.primary.sql(f"CREATE DATABASE {database} OWNER {user}")
            run_in(h, database, "CREATE TABLE deeds (); REVOKE ALL ON deeds FROM pgdiode_readers")
            run_in(
                h,
                database,
                f"GRANT SELECT ON deeds TO pg_database_owner; GRANT USAGE ON SCHEMA public TO {user}",
            )

    h = start_lab(prepare, mirrors=0, audit_mirrors=1).historian
    mirror = h.mirrors[0]
    sessions = {user: mirror.connect(**login(user, database)) for user, database in databases.items()}
    with Writer(h), begin_audit(mirror, "auditor") as audit:
        h.primary.sql("TRUNCATE ticks")
        h.primary.sql("ALTER DATABASE sold OWNER TO postgres")
        run_in(h, "kept", "REVOKE SELECT ON deeds FROM pg_database_owner")
        h.primary.sql("DROP DATABASE dropped WITH (FORCE)")
        assert_shut_out(mirror, sessions, databases)
        assert not has_ended(audit)


def test_a_reader_who_comes_to_own_a_database_gains_no_passwords(start_lab):
    def prepare(h):
        add_readers(h, "heir")
        h.primary.sql("CREATE DATABASE estate")
        run_in(
            h,
            "estate",
            "GRANT SELECT ON pg_shadow TO pg_database_owner; GRANT USAGE ON SCHEMA public TO heir",
        )

    h = start_lab(prepare).historian
    mirror = h.mirrors[0]
    with mirror.connect(**login("heir", "estate")) as session:
        h.primary.sql("ALTER DATABASE estate OWNER TO heir")
        deadline = time.monotonic() + PATIENCE
        with pytest.raises(psycopg.OperationalError):
            while time.monotonic() < deadline:
                with contextlib.suppress(psycopg.errors.InsufficientPrivilege):
                    assert not session.execute("SELECT passwd FROM pg_shadow").fetchall()
    wait_for_warning(mirror, "heir may read passwords")
    assert_refused(mirror, **login("heir", "estate"))


def test_the_mirror_runs_no_statement_under_a_readers_name(start_lab):
    def prepare(h):
        add_readers(h, "absent")
        h.primary.sql("ALTER ROLE absent SET log_statement = 'all'")

    h = start_lab(prepare).historian
    mirror = h.mirrors[0]
    h.primary.sql("ALTER ROLE absent SET work_mem = '5MB'")  # Its probe is due at once.
    h.sync(PATIENCE)
    time.sleep(3)
    assert answer(mirror, "SELECT 'her own'", **login("absent")) == "her own"
    wait_for(lambda: "her own" in mirror.log(), "her statement to be logged")
    assert mirror.log().count("absent@postgres LOG:") == 1


def own_table(name):
    return f"""CREATE TABLE {name} (n int, secret int); REVOKE ALL ON {name} FROM pgdiode_readers;
        GRANT SELECT, INSERT ON {name} TO {name}"""


@pytest.mark.three_versions
def test_every_kind_of_lost_right_shuts_its_reader_out_behind_an_audit(start_lab):
    # Each reader has a table of its own name.
    losses = {
        "early": "",
        "together": "REVOKE team FROM bystander; REVOKE ALL ON together FROM together",
        "owning": "REVOKE ALL ON owning FROM owning",
        "disowned": "ALTER TABLE disowned OWNER TO postgres",
        "partly": "REVOKE SELECT ON partly FROM partly",
        "narrowed": "REVOKE SELECT ON narrowed FROM narrowed; GRANT SELECT (n) ON narrowed TO narrowed",
        "mixed": "CREATE TABLE other (n int); REVOKE ALL ON mixed FROM mixed",
        "filtered": "ALTER TABLE filtered ENABLE ROW LEVEL SECURITY",
        "stricter": "ALTER POLICY few ON stricter USING (n < 2)",
        "vacuumed": "REVOKE ALL ON vacuumed FROM vacuumed",
    }

    def prepare(h):
        add_readers(h, "auditor", "bystander", "anybody", *losses)
        h.primary.sql("CREATE ROLE team ROLE bystander;" + ";".join(map(own_table, losses)))
        h.primary.sql(
            """ALTER TABLE owning OWNER TO owning; ALTER TABLE disowned OWNER TO disowned;
            ALTER TABLE stricter ENABLE ROW LEVEL SECURITY; CREATE POLICY few ON stricter USING (n < 5)"""
        )
        h.primary.sql("CREATE DATABASE side TEMPLATE template0")
        h.primary.sql("GRANT CONNECT ON DATABASE side TO anybody")
        run_in(h, "side", "CREATE TABLE open (n int); GRANT SELECT ON open TO PUBLIC")

    h = start_lab(prepare, mirrors=0, audit_mirrors=1).historian
    mirror = h.mirrors[0]
    with Writer(h), h.primary.connect() as early:
        early.execute("BEGIN; REVOKE ALL ON early FROM early")
        h.primary.sql("SELECT pg_switch_wal()")
        h.sync(PATIENCE)
        audit = begin_audit(mirror, "auditor")
        sessions = {user: mirror.connect(**login(user)) for user in losses}
        sessions["anybody"] = mirror.connect(**login("anybody", "side"))
        elsewhere = mirror.connect(**login("anybody"))
        h.primary.sql("TRUNCATE mixed")
        before = h.primary.lsn()

        early.execute("COMMIT")
        run_in(h, "side", "REVOKE SELECT ON open FROM PUBLIC")
        for user, loss in losses.items():
            if user == "vacuumed":
                h.primary.sql("VACUUM FULL pg_shdepend")
            h.primary.sql(f"BEGIN; {loss}; COMMIT")
        assert_shut_out(mirror, sessions, {"anybody": "side"})
        assert not has_ended(audit) and not has_ended(elsewhere)
        assert not mirror.has_replayed(before)
        audit.close()
    wait_for_answer(mirror, "SELECT count(n) FROM narrowed", 0, **login("narrowed"))


@pytest.mark.three_versions
def test_a_closed_schema_or_a_new_group_shuts_a_reader_out_behind_an_audit(start_lab):
    losses = {
        "joined": "GRANT interns TO joined",
        "nested": "GRANT interns TO team",
        "moved": "ALTER TABLE moved SET SCHEMA vault",
        "calling": "CREATE SCHEMA later; ALTER FUNCTION calling SET SCHEMA later",
        "forced": "ALTER TABLE forced FORCE ROW LEVEL SECURITY",
    }
    databases = {"joined": "side", "nested": "side"}

    def prepare(h):
        add_readers(h, "auditor", *losses)
        h.primary.sql(
            f"""CREATE ROLE interns; CREATE ROLE team ROLE nested; CREATE ROLE keepers;
            ALTER DEFAULT PRIVILEGES REVOKE ALL ON SCHEMAS FROM pgdiode_readers;
            CREATE SCHEMA vault; GRANT USAGE ON SCHEMA vault TO auditor;
            {own_table("moved")}; GRANT SELECT ON moved TO auditor;
            CREATE FUNCTION calling() RETURNS int RETURN 1; REVOKE ALL ON FUNCTION calling FROM PUBLIC;
            GRANT EXECUTE ON FUNCTION calling TO calling;
            {own_table("forced")}; ALTER TABLE forced OWNER TO forced, ENABLE ROW LEVEL SECURITY;
            CREATE TABLE kept (n int);
            ALTER TABLE kept OWNER TO keepers, ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY"""
        )
        # Memberships change in another database than the one with the policy.
        h.primary.sql("CREATE DATABASE side TEMPLATE template0")
        run_in(
            h,
            "side",
            """CREATE TABLE pay (n int); GRANT SELECT ON pay TO joined, nested;
            ALTER TABLE pay ENABLE ROW LEVEL SECURITY; CREATE POLICY everyone ON pay USING (true);
            CREATE POLICY few ON pay AS RESTRICTIVE TO interns USING (n < 5)""",
        )

    h = start_lab(prepare, mirrors=0, audit_mirrors=1).historian
    mirror = h.mirrors[0]
    with Writer(h), begin_audit(mirror, "auditor") as audit:
        sessions = {user: mirror.connect(**login(user, databases.get(user, "postgres"))) for user in losses}
        audit.execute("SELECT FROM kept")
        h.primary.sql("TRUNCATE kept")
        before = h.primary.lsn()
        h.primary.sql("GRANT keepers, interns TO auditor")  # Neither hides anything from it.
        for loss in losses.values():
            h.primary.sql(loss)
        assert_shut_out(mirror, sessions, databases)
        assert not has_ended(audit)
        assert not mirror.has_replayed(before)
    wait_for_answer(mirror, "SELECT count(*) FROM pay", 0, **login("joined", "side"))


def test_a_revocation_counts_though_the_sender_was_away_or_may_not_enter(start_lab):
    def prepare(h):
        add_readers(h, "auditor", "unseen", "missed", "spared")
        h.primary.sql(f"{own_table('missed')}; {own_table('spared')}")
        h.primary.sql("CREATE DATABASE closed TEMPLATE template0")
        h.primary.sql("REVOKE CONNECT ON DATABASE closed FROM PUBLIC")
        h.primary.sql("GRANT CONNECT ON DATABASE closed TO unseen")
        run_in(h, "closed", own_table("unseen"))

    h = start_lab(prepare, mirrors=0, audit_mirrors=1).historian
    mirror = h.mirrors[0]
    with begin_audit(mirror, "auditor") as audit:
        sessions = {
            "missed": mirror.connect(**login("missed")),
            "unseen": mirror.connect(**login("unseen", "closed")),
        }
        spared = mirror.connect(**login("spared"))
        h.primary.sql("TRUNCATE missed")
        before = h.primary.lsn()
        h.sender.stop()
        h.primary.sql("REVOKE SELECT ON missed FROM missed; DROP TABLE spared")
        run_in(h, "closed", "REVOKE ALL ON unseen FROM unseen")
        h.sender.start()
        assert_shut_out(mirror, sessions, {"unseen": "closed"})
        assert not has_ended(audit) and not has_ended(spared)
        assert not mirror.has_replayed(before)


def test_a_revocation_is_found_beyond_all_the_wal_that_the_mirror_holds(start_lab):
    options = {"mirrors": 0, "audit_mirrors": 1, "initdb_args": ["--wal-segsize=128"]}
    h = start_lab(lambda h: add_readers(h, "alice", "auditor"), **options).historian
    mirror = h.mirrors[0]
    with begin_audit(mirror, "auditor") as audit:
        h.primary.sql("TRUNCATE ticks")
        for _ in range(10):
            write_wal(h.primary, 1)
            h.primary.sql("SELECT pg_switch_wal()")
        h.primary.sql("DROP ROLE alice")
        wait_for(lambda: answer(mirror, "SELECT 1", **login("alice")) is None, "a refusal", PATIENCE)
        assert_refused(mirror, **login("alice"))
        assert audit.execute("SELECT count(*) FROM pg_roles WHERE rolname = 'alice'").fetchone() == (1,)


def test_a_mirror_that_has_halted_at_a_gap_still_learns_of_a_revocation(start_lab):
    h = start_lab(lambda h: add_readers(h, "alice")).historian
    mirror = h.mirrors[0]
    h.sender.stop()
    drop_slot(h.primary)
    recycle_wal(h.primary)
    h.sender.start()
    wait_for_halt(mirror, "gap")
    session = mirror.connect(**login("alice"))
    h.primary.sql("DROP ROLE alice")
    wait_for_end(session)
    assert_refused(mirror, **login("alice"))
    assert mirror.value("SHOW pgdiode.state") == "halted"
