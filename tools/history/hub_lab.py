"""Gives a lab's hub, vaults and history the settings that the recorder needs, and plays their operator."""

import dataclasses
import time
from datetime import UTC, datetime

from history import copies
from history.events import Fault, ShutOut, now
from history.guests import LEAVER
from lab import Historian, Lab, LabError, Mirror, Options, wait_for
from lab.hub import PERSON, Hub
from lab.node import Json
from lab.plant import PATIENCE

_FORK_REACHES = 30  # Seconds: the rows that a fork undoes bear no earlier time.


def equipped(options: Options, day_seconds: int) -> Options:
    """All live mirrors but a last of several keep a vault and history, outside their data directories."""
    keeper: Json = {
        "past.keep_days": 1,
        "past.directory": "vault",
        "past.snapshot_minutes": 0.5,
        "past.idle_minutes": 0.1,
        "past.server_memory_mb": 256,
        "history.directory": "history",
        "history.database": "postgres",
        "history.day_seconds": day_seconds,
    }
    for table in copies.KEPT:
        rules = {"time": "ts", "keys": "writer,number,part", "plant_keeps_days": copies.KEEPS_DAYS}
        keeper[f"history.tables.{table}"] = {"table": f"{copies.SCHEMA}.{table}", **rules}
    family = {"name": f"{copies.SCHEMA}.{copies.FAMILY}", "tables": [f"{copies.SCHEMA}.{copies.MEMBERS}"]}
    added: dict[str, Json] = {"hub": {"family": [family]}, "mirror": {"postgres.waypoint_mb": 32}}
    for historian in range(1, options.historians + 1):
        added |= {f"h{historian}-mirror-{i}": keeper for i in range(1, max(2, options.mirrors))}
    config = {who: settings | options.config.get(who, {}) for who, settings in added.items()}
    return dataclasses.replace(options, config=options.config | config)


def keepers(historian: Historian) -> list[Mirror]:
    return [mirror for mirror in historian.mirrors if "history.day_seconds" in mirror.config()]


def people(hub: Hub) -> Json:
    return {"person": [hub.person(PERSON), hub.person(LEAVER)]}


def recorder_arguments(lab: Lab, historian: Historian) -> list[str]:
    if not lab.hubs:
        return []
    day = keepers(historian)[0].config()["history.day_seconds"]
    return [f"--hub={lab.hubs[0].dsn}", f"--historian={historian.name}", f"--day-seconds={day}"]


def shut_out(hub: Hub, seconds: float) -> ShutOut:
    wait_for(hub.answers, "the hub to open", PATIENCE, interval=0.2)
    try:
        hub.reload({"person": [hub.person(PERSON)]})
        start = now()
        time.sleep(seconds)
        return ShutOut(start, now())
    finally:
        hub.reload(people(hub))


def _history(mirror: Mirror, command: str, *arguments: str) -> None:
    config = f"--config={mirror.home / mirror.config_file.name}"
    mirror.site.run([mirror.site.program("pgdiode"), "history", command, config, *arguments])


def settle_forks(mirror: Mirror, faults: list[Fault]) -> None:
    """As docs/history.md says, it leaves out the rows that vanished when the plant was restored."""
    forks = [fault for fault in faults if (fault.kind, fault.role) == ("fork", "primary")]
    for fork in forks:
        mirror.wait_until(
            lambda status: (status["history"]["closed_until_ms"] or 0) > 1000 * fork.end,
            "close the days of the fork",
            PATIENCE + copies.KEEPS_DAYS * mirror.config()["history.day_seconds"],
        )
        first, last = (datetime.fromtimestamp(at, UTC) for at in (fork.start - _FORK_REACHES, fork.end))
        try:
            _history(mirror, "settle", f"--day={first:%FT%H%M%S}", f"--to={last:%FT%H%M%S}", "--leave-out")
        except LabError as error:
            if "nothing to do" not in str(error):  # Not every fork undoes rows that a draft has.
                raise


def audit(mirror: Mirror) -> None:
    """Raises unless the commands that prove a vault and a history are content."""
    _history(mirror, "verify")
    mirror.run("drill")
