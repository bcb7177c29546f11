"""When the faults excuse a mirror from being quick. Nothing excuses a wrong answer."""

import functools
import math

from history.events import Fault, History, Topology

_DAMAGE = {"pgdata_bits", "pgdata_zeroed", "pgdata_truncated", "pgdata_xact", "pgdata_backup"}
DAMAGED = {"flipped_bits", *_DAMAGE}
LOST_DISK = {"empty_disk", "old_disk", "replaced", *DAMAGED}
# From a fork or a gap until its operator is done, a mirror is late but open. The detail says which it was.
KEEPS_ANSWERING = {"stranded", "reseed"}
# After these, a mirror's machine still remembers what it has shown.
_SPARE_THE_MACHINE = {
    "kill",
    "restart",
    "crash_loop",
    "kill_postgres",
    "freeze",
    "freeze_supervisor",
    "freeze_postmaster",
    "snapshot",
}
_LEAVE_NO_BACKLOG = {"delay", *KEEPS_ANSWERING}
_UPSTREAM = ("primary", "sender", "link")

# No document promises a time to recover, so these are allowances. Repair takes up to 2.4 times an outage.
RECOVERY_SECONDS = 15
RECOVERY_PER_SECOND_DOWN = 3
REBUILD_SECONDS = 15


def recovered_at(fault: Fault) -> float:
    if not fault.survivable:
        return float("inf")
    if fault.kind in _LEAVE_NO_BACKLOG:
        return fault.end + RECOVERY_SECONDS
    rebuild = REBUILD_SECONDS if fault.kind in LOST_DISK else 0
    return fault.end + RECOVERY_SECONDS + RECOVERY_PER_SECOND_DOWN * (fault.end - fault.start) + rebuild


class Excuses:
    def __init__(self, history: History) -> None:
        self.faults = history.all(Fault)
        spans = [(fault.start, recovered_at(fault), fault) for fault in self.faults]
        # By whole seconds. A soak asks a million times, of a thousand faults.
        self._near = functools.cache(lambda start, end: [s for s in spans if s[0] <= end and start <= s[1]])
        self._receivers = max((topology.receivers for topology in history.all(Topology)), default=1)

    def felt(self, start: float, end: float) -> list[Fault]:
        """The faults in force, or being recovered from, at some time in this span."""
        near = self._near(int(start), int(end) + 1)
        return [fault for since, until, fault in near if since <= end and start <= until]

    def may_lag(self, mirror: str, start: float, end: float) -> bool:
        """One sound receiver is enough, and other mirrors do not matter."""
        felt = self.felt(start, end)
        if any(fault.role in _UPSTREAM or fault.node == mirror for fault in felt):
            return True
        return bool(self._of_all_receivers(felt))

    def closed_until(self, mirror: str, since: float, due: float) -> float:
        """When a mirror that last answered at `since` must answer again. With no excuse, that is `due`."""
        while due < math.inf:
            later = max(map(recovered_at, self._keeping_closed(mirror, since, due)), default=due)
            if later <= due:
                break
            due = later
        return due

    def _keeping_closed(self, mirror: str, since: float, until: float) -> list[Fault]:
        """Only its own fault closes a mirror. Those of others count if it needs them to open again."""
        felt = self.felt(since, until)
        own = [fault for fault in felt if fault.node == mirror]
        forked = [fault for fault in own if fault.kind in KEEPS_ANSWERING]
        # It may answer for a moment after it was killed, and find damage at any time.
        closing = [f for f in own if f not in forked and (f.end + 1 >= since or f.kind in LOST_DISK)]
        if not closing:
            return []
        kinds = {fault.kind for fault in closing}
        receiver_forgot = any(f.role == "receiver" and f.end + RECOVERY_SECONDS >= since for f in felt)
        if kinds & LOST_DISK or (kinds - _SPARE_THE_MACHINE and receiver_forgot):
            closing += [*forked, *(fault for fault in felt if fault.role in _UPSTREAM)]
        return [*closing, *self._of_all_receivers(felt)]

    def _of_all_receivers(self, felt: list[Fault]) -> list[Fault]:
        """The receivers' faults, or none if a receiver is sound."""
        faults = [fault for fault in felt if fault.role == "receiver"]
        return faults if len({fault.node for fault in faults}) >= self._receivers else []
