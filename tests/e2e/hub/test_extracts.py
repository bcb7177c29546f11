"""The rows that a hub writes for a client itself are byte for byte those that its PostgreSQL would write."""

import itertools

import pytest
from hub_tools import HUB_SERVERS, fails, hub_over, needs_hub

from lab.hub import major_of

pytestmark = needs_hub

# Times run over changes of the offset, forwards and backwards. Samoa left out 30 December 2011.
_PLANT = r"""
SELECT setseed(0);
CREATE TYPE quality AS ENUM ('good', 'a,b');
CREATE FUNCTION pick(VARIADIC a text[]) RETURNS text LANGUAGE sql
  AS 'SELECT a[floor(random() * (cardinality(a) + 0.5))::int + 1]';
CREATE TABLE samples AS
  SELECT start + n * step + pick('0', '0', '0.5', '0.000001', '0.01203', '59.999999')::interval AS ts,
         pick('0', '-1', '32767', '-32768')::int2 AS small, (random() * 4e9 - 2e9)::int AS tag,
         pick('9223372036854775807', '-9223372036854775808', '4294967296')::int8 AS counter,
         pick('NaN', '-Infinity', '-0', '1e-320', '1e15', '1e22', (random() * 1000)::text)::float8 AS value,
         random()::real AS spread, round(random()::numeric, 3) AS energy, random() < 0.5 AS alarm,
         CASE WHEN random() < 0.6 THEN 'MW'
              ELSE pick('', 'a,b', 'a;b', 'o"k', 'o''k', '\.', '\N', 'NULL', E'a\tb', E'a\nb', E'\r', E'\b',
                        '°C', ' ', repeat('long', 2100)) END AS note,
         CASE WHEN random() < 0.9 THEN 'good' ELSE 'a,b' END::quality AS quality, 12.5::money AS cost
  FROM unnest('{2026-03-06, 2026-04-02, 2026-10-30, 2011-12-27, 1999-12-29, 1972-01-05, 1883-11-16,
                1901-01-24, 2098-12-05, 9999-12-29, 0001-12-29 BC, infinity}'::timestamptz[]) start,
       unnest('{97 min, -61 min}'::interval[]) step, generate_series(0, 90) n"""
_COLUMNS = ["*", "note", "value, historian, ts, tag, ts", "tag + 0.5, ts, ts::text"]
_SETTINGS = [
    *({"timezone": zone} for zone in ("America/New_York", "Australia/Lord_Howe", "Pacific/Apia", "-5.75")),
    {"timezone": "Africa/Monrovia", "extra_float_digits": "0"},
    {"timezone": "UTC", "client_encoding": "LATIN1"},
    {"timezone": "Europe/Dublin", "datestyle": "German"},
]
_OPTIONS = [
    "",
    "CSV HEADER",
    "(DELIMITER ';', NULL 'NULL')",
    "(NULL '', FORMAT csv, DELIMITER ':')",
    "(FORMAT csv, DELIMITER '.', NULL '0')",
    "(FORMAT csv, NULL '°')",
    "(FORMAT csv, QUOTE '''')",
    "(FORMAT csv, FORCE_QUOTE *)",
    "(ENCODING 'LATIN1')",
    "(FORMAT binary)",
]


@pytest.fixture(scope="module")
def lab(create_plant):
    lab = create_plant(initdb_args=["--encoding=UTF8"])
    lab.historian.primary.sql(_PLANT)
    return lab


@pytest.fixture(scope="module", params=sorted({*HUB_SERVERS[:1], *HUB_SERVERS[-1:]}), ids=major_of)
def hub(request, lab):
    with hub_over({"north": lab}, request.param, allow_stale=True) as hub:
        yield hub


def selected(session, query, binary):
    cursor = session.execute(query, binary=binary)
    result, columns = cursor.pgresult, range(len(cursor.description))
    rows = [[result.get_value(row, column) for column in columns] for row in range(result.ntuples)]
    return [cursor.statusmessage, *rows]


def copied(session, query, options):
    cursor = session.cursor()
    with cursor.copy(f"COPY ({query}) TO STDOUT {options}") as messages:
        lines = [bytes(message) for message in messages]
    return [cursor.rowcount, *lines]


@pytest.mark.parametrize("settings", _SETTINGS, ids=lambda settings: " ".join(settings.values()))
def test_an_extract_is_the_same_as_that_of_a_local_table(hub, settings):
    ways = [(selected, False), (selected, True), *((copied, options) for options in _OPTIONS)]
    with hub.session() as session:
        for name, value in settings.items():
            session.execute(f"SET {name} = '{value}'")
        session.execute("CREATE TEMP TABLE local AS TABLE samples")
        for columns, (read, how) in itertools.product(_COLUMNS, ways):
            got, right = (
                read(session, f"SELECT {columns} FROM {table}", how) for table in ("samples", "local")
            )
            assert len(got) == len(right) > 2000
            assert next((pair for pair in zip(got, right) if pair[0] != pair[1]), None) is None, (
                columns,
                how,
            )


def test_an_extract_that_fails_has_sent_no_row(hub):
    with hub.session() as session:
        lines = []
        query = "SELECT tag FROM samples WHERE 1 / (ts < 'infinity')::int = 1"
        with fails("22012", "division by zero"), session.cursor().copy(
            f"COPY ({query}) TO STDOUT"
        ) as messages:
            lines.extend(messages)
        assert lines == []
        assert copied(session, "SELECT 1", "") == [1, b"1\n"]
