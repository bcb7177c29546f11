"""Old bytes stand in for a page only on proof, and no snapshot is stored that replay would get wrong."""

import time
from concurrent.futures import ThreadPoolExecutor

from files_tools import file_of
from restore_tools import KEEPS_PAST, restored_answers, wait_until_kept
from small_labs import FOR_READERS, bring_up
from steps import insist
from story import LOSSLESS, commit
from test_vault import take_snapshot
from verdict import promise

from lab import wait_for
from lab.disk import BadDisk

AMPS = "SELECT sum(amps) FROM public.setpoints"


def create(new_lab):
    settings = {"autovacuum": "off", "max_wal_size": "2GB"}
    lab = new_lab(
        FOR_READERS, config=KEEPS_PAST, diode_args=LOSSLESS, buffers_mb=16, primary_settings=settings
    )
    return lab, lab.historian, lab.historian.mirrors[0]


def promise_answer(h, right, query, database="postgres"):
    commit(h)  # A restore uses only a snapshot from before its last commit.
    got = restored_answers(h, wait_until_kept(h), query, database=database)
    promise(got == [right, right], f"{got}, where the plant has {right}")


def change_just_before_a_snapshot(new_lab):
    lab, h, mirror = create(new_lab)
    h.primary.sql(
        "CREATE TABLE setpoints WITH (fillfactor = 40) AS SELECT 1 amps FROM generate_series(1, 1000)"
    )
    h.primary.sql("CREATE TABLE readings AS SELECT repeat('x', 900) FROM generate_series(1, 10000)")
    bring_up(lab)
    wait_until_kept(h)
    take_snapshot(h)
    file = file_of(h, mirror, "setpoints")
    before = file.read_bytes()
    commit(h)
    h.primary.sql("CHECKPOINT")
    h.primary.sql("UPDATE setpoints SET amps = 2")

    def written():
        h.primary.sql("INSERT INTO readings SELECT repeat('y', 900) FROM generate_series(1, 50000)")
        h.sync()
        after = file.read_bytes()
        return all(before[at : at + 8] != after[at : at + 8] for at in range(0, len(before), 8192))

    wait_for(written, "the mirror to write the changed pages", 120)
    wait_for(lambda: time.time() > file.stat().st_ctime + 3, "the file's time of change to count")
    assert "has a snapshot" in mirror.run("past", "--snapshot").stdout
    take_snapshot(h)
    return h


def test_a_change_that_reached_the_disk_just_before_a_snapshot_is_in_the_next(new_lab):
    promise_answer(change_just_before_a_snapshot(new_lab), 2000, AMPS)


def test_an_index_page_with_dead_entries_does_not_stand_in_for_one_with_the_same_keys(new_lab):
    lab, h, _ = create(new_lab)
    fill = "INSERT INTO tags SELECT n, 'tag' FROM generate_series(1, 300) n"
    by_key = "SELECT count((SELECT name FROM public.tags WHERE id = n)) FROM generate_series(1, 300) n"
    h.primary.sql("CREATE TABLE tags (id int PRIMARY KEY, name text)")
    for command in ("ALTER DATABASE postgres SET enable_seqscan = off", fill, "DELETE FROM tags", by_key):
        h.primary.sql(command)
    bring_up(lab)
    wait_until_kept(h)
    h.primary.vacuum("tags")
    h.primary.sql(fill)
    take_snapshot(h)
    promise_answer(h, 300, by_key)


def test_a_database_that_is_copied_during_a_snapshot_gets_no_later_change_of_its_template(new_lab):
    lab, h, mirror = create(new_lab)
    vault = lab.site.home / "vault"
    vault.mkdir()
    disk = BadDisk(mirror, vault)
    lab.site.hand_over(vault)
    mirror.configure({"past.directory": str(vault)})

    def run_in(database, command):
        with h.primary.connect(dbname=database) as session:
            session.execute(command)

    h.primary.sql("CREATE DATABASE live")
    run_in("live", "CREATE TABLE readings AS SELECT generate_series(1, 1000) n")
    bring_up(lab)
    wait_until_kept(h)
    # A snapshot reads template1 first.
    run_in("template1", "CREATE TABLE ballast AS SELECT md5(n::text) FROM generate_series(1, 1000000) n")
    h.primary.sql("CHECKPOINT")
    h.sync(120)
    wait_until_kept(h)
    strategy = "STRATEGY FILE_COPY" if int(h.primary.value("SHOW server_version_num")) >= 150000 else ""
    with ThreadPoolExecutor() as pool:
        taken = pool.submit(mirror.run, "past", "--snapshot")
        wait_for(lambda: taken.done() or [*vault.glob("*/data/*.part")], "it to begin", 120, interval=0.001)
        with disk.suffering("stall", then=lambda: commit(h)):
            insist(h.primary, f"CREATE DATABASE december TEMPLATE live {strategy}")
            run_in("live", "DELETE FROM readings WHERE n > 10")
            # Another copy makes the mirror write its changed pages.
            insist(h.primary, f"CREATE DATABASE other TEMPLATE template0 {strategy}")
            h.sync(120)
        assert "has a snapshot" in taken.result().stdout
    promise_answer(h, 1000, "SELECT count(*) FROM public.readings", "december")
