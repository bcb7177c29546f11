"""The plant's own history is taken for another, or another for the plant's."""

from files_tools import flip
from kits.exports import switch, text
from small_labs import FOR_COMMANDS, FOR_LINK, bring_up
from steps import brief, lsn_number, shows, within
from story import commit, wait_for_copy
from verdict import promise

from lab import plant


def test_a_sender_with_an_empty_disk_does_not_sign_the_wal_files_of_a_clone(new_lab):
    lab = new_lab(FOR_COMMANDS, initdb_args=["--wal-segsize=1"], primary_settings={"wal_keep_size": "64MB"})
    h = lab.historian
    h.primary.sql("CREATE TABLE events (what text)")
    bring_up(lab)
    h.sender.stop()
    h.sender.wipe()
    switch(h.primary, 2)
    first = h.primary.lsn()
    h.primary.stop()
    lab.site.run(["cp", "-a", h.primary.home / "data", "original"])
    with plant.alone(lab, h.primary) as clone:
        clone.sql("INSERT INTO events VALUES ('clone')")
        last = clone.lsn()
        switch(clone, 2)
    lab.site.run(["mv", h.primary.home / "data", "clone"])
    lab.site.run(["mv", "original", h.primary.home / "data"])
    plant.start(h.primary)
    h.primary.sql("INSERT INTO events VALUES ('plant')")

    files = ["--wal-dir", "clone/pg_wal", "--out", "gap.pgdiode"]
    done = h.sender.run("export", "--from", first, "--to", last, *files, check=False)
    promise(done.returncode != 0, f"export exits {done.returncode}: {done.stdout}{done.stderr}")


def test_mirrors_go_on_once_rot_in_a_record_of_48_mb_is_mended(new_lab):
    lab = new_lab(FOR_LINK)
    h, mirror = lab.historian, lab.historian.mirrors[0]
    bring_up(lab)
    wait_for_copy(h)
    h.sender.stop()
    rot = lsn_number(h.primary.lsn()) // 8192 * 8192 + (2 << 20) + 4000
    h.primary.sql("SELECT pg_logical_emit_message(true, 'test', repeat('x', 48000000))")
    row = commit(h)
    name, offset = h.primary.sql("SELECT * FROM pg_walfile_name_offset(%s::pg_lsn)", text(rot))[0]
    segment = lab.site.home / "segment"  # This name outlasts the plant's own.
    segment.hardlink_to(h.primary.data_dir / "pg_wal" / name)
    flip(segment, offset)
    h.sender.start()
    within(15, lambda: h.sender.status().get("plant", {}).get("trouble"))
    flip(segment, offset)
    promise(within(20, lambda: shows(mirror, row), 0.5), f"20 s after the mending: {brief(mirror)}")
