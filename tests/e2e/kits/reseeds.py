"""Gaps and forks that a reseed may or may not pass."""

from small_labs import FOR_COPIES, bring_up
from steps import add_standby, back_up, brief, noise, serving
from story import commit, outlast, wait_for_copy, wait_for_row
from verdict import promise

from lab import copies, plant, wait_for
from lab.plant import PATIENCE

REPLACED = ("replaces the old one", "patches the database")


def start_for_a_fork(new_lab, **config):
    """Gives a standby that lacks the mirror's last row, as does the primary's backup."""
    lab = new_lab(FOR_COPIES, config={"mirror": {"at_a_gap": "reseed"}, **config})
    h = lab.historian
    commit(h)
    standby = add_standby(lab)
    bring_up(lab)
    copies.wait_until_sent(h)
    back_up(h.primary, "backup")
    standby.catch_up()
    standby.stop()
    row = commit(h)
    wait_for_row(h.mirrors[0], row)
    return h, h.mirrors[0], standby, row


def wait_for_break(h, kind):
    h.sender.wait_until(lambda s: kind in s.get("last_break", {}).get("reason", ""), "break", PATIENCE)
    copies.wait_until_sent(h)


def restore(primary):
    primary.kill()
    primary.wipe()
    (primary.home / "backup").rename(primary.home / "data")
    plant.start(primary)
    plant.recycle_wal(primary)


def outlast_the_spool(h):
    h.sender.wait_until(lambda status: "shipped_lsn" in status["plant"], "stream", PATIENCE)
    outlast(h, 48, noise)


def start(new_lab, config=None):
    lab = new_lab(FOR_COPIES, config=config or {})
    h = lab.historian
    h.primary.sql("CREATE TABLE t AS SELECT generate_series(1, 1000) n")
    bring_up(lab)
    wait_for_copy(h)
    wait_for_row(h.mirrors[0], commit(h))
    return h, h.mirrors[0]


def replaced(mirror):
    return any(words in mirror.log() for words in REPLACED)


def assert_kept(mirror):
    def ready():
        return "is ready, but" in mirror.status().get("building", {}).get("doing", "")

    wait_for(lambda: replaced(mirror) or ready(), "the next database", 120)
    promise(not replaced(mirror), str(brief(mirror)))


def assert_an_order_moves_it_on(h, mirror):
    mirror.run("reseed")
    wait_for(lambda: replaced(mirror) and serving(mirror), "the reseed", 120)
    wait_for_row(mirror, commit(h))
