"""Health means that a reader can be answered, and trouble that only some meet shuts out no other."""

import contextlib
import subprocess
import urllib.error
import urllib.request
from collections.abc import Callable
from pathlib import Path

import psutil
import psycopg
import pytest
from files_tools import forget_running_transactions
from plant_extras import LOCALE, add_library, add_locale, as_extension
from plant_tools import PATIENCE, answer, assert_mirrored, reload, wait_for_answer

from lab import Historian, Lab, Mirror, wait_for

StartLab = Callable[..., Lab]
# A cause must show well within this, even on a small and busy machine.
NOTICE = 30


def health(mirror: Mirror, check: str) -> tuple[int, str]:
    url = mirror.status_url.removesuffix("/status") + f"/health/{check}"
    try:
        with urllib.request.urlopen(url, timeout=10) as reply:
            return reply.status, reply.read().decode()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read().decode()
    except urllib.error.URLError as silence:
        return 0, str(silence)


def wait_for_fault(mirror: Mirror, phrase: str) -> None:
    def named() -> bool:
        replies = [health(mirror, "fresh"), health(mirror, "ready")]
        return [code for code, _ in replies] == [503, 503] and all(phrase in text for _, text in replies)

    wait_for(named, f"both health checks to name {phrase!r}", NOTICE)
    status = mirror.status()
    assert (status["state"], status["cause"]) == ("halted", "unanswerable") and "Hint: " in status["reason"]


def wait_for_health(mirror: Mirror, warning: str = "") -> None:
    def well() -> bool:
        warnings = " ".join(mirror.status().get("warnings", []))
        return health(mirror, "fresh")[0] == 200 and (warning in warnings if warning else not warnings)

    wait_for(well, f"the mirror to be live, and to warn of {warning!r}", NOTICE)
    assert mirror.answers()


def in_database(h: Historian, database: str, query: str) -> None:
    with h.primary.connect(dbname=database) as connection:
        connection.execute(query)


def test_what_keeps_every_reader_from_an_answer_is_named(start_lab: StartLab) -> None:
    def prepare(h: Historian) -> None:
        add_library(h.primary, "gauge")
        h.primary.restart()
        h.primary.sql("CREATE DATABASE unused")

    h = start_lab(prepare).historian
    mirror = h.mirrors[0]
    password = psycopg.conninfo.conninfo_to_dict(mirror.dsn)["password"]
    cases = [
        (
            "DATABASE postgres",
            "SET default_transaction_isolation = serializable",
            "RESET ALL",
            "serializable",
        ),
        ("ROLE reader", "SET session_preload_libraries = gauge", "RESET ALL", 'file "gauge"'),
        ("ROLE reader", "SET default_transaction_isolation = serializable", "RESET ALL", "serializable"),
        ("DATABASE postgres", "CONNECTION LIMIT 0", "CONNECTION LIMIT -1", "connect to database postgres"),
        ("ROLE reader", "CONNECTION LIMIT 0", "CONNECTION LIMIT -1", "too many connections"),
        ("ROLE reader", "PASSWORD NULL", f"PASSWORD '{password}'", "no SCRAM password"),
        ("ROLE reader", "NOLOGIN", "LOGIN", "no role may log in"),
        ("ROLE reader", "SET ignore_checksum_failure = on", "RESET ALL", "ignore_checksum_failure"),
    ]
    for target, fault, cure, phrase in cases:
        h.primary.sql(f"ALTER {target} {fault}")
        wait_for_fault(mirror, phrase)
        wait_for(lambda: not is_answered(mirror), "readers to go unanswered", NOTICE)
        h.primary.sql(f"ALTER {target} {cure}")
        wait_for_health(mirror)
    assert len(list(mirror.data_dir.glob("db-*"))) == 1


def is_answered(mirror: Mirror) -> bool:
    with contextlib.suppress(psycopg.Error):
        return mirror.answers()
    return False


def test_a_serializable_default_fails_only_the_transactions_that_have_it(start_lab: StartLab) -> None:
    h = start_lab().historian
    mirror = h.mirrors[0]
    reload(h.primary, default_transaction_isolation="serializable")
    wait_for(lambda: "serializable by default" in str(mirror.status()["warnings"]), "a warning", NOTICE)
    assert health(mirror, "fresh")[0] == 200
    with mirror.connect() as session:
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="serializable"):
            session.execute("SELECT 1")
        session.execute("SET default_transaction_isolation = 'repeatable read'")
        assert session.execute("SELECT 1").fetchone() == (1,)

    reload(h.primary, default_transaction_isolation="read committed")
    h.primary.sql("CREATE ROLE odd LOGIN PASSWORD 'secret' IN ROLE pgdiode_readers")
    h.primary.sql("ALTER ROLE odd SET default_transaction_isolation = serializable")
    wait_for_health(mirror, "role odd cannot be answered")


