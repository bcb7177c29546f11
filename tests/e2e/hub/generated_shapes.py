"""Random joins, subqueries, groups, windows and limits, whose ties are often missing or misleading.

Every source has the columns historian, k, v and s. The tables a, b and c are the plants', and l is the hub's.
"""

import random

_VALUES = "(SELECT * FROM (VALUES ('north', 1, 2, 'x'), ('south', 2, 3, 'north')) v (historian, k, v, s))"
_MOST_TABLES = 7


class ShapeGenerator:
    def __init__(self, seed):
        self._random = random.Random(seed)
        self._names = 0
        self._tables = 0

    def query(self, depth):
        """It has one right answer, as a set of rows."""
        query = self._select(depth, [])
        # The rule is stricter with a subquery than with the top.
        return self._pick(
            query, f"SELECT historian, k, s, count(*), sum(v) FROM ({query}) q GROUP BY 1, 2, 3"
        )

    def _pick(self, *choices):
        choice = self._random.choice(choices)
        return choice() if callable(choice) else choice

    def _name(self):
        self._names += 1
        return f"t{self._names}"

    def _tie(self, a, b):
        plain = f"{a}.historian = {b}.historian"
        return self._pick(
            *[plain] * 12,
            f"{b}.historian = {a}.historian",
            f"{a}.historian = {b}.s",
            f"{a}.historian <> {b}.historian",
            f"({plain} OR {a}.k = 1)",
            f"{b}.historian = 'south'",
            f"{a}.historian = 'south' AND {b}.historian = 'south'",
            "true",
            f"{a}.historian IS NOT DISTINCT FROM {b}.historian",
        )

    def _condition(self, names, depth):
        a, b = self._pick(*names), self._name()
        if depth == 0 or self._tables > _MOST_TABLES or self._random.random() < 0.55:
            return self._pick(
                f"{a}.v > 2",
                f"({a}.k IS NULL OR {a}.v < 6)",
                f"{a}.historian = 'south'",
                f"{a}.historian IN ('north', 'east')",
                f"{a}.historian = (SELECT max(s) FROM l)",
                f"{a}.historian ~ 'th$'",
                f"{a}.historian IS NULL",
                f"({a}.historian = 'north' AND {a}.v > 1 OR {a}.historian = 'east')",
                f"md5({a}.s) > '5'",
                f"{a}.s < 'p'",
                f"{a}.historian = {self._pick(*names)}.historian",
                f"{a}.v <> length(current_date::text) - 7",
            )
        source, no = f"{self._source(depth - 1)} {b}", self._pick("", "NOT ")
        tied = f"{source} WHERE {self._tie(a, b)}"
        return self._pick(
            f"{no}EXISTS (SELECT FROM {tied} AND {a}.k = {b}.k)",
            f"{no}EXISTS (SELECT FROM {tied} AND {self._tie(self._pick(*names), b)})",
            f"({a}.historian, {a}.k) {no}IN (SELECT historian, k FROM {source})",
            f"(({a}.historian, {a}.k) IN (SELECT historian, k FROM {source})) IS {no}NULL",
            f"{a}.historian {no}IN (SELECT historian FROM {source} WHERE v > 4)",
            f"{a}.k {no}IN (SELECT k FROM {source})",
            f"{a}.v > ALL (SELECT k FROM {tied})",
            f"{a}.v >= (SELECT avg(v) FROM {tied})",
        )

    def _source(self, depth):
        self._tables += 1
        if depth == 0 or self._tables > _MOST_TABLES or self._random.random() < 0.5:
            return self._pick(*"aabbc" * 3, "l", "l", _VALUES)

        def union():
            operation = self._pick("UNION ALL", "UNION ALL", "UNION")
            return f"(({self._select(0, [])}) {operation} ({self._select(0, [])}))"

        def twice():
            uses = f"SELECT x.* FROM w x JOIN w y ON {self._tie('x', 'y')} AND x.k = y.k"
            return f"(WITH w AS ({self._select(depth - 1, [])}) {uses})"

        def once():
            return f"(WITH w AS {self._pick('', 'MATERIALIZED')} ({self._select(depth - 1, [])}) TABLE w)"

        def subquery():
            return f"({self._select(depth - 1, [])})"

        return self._pick(*[subquery] * 6, "(TABLE a UNION ALL TABLE c)", union, twice, once)

    def _from(self, depth, outer):
        names = [self._name()]
        text, where = f"{self._source(depth)} {names[0]}", []
        for _ in range(self._pick(0, 0, 1, 1, 1, 2) if self._tables < _MOST_TABLES else 0):
            a, b = self._pick(*names), self._name()
            kind = self._pick("", "", "", "LEFT", "LEFT", "RIGHT", "FULL", "LATERAL", "LEFT LATERAL", "CROSS")
            if "LATERAL" in kind:
                subquery = self._select(max(depth - 1, 0), [a])
                text += f" {kind.removesuffix('LATERAL')} JOIN LATERAL ({subquery}) {b} ON true"
            elif kind == "CROSS":
                text += f" CROSS JOIN {self._source(depth)} {b}"
                where.append(self._tie(a, b))
            else:
                more = self._pick("", "", f" AND {self._tie(names[0], b)}", f" AND {b}.v > 1")
                text += f" {kind} JOIN {self._source(depth)} {b} ON {a}.k = {b}.k AND {self._tie(a, b)}{more}"
            names.append(b)
        where += [self._tie(a, self._pick(*names)) for a in outer]
        where += [self._condition(names, depth) for _ in range(self._pick(0, 0, 1, 1, 2))]
        return names, f"FROM {text} WHERE {' AND '.join(where) or 'true'}"

    def _select(self, depth, outer):
        names, source = self._from(depth, outer)
        h, k, v, s = (f"{self._pick(*names)}.{column}" for column in ("historian", "k", "v", "s"))
        h = self._pick(*[h] * 8, f"{s}::text", f"coalesce({h}, 'north')")
        total = self._pick(
            f"sum({v})",
            f"count({v})",
            "count(*)",
            f"(avg({v}) * 100)",
            f"max({v}) FILTER (WHERE {k} > 0)",
            f"count(DISTINCT {v})",
            f"(var_pop({v}) * 10)",
        )
        having = self._pick("", "", f"HAVING min({v}) < 5", "HAVING md5(count(*)::text) > '9'")
        by, x = self._pick(h, f"{h}, {k}", k), self._name()
        window = f"{self._pick('rank()', f'sum({v})')} OVER (PARTITION BY {by} ORDER BY {v})"
        count = f"(SELECT count(*) FROM b {x} WHERE {self._tie(names[-1], x)} AND {x}.k = {k})"

        def select(start, *values, end=""):
            columns = (f"{value} AS {name}" for value, name in zip(values, ("historian", "k", "v", "s")))
            return f"{start} {', '.join(columns)} {source} {end}"

        shape = self._pick(
            *[select("SELECT", h, k, v, s)] * 3,
            select("SELECT", h, f"coalesce({k}, 2)", f"{v} + 1", self._pick(f"reverse({s})", "'north'")),
            select("SELECT", h, k, f"{total}::int", f"max({s})", end=f"GROUP BY 1, 2 {having}"),
            select("SELECT", h, "1", f"max({v})", "'x'", end="GROUP BY 1"),
            select("SELECT", f"min({h})", k, f"{total}::int", "'x'", end=f"GROUP BY 2 {having}"),
            select("SELECT", f"max({h})", "count(*)::int", f"{total}::int", "'x'", end=having),
            select("SELECT", h, k, f"{total}::int", "'x'", end=f"GROUP BY ROLLUP ({h}, {k})"),
            select("SELECT DISTINCT", h, self._pick(k, k, "1"), "1", "'x'"),
            select(f"SELECT DISTINCT ON ({by})", h, k, v, s, end=f"ORDER BY {by}, 3 DESC, 1, 2, 4"),
            select("SELECT", h, k, f"({window})::int", s),
            select("SELECT", h, k, count, s),
        )
        if (
            "ROLLUP" in shape.rsplit(source, 1)[1]
        ):  # Before 18, it is not sorted by a key that seems constant.
            return shape
        if shape.startswith("SELECT DISTINCT ON"):
            return shape + self._pick("", "", " LIMIT 2")
        return shape + self._pick(
            "", "", "", " ORDER BY 3, 2, 1, 4 LIMIT 3", " ORDER BY 1 DESC, 2, 3, 4 LIMIT 4 OFFSET 1"
        )
