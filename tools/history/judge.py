"""Judges a history against each promise. It reads the record and the faults, and touches no server."""

import bisect
import itertools
import math
import re
from collections.abc import Iterator

from history import drift, ways
from history.claims import Claims
from history.events import Audit, Change, FailedRead, History, Mishap, Read, Start, Tally, Usage, Write
from history.events import WriteAttempt
from history.excuses import DAMAGED, LOST_DISK, Excuses
from history.service import Service
from history.spread import percentile
from history.truth import CLOCK_LIMIT, LIVE_LIMIT, STRICT_LIMIT, Commits, Truth, covers
from history.verdict import Verdict, Violation
from history.visits import Visits

LAG_LIMIT = 3.0  # At p99.
STALE_LIMIT = 3.0  # From a cut of the fibre until every mirror says so.
WAKING_LIMIT = 0.25  # A machine that was suspended may take a moment to notice a silence.
COMMIT_LIMIT = 2.0  # Far above a commit's usual time, and below most faults' length.
SHUTDOWN_LIMIT = 30.0

# No connection, a lost one, a conflict with replay, no free connection, or a server that is going down.
_HARMLESS_ERROR = re.compile(r"$|08|40|53300|57P")
_NO_SUCH_TABLE = ("42P01", "3F000")
_CANCELLED = ("40001", "57014")
_POSITION = re.compile(r"\b[0-9A-F]+/[0-9A-F]+\b")
_SUSPENDS = ("freeze", "snapshot", "pause")
# These faults stop a mirror's replay for a while, and it may say so, in these words.
_STOPS_REPLAY = {
    "kill_postgres": "standby",
    "freeze": "stopped by a signal",
    "snapshot": "stopped by a signal",
    "freeze_postmaster": "stopped by a signal",
    **dict.fromkeys(DAMAGED, "its database cannot be trusted"),
}
# What a stranded mirror may say. A fork that it cannot prove is a gap, but a gap is never a fork.
_GAP = ("is missing", "cannot be proven to continue")
_STRANDED_BY = {"gap": _GAP, "fork": (*_GAP, "the log has forked")}


_Shown = tuple[int, list[int]]  # A history, and a position in it.


def _union(position: list[int], other: list[int]) -> list[int]:
    return [max(mine, theirs) for mine, theirs in zip(position, other)]


def _further(one: _Shown, other: _Shown) -> _Shown:
    return (one[0], _union(one[1], other[1])) if one[0] == other[0] else max(one, other)


def _flaw(commits: Commits, since: int, head: list[int], tallies: list[Tally]) -> tuple[str, str] | None:
    """How one writer's rows in one snapshot differ from a prefix of its commits."""
    number, total = head
    for shown in (number, *(tally.last for tally in tallies)):
        if shown and shown not in commits.by_number:
            return "phantom", f"transaction {shown} shows, and never committed"
    expected = [commits.tally(table, since, number) for table in range(len(tallies))]
    text = f"transactions {since} to {number} show as {tallies}, not {expected}"
    if len({(tally.transactions, tally.last) for tally in tallies}) > 1:
        return "torn", text
    if tallies[0].last != expected[0].last:
        return "torn", text
    if tallies[0].transactions != expected[0].transactions:
        return "gap" if tallies[0].transactions < expected[0].transactions else "phantom", text
    if [tally.rows for tally in tallies] != [tally.rows for tally in expected]:
        return "torn", text
    if tallies != expected:
        return "altered", text
    if total != sum(commits.tally(table, 0, number).total for table in range(len(tallies))):
        return "altered", f"the running total at transaction {number} is wrong"
    return None


