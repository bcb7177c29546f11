"""Any moment has exactly the rows that were recorded then, or is refused for a reason that holds.

The record comes from the plant alone: its commit timestamps, and its own answer after each commit.
"""

import random
import re
from collections import Counter
from dataclasses import dataclass
from datetime import datetime, timedelta

import pytest
from kits.keys import Keeper
from restore_tools import KEEPS_PAST, now, restore, wait_until_kept
from small_labs import FOR_COPIES, bring_up
from steps import add_standby
from story import wait_for_cause, wait_for_copy

from lab import plant, wait_for
from lab.clock import WrongClock
from lab.disk import Snapshot
from lab.past import Refused

_ROWS = (
    "SELECT count(*) || ' ' || coalesce(md5(string_agg(r::text, ',' ORDER BY day, id)), '') FROM readings r"
)
_TICK = timedelta(microseconds=1)
_STEP = timedelta(seconds=4)


@dataclass
class State:
    era: str
    rows: str
    lsn: str
    begin: datetime
    end: datetime  # The last microsecond in which it is known to have held.


class History:
    def __init__(self, lab, seed):
        self.h = lab.historian
        self.mirror = self.h.mirrors[0]
        self.random = random.Random(seed)
        self.states = []
        self.days = [0]
        self.h.primary.sql(
            "CREATE TABLE readings (day int, id serial, value text, PRIMARY KEY (day, id))"
            " PARTITION BY LIST (day); CREATE TABLE day_0 PARTITION OF readings FOR VALUES IN (0)"
        )

    def _change(self):
        day, remainder = self.random.choice(self.days), self.random.randrange(7)
        kind = self.random.choices(
            ["insert", "update", "delete", "cut", "truncate", "day"], [6, 3, 2, 2, 1, 3]
        )
        if kind == ["day"]:
            self.days.append(new := self.days[-1] + 1)
            drop = f"; DROP TABLE day_{self.days.pop(0)}" if len(self.days) > 3 else ""
            return f"CREATE TABLE day_{new} PARTITION OF readings FOR VALUES IN ({new}){drop}"
        return {
            "insert": f"INSERT INTO readings (day, value) SELECT {day}, md5(n::text)"
            " FROM generate_series(1, 900) n",
            "update": f"UPDATE day_{day} SET value = md5(value) WHERE mod(id, 7) = {remainder}",
            "delete": f"DELETE FROM readings WHERE mod(id, 13) = {remainder}",
            "cut": f"DELETE FROM day_{day} WHERE id > (SELECT avg(id) FROM day_{day})",
            "truncate": f"TRUNCATE day_{day}",
        }[kind[0]]

    def work(self, era, at_least=timedelta(), snapshot=False):
        states = []
        with self.h.primary.connect() as session:
            while len(states) < 30 or states[-1].end - states[0].begin < at_least:
                with session.transaction():
                    session.execute(self._change())
                    (xid,) = session.execute("SELECT pg_current_xact_id()::xid::text").fetchone()
                query = "SELECT pg_xact_commit_timestamp(%s::xid), pg_current_wal_insert_lsn()::text"
                begin, lsn = session.execute(query, [xid]).fetchone()
                if states:
                    states[-1].end = begin - _TICK
                session.execute(self.random.choice(["VACUUM readings", "CHECKPOINT", *8 * ["SELECT"]]))
                if snapshot and len(states) == 10:
                    session.execute("CHECKPOINT")
                    self.h.sync()
                    self.mirror.run("past", "--snapshot")
                session.execute("SELECT pg_sleep(%s)", [at_least.total_seconds() / 30])
                (rows,) = session.execute(_ROWS).fetchone()
                (end,) = session.execute("SELECT clock_timestamp()").fetchone()
                states.append(State(era, rows, lsn, begin, end))
        self.states += states
        if era != "gap":
            wait_until_kept(self.h)

    def new_key(self):
        keeper = Keeper(self.h)
        new = keeper.rotate()
        keeper.enrol()
        keeper.wait_for(new, "accepted")
        keeper.activate(new)

    def pass_break(self, cause):
        wait_for_cause(self.mirror, "halted", cause, 120)
        wait_for_copy(self.h)
        self.mirror.run("reseed")
        self.mirror.wait_for_state("live", timeout=120)
        wait_until_kept(self.h)

    def gap(self):
        self.h.sender.stop()
        plant.drop_slot(self.h.primary)
        self.work("gap")
        plant.recycle_wal(self.h.primary)
        self.h.sender.start()
        self.pass_break("gap")

    def fork(self):
        self.h.primary.stop()
        backup, days = Snapshot(self.h.primary), list(self.days)
        plant.start(self.h.primary)
        self.work("abandoned")
        self.h.primary.stop()
        backup.restore()
        self.days = days
        plant.start(self.h.primary)
        wait_for(lambda: self.h.sender.status()["plant"]["streaming"], "the sender to stream", 120)
        self.pass_break("fork")

    def rows_at(self, at, *arguments):
        """The rows, or the refusal."""
        try:
            with restore(self.h, at, *arguments) as past:
                return past.value(_ROWS)
        except Refused as refusal:
            return str(refusal)

    def check_time(self, state, repeated):
        inside = state.begin + _TICK * self.random.randint(0, (state.end - state.begin) // _TICK)
        at = self.random.choice([state.begin, inside, state.end])
        got = self.rows_at(at)
        seen = f"at {at}, in {state}: {got}"
        if state.era == "gap":
            assert "in a gap" in got and "nearest times" in got, seen
            return "refused in a gap"
        meanings = {other.rows for other in self.states if other.begin <= at <= other.end}
        if len(meanings) > 1 or ("occurred twice" in got and repeated[0] <= at <= repeated[1]):
            assert "occurred twice" in got and "nearest times" in got, seen
            positions = re.findall(r"(\w+/\w+) in period (\d+)", got)
            assert meanings <= {self.rows_at(lsn, f"--period={period}") for lsn, period in positions}, seen
            return "refused as twice"
        assert got == state.rows, seen
        return "right by time"

    def check_position(self, state):
        got = self.rows_at(state.lsn)
        if "more than one history" in got:
            assert state.era in ("abandoned", "after the fork", "after the failover"), got
            periods = re.findall(r"in period (\d+)", got)
            got = self.rows_at(state.lsn, f"--period={periods[0 if state.era == 'abandoned' else -1]}")
        assert "in a gap" in got if state.era == "gap" else got == state.rows, f"{state}: {got}"
        return "refused in a gap" if state.era == "gap" else "right by position"


@pytest.mark.parametrize("seed, moments", [(1, 9), pytest.param(2, 200, marks=pytest.mark.long)])
def test_a_random_moment_has_the_rows_that_were_recorded_then(new_lab, after_labs, cleanup, seed, moments):
    lab = new_lab(FOR_COPIES, config=KEEPS_PAST, primary_settings={"track_commit_timestamp": "on"})
    h = lab.historian
    clock = WrongClock(h.primary, h.sender)
    after_labs.callback(clock.remove_leftovers)
    h.primary.restart()
    history = History(lab, seed)
    bring_up(lab)
    wait_until_kept(h)

    history.work("from the first copy")
    history.new_key()
    history.work("under a new key", snapshot=True)
    plant.reload(h.primary, autovacuum="off")  # Its commits ignore a WrongClock, and so add steps.
    history.work("before the step", at_least=_STEP * 1.25)
    before_the_step = now(h)
    clock.set(-_STEP.seconds)
    repeated = before_the_step - _STEP, now(h) + _STEP  # The step lies between those two readings.
    history.work("after the step", at_least=_STEP * 1.25)
    clock.set(0)
    plant.reload(h.primary, autovacuum="on")
    history.gap()
    history.work("after the gap", snapshot=True)
    history.fork()
    spare = add_standby(lab)
    cleanup.callback(spare.kill)
    h.sender.stop()
    h.sender.start()
    history.work("after the fork")
    plant.fail_over(h, spare, crash=True)
    history.work("after the failover", snapshot=True)

    eras = list(dict.fromkeys(state.era for state in history.states))
    outcomes = Counter()
    history.random.seed(seed)
    for number in range(moments):
        state = history.random.choice([s for s in history.states if s.era == eras[number % len(eras)]])
        by_position = history.random.random() < 0.2
        outcomes[history.check_position(state) if by_position else history.check_time(state, repeated)] += 1
    print("MOMENTS", dict(outcomes))
