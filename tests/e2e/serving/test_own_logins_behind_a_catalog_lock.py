"""The mirror's own logins wait for a catalog's lock, while it holds back the commit that would release it."""

import contextlib
import time

import pytest
from small_labs import FOR_READERS, bring_up
from steps import ended, repeating, time_until
from verdict import promise

from lab import wait_for

PERFECT_LINK = ["--loss-percent=0", "--burst-ms=0"]
REINDEX = "REINDEX SYSTEM postgres"


@pytest.fixture
def h(new_lab):
    lab = new_lab(FOR_READERS, diode_args=PERFECT_LINK)
    lab.historian.primary.sql("CREATE TABLE meters AS SELECT 1 AS n")
    bring_up(lab)
    return lab.historian


@pytest.mark.long
def test_catalogs_that_are_reindexed_in_an_outage_end_no_session(h, cleanup):
    (mirror,) = h.mirrors
    session = cleanup.enter_context(contextlib.closing(mirror.connect()))
    h.proxy.cut()
    for _ in range(3):
        h.primary.sql(REINDEX)
    h.primary.sql("CREATE TABLE tomorrow (n int)")
    lsn = h.primary.lsn()
    cut_at = time.monotonic()
    wait_for(
        lambda: time.monotonic() > cut_at + 4 and mirror.status().get("state") == "stale", "silence", 120
    )
    h.proxy.mend()
    halts = set()

    def look():
        if (status := mirror.status()).get("state") == "halted":
            halts.add(status["reason"])

    with repeating(look, 0.1):
        healed = time_until(60, lambda: halts or mirror.has_replayed(lsn))
    error = ended(session)
    promise(
        (healed or 60) < 20 and not halts and not error,
        f"after {healed} s: halts {halts}; the session: {error}",
    )


@pytest.mark.timed
def test_reindexing_the_catalogs_does_not_stall_a_live_mirror(h):
    (mirror,) = h.mirrors
    waits, deadline = [], time.monotonic() + 30
    while time.monotonic() < deadline and max(waits, default=0) < 4:
        h.primary.sql(REINDEX)
        lsn = h.primary.lsn()
        waits.append(time_until(60, lambda: mirror.has_replayed(lsn), 0.02) or 60)
    promise(max(waits) < 4, f"the longest of {len(waits)} waits for replay was {max(waits)} s")


@pytest.mark.long
def test_nor_does_it_in_a_database_whose_name_is_not_ascii(h):
    """The mirror knows its waiting login by the title of its process, which holds that name."""
    (mirror,) = h.mirrors
    h.primary.sql('CREATE DATABASE "Zähler 電力"')
    h.primary.sql('GRANT CONNECT ON DATABASE "Zähler 電力" TO reader')
    waits, deadline = [], time.monotonic() + 30
    with h.primary.connect(dbname="Zähler 電力") as session:
        while time.monotonic() < deadline and max(waits, default=0) < 4:
            session.execute('REINDEX SYSTEM "Zähler 電力"')
            lsn = h.primary.lsn()
            waits.append(time_until(60, lambda: mirror.has_replayed(lsn), 0.02) or 60)
    promise(max(waits) < 4, f"the longest of {len(waits)} waits for replay was {max(waits)} s")
