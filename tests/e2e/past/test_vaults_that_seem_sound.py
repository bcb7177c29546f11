"""A vault that is wrong or incomplete does not pass for sound."""

from concurrent.futures import ThreadPoolExecutor

import psutil
from files_tools import PAGE, file_of
from forged_pages import forge_first_page
from kits.vaults import periods, take_snapshot, verify
from restore_tools import KEEPS_PAST, answer, past_answer, restore, wait_until_kept
from small_labs import FOR_READERS, bring_up
from steps import restart_cleanly
from story import LOSSLESS, commit
from verdict import promise

from lab import wait_for
from lab.past import Refused
from lab.plant import PATIENCE


def start(new_lab):
    lab = new_lab(FOR_READERS, config=KEEPS_PAST, diode_args=LOSSLESS, primary_settings={"autovacuum": "off"})
    h, mirror = lab.historian, lab.historian.mirrors[0]
    commit(h)
    bring_up(lab)
    mirror.wait_until(lambda status: status["past"]["signed_copy_lsn"], "store the copy", PATIENCE)
    wait_until_kept(h)
    return lab, h, mirror


def test_a_drill_does_not_pass_a_restore_with_a_wrong_row(new_lab):
    _, h, mirror = start(new_lab)
    h.primary.sql("CREATE TABLE setpoints AS SELECT id, 1 AS amps FROM generate_series(1, 1000) id")
    take_snapshot(h)
    h.primary.sql("INSERT INTO setpoints VALUES (0, 0)")
    h.sync(PATIENCE)
    file = file_of(h, mirror, "setpoints")
    page = bytearray(file.read_bytes()[:PAGE])
    page[-4] ^= 64  # The first row's amps.
    forge_first_page(file, bytes(page))
    take_snapshot(h)
    commit(h)
    moment = wait_until_kept(h)
    amps = "SELECT sum(amps) FROM public.setpoints"
    assert past_answer(h, moment, amps) == 1064
    drill = mirror.run("drill", f"--at={moment}", check=False)
    promise(drill.returncode and "other rows in public.setpoints" in drill.stderr, drill)
    promise(past_answer(h, moment, amps) == 1000, "whether restores now do without that snapshot")


def test_a_drill_passes_sound_snapshots_of_all_kinds_of_table(new_lab):
    _, h, mirror = start(new_lab)
    for statement in [
        'CREATE TABLE "a b"("c%""" text, gone int, p point, j json, big bytea, id serial PRIMARY KEY)',
        'ALTER TABLE "a b" DROP gone, ALTER big SET STORAGE EXTERNAL',
        """INSERT INTO "a b" SELECT n, '1,2', NULL, repeat('x', n * 99)::bytea
           FROM generate_series(1, 200) n""",
        "CREATE TABLE bare(); INSERT INTO bare DEFAULT VALUES",
        f"CREATE TABLE wide AS SELECT {', '.join(f'true c{n}' for n in range(1600))}",
        'CREATE UNLOGGED TABLE scratch AS TABLE "a b"',
        'CREATE STATISTICS pairs ON id, "c%""" FROM "a b"',
        'DELETE FROM "a b" WHERE id < 50',
        "VACUUM (FREEZE, ANALYZE)",
        "CREATE DATABASE works",
    ]:
        h.primary.sql(statement)
    take_snapshot(h)
    commit(h)
    drill = mirror.run("drill", f"--at={wait_until_kept(h)}")
    assert "All rows are the same in a restore from the plant's signed base copy" in drill.stdout


def test_a_vault_that_is_lost_with_the_mirrors_disk_is_warned_of(new_lab):
    _, h, mirror = start(new_lab)
    assert "vanished" not in str(mirror.status()["warnings"])
    mirror.stop()
    mirror.wipe()
    mirror.start()
    mirror.wait_for_state("live", timeout=PATIENCE)
    wait_until_kept(h)
    warnings = [node.status().get("warnings") for node in (mirror, *h.receivers)]
    promise("vanished" in str(warnings), warnings)
    (mirror.data_dir / "vault.period").unlink()
    mirror.wait_until(lambda status: "vanished" not in str(status["warnings"]), "accept the loss", PATIENCE)


def test_verify_faults_a_copy_that_lacks_the_last_wal(new_lab):
    lab, h, mirror = start(new_lab)
    restart_cleanly(mirror)  # This begins another file.
    commit(h)
    wait_until_kept(h)
    mirror.stop()
    copy = lab.site.home / "copy"
    lab.site.run(["cp", "-a", mirror.home / "data/vault", copy])
    assert verify(lab, copy) == []
    max(copy.glob("*/wal/*/*.wal")).unlink()
    promise(verify(lab, copy), "whether it finds a fault")


def test_the_first_moment_of_a_span_has_a_database_that_was_dropped_later(new_lab):
    """The first snapshot cannot give that, so the span must begin with the next commit."""
    settings = {"autovacuum": "off", "track_commit_timestamp": "on"}
    lab = new_lab(FOR_READERS, diode_args=LOSSLESS, primary_settings=settings)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    h.primary.sql("CREATE DATABASE works TEMPLATE template0")
    bring_up(lab)
    commit(h)
    h.primary.sql("CHECKPOINT")
    checkpointer = psutil.Process(
        h.primary.value("SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'")
    )
    waits = "SELECT count(*) FROM pg_stat_activity WHERE query ~ '^DROP' AND wait_event ~ '^Checkpoint'"
    with ThreadPoolExecutor() as pool:
        checkpointer.suspend()
        try:
            commit(h)
            moment = h.primary.value("SELECT timestamp FROM pg_last_committed_xact()")
            pool.submit(h.primary.sql, "DROP DATABASE works WITH (FORCE)")
            wait_for(lambda: h.primary.value(waits), "the drop to wait for its checkpoint", PATIENCE)
            mirror.wait_for_lsn(h.primary.lsn(), PATIENCE)
            mirror.stop()
            h.receivers[0].stop()  # So the vault begins with a snapshot, and not with the base copy.
            mirror.configure(KEEPS_PAST["mirror"])
            mirror.start()
            mirror.wait_until(lambda status: status["past"]["snapshot_lsn"], "have a snapshot", PATIENCE)
        finally:
            checkpointer.resume()
    h.receivers[0].start()
    works = "SELECT count(*) FROM pg_database WHERE datname = 'works'"
    assert past_answer(h, wait_until_kept(h), works) == 0
    try:
        with restore(h, moment) as past:
            got = answer(past.operator, "SELECT current_database()", database="works")
    except Refused as refusal:
        got = f"refused: {refusal}"
    promise(got != "no login", f"{got} at {moment}, of {periods(mirror)}")
