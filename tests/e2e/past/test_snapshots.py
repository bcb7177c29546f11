"""A restore from a snapshot of changed pages has the plant's rows, whatever the mirror's disk has done."""

import re

import pytest
from files_tools import PAGE, ask, file_of, fill, make_visible, overwrite, settle
from kits.copies import slow_first_copy
from kits.vaults import periods, take_snapshot
from restore_tools import KEEPS_PAST, restore, wait_until_kept
from steps import lsn_number
from story import LOSSLESS, commit, wait_for_copy

from lab import Load, compare, copies, wait_for


def start(start_lab, **options):
    h = start_lab(fill, config=KEEPS_PAST, diode_args=LOSSLESS, receivers=1, **options).historian
    wait_for_copy(h)
    wait_until_kept(h)
    return h, h.mirrors[0]


def assert_restored(h, rebuilds=False):
    commit(h)  # A restore uses only a snapshot from before its last commit.
    with restore(h, wait_until_kept(h)) as past:
        right = ask(h.primary)  # Only now, since its hints would put those pages in the WAL.
        assert right and ask(past.operator) == right
        # Readers cannot log in while the mirror rebuilds.
        assert (wait_for(lambda: ask(past), "a reader's answer", 120) if rebuilds else ask(past)) == right


def test_a_snapshot_reads_only_what_the_wal_has_changed(start_lab):
    h, mirror = start(start_lab, checksums=False)
    h.primary.sql("INSERT INTO samples SELECT n, 0.5 FROM generate_series(100001, 400000) n")
    make_visible(h, "samples")
    take_snapshot(h)
    h.primary.sql("DELETE FROM samples WHERE id BETWEEN 70000 AND 70100")
    take_snapshot(h)
    assert float(re.findall(r"read ([\d.]+) MB of the database", mirror.log())[-1]) < 15
    assert_restored(h)

    h.primary.sql("DELETE FROM samples WHERE id > 300000")
    h.primary.vacuum("samples")
    h.primary.sql("INSERT INTO samples SELECT n, 0.25 FROM generate_series(500001, 550000) n")
    take_snapshot(h)
    assert_restored(h)


@pytest.mark.parametrize("fork", ["", "_vm"], ids=["table", "visibility_map"])
def test_a_write_that_the_mirrors_disk_has_lost_reaches_no_restore(start_lab, fork):
    h, mirror = start(start_lab)
    make_visible(h, "samples")
    settle(h)
    path = file_of(h, mirror, "samples")
    path = path.with_name(path.name + fork)
    old = path.read_bytes()[:PAGE]
    h.primary.sql("DELETE FROM samples WHERE id <= 100")
    settle(h)
    # The mirror takes a change to a file that replay is writing for replay's own.
    h.primary.sql("INSERT INTO samples VALUES (100001, 0)")
    h.sync()
    overwrite(path, 0, old)
    h.primary.sql("CHECKPOINT")
    h.sync()
    mirror.run("past", "--snapshot", check=False)
    assert_restored(h, rebuilds=True)


@pytest.mark.long
def test_snapshots_under_load_and_kills_restore_every_row(start_lab):
    config = {"mirror": {"past.keep_days": 1, "past.snapshot_minutes": 0.02}}
    h = start_lab(compare.install_amcheck, config=config, checksums=False, buffers_mb=16).historian
    mirror, moments = h.mirrors[0], []
    wait_until_kept(h)
    query = "SELECT count(*) || ' ' || sum(hashtext(r::text)) FROM readings r"
    for seed in range(6):
        with Load(h, wal_mb_s=8, seed=seed) as load:
            for _ in range(3):
                h.primary.sql("DELETE FROM readings WHERE tag = %s", seed)
                h.primary.sql("VACUUM readings")
                h.primary.sql("CHECKPOINT; SELECT pg_sleep(1)")
            if seed % 3 == 1:
                mirror.kill()
                mirror.start()
            load.finish()
        moments.append((h.primary.value(query), wait_until_kept(h)))
    (period,) = periods(mirror)
    assert period["snapshots"] > 3
    for rows, moment in moments:
        with restore(h, moment) as past:
            assert past.value(query) == rows
            past.operator.sql("SELECT bt_index_check('readings_by_tag', true)")


@pytest.mark.long
def test_a_copy_that_was_resumed_and_a_database_that_was_patched_are_restored(create_lab):
    sender = {"copy.max_mb_per_s": 12, "copy.patch_from_mb": 0}
    h = slow_first_copy(create_lab, {"sender": sender, **KEEPS_PAST}, checksums=False)
    mirror, query = h.mirrors[0], "SELECT count(*) || ' ' || sum(hashtext(h::text)) FROM history h"
    copies.interrupt(h, "sender", 0.6)
    h.primary.sql("UPDATE history SET value = -1 WHERE mod(n, 5000) = 0")
    moments = [(wait_until_kept(h), h.primary.value(query))]
    assert "goes on in another pass" in h.sender.log()

    copies.stop_shipping(h)
    h.primary.sql("DELETE FROM history WHERE mod(n, 7000) = 0")
    copies.open_gap(h)
    mirror.run("reseed")
    mirror.wait_until(lambda status: status["past"]["signed_copy_lsn"] is None, "begin a period", 120)
    moments.append((wait_until_kept(h), h.primary.value(query)))
    mirror.wait_until(lambda status: status["past"]["snapshot_lsn"], "take a snapshot", 120)
    moments.append((wait_until_kept(h), h.primary.value(query)))
    assert [(period["signed_copies"], period["snapshots"]) for period in periods(mirror)] == [(1, 0), (0, 1)]
    for moment, rows in moments:
        with restore(h, moment) as past:
            assert past.operator.value(query) == rows


def test_the_volume_of_wal_brings_a_snapshot_forward(start_lab):
    config = {"mirror": KEEPS_PAST["mirror"] | {"past.snapshot_minutes": 600, "past.snapshot_wal_gb": 0.002}}
    h = start_lab(config=config, diode_args=LOSSLESS, receivers=1).historian
    wait_until_kept(h)
    h.primary.sql("CREATE TABLE bulk AS SELECT generate_series(1, 100000)")
    written = lsn_number(h.primary.lsn())
    h.primary.sql("CHECKPOINT")
    h.mirrors[0].wait_until(
        lambda status: lsn_number(status["past"]["snapshot_lsn"]) >= written, "take a snapshot", 240
    )
