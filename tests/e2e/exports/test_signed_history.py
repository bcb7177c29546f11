"""`export` signs, and `verify` accepts, only what was the plant's log."""

import json
import re
import shutil
import subprocess
import time
from pathlib import Path

from kits.exports import archived, switch, text
from small_labs import FOR_COMMANDS
from steps import lsn_number, missed, pgdiode
from story import (
    LOSSLESS,
    assert_mirrored,
    commit,
    wait_for_cause,
    wait_for_copy,
    wait_until_held,
    wait_until_sent,
    write,
)
from verdict import BrokenPromise, promise

from lab import build, plant, wait_for
from lab.disk import Snapshot


def rows(server):
    return [row[0] for row in server.sql("SELECT what FROM events ORDER BY what")]


def test_export_does_not_sign_the_timeline_of_a_restore_drill(new_lab):
    """A drill has written to the plant's archive, from which the manual's cure for a gap then exports."""
    lab = new_lab(FOR_COMMANDS, initdb_args=["--wal-segsize=1"])
    h = lab.historian
    archive = lab.site.home / "archive"
    mirror, primary = h.mirrors[0], h.primary
    archive.mkdir()
    lab.site.hand_over(archive)
    primary.configure(
        {"archive_mode": "on", "archive_command": f"test ! -f {archive}/%f && cp %p {archive}/%f"}
    )
    primary.restart()
    primary.sql("CREATE TABLE events (what text)")
    switch(primary, 2)
    lab.start()
    lab.wait_until_ready()
    assert_mirrored(h)

    # The sender is away for so long that the slot loses its WAL.
    h.sender.stop()
    plant.drop_slot(primary)
    primary.sql("INSERT INTO events VALUES ('plant 1')")

    # Meanwhile a backup is restored for a drill, on another port. It keeps the plant's archive_command.
    drill = plant._Relative(lab, "h1-drill", 1)
    try:
        drill.directory.mkdir()
        lab.site.hand_over(drill.home)
        backup = [drill.bin_dir / "pg_basebackup", "-d", primary.sender_dsn, "-D", drill.home / "data"]
        lab.site.run([*backup, "--checkpoint=fast", "--no-sync"])
        (drill.data_dir / "recovery.signal").touch()
        drill.configure({"restore_command": f"cp {archive}/%f %p", "archive_mode": "on"})
        plant.start(drill)
        wait_for(lambda: not drill.value("SELECT pg_is_in_recovery()"), "the drill's restore to end")
        drill.sql("INSERT INTO events VALUES ('made up in the drill')")
        switch(drill, 25)
        archived(drill)
    finally:
        drill.kill()

    primary.sql("INSERT INTO events VALUES ('plant 2')")
    plant.recycle_wal(primary)
    h.sender.start()
    reason = wait_for_cause(mirror, "halted", "gap")["reason"]
    first, last = re.search(r"WAL from (\S+) to (\S+) is missing", reason).groups()
    commit(h)
    archived(primary)

    # The cure in docs/failures.md, "Halted: gap".
    out = ["--wal-dir", archive, "--trust-archive", "--out", "gap.pgdiode"]
    done = h.sender.run("export", "--from", first, "--to", last, *out, check=False)
    print("export:", done.returncode, done.stdout + done.stderr)
    if done.returncode != 0:
        print("the export was refused: " + done.stderr.strip())
        return
    keys = ["--keys", h.key_file("auditor")]
    print("verify:", pgdiode(lab, "verify", *keys, "gap.pgdiode", check=False).stdout)
    print("import:", h.receivers[0].run("import", "gap.pgdiode", check=False).returncode)
    time.sleep(10)
    status, shown = mirror.status(), rows(mirror)
    saw = (
        f"the plant has {rows(primary)}, and the mirror shows {shown} as"
        f" {status['state']} ({status['cause']})"
    )
    promise(set(shown) <= set(rows(primary)), saw)


