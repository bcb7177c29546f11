"""A standby is not served a damaged page of pg_xact or its kin, though it has never written that page."""

import pytest
from files_tools import DAMAGE, builds, commit_unhinted, fill, flip, pgdata, settle
from kits.slru import USE_UP_A_PAGE, change_a_time, first_answer, lose_a_commit, wait_for_reviews
from small_labs import FOR_COPIES, bring_up
from steps import brief, serving
from verdict import promise

from lab import wait_for


def make_an_update_a_lock(root, xid):
    flip(root / "pg_multixact/members/0000", 2, 4)


@pytest.mark.parametrize(
    ("start", "harm", "question"),
    [
        ("first", lose_a_commit, "SELECT count(*) FROM late"),
        ("later", lose_a_commit, "SELECT count(*) FROM late"),
        ("later", make_an_update_a_lock, "SELECT sum(n) FROM locked"),
        pytest.param(
            "later", change_a_time, "SELECT pg_xact_commit_timestamp(xmin) FROM late", marks=pytest.mark.long
        ),
    ],
    ids=["commit_in_a_copy", "commit", "multixact", "time"],
)
def test_damage_to_an_old_page_is_not_served(new_lab, start, harm, question):
    settings = {"autovacuum": "off", "track_commit_timestamp": "on"}
    lab = new_lab(FOR_COPIES, checksums=False, primary_settings=settings)
    h = lab.historian
    (mirror,) = h.mirrors
    fill(h)
    h.primary.sql(USE_UP_A_PAGE)
    xid = commit_unhinted(h)
    for _ in range(2):
        h.primary.sql(USE_UP_A_PAGE)
    h.primary.sql("CHECKPOINT")
    bring_up(lab)
    if start == "later":
        mirror.stop()
        mirror.start()
        wait_for(lambda: serving(mirror), "the mirror to open", 120)
        wait_for_reviews(h, mirror)
    right = h.primary.value(question)
    harm(pgdata(mirror), xid)
    answer = first_answer(mirror, question)
    promise(answer == right, f"{answer} for {right}: {brief(mirror)}")
    wait_for(lambda: DAMAGE in mirror.log() and builds(mirror) == 2, "a new database", 180)


def test_replay_does_not_take_a_commit_log_that_is_gone_for_zeros(new_lab):
    """It would keep that page in memory, with one commit and none of the others."""
    lab = new_lab(FOR_COPIES, checksums=False, buffers_mb=16, primary_settings={"autovacuum": "off"})
    h = lab.historian
    (mirror,) = h.mirrors
    fill(h)
    bring_up(lab)
    h.primary.sql(USE_UP_A_PAGE)
    commit_unhinted(h)
    with h.primary.connect() as writer:
        writer.execute("BEGIN; INSERT INTO late VALUES (2)")
        for _ in range(6):  # The standby keeps four.
            h.primary.sql(USE_UP_A_PAGE)
        settle(h)
        mirror.value("SELECT count(*) FROM twin")
        (pgdata(mirror) / "pg_xact/0000").unlink()
        writer.execute("COMMIT")
    replayed = f"SELECT pg_last_wal_replay_lsn() >= '{h.primary.value('SELECT pg_current_wal_lsn()')}'"
    wait_for(lambda: first_answer(mirror, replayed), "replay to get there", 180)
    rows = first_answer(mirror, "SELECT count(*) FROM late")
    promise(rows == 2, f"{rows} rows for 2: {brief(mirror)}")
