"""Nothing but the plant's own log changes a mirror, and nothing reaches the plant."""

import collections
import hashlib
import random
import socket
import time
import tomllib
from pathlib import Path

import psutil
import psycopg
import pytest
from kits.links import COUNTER, KEY_TAG, SESSION
from story import assert_mirrored, commit, during, newest_row, wait_for_cause, wait_for_row, wait_until_sent

from lab import compare, toml, wait_for
from lab.tap import FRAGMENT, Tap, kind

RUN, SEGMENT, FIRST, ID, HEADER = slice(24, 32), slice(32, 36), slice(36, 38), slice(42, 46), slice(0, 46)


def splice(packet, field, donor):
    return packet[: field.start] + donor[field] + packet[field.stop :]


def shift(packet, field):
    return packet[: field.stop - 1] + bytes([packet[field.stop - 1] ^ 1]) + packet[field.stop :]


def withhold_a_commit(historian, tap):
    """Returns the row and its live packets. The tap lets nothing through from then on."""
    withheld = []
    tap.passes = withheld.append
    row = commit(historian, kilobytes=20)
    wait_until_sent(historian)
    time.sleep(1.5)  # For its last wave.
    tap.passes = lambda packet: False
    return row, [packet for packet in withheld if kind(packet) == FRAGMENT]


def rejected(status):
    return sum(status["drops"][cause] for cause in ("malformed", "other_key", "bad_seal", "replayed"))


@pytest.mark.promise(2)
def test_forged_truncated_spliced_and_replayed_packets_change_only_a_counter(start_lab):
    ours, theirs = start_lab(historians=2, receivers=1).historians
    (receiver,), (mirror,) = ours.receivers, ours.mirrors
    with Tap.replacing(theirs.proxy) as tap:
        _, foreign = withhold_a_commit(theirs, tap)
    with Tap.replacing(ours.proxy) as tap:
        _, earlier_run = withhold_a_commit(ours, tap)
        tap.passes = lambda packet: True
        for packet in earlier_run:
            tap.send(packet)
        ours.sender.stop()
        ours.sender.start()
        assert_mirrored(ours)
        # These are made from packets that the receiver needs and has never seen.
        row, genuine = withhold_a_commit(ours, tap)
        draw = random.Random(1)
        attacks = {
            "random bytes": [draw.randbytes(draw.randrange(1473)) for _ in range(100)],
            "a forged body": [p[HEADER] + draw.randbytes(len(p) - HEADER.stop) for p in genuine],
            "truncated": [p[:size] for p in genuine for size in (0, 45, 62, len(p) - 1)],
            "lengthened": [p + b"\0" for p in genuine],
            "another position": [shift(p, field) for p in genuine for field in (SEGMENT, FIRST, ID, COUNTER)],
            "another packet's header": [splice(p, HEADER, q) for p, q in zip(genuine, genuine[1:])],
            "another run": [splice(p, field, earlier_run[0]) for p in genuine for field in (RUN, SESSION)],
            "another run's body": [splice(p, HEADER, q) for p, q in zip(earlier_run, genuine)],
            "another historian": foreign,
            "another historian, disguised": [splice(p, KEY_TAG, genuine[0]) for p in foreign],
            "another historian's body": [splice(p, HEADER, q) for p, q in zip(foreign, genuine)],
            "replayed": earlier_run,
        }
        before = receiver.status()
        count = rejected(before)
        for name, packets in attacks.items():
            assert packets, name
            for at in range(0, len(packets), 32):  # The smallest socket holds so many.
                for packet in packets[at : at + 32]:
                    tap.send(packet)
                    count += 1
                wait_for(lambda: rejected(receiver.status()) == count, f"a drop of: {name}", interval=0.001)
        after = receiver.status()
        assert rejected(after) == count
        assert (after["spool"], after["repair"]) == (before["spool"], before["repair"])
        assert newest_row(mirror) == row - 1

        # The forgeries have not used up the places of the real ones.
        for packet in genuine:
            tap.send(packet)
        wait_for_row(mirror, row)
        tap.passes = lambda packet: True
        assert_mirrored(ours)


@pytest.mark.parametrize("history", ["running", "restarted", "wiped"])
def test_a_replayed_recording_never_makes_a_mirror_look_fresh(start_lab, history):
    h = start_lab(receivers=1).historian
    (receiver,), (mirror,) = h.receivers, h.mirrors
    with Tap.replacing(h.proxy) as tap:
        recording = collections.deque()
        tap.passes = lambda packet: recording.append(packet) or True
        assert_mirrored(h)
        time.sleep(1)
        tap.passes = lambda packet: False
        cut = time.monotonic()
        commit(h)
        mirror.wait_for_state("stale")
        if history != "running":
            mirror.kill()
            receiver.kill()
            if history == "wiped":
                receiver.wipe()
                # With no memory at all, only its age gives a recording away: max_clock_skew_s is 5.
                time.sleep(max(0, cut + 5.5 - time.monotonic()))
            receiver.start()
            mirror.start()
            receiver.wait_for_state()
            mirror.wait_for_state()

        packets = receiver.status()["link"]["packets"]
        for _ in during(5):
            for packet in list(recording):
                tap.send(packet)
            since_cut = time.monotonic() - cut
            status = mirror.status()
            assert status["state"] not in ("live", "halted"), status
            assert receiver.status()["state"] != "live"
            assert status.get("lag_seconds") is None or status["lag_seconds"] > since_cut - 0.5
        assert receiver.status()["link"]["packets"] > packets + len(recording)
        tap.passes = lambda packet: True
        assert_mirrored(h)


