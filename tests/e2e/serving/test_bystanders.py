"""Neither the plant's work nor one reader's doing takes a mirror from other readers."""

import contextlib
import threading
import time

import psutil
import psycopg
import pytest
from certificates import issue, present
from kits.pgbouncer import Bouncer
from psycopg.conninfo import make_conninfo
from recorder import Recorder
from small_labs import FOR_READERS, FOR_RECORDER, bring_up
from steps import add_readings, ask, ended, within
from verdict import promise

from lab.front import SPREADS, Balancer, Port

ROWS = 2_200_000
IMPORT = f"""DO $$ BEGIN FOR i IN 1..{ROWS} LOOP
    BEGIN INSERT INTO imported VALUES (i); EXCEPTION WHEN data_exception THEN NULL; END;
END LOOP; END $$"""


def test_a_commit_of_millions_of_subtransactions_ends_no_connection(new_lab):
    """Its record is over 8 MB, and it has no DDL at all."""
    lab = new_lab(FOR_READERS, audit_mirrors=1, primary_settings={"autovacuum": "off"})
    h = lab.historian
    add_readings(h)
    h.primary.sql("CREATE TABLE imported (i int)")
    bring_up(lab)
    connections = {"idle on the live mirror": h.mirrors[0].connect(), "an audit": h.mirrors[1].connect()}
    connections["an audit"].execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    connections["an audit"].execute("SELECT count(*) FROM readings")
    h.primary.sql(IMPORT)
    lsn = h.primary.lsn()
    assert within(120, lambda: h.mirrors[0].has_replayed(lsn))
    within(30, lambda: h.mirrors[1].has_replayed(lsn))
    time.sleep(1)
    lost = {name: why for name, connection in connections.items() if (why := ended(connection))}
    promise(not lost, f"after {ROWS} subtransactions, {len(lost)} of 2 connections were ended: {lost}")


def test_a_migration_that_ends_with_analyze_ends_no_connection(new_lab):
    """One transaction creates a table and analyzes the database. No right changes."""
    lab = new_lab(FOR_READERS, audit_mirrors=1)
    h = lab.historian
    add_readings(h)
    bring_up(lab)
    live, audit = h.mirrors
    h.primary.sql("CREATE DATABASE other")
    time.sleep(3)
    connections = {
        "idle on the live mirror": live.connect(),
        "idle on the live mirror, in another database": live.connect(dbname="other"),
        "idle on the audit mirror": audit.connect(),
    }
    h.primary.sql("BEGIN; CREATE TABLE more (a int); ANALYZE; COMMIT")
    for mirror in h.mirrors:
        assert within(30, lambda: ask(mirror, "SELECT count(*) FROM more")[0] == 0)
    time.sleep(1)
    lost = {name: why for name, connection in connections.items() if (why := ended(connection))}
    promise(not lost, f"{len(lost)} of {len(connections)} connections were ended: {lost}")


BARRED, OTHER = ("reader", "bob")
TRIGGER = f"""
CREATE FUNCTION on_leave() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
    IF current_user = '{BARRED}' THEN RAISE 'this account is suspended'; END IF;
END $$;
CREATE EVENT TRIGGER on_leave ON login EXECUTE FUNCTION on_leave()"""

SETTING = f"""
CREATE SCHEMA search;
REVOKE ALL ON SCHEMA search FROM pgdiode_readers;
GRANT USAGE ON SCHEMA search TO {OTHER}, pgdiode;
CREATE TEXT SEARCH CONFIGURATION search.tags (COPY = english);
ALTER DATABASE postgres SET default_text_search_config = 'search.tags'"""


