"""Writes on the plant while it reads a mirror, to tell how old each answer was."""

import bisect
import collections
import contextlib
import random
import threading
import time

import psycopg

_KEYS = 300
SCHEMA = f"""
CREATE TABLE r_head (n int8) WITH (fillfactor = 10);
CREATE TABLE r_kv (k int PRIMARY KEY, v int8) WITH (fillfactor = 50);
CREATE TABLE r_log (n int8 PRIMARY KEY, v int8);
INSERT INTO r_head VALUES (0);
INSERT INTO r_kv SELECT g, 0 FROM generate_series(1, {_KEYS}) g"""
_READ = """SELECT n, current_setting('pgdiode.state'), (SELECT sum(v) FROM r_kv), (SELECT max(n) FROM r_log)
FROM r_head"""

# `age` is how long the oldest commit that the answer lacked had been confirmed when it was asked for.
Answer = collections.namedtuple("Answer", "state age")


class Recorder:
    """It runs within a `with`. Afterwards it has `answers`, and `statuses` of the mirror."""

    def __init__(self, historian):
        self._primary, (self._mirror,) = historian.primary, historian.mirrors
        self._over = threading.Event()
        self._commits, self._reads, self.statuses = [], [], []

    def __enter__(self):
        for job, *arguments in ((self._write, 1), (self._write, 2), (self._read,), (self._poll,)):
            threading.Thread(target=job, args=arguments, daemon=True).start()
        time.sleep(1)
        return self

    def __exit__(self, *_):
        self._over.set()  # They are not joined, since a query may hang for as long as the fault lasts.
        commits = sorted(self._commits)
        self.answers = []
        for asked, shown, state in list(self._reads):
            lacked = bisect.bisect_left(commits, (shown + 1,))
            self.answers.append(Answer(state, max(0, asked - commits[lacked][1]) if commits[lacked:] else 0))

    def oldest(self, state=None):
        """The age of the oldest answer, or of those that said `state`."""
        assert self._commits and self.answers, "nothing was recorded"
        return max((answer.age for answer in self.answers if state in (None, answer.state)), default=0)

    def _write(self, seed):
        draw = random.Random(seed)
        while not self._over.wait(0.2):
            with contextlib.suppress(psycopg.Error), self._primary.connect(connect_timeout=2) as plant:
                while not self._over.wait(draw.choice([0.005, 0.02, 0.02, 0.15])):
                    self._transact(plant, draw)

    def _transact(self, plant, draw):
        keys = sorted({min(_KEYS, int(draw.paretovariate(0.6))) for _ in range(draw.choice([1, 2, 12]))})
        value, abort = draw.randrange(1, 10**6), draw.random() < 0.05
        with plant.transaction(force_rollback=abort):
            (n,) = plant.execute("UPDATE r_head SET n = n + 1 RETURNING n").fetchone()
            plant.execute("UPDATE r_kv SET v = v + %s WHERE k = ANY (%s)", (value, keys))
            plant.execute("INSERT INTO r_log VALUES (%s, %s)", (n, value * len(keys)))
        if not abort:
            self._commits.append((n, time.monotonic()))

    def _read(self):
        while not self._over.wait(0.15):
            with contextlib.suppress(psycopg.Error), self._mirror.connect(connect_timeout=2) as reader:
                while not self._over.wait(0.05):
                    asked = time.monotonic()
                    self._reads.append((asked, *reader.execute(_READ).fetchone()[:2]))

    def _poll(self):
        while not self._over.wait(0.15):
            self.statuses.append(self._mirror.status())