def test_a_frozen_postmaster_is_named_even_to_open_sessions(start_lab: StartLab) -> None:
    mirror = start_lab().historian.mirrors[0]
    wait_for_health(mirror)
    pid = next(mirror.data_dir.glob("db-*/pgdata/postmaster.pid")).read_text().split()[0]
    postmaster = psutil.Process(int(pid))
    with mirror.connect() as session:
        postmaster.suspend()
        try:
            wait_for(lambda: health(mirror, "ready")[0] == 503, "the mirror not to be ready", NOTICE)
            code, text = health(mirror, "fresh")
            assert code == 503 and "stopped by a signal" in text
            state = "SHOW pgdiode.state"
            wait_for(lambda: session.execute(state).fetchone() == ("halted",), "SQL to say so", NOTICE)
        finally:
            postmaster.resume()
        wait_for_health(mirror)


def test_a_readers_own_limit_is_no_fault(start_lab: StartLab) -> None:
    h = start_lab().historian
    mirror = h.mirrors[0]
    h.primary.sql("ALTER ROLE reader CONNECTION LIMIT 1")
    h.sync(PATIENCE)
    with wait_for(lambda: try_to_connect(mirror), "the one connection", NOTICE) as session:
        wait_for(lambda: health(mirror, "fresh")[0] == 200, "the mirror to be live", NOTICE)
        for _ in range(30):
            session.execute("SELECT pg_sleep(0.1)")
            assert mirror.status()["cause"] != "unanswerable"


def try_to_connect(mirror: Mirror) -> psycopg.Connection[tuple[object, ...]] | None:
    with contextlib.suppress(psycopg.OperationalError):
        return mirror.connect()
    return None


def test_an_update_to_a_version_that_the_mirror_lacks_is_named(start_lab: StartLab) -> None:
    def prepare(h: Historian) -> None:
        h.primary.sql("CREATE EXTENSION hstore")
        h.primary.sql("CREATE DATABASE south")

    h = start_lab(prepare).historian
    mirror = h.mirrors[0]
    wait_for_health(mirror)
    with mirror.connect() as session:
        h.primary.sql(as_extension("hstore", "99"))
        wait_for_fault(mirror, "extension hstore 99")
        with pytest.raises(psycopg.OperationalError):
            wait_for(lambda: not session.execute("SELECT"), "the session to end", NOTICE)
    # Those who read another database are still served.
    in_database(h, "south", "CREATE TABLE readings AS SELECT 7")
    assert "extension hstore 99" in str(mirror.wait_for_state("live", timeout=NOTICE)["warnings"])
    wait_for_answer(mirror, "TABLE readings", 7, dbname="south")
    h.primary.sql("DROP EXTENSION hstore")
    wait_for_health(mirror)


def test_the_trouble_of_a_side_database_is_its_readers_alone(start_lab: StartLab) -> None:
    def prepare(h: Historian) -> None:
        h.primary.sql("CREATE DATABASE side")
        h.primary.sql("REVOKE CONNECT ON DATABASE side FROM PUBLIC")
        h.primary.sql("CREATE ROLE sider LOGIN PASSWORD 'secret' IN ROLE pgdiode_readers")
        h.primary.sql("GRANT CONNECT ON DATABASE side TO sider")
        in_database(h, "side", "CREATE EXTENSION hstore; CREATE TABLE readings AS SELECT 7")

    h = start_lab(prepare).historian
    mirror = h.mirrors[0]
    sider = {"user": "sider", "password": "secret", "dbname": "side"}
    wait_for_answer(mirror, "TABLE readings", 7, **sider)
    for fault, cure, warning in [
        ("ALTER ROLE sider VALID UNTIL 'yesterday'", "ALTER ROLE sider VALID UNTIL 'infinity'", "role sider"),
        (as_extension("hstore", "99"), "DROP EXTENSION hstore", "extension hstore 99"),
    ]:
        with mirror.connect() as session:
            in_database(h, "side", fault)
            wait_for_health(mirror, warning)
            wait_for(lambda: answer(mirror, "SELECT 1", **sider) is None, "its reader to be refused", NOTICE)
            assert session.execute("SELECT 1").fetchone() == (1,)
        in_database(h, "side", cure)
        wait_for_answer(mirror, "TABLE readings", 7, **sider)
    assert "state is halted" not in mirror.log()


