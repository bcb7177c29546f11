"""Restarts that reach every mirror at once leave readers a mirror."""

import os
import shutil
import subprocess
from pathlib import Path

from kits.clients import one_is_open
from small_labs import FOR_READERS, bring_up
from steps import add_readings, serving

from lab import wait_for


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
