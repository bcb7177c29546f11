"""The readers' log lacks logins or a statement's text."""

import contextlib

from small_labs import FOR_READERS, bring_up
from steps import add_readings, ask, records, within
from verdict import open_bug, promise

from lab import wait_for
from lab.plant import PATIENCE


@open_bug("records that wait for room are only in the standby's memory")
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
    mirror.stop()
    (disk / "ballast").unlink()
    mirror.start()
    wait_for(mirror.answers, "the mirror to answer", PATIENCE)

    def recorded():
        return sum('"event":"login"' in line and '"role":"ann"' in line for line in mirror.log().splitlines())

    promise(within(10, lambda: recorded() >= admitted), f"{recorded()} records of {admitted} logins")


@open_bug("neither a Parse message nor the text behind EXECUTE is logged")
def test_the_log_has_the_text_of_a_statement_that_the_protocol_prepared_and_sql_ran(new_lab):
    lab = new_lab(FOR_READERS, config={"mirror": {"log.readers": "statements"}})
    mirror = lab.historian.mirrors[0]
    add_readings(lab.historian)
    bring_up(lab)
    with mirror.connect() as session:
        session.pgconn.prepare(b"report", b"SELECT count(*) FROM readings")
        assert session.execute("EXECUTE report").fetchone() == (100,)
        session.execute("SELECT 'the end'")
    wait_for(lambda: "the end" in str(records(mirror)), "the session's records", PATIENCE)
    promise("readings" in str(records(mirror)), records(mirror)[-4:])
