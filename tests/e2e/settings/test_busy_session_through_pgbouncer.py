"""The plant changes its time zone while a session through PgBouncer runs one transaction after another."""

import time

import psycopg
import pytest
from kits.pgbouncer import DAY, count, move_to_tokyo
from steps import within
from verdict import promise

from lab import plant
from lab.plant import PATIENCE


@pytest.mark.long
@pytest.mark.parametrize("pause", [0, 3])
def test_a_busy_session_keeps_its_own_time_zone_or_ends(bounced_site, cleanup, monkeypatch, pause):
    h, _, corporate = bounced_site
    with monkeypatch.context() as patch:
        patch.setenv("PGTZ", "UTC")  # JDBC always sends its machine's zone in the same way.
        on_plant, *sessions = [each.connect() for each in (h.primary, corporate, corporate, corporate)]
    for session in (on_plant, *sessions):
        cleanup.callback(session.close)
        session.autocommit = False
        assert count(session) == 24
    move_to_tokyo(h, corporate)
    assert count(on_plant) == 24

    def poll(session):
        """The answer of the tenth transaction after the change, or None if the session has ended."""
        try:
            for _ in range(10):
                session.commit()
                time.sleep(pause)
                (rows,) = session.execute(DAY, prepare=False).fetchone()
                time.sleep(0.5)
        except psycopg.OperationalError:
            return None
        return rows

    answers = [poll(session) for session in sessions]
    promise(set(answers) <= {24, None}, f"{answers} rows through PgBouncer, for the plant's 24")


def test_a_session_has_its_own_time_zone_until_it_is_ended(bounced_site, cleanup, monkeypatch):
    h, _, corporate = bounced_site
    with monkeypatch.context() as patch:
        patch.setenv("PGTZ", "UTC")
        session = corporate.connect()
    cleanup.callback(session.close)
    answers = [count(session)]
    assert answers == [24]
    plant.reload(h.primary, timezone="Asia/Tokyo")
    within(PATIENCE, lambda: answers.append(count(session)) or answers[-1] is None, 0.02)
    promise(15 not in answers, f"{answers.count(15)} answers had 15 rows, for the plant's 24")
