"""`export` signs no file of an archive that another server wrote, wherever in the range it lies."""

import re

import pytest
from kits.exports import archived, events, gap_of, said, stream
from small_labs import FOR_COMMANDS, bring_up
from steps import brief, missed, shows, within
from story import commit, wait_for_row, wait_until_sent
from verdict import promise

from lab import plant, wait_for


def note(server, event):
    """Returns where the segment's last record, the switch, begins."""
    server.sql("INSERT INTO events VALUES (%s)", event)
    end = server.lsn()
    archived(server)
    return end


def cold_backup(lab):
    drill = plant._Relative(lab, "h1-drill", 1)
    drill.directory.mkdir()
    lab.site.hand_over(drill.home)
    lab.site.run(["cp", "-a", lab.historian.primary.home / "data", drill.home / "data"])
    return drill


@pytest.mark.parametrize(
    ("in_the_drill", "shipped"),
    [
        (None, False),
        (None, True),
        (None, "and evicted"),
        ("valve is stuck half open", False),
        ("valve is open", True),
        ("valve is open", "and evicted"),
        ("valve is open", False),
    ],
)
def test_export_signs_no_segment_that_a_drill_has_overwritten(new_lab, in_the_drill, shipped):
    """A cold backup is started as it is, with the plant's `archive_command`, and writes one segment.

    If its row is as long as the plant's was, the plant's next segment links up with it. If the plant's
    segment was `shipped`, the sender's spool still has it, though not those after it, or has evicted it.
    """
    lab = new_lab(
        FOR_COMMANDS,
        initdb_args=["--wal-segsize=1"],
        primary_settings={"autovacuum": "off"},
        config={"sender": {"spool.quota_mb": 32}},
        link_mbit=400,
    )
    h = lab.historian
    (mirror,), primary, archive = h.mirrors, h.primary, lab.site.home / "archive"
    lab.site.run(["mkdir", archive])
    archiving = {"archive_mode": "on", "archive_command": f"cp %p {archive}/%f"}
    primary.configure(archiving)
    primary.restart()
    primary.sql("CREATE TABLE events (what text)")
    plant.recycle_wal(primary)
    bring_up(lab)
    wait_for_row(mirror, commit(h))
    h.sender.stop()
    if not shipped:
        plant.drop_slot(primary)

    primary.stop()
    drill = cold_backup(lab)
    plant.start(primary)
    start = primary.lsn()
    end = note(primary, "valve is shut")
    if shipped:
        h.sender.start()
        wait_until_sent(h)
        h.sender.stop()
        plant.drop_slot(primary)
    if in_the_drill:
        try:
            drill.configure(archiving)
            plant.start(drill)
            if note(drill, in_the_drill) != end and in_the_drill == "valve is open":
                missed("one server wrote a record of its own in between")
        finally:
            drill.kill()

    plant.recycle_wal(primary)
    plant.recycle_wal(primary)
    h.sender.start()
    if shipped:
        h.sender.wait_for_state("live")
    missing = ["--from", start, "--to", primary.lsn()] if shipped else gap_of(mirror)
    if shipped == "and evicted":
        stream(h, 40)
        evicted = h.sender.run("export", "--from", start, "--to", end, "--out", "no.pgdiode", check=False)
        assert "the spool does not hold" in evicted.stderr, said(evicted)
    row = commit(h)
    archived(primary)
    export = ["export", *missing, "--wal-dir", archive, "--out", "gap.pgdiode"]
    if not shipped and not in_the_drill:
        assert "--trust-archive" in h.sender.run(*export, check=False).stderr
        backup = drill.home / "data/pg_wal"
        lab.site.run(["cp", "-r", f"{archive}/.", backup])
        from_backup = [backup if word == archive else word for word in export]
        assert "--trust-archive" in h.sender.run(*from_backup, check=False).stderr
        lab.site.run(["mkdir", archive / "archive_status"])  # As if pg_wal had been copied into it.
        assert "--trust-archive" in h.sender.run(*export, check=False).stderr
    if shipped or in_the_drill != "valve is open":  # What can be told is refused even so.
        export.append("--trust-archive")
    done = h.sender.run(*export, check=False)
    assert done.returncode == 0 or in_the_drill, said(done)
    if shipped:
        promise(done.returncode != 0 or not in_the_drill, f"it signs the drill's segment: {said(done)}")
        return
    if done.returncode == 0:
        h.receivers[0].run("import", "gap.pgdiode")
        assert within(30, lambda: shows(mirror, row))
        mirror.wait_for_state("live")
    shown = events(mirror)
    promise(
        set(shown) <= set(events(primary)),
        f"{said(done)}\nThe plant has {events(primary)}, and the mirror {shown}, as {brief(mirror)}",
    )


def test_a_backfill_does_not_vouch_for_the_segment_before_it(new_lab, cleanup):
    """The plant fails over to a standby whose WAL begins with the next segment, and the sender is new."""
    lab = new_lab(FOR_COMMANDS, initdb_args=["--wal-segsize=1"], primary_settings={"autovacuum": "off"})
    h = lab.historian
    (mirror,), primary, archive = h.mirrors, h.primary, lab.site.home / "archive"
    lab.site.run(["mkdir", archive])
    archiving = {"archive_mode": "on", "archive_command": f"cp %p {archive}/%f", "wal_keep_size": "200MB"}
    primary.configure(archiving)
    primary.restart()
    primary.sql("CREATE TABLE events (what text)")
    spare = plant.Spare(lab, 2)
    cleanup.callback(spare.kill)
    bring_up(lab)
    archived(primary)
    wait_for_row(mirror, commit(h))
    primary.stop()
    h.sender.stop()
    drill = cold_backup(lab)
    cleanup.callback(drill.kill)
    plant.start(primary)
    primary.sql("INSERT INTO events VALUES ('valve is shut')")
    end = primary.lsn()
    spare.follow()
    archived(primary)
    drill.configure(archiving)
    plant.start(drill)
    if note(drill, "valve is open") != end:
        missed("one server wrote a record of its own in between")
    drill.kill()
    spare.configure(archiving)
    spare.restart()
    spare.catch_up()
    primary.stop()
    spare.promote()
    for _ in range(3):
        plant.recycle_wal(h.primary)
    h.sender.wipe()
    before = len(h.sender.log())
    h.sender.start()
    wait_for(lambda: "earlier WAL has been shipped" in h.sender.log()[before:], "the backfill", 120)
    commit(h)
    archived(h.primary)
    backfill = re.search(r"shipping earlier WAL from (\S+)", h.sender.log()[before:])[1]
    export = ["export", "--from", end, "--to", backfill, "--wal-dir", archive, "--out", "gap.pgdiode"]
    assert "--trust-archive" in h.sender.run(*export, check=False).stderr
