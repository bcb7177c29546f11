"""Random queries of the tables in test_answers.py. Each has one right answer, and cannot fail."""

import random
import re

ZONES = "UTC CET America/New_York Asia/Kathmandu Australia/Lord_Howe <+03>-03 EST5EDT Japan".split()

_COLUMNS = {
    "int": ["r.tag", "r.quality", "r.id", "r.counter"],
    "float": ["r.value::float8", "r.spread"],
    "numeric": ["r.energy", "r.odd"],
    "text": [
        "r.label",
        "r.note",
        "r.unit",
        "r.historian",
        "r.mode::text",
        "r.code::text",
        "(r.extra ->> 'k')",
    ],
    "time": ["r.ts"],
    "date": ["r.day"],
    "bool": ["r.alarm"],
}
_CONSTANTS = {
    "int": ["0", "3", "7", "(-2)", "150", "NULL::int", "(SELECT min(tag) + 2 FROM assets)", "5000000000"],
    "float": ["0.5::float8", "12.25::float8", "(-3)::float4"],
    "numeric": ["1.5", "100.001", "0.00001"],
    "text": ["'a'", "'B'", "'é'", "'north'", "'south'", "'o''k\\'", "'auto'", "''", "'kV'"],
    "time": [
        "'2026-03-29 02:30'::timestamptz",
        "'2026-07-01+00'::timestamptz",
        "('2026-05-05'::timestamptz - interval '2 months')",
    ],
    "date": ["'2026-03-29'::date", "'2026-10-04'::date"],
    "bool": ["(1 = 1)", "(now() > '2000-01-01')", "(now() < '2000-01-01')"],
}
_FORMS = {
    "int": [
        "({int}::int8 + {int})",
        "({int} % 5)",
        "abs({int})",
        "(- {int})",
        "length({text})",
        "nullif({int}, {int})",
        "CASE {int} WHEN 3 THEN {int} WHEN 1 THEN 9 END",
        "greatest({int}, {int})",
        "({date} - {date})",
    ],
    "float": ["({float} * 2)", "({float} - {float})", "floor({float})", "date_part('dow', {time})"],
    "numeric": [
        "({numeric} + {int})",
        "round({numeric}, 1)",
        "extract(hour FROM {time})",
        "extract(epoch FROM r.ts)",
        "extract(timezone FROM {time})",
        "{int}::numeric(20, 2)",
    ],
    "text": [
        "({text} || {text})",
        "upper({text})",
        "left({text}, 1)",
        "{int}::text",
        "r.ts::text",
        "r.value::float8::text",
    ],
    "time": [
        "date_trunc('day', {time})",
        "date_trunc('month', {time}, 'Asia/Tokyo')",
        "({time} + interval '1 day')",
        "date_bin('30 days', {time}, '1900-01-01')",
        "{date}::timestamptz",
    ],
    "date": [
        "{time}::date",
        "({time} AT TIME ZONE 'Europe/Oslo')::date",
        "({time} AT TIME ZONE 'EST')::date",
        "({date} + 1)",
    ],
    "bool": [
        *(
            f"({{{kind}}} {{op}} {{{kind}}})"
            for kind in ("int", "int", "float", "numeric", "text", "text", "time", "date")
        ),
        "({time} {op} {date})",
        "(r.ts::timestamp {op} '2026-06-01 23:00')",
        "(r.ts {op} '2026-06-01 23:00'::timestamp)",
        "({text} {op} {text} {collate})",
        "({bool} AND {bool})",
        "({bool} OR {bool})",
        "(NOT {bool})",
        "({bool} IS NOT TRUE)",
        "({text} IS NULL)",
        "({int} IN (1, 2, 5, NULL))",
        "({text} NOT IN ('a', 'north'))",
        "({text} LIKE '_')",
        "({text} ILIKE 'É%')",
        "({int} IS DISTINCT FROM {int})",
        "(r.historian = 'north')",
        "(r.samples @> '{{1}}')",
        "(r.tag IN (SELECT tag FROM assets WHERE kind = 'pump'))",
        "(r.extra ? 'k')",
        "(r.code = 'x')",
        "(r.mode {op} 'auto')",
        "(r.mode <> ALL ('{{auto,NULL}}') OR r.mode IS NULL)",
    ],
}
_AGGREGATES = [
    "count(*)",
    "count({text})",
    "count(DISTINCT {int})",
    "bool_or({bool})",
    "every({bool})",
    "bit_or({int})",
    "min({text} {collate})",
    "avg(r.ts - '2026-01-01+00')",
    "sum(r.ts - '2026-01-01+00')",
    *(
        f"{name}({{{kind}}})"
        for name in ("min", "max")
        for kind in ("int", "float", "numeric", "text", "date")
    ),
    *(
        f"{name}({{{kind}}})"
        for name in ("sum", "avg", "stddev", "var_pop")
        for kind in ("int", "float", "numeric")
    ),
]
_SOURCES = [
    *["readings r"] * 12,
    *["recent r", "guarded r"] * 2,
    "readings r JOIN assets a USING (historian, tag)",
    "readings r JOIN assets a ON a.tag = r.tag AND a.kind = 'pump'",
    "readings r JOIN assets a ON a.label = r.label AND r.tag + 1 = a.tag JOIN kinds k USING (kind)",
    "readings r JOIN (VALUES ('north', 1), ('west', 2), (NULL, 3)) a (h, t) ON (h, t) = (r.historian, r.tag)",
    "assets a LEFT JOIN readings r ON (a.historian, a.tag) = (r.historian, r.tag) AND a.kind = 'pump'",
    "kinds k LEFT JOIN assets a USING (kind) LEFT JOIN readings r ON coalesce(a.tag, 4) = r.id",
    "kinds k LEFT JOIN (SELECT 5 AS five, * FROM assets) a USING (kind) JOIN readings r ON r.id = five",
    "readings r LEFT JOIN assets a USING (historian, tag)",
    "readings r FULL JOIN assets a USING (historian, tag)",
    "readings r JOIN readings s ON (r.historian, r.id) = (s.historian, s.id + 1)",
    "readings r JOIN (SELECT historian, tag FROM setpoints) s USING (historian, tag)",
    "(SELECT * FROM readings x WHERE NOT EXISTS (SELECT FROM assets a WHERE a.tag = x.tag)) r",
    "(SELECT * FROM readings UNION ALL SELECT * FROM guarded) r",
    "(SELECT * FROM readings ORDER BY value, id, historian LIMIT 40) r",
    "assets a, LATERAL (SELECT * FROM readings x WHERE (x.historian, x.tag) = (a.historian, a.tag)"
    " ORDER BY id DESC LIMIT 2) r",
]

