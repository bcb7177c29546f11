"""A change of rights on the plant reaches a mirror's readers late, or reaches the wrong ones."""

import contextlib
import time

import psycopg
import pytest
from kits.rights import ADD_ALICE, ALICE, audited, replay_held
from small_labs import FOR_READERS, bring_up
from steps import ask, ended, within
from verdict import promise

from lab import wait_for

TENANTS = """
CREATE TABLE bills AS SELECT 'north' AS tenant;
ALTER TABLE bills ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON bills USING (tenant = current_setting('app.tenant'));
ALTER ROLE alice SET app.tenant = 'north'"""
DRAWING = "SELECT lo_from_bytea(4242, 'drawing'); ALTER LARGE OBJECT 4242 OWNER TO alice"
TAKE_DRAWING = "ALTER LARGE OBJECT 4242 OWNER TO postgres", "SELECT length(lo_get(4242))"


@pytest.mark.parametrize(
    "before, change, query",
    [
        (TENANTS, "ALTER ROLE alice SET app.tenant = 'south'", "SELECT count(*) FROM bills"),
        (DRAWING, *TAKE_DRAWING),
    ],
    ids=["setting", "large_object"],
)
def test_what_a_reader_has_lost_is_lost_behind_an_audit(new_lab, before, change, query):
    promise_that_alice_loses(new_lab, before, change, query)


def promise_that_alice_loses(new_lab, before, change, query):
    lab = audited(new_lab, before)
    bring_up(lab)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    wait_for(lambda: ask(mirror, query, **ALICE)[0], "alice to read")
    with replay_held(h):
        h.primary.sql(change)
        assert not ask(h.primary, query, **ALICE)[0]
        lost = within(12, lambda: not ask(mirror, query, **ALICE)[0], 0.5)
        promise(lost, "whether a new connection of alice's still reads it after 12 s")


def test_a_database_closed_to_the_sender_is_served_only_while_replay_keeps_up(new_lab):
    lab = audited(new_lab)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    cure = "GRANT CONNECT ON DATABASE works TO pgdiode"
    for name in ("works", "private"):
        h.primary.sql(f"CREATE DATABASE {name}")
        h.primary.sql(f"REVOKE CONNECT ON DATABASE {name} FROM PUBLIC")

    def reads(table="readings"):
        return ask(mirror, f"SELECT count(*) FROM {table}", dbname="works", **ALICE)[0]

    with h.primary.connect(dbname="works") as plant:
        plant.execute(
            """GRANT CONNECT ON DATABASE works TO alice;
            CREATE TABLE readings AS SELECT 1 AS n; CREATE TABLE pay AS SELECT 1 AS n"""
        )
        bring_up(lab)
        wait_for(reads, "alice to read")
        h.sender.wait_until(lambda status: cure in status["plant"]["trouble"], "name the grant")
        checked = h.sender.run("check", check=False)
        assert checked.returncode == 1 and cure in " ".join(checked.stdout.split())
        with replay_held(h):
            plant.execute("REVOKE ALL ON pay FROM pgdiode_readers; DROP TABLE pay")
            wait_for(lambda: not reads("pay"), "the database to close")
            mirror.wait_until(lambda status: "database works is closed" in str(status["warnings"]), "say why")
            assert ask(mirror, "SELECT 1", **ALICE)[0]
            h.primary.sql(cure)
            wait_for(reads, "the database to open")
            assert not reads("pay")
    h.sender.wait_until(lambda status: not status["plant"]["trouble"], "be content")


def test_a_higher_connection_limit_ends_no_session(new_lab):
    lab = new_lab(FOR_READERS)
    h = lab.historian
    h.primary.sql(f"{ADD_ALICE} CONNECTION LIMIT 20")
    bring_up(lab)
    # If replay takes 3 s, the commit is judged ahead of it, where a limit looks like a new password.
    for limit in range(30, 40):
        wait_for(lambda: ask(h.mirrors[0], "SELECT 1", **ALICE)[0], "alice to be let in")
        with contextlib.closing(h.mirrors[0].connect(**ALICE)) as session:
            began = time.monotonic()
            for command in ("SELECT txid_current()", f"ALTER ROLE alice CONNECTION LIMIT {limit}"):
                h.primary.sql(command)
                h.sync(120)
            prompt = time.monotonic() - began < 3
            why = within(5, lambda: ended(session))
        if prompt or not why:
            break
    promise(not why, f"alice's session: {why}")


def test_a_grant_to_public_on_pg_authid_shows_no_password_hash(new_lab):
    lab = new_lab(FOR_READERS)
    h = lab.historian
    bring_up(lab)
    # The mirror looks at once after a quiet time, and then not again for 2 s.
    time.sleep(3)
    h.primary.sql("CREATE TABLE earlier (n int)")
    h.sync(120)
    time.sleep(0.3)
    hashes, deadline = 0, time.monotonic() + 15
    with contextlib.closing(h.mirrors[0].connect()) as session:
        h.primary.sql("GRANT SELECT ON pg_authid TO PUBLIC")
        while not hashes and not session.closed and time.monotonic() < deadline:
            with contextlib.suppress(psycopg.Error):
                hashes = session.execute("SELECT count(rolpassword) FROM pg_authid").fetchone()[0]
            time.sleep(0.005)
    promise(not hashes, f"an ordinary reader read {hashes} password hashes")