def test_what_an_unused_database_lacks_shuts_out_only_that_database(start_lab: StartLab) -> None:
    def prepare(h: Historian) -> None:
        add_library(h.primary, "gauge")
        h.primary.configure({"shared_preload_libraries": "gauge"})
        h.primary.restart()
        h.primary.sql("CREATE DATABASE payroll")

    h = start_lab(prepare).historian
    mirror = h.mirrors[0]
    with mirror.connect() as session:
        in_database(h, "payroll", "CREATE EXTENSION hstore;" + as_extension("gauge", "1"))
        wait_for_health(mirror, "refused in database payroll: it uses extension gauge 1")
        assert session.execute("SELECT 1").fetchone() == (1,)
    for restart in (False, True):
        if restart:
            wait_for(
                lambda: b"gauge" in next(mirror.data_dir.glob("db-*/branch")).read_bytes(), "the inventory"
            )
            mirror.stop()
            mirror.start()
        wait_for_health(mirror, "extension gauge 1")
        wait_for(lambda: answer(mirror, "SELECT 1", dbname="payroll") is None, "payroll to be closed", NOTICE)
        wait_for(
            lambda: "extension gauge 1" in mirror.value("SHOW pgdiode.refused"), "SQL to say why", NOTICE
        )
    in_database(h, "payroll", "DROP EXTENSION gauge")
    wait_for_answer(mirror, "SELECT 1", 1, dbname="payroll")
    assert_mirrored(h)


def test_so_does_a_locale_that_the_mirror_lacks(start_lab: StartLab, monkeypatch: pytest.MonkeyPatch) -> None:
    h = start_lab(lambda h: add_locale(h.primary, monkeypatch)).historian
    mirror = h.mirrors[0]
    h.primary.sql(f"CREATE DATABASE payroll TEMPLATE template0 LOCALE '{LOCALE}'")
    wait_for_health(mirror, LOCALE)
    mirror.stop()
    mirror.start()
    # Its standby cannot enter that database, which must hold up neither the opening nor a change of roles.
    h.primary.sql("CREATE ROLE newcomer LOGIN PASSWORD 'secret' IN ROLE pgdiode_readers")
    wait_for_answer(mirror, "SELECT 1", 1, user="newcomer", password="secret")
    wait_for_health(mirror, "refused in database payroll")


def test_a_catalog_that_is_locked_for_a_while_is_no_fault(start_lab: StartLab) -> None:
    h = start_lab().historian
    mirror = h.mirrors[0]
    wait_for_health(mirror)
    with mirror.connect() as session, h.primary.connect() as plant:
        plant.execute("CREATE TABLE news ()")  # So that the mirror looks into the database again.
        with plant.transaction():
            plant.execute("LOCK pg_shdepend, pg_extension, pg_auth_members NOWAIT")
            for _ in range(30):
                session.execute("SELECT pg_sleep(0.1)")
                assert mirror.status()["state"] != "halted"
    wait_for_health(mirror)


def test_nor_is_a_conflict_that_cancels_the_mirrors_own_queries(start_lab: StartLab) -> None:
    def prepare(h: Historian) -> None:
        h.primary.sql("DROP TABLE ticks")  # So that the trouble is every reader's.
        h.primary.sql("CREATE DATABASE history")
        h.primary.sql("REVOKE CONNECT ON DATABASE history FROM PUBLIC")  # The sender would hold rows back.
        h.primary.sql("GRANT CONNECT ON DATABASE history TO reader")
        for table in tables:
            in_database(h, "history", f"CREATE TABLE {table} AS SELECT 0")

    tables = ["one", "two", "three"]
    h = start_lab(prepare).historian
    mirror = h.mirrors[0]
    waiting = "SELECT max(pid) FROM pg_locks WHERE waitstart < now() - interval '200 ms'"
    with (
        h.primary.connect() as elder,
        h.primary.connect(dbname="history") as locker,
        h.primary.connect(dbname="history") as writer,
        elder.transaction(),
    ):
        elder.execute(
            "SELECT pg_current_xact_id()"
        )  # Every snapshot on the mirror is now older than the deletes.
        writer.execute("VACUUM one")  # So that it has its catalogs before one is locked.
        for table in tables:
            writer.execute(f"DELETE FROM {table}")
        with locker.transaction():
            locker.execute("LOCK pg_type")  # A new session now waits, with a snapshot in hand.
            for table in tables:
                probe = wait_for(lambda: mirror.value(waiting), "the mirror to ask a query", NOTICE)
                writer.execute(f"VACUUM (TRUNCATE false) {table}")
                wait_for(lambda: mirror.value(waiting) != probe, "that to be cancelled", NOTICE)
    assert mirror.log().count("due to conflict with recovery") >= len(tables)
    mirror.wait_for_state("live", timeout=NOTICE)
    assert "state is halted" not in mirror.log()


