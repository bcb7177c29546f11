"""Each mirror has one vote on a page: no more, and no less."""

from files_tools import DAMAGE, builds, file_of, settle
from forged_pages import forge_first_page
from kits.copies import push_out_the_copy
from kits.damage import IN_DOUBT, SCRUB_OFTEN, assert_harmed, count, fill_loosely, harm
from small_labs import FOR_COPIES
from steps import brief, serving, within
from story import send_a_copy
from verdict import promise

from lab import copies, wait_for


def test_a_sibling_with_two_addresses_does_not_outvote_a_sound_mirror(new_lab):
    """The sibling has lost a write, and is listed by its number and by its name. No receiver holds a copy."""
    lab = new_lab(FOR_COPIES, mirrors=2, checksums=False, buffers_mb=16, spool_mb=64, config=SCRUB_OFTEN)
    h = lab.historian
    sound, harmed = h.mirrors
    address = harmed.address(1)
    sound.configure({"channel.siblings": [address, address.replace("127.0.0.1", "localhost")]})
    fill_loosely(h)
    h.primary.sql("CREATE TABLE t (n int, noise uuid)")
    lab.start()
    lab.wait_until_ready()
    copies.wait_until_sent(h)
    push_out_the_copy(h, then="TRUNCATE t")
    settle(h)
    harm(h, harmed)
    settle(h)
    wait_for(lambda: DAMAGE in sound.log() or IN_DOUBT in str(sound.status()), "the page to be compared")
    if not within(10, lambda: DAMAGE in sound.log()):
        send_a_copy(h)  # The page is withheld until that decides.
        settle(h, harmed)
    got, right = within(60, lambda: count(sound)), count(h.primary)
    alarms = [line for line in sound.log().splitlines() if DAMAGE in line or "built a database" in line]
    saw = f"the plant has {right} rows and the sound mirror {got}: {brief(sound)}; {alarms}"
    promise(got == right and DAMAGE not in sound.log() and builds(sound) == 1, saw)
    assert within(120, lambda: count(harmed) == right) and builds(harmed) == 2


def test_two_younger_mirrors_and_the_plant_outvote_a_lost_write(new_lab):
    """Two of three mirrors are reseeded. Only then is the table made, so all have its page from the WAL."""
    lab = new_lab(FOR_COPIES, mirrors=3, checksums=False, buffers_mb=16, config=SCRUB_OFTEN)
    h = lab.historian
    harmed, *younger = h.mirrors
    lab.start()
    lab.wait_until_ready()
    copies.wait_until_sent(h)
    send_a_copy(h)
    for mirror in younger:
        mirror.run("reseed")
    wait_for(lambda: all("replaces the old one" in m.log() and serving(m) for m in younger), "the reseeds")

    def rows(server):
        return server.value("SELECT count(*) FROM t")

    def change_and_evict(*commands):
        for command in (*commands, "INSERT INTO filler SELECT generate_series(1, 15000)"):
            h.primary.wait_for_snapshots()
            h.primary.sql(command)
        h.sync()
        return file_of(h, harmed, "t").read_bytes()

    before = change_and_evict(
        "CREATE TABLE t WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 200) n",
        "CREATE TABLE filler (n int, wide char(400) DEFAULT '')"
        " WITH (autovacuum_enabled = off, fillfactor = 10)",
    )
    assert any(before) and change_and_evict("DELETE FROM t WHERE n <= 100", "VACUUM t") != before
    page = change_and_evict("DELETE FROM t WHERE n = 101", "VACUUM t")
    last_row = 24 + 4 * 199  # Its pointer.
    forge_first_page(file_of(h, harmed, "t"), page[:last_row] + bytes(4) + page[last_row + 4 :])
    h.primary.sql("DROP TABLE filler")
    h.sync()
    assert rows(h.primary) == 99
    assert_harmed(h, harmed, "t", 98)
    settle(h, harmed)
    if not within(20, lambda: DAMAGE in harmed.log()):
        send_a_copy(h)  # As the warning advises.
        settle(h, harmed)
    mended = within(30, lambda: rows(harmed) == 99)
    promise(mended, f"the plant has 99 rows, and the mirrors are {[brief(m) for m in h.mirrors]}")
    assert [DAMAGE in mirror.log() for mirror in h.mirrors] == [True, False, False]