_NO_NAME = r"'(?!north'|south')(?:[^']|'')*'::text"
_UNKNOWN_HISTORIAN = re.compile(rf"\(r\.historian = ({_NO_NAME})\)|\(({_NO_NAME}) = r\.historian\)")


def _hide_constant(comparison):
    """A hub refuses to compare `historian` with a constant that names none."""
    constant = comparison[comparison.lastindex]
    return comparison[0].replace(constant, f"({constant} || '')")


class Generator:
    forms = _FORMS
    sources = _SOURCES
    aggregates = _AGGREGATES

    def __init__(self, seed, collations):
        self.random = random.Random(seed)
        self._collations = collations
        self._depth = 0

    def __getitem__(self, kind):
        """An expression of that kind, for `format_map`."""
        if kind == "op":
            return self.random.choice(["=", "<>", "<", "<=", ">", ">="])
        if kind == "collate":
            return f'COLLATE "{self._collation}"'
        # The planner treats equal expressions as one, so a query often repeats its own.
        earlier = self._earlier.setdefault(kind, [])
        repeat = earlier and self.random.random() < 0.25
        earlier.append(self.random.choice(earlier) if repeat else self._new(kind))
        return earlier[-1]

    def _new(self, kind):
        choose, chance = self.random.choice, self.random.random()
        if self._depth < 3 and chance < (0.9 if kind == "bool" else 0.35):
            self._depth += 1
            shared = [f"coalesce({{{kind}}}, {{{kind}}})", f"CASE WHEN {{bool}} THEN {{{kind}}} END"]
            expression = choose(self.forms[kind] + shared).format_map(self)
            self._depth -= 1
            return _UNKNOWN_HISTORIAN.sub(_hide_constant, expression)
        if chance > 0.75:
            return choose(_CONSTANTS[kind]) + ("::text" if kind == "text" else "")
        return choose(_COLUMNS[kind])

    def query(self):
        choose = self.random.choice
        self._collation = choose(self._collations)
        self._earlier = {}
        where = " AND ".join(self["bool"] for _ in range(choose([0, 1, 1, 2]))) or "true"
        source = f"FROM {choose(self.sources)} WHERE {where}"
        values = [self._value() for _ in range(choose([1, 2, 3]))]
        shape = choose(["rows", "rows", "rows", "groups", "groups", "groups", "total", "total", "other"])
        if shape == "rows":
            values += choose([[], [], ["r.id"], ["r::text"]])
        elif shape == "other":
            values[0] = self._other().format_map(self)
        else:
            values = values[:2] if shape == "groups" else []
            if values:
                keys = ", ".join("12"[: len(values)])
                source += f" GROUP BY ROLLUP ({keys})" if self.random.random() < 0.1 else f" GROUP BY {keys}"
            source += choose(["", "", "", " HAVING count(*) > 2"])
            for _ in range(choose([1, 2, 4] if shape == "total" else [0, 1, 1, 3])):
                aggregate = choose(self.aggregates) + choose(["", "", "", " FILTER (WHERE {bool})"])
                values.append(aggregate.format_map(self))
        query = f"SELECT {', '.join(values)} {source}"
        if "ROLLUP" in query:  # Before 18, PostgreSQL does not sort its rows by a key that seems constant.
            query = f"SELECT * FROM ({query}) rolled"
        # Rows are ordered by every column, so that tied rows are alike.
        order = (
            f"{i + 1} {choose(['', 'DESC', 'NULLS FIRST', 'DESC NULLS LAST'])}" for i in range(len(values))
        )
        # PostgreSQL itself can fail on a lone min() or max() WITH TIES.
        ties = "" if shape == "total" else "FETCH FIRST 4 ROWS WITH TIES"
        limit = choose(["", "LIMIT 7", "LIMIT 20", "LIMIT 5 OFFSET 30", "LIMIT (SELECT 3)", ties])
        return f"{query} ORDER BY {', '.join(order)} {limit}"

    def _other(self):
        return self.random.choice(["DISTINCT {int}", "count(*) OVER ()", "generate_series(1, r.tag % 2)"])

    def _value(self):
        return self[self.random.choice(list(_COLUMNS))]


