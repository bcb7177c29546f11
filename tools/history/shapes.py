"""One question in the shapes that a hub runs differently. Each gives a row for each historian and writer."""

from collections.abc import Sequence

_COUNTS = "count(*) FILTER (WHERE part = 1) a, count(*) b, coalesce(max(number), 0) c"
_SUM = "coalesce(sum(value), 0) d"
_RESULT = """
SELECT h.historian, h.writer, b.number, h.number, h.total,
       coalesce(l.a, 0), coalesce(l.b, 0), coalesce(l.c, 0), coalesce(l.d, 0),
       coalesce(r.a, 0), coalesce(r.b, 0), coalesce(r.c, 0), coalesce(r.d, 0)
FROM recorded.heads h JOIN recorded.branch b USING (historian)"""
_GROUPED = f"SELECT historian, writer, {_COUNTS}, {_SUM} FROM recorded.{{}} WHERE {{}} GROUP BY 1, 2"
_ON = "ON ({0}.historian, {0}.writer) = (h.historian, h.writer)"

SHAPES = ("lateral", "grouped", "joined on the hub", "pulled")


def query(shape: str, sources: Sequence[str], condition: str, historian: str | None) -> str:
    """`condition` chooses the rows of the two `sources`. With no `historian`, all are asked."""
    asked = f"historian = '{historian}'" if historian else "true"
    where = f"WHERE h.{asked}" if historian else ""
    if shape == "lateral":
        own = f"(historian, writer) = (h.historian, h.writer) AND {condition}"
        # The counts stand apart, so that they can come from an index alone.
        rows = (f"FROM recorded.{table} WHERE {own}" for table in sources)
        left, right = (f"LATERAL (SELECT {_COUNTS}, (SELECT {_SUM} {each}) {each})" for each in rows)
        return f"{_RESULT}, {left} l, {right} r {where}"
    if shape == "pulled":  # The mirrors are not sent lower().
        condition += " AND lower(writer::text) <> ''"
    left, right = (_GROUPED.format(table, f"{asked} AND {condition}") for table in sources)
    kind = "MATERIALIZED" if shape == "joined on the hub" else "NOT MATERIALIZED"
    joins = f"LEFT JOIN l {_ON.format('l')} LEFT JOIN r {_ON.format('r')}"
    return f"WITH l AS {kind} ({left}), r AS {kind} ({right}) {_RESULT} {joins} {where}"
