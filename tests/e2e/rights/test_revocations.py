"""A reader whom the plant has shut out is shut out of the mirrors, whatever else goes on."""

import itertools
import os
import resource
import time

import psycopg
from kits.rights import ALICE_AT_A_GAP, halt_at_a_gap
from small_labs import FOR_READERS, FOR_SHORTAGES, bring_up
from steps import add_readings, ask, set_limit, within
from story import wait_until_held
from verdict import promise

from lab import LabError, wait_for
from lab.plant import drop_slot, recycle_wal

PATIENCE = 90
NOISE = "SELECT string_agg(sha512(random()::text::bytea), '') FROM generate_series(1, 16384)"


def test_revocations_count_behind_an_audit_after_an_outage_has_healed(new_lab):
    """A password is changed during the outage, and a role is dropped after it."""
    lab = new_lab(FOR_READERS, mirrors=0, audit_mirrors=1, link_mbit=40)
    h = lab.historian
    add_readings(h)
    for name in ("alice", "bob"):
        h.primary.sql(f"CREATE USER {name} PASSWORD 'old' IN ROLE pgdiode_readers")
    bring_up(lab)
    mirror = h.mirrors[0]
    audit = mirror.connect()
    audit.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    audit.execute("SELECT count(*) FROM readings")
    h.primary.sql("CREATE TABLE tomorrow (a int)")  # Replay now waits for the audit.
    time.sleep(3)

    h.proxy.cut()
    h.primary.sql("ALTER ROLE alice PASSWORD 'new'")
    for _ in range(34):
        h.primary.sql(f"SELECT pg_logical_emit_message(true, 'test', ({NOISE}))")
    time.sleep(20)
    h.proxy.mend()
    wait_until_held(h, h.receivers[0])
    time.sleep(3)
    h.primary.sql("DROP ROLE bob")
    wait_until_held(h, h.receivers[0])

    def still_in():
        return [name for name in ("alice", "bob") if ask(mirror, user=name, password="old")[0]]

    within(PATIENCE, lambda: not still_in())
    assert audit.execute("SELECT count(*) FROM readings").fetchone() == (100,)
    names, warnings = still_in(), mirror.status()["warnings"]
    saw = (
        f"with the receiver holding all WAL, {names} can still read with the revoked login "
        f"(waited up to {PATIENCE} s); warnings: {warnings}"
    )
    promise(not names, saw)


WAYS = {"closed": "ALLOW_CONNECTIONS false", "limited": "CONNECTION LIMIT 0"}


def test_a_database_that_the_plant_closes_is_closed_behind_an_audit(new_lab):
    """It is closed with ALLOW_CONNECTIONS false or CONNECTION LIMIT 0, while replay waits."""
    lab = new_lab(FOR_READERS, mirrors=0, audit_mirrors=1)
    h = lab.historian
    add_readings(h)
    h.primary.sql("CREATE USER alice PASSWORD 'secret' IN ROLE pgdiode_readers")
    for name in WAYS:
        h.primary.sql(f"CREATE DATABASE {name}")
        with h.primary.connect(dbname=name) as connection:
            connection.execute("CREATE TABLE readings AS SELECT 1 AS id")
    bring_up(lab)
    plant, mirror = h.primary, h.mirrors[0]

    def open_ones(server):
        return [name for name in WAYS if ask(server, dbname=name, **ALICE_AT_A_GAP)[0]]

    assert within(30, lambda: open_ones(mirror) == list(WAYS))
    audit = mirror.connect()
    audit.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    audit.execute("SELECT count(*) FROM readings")
    plant.sql("CREATE TABLE tomorrow (a int)")  # Replay now waits for the audit.
    time.sleep(2)
    for name, way in WAYS.items():
        plant.sql(f"ALTER DATABASE {name} {way}")
    assert open_ones(plant) == []
    within(75, lambda: not open_ones(mirror))
    assert audit.execute("SELECT count(*) FROM readings").fetchone() == (100,)
    left = open_ones(mirror)
    saw = f"the plant lets alice into neither; up to 75 s later the mirror lets her read in {left}"
    promise(not left, saw)


