"""WAL that has rotted on the plant side is not signed."""

import shutil

from files_tools import DAMAGE, PAGE, builds, flip
from story import assert_mirrored, commit, during, newest_row

from lab import wait_for

SEGMENT = 16 << 20
KEEP = {"wal_keep_size": "1GB"}


def mark(h, text):
    """Logs the text in a record of several pages. Returns its segment, and where it has the text."""
    h.primary.sql("SELECT pg_logical_emit_message(true, 'test', repeat(%s, 9000))", text)
    path = h.primary.home / "data/pg_wal" / h.primary.value("SELECT pg_walfile_name(pg_current_wal_lsn())")
    return path, path.read_bytes().index(text.encode() * 2)


def test_no_export_is_made_from_an_archive_that_has_rotted(start_lab):
    h = start_lab(commit, receivers=1, primary_settings=KEEP).historian
    h.primary.sql("SELECT pg_switch_wal()")
    start = h.primary.lsn()
    path, text = mark(h, "needle")
    h.primary.sql("SELECT pg_switch_wal()")
    commit(h)
    end = h.primary.lsn()  # The copy may lack a heartbeat that comes later.
    h.wait_for_lsn(end)  # The export is proven by the frame that holds `end`, so the copy needs all of that.
    archive = h.sender.site.home / "archive"
    shutil.copytree(path.parent, archive)
    h.sender.site.hand_over(archive)
    export = ["export", "--from", start, "--to", end, "--wal-dir", archive, "--out", "piece"]

    places = {"record": text, "magic": PAGE, "timeline": PAGE + 7, "unused": PAGE + 21, "tail": SEGMENT // 2}
    for place, offset in places.items():
        flip(archive / path.name, offset)
        refusal = h.sender.run(*export, check=False)
        assert refusal.returncode == 1 and path.name in refusal.stderr, place
        assert not [*h.sender.site.home.glob("**/piece*")]
        flip(archive / path.name, offset)
    h.sender.run(*export)


def test_the_sender_waits_for_a_sound_copy_of_a_segment_that_has_rotted(start_lab):
    h = start_lab(commit, receivers=1, primary_settings=KEEP).historian
    (mirror,) = h.mirrors
    h.sender.stop()
    path, text = mark(h, "needle")
    h.primary.sql("SELECT pg_switch_wal()")
    row = commit(h)
    h.primary.restart()  # Or it might send the WAL from memory.
    flip(path, text)
    h.sender.start()
    wait_for(
        lambda: path.name in h.sender.log() and "fails its CRC" in h.sender.log(), "the sender's refusal"
    )
    for _ in during(1):
        assert newest_row(mirror) < row
    flip(path, text)
    assert_mirrored(h)
    assert builds(mirror) == 1 and DAMAGE not in mirror.log()
