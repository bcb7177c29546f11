"""The everyday queries of a hub's readers, and the substations that they ask."""

import math
import re
import subprocess
from dataclasses import dataclass
from pathlib import Path

from lab.historian import Historian
from lab.sql import Row

# Each plant has the Ignition tables of only one driver.
MAY_LACK = ["sqlt_data_*"]


@dataclass
class Query:
    name: str
    on_hub: str
    _on_plant: str
    _only: str | None = None
    _keep: tuple[int, int] | None = None

    def on_plant(self, historian: str) -> str:
        return self._on_plant.replace("{driver}", "1" if int(historian[1:]) % 3 else "2")

    def asks(self, historians: list[str]) -> list[str]:
        return [self._only] if self._only else historians

    def merged(self, answers: dict[str, list[Row]]) -> list[Row]:
        """The hub's answer, given each historian's."""
        rows = [(name, *row) for name, found in answers.items() for row in found]
        if self._keep is None:
            return rows
        count, column = self._keep
        return sorted(rows, key=lambda row: float(row[column - 1]), reverse=True)[:count]


POINT_LOOKUP = Query(
    "point_lookup",
    "SELECT historian, name FROM tags WHERE historian = 'h2' AND id = 17",
    "SELECT name FROM tags WHERE id = 17",
    "h2",
)


def queries() -> list[Query]:
    found = []
    for text in Path(__file__).with_name("everyday_queries.sql").read_text().split("\n-- name: ")[1:]:
        head, on_hub, on_plant = re.split(r"\n-- (?:hub|plant)\n", text)
        only, keep = re.search(r"-- on (\w+)", head), re.search(r"-- keep (\d+) by (\d+)", head)
        kept = (int(keep[1]), int(keep[2])) if keep else None
        found.append(Query(head.split()[0], on_hub, on_plant.strip("\n;"), only[1] if only else None, kept))
    return found


def fill(historian: Historian, site: int, pg_bin: str, tags: int, thin: int = 1) -> None:
    """A site has 5,040 readings for each tag, or one in `thin` of them."""
    variables = [f"--set={name}={value}" for name, value in dict(site=site, tags=tags, thin=thin).items()]
    schema = Path(__file__).with_name("everyday_schema.sql")
    psql: list[str | Path] = [
        Path(pg_bin, "psql"),
        "-Xq",
        "--set=ON_ERROR_STOP=1",
        *variables,
        "-f",
        schema,
        historian.primary.dsn,
    ]
    subprocess.run(psql, check=True, stdout=subprocess.DEVNULL)


def same_rows(got: list[Row], expected: list[Row]) -> bool:
    """In any order. Floats may have been added in another."""

    def key(row: Row) -> tuple[list[object], list[float]]:
        return [v for v in row if not isinstance(v, float)], [v for v in row if isinstance(v, float)]

    def same(a: object, b: object) -> bool:
        return a == b or isinstance(a, float) and isinstance(b, float) and math.isclose(a, b, rel_tol=1e-11)

    pairs = zip(sorted(got, key=key), sorted(expected, key=key))
    return len(got) == len(expected) and all(a == b or all(map(same, a, b)) for a, b in pairs)
