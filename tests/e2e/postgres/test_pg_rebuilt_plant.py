"""Mirrors follow a plant that was rebuilt from their own WAL."""

import time

import pytest
from burnt_plant import Fire
from steps import lsn_number

from lab import Load, compare, plant, wait_for

LONG_RECORD = """
    SELECT pg_logical_emit_message(true, 'long', string_agg(uuid_send(gen_random_uuid()), ''))::text
    FROM generate_series(1, 750000)"""


def pause_inside_a_record(h):
    """Returns the record's end, or nothing if a late repair has brought all of it at once."""
    h.sender.stop()
    h.sender.configure({"link.rate_mbit": 24})
    start = lsn_number(h.primary.lsn())
    end = lsn_number(h.primary.value(LONG_RECORD))
    h.sender.start()
    h.mirrors[0].wait_until(
        lambda status: lsn_number(status["received_lsn"]) > start + 3e6, "get a part", 120
    )
    h.sender.pause()
    h.mirrors[0].wait_until(lambda status: status["plant"]["silent"], "hear no more")
    if lsn_number(h.mirrors[0].status()["received_lsn"]) < end:
        return end
    h.sender.resume()


def burn_inside_a_record(lab):
    """The record spans segments, so the last that the mirror holds have no commit."""
    h = lab.historian
    end = wait_for(lambda: pause_inside_a_record(h), "a pause inside a record", 240)
    fire = Fire(lab)
    assert lsn_number(h.mirrors[0].status()["received_lsn"]) < end
    h.sender.configure({"link.rate_mbit": lab.options.link_mbit})
    return fire


def burn_under_load(lab):
    h = lab.historian
    with Load(h, wal_mb_s=2, writers=2):
        goal = lsn_number(h.primary.lsn()) + 2e6
        h.mirrors[0].wait_until(lambda status: lsn_number(status["replayed_lsn"]) > goal, "follow the load")
        return Fire(lab)


def burn_with_a_hole(lab):
    """The receivers hold WAL beyond a frame that will never be whole."""
    h = lab.historian
    with Load(h, wal_mb_s=2, writers=2):
        h.sync()
        h.proxy.cut()
        time.sleep(1)
        h.proxy.mend()
        time.sleep(0.15)  # New frames cross, but repair takes longer.
        h.sender.pause()
        return Fire(lab)


@pytest.mark.parametrize(
    "fires",
    [
        pytest.param([burn_under_load, burn_inside_a_record], id="2"),
        pytest.param([burn_under_load, burn_inside_a_record] * 10, id="20", marks=pytest.mark.long),
        pytest.param([burn_with_a_hole], id="hole", marks=pytest.mark.long),
    ],
)
def test_mirrors_follow_a_rebuilt_plant_with_no_copy(start_lab, fires):
    lab = start_lab(initdb_args=["--wal-segsize=1"])
    h = lab.historian
    (mirror,) = h.mirrors
    with mirror.connect() as session:
        for number, burn in enumerate(fires):
            fire = burn(lab)
            shown = mirror.wait_until(lambda status: status["replayed_lsn"], "report")["replayed_lsn"]
            if (done := fire.export(check=False)).returncode != 0:  # Frames were in flight.
                assert "does not lead on to the newer WAL" in done.stderr
                stretches = [receiver.status()["spool"]["wal"][-1] for receiver in h.receivers]
                assert any(lsn_number(start) > lsn_number(shown) for start, _ in stretches), "no hole"
                fire.export("--partial")
            fire.restore()
            fire.start_primary()
            assert lsn_number(h.primary.lsn()) > lsn_number(shown)
            h.primary.sql(f"CREATE TABLE after_fire_{number} AS SELECT 1 AS n")
            plant.recycle_wal(h.primary)

            logged, began = len(h.sender.log()), time.monotonic()
            h.sender.start()
            h.sync()
            mirror.wait_for_state("live")
            print(f"live after {time.monotonic() - began:.1f} s")
            assert compare.differences(h) == []
            assert session.execute(f"TABLE after_fire_{number}").fetchall() == [(1,)]
            assert not h.sender.status()["plant"]["base_copy"]["owed"]
            assert "sending base copy" not in h.sender.log()[logged:]