def test_no_corporate_key_can_sign(start_lab):
    lab = start_lab(historians=2, receivers=1)
    h, intruder = lab.historians
    (receiver,), (mirror,) = h.receivers, h.mirrors
    assert_mirrored(h)
    signing_key = tomllib.loads(h.key_file("sender").read_text())["plant"]["1"]["signing_key"]
    intruder.sender.stop()
    intruder.sender.configure({"link.to": h.proxy.to})
    for role in ("receiver", "mirror"):
        assert signing_key not in h.key_file(role).read_text()
        intruder.sender.configure({"key_file": str(h.key_file(role))})
        refusal = intruder.sender.run("send", check=False)
        assert refusal.returncode == 1 and "this command needs a sender's" in refusal.stderr

    # A thief of a receiver's keys can seal packets, and tries each key for signing what is in them.
    stolen_file = tomllib.loads(h.key_file("receiver").read_text())
    stolen = stolen_file["plant"]["1"] | stolen_file["channel"]["1"]
    h.proxy.cut()
    mirror.wait_for_state("stale")
    held, tables = receiver.status()["spool"]["wal"], compare.contents(mirror)
    for name in ("public_key", "link_key", "channel_key"):
        keys = {
            "public_key": stolen["public_key"],
            "signing_key": stolen[name],
            "link_key": stolen["link_key"],
        }
        checksum = hashlib.sha256(("h1" + "".join(keys.values())).encode()).hexdigest()[:8]
        forged = {"format": 1, "historian": "h1", "role": "sender", "checksum": checksum}
        forged |= {f"plant.1.{key}": value for key, value in keys.items()}
        intruder.key_file("sender").write_text(toml.dumps(forged))
        intruder.sender.configure({"key_file": str(intruder.key_file("sender"))})
        intruder.sender.wipe()
        before = receiver.status()
        intruder.sender.start()
        enough = before["drops"]["bad_frame"] + 20
        commit(intruder)
        receiver.wait_until(lambda status: status["drops"]["bad_frame"] > enough, "refuse frames")
        after = receiver.status()
        assert (after["state"], after["spool"]["wal"]) == ("stale", held)
        assert after["repair"]["live_frames"] == before["repair"]["live_frames"]
        wait_for_cause(mirror, "stale", "silence", timeout=0)
        intruder.sender.stop()
    assert compare.contents(mirror) == tables
    h.proxy.mend()
    assert_mirrored(h)


def test_no_client_can_write_promote_or_be_a_superuser(start_lab):
    h = start_lab(commit, receivers=1).historian
    (mirror,) = h.mirrors
    h.primary.sql("GRANT ALL ON notes, notes_n_seq TO reader; GRANT CREATE ON SCHEMA public TO reader")
    assert_mirrored(h)
    for statement in (
        "INSERT INTO notes DEFAULT VALUES",
        "DELETE FROM notes",
        "TRUNCATE notes",
        "SELECT nextval('notes_n_seq')",
        "CREATE TABLE t ()",
        "CREATE TEMPORARY TABLE t ()",
        "BEGIN READ WRITE",
        "SELECT lo_create(0)",
        "SELECT pg_promote()",
        "SELECT pg_wal_replay_pause()",
        "SELECT pg_reload_conf()",
        "SELECT pg_read_file('pg_hba.conf')",
        "SELECT lo_export(1, 'promote')",
        "COPY notes TO PROGRAM 'true'",
        "ALTER SYSTEM SET hot_standby = off",
        "SET ROLE postgres",
        "SET SESSION AUTHORIZATION postgres",
    ):
        refusals = (psycopg.ProgrammingError, psycopg.InternalError, psycopg.NotSupportedError)
        with pytest.raises(refusals, match="read-only|permission denied|must be|during recovery"):
            mirror.sql(statement)

    port = psycopg.conninfo.conninfo_to_dict(mirror.dsn)["port"]
    for dsn in (h.primary.dsn, h.primary.sender_dsn, mirror.dsn):
        for replication in ("false", "true", "database"):
            if (dsn, replication) != (mirror.dsn, "false"):
                with pytest.raises(psycopg.OperationalError, match="pg_hba.conf|replication"):
                    psycopg.connect(dsn, port=port, replication=replication)
    assert mirror.value("SELECT pg_is_in_recovery()")
    assert_mirrored(h)


def test_the_sender_never_reads_from_the_link(start_lab):
    h = start_lab(receivers=1).historian
    (link,) = psutil.Process(h.sender.pid).connections("udp")

    def unread_bytes():
        rows = [line.split() for line in Path("/proc/net/udp").read_text().splitlines()[1:]]
        return max(
            int(row[4].split(":")[1], 16) for row in rows if row[1].endswith(f":{link.laddr.port:04X}")
        )

    with socket.socket(type=socket.SOCK_DGRAM) as far_side:
        far_side.sendto(b"an acknowledgement", ("127.0.0.1", link.laddr.port))
    unread = wait_for(unread_bytes, "the datagram to be queued")
    for _ in range(3):
        assert_mirrored(h)
    assert unread_bytes() == unread
