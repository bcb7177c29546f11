"""Old bytes stand in for a page only on proof, and no snapshot is stored that replay would get wrong."""

from concurrent.futures import ThreadPoolExecutor

from kits.vaults import AMPS, change_just_before_a_snapshot, create_with_amps, promise_answer, take_snapshot
from restore_tools import wait_until_kept
from small_labs import bring_up
from steps import insist
from story import commit

from lab import wait_for
from lab.disk import BadDisk


def test_a_change_that_reached_the_disk_just_before_a_snapshot_is_in_the_next(new_lab):
    promise_answer(change_just_before_a_snapshot(new_lab), 2000, AMPS)


def test_an_index_page_with_dead_entries_does_not_stand_in_for_one_with_the_same_keys(new_lab):
    lab, h, _ = create_with_amps(new_lab)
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
    lab, h, mirror = create_with_amps(new_lab)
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
