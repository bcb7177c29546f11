"""An outage outlasts the sender's spool. The mirror halts, and an operator gets it going again."""

import gzip
import itertools
import json
import lzma
import shutil

import pytest
from kits.outages import export
from story import (
    assert_mirrored,
    commit,
    during,
    newest_row,
    position,
    under_load,
    wait_for_cause,
    wait_for_copy,
    wait_for_row,
    wait_until_held,
    wait_until_sent,
    write,
)

from lab import wait_for
from lab.disk import flip_bits, tear


def wait_for_events(node, *events):
    """Until the node's logbook has these in this order, with any others between them."""

    def written():
        logged = (entry["event"] for entry in json.loads(node.run("logbook", "--json").stdout)["entries"])
        return all(event in logged for event in events)

    wait_for(written, f"{node.name}'s logbook to have {events}")


@pytest.mark.promise(5)
def test_export_and_import_end_a_halt(halted):
    h, missing = halted
    (mirror,) = h.mirrors
    for command in (["resend"], ["export", "--out", "gap.pgdiode"]):
        refusal = h.sender.run(*command, *missing, check=False)
        assert refusal.returncode == 1
        assert "does not hold WAL from" in refusal.stderr and "--wal-dir" in refusal.stderr

    # A halt outlasts a restart, and later WAL is never applied across the gap.
    for go_down in (mirror.kill_alone, mirror.kill, mirror.reboot):
        go_down()
        mirror.start()
        commit(h)
        wait_for_cause(mirror, "halted", "gap")
        assert wait_for(lambda: newest_row(mirror), "the halted mirror to answer") == 1

    assert "Imported WAL" in h.receivers[0].run("import", export(h, missing)).stdout
    assert_mirrored(h)
    for receiver in h.receivers:
        receiver.wait_until(lambda status: len(status["spool"]["wal"]) == 1, "get the piece from its peer")
    wait_for_events(mirror, "build", "halt", "resume")
    wait_for_events(h.receivers[0], "import")


def test_an_export_reads_a_compressed_archive(halted):
    h, missing = halted
    h.primary.sql("SELECT pg_switch_wal()")
    archive = h.sender.site.home / "archive"
    archive.mkdir()
    ways = itertools.cycle([(".gz", gzip), (".xz", lzma), ("", gzip)])
    segments = sorted((h.primary.home / "data/pg_wal").glob("?" * 24))
    for segment, (suffix, codec) in zip(segments, ways):
        fast = {"compresslevel": 1} if codec is gzip else {"preset": 0}
        (archive / (segment.name + suffix)).write_bytes(codec.compress(segment.read_bytes(), **fast))
    h.sender.site.hand_over(archive)
    h.sender.run("export", *missing, "--wal-dir", archive, "--out", "gap.pgdiode")
    h.receivers[0].run("import", "gap.pgdiode")
    assert_mirrored(h)


def test_reseed_ends_a_halt_and_the_old_data_is_served_until_then(halted):
    h, _ = halted
    (mirror,) = h.mirrors
    mirror.run("reseed")
    status = mirror.wait_until(
        lambda status: "resend --copy" in status["building"]["doing"], "ask for a copy"
    )
    assert status["state"] == "halted"
    mirror.kill()
    mirror.start()
    assert wait_for(lambda: newest_row(mirror), "the halted mirror to answer") == 1
    h.sender.run("resend", "--copy")
    assert_mirrored(h, timeout=180)
    wait_for(lambda: not (mirror.data_dir / "db-1").exists(), "the old database to be removed")
    mirror.run("open")
    mirror.kill()
    wait_for_events(mirror, "build", "halt", "reseed", "build", "reseed", "override")