@pytest.mark.parametrize("spread", SPREADS)
def test_one_reader_who_cannot_log_in_does_not_halt_the_mirror(new_lab, spread):
    """It is the oldest role, and the plant refuses it too. Before PostgreSQL 17 a setting stands in for a
    login trigger."""
    lab = new_lab(FOR_READERS)
    h = lab.historian
    add_readings(h)
    h.primary.sql("CREATE USER bob PASSWORD 'secret' IN ROLE pgdiode_readers")
    h.primary.sql("ALTER USER reader PASSWORD 'secret'")
    plant, mirror = h.primary, h.mirrors[0]
    lab.start()
    mirror.wait_for_state("live", timeout=120)
    with Balancer(h, spread) as ports:
        plant.sql(TRIGGER if int(plant.value("SHOW server_version_num")) >= 170000 else SETTING)
        time.sleep(15)
        login = {"user": OTHER, "password": "secret"}
        assert ask(plant, **login)[0] == 100 and not ask(plant, user=BARRED, password="secret")[0]
        status, direct, balanced = mirror.status(), ask(mirror, **login), ask(ports.ordinary, **login)
        saw = (
            f"state {status['state']} ({status['reason'][:110]}); {OTHER} gets {direct[1] or direct[0]} from"
            f" the mirror itself, and on the ordinary port: {balanced[1] or balanced[0]}"
        )
        promise(status["state"] == "live", saw)


TIDY = (
    "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = current_user AND pid <>"
    " pg_backend_pid()"
)
BOB = {"user": "bob", "password": "secret"}


@pytest.mark.parametrize("spread", SPREADS)
def test_a_reader_who_ends_its_own_connections_does_not_halt_the_mirror(new_lab, spread):
    """An ordinary reader keeps ending all other connections of its role."""
    lab = new_lab(FOR_READERS)
    h = lab.historian
    add_readings(h)
    h.primary.sql("CREATE USER bob PASSWORD 'secret' IN ROLE pgdiode_readers")
    bring_up(lab)
    with Balancer(h, spread) as ports:
        mirror, stop = h.mirrors[0], threading.Event()
        assert within(30, lambda: ask(ports.strict, **BOB)[0])
        bystander = ports.strict.connect(**BOB)

        def tidy():
            with mirror.connect() as connection:
                while not stop.is_set():
                    try:
                        connection.execute(TIDY)
                    except psycopg.OperationalError:
                        return

        thread = threading.Thread(target=tidy)
        thread.start()
        halted, refused, reason, looks = 0, 0, "", 60
        for _ in range(looks):
            status = mirror.status()
            if status.get("state") == "halted":
                halted, reason = halted + 1, status["reason"][:120]
            refused += not ask(ports.ordinary, **BOB)[0]
            time.sleep(0.4)
        stop.set()
        thread.join()
        saw = (
            f"halted at {halted} of {looks} looks ({reason}); another role was refused on the ordinary port "
            f"{refused} times, and its connection on the strict port: {ended(bystander) or 'goes on'}"
        )
        promise(not halted, saw)


WORDS = "[1] LOG:  invalid "


def test_a_readers_error_does_not_pass_for_the_standbys(new_lab):
    """Its text is over 2,000 bytes long, and looks like the standby's log. Replay waits for another role's
    audit."""
    lab = new_lab(FOR_READERS, mirrors=0, audit_mirrors=1)
    h = lab.historian
    add_readings(h)
    h.primary.sql("CREATE USER bob PASSWORD 'secret' IN ROLE pgdiode_readers")
    bring_up(lab)
    plant, mirror = h.primary, h.mirrors[0]
    audit = mirror.connect(user="bob", password="secret")
    audit.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    audit.execute("SELECT count(*) FROM readings")
    plant.sql("DELETE FROM readings WHERE id < 50")
    plant.sql("VACUUM (TRUNCATE false) readings")  # Replay now waits for the audit.
    time.sleep(3)
    with mirror.connect() as reader:
        head = f'[{reader.info.backend_pid}] reader@postgres ERROR:  invalid input syntax for type integer: "'
        text = "x" * (2000 - len(head)) + WORDS.ljust(2000, "x") * 12
        try:
            reader.execute("SELECT %s::text::int", [text])
        except psycopg.DataError:
            pass
    states = set()

    def over():
        status = mirror.status()
        if status.get("state") == "halted":
            states.add(status["reason"][:110])
        return ended(audit)

    within(25, over)
    lost = ended(audit)
    promise(not (lost or states), f"halts: {sorted(states)}; another role's audit: {lost or 'goes on'}")


