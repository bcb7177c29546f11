"""What lies on a mirror's disk is compared with what the plant signed, and a witness counts once."""

import os
import time

import psycopg
from files_tools import DAMAGE, PAGE, file_of, flip, kill, overwrite, settle
from kits.damage import assert_harmed, count, fill_loosely, harm
from small_labs import FOR_COPIES, FOR_REPLAY, bring_up
from steps import brief, missed, within
from verdict import promise

from lab import LabError, copies
from lab.disk import Snapshot
from lab.plant import drop_slot, start


def rows_in(server, table):
    try:
        return server.value(f"SELECT count(*) FROM {table}")
    except psycopg.OperationalError:
        return None
    except psycopg.Error as error:
        return str(error).splitlines()[0]


def test_a_mirror_does_not_open_with_damage_to_a_half_built_copy(new_lab):
    """While it is down in the middle of a copy, a page in building/ is zeroed and a bit flips. The plant has
    checksums."""
    config = {"sender": {"copy.max_mb_per_s": 8}, "mirror": {"postgres.scrub_hours": 0.002}}
    lab = new_lab(FOR_COPIES, config=config)
    h = lab.historian
    (mirror,) = h.mirrors
    for table in ("a", "b", "c", "d", "e", "f"):
        h.primary.sql(f"CREATE TABLE {table} AS SELECT n, md5(n::text) FROM generate_series(1, 150000) n")
        h.primary.sql(f"VACUUM ANALYZE {table}")
    paths = {t: h.primary.value("SELECT pg_relation_filepath(%s)", t) for t in "abcdef"}
    lab.start()

    def here():
        files = {t: mirror.data_dir / "building/pgdata" / path for t, path in paths.items()}
        found = [(t, file) for t, file in files.items() if file.exists()]
        return len(found) >= 4 and sorted(found, key=lambda pair: pair[1].stat().st_mtime)

    (zeroed, first), (flipped, second), *_ = within(90, here)
    mirror.stop()
    overwrite(first, 3 * PAGE, bytes(PAGE))
    flip(second, 4 * PAGE - 20)
    mirror.start()
    copies.wait_until_sent(h)
    if not within(90, lambda: mirror.status().get("state") == "live"):
        print(f"it did not open: {brief(mirror)}")
        return
    print([line for line in mirror.log().splitlines() if "here already" in line])
    first_seen = [rows_in(mirror, zeroed), rows_in(mirror, flipped)]
    h.primary.sql("CHECKPOINT")
    time.sleep(40)  # A restartpoint, and several scrubs.
    last_seen = [rows_in(mirror, zeroed), rows_in(mirror, flipped)]
    held = all(seen in (150000, None) for seen in first_seen + last_seen)
    saw = (
        f"the plant counts 150000 in both tables; the mirror {first_seen} as it opens and {last_seen} "
        f"40 s later, with {mirror.status().get('files')}; {brief(mirror)}"
    )
    promise(held, saw)


ROWS = "SELECT count(*) FROM t"


