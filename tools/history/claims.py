"""Holds what each node's status said against what its readers saw, and against the faults."""

import bisect
from collections.abc import Iterator

from history.events import Alarm, Claim, History, Read
from history.excuses import KEEPS_ANSWERING, DAMAGED, RECOVERY_SECONDS, Excuses
from history.truth import CLOCK_LIMIT, Truth
from history.verdict import Verdict, Violation

LIVE_STATUS_LIMIT = 2.2 + 0.75  # What `live` allows, and the age at which a status turns stale by itself.
# A mirror that says `live` has let a reader in within the strict port's 5 s, or does before one gives up.
_ADMITTED_BEFORE, _ADMITS_WITHIN = 5.0, 3.0
_NEXT_READ = 1.0  # A later read says too little of what the mirror held.


class Claims:
    def __init__(
        self, history: History, truth: Truth, excuses: Excuses, reads_of: dict[str, list[Read]]
    ) -> None:
        self._claims = history.all(Claim)
        self._alarms = history.all(Alarm)
        self._truth = truth
        self._excuses = excuses
        self._reads = {name: sorted(reads, key=lambda read: read.sent) for name, reads in reads_of.items()}

    def verdicts(self) -> list[Verdict]:
        checked, cloned = list(self._with_next_read()), list(self._beside_a_clone())
        live = [claim for claim in self._claims if claim.state == "live" and claim.node in self._reads]
        return [
            Verdict("honest health", len(live), "statuses that said live", list(self._admits(live))),
            Verdict("honest lag", len(checked), "statuses", list(self._honest_lag(checked))),
            Verdict("two plants", len(cloned), "statuses beside a clone", list(self._named(cloned))),
            Verdict("no false alarm", len(self._claims), "statuses", list(self._false_alarms())),
        ]

    def _admits(self, claims: list[Claim]) -> Iterator[Violation]:
        sessions = {
            name: sorted(read.returned for read in reads if read.connected)
            for name, reads in self._reads.items()
        }
        for claim in (claim for claim in claims if claim.sent < self._truth.end.at):
            times = sessions[claim.node]
            first = bisect.bisect_left(times, claim.sent - _ADMITTED_BEFORE)
            until = claim.returned + _ADMITS_WITHIN
            if first == bisect.bisect_right(times, until) and not self._struck(claim.node, claim.sent, until):
                yield Violation("false health", claim.node, claim.sent, "it says live, and lets no reader in")

    def _struck(self, mirror: str, since: float, until: float) -> bool:
        """Whether a fault that stops its answers began then, so that a reader had no time to get in."""
        harmless = {*KEEPS_ANSWERING, "freeze_supervisor"}
        own = (f for f in self._excuses.faults if f.node == mirror and f.kind not in harmless)
        return any(since <= fault.start <= until for fault in own)

    def _with_next_read(self) -> Iterator[tuple[Claim, Read]]:
        """A mirror never goes back, so what that read lacks was lacking when the claim was made."""
        for claim in self._claims:
            reads = self._reads.get(claim.node, [])
            after = bisect.bisect_left(reads, claim.returned, key=lambda read: read.sent)
            if after < len(reads) and reads[after].sent < claim.returned + _NEXT_READ:
                yield claim, reads[after]

    def _honest_lag(self, checked: list[tuple[Claim, Read]]) -> Iterator[Violation]:
        for claim, read in checked:
            age = claim.sent - self._truth.missing_since(read)
            if claim.lag_seconds is not None and age > claim.lag_seconds + CLOCK_LIMIT:
                text = f"it gives a lag of {claim.lag_seconds:.2f} s, and lacks a commit {age:.2f} s old"
                yield Violation("false lag", claim.node, claim.sent, text)
            if claim.state == "live" and age > LIVE_STATUS_LIMIT:
                yield Violation("false live", claim.node, claim.sent, f"it lacks a commit {age:.2f} s old")

    def _beside_a_clone(self) -> Iterator[Claim]:
        for clone in (fault for fault in self._excuses.faults if fault.kind == "clone"):
            for claim in self._claims:
                since = claim.sent - RECOVERY_SECONDS
                if clone.start < since and claim.returned < clone.end:
                    felt = self._excuses.felt(claim.sent, claim.sent)
                    if not any(fault.node == claim.node and since < fault.end for fault in felt):
                        yield claim

    def _named(self, claims: list[Claim]) -> Iterator[Violation]:
        for claim in claims:
            if claim.cause != "two_plants":
                yield Violation("unnamed clone", claim.node, claim.sent, f"{claim.state} {claim.cause}")

    def _false_alarms(self) -> Iterator[Violation]:
        yield from (Violation("needless alarm", alarm.node, alarm.at, alarm.text) for alarm in self._alarms)
        for claim in (claim for claim in self._claims if claim.cause in ("two_plants", "fork", "damage")):
            felt = self._excuses.felt(claim.sent, claim.returned)
            if claim.cause == "two_plants":
                true = any(fault.kind == "clone" for fault in felt)
            elif claim.cause == "fork":
                true = any((fault.kind, fault.detail) == ("stranded", "fork") for fault in felt)
            else:  # A flipped bit can lie unread for any time.
                latent = [
                    f for f in self._excuses.faults if f.kind == "flipped_bits" and f.start < claim.sent
                ]
                true = any(f.node == claim.node and f.kind in DAMAGED for f in (*felt, *latent))
            if not true:
                yield Violation("false alarm", claim.node, claim.sent, f"{claim.state} {claim.cause}")
