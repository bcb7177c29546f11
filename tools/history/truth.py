"""What a mirror should show, worked out from the writers' record and not from any mirror."""

import bisect
import itertools
import math

from history.events import Branch, End, History, Read, Tally, Write
from history.tables import TABLES

CLOCK_LIMIT = 0.25  # The most that the primary's clock may differ from the recorder's.
LIVE_LIMIT = 2.5  # A live mirror holds every commit that is this old.
STRICT_LIMIT = 5.0  # The age of any answer through a strict port or route.


class Commits:
    """One writer's committed transactions, in order."""

    def __init__(self, writes: list[Write]) -> None:
        self.numbers = [write.number for write in writes]
        self.by_number = {write.number: write for write in writes}
        tables = range(len(TABLES))
        self._rows = [[0, *itertools.accumulate(write.rows[i] for write in writes)] for i in tables]
        self._totals = [[0, *itertools.accumulate(write.totals[i] for write in writes)] for i in tables]
        # One of unknown outcome had committed by the time that a later one was acknowledged.
        acknowledged = [write.returned if write.outcome == "committed" else math.inf for write in writes]
        self._done_by = [*acknowledged, math.inf]
        for i in reversed(range(len(writes))):
            self._done_by[i] = min(self._done_by[i], self._done_by[i + 1])

    def tally(self, table: int, since: int, last: int) -> Tally:
        low, high = bisect.bisect_left(self.numbers, since), bisect.bisect_right(self.numbers, last)
        if high <= low:
            return Tally(0, 0, 0, 0)
        rows, totals = self._rows[table], self._totals[table]
        return Tally(high - low, rows[high] - rows[low], self.numbers[high - 1], totals[high] - totals[low])

    def next_done_by(self, number: int) -> float:
        """When the first commit after `number` was known to be done. Infinite if there is none."""
        return self._done_by[bisect.bisect_right(self.numbers, number)]


def covers(position: list[int], other: list[int]) -> bool:
    return all(mine >= theirs for mine, theirs in zip(position, other))


class Truth:
    """Each history of the plant. The primary's last word settles the last one's unknown outcomes."""

    def __init__(self, history: History) -> None:
        self.end = history.only(End)
        first = Branch(-math.inf, 0, 0, [0] * len(self.end.committed))
        self._branches = {
            branch.number: branch for branch in (first, *history.all(Branch)) if not branch.stray
        }
        self._last = max(self._branches)
        writes = sorted(history.all(Write), key=lambda write: write.number)
        self._writes = [{w.number: w for w in writes if w.writer == i} for i in range(len(first.heads))]
        self._histories = {
            number: [Commits(self._committed(branch, i)) for i in range(len(first.heads))]
            for number, branch in self._branches.items()
        }
        self.final_position = [max(commits.numbers, default=0) for commits in self._histories[self._last]]
        acknowledged = [write for write in writes if write.outcome == "committed"]
        self._left_at = {
            number: min((write.returned for write in acknowledged if write.branch > number), default=math.inf)
            for number in self._branches
        }
        held = [set(numbers) for numbers in self.end.committed]

        def is_held(write: Write) -> bool:
            if write.branch == self._last:
                return write.number in held[write.writer]
            return write.number in self._histories[write.branch][write.writer].by_number

        # The primary told the writer one thing, and holds another.
        self.contradicted = [
            w for w in writes if w.outcome != "unknown" and is_held(w) != (w.outcome == "committed")
        ]

    def _chain(self, writer: int, number: int | None) -> list[Write]:
        """That commit and all before it, as each one's primary named its predecessor."""
        chain = []
        while number:
            chain.append(self._writes[writer][number])
            number = chain[-1].after
        return chain[::-1]

    def _committed(self, branch: Branch, writer: int) -> list[Write]:
        own = [write for write in self._writes[writer].values() if write.branch == branch.number]
        if branch.number == self._last:
            held = set(self.end.committed[writer])
            own = [
                w for w in own if w.outcome == "committed" or (w.outcome == "unknown" and w.number in held)
            ]
            return [*self._chain(writer, branch.heads[writer]), *own]
        # Nobody can ask that primary any more, so its very last unknown outcome may be either.
        tips = [w.after if w.outcome == "aborted" else w.number for w in own if w.after is not None]
        return self._chain(writer, tips[-1] if tips else branch.heads[writer])

    def is_of_the_plant(self, read: Read) -> bool:
        return read.branch in self._branches

    def writers(self, read: Read) -> list[Commits]:
        """The commits of the history that `read` shows, or of the plant's last if it shows a clone's."""
        return self._histories.get(read.branch, self._histories[self._last])

    def began(self, branch: int) -> float:
        return self._branches[branch].at

    def leads_to(self, branch: int, position: list[int], later: int) -> bool:
        """Whether the history `later` has all that was at this position."""
        while later > branch:
            child = self._branches[later]
            if child.parent == branch:
                return covers(child.heads, position)
            later = child.parent
        return later == branch

    def missing_since(self, read: Read) -> float:
        """When the oldest commit that `read` lacks was known to be done. Infinite if it lacks none."""
        own = (commits.next_done_by(number) for commits, number in zip(self.writers(read), read.position))
        return min(*own, self._left_at.get(read.branch, math.inf))

    def newest_sent(self, read: Read) -> float:
        """When the latest COMMIT that `read` shows was sent."""
        shown = (commits.by_number.get(number) for commits, number in zip(self.writers(read), read.position))
        return max((write.commit_sent or 0 for write in shown if write), default=0)
