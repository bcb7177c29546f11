"""A rebuild finds the source that works, and waits for room."""

import contextlib
import os
import shutil
import time

import pytest
from kits.copies import push_out_the_copy
from relay import Relay
from small_labs import FOR_COPIES
from steps import brief, repeating, within
from verdict import BrokenPromise, promise

from lab import compare, copies


def test_a_reseed_with_no_room_leaves_the_database_live(disks, new_lab):
    """The database has grown since the last base copy, and the disk has no room for a second one."""
    disk = disks.in_memory(1000)
    lab = new_lab(FOR_COPIES, primary_settings={"autovacuum": "off"}, places={"h1-mirror-1": str(disk)})
    h = lab.historian
    (mirror,) = h.mirrors
    grow = "CREATE TABLE t AS SELECT n, repeat('x', 500) FROM generate_series(1, 500000) n"
    lab.start()
    lab.wait_until_ready()
    copies.wait_until_sent(h)
    h.primary.sql(grow)
    h.primary.sql("CHECKPOINT")
    h.sync()
    time.sleep(10)
    mirror.wait_for_state("live")
    with open(f"{disk}/other files", "wb") as ballast:
        os.posix_fallocate(ballast.fileno(), 0, shutil.disk_usage(disk).free - (200 << 20))
    mirror.run("reseed")
    time.sleep(60)
    print(
        sorted(path.name for path in mirror.data_dir.glob("db-*")),
        shutil.disk_usage(disk).free >> 20,
        "MB free",
    )
    seen = brief(mirror)
    promise(seen.get("state") == "live", f"60 s after the reseed: {seen}")


LOCK = "FROM tags FOR KEY SHARE"  # What a foreign key does for each insert.


@pytest.mark.long
@pytest.mark.parametrize("multixacts", [False, True], ids=["commit_timestamps", "multixacts"])
def test_a_sound_siblings_copy_is_not_called_damaged(disks, new_lab, cleanup, multixacts):
    """The plant commits with track_commit_timestamp on, or shares row locks. The copy takes 90 s, so a
    checkpoint passes."""
    settings = {"track_commit_timestamp": "off" if multixacts else "on", "checkpoint_timeout": "30s"}
    # It depends on the order in which a directory lists its files, which on most disks is by chance.
    places = {"h1-mirror-1": str(disks.in_memory(2000))}
    lab = new_lab(
        FOR_COPIES,
        primary_settings={**settings, "synchronous_commit": "off"},
        mirrors=2,
        spool_mb=64,
        places=places,
    )
    h = lab.historian
    sound, emptied = h.mirrors
    h.primary.sql("CREATE TABLE t (n int, noise uuid); CREATE TABLE tags AS SELECT 1 n")
    lab.start()
    lab.wait_until_ready()
    copies.wait_until_sent(h)
    push_out_the_copy(h)
    h.primary.sql("CHECKPOINT")
    (pgdata,) = sound.data_dir.glob("db-*/pgdata")
    order = [name for name in os.listdir(pgdata) if name in ("base", "pg_commit_ts", "pg_multixact")]
    size = int(h.primary.value("SELECT sum(pg_database_size(oid)) FROM pg_database"))
    print(f"{size // 1000000} MB, read in the order {order}")

    writers = [h.primary.connect() for _ in range(7 if multixacts else 0)]
    for writer in writers:
        writer.execute(f"BEGIN; SELECT {LOCK}")
    work = LOCK if multixacts else "txid_current()"
    commits = f"DO $$ BEGIN FOR i IN 1..3000 LOOP PERFORM {work}; COMMIT; END LOOP; END $$"
    committing = cleanup.enter_context(contextlib.ExitStack())
    committing.enter_context(repeating(lambda: h.primary.sql(commits), 1))
    line = cleanup.enter_context(Relay(sound.address(1), size / 90, buffer=65536))
    emptied.stop()
    emptied.wipe()
    emptied.configure({"channel.siblings": [line.address]})
    seen = len(emptied.log())
    emptied.start()

    def alarms():
        return [line for line in emptied.log()[seen:].splitlines() if "cannot be trusted" in line]

    within(200, lambda: emptied.answers() or alarms())
    time.sleep(1)
    committing.close()
    if not emptied.answers() or alarms():
        raise BrokenPromise(
            f"the sibling is {brief(sound)}; the new mirror is {brief(emptied)}; {alarms()[:1]}"
        )
    time.sleep(2)
    differences = compare.differences(h)
    promise(not differences, f"it opened with no alarm, and differs in {differences}")


def test_a_mirror_that_began_on_a_failing_copy_builds_from_its_sibling(disks, new_lab):
    """The plant's copies fail half-way, on a file that its server cannot read. The sibling was down for a
    moment."""
    # It depends on the order in which a directory lists its files, which on most disks is by chance.
    places = {"h1-primary": str(disks.in_memory(2000))}
    lab = new_lab(FOR_COPIES, mirrors=2, spool_mb=64, places=places)
    h = lab.historian
    sound, emptied = h.mirrors
    h.primary.sql("CREATE TABLE t (n int, noise uuid)")
    lab.start()
    lab.wait_until_ready()
    copies.wait_until_sent(h)
    push_out_the_copy(h, then="TRUNCATE t")
    last = [path for path in (h.primary.data_dir / "base").iterdir()][-1]
    (last / "left by root").touch(mode=0)
    h.sender.run("resend", "--copy")
    h.sender.wait_until(lambda status: "could not open" in str(status), "fail its copy")
    emptied.stop()
    emptied.wipe()
    sound.stop()
    emptied.start()
    time.sleep(5)
    sound.start()
    sound.wait_for_state("live")
    answers = within(150, emptied.answers)
    print([line[11:200] for line in h.sender.log().splitlines() if "base copy" in line][-6:])
    seen = "it answers" if answers else "no database 150 s after its sibling was live again"
    promise(answers, f"{seen}: {brief(emptied)}; the sibling is {brief(sound)['state']}")