def test_a_start_that_waits_for_the_plants_subtransactions_says_so(start_lab: StartLab) -> None:
    h = start_lab().historian
    mirror = h.mirrors[0]
    with h.primary.connect() as plant, plant.transaction():
        for _ in range(70):
            plant.execute("SAVEPOINT s; INSERT INTO ticks DEFAULT VALUES")
        h.primary.sql("CHECKPOINT")
        h.sync(PATIENCE)
        mirror.stop()
        forget_running_transactions(mirror)
        mirror.start()
        status = mirror.wait_until(lambda s: "64 subtransactions" in s["reason"], "name the cause", NOTICE)
        assert status["state"] == "catching_up" and status["closed_because"] == status["reason"]
    h.primary.sql("CHECKPOINT")  # It tells which transactions run, as the plant does every 15 s anyway.
    wait_for_answer(mirror, "SELECT count(*) FROM ticks", 70)


def test_files_that_are_removed_from_dev_shm_heal(start_lab: StartLab) -> None:
    h = start_lab().historian
    mirror = h.mirrors[0]
    with mirror.connect() as session:
        session.execute("SELECT count(*) FROM pg_stats")  # Its statistics outgrow the first shared memory.
        backend = psutil.Process(session.info.backend_pid)
        # Only its own, though systemd would remove all of the user's.
        files = {Path(m.path) for m in backend.memory_maps() if m.path.startswith("/dev/shm/PostgreSQL.")}
    assert files
    for file in files:
        file.unlink()
    assert_mirrored(h)
    wait_for_health(mirror)
    assert "state is halted" not in mirror.log()


def test_so_does_a_chmod_that_lets_the_group_in(start_lab: StartLab) -> None:
    h = start_lab().historian
    mirror = h.mirrors[0]
    pgdata = next(mirror.data_dir.glob("db-*/pgdata"))

    def chmod() -> None:
        subprocess.run(["chmod", "-Rf", "g+rwX", mirror.data_dir])  # Files come and go meanwhile.

    mirror.stop()
    chmod()
    mirror.start()
    wait_for_health(mirror)
    with mirror.connect() as session:
        chmod()
        # The socket in there asks the superuser for no password.
        wait_for(lambda: not (pgdata / "pgdiode").stat().st_mode & 0o077, "the group to be shut out", NOTICE)
        assert session.execute("SELECT 1").fetchone() == (1,)
    mirror.process_titled("startup").kill()
    assert_mirrored(h)
    assert "state is halted" not in mirror.log() and len(list(mirror.data_dir.glob("db-*"))) == 1


def test_any_superuser_that_may_log_in_will_do(start_lab: StartLab) -> None:
    h = start_lab().historian
    mirror = h.mirrors[0]
    with h.primary.connect() as plant, mirror.connect() as session:
        plant.execute("CREATE ROLE dba SUPERUSER LOGIN; ALTER ROLE postgres NOLOGIN")
        plant.execute("CREATE DATABASE south")  # The mirror must enter that to check it.
        wait_for_answer(mirror, "SELECT 1", 1, dbname="south")
        assert session.execute("SELECT 1").fetchone() == (1,)
        wait_for(lambda: b'"dba"' in next(mirror.data_dir.glob("db-*/branch")).read_bytes(), "the inventory")
        mirror.stop()
        mirror.start()
        wait_for_health(mirror)
        assert "state is halted" not in mirror.log()

        plant.execute("ALTER ROLE dba NOLOGIN")
        wait_for_fault(mirror, "give LOGIN to dba")
        for node in (h.sender, mirror):
            checked = node.run("check", check=False)
            assert checked.returncode == 1 and "no superuser may log in" in checked.stdout
        mirror.stop()
        mirror.start()
        mirror.wait_until(lambda status: "give LOGIN to" in status["reason"], "give the cure", NOTICE)
        plant.execute("ALTER ROLE postgres LOGIN")
    assert_mirrored(h)