def test_a_bit_that_flips_in_a_stored_patch_loses_no_rows(new_lab):
    """A mirror dies as it begins to apply a patch, and a bit of the patch's pg_xact flips while it is
    down."""
    lab = new_lab(
        FOR_COPIES, primary_settings={"autovacuum": "off"}, config={"sender": {"copy.patch_from_mb": 0}}
    )
    h = lab.historian
    (mirror,) = h.mirrors
    h.primary.sql("CREATE TABLE t (n int)")
    lab.start()
    lab.wait_until_ready()
    copies.wait_until_sent(h)
    copies.stop_shipping(h)
    h.primary.sql("CREATE TABLE bulk AS SELECT generate_series(1, 1000000) n")
    xid = int(h.primary.value("INSERT INTO t SELECT generate_series(1, 1000) RETURNING xmin::text"))
    copies.open_gap(h)

    building = mirror.data_dir / "building"
    mirror.run("reseed")
    deadline = time.monotonic() + 60
    while not os.path.exists(building / "pgdata") and time.monotonic() < deadline:
        pass
    mirror.kill()
    patch = building / "patch"
    if not patch.exists() or not (building / "pgdata/pgdiode.pagemap").exists():
        missed("the kill came too late")
    own = (h.primary.data_dir / "pg_xact/0000").read_bytes()[: xid // 4]
    stored = patch.read_bytes()
    at = stored.index(own, stored.index(b"pg_xact/0000")) + xid // 4
    flip(patch, at, 1 << xid % 4 * 2)
    mirror.start()
    if not within(60, lambda: mirror.status().get("state") == "live"):
        print(f"it did not open: {brief(mirror)}")
        return
    h.sync()
    got, right = mirror.value(ROWS), h.primary.value(ROWS)
    print([line for line in mirror.log().splitlines() if "patches the" in line])
    promise(right == got, f"the plant has {right} rows and the mirror {got}: {brief(mirror)}")


def test_a_patch_leaves_no_hints_of_a_commit_that_the_plant_lost(new_lab):
    """The plant is restored to before a commit, and a gap hides that fork. The patch leaves pages in place
    that have the commit's hints."""
    lab = new_lab(
        FOR_COPIES,
        primary_settings={"autovacuum": "off"},
        config={"sender": {"copy.patch_from_mb": 0}},
        buffers_mb=64,
    )
    h = lab.historian
    (mirror,) = h.mirrors
    h.primary.sql("CREATE TABLE t (n int, filler text); CREATE TABLE scratch (n int)")
    lab.start()
    lab.wait_until_ready()
    copies.wait_until_sent(h)

    with h.primary.connect() as writer:
        writer.execute("BEGIN")
        writer.execute("INSERT INTO t SELECT n, repeat('x', 200) FROM generate_series(1, 100000) n")
        h.primary.sql("CHECKPOINT")
        backup = Snapshot(h.primary)
        h.sync()
        # The standby's own restartpoint has written pg_xact, and spreads the pages over half a minute.
        table = file_of(h, mirror, "t")

        def written(share):
            with table.open("rb") as file:
                file.seek(int(table.stat().st_size // PAGE * share) * PAGE)
                return any(file.read(24))

        if not within(90, lambda: written(0.02)) or written(0.9):
            missed("no restartpoint was caught under way")
        writer.execute("COMMIT")
    h.primary.sql("TRUNCATE scratch")  # A standby sets hints once its minimum recovery point has moved.
    h.sync()
    print("a reader counts", mirror.value("SELECT count(*) FROM t"))
    within(60, lambda: written(0.9999))
    time.sleep(3)

    h.sender.stop()
    h.primary.kill()
    backup.restore()
    start(h.primary)
    drop_slot(h.primary)
    # Work goes on, so the numbers of the sender's lost heartbeats are used again and commit as before.
    h.primary.sql("DO $$ BEGIN FOR i IN 1..500 LOOP PERFORM txid_current(); COMMIT; END LOOP; END $$")
    h.primary.sql("TRUNCATE scratch")
    copies.open_gap(h)
    mirror.run("reseed")
    if not within(60, lambda: mirror.status().get("state") == "live"):
        print(f"it did not open: {brief(mirror)}")
        return
    print([line for line in mirror.log().splitlines() if "patches the" in line])
    h.sync()
    got, right = (server.value("SELECT count(*) FROM t") for server in (mirror, h.primary))
    promise(right == got, f"the plant has {right} rows and the mirror {got}: {brief(mirror)}")


def test_an_empty_mirror_prefers_a_signed_copy_to_its_sibling(new_lab):
    """A receiver holds a whole copy with little WAL after it, and the one sibling has lost a write."""
    lab = new_lab(FOR_COPIES, mirrors=2, checksums=False, buffers_mb=16)
    h = lab.historian
    harmed, emptied = h.mirrors
    fill_loosely(h)
    lab.start()
    lab.wait_until_ready()
    copies.wait_until_sent(h)
    settle(h)
    harm(h, harmed)
    settle(h)
    emptied.stop()
    emptied.wipe()
    time.sleep(2)
    if not h.receivers[0].status()["spool"]["can_seed"]:
        raise LabError("no receiver can seed")
    assert_harmed(h, harmed, "samples", 100_000)
    emptied.start()
    within(60, emptied.answers)
    h.sync()
    source = [line[30:] for line in emptied.log().splitlines() if "built a database" in line][-1]
    right, got = count(h.primary), count(emptied)
    print(brief(emptied))
    promise(right == got, f"with can_seed true, it {source}, and has {got} rows for the plant's {right}")


QUESTION = "SELECT count(*), sum(n) FROM tags"


def test_an_older_page_is_found_though_a_restart_switched_page_images_off(new_lab):
    """The WAL notes such a change of full_page_writes only in checkpoints. The older page is put into the
    stopped mirror."""
    table = "CREATE TABLE tags WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 100) n"
    lab = new_lab(FOR_REPLAY)
    h = lab.historian
    h.primary.sql(table)
    bring_up(lab)
    plant, (mirror,) = h.primary, h.mirrors

    def switch(value, restart=False):
        plant.sql(f"ALTER SYSTEM SET full_page_writes = {value}")
        plant.restart() if restart else plant.sql("SELECT pg_reload_conf()")
        assert within(10, lambda: plant.value("SHOW full_page_writes") == value)
        time.sleep(1)

    settle(h)
    path = file_of(h, mirror, "tags")
    older = path.read_bytes()[:8192]
    plant.sql("DELETE FROM tags WHERE n <= 50")
    settle(h)

    # The sender refuses the setting, so the operator puts it right. It then ships what was written meanwhile.
    switch("off", restart=True)
    plant.sql("DELETE FROM tags WHERE n = 100")
    switch("on")
    h.sync(90)
    right = plant.sql(QUESTION)
    assert mirror.sql(QUESTION) == right

    kill(mirror)
    overwrite(path, 0, older)
    mirror.start()
    answer = within(120, lambda: mirror.sql(QUESTION))
    time.sleep(10)
    saw = (
        f"the plant has {right} and the mirror first answered {answer}; 10 s later it is {brief(mirror)} "
        f"with {mirror.sql(QUESTION)}; damage was {'found' if DAMAGE in mirror.log() else 'not found'}"
    )
    promise(answer == right, saw)
