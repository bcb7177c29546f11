"""The readers' log has each login and each statement's text, however they come."""

import contextlib

from kits.clients import bind
from small_labs import FOR_READERS, bring_up
from steps import add_readings, ask, records, within
from verdict import promise

from lab import wait_for
from lab.plant import PATIENCE


def test_logins_on_a_full_log_disk_are_recorded_after_a_restart(new_lab, disks):
    lab = new_lab(FOR_READERS)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    h.primary.sql("CREATE USER ann PASSWORD 'ann' IN ROLE pgdiode_readers")
    disk = disks.in_memory(2)
    mirror.log_file.symlink_to(disk / "log")
    bring_up(lab)
    with contextlib.suppress(OSError):  # The disk is full.
        (disk / "ballast").write_bytes(bytes(2 << 20))
    admitted = 0
    for _ in range(80):  # The first few fit in the log's last block.
        admitted += ask(mirror, "SELECT 1", user="ann", password="ann")[0] == 1
    assert admitted == 80
    mirror.stop()
    (disk / "ballast").unlink()
    mirror.start()
    wait_for(mirror.answers, "the mirror to answer", PATIENCE)

    def recorded():
        # The disk may have taken the start of a record before it refused the rest.
        whole = {line for line in mirror.log().splitlines() if line.endswith("}")}
        return sum('"event":"login"' in line and '"role":"ann"' in line for line in whole)

    promise(within(PATIENCE, lambda: recorded() == admitted), f"{recorded()} records of {admitted} logins")


def test_the_log_has_the_text_of_a_statement_that_the_protocol_prepared_and_sql_ran(new_lab):
    lab = new_lab(FOR_READERS, config={"mirror": {"log.readers": "statements"}})
    mirror = lab.historian.mirrors[0]
    add_readings(lab.historian)
    bring_up(lab)
    with mirror.connect() as session:
        ways = ["EXECUTE {}", "EXPLAIN ANALYZE EXECUTE {}", "DO $$ BEGIN EXECUTE 'EXECUTE {}'; END $$"]
        texts = [f"SELECT count(*) + {n} FROM readings" for n in range(len(ways))]
        for n, way in enumerate(ways):
            session.pgconn.prepare(f"report{n}".encode(), texts[n].encode())
            session.execute(way.format(f"report{n}"))
        session.execute("BEGIN")
        texts.append("SELECT -count(*) FROM readings")
        session.pgconn.prepare(b"bound", texts[-1].encode())
        bind(session, b"bound")
        assert session.execute("FETCH bound").fetchone() == (-100,)
        session.execute("DECLARE c CURSOR FOR SELECT 'the end'; FETCH c; END")
    wait_for(lambda: "the end" in str(records(mirror)), "the session's records", PATIENCE)
    prepared = [record["text"] for record in records(mirror) if record["event"] == "prepared"]
    promise(prepared == texts, prepared)
