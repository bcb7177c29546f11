"""Damage to some of a mirror's files reaches a reader with no error."""

import struct
from pathlib import Path

import psycopg
from files_tools import file_of, flip, pgdata, settle
from small_labs import FOR_READERS, bring_up
from steps import ask, brief, within
from story import during
from verdict import open_bug, promise

from lab import wait_for
from lab.plant import PATIENCE


@open_bug("such pages all have the LSN 0, and a checksum does not name its table")
def test_swapped_files_of_tables_that_were_loaded_without_wal_are_noticed(new_lab):
    lab = new_lab(FOR_READERS, checksums=False, primary_settings={"autovacuum": "off"})
    h, mirror = lab.historian, lab.historian.mirrors[0]
    h.primary.configure({"wal_level": "minimal", "max_wal_senders": 0})
    h.primary.restart()
    for year in (2020, 2021):
        h.primary.sql(f"CREATE TABLE of_{year} AS SELECT n, {year} AS year FROM generate_series(1, 100000) n")
        h.primary.sql(f"VACUUM ANALYZE of_{year}")
    h.primary.configure({"wal_level": "replica", "max_wal_senders": 10})
    h.primary.restart()
    bring_up(lab)
    settle(h)
    mirror.stop()
    one, other = (file_of(h, mirror, f"of_{year}") for year in (2020, 2021))
    aside = one.rename(f"{one}.aside")
    other.rename(one)
    aside.rename(other)
    mirror.start()
    year = wait_for(lambda: ask(mirror, "SELECT max(year) FROM of_2020")[0], "an answer", PATIENCE)
    promise(year == 2020, f"the table of 2020 has the rows of {year}: {brief(mirror)}")


@open_bug("temporary files have no checksums")
def test_a_flipped_bit_in_a_temporary_file_is_noticed(new_lab):
    lab = new_lab(FOR_READERS, mirrors=0, audit_mirrors=1, primary_settings={"autovacuum": "off"})
    h, mirror = lab.historian, lab.historian.mirrors[0]
    h.primary.sql("CREATE TABLE readings AS SELECT n, 'kV=' || 100000 + n FROM generate_series(1, 300000) n")
    bring_up(lab)
    query = "SELECT * FROM readings ORDER BY n DESC"
    with mirror.connect() as session:
        session.execute(f"SET work_mem = '4MB'; BEGIN; DECLARE report CURSOR FOR {query}")
        rows = session.execute("FETCH 10 FROM report").fetchall()
        files = filter(Path.is_file, pgdata(mirror).glob("base/pgsql_tmp/*"))
        (file,) = (file for file in files if b"kV=150000" in file.read_bytes())
        flip(file, file.read_bytes().rindex(b"kV=150000") + 3, 8)
        try:
            rows += session.execute("FETCH ALL FROM report").fetchall()
        except psycopg.errors.DataCorrupted:
            return
    right = h.primary.sql(query)
    promise(rows == right, f"the plant lacks {set(rows) - set(right)}")


@open_bug("the file is written again, but a session that has read it goes on")
def test_no_session_keeps_a_flipped_bit_of_a_copied_time_zone(new_lab):
    lab = new_lab(FOR_READERS)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    h.primary.sql("ALTER DATABASE postgres SET timezone = 'Europe/Berlin'")
    bring_up(lab)
    query = "SELECT (timestamptz '2022-07-01 12:00+00')::time::text"
    (file,) = wait_for(lambda: [*pgdata(mirror).glob("pgdiode/*Berlin")], "a copy of the zone", PATIENCE)
    sound = file.read_bytes()
    summer_offset = sound.rindex(struct.pack(">iB", 7200, 1))

    def lasting_wrong_answer():
        """A login can come too late for the damage."""
        wait_for(lambda: file.read_bytes() == sound, "a sound file", PATIENCE)
        flip(file, summer_offset + 2, 16)
        with mirror.connect() as session:
            wait_for(lambda: file.read_bytes() == sound, "the file to be put right", PATIENCE)
            for _ in during(10):
                if (answer := session.execute(query).fetchone()[0]) == "14:00:00":
                    return None
        return answer

    wrong = within(60, lasting_wrong_answer)
    promise(not wrong, f"{wrong} for 14:00:00, 10 s after the file was put right")
