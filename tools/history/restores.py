"""An operator restores the moments at which faults struck, and writes down what each one shows."""

import random
import re

import psycopg

from history import copies, tables, ways
from history.clients import describe
from history.events import FailedVisit, Fault, Log, Visit, now
from history.recorder import WRITERS
from lab import Mirror
from lab.past import PastServer, Refused

_NEAR = 0.5  # Seconds.


def near_faults(faults: list[Fault], count: int, seed: int) -> list[float]:
    draw = random.Random(f"restores {seed}")
    edges = [at for fault in faults if fault.role != "hub" for at in (fault.start, fault.end)]
    return [round(at + draw.uniform(-_NEAR, _NEAR), 6) for at in draw.sample(edges, min(count, len(edges)))]


def restore(mirror: Mirror, moment: float, log: Log, position: str = "") -> None:
    """If a refusal names a position in the moment's place, that must have the moment's rows."""
    since = [0] * WRITERS
    try:
        at = position or f"@{moment:.6f}"
        with PastServer.restore(mirror, at) as server, server.connect() as connection:
            sent = now()
            rows = connection.execute(tables.READ.format(copies.SCHEMA), (since,)).fetchall()
            state, reason, branch, meaning, heads, tallies = rows[0]
            clock = moment if position else connection.execute(tables.NOW).fetchall()[0][0]
    except (Refused, psycopg.Error) as error:
        said = describe(error) if isinstance(error, psycopg.Error) else str(error)
        log.add(FailedVisit(ways.PAST, now(), f"restore by {mirror.name}", "", said, moment, last_try=True))
        if named := re.search(rf"(?s){ways.UNSEEN_RESTART}.* position (\w+/\w+)", said):
            restore(mirror, moment, log, named[1])
    else:
        shown = (state, reason, since, heads, tallies, 0, branch, meaning)
        log.add(Visit(ways.PAST, sent, now(), *shown, moment=moment, clock=clock))