def test_export_from_a_receiver_leaves_out_a_disowned_clone(new_lab):
    """The export fills a gap at a far site, which never heard the clone."""
    lab = new_lab(FOR_COMMANDS, receivers=2, initdb_args=["--wal-segsize=1"])
    h = lab.historian
    (near, far), mirror, primary = h.receivers, h.mirrors[0], h.primary
    # Two sites with no network between them. The mirror is at the far one.
    for receiver in h.receivers:
        receiver.configure({"channel.peers": None})
    mirror.configure({"channel.receivers": [far.config()["channel.listen"]]})
    primary.sql("CREATE TABLE events (what text)")
    lab.start()
    lab.wait_until_ready()
    assert_mirrored(h)
    far.stop()
    time.sleep(2)

    def go_on(server, what):
        server.sql("INSERT INTO events VALUES (%s)", what)
        for _ in range(3):
            server.sql("SELECT pg_logical_emit_message(true, 'filler', ''), pg_switch_wal()")
            time.sleep(0.3)

    clone = plant.Clone(lab)
    with clone:
        wait_for_cause(near, "stale", "two_plants")
        go_on(primary, "plant")
        # The real sender is restarted, and its new run is named.
        h.sender.stop()
        h.sender.start()
        go_on(clone.primary, "clone")
        run = h.sender.wait_for_state("live")["plant"]["run"]
        time.sleep(2)
        near.run("name-plant", run)
        time.sleep(1)
    near.wait_for_state("live")

    # The sender's spool no longer holds that time when the far site comes back.
    time.sleep(7)
    h.sender.stop()
    for file in (h.sender.data_dir / "spool").iterdir():
        file.unlink()
    h.sender.start()
    commit(h)
    wait_until_held(h, near)
    far.start()
    reason = wait_for_cause(mirror, "halted", "gap")["reason"]
    first, last = re.search(r"WAL from (\S+) to (\S+) is missing", reason).groups()

    done = near.run("export", "--from", first, "--to", last, "--out", "gap.pgdiode", check=False)
    if done.returncode != 0:
        raise BrokenPromise(
            "the export was refused, though the receiver holds the plant's WAL: " + done.stderr.strip()
        )
    far.run("import", "gap.pgdiode")
    time.sleep(10)
    status, shown = mirror.status(), rows(mirror)
    saw = (
        f"the plant has {rows(primary)}, and the mirror shows {shown} as"
        f" {status['state']} ({status['cause']})"
    )
    promise(shown == rows(primary), saw)


SEGMENT = 1 << 20
FILL = (
    "CREATE TABLE imported AS SELECT i, repeat(md5(i::text), 20) AS noise FROM generate_series(1, 12000) AS i"
)