def test_a_restart_at_a_gap_does_not_let_a_dropped_reader_back_in(new_lab):
    """The halted mirror had already shut it out."""
    lab = new_lab(FOR_READERS)
    h = lab.historian
    add_readings(h)
    h.primary.sql("CREATE USER alice PASSWORD 'secret' IN ROLE pgdiode_readers")
    bring_up(lab)
    mirror = h.mirrors[0]
    h.sender.stop()
    drop_slot(h.primary)
    recycle_wal(h.primary)
    h.sender.start()
    mirror.wait_for_state("halted", timeout=120)
    assert ask(mirror, **ALICE_AT_A_GAP)[0] == 100
    h.primary.sql("DROP ROLE alice")
    assert within(60, lambda: not ask(mirror, **ALICE_AT_A_GAP)[0])
    mirror.stop()
    mirror.start()
    answered, deadline = [], time.monotonic() + 25
    while time.monotonic() < deadline:
        if ask(mirror, **ALICE_AT_A_GAP)[0]:
            answered.append(time.monotonic())
        time.sleep(0.1)
    assert ask(mirror)[0] == 100
    span = answered[-1] - answered[0] if answered else 0
    saw = f"the dropped role, once refused, read the table {len(answered)} more times over {span:.1f} s"
    promise(not answered, saw)


def test_a_restart_with_no_receiver_does_not_let_a_revoked_reader_back_in(new_lab):
    h = halt_at_a_gap(new_lab, "SELECT 1")
    mirror = h.mirrors[0]
    assert ask(mirror, **ALICE_AT_A_GAP)[0] == 100
    h.primary.sql("ALTER ROLE alice PASSWORD 'new'")
    assert within(60, lambda: not ask(mirror, **ALICE_AT_A_GAP)[0])
    for receiver in h.receivers:
        receiver.stop()
    mirror.stop()
    mirror.start()
    assert within(60, lambda: ask(mirror)[0] == 100)
    promise(not ask(mirror, **ALICE_AT_A_GAP)[0], "whether the old password works again")


def test_a_databases_owner_does_not_pass_the_guard_through_pg_database_owner(new_lab):
    """That role may read pg_shadow and call pg_read_file there."""
    alice = {"user": "alice", "password": "secret", "dbname": "hers"}
    grantee = "pg_database_owner"
    lab = new_lab(FOR_READERS)
    h = lab.historian
    add_readings(h)
    bring_up(lab)
    plant, mirror = h.primary, h.mirrors[0]
    plant.sql("CREATE ROLE owners; CREATE USER alice PASSWORD 'secret' IN ROLE pgdiode_readers, owners")
    plant.sql("CREATE DATABASE hers OWNER alice")
    with plant.connect(dbname="hers") as connection:
        connection.execute(f"GRANT SELECT ON pg_shadow TO {grantee}")
        connection.execute(f"GRANT EXECUTE ON FUNCTION pg_read_file(text) TO {grantee}")
    time.sleep(10)
    assert ask(mirror)[0] == 100
    hashes = ask(mirror, "SELECT count(passwd) FROM pg_shadow", **alice)
    key = ask(mirror, "SELECT pg_read_file('pgdiode/identity.pem') LIKE '%PRIVATE KEY%'", **alice)
    saw = (
        f"password hashes read: {hashes[0]}; the mirror's TLS key read: {key[0]}; "
        f"warnings: {mirror.status()['warnings']}"
    )
    promise(not (hashes[0] or key[0]), saw)


def limit_that_leaves_one(node):
    looks = []
    for _ in range(10):
        looks.append({int(name) for name in os.listdir(f"/proc/{node.pid}/fd")})
        time.sleep(0.05)
    steady = set.intersection(*looks)
    return next(number for number in itertools.count() if number not in steady) + 1


