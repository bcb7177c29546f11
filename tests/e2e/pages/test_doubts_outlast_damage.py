"""Only a verdict releases a page in doubt, whatever befalls the records of that doubt."""

import os
import shutil

from files_tools import file_of, pgdata, settle
from forged_pages import forge_first_page
from kits.damage import IN_DOUBT, SCRUB_OFTEN, warned
from steps import ask
from story import during, wait_for_copy

from lab import wait_for
from lab.plant import PATIENCE

ROWS = "SELECT count(*) FROM t"


def with_a_wrong_page(start_lab, **options):
    """Returns the historian. Its first mirror serves that page, since its sibling is down."""

    def fill(h):
        h.primary.sql("CREATE TABLE t AS SELECT generate_series(1, 1000) n")

    h = start_lab(
        fill,
        receivers=1,
        mirrors=2,
        checksums=False,
        config=SCRUB_OFTEN,
        primary_settings={"autovacuum": "off"},
        **options,
    ).historian
    wait_for_copy(h)
    settle(h)
    harmed, sound = h.mirrors
    sound.stop()
    harmed.stop()
    path = file_of(h, harmed, "t")
    page = path.read_bytes()
    forge_first_page(path, page[:420] + bytes(4) + page[424:])
    harmed.start()
    wait_for(lambda: ask(harmed, ROWS)[0] == 999, "the wrong page", PATIENCE)
    return h


def raise_a_doubt_and_stop(harmed, sound):
    sound.start()
    warned(harmed, IN_DOUBT)
    wait_for(lambda: ask(harmed, ROWS)[0] is None, "the page to be withheld", PATIENCE)
    sound.stop()
    harmed.stop()


def assert_withheld_from_the_start(mirror):
    def is_open():
        assert ask(mirror, ROWS)[0] is None
        return ask(mirror, "SELECT 1")[0]

    mirror.start()
    wait_for(is_open, "the mirror to open", PATIENCE, interval=0.01)
    warned(mirror, IN_DOUBT)
    for _ in during(1.5):
        assert ask(mirror, ROWS)[0] is None
    mirror.stop()


def zero(*paths):
    for path in paths:
        path.write_bytes(bytes(path.stat().st_size))


def test_a_doubt_outlasts_damage_to_its_records_and_a_new_name(start_lab):
    harmed, sound = with_a_wrong_page(start_lab).mirrors
    raise_a_doubt_and_stop(harmed, sound)
    lists = [pgdata(harmed) / name for name in ("pgdiode.withheld", "pgdiode.withheld.twin")]
    proofs = [harmed.data_dir / name for name in ("proof", "proof.twin")]
    for change in (
        lambda: zero(lists[0]),
        lambda: [path.unlink() for path in lists],
        lambda: harmed.configure({"name": "renamed"}),
        lambda: zero(*proofs),
    ):
        change()
        assert_withheld_from_the_start(harmed)

    zero(*lists, *proofs)
    harmed.start()

    def is_given_up():
        assert ask(harmed, ROWS)[0] != 999
        return "any page may be in doubt" in harmed.log()

    wait_for(is_given_up, "the database to be given up", PATIENCE)
    for _ in during(2):
        assert ask(harmed, ROWS)[0] != 999


def test_a_doubt_that_arises_on_a_full_disk_is_kept(disks, start_lab):
    disk = disks.in_memory(300)
    h = with_a_wrong_page(start_lab, places={"h1-mirror-1": str(disk)})
    harmed, sound = h.mirrors
    with (disk / "ballast").open("wb") as ballast:
        os.posix_fallocate(ballast.fileno(), 0, shutil.disk_usage(disk).free)
    raise_a_doubt_and_stop(harmed, sound)
    (disk / "ballast").unlink()
    assert_withheld_from_the_start(harmed)
