"""What the judge finds."""

from dataclasses import dataclass
from typing import NamedTuple


class Violation(NamedTuple):
    kind: str
    node: str
    at: float
    text: str


@dataclass(frozen=True)
class Verdict:
    promise: str
    evidence: int  # How many events the promise was tested on. With none, nothing was shown.
    unit: str
    violations: list[Violation]
