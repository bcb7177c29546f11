"""`restore --out` and `restore --for-plant` run PostgreSQL with other settings than the plant's."""

import pytest
from burnt_plant import Fire
from restore_tools import KEEPS_PAST, stock_server, wait_until_kept
from small_labs import FOR_READERS, bring_up
from steps import add_readings, ask, within
from story import commit
from verdict import open_bug, promise

from lab import plant, wait_for
from lab.plant import PATIENCE

COUNT = "SELECT count(*) FROM public.readings"


def start(new_lab, **options):
    lab = new_lab(FOR_READERS, config=KEEPS_PAST, **options)
    add_readings(lab.historian)
    bring_up(lab)
    lab.historian.mirrors[0].wait_until(lambda s: s["past"]["signed_copy_lsn"], "store the copy", PATIENCE)
    return lab, lab.historian


def written_out(lab):
    """Gives the server to a `with` block."""
    h, out = lab.historian, lab.site.home / "out"
    done = h.mirrors[0].run("restore", f"--at={wait_until_kept(h)}", f"--out={out}", check=False)
    promise(done.returncode == 0, done.stderr)
    return stock_server(h, out)


def rebuilt(lab):
    """Returns the fire, and all that the restore has said."""
    wait_until_kept(lab.historian)
    fire = Fire(lab)
    fire.export()
    done = fire.restore(check=False)
    promise(done.returncode == 0, done.stderr)
    return fire, done.stdout + done.stderr


def out(lab, query):
    with written_out(lab) as server:
        return ask(server, query, connect_timeout=PATIENCE)


def for_plant(lab, query):
    rebuilt(lab)[0].start_primary()
    return ask(lab.historian.primary, query, connect_timeout=PATIENCE)


def promise_the_plants_answer(lab, restored, query):
    right = lab.historian.primary.value(query)
    got, error = restored(lab, query)
    promise(got == right, f"{error or got}, where the plant gave {right}")


@open_bug("only four of the plant's settings are written")
def test_a_text_search_in_a_directory_finds_what_it_found_on_the_plant(new_lab):
    settings = {"default_text_search_config": "pg_catalog.english"}
    lab, h = start(new_lab, primary_settings=settings)
    h.primary.sql("CREATE TABLE shift_log AS SELECT to_tsvector('Breaker 7 tripped') AS words")
    query = "SELECT count(*) FROM public.shift_log WHERE words @@ plainto_tsquery('tripped')"
    promise_the_plants_answer(lab, out, query)


@open_bug("the plant's libraries are preloaded with their workers on")
def test_the_plants_scheduled_jobs_do_not_run_in_a_directory(new_lab):
    lab = new_lab(FOR_READERS, config=KEEPS_PAST, primary_settings={"shared_preload_libraries": "pg_cron"})
    h = lab.historian
    add_readings(h)
    # The job connects to a socket that only the restored server has. Any other schedule takes a minute.
    h.primary.sql(
        "CREATE EXTENSION pg_cron; SELECT cron.schedule('@reboot', 'DELETE FROM readings WHERE id <= 90');"
        f"UPDATE cron.job SET nodename = '{lab.site.home / 'out'}', nodeport = 5432"
    )
    bring_up(lab)
    with written_out(lab) as server:
        changed = within(60, lambda: server.value(COUNT) != 100)
        promise(not changed, f"{server.value(COUNT)} of 100 rows")


@open_bug("recovery runs without track_commit_timestamp, which removes the times")
@pytest.mark.parametrize("restored", [out, for_plant])
def test_commit_times_are_restored(new_lab, restored):
    lab, h = start(new_lab)
    h.primary.configure({"track_commit_timestamp": "on"})
    h.primary.restart()
    commit(h)
    promise_the_plants_answer(lab, restored, "SELECT pg_xact_commit_timestamp(xmin) FROM public.notes")


@open_bug("min_wal_size stays at its default, which is less than two segments")
@pytest.mark.parametrize("restored", [out, for_plant])
def test_a_plant_with_large_wal_segments_is_restored(new_lab, restored):
    initdb_args = ["--wal-segsize=64"]
    lab, _ = start(new_lab, initdb_args=initdb_args, primary_settings={"min_wal_size": "128MB"})
    promise_the_plants_answer(lab, restored, COUNT)


@open_bug("recovery gets the limits of the WAL's end, and not the highest")
@pytest.mark.parametrize("restored", [out, for_plant])
def test_a_plant_that_has_lowered_a_limit_is_restored(new_lab, restored):
    lab, h = start(new_lab, primary_settings={"max_prepared_transactions": 10})
    h.primary.sql("BEGIN; INSERT INTO readings DEFAULT VALUES; PREPARE TRANSACTION 'one'")
    h.primary.sql("COMMIT PREPARED 'one'")
    h.sync(PATIENCE)
    h.primary.configure({"max_prepared_transactions": 0, "timezone": "Asia/Tokyo"})
    h.primary.restart()
    commit(h)
    wait_for(lambda: ask(h.mirrors[0], "SHOW timezone")[0] == "Asia/Tokyo", "the settings to cross", PATIENCE)
    wait_until_kept(h)
    commit(h)
    promise_the_plants_answer(lab, restored, COUNT)


@open_bug("it gets the base copy's control file")
def test_a_rebuilt_plant_has_checksums_that_were_enabled_later_or_is_told(new_lab):
    lab, h = start(new_lab, checksums=False)
    h.primary.stop()
    lab.site.run([h.primary.bin_dir / "pg_checksums", "--enable", "-D", h.primary.home / "data"])
    plant.start(h.primary)
    commit(h)
    fire, said = rebuilt(lab)
    fire.start_primary()
    told = "checksum" in said.replace(str(lab.site.home), "").lower()
    promise(told or h.primary.value("SHOW data_checksums") == "on", said)


@open_bug("it gets only the libraries that a mirror would preload")
def test_a_rebuilt_plant_preloads_its_libraries_or_is_told(new_lab):
    lab, h = start(new_lab, primary_settings={"shared_preload_libraries": "auto_explain"})
    library = h.primary.value("SHOW shared_preload_libraries")
    fire, said = rebuilt(lab)
    show = [h.primary.bin_dir / "postgres", "-D", fire.pgdata, "-C", "shared_preload_libraries"]
    preloaded = lab.site.run(show).stdout.strip()
    promise(library in preloaded + said, f"it preloads {preloaded!r}: {said}")
