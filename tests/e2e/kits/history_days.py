"""A plant whose clock a test moves from day to day, and a mirror that keeps its history."""

import contextlib
import fcntl
import os
import time
from datetime import UTC, datetime

from story import commit

from lab import plant, wait_for

DAY = 86400
PATIENCE = 600


class Calendar:
    """Days count from the one on which it begins. All are past, so only the plant's clock is set."""

    def __init__(self, historian, days_ago=60):
        self.historian = historian
        self._first = int(time.time()) // DAY - days_ago
        historian.primary.stop()
        self._clock = historian.primary.home / "calendar"
        self._clock.touch()
        historian.primary.preload(
            historian.primary.site.program("pgdiode-calendar"), PGDIODE_CALENDAR=str(self._clock)
        )
        self.turn_to(0)
        plant.start(historian.primary)

    def seconds(self, day):
        return round((self._first + day) * DAY)

    def date(self, day):
        return datetime.fromtimestamp(self.seconds(day), UTC).strftime("%Y-%m-%d")

    def time(self, day):
        return f"timestamptz '{datetime.fromtimestamp(self.seconds(day), UTC)}'"

    def turn_to(self, day):
        """It is then just after noon."""
        self.today = day
        os.truncate(self._clock, int(time.time()) - self.seconds(day + 0.5))

    def pass_a_day(self):
        self.turn_to(self.today + 1)
        commit(self.historian)

    def store(self, mirror):
        """Returns once the vault can restore all that the plant has done so far."""
        commit(self.historian)
        now = self.historian.primary.value("SELECT extract(epoch FROM clock_timestamp()) * 1000")

        def stored():
            commit(self.historian)
            return (mirror.status().get("past", {}).get("until_ms") or 0) > now

        wait_for(stored, "the vault to store it", PATIENCE, 0.2)

    def pack(self, mirror):
        """As the mirror would within seconds."""
        self.store(mirror)
        history(mirror, "pack")


def history(mirror, *arguments, check=True, variables=()):
    config = mirror.home / mirror.config_file.name
    command = [mirror.site.program("pgdiode"), "history", arguments[0], f"--config={config}", *arguments[1:]]
    return mirror.site.run(["env", *variables, *command], check)


@contextlib.contextmanager
def keeper_held(mirror):
    with (mirror.data_dir / "history/_records/_lock").open("r+") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield
