"""A sound mirror withholds a page for which it has only the plant's rotten one to compare."""

import time

import psycopg
import pytest
from files_tools import DAMAGE, overwrite
from small_labs import FOR_COPIES
from steps import brief, within
from verdict import open_bug, promise

from lab import copies
from lab.plant import start


def read(server):
    try:
        return server.value("SELECT reading FROM t")
    except psycopg.OperationalError:
        return None


@pytest.mark.long
@open_bug("nothing decides between two witnesses, so the sound one withholds its page too", race=True)
def test_a_rotten_page_of_the_plant_does_not_vote_twice(new_lab):
    """A byte rots on a plant without checksums, and one of two mirrors is reseeded. It and the plant's copy
    are one witness against the other."""
    lab = new_lab(FOR_COPIES, primary_settings={"checkpoint_timeout": "30s"}, mirrors=2, checksums=False)
    h = lab.historian
    sound, rebuilt = h.mirrors
    lab.start()
    lab.wait_until_ready()
    copies.wait_until_sent(h)
    h.primary.sql("CREATE TABLE t AS SELECT 'meter 1000' AS reading")
    file = h.primary.data_dir / h.primary.value("SELECT pg_relation_filepath('t')")
    h.primary.stop()
    overwrite(file, file.read_bytes().index(b"meter 1000"), b"meter 9000")
    start(h.primary)
    time.sleep(3)
    h.sync()
    h.sender.run("resend", "--copy")
    time.sleep(1)
    copies.wait_until_sent(h)
    time.sleep(3)
    rebuilt.run("reseed")
    within(60, lambda: "replaces the old one" in rebuilt.log() and read(rebuilt))
    print("before:", [read(server) for server in (h.primary, sound, rebuilt)])
    h.primary.sql("CHECKPOINT")
    if within(130, lambda: DAMAGE in sound.log()):
        print([line for line in sound.log().splitlines() if DAMAGE in line][0])
        within(100, lambda: read(sound))
    got = read(sound)
    saw = f"'meter 1000' was committed, and the sound mirror has {got!r}: {brief(sound)}"
    withheld = got is None and "nothing shows yet which is right" in str(sound.status()["warnings"])
    assert DAMAGE not in sound.log() and (withheld or got == "meter 1000"), saw
    promise(got == "meter 1000", saw)