def newest(session):
    try:
        return session.execute("SELECT max(n) FROM secret").fetchone()[0]
    except psycopg.Error:
        return None


def test_a_reader_who_is_revoked_while_the_mirror_is_short_of_files_is_cut_off(new_lab):
    """The shortage of file descriptors lasts 3 s, and is tried three times."""
    lab = new_lab(FOR_SHORTAGES)
    h = lab.historian
    bring_up(lab)
    mirror = h.mirrors[0]
    usual = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    h.primary.sql("CREATE TABLE secret AS SELECT 0 n; GRANT SELECT ON secret TO PUBLIC")
    kept = 0
    for attempt in (1, 2, 3):
        h.primary.sql(f"CREATE ROLE bob{attempt} LOGIN PASSWORD 'b' IN ROLE pgdiode_readers")
        h.sync()
        mirror.wait_for_state("live")
        time.sleep(3)
        session = mirror.connect(user=f"bob{attempt}", password="b")
        set_limit(lab, mirror.pid, "nofile", limit_that_leaves_one(mirror))
        h.primary.sql(f"ALTER ROLE bob{attempt} NOLOGIN")
        time.sleep(3)
        set_limit(lab, mirror.pid, "nofile", usual)
        time.sleep(10)
        h.primary.sql(f"INSERT INTO secret VALUES ({attempt})")
        h.sync()
        state = mirror.wait_for_state("live")["state"]
        reads = within(2, lambda: newest(session) == attempt)
        print(f"the mirror is {state}, and the revoked session {'reads a new row' if reads else 'has ended'}")
        kept += bool(reads)
    promise(kept == 0, f"{kept} of 3 revoked sessions read rows that were written 10 s after the shortage")


SECONDS = 30


def reads_secret(session):
    try:
        return session.execute("SELECT * FROM secret").fetchall() == [(1,)]
    except psycopg.Error:
        return False


def test_a_reader_who_is_revoked_on_a_full_disk_is_cut_off(disks, new_lab, tmp_path):
    """The plant outgrows the mirror's disk, and then writes 30 MB more. The mirror's log is on another
    disk."""
    disk = disks.in_memory(160)
    lab = new_lab(FOR_SHORTAGES, places={"h1-mirror-1": str(disk)})
    h = lab.historian
    bring_up(lab)
    (mirror,) = h.mirrors
    mirror.stop()
    mirror.log_file = tmp_path / "log"
    mirror.start()
    mirror.wait_for_state("live")
    h.primary.sql("CREATE ROLE bob LOGIN PASSWORD 'b' IN ROLE pgdiode_readers")
    h.primary.sql("CREATE TABLE secret AS SELECT 1; CREATE TABLE later ()")
    h.sync()
    session = h.mirrors[0].connect(user="bob", password="b")
    h.primary.sql("CREATE TABLE waves (samples bytea)")
    with h.primary.connect() as plant:

        def add_a_megabyte():
            plant.execute("INSERT INTO waves VALUES (%s)", [os.urandom(1 << 20)])
            time.sleep(0.3)

        wait_for(
            lambda: "MB free" in mirror.status().get("reason", "") or add_a_megabyte(),
            "replay to stop",
            180,
            0,
        )
        for _ in range(30):
            add_a_megabyte()
    time.sleep(8)
    if not reads_secret(session):
        raise LabError("the session has ended too early")
    h.primary.sql("ALTER ROLE bob NOLOGIN; REVOKE pgdiode_readers FROM bob")
    cut_off = within(SECONDS, lambda: not reads_secret(session), 0.5)
    warnings = h.mirrors[0].status().get("warnings")
    promise(
        cut_off,
        f"{SECONDS} s after the revocation the reader still reads: {not cut_off}; warnings: {warnings}",
    )