_TIED = "(x.historian, x.tag) = (r.historian, r.tag)"
_TIED_SOURCES = [
    "readings r JOIN (SELECT historian, tag FROM setpoints) s USING (historian, tag)",
    "readings r JOIN readings s ON (r.historian, r.label, r.id) = (s.historian, s.label, s.id + 1)",
    "readings r JOIN recent s ON (r.historian, r.mode, r.code, r.id) = (s.historian, s.mode, s.code, s.id)",
    "readings r JOIN readings s ON r.historian = s.historian AND r.id = s.id - 1 AND r.note = s.label",
    "setpoints s LEFT JOIN readings r ON (r.historian, r.id) = (s.historian, s.tag * 60)",
    "guarded r FULL JOIN (SELECT historian, id FROM recent) s USING (historian, id)",
    "setpoints s, LATERAL (SELECT * FROM readings x WHERE (x.historian, x.tag) = (s.historian, s.tag)"
    " ORDER BY ts DESC, id LIMIT 9) r",
    "assets a, LATERAL (SELECT * FROM readings x WHERE (x.historian, x.tag) = (a.historian, a.tag)"
    " ORDER BY label DESC, id LIMIT 9) r",
    "readings r JOIN assets a USING (historian, label)",
    "(SELECT DISTINCT ON (historian, label, mode) * FROM readings ORDER BY historian, label, mode, id) r",
    "(SELECT * FROM readings WHERE historian = 'south' ORDER BY value, id LIMIT 50) r",
    "(SELECT * FROM guarded UNION ALL SELECT * FROM recent) r JOIN setpoints s USING (historian, tag)",
    f"(SELECT * FROM readings r WHERE NOT EXISTS (SELECT FROM recent x WHERE {_TIED} AND label = r.label)) r",
    f"(SELECT * FROM readings r WHERE label IN (SELECT note FROM guarded x WHERE {_TIED})) r",
    f"(SELECT * FROM readings r WHERE mode <> ALL (SELECT mode FROM guarded x WHERE {_TIED} AND id < 9)) r",
    f"(SELECT * FROM readings r WHERE label = (SELECT max(label) FROM guarded x WHERE {_TIED})) r",
]
_TIED_FORMS = {
    "time": [
        "({time} - interval '36 hours')",
        "({time} - interval '1 mon 20 days -3 hours')",
        "least({time}, {time})",
        "to_timestamp(r.counter)",
    ],
    "numeric": ["extract(epoch FROM {time} - {time} + interval '14 months')"],
    "bool": ["({text} ~ '^(a|É|k[A-Z])$')", r"({text} !~ '.\\$')"],
    "text": ["greatest({text}, {text} {collate})"],
}
_ORDERED_AGGREGATES = [
    "count(DISTINCT {text})",
    "count(DISTINCT r.mode)",
    "sum(DISTINCT {int})",
    "array_agg(DISTINCT {text})",
    "string_agg({text}, ',' ORDER BY r.ts DESC, r.historian, r.id)",
    "percentile_cont(0.3) WITHIN GROUP (ORDER BY {float})",
    "percentile_disc(0.6) WITHIN GROUP (ORDER BY {text} {collate} DESC)",
    "mode() WITHIN GROUP (ORDER BY {int})",
]
_WINDOWS = [
    "rank() OVER (PARTITION BY r.historian, {text} ORDER BY {float} DESC)",
    "dense_rank() OVER (PARTITION BY r.historian, r.mode ORDER BY {text} {collate} NULLS FIRST)",
    "sum({int}) FILTER (WHERE {bool}) OVER (PARTITION BY r.historian ORDER BY {date})",
    "max({text}) OVER (PARTITION BY r.historian ORDER BY r.tag GROUPS 1 PRECEDING EXCLUDE GROUP)",
    "count(*) OVER (PARTITION BY r.historian ORDER BY r.ts RANGE '300 hours' PRECEDING)",
    "count(*) OVER (PARTITION BY r.historian ORDER BY r.ts RANGE BETWEEN CURRENT ROW AND '9 days' FOLLOWING)",
    "avg({numeric}) OVER (PARTITION BY {bool}, r.historian)",
]