def test_verify_does_not_call_two_histories_one_log(new_lab):
    """They meet at a segment's start, in a stretch with no commit, and the later run does not know the commit
    before it."""
    lab = new_lab(FOR_COMMANDS, initdb_args=["--wal-segsize=1"], primary_settings={"wal_keep_size": "128MB"})
    h = lab.historian
    h.primary.sql("CREATE TABLE valve (state text)")
    commit(h, 2500)
    h.primary.stop()
    snapshot = Snapshot(h.primary)

    def history(name, state):
        """One commit of its own, and then a bulk load that is the same each time. Its WAL goes to `name`."""
        with plant.alone(lab, h.primary) as server:
            start = server.lsn()
            server.sql(f"INSERT INTO valve VALUES ('{state}')")
            server.sql(FILL)
            server.sql("SELECT pg_logical_emit_message(true, 'after', %s)", state)
            end = server.lsn()
            server.sql("SELECT pg_switch_wal()")
            names = {
                at: server.value("SELECT pg_walfile_name(%s::pg_lsn)", text(at + 1))
                for at in range(2 * SEGMENT, lsn_number(end), SEGMENT)
            }
        # A sender signs only files that lead on to what it has shipped. No receiver hears it.
        plant.start(h.primary)
        h.sender.start()
        wait_for_copy(h)
        commit(h)
        wait_until_sent(h)
        h.sender.stop()
        h.primary.stop()
        lab.site.run(["cp", "-r", h.primary.home / "data/pg_wal", name])
        return start, end, names

    start, end, names = history("first", "open")
    middle = (lsn_number(start) + lsn_number(end)) // 2 // SEGMENT * SEGMENT
    files = ["--wal-dir", "first", "--trust-archive", "--out", "all.pgdiode"]
    h.sender.run("export", "--from", start, "--to", text(middle + 100), *files)
    h.sender.wipe()
    snapshot.restore()
    _, end, names = history("second", "shut")

    # The first history as a receiver holds it, up to the start of a segment.
    receiver = h.receivers[0]
    receiver.start()
    receiver.wait_for_state()
    receiver.run("import", "all.pgdiode")
    receiver.run("export", "--from", start, "--to", text(middle), "--out", "1.pgdiode")
    # The second one from there on. The plant has recycled all but the segment before.
    for at, name in names.items():
        if at < middle - SEGMENT:
            (lab.site.home / "second" / name).unlink(missing_ok=True)
    files = ["--wal-dir", "second", "--trust-archive", "--out", "2.pgdiode"]
    h.sender.run("export", "--from", text(middle), "--to", end, *files)

    keys = ["--keys", h.key_file("auditor")]
    done = pgdiode(lab, "verify", *keys, "1.pgdiode", "2.pgdiode", check=False)
    saw = f"verify exits {done.returncode}: {done.stdout}"
    promise(done.returncode != 0, saw)


def test_verify_does_not_call_half_of_a_resumed_copy_complete(new_lab):
    """The files that it is given hold only the copy's last pass."""
    lab = new_lab(FOR_COMMANDS, mirrors=0, diode_args=LOSSLESS, config={"sender": {"copy.max_mb_per_s": 8}})
    h = lab.historian
    write(h, 40)
    plant.recycle_wal(h.primary)
    h.primary.sql("VACUUM FREEZE")
    lab.start()
    h.sender.wait_until(lambda status: status["plant"]["base_copy"]["bytes"] > 45e6, "send most of the copy")
    h.sender.stop()
    h.sender.start()
    last = wait_for_copy(h)
    h.sender.stop()
    first = re.search(r"base copy (\w{16})", h.sender.log())[1]
    if first == last:
        missed("the copy had ended")

    def verify(path):
        done = pgdiode(lab, "verify", "--json", "--keys", h.key_file("auditor"), path, check=False)
        return {copy["run"]: copy for copy in json.loads(done.stdout)["base_copies"]}

    whole = sum(copy["bytes"] for copy in verify(h.sender.home / "data").values())
    given = lab.site.home / "spool"
    shutil.copytree(h.sender.data_dir / "spool", given)
    for file in given.glob(f"{first}-*"):
        file.unlink()
    lab.site.hand_over(given)
    copies = verify(given)
    held = sum(copy["bytes"] for copy in copies.values())
    if held >= 0.8 * whole:
        missed("the copy was not resumed")
    complete = copies[last]["complete"]
    saw = f"the files hold {held} of the copy's {whole} bytes, and verify says complete: {complete}"
    promise(not complete, saw)


def test_verify_finds_rot_in_a_record_that_crosses_segments(tmp_path):
    """The release of commit 6020584, which checked no records, signed old_exports/ from segments of 1 MB. The
    two differ in one byte, in the middle of a record of 3 MB."""
    stored = Path(__file__).with_name("old_exports")
    keys = Path(shutil.copy(stored / "h1.auditor.key", tmp_path))
    keys.chmod(0o600)

    def verify(name):
        command = [build.program("pgdiode"), "verify", "--keys", keys, stored / name]
        return subprocess.run(command, capture_output=True, text=True)

    sound, rotten = verify("sound.pgdiode"), verify("rotten.pgdiode")
    assert sound.returncode == 0, sound
    promise(rotten.returncode != 0, f"verify exits {rotten.returncode}: {rotten.stdout}")
