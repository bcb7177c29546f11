"""Restarts that reach every mirror at once leave readers a mirror."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest
from files_tools import forget_running_transactions
from kits.clients import one_is_open
from kits.zone_files import own_copy, zone_directory
from small_labs import FOR_READERS, bring_up
from steps import add_readings, ask, serving, shows
from story import commit

from lab import wait_for
from lab.plant import PATIENCE


def install_postgresql(bin_dir, root):
    """A second installation with a `postgres` of its own. Returns that program."""
    own = root / bin_dir.relative_to("/")
    own.mkdir(parents=True)
    for option in ("--pkglibdir", "--sharedir"):
        directory = Path(subprocess.check_output([bin_dir / "pg_config", option], text=True).strip())
        link = root / directory.relative_to("/")
        link.parent.mkdir(parents=True, exist_ok=True)
        link.symlink_to(directory)
    for program in bin_dir.glob("pg_*"):
        (own / program.name).symlink_to(program)
    return Path(shutil.copy(bin_dir / "postgres", own))


def test_an_update_of_postgresql_restarts_one_mirror_at_a_time(new_lab, size):
    lab = new_lab(FOR_READERS, mirrors=size(2, 3))
    mirrors = lab.historian.mirrors
    postgres = install_postgresql(Path(lab.options.pg_bin), lab.site.home / "postgresql")
    for mirror in mirrors:
        siblings = [other.config()["channel.listen"] for other in mirrors]  # One list may serve them all.
        mirror.configure({"postgres.bin_dir": str(postgres.parent), "channel.siblings": siblings})
    bring_up(lab)
    before = [mirror.process_titled("checkpointer") for mirror in mirrors]

    def all_have_restarted():
        assert one_is_open(mirrors)
        return not any(process.is_running() for process in before) and all(map(serving, mirrors))

    os.utime(postgres)
    wait_for(all_have_restarted, "every standby to restart", 120)
    assert sum("waits for the sibling" in mirror.log() for mirror in mirrors) >= len(mirrors) - 1


def test_a_new_database_takes_over_only_once_a_sibling_serves(new_lab):
    lab = new_lab(FOR_READERS, mirrors=2)
    mirror, sibling = lab.historian.mirrors
    bring_up(lab)
    before = mirror.process_titled("checkpointer")

    sibling.stop()
    mirror.run("reseed")
    mirror.wait_until(lambda s: "does not answer: a new database is ready" in str(s["warnings"]), "wait")
    assert mirror.answers()

    sibling.start()
    wait_for(lambda: not before.is_running(), "the old database to stop", 120)
    assert sibling.answers()
    mirror.wait_until(lambda s: s["open"] and "building" not in s, "serve the new database")


def test_the_last_open_mirror_waits_for_one_that_subtransactions_keep_closed(new_lab):
    lab = new_lab(FOR_READERS, mirrors=2)
    h = lab.historian
    first, last = h.mirrors
    add_readings(h)
    bring_up(lab)

    with h.primary.connect() as plant, plant.transaction():
        for _ in range(70):
            plant.execute("SAVEPOINT s; INSERT INTO readings DEFAULT VALUES")
        h.primary.sql("CHECKPOINT")
        h.sync(120)
        first.run("restart")
        wait_for(lambda: not first.running, "the first mirror to exit", 60)
        last.run("restart")
        forget_running_transactions(first)
        first.start()
        first.wait_until(lambda s: "64 subtransactions" in s["closed_because"], "be kept closed")
        last.wait_until(
            lambda s: f"waits for the sibling {first.name}," in str(s["warnings"]), "wait its turn"
        )
        assert last.answers()

    h.primary.sql("CHECKPOINT")  # It logs that the transaction is over.
    wait_for(lambda: not last.running, "the last mirror to exit", 120)
    assert first.answers()

    first.run("restart")
    first.wait_until(lambda s: "which does not answer" in str(s["warnings"]), "wait for its sibling")
    first.process_titled("mirror --config").terminate()
    wait_for(lambda: not first.running, "a plain stop, which takes no turn", 60)


@pytest.mark.parametrize("change", ["library", "setting", "zone"])
def test_a_mirror_answers_as_before_a_change_of_the_plant_until_its_turn(new_lab, monkeypatch, change):
    lab = new_lab(FOR_READERS, mirrors=2, primary_settings={"timezone": "Asia/Tokyo"})
    h, (mirror, sibling) = lab.historian, lab.historian.mirrors
    zones = own_copy(h.primary, zone_directory(h.primary), monkeypatch)
    h.primary.sql("CREATE EXTENSION pg_stat_statements")
    h.primary.configure({"app.site": "north"})
    h.primary.restart()
    bring_up(lab)
    query = """SELECT concat_ws(' ', quote_nullable(current_setting('app.site', true)), to_timestamp(1e9),
        (SELECT 'loaded' FROM pg_settings WHERE name = 'pg_stat_statements.track'))"""
    before = h.primary.value(query)
    if change == "zone":
        (zones / "Asia/Tokyo").unlink()
        shutil.copy(zones / "Asia/Kathmandu", zones / "Asia/Tokyo")
    elif change == "library":
        h.primary.configure({"shared_preload_libraries": "pg_stat_statements"})
    else:
        file = h.primary.data_dir / "postgresql.conf"
        file.write_text(file.read_text().replace("app.site", "#"))
    sibling.stop()
    h.primary.restart()
    after = h.primary.value(query)
    assert after != before

    wait_for(lambda: "waits for the sibling" in mirror.log(), "the mirror to wait for its turn", PATIENCE)
    row = commit(h)
    sibling.start()

    def has_followed():
        has_row = shows(mirror, row)
        assert ask(mirror, query)[0] in ({after, None} if has_row else {before, after, None})
        return has_row

    wait_for(has_followed, "the mirror to show the row", PATIENCE)
