"""A page that has lost a row, and the patch or sibling that decides about it."""

from files_tools import PAGE, as_superuser, file_of, fill, flip, settle
from forged_pages import forge_first_page
from kits.damage import IN_DOUBT, warned
from small_labs import FOR_COPIES, bring_up
from steps import ask, noise
from story import wait_for_copy

from lab import wait_for

# Its rows are small on the disk, and large in an answer.
TABLE = """
CREATE TABLE t WITH (autovacuum_enabled = off) AS
SELECT n, repeat('x', 60000) wide FROM generate_series(1, 1000) n
"""
ROWS = "SELECT count(*) FROM t"
# With checksums, a first query on the plant would send the page whole.
OPTIONS = {"checksums": False, "buffers_mb": 16}


def start(new_lab, **options):
    lab = new_lab(FOR_COPIES, **OPTIONS | options)
    lab.historian.primary.sql(TABLE)
    bring_up(lab)
    wait_for_copy(lab.historian)
    settle(lab.historian)
    return lab.historian


def lose_a_row(h, mirror):
    """The page is in none of its buffers."""
    path = file_of(h, mirror, "t")
    page = path.read_bytes()
    forge_first_page(path, page[:24] + bytes(4) + page[28:])


def send_a_patch(h, since):
    before = wait_for_copy(h)
    h.sender.run("resend", "--since", since)
    wait_for(lambda: wait_for_copy(h) != before, "the patch")
    return wait_for_copy(h)


def settle_until(h, condition, what, harmed=None):
    wait_for(lambda: settle(h, harmed) or condition(), what, 120)


def assert_withheld(mirror):
    warned(mirror, IN_DOUBT)
    wait_for(
        lambda: "in doubt" in (error := ask(mirror, ROWS)[1] or "") or "Input/output" in error, "an error"
    )


def start_for_repairs(lab):
    fill(lab.historian)
    bring_up(lab)
    settle(lab.historian)
    return lab.historian


def start_with_no_copy(new_lab, **options):
    """No receiver holds the base copy any more, so a mirror can build only from its sibling."""
    lab = new_lab(FOR_COPIES, mirrors=2, spool_mb=48, **options)
    lab.historian.primary.sql(TABLE)
    h = start_for_repairs(lab)
    while h.receivers[0].wait_until(bool, "answer")["spool"]["can_seed"]:
        noise(h, 4)
        h.sync()
    settle(h)
    return h


def rot(h, mirror, relation, page):
    flip(file_of(h, mirror, relation), (page + 1) * PAGE - 8)


def settle_one(h, mirror):
    h.primary.sql("CHECKPOINT")
    mirror.wait_for_lsn(h.primary.lsn(), 120)
    as_superuser(h, mirror, "CHECKPOINT")
