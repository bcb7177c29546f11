"""Damage to a table or an index costs its pages, which a sibling gives."""

import contextlib
import os
import random
import socket
import threading
import time

import pytest
from files_tools import (
    DAMAGE,
    PAGE,
    as_superuser,
    ask,
    builds,
    file_of,
    fill,
    flip,
    kill,
    overwrite,
    repairs,
    settle,
    wait_for_right_answer,
)
from plant_tools import assert_mirrored
from relay import Relay
from steps import repeating

from lab import compare, wait_for


def lengthen_patience(mirror, table):
    """The larger its database, the longer a mirror waits for a sibling. It reads no free space map."""
    with table.with_name("999999_fsm").open("wb") as sparse:
        sparse.truncate(200 << 30)
    mirror.site.hand_over(table.parent)


def test_bad_stale_and_missing_pages_are_replaced_without_a_rebuild(start_lab):
    h = start_lab(fill, mirrors=2).historian
    sibling, mirror = h.mirrors
    compare.install_amcheck(h)
    settle(h)
    table, index = (file_of(h, mirror, name) for name in ("samples", "samples_pkey"))
    old_page = table.read_bytes()[:PAGE]
    h.primary.sql("DELETE FROM samples WHERE id = 1")
    settle(h)
    kill(mirror)
    overwrite(table, 0, old_page)
    for page in (1, 300):
        flip(table, (page + 1) * PAGE - 8)
    os.truncate(index, index.stat().st_size - 5 * PAGE)

    # The sibling's page 1 is from after all that this mirror has replayed.
    h.primary.sql("UPDATE samples SET value = 0 WHERE ctid = '(1,1)'")
    h.primary.sql("CHECKPOINT")
    sibling.wait_for_lsn(h.primary.lsn(), 60)
    as_superuser(h, sibling, "CHECKPOINT")
    mirror.start()
    mirror.wait_until(lambda status: status["open"], "open")
    first = wait_for(lambda: ask(mirror), "an answer")
    assert first == ask(h.primary)
    assert_mirrored(h)
    assert compare.corruption(mirror) == []
    assert builds(mirror) == 1
    assert sorted(repairs(mirror)) in ([2, 5], [3, 5])


def test_a_lost_page_is_taken_from_a_sibling_that_has_changed_it_and_opens_later(start_lab):
    h = start_lab(fill, mirrors=2).historian
    sibling, mirror = h.mirrors
    settle(h)
    table = file_of(h, mirror, "samples")
    kill(mirror)
    overwrite(table, PAGE, bytes(PAGE))
    lengthen_patience(mirror, table)

    h.primary.sql("UPDATE samples SET value = 0 WHERE ctid = '(1,1)'")
    h.primary.sql("CHECKPOINT")
    sibling.wait_for_lsn(h.primary.lsn(), 60)
    as_superuser(h, sibling, "CHECKPOINT")
    kill(sibling)
    mirror.start()
    mirror.wait_until(lambda status: status["cause"] == "damage" or builds(mirror) > 1, "find the damage")
    sibling.start()
    wait_for_right_answer(mirror, ask(h.primary))
    assert builds(mirror) == 1 and repairs(mirror) == [1]


class Tripwire(Relay):
    """Calls `on_bytes` before it passes on what a client has sent."""

    def __init__(self, target, on_bytes):
        self._on_bytes = on_bytes
        super().__init__(target)

    def _pump(self, source, sink, slow):
        if slow:
            return super()._pump(source, sink, slow)
        with source, contextlib.suppress(OSError):
            while request := source.recv(65536):
                self._on_bytes()
                sink.sendall(request)
            sink.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize("victim", ["sibling", "mirror"])
def test_a_repair_goes_on_after_a_kill(start_lab, victim):
    """The kill comes once the only bad page has been replaced, while the rest of its file is searched."""
    h = start_lab(fill, mirrors=2).historian
    sibling, mirror = h.mirrors
    killed = sibling if victim == "sibling" else mirror
    settle(h)
    table = file_of(h, mirror, "samples")
    kill(mirror)
    flip(table, PAGE - 8)
    bad_page = table.read_bytes()[:PAGE]
    lengthen_patience(mirror, table)
    struck = threading.Event()

    def strike():
        if not struck.is_set() and table.read_bytes()[:PAGE] != bad_page:
            kill(killed)
            struck.set()

    with Tripwire(sibling.address(1), strike) as relay:
        mirror.configure({"channel.siblings": [relay.address]})
        mirror.start()
        wait_for(struck.is_set, "the page to be replaced")
        killed.start()
        wait_for_right_answer(mirror, ask(h.primary))
    assert builds(mirror) == 1 and repairs(mirror) == [int(victim == "sibling")]


@pytest.mark.long
def test_kills_in_a_repair_under_load_give_no_wrong_answer(start_lab):
    """Each transaction keeps the table's sum, so a page of another moment would change it."""
    h = start_lab(fill, mirrors=2).historian
    sibling, mirror = h.mirrors
    right = ask(h.primary)
    draw = random.Random(43)

    def move_a_unit():
        one, other = random.sample(range(1, 4000), 2)
        h.primary.sql(
            "UPDATE samples SET value = value + CASE id WHEN %s THEN 1 ELSE -1 END WHERE id IN (%s, %s)",
            *(one, one, other),
        )

    with repeating(move_a_unit, 0.01):
        for _ in range(12):
            settle(h)
            table = file_of(h, mirror, "samples")
            kill(mirror)
            for page in (*draw.sample(range(20), 5), 200, 300, 400):
                flip(table, (page + 1) * PAGE - 8)
            h.primary.sql("CHECKPOINT")
            sibling.wait_for_lsn(h.primary.lsn(), 60)
            as_superuser(h, sibling, "CHECKPOINT")
            found = mirror.log().count(DAMAGE)
            mirror.start()
            wait_for(lambda: mirror.log().count(DAMAGE) > found, "the damage to be found", interval=0.002)
            time.sleep(draw.uniform(0, 0.15))
            kill(mirror)
            mirror.start()
            wait_for_right_answer(mirror, right)
    assert repairs(mirror)
    print(f"{len(repairs(mirror))} repairs and {builds(mirror) - 1} rebuilds")
    assert_mirrored(h)