def test_a_renewal_to_a_certificate_that_libpq_cannot_use_locks_nobody_out(new_lab):
    """psql and psycopg cannot log in to a server with an Ed25519 certificate."""
    lab = new_lab(FOR_READERS)
    h = lab.historian
    add_readings(h)
    present(h.mirrors[0], issue(lab.site, "north"))
    bring_up(lab)
    mirror, home = h.mirrors[0], lab.site.home
    assert ask(mirror, sslmode="require")[0] == 100
    kind = "ed25519"
    command = f"openssl req -x509 -newkey {kind} -noenc -days 730 -subj /CN=north".split()
    lab.site.run([*command, "-keyout", home / "next.key", "-out", home / "next.crt"])
    for suffix in ("key", "crt"):
        (home / f"next.{suffix}").rename(home / f"north.{suffix}")
    time.sleep(25)
    (rows, error), status = ask(mirror, sslmode="require"), mirror.status()
    saw = (
        f"25 s after the renewal a login gets: {error or rows}; state {status['state']}, "
        f"warnings {status['warnings']}"
    )
    promise(rows == 100, saw)


@pytest.mark.timed
@pytest.mark.parametrize("spread", SPREADS)
def test_one_frozen_mirror_does_not_silence_pgbouncer(new_lab, spread):
    """With examples/pgbouncer.ini, a login reaches a mirror as its machine freezes. Another mirror is
    live."""
    lab = new_lab(FOR_READERS, mirrors=2)
    h = lab.historian
    add_readings(h)
    authority = issue(lab.site, "authority")
    north = issue(lab.site, "north", authority)
    for mirror in h.mirrors:
        present(mirror, north)
    h.primary.sql("CREATE USER corporate PASSWORD 'CHANGE_ME' IN ROLE pgdiode_readers")
    bring_up(lab)
    with Balancer(h, spread) as ports:
        frozen, sound = h.mirrors
        bouncer = Bouncer(ports, north, authority)
        bouncer.start()
        corporate = Port(
            make_conninfo(sound.dsn, user="nobody", password="right", dbname="north"), bouncer.port
        )
        port, stop, answered, errors = corporate, threading.Event(), [], []

        def refresh():
            while not stop.wait(0.2):
                rows, error = ask(port)
                answered.append(time.monotonic()) if rows else errors.append(error)

        threads = [threading.Thread(target=refresh) for _ in range(8)]
        try:
            assert within(30, port.answers)
            for thread in threads:
                thread.start()
            time.sleep(4)
            frozen.pause()
            time.sleep(22)
            assert sound.status()["state"] == "live"
            times = sorted([*answered, time.monotonic()])
        finally:
            frozen.resume()
            stop.set()
            for thread in filter(threading.Thread.is_alive, threads):
                thread.join()
            bouncer.stop()
        silence = max(later - earlier for earlier, later in zip(times, times[1:]))
        saw = f"8 dashboards got no answer for {silence:.1f} s, with {len(errors)} errors: {errors[-1:]}"
        promise(silence <= 5, saw)


def test_a_reader_that_is_slow_to_end_does_not_halt_the_mirror(new_lab, cleanup):
    """Its process takes 8 s to heed a signal, just as the plant changes its password."""
    lab = new_lab(FOR_RECORDER)
    h = lab.historian
    bring_up(lab)
    mirror, recorder = h.mirrors[0], cleanup.enter_context(Recorder(h))
    h.primary.sql("CREATE ROLE alice LOGIN PASSWORD 'a' IN ROLE pgdiode_readers")
    h.sync()
    time.sleep(2)
    with mirror.connect(user="alice", password="a") as alice:
        backend = psutil.Process(alice.info.backend_pid)
        backend.suspend()  # As when it waits for a slow disk, or swaps.
        h.primary.sql("ALTER ROLE alice PASSWORD 'b'")
        time.sleep(8)
        with contextlib.suppress(psutil.NoSuchProcess):
            backend.resume()
    time.sleep(3)
    time.sleep(1.5)
    assert recorder.statuses
    halts = [status["reason"] for status in recorder.statuses if status.get("state") == "halted"]
    promise(not halts, f"halted at {len(halts)} of {len(recorder.statuses)} looks: {halts[:1]}")