class Judge:
    def __init__(self, history: History) -> None:
        self.history = history
        self.start = history.only(Start)
        self.truth = Truth(history)
        self.excuses = Excuses(history)
        self.writes = history.all(Write)
        self.reads = sorted(history.all(Read), key=lambda read: read.returned)
        self.reads_of = {name: [r for r in self.reads if r.mirror == name] for name in self.start.mirrors}
        self.direct_reads = [read for read in self.reads if read.mirror in self.reads_of]
        self.service = Service(history, self.truth, self.excuses, self.reads)
        self.visits = Visits(history, self.truth, self.excuses)
        self.trends = list(drift.of_usage(history.all(Usage)))
        # By mirror: the lag of every acknowledged commit, and of those that no fault excuses.
        self.all_lags: dict[str, list[float]] = {}
        self.due_lags: dict[str, list[float]] = {}
        for mirror in self.start.mirrors:
            lags = list(self._lags(mirror))
            self.all_lags[mirror] = [lag for _, lag in lags]
            if mirror not in self.start.audit_mirrors:
                due = [(at, lag) for at, lag in lags if not self.excuses.may_lag(mirror, at, at + LAG_LIMIT)]
                self.due_lags[mirror] = [lag for _, lag in due]
                self.trends += drift.of_lag(mirror, due)

    def verdicts(self) -> list[Verdict]:
        reads, attempts = len(self.reads), len(self.history.all(WriteAttempt))
        direct, audits = len(self.direct_reads), self.history.all(Audit)
        live = sum(read.state == "live" for read in self.direct_reads)
        timed = sum(read.as_of > 0 for read in self.reads)
        silent = list(self._reads_in_silence())
        strict = [read for read in self.reads if read.mirror in self.start.strict_ports]
        due = sum(map(len, self.due_lags.values()))
        meant = [read for read in self.reads if read.mirror not in ways.ON_THE_HUB]
        return [
            Verdict("prefix", reads, "reads", [*self._prefix(), *self._one_order(), *self._errors()]),
            Verdict(
                "same meaning", len(meant) if self.start.meaning else 0, "reads", [*self._meaning(meant)]
            ),
            Verdict("never back", direct, "reads", list(self._never_back())),
            Verdict("honest live", live, "reads that said live", list(self._honest_live())),
            Verdict("honest time", timed, "reads that gave a time", list(self._honest_time())),
            Verdict("stale in silence", len(silent), "reads in silence", list(self._stale(silent))),
            Verdict("strict port", len(strict), "reads", list(self._strict(strict))),
            *Claims(self.history, self.truth, self.excuses, self.reads_of).verdicts(),
            *self.service.verdicts(),
            *(self.visits.verdicts() if self.start.hub else ()),
            Verdict("audits", len(audits), "long transactions", list(self._audits(audits))),
            Verdict("lag", due, "commits that were due", list(self._lag())),
            Verdict("read-only", attempts, "attempts to write", list(self._read_only())),
            Verdict("plant unharmed", len(self.writes), "transactions", list(self._plant_unharmed())),
            Verdict("halts", direct, "reads", [*self._halts(), *self._leaps()]),
            Verdict("resumes", len(self.start.mirrors), "mirrors", list(self._resumes())),
            Verdict("levels off", len(self.trends), "series", list(self._levels_off())),
        ]

    def _prefix(self) -> Iterator[Violation]:
        for read in self.reads:
            if not self.truth.is_of_the_plant(read):
                yield Violation("another plant", read.mirror, read.sent, f"it shows history {read.branch}")
                continue
            for writer, commits in enumerate(self.truth.writers(read)):
                tallies = [Tally(*tally) for tally in read.tallies[writer]]
                if flaw := _flaw(commits, read.since[writer], read.heads[writer], tallies):
                    yield Violation(flaw[0], read.mirror, read.sent, f"writer {writer}: {flaw[1]}")
            newest = self.truth.newest_sent(read)
            if newest > read.returned:
                yield Violation("phantom", read.mirror, read.sent, f"{read.position} shows before its COMMIT")
            if self.truth.missing_since(read) < newest:
                text = f"{read.position} has a commit without one that had returned before it was sent"
                yield Violation("reorder", read.mirror, read.sent, text)

    def _one_order(self) -> Iterator[Violation]:
        """Commits that overlap may take either order, but prefixes of one log all agree on which."""
        ordered = sorted(self.reads, key=lambda read: (read.branch, sum(read.position)))
        for smaller, larger in itertools.pairwise(ordered):
            if smaller.branch == larger.branch and not covers(larger.position, smaller.position):
                text = f"no one order has both {larger.position} and {smaller.mirror}'s {smaller.position}"
                yield Violation("reorder", larger.mirror, larger.sent, text)

    def _errors(self) -> Iterator[Violation]:
        for failure in self.history.all(FailedRead):
            if not _HARMLESS_ERROR.match(failure.sqlstate) and failure.sqlstate not in _NO_SUCH_TABLE:
                yield Violation("error", failure.mirror, failure.sent, f"{failure.sqlstate}: {failure.error}")

    def _meaning(self, reads: list[Read]) -> Iterator[Violation]:
        for read in (read for read in reads if read.meaning != self.start.meaning):
            yield Violation(
                "other setting", read.mirror, read.sent, f"{read.meaning!r}, not {self.start.meaning!r}"
            )

    def _furthest(self, mirror: str) -> list[list[int]]:
        """For each of its reads, all that the mirror had shown once that had returned."""
        positions = (read.position for read in self.reads_of[mirror])
        return list(itertools.accumulate(positions, _union))

    def _with_earlier(self) -> Iterator[tuple[Read, _Shown]]:
        """Each read, with all that its mirror had shown before it was sent."""
        for all_reads in self.reads_of.values():
            reads = [read for read in all_reads if self.truth.is_of_the_plant(read)]
            furthest = list(itertools.accumulate(((read.branch, read.position) for read in reads), _further))
            for read in reads:
                if earlier := bisect.bisect_left(reads, read.sent, key=lambda read: read.returned):
                    yield read, furthest[earlier - 1]

    def _never_back(self) -> Iterator[Violation]:
        for read, (branch, position) in self._with_earlier():
            if read.branch < branch:
                yield Violation("back", read.mirror, read.sent, f"history {read.branch} after {branch}")
            elif read.branch == branch and not covers(read.position, position):
                yield Violation("back", read.mirror, read.sent, f"{read.position} after {position}")
        for failure in self.history.all(FailedRead):
            reads = self.reads_of.get(failure.mirror, [])
            if failure.sqlstate in _NO_SUCH_TABLE and reads and reads[0].returned < failure.sent:
                yield Violation("back", failure.mirror, failure.sent, f"the tables are gone: {failure.error}")

    def _waking(self, read: Read) -> bool:
        return any(
            fault.node == read.mirror and fault.kind in _SUSPENDS and read.sent < fault.end + WAKING_LIMIT
            for fault in self.excuses.felt(read.sent, read.sent)
        )

    def _honest_live(self) -> Iterator[Violation]:
        for read in self.direct_reads:
            age = read.sent - self.truth.missing_since(read)
            if read.state == "live" and age > LIVE_LIMIT:
                yield Violation("false live", read.mirror, read.sent, f"it lacks a commit {age:.2f} s old")

    def _honest_time(self) -> Iterator[Violation]:
        for read in self.reads:
            if (excess := read.as_of - self.truth.missing_since(read)) > CLOCK_LIMIT:
                text = f"it lacks a commit from {excess:.2f} s before the time that it gives"
                yield Violation("false time", read.mirror, read.sent, text)

    def _reads_in_silence(self) -> Iterator[Read]:
        for cut in (fault for fault in self.excuses.faults if fault.role == "link" and fault.kind != "delay"):
            since = cut.start + STALE_LIMIT
            yield from (read for read in self.direct_reads if since < read.sent and read.returned < cut.end)

    def _stale(self, reads: list[Read]) -> Iterator[Violation]:
        for read in reads:
            own_fault = any(fault.node == read.mirror for fault in self.excuses.felt(read.sent, read.sent))
            excused = own_fault and (read.state == "starting" or self._waking(read))
            if read.state not in ("stale", "halted") and not excused:
                yield Violation("not stale", read.mirror, read.sent, f"it says {read.state!r}, with no fibre")

    def _strict(self, reads: list[Read]) -> Iterator[Violation]:
        for read in reads:
            if (age := read.sent - self.truth.missing_since(read)) > STRICT_LIMIT:
                yield Violation("too old", read.mirror, read.sent, f"it lacks a commit {age:.2f} s old")

    def _audits(self, audits: list[Audit]) -> Iterator[Violation]:
        for audit in audits:
            if not audit.same:
                yield Violation("changed", audit.mirror, audit.began, "one transaction read two answers")
            if audit.sqlstate in _CANCELLED:
                yield Violation("cancelled", audit.mirror, audit.ended, f"it failed with {audit.sqlstate}")
        for failure in self.history.all(FailedRead):
            if failure.mirror in self.start.audit_mirrors and failure.sqlstate in _CANCELLED:
                yield Violation("cancelled", failure.mirror, failure.sent, failure.error)

    def _levels_off(self) -> Iterator[Violation]:
        yield from (Violation("rises", t.node, t.end, str(t)) for t in self.trends if t.rises)

    def _lags(self, mirror: str) -> Iterator[tuple[float, float]]:
        """When each commit returned, and how long after that the first answer that held it came."""
        reads, furthest = self.reads_of[mirror], self._furthest(mirror)
        for write in self.writes:
            if write.outcome == "committed":
                first = bisect.bisect_left(furthest, write.number, key=lambda shown: shown[write.writer])
                shown_at = reads[first].returned if first < len(reads) else math.inf
                yield write.returned, max(0, shown_at - write.returned)

    def _lag(self) -> Iterator[Violation]:
        for mirror, lags in self.due_lags.items():
            if lags and (p99 := percentile(lags, 0.99)) >= LAG_LIMIT:
                first = next(
                    at
                    for at, lag in self._lags(mirror)
                    if lag >= LAG_LIMIT and not self.excuses.may_lag(mirror, at, at + LAG_LIMIT)
                )
                yield Violation("slow", mirror, first, f"p99 is {p99:.2f} s over {len(lags)} commits")

    def _read_only(self) -> Iterator[Violation]:
        for attempt in self.history.all(WriteAttempt):
            if not attempt.sqlstate:
                yield Violation("wrote", attempt.mirror, attempt.sent, attempt.statement)

    def _plant_unharmed(self) -> Iterator[Violation]:
        for write in self.truth.contradicted:
            text = f"writer {write.writer}'s transaction {write.number} was {write.outcome}, and then was not"
            yield Violation("contradicted", "primary", write.returned, text)
        own = [fault for fault in self.excuses.faults if fault.role == "primary"]
        changes = self.history.all(Change)
        for write in self.writes:
            took = write.returned - write.began
            if took > COMMIT_LIMIT:  # Less the time for which the plant's own caretaker held a lock.
                took -= sum(max(0, min(c.end, write.returned) - max(c.start, write.began)) for c in changes)
            # A writer learns only at its next try that its connection died.
            excused = any(f.start <= write.returned and write.began <= f.end + COMMIT_LIMIT for f in own)
            if (took > COMMIT_LIMIT or write.error) and not excused:
                yield Violation("delayed", "primary", write.began, write.error or f"one took {took:.2f} s")
        for fault in own:
            if fault.kind in ("restart", "switchover") and (took := fault.end - fault.start) > SHUTDOWN_LIMIT:
                yield Violation("held up", "primary", fault.start, f"a clean {fault.kind} took {took:.0f} s")

    def _halt_is_due(self, read: Read) -> bool:
        for fault in self.excuses.felt(read.sent, read.returned):
            words = _STOPS_REPLAY.get(fault.kind) if fault.node == read.mirror else None
            if not fault.survivable or (
                words and words in read.reason and read.sent < fault.end + STALE_LIMIT
            ):
                return True
            if fault.node == read.mirror and fault.kind == "stranded" and read.sent < fault.end:
                if any(words in read.reason for words in _STRANDED_BY[fault.detail]):
                    return True
        return False

    def _halts(self) -> Iterator[Violation]:
        for read in (read for read in self.direct_reads if read.state == "halted"):
            if not _POSITION.search(read.reason):
                yield Violation("unexplained halt", read.mirror, read.sent, f"no position in {read.reason!r}")
            if not self._halt_is_due(read):
                yield Violation("needless halt", read.mirror, read.sent, read.reason)

    def _leaps(self) -> Iterator[Violation]:
        """A mirror gives up a history that it has shown only on its operator's word, or with its disk."""
        for read, (branch, position) in self._with_earlier():
            if read.branch > branch and not self.truth.leads_to(branch, position, read.branch):
                began = self.truth.began(read.branch)
                if not any(
                    f.node == read.mirror
                    and f.kind in ("reseed", *LOST_DISK)
                    and began < f.start < read.returned
                    for f in self.excuses.faults
                ):
                    yield Violation("leap", read.mirror, read.sent, f"from history {branch} to {read.branch}")

    def _resumes(self) -> Iterator[Violation]:
        for mishap in self.history.all(Mishap):
            yield Violation("mishap", mishap.node, mishap.at, mishap.text)
        end = self.truth.end.at
        for mirror, reads in self.reads_of.items():
            whole = [read for read in reads if read.sent > end and not any(read.since)]
            if not whole:
                yield Violation("silent", mirror, end, "it does not answer at the end")
                continue
            last = whole[-1]
            halted = last.state == "halted" and not all(fault.survivable for fault in self.excuses.faults)
            if (last.position, last.state) != (self.truth.final_position, "live") and not halted:
                text = (
                    f"it ends at {last.position} of {self.truth.final_position}: {last.state} {last.reason}"
                )
                yield Violation("behind", mirror, last.sent, text)
