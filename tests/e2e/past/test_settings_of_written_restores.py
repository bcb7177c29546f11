"""`restore --out` and `restore --for-plant` give PostgreSQL the settings that the plant's data needs."""

import shutil

import pytest
from burnt_plant import Fire
from restore_tools import KEEPS_PAST, stock_server, wait_until_kept
from small_labs import FOR_READERS, bring_up
from steps import add_readings, ask
from story import commit
from verdict import promise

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
    wait_until_kept(lab.historian)
    fire = Fire(lab)
    fire.export()
    done = fire.restore(check=False)
    promise(done.returncode == 0, done.stderr)
    return fire


def out(lab, query):
    with written_out(lab) as server:
        return ask(server, query, connect_timeout=PATIENCE)


def for_plant(lab, query):
    rebuilt(lab).start_primary()
    return ask(lab.historian.primary, query, connect_timeout=PATIENCE)


def promise_the_plants_answer(lab, restored, query):
    right = lab.historian.primary.value(query)
    got, error = restored(lab, query)
    promise(got == right, f"{error or got}, where the plant gave {right}")


def test_a_directory_answers_by_the_plants_settings(new_lab):
    settings = {
        "default_text_search_config": "pg_catalog.english",
        "default_transaction_isolation": "serializable",
        "extra_float_digits": -3,
        "transform_null_equals": "on",
        "app.tenant": "north # 3",
    }
    lab = new_lab(FOR_READERS, config=KEEPS_PAST, primary_settings={**settings, "work_mem": "77MB"})
    h = lab.historian
    h.primary.sql("ALTER ROLE reader SET default_transaction_isolation = 'repeatable read'")
    bring_up(lab)
    h.primary.sql("CREATE TABLE shift_log AS SELECT to_tsvector('Breaker 7 tripped') AS words")
    search = "SELECT count(*) FROM public.shift_log WHERE words @@ plainto_tsquery('tripped')"
    with written_out(lab) as server:
        for query in [search, *(f"SHOW {name}" for name in settings)]:
            assert server.value(query) == h.primary.value(query), query
        assert server.value("SHOW work_mem") == "4MB"


def test_no_directory_is_written_without_a_locale_that_a_setting_names(new_lab, monkeypatch):
    lab = new_lab(FOR_READERS, config=KEEPS_PAST)
    h, directory = lab.historian, lab.site.home / "out"
    lab.site.run(["localedef", "-i", "ja_JP", "-f", "UTF-8", lab.site.home / "plant.utf8"])
    monkeypatch.setenv("LOCPATH", str(lab.site.home))
    h.primary.configure({"lc_monetary": "plant.utf8"})
    h.primary.restart()
    h.primary.sql("CREATE TABLE costs AS SELECT 1200::money AS cost")
    bring_up(lab)
    promise_the_plants_answer(lab, out, "SELECT cost::numeric FROM public.costs")
    shutil.rmtree(directory)

    monkeypatch.delenv("LOCPATH")
    done = h.mirrors[0].run("restore", f"--at={wait_until_kept(h)}", f"--out={directory}", check=False)
    assert done.returncode == 1 and "lc_monetary" in done.stderr and "install that locale" in done.stderr
    assert not list(directory.iterdir())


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
        assert "pg_cron" in server.value("SHOW shared_preload_libraries")
        assert "too many background workers" in (lab.site.home / "out/log").read_text()
        assert server.value(COUNT) == 100

    # The job does run once the operator asks for it.
    conf = lab.site.home / "out/postgresql.conf"
    conf.write_text(conf.read_text().replace("max_worker_processes = 0", ""))
    with stock_server(h, conf.parent) as server:
        wait_for(lambda: server.value(COUNT) == 10, "the job to run", PATIENCE)


@pytest.mark.parametrize("restored", [out, for_plant])
def test_commit_times_are_restored(new_lab, restored):
    lab, h = start(new_lab)
    h.primary.configure({"track_commit_timestamp": "on"})
    h.primary.restart()
    commit(h)
    promise_the_plants_answer(lab, restored, "SELECT pg_xact_commit_timestamp(xmin) FROM public.notes")


@pytest.mark.parametrize("restored", [out, for_plant])
def test_a_plant_with_large_wal_segments_is_restored(new_lab, restored):
    initdb_args = ["--wal-segsize=64"]
    lab, _ = start(new_lab, initdb_args=initdb_args, primary_settings={"min_wal_size": "128MB"})
    promise_the_plants_answer(lab, restored, COUNT)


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


@pytest.mark.parametrize("at_first, change, last", [(False, "--enable", "on"), (True, "--disable", "off")])
def test_a_rebuilt_plant_has_checksums_if_the_lost_one_had_them_last(new_lab, at_first, change, last):
    lab, h = start(new_lab, checksums=at_first)
    h.primary.stop()
    lab.site.run([h.primary.bin_dir / "pg_checksums", change, "-D", h.primary.home / "data"])
    h.primary.configure({"timezone": "Asia/Tokyo"})
    plant.start(h.primary)
    wait_for(lambda: ask(h.mirrors[0], "SHOW timezone")[0] == "Asia/Tokyo", "the settings to cross", PATIENCE)
    commit(h)
    rebuilt(lab).start_primary()
    assert h.primary.value("SHOW data_checksums") == last
    assert h.primary.value(COUNT) == 100


def test_a_rebuilt_plant_preloads_all_its_libraries(new_lab):
    lab, h = start(new_lab, primary_settings={"shared_preload_libraries": "auto_explain"})
    show = [h.primary.bin_dir / "postgres", "-D", rebuilt(lab).pgdata, "-C", "shared_preload_libraries"]
    assert lab.site.run(show).stdout.strip() == "auto_explain"