class TiedGenerator(Generator):
    """Its joins and subqueries are tied by `historian`, and so are most of its groups and windows."""

    forms = {kind: [*forms, *_TIED_FORMS.get(kind, ())] for kind, forms in _FORMS.items()}
    sources = _TIED_SOURCES
    aggregates = [*_AGGREGATES, *_ORDERED_AGGREGATES]

    def _new(self, kind):
        """A hub refuses to compare `historian` with a constant that names none."""
        value = super()._new(kind)
        return f"({value} || '')" if kind == "text" and value.startswith("'") else value

    def _value(self):
        return "r.historian" if self.random.random() < 0.4 else super()._value()

    def _other(self):
        return self.random.choice([*_WINDOWS, "DISTINCT {text}", "DISTINCT r.historian"])


_MORE_FORMS = {
    "int": [
        "{float}::int8",
        "{bool}::int",
        "{int}::text::int8",
        "(r.extra ->> 'n')::int",
        "jsonb_array_length(r.extra -> 'list')",
        "r.samples[2]",
        "strpos({text}, {text})",
        "array_position(enum_range(r.mode), r.mode)",
        "(SELECT count(*) FROM ONLY readings x WHERE x.label {op} 'b')",
    ],
    "float": ["{int}::float8", "(r.extra -> 'n')::float4", "r.spread::text::float8"],
    "numeric": ["{float}::numeric", "(r.extra #>> '{{list,0}}')::numeric", "({int}::numeric / 4)"],
    "text": [
        "lower({text})",
        "initcap({text})",
        "{text}::varchar(1)::text",
        "{text}::char(2)::text",
        "{date}::text",
        "(r.extra -> 'k')::text",
        "(to_jsonb(r) ->> 'label')",
        "jsonb_build_object('a', {text}, 'b', r.mode)::text",
        "greatest(r.mode, 'auto')::text",
        "(SELECT max(label) FROM assets)",
    ],
    "time": ["'01/07/2026 12:00'::timestamptz", "{time}::timestamp::timestamptz"],
    "date": ["'01/06/2026'::date", "{date}::text::date"],
    "bool": [
        "(r.extra ->> 'k' {op} 'b')",
        "(r.extra -> 'k' {op} to_jsonb({text}))",
        "(r.extra @> jsonb_build_object('k', {text}))",
        "(r.extra @? '$.n ? (@ > 4)')",
        "(r.mode BETWEEN 'manual' AND 'auto')",
        "(r.mode IN ('arrêt', 'manual'))",
        "(r.mode {op} (SELECT min(mode) FROM old_readings))",
        "({text} ~* '^[[:alpha:]]$')",
        "({int} {op} ALL (SELECT tag FROM setpoints))",
        "({text} NOT IN (SELECT label FROM assets WHERE label IS NOT NULL))",
        "EXISTS (SELECT FROM assets x WHERE (x.historian, x.tag) = (r.historian, r.tag))",
    ],
}


class BroadGenerator(Generator):
    """For test_generated_queries.py, whose `assets` are the plants' and whose `readings` have children."""

    forms = {kind: _FORMS[kind] + more for kind, more in _MORE_FORMS.items()}
    sources = [
        *_SOURCES,
        *["ONLY readings r", "ONLY old_readings r", "old_readings r"] * 2,
        "ONLY readings r JOIN old_readings o USING (historian, mode, tag)",
        "readings r JOIN assets a ON a.label = r.extra ->> 'k'",
        "readings r JOIN (SELECT mode, max(id) AS id FROM ONLY readings GROUP BY 1) m USING (mode, id)",
        "readings r JOIN (SELECT tag FROM assets EXCEPT SELECT tag - 2 FROM setpoints) e USING (tag)",
    ]
    aggregates = [*_AGGREGATES, "count(DISTINCT r.mode)", "count(DISTINCT r.extra)"]

    def _new(self, kind):
        """The hub's own text takes a column's collation, in place of any that the operator has chosen."""
        value = super()._new(kind)
        is_own = kind == "text" and value.startswith(("'", "r.historian"))
        return f"(left(r.label, 0) || {value})" if is_own else value
