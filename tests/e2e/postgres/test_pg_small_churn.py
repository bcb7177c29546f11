"""Small files that replay writes, cuts and drops all the time raise no alarm and cost no restart."""

import itertools
import time

from files_tools import DAMAGE, builds, kill, settle
from plant_tools import PATIENCE, Background, assert_mirrored

STEPS = [
    "INSERT INTO {t} SELECT n % 9, n FROM generate_series(1, 1500) n",
    "UPDATE {t} SET n = n + 1 WHERE k = 3",
    "VACUUM {t}",
    "BEGIN;" + "SAVEPOINT s; INSERT INTO {t} VALUES (1, 1);" * 150 + "COMMIT",
    "BEGIN; SELECT FROM {t} FOR SHARE; SAVEPOINT s; SELECT FROM {t} FOR UPDATE; COMMIT",
    "DELETE FROM {t} WHERE n > 500",
    "VACUUM (INDEX_CLEANUP on) {t}",
    "DELETE FROM {t}",
    "VACUUM (FREEZE) {t}",
    "TRUNCATE flood; INSERT INTO flood SELECT generate_series(1, 20000)",  # The rest leaves memory.
    "VACUUM FULL pg_database",
]
TABLES = [f"small_{n}" for n in range(4)]


class Churn(Background):
    def __init__(self, historian):
        self.connect = historian.primary.connect
        self._steps = (text.format(t=table) for text, table in zip(*map(itertools.cycle, (STEPS, TABLES))))

    def step(self, connection):
        connection.execute(next(self._steps))


def test_small_files_in_churn_raise_no_alarm(start_lab, size):
    settings = {"track_commit_timestamp": "on", "wal_compression": "on"}
    h = start_lab(buffers_mb=16, primary_settings=settings).historian
    (mirror,) = h.mirrors
    h.primary.sql("CREATE TABLE flood (n int) WITH (fillfactor = 10)")
    for table in TABLES:
        h.primary.sql(f"CREATE TABLE {table} (k int, n int); CREATE INDEX ON {table} USING hash (k)")
    with Churn(h):
        for end in [kill, type(mirror).stop] * size(1, 4):
            time.sleep(size(3, 9))  # The files are looked at every two seconds.
            settle(h)
            time.sleep(size(3, 5))
            end(mirror)
            mirror.start()
            h.sync(PATIENCE)
    assert_mirrored(h)
    assert builds(mirror) == 1
    for alarm in (DAMAGE, "has gone back", "all-visible"):
        assert alarm not in mirror.log()