def test_bad_exports_are_refused_and_a_good_one_still_works(halted):
    h, missing = halted
    (mirror,), receiver, site = h.mirrors, h.receivers[0], h.sender.site
    good = export(h, missing)
    # The named range has a margin, and the sound start of a damaged file is imported. Here every byte counts.
    held = receiver.wait_until(
        lambda status: len(wal := status["spool"]["wal"]) == 2
        and position(wal[1][0]) <= position(status["plant"]["repairable_from_lsn"]),
        "get all that is repairable",
    )
    exact = export(h, [*missing[:3], held["spool"]["wal"][1][0]], "exact.pgdiode")

    def damaged(name, harm):
        file = site.home / name
        shutil.copy(exact, file)
        harm(file)
        site.hand_over(file)
        return file

    def signed_by_another(historian):
        site.run([site.program("pgdiode"), "keygen", "--historian", historian, "--out", "other"])
        h.sender.configure({"key_file": str(site.home / f"other/{historian}.sender.key")})
        return export(h, missing, historian)

    for file, complaint in (
        (site.home / "absent", "No such file"),
        (damaged("empty", lambda file: file.write_bytes(b"")), "not a pgdiode export"),
        (h.key_file("receiver"), "not a pgdiode export"),
        (signed_by_another("h2"), 'is of historian "h2"'),
        (signed_by_another("h1"), "sealed under a key that this key file lacks"),
        (damaged("rotten", flip_bits), "damaged or cut short"),
        (damaged("torn", tear), "damaged or cut short"),
    ):
        refusal = receiver.run("import", file, check=False)
        assert refusal.returncode == 1 and complaint in refusal.stderr, (file, refusal.stderr)
    for _ in during(1):
        assert mirror.status()["state"] != "live"
    wait_for_cause(mirror, "halted", "gap")
    receiver.run("import", good)
    assert_mirrored(h)


def test_a_receiver_exports_what_another_site_missed(start_lab):
    h = start_lab(receivers=2, config={"receiver": {"channel.peers": []}}).historian
    near, far = h.receivers
    (mirror,) = h.mirrors
    assert_mirrored(h)
    start = mirror.status()["received_lsn"]
    mirror.stop()
    far.stop()
    row, end = write(h, 4), h.primary.lsn()
    wait_until_held(h, near)
    h.proxy.cut()
    near.run("export", "--from", start, "--to", end, "--out", "missed.pgdiode")
    again = near.run("export", "--from", start, "--to", end, "--out", "missed.pgdiode", check=False)
    assert again.returncode == 1 and "exists already" in again.stderr
    near.stop()
    far.start()
    far.wait_for_state()
    far.run("import", "missed.pgdiode")
    mirror.configure({"channel.receivers": [far.config()["channel.listen"]]})
    mirror.start()
    wait_for_row(mirror, row)


def test_resend_repeats_a_range_at_once(start_lab):
    h = start_lab(receivers=1).historian
    assert_mirrored(h)
    h.proxy.cut()
    start = h.primary.lsn()
    row = write(h, 4)
    wanted = ["--from", start, "--to", h.primary.lsn()]
    wait_until_sent(h)
    # Left alone, a range is repaired each time its age doubles, so twelve visits would take an hour.
    for _ in range(12):
        before = h.sender.status()["link"]["repair_bytes"]
        assert "again" in h.sender.run("resend", *wanted).stdout
        h.sender.wait_until(
            lambda status: status["link"]["repair_bytes"] > before + 4e6, "repair", timeout=30
        )
    h.proxy.mend()
    h.sender.run("resend", *wanted)
    wait_for_row(h.mirrors[0], row)


def test_a_new_copy_is_sent_on_request_and_a_live_mirror_reseeds_under_load(start_lab):
    h = start_lab(receivers=1).historian
    (mirror,) = h.mirrors
    old = wait_for_copy(h)
    with under_load(h):
        h.sender.run("resend", "--copy")
        new = wait_for_copy(h)
        assert new != old
        assert mirror.log().count("built a database") == 1
        mirror.run("reseed")
        wait_for(lambda: not (mirror.data_dir / "db-1").exists(), "the old database to be replaced", 120)
    assert f"built a database from base copy {new}" in mirror.log()
